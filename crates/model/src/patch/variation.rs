//! How a job's rows of a layered aquifer differ from those that are stored: in their boundaries, the length of their time step, their
//! islands or anything else. It is a part of the job's [forcing](crate::StoredRhs), so the job needs no model of its own.
//!
//! Its arrays are the mark of its matrix, if it has one, its pace, the [difference](Tile::difference_to) of its tile, and any remedy. Where
//! the stored rows are no tile of the same cells, there is no pace, and all of the other rows stand in place of the difference.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_groundwater::{Packed, Tile};
use freewheel_numerics::{ArrayReader, ArrayWriter};

use super::format::Arrays;
use crate::{Hash, Patch, Result, error::invalid};

const MAGIC: [u8; 8] = *b"FWVARIED";

#[derive(Clone, Debug, PartialEq)]
pub struct Variation(pub(crate) Bytes);

impl Variation {
    /// What turns the `stored` patch into the `wanted` one, in a time step that is `pace` times shorter than that one's. Withdrawals are
    /// left to the forcing. `None` if nothing else differs.
    pub fn between(stored: &Patch, wanted: &Patch, pace: f64) -> Option<Self> {
        let (tile, _) = wanted.stored_tile().expect("only a tile is assembled");
        let known = stored.stored_tile().map(|(known, _)| known);
        if pace == 1.0 && known == Some(tile) && stored.remedy == wanted.remedy {
            return None;
        }
        let parts = wanted.parts_of_matrix();
        let mark = (pace != 1.0 || parts != stored.parts_of_matrix()).then(|| {
            let (numbers, others) = parts;
            let hashes = numbers.iter().map(|it| Hash::of(it.to_slab().bytes()));
            let hashes = hashes.chain(others.iter().map(|it| Hash::of(it))).chain([Hash::of(&pace.to_le_bytes())]);
            bytemuck::pod_read_unaligned::<u64>(&Hash::of_list(&Vec::from_iter(hashes)).0[..8])
        });
        let (mut to, paces) = (ArrayWriter::default(), [pace]);
        to.push(mark.as_slice());
        let Some(difference) = known.and_then(|known| known.difference_to(tile)) else {
            let rows = wanted.quickened(pace).encode();
            return Some(Self(to.push::<f64>(&[]).push(&rows).after(MAGIC)));
        };
        let lists = wanted.lists_of_remedy();
        wanted.write_remedy(&lists, to.push(&paces).push(&difference));
        Some(Self(to.after(MAGIC)))
    }

    /// Present if it changes what a method is set up with, or what a bound on the error is proved from. Variations of one block with
    /// the same mark differ only in their terms and their stages.
    pub fn mark(&self) -> Option<u64> {
        self.arrays()?.take::<u64>()?.first().copied()
    }

    fn arrays(&self) -> Option<ArrayReader> {
        self.0.starts_with(&MAGIC).then(|| ArrayReader(self.0.slice(MAGIC.len()..)))
    }
}

impl Patch {
    /// The stored patch as a job has it, but for that job's withdrawals.
    pub fn varied(&self, variation: &Variation) -> Result<Self> {
        let block = self.block;
        let varied = self.try_to_vary(variation).ok_or("it is damaged").flatten();
        let varied =
            varied.map_err(|flaw| invalid!("a forcing does not fit block {block} ({flaw}); submit it again"))?;
        varied.check_remedy().map(|()| varied)
    }

    fn try_to_vary(&self, variation: &Variation) -> Option<std::result::Result<Self, &'static str>> {
        let mut arrays = variation.arrays()?;
        let (_, pace, difference) = (arrays.take::<u64>()?, arrays.take::<f64>()?, arrays.take::<u8>()?);
        let &[pace] = &*pace else {
            let other = Self::decode(difference.bytes().clone()).ok()?;
            let is_alike = (other.block, &other.within, &other.neighbours, other.terms.is_some())
                == (self.block, &self.within, &self.neighbours, self.terms.is_some());
            return (is_alike && arrays.is_empty() && *other.ids == *self.ids).then_some(Ok(other));
        };
        let (known, _) = self.stored_tile()?;
        let tile = known.with_difference(&difference)?.quickened(pace);
        let remedy = if arrays.is_empty() { None } else { Some(Arrays(arrays).remedy()?) };
        Some(tile.check_against(known).and_then(|()| {
            let varied = Self { remedy, ..self.with_tile(tile) };
            varied.tile_rows().is_some().then_some(varied).ok_or("it is not linear")
        }))
    }

    /// That of a time step which is so many times shorter, with nothing withdrawn.
    ///
    /// # Panics
    /// Unless the patch is stored as a tile.
    pub fn quickened(&self, pace: f64) -> Self {
        self.with_tile(Tile::clone(self.stored_tile().expect("it is a tile").0).quickened(pace))
    }

    /// With another sound tile of the same active cells, from which nothing is withdrawn.
    ///
    /// # Panics
    /// Unless the patch is stored as a tile.
    pub fn with_tile(&self, tile: Tile) -> Self {
        self.with_tile_rows(self.tile_rows().expect("it is a tile").with_tile(Arc::new(tile)))
    }

    /// All of a tile that a set-up depends on. Terms are left out, since the methods that keep their set-up take those as they go.
    fn parts_of_matrix(&self) -> (Vec<&Packed>, Vec<&Bytes>) {
        let Some((tile, _)) = self.stored_tile() else { return Default::default() };
        let Tile { east, south, below, held, leaks, storage, roles, .. } = &**tile;
        let stores = storage.iter().map(|stores| stores.elastic.bytes());
        let pins = self.remedy.iter().map(|it| it.pins.bytes()).filter(|pins| self.terms.is_none() && !pins.is_empty());
        let others = [roles.bytes(), held.cell.bytes(), leaks.cell.bytes()].into_iter().chain(stores).chain(pins);
        (vec![east, south, below, &held.weight, &leaks.conductance], others.collect())
    }
}
