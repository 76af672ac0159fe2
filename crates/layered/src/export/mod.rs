//! Writing heads as a Zarr store of version 3, which xarray opens, from many processes at once.
//!
//! 1. One process [begins](Export::begin) the store, by staking a [claim] to its place.
//! 2. For each [state] one process [says which vector](Export::open) it is written from.
//! 3. Any process that finds that there may [write chunks](Writer::write_chunk). One that does not is looking at
//!    another folder of the same name, or has slept too long, and refuses.
//! 4. When all chunks of a state are written, one process [records](Export::record) their hashes.
//! 5. To [finish](Export::finish), it writes the coordinates and the seals, sees that the chunks are there, and only then
//!    writes the description of the whole.
//!
//! Until that last file is there, no reader of Zarr takes the folder for a store. Each step is safe to repeat.

mod arrays;
mod claim;
mod model;
mod state;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use arrays::{PROJECTION, array, coordinates, list, projection};
use claim::Claim;
use freewheel_model::{Grid, Hash, Layout, Result, Slab, Tile};
pub use model::ModelWriter;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
pub use state::Record;
use zarrs::{
    array::{Array, ArrayBytes, CodecOptions},
    storage::{ReadableStorageTraits, store::MemoryStore},
};

use crate::{
    invalid, memory,
    seal::{SEAL_FILE, Seal, files_of},
};

const HEAD: &str = "head";
const DESCRIPTION: &str = "zarr.json";

/// All that its writers must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub store: String,
    /// The same for every attempt at this export, and for no other.
    pub token: Hash,
    pub grid: Grid,
    /// A chunk has so many rows and columns, all layers, and one time.
    pub chunk: u32,
    /// The time of each state. Without them there is one state, and no dimension for it.
    pub times: Option<Vec<f64>>,
    /// Whether each site writes to a place of its own, which then has only that site's chunks.
    // Off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
    pub is_by_site: bool,
}

/// One state of an export, which this process has found open.
pub struct Writer {
    export: Export,
    claim: Claim,
    state: usize,
    vector: Hash,
}

impl Export {
    /// Takes up an unfinished store of this export, and refuses to touch anything else. Returns the nonce of its claim.
    pub fn begin(&self, layout: &Layout) -> Result<u64> {
        // So that a model's store which has lost its coordinates fails now, and not after all the work.
        Ok(Claim::stake(&self.store, self.token, || coordinates(layout, self.grid).map(drop))?.nonce)
    }

    /// Whether this export has finished its store here, and the nonce of its claim, or 0 if none stands. Changes nothing.
    pub fn survey(&self) -> Result<(bool, u64)> {
        Claim::find(&self.store, self.token)?.map_or(Ok((false, 0)), |claim| Ok((claim.is_finished()?, claim.nonce)))
    }

    /// Lets a state be written from this vector. Returns false if an earlier attempt has finished the store.
    pub fn open(&self, nonce: u64, state: usize, vector: Hash) -> Result<bool> {
        self.claim(nonce)?.open_state(state, vector)
    }

    pub fn writer(&self, nonce: u64, state: usize, vector: Hash) -> Result<Writer> {
        let claim = self.claim(nonce)?;
        if !claim.is_writing(state, vector)? {
            return Err(claim.lost());
        }
        Ok(Writer { export: self.clone(), claim, state, vector })
    }

    /// Notes that all chunks of a state are written.
    pub fn record(&self, nonce: u64, state: usize, vector: Hash, record: Record) -> Result<()> {
        self.claim(nonce)?.record_state(state, vector, record)
    }

    /// Makes it a store, once every state is recorded, with whatever attributes are `expected` of it.
    pub fn finish(&self, nonce: u64, layout: &Layout, expected: &[Map<String, Value>]) -> Result<()> {
        let claim = self.claim(nonce)?;
        // Another worker may be doing the same, and be done first.
        if !claim.is_finished()?
            && let Err(error) = self.describe(&claim, layout, expected)
            && !claim.is_finished()?
        {
            return Err(error);
        }
        claim.release()
    }

    fn claim(&self, nonce: u64) -> Result<Claim> {
        Claim::of(&self.store, self.token, nonce)
    }

