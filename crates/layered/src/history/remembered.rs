//! The digests that this process has found, by all that they were found from. So a step with the files of another is not decoded,
//! and nor is an earlier one when a store has grown. Its files are still read, and held against their seal.

use std::{collections::BTreeMap, sync::Mutex};

use freewheel_model::{Hash, Tile};
use serde_json::json;

use crate::{Seals, store::Variable};

/// At about 70 bytes each.
const MOST: usize = 1 << 18;

static DIGESTS: Mutex<BTreeMap<Hash, u64>> = Mutex::new(BTreeMap::new());

/// Those of one variable in one tile.
pub(super) struct Remembered<'a> {
    variable: &'a Variable,
    tile: &'a Tile,
    /// Of the tile, and of the variable but for its length in time.
    description: Hash,
    /// By the first of some chunks that hold the same times, the hash of them all.
    files: BTreeMap<String, Option<Hash>>,
}

impl<'a> Remembered<'a> {
    pub fn of(variable: &'a Variable, tile: &'a Tile) -> Self {
        let Variable { name, dimensions, array, .. } = variable;
        let mut description = json!(array.metadata());
        let lengths = Vec::from_iter(dimensions.iter().map(|it| variable.length(it).filter(|_| it != "time")));
        description["shape"] = json!([name, dimensions, lengths, array.attributes(), tile]);
        Self { variable, tile, description: Hash::of(description.to_string().as_bytes()), files: BTreeMap::new() }
    }

    pub fn recall(&mut self, step: u64) -> Option<u64> {
        let key = self.key(step)?;
        DIGESTS.lock().expect("no holder panics").get(&key).copied()
    }

    pub fn keep(&mut self, step: u64, digest: u64) {
        let Some(key) = self.key(step) else { return };
        let mut digests = DIGESTS.lock().expect("no holder panics");
        if digests.len() >= MOST {
            digests.pop_first();
        }
        digests.insert(key, digest);
    }

    /// A file that cannot be read has none, and is left for the reading of its values to report.
    fn key(&mut self, step: u64) -> Option<Hash> {
        let (variable, step) = (self.variable, u32::try_from(step).ok()?);
        let hash = || variable.hash_of_files(self.tile, step, Seals::Checked).ok();
        let files = (*self.files.entry(variable.files_of_step(self.tile, step).ok()?.next()?).or_insert_with(hash))?;
        let place = if variable.chunk_length("time") > 1 { variable.order("time").place(step.into()) } else { 0 };
        Some(Hash::of_list(&[self.description, files, Hash::of(&place.to_le_bytes())]))
    }
}
