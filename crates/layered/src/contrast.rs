//! Whether a model's top layer is so much more transmissive than the rest that a dry cell's millionth would carry its water.
//!
//! Sealing is right in any ground. The millionth is kept only since the province's stated equations have it, and they have it
//! in single cells of any contrast. So the whole model is judged, once, and its layout remembers the verdict.

use std::ops::Range;

use freewheel_model::{Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{Aquifer, Summary, memory};

/// Beyond this the millionth moves heads by more than a ten-thousandth of their relief.
const CONTRAST: f64 = 100.0;
/// The sample has so many windows along each side, of at most this many places each way.
const WINDOWS: u32 = 3;
const SIDE: u32 = 40;
const SAMPLED: [&str; 4] = ["top", "bottom", "k", "convertible"];

/// What one window shows of the columns whose top cell would leak.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Tally {
    columns: usize,
    dominated: usize,
}

/// A tally for each window that could be read. A store that has made its own choice is not sampled.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TopLayerSample(Vec<Option<Tally>>);

impl TopLayerSample {
    /// Whether the top layer dominates in most columns.
    pub(crate) fn calls_for_sealing(&self) -> bool {
        let sum = |count: fn(&Tally) -> usize| self.0.iter().flatten().map(count).sum::<usize>();
        2 * sum(|tally| tally.dominated) > sum(|tally| tally.columns)
    }

    /// Takes from another reading of the store each window of which that has seen more.
    pub fn fill_in(&mut self, other: Self) {
        for (own, other) in self.0.iter_mut().zip(other.0) {
            if other.map(|it| it.columns) > own.map(|it| it.columns) {
                *own = other;
            }
        }
    }
}

impl Summary {
    /// Whether another site's copy, or another try, might show more of the top layer. Without a seal, a chunk that a copy
    /// lacks is read as empty.
    pub fn has_partial_sample(&self) -> bool {
        let has_gaps = self.gaps.iter().any(|name| SAMPLED.contains(&name.as_str()));
        self.top_layer.0.iter().any(|tally| tally.is_none() || has_gaps)
    }
}

impl Aquifer {
    pub fn sample_top_layer(&self) -> TopLayerSample {
        let grid = self.grid();
        if !self.top_layer_leaks || self.has("dry_cells_seal") || !self.has("convertible") || grid.layers < 2 {
            return TopLayerSample::default();
        }
        let windows = stretches(grid.rows)
            .flat_map(|rows| stretches(grid.columns).map(move |columns| Tile { rows: rows.clone(), columns }));
        let tally = |contrasts: Vec<f64>| Tally {
            columns: contrasts.len(),
            dominated: contrasts.iter().filter(|&&contrast| contrast > CONTRAST).count(),
        };
        // This site's copy may lack a window. Any other flaw is left for the load to find, and to report with its place.
        TopLayerSample(windows.map(|window| self.contrasts(&window).ok().map(tally)).collect())
    }

    /// The transmissivity of each top cell that would leak, over that of all the cells beneath it.
    fn contrasts(&self, window: &Tile) -> Result<Vec<f64>> {
        memory::check_one("a sample of k", self.cells_in(window).saturating_mul(8))?;
        let read = |name| self.field(name, window, 0).map(|field| field.expect("the store was checked for it"));
        let [top, bottom, k, convertible] = SAMPLED.map(read);
        let (top, bottom, k, convertible, active) = (top?, bottom?, k?, convertible?, self.mask(window)?);
        let contrast = |(y, x)| {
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
        let places = (0..window.rows.len()).flat_map(|y| (0..window.columns.len()).map(move |x| (y, x)));
        Ok(places.filter_map(contrast).collect())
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