    fn describe(&self, claim: &Claim, layout: &Layout, expected: &[Map<String, Value>]) -> Result<()> {
        let read = |state| match claim.state(state)?.and_then(|state| Some((state.vector, state.record?))) {
            Some(record) => Ok(record),
            None if !claim.stands()? => Err(claim.lost()),
            None => Err(invalid!("{} cannot be finished: its state {state} was deleted unwritten", self.store)),
        };
        let (vectors, records): (Vec<Hash>, Vec<Record>) = (0..self.states()).map(read).collect::<Result<_>>()?;
        let is_other = |(record, expected): (&Record, &Map<_, _>)| {
            expected.iter().any(|(name, value)| record.attributes.get(name) != Some(value))
        };
        if let Some(state) = records.iter().zip(expected).position(is_other) {
            return Err(invalid!(
                "{} cannot be finished: its state {state} is from another run of this simulation; \
                 run this one again or, if that step's job has been deleted, remove the store and solve it anew",
                self.store
            ));
        }
        let mut lists = coordinates(layout, self.grid)?;
        lists.extend(self.times.clone().map(|times| ("time", "time", times)));

        let mut descriptions = Map::from_iter([(HEAD.into(), self.description())]);
        let mut files = BTreeMap::from([(HEAD, BTreeMap::from_iter(records.iter().flat_map(|it| it.chunks.clone())))]);
        for (name, dimension, values) in lists {
            let (description, bytes) = list(name, dimension, values);
            descriptions.insert(name.into(), description);
            files.insert(name, [("c/0".into(), claim.write(name, "c/0", bytes)?)].into());
        }
        if let Some(description) = projection(layout)? {
            descriptions[HEAD]["attributes"]["grid_mapping"] = PROJECTION.into();
            descriptions.insert(PROJECTION.into(), description);
            files.insert(PROJECTION, BTreeMap::new());
        }
        let variables = BTreeSet::from_iter(descriptions.keys().cloned());
        let mut seals = BTreeMap::new();
        for (name, mut files) in files {
            files.insert(DESCRIPTION.into(), claim.write(name, DESCRIPTION, descriptions[name].to_string())?);
            seals.insert(name, claim.write(name, SEAL_FILE, Seal::contents(&variables, files))?);
        }
        self.check_whole(claim, &variables, &records)?;

        let mut attributes = records[0].attributes.clone();
        for (name, value) in attributes.iter_mut().filter(|_| self.times.is_some()) {
            *value = records.iter().map(|record| record.attributes.get(name).cloned().unwrap_or_default()).collect();
        }
        if self.is_by_site {
            let warning =
                "Each site wrote only its own chunks. `freewheel seal --check` says whether this copy has all.";
            attributes.insert("freewheel_by_site".into(), warning.into());
        }
        let consolidated = json!({ "kind": "inline", "must_understand": false, "metadata": descriptions });
        let root = json!({
            "zarr_format": 3, "node_type": "group", "attributes": attributes, "consolidated_metadata": consolidated,
        });
        claim.finish(root, seals[HEAD], &vectors)
    }

    /// The place must have each chunk that was written to it, and nothing that a reader would take for another.
    fn check_whole(&self, claim: &Claim, variables: &BTreeSet<String>, records: &[Record]) -> Result<()> {
        let (store, mut found) = (&self.store, files_of(&claim.location, HEAD)?);
        for Record { chunks, elsewhere, .. } in records {
            if let Some(chunk) = chunks.keys().find(|&chunk| !found.remove(chunk) && !elsewhere.contains(chunk)) {
                return Err(invalid!("{store} lacks {HEAD}/{chunk}, which was written; run the command again"));
            }
        }
        let chunks = found.into_iter().filter(|file| file.starts_with("c/")).map(|file| format!("{HEAD}/{file}"));
        match chunks.chain(&claim.location.top()?.folders - variables).next() {
            Some(stray) => {
                Err(invalid!("{store} has {stray}, which is not this export's; remove that, and run it again"))
            }
            None => Ok(()),
        }
    }

    /// The rows and columns of every chunk that meets a tile.
    pub fn chunks_of(&self, tile: &Tile) -> impl Iterator<Item = Tile> + use<> {
        let (side, whole) = (self.chunk, self.grid.whole());
        let [rows, columns] = [&tile.rows, &tile.columns].map(|it| it.start / side..it.end.div_ceil(side));
        let span = move |index: u32| index * side..(index + 1).saturating_mul(side);
        let chunk = move |(row, column)| Tile { rows: span(row), columns: span(column) }.intersection(&whole);
        Tile { rows, columns }.places().map(chunk)
    }

