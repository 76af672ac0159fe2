//! Whether a model's top layer is so much more transmissive than the rest that a dry cell's millionth would carry its water.
//!
//! Sealing is right in any ground. The millionth is kept only since the province's stated equations have it, and they have it
//! in single cells of any contrast. So the whole model is judged, once, and its layout remembers the verdict.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use freewheel_model::{Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{Aquifer, Summary, memory};

/// Beyond this the millionth moves heads by more than a ten-thousandth of their relief.
const CONTRAST: f64 = 100.0;
/// The sample has so many windows along each side, of at most this many places each way.
const WINDOWS: u32 = 3;
const SIDE: u32 = 40;
const SAMPLED: [&str; 4] = ["top", "bottom", "k", "convertible"];

/// What a copy shows of each sampled column, so that partial copies add up to just what a whole one shows.
///
/// A store that has made its own choice is not sampled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TopLayerSample {
    /// Nothing for a column that was not read, or whose top cell would not leak. Else whether that cell dominates it.
    columns: Vec<Option<bool>>,
    has_unread: bool,
}

impl TopLayerSample {
    /// Whether the top layer dominates in most columns.
    pub(crate) fn calls_for_sealing(&self) -> bool {
        let count = |verdict| self.columns.iter().filter(|&&column| column == Some(verdict)).count();
        count(true) > count(false)
    }

    /// Adds what another reading of the store has seen.
    pub fn fill_in(&mut self, other: Self) {
        self.columns.iter_mut().zip(other.columns).for_each(|(own, other)| *own = own.or(other));
    }
}

impl Summary {
    /// Whether another site's copy, or another try, might show more of the top layer. Without a seal, a chunk that a copy
    /// lacks is read as empty.
    pub fn has_partial_sample(&self) -> bool {
        let has_gaps = self.gaps.iter().any(|name| SAMPLED.contains(&name.as_str()));
        self.top_layer.has_unread || has_gaps && !self.top_layer.columns.is_empty()
    }
}

impl Aquifer {
    pub fn sample_top_layer(&self) -> TopLayerSample {
        let (grid, mut sample) = (self.grid(), TopLayerSample::default());
        if !self.top_layer_leaks || self.has("dry_cells_seal") || !self.has("convertible") || grid.layers < 2 {
            return sample;
        }
        let windows = stretches(grid.rows)
            .flat_map(|rows| stretches(grid.columns).map(move |columns| Tile { rows: rows.clone(), columns }));
        for window in windows {
            // This site's copy may lack some chunks. Any other flaw is left for the load to find, and to report with its place.
            let contrasts = self.contrasts(&window).unwrap_or_else(|_| {
                sample.has_unread = true;
                let pieces = self.pieces_of(&window).unwrap_or_default();
                pieces.iter().flat_map(|piece| self.contrasts(piece).unwrap_or_default()).collect()
            });
            sample.columns.extend(window.places().map(|place| contrasts.get(&place).map(|&it| it > CONTRAST)));
        }
        sample
    }

    /// Cuts a window wherever a chunk of a sampled variable begins.
    fn pieces_of(&self, window: &Tile) -> Result<Vec<Tile>> {
        let cut = |axis, whole: &Range<u32>, other| -> Result<Vec<Range<u32>>> {
            let mut borders = BTreeSet::from([whole.start, whole.end]);
            for variable in SAMPLED.into_iter().filter_map(|name| self.store.get(name)) {
                let axes =
                    [(axis, whole.start.into()..whole.end.into()), (other, 0..1), ("layer", 0..1), ("time", 0..1)];
                let starts = variable.chunks(&axes)?.map(|chunk| variable.extent(&chunk, axis).start as u32);
                borders.extend(starts.filter(|start| whole.contains(start)));
            }
            Ok(borders.iter().zip(borders.iter().skip(1)).map(|(&start, &end)| start..end).collect())
        };
        let (rows, columns) = (cut("y", &window.rows, "x")?, cut("x", &window.columns, "y")?);
        let strip = |rows: Range<u32>| columns.iter().cloned().map(move |columns| Tile { rows: rows.clone(), columns });
        Ok(rows.into_iter().flat_map(strip).collect())
    }

    /// The transmissivity of each top cell that would leak, over that of all the cells beneath it, by its row and column.
    fn contrasts(&self, window: &Tile) -> Result<BTreeMap<(u32, u32), f64>> {
        memory::check_one("a sample of k", self.cells_in(window).saturating_mul(8))?;
        let read = |name| self.field(name, window, 0).map(|field| field.expect("the store was checked for it"));
        let [top, bottom, k, convertible] = SAMPLED.map(read);
        let (top, bottom, k, convertible, active) = (top?, bottom?, k?, convertible?, self.mask(window)?);
        let contrast = |(row, column): (u32, u32)| {
            let (y, x) = ((row - window.rows.start) as usize, (column - window.columns.start) as usize);
            let is_active = |layer: &usize| active.at([y, x, *layer, 0]) > 0.0;
            let is_convertible = |layer| convertible.at([y, x, layer, 0]) > 0.0;
            let transmissivity = |layer: usize| {
                let above = layer.checked_sub(1).map_or(top.at([y, x, 0, 0]), |above| bottom.at([y, x, above, 0]));
                k.at([y, x, layer, 0]) * (above - bottom.at([y, x, layer, 0]))
            };
            let beneath: f64 = (1..self.layers.len()).filter(is_active).map(transmissivity).sum();
            let would_leak = is_active(&0) && is_convertible(0) && is_active(&1) && !is_convertible(1);
            Some(transmissivity(0) / beneath).filter(|contrast| would_leak && !contrast.is_nan())
        };
        Ok(window.places().filter_map(|place| Some((place, contrast(place)?))).collect())
    }
}

/// The middle of each third of an axis, or the whole third if it is short.
fn stretches(length: u32) -> impl Iterator<Item = Range<u32>> {
    let border = move |third: u32| (u64::from(length) * u64::from(third) / u64::from(WINDOWS)) as u32;
    let middle = move |third| {
        let (first, end) = (border(third), border(third + 1));
        let start = first + (end - first).saturating_sub(SIDE) / 2;
        start..end.min(start + SIDE)
    };
    (0..WINDOWS).map(middle).filter(|stretch| !stretch.is_empty())
}