    /// Refuses a description that no client of ours would send, or whose chunks do not fit in memory.
    pub fn check(&self) -> Result<()> {
        if self.chunk == 0 || self.states() == 0 {
            return Err(invalid!(
                "an export must have chunks of at least one cell, and at least one time if it has times"
            ));
        }
        let cells = self.chunk_shape().iter().fold(1_u64, |cells, &side| cells.saturating_mul(side.into()));
        memory::check_one("one chunk of heads", cells.saturating_mul(8))
    }

    /// Whether a tile is exactly one of its chunks.
    pub fn has_chunk(&self, tile: &Tile) -> bool {
        tile.area() > 0 && self.chunks_of(tile).next().as_ref() == Some(tile)
    }

    pub fn states(&self) -> usize {
        self.times.as_ref().map_or(1, Vec::len)
    }

    /// By layer, row and column.
    fn chunk_shape(&self) -> [u32; 3] {
        [self.grid.layers, self.chunk.min(self.grid.rows), self.chunk.min(self.grid.columns)]
    }

    /// One entry for each dimension of the heads, given those for time, layer, row and column.
    fn by_dimension<T>(&self, time: T, others: [T; 3]) -> Vec<T> {
        self.times.as_ref().map(|_| time).into_iter().chain(others).collect()
    }

    fn description(&self) -> Value {
        let blosc = json!({ "cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": 8, "blocksize": 0 });
        let Grid { rows, columns, layers } = self.grid;
        let (shape, chunk) = (
            self.by_dimension(self.states() as u32, [layers, rows, columns]),
            self.by_dimension(1, self.chunk_shape()),
        );
        let mut description = array(&self.by_dimension("time", ["layer", "y", "x"]), &shape, &chunk);
        description["codecs"] = json!([description["codecs"][0], { "name": "blosc", "configuration": blosc }]);
        description["attributes"] = json!({ "long_name": "hydraulic head" });
        description
    }
}

impl Writer {
    /// Writes a chunk from its active cells' unknowns and heads. Returns its file and hash, unless it has none.
    pub fn write_chunk(&self, chunk: &Tile, cells: impl Iterator<Item = (u64, f64)>) -> Result<Option<(String, Hash)>> {
        let Self { export, claim, state, vector } = self;
        let [layers, rows, columns] = export.chunk_shape().map(|length| length as usize);
        let mut heads = vec![f64::NAN; layers * rows * columns];
        for (unknown, head) in cells {
            let (row, column, layer) = export.grid.cell(unknown);
            if !chunk.contains(row, column) {
                return Err(invalid!("row {unknown} is not in the chunk for which it was sent"));
            }
            let [row, column] = [row - chunk.rows.start, column - chunk.columns.start].map(|index| index as usize);
            heads[(layer as usize * rows + row) * columns + column] = head;
        }
        let place = [0, chunk.rows.start / export.chunk, chunk.columns.start / export.chunk].map(u64::from);
        let indices = export.by_dimension(*state as u64, place);

        // `zarrs` only encodes it, since it would write neither durably nor to an object store.
        let encode = || -> Result<_, Box<dyn std::error::Error>> {
            let (memory, description) = (Arc::new(MemoryStore::new()), serde_json::from_value(export.description())?);
            let array = Array::new_with_metadata(memory.clone(), "/", description)?;
            let (heads, options) = (Slab::from(heads), CodecOptions::default().with_concurrent_target(1));
            array.store_chunk_opt(&indices, ArrayBytes::from(&heads.bytes()[..]), &options)?;
            let key = array.chunk_key(&indices);
            Ok(memory.get(&key)?.map(|bytes| (key.as_str().to_owned(), bytes)))
        };
        let Some((file, bytes)) = encode().map_err(|why| invalid!("cannot encode a chunk: {why}"))? else {
            return Ok(None);
        };
        let hash = claim.write_while(HEAD, &file, bytes, || claim.is_writing(*state, *vector))?;
        Ok(Some((file, hash)))
    }
}
