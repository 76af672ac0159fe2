//! The way down from a patch to its coarse points, a level for each exchange of choices.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{BlockId, Patch};
use freewheel_numerics::{
    Csr, CsrView,
    algebraic::{Interpolation, Level, Smoother, Strength, coarsen},
};

use crate::plain::rows_of;

pub(crate) fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) }

/// The slowest rate of coarsening, over all levels, that the number of exchanges allows for.
const SLOWEST_RATE: f64 = 3.3;
/// A level keeps about a fifth of its points, so one more lands nearer the aim only if this far above it.
const NEAR_ENOUGH: f64 = 2.2;

/// The patch's stored rows, with every diagonal made positive.
pub(super) struct Rows {
    pub patch: Arc<Patch>,
    /// The values, if any row had to change its sign.
    flipped_values: Option<Vec<f64>>,
    pub flipped_rows: Vec<u32>,
}

impl Rows {
    fn new(patch: Arc<Patch>) -> Self {
        let a = rows_of(&patch);
        let is_negative = |i: usize| a.entries(i).fold(false, |is, (j, value)| is | (j == i) & (value < 0.0));
        let flipped_rows: Vec<u32> = (0..a.height() as u32).filter(|&i| is_negative(i as usize)).collect();
        let mut flipped_values = None;
        for &i in &flipped_rows {
            let values = flipped_values.get_or_insert_with(|| patch.values.to_vec());
            let entries = a.starts[i as usize] as usize..a.starts[i as usize + 1] as usize;
            values[entries].iter_mut().for_each(|value| *value = -*value);
        }
        Self { patch, flipped_values, flipped_rows }
    }

    pub fn view(&self) -> CsrView<'_> {
        CsrView { values: self.flipped_values.as_deref().unwrap_or(&self.patch.values), ..rows_of(&self.patch) }
    }
}

/// The points that a neighbour and this block hold of each other, on the present level.
struct Shared {
    imports: Vec<u32>,
    exports: Vec<u32>,
}

pub(super) struct Descent {
    pub rows: Rows,
    pub levels: Vec<Level>,
    pub losses: Vec<Vec<(Option<u32>, f32)>>, pub whole: Vec<Interpolation>, pub lower: Vec<Interpolation>, pub tied: Option<Csr>,
    pub exchanges_left: u32,
    /// How many own points are few enough.
    aim: f64,

    /// Each point of the present level, as a point of the patch. Own points come first.
    pub points: Vec<u32>,
    pub owners: Vec<BlockId>,
    own: usize,
    shared: Vec<Shared>,
    /// The own points, and those that they interpolate from.
    core: Vec<u32>,
    /// The Galerkin product of the couplings between own rows, once there is a level above it.
    pub inner: Option<Csr>,
    sealed_outer: Csr,
    tied_outer: Csr,
    sealed: Option<Csr>,
    choice: Option<(Strength, Vec<bool>)>,
}

impl Descent {
    pub fn new(patch: Arc<Patch>, ratio: f64) -> Self {
        let (own, stored, overlap) = (patch.own_rows(), patch.stored_rows(), patch.overlap());
        let mut owners = vec![patch.block; stored];
        let mut shared = Vec::with_capacity(patch.neighbours.len());
        for neighbour in &patch.neighbours {
            let [imports, exports] = [&neighbour.imports, &neighbour.exports]
                .map(|shells| shells[..overlap].iter().flat_map(|shell| shell.iter().copied()).collect::<Vec<_>>());
            imports.iter().for_each(|&point| owners[point as usize] = neighbour.block);
            shared.push(Shared { imports, exports });
        }

        let patch_edge = overlap.checked_sub(1).map_or(0, |inside| patch.within[inside] as usize);
        let rows = Rows::new(patch);
        let a = rows.view();
        let (mut sealed_outer, mut tied_outer) = (Csr::new(stored), Csr::new(stored));
        for i in 0..stored {
            let to_ring: f64 = if i >= patch_edge { a.entries(i).filter(|&(j, _)| j >= stored).map(|(_, value)| value).sum() } else { 0.0 };
            for (j, value) in a.entries(i).filter(|&(j, _)| j < stored && (i.max(j) >= own || j == i && to_ring != 0.0)) {
                let value = if i.max(j) >= own { value } else { 0.0 };
                tied_outer.push(j as u32, value);
                sealed_outer.push(j as u32, if j == i { value + to_ring } else { value });
            }
            sealed_outer.end_row();
            tied_outer.end_row();
        }
        Self {
            rows,
            levels: Vec::new(), lower: Vec::new(), whole: Vec::new(), losses: Vec::new(), tied: None,
            exchanges_left: ratio.log(SLOWEST_RATE).round().max(1.0) as u32,
            aim: NEAR_ENOUGH * own as f64 / ratio,
            points: (0..stored as u32).collect(),
            owners,
            own,
            shared,
inner: None, sealed: None, sealed_outer, tied_outer, core: (0..own as u32).collect(),
            choice: None,
        }
    }

    /// The present level's matrix, sealed by folding its columns past the last row onto the diagonal.
    pub fn matrix(&self) -> CsrView<'_> {
        self.sealed.as_ref().map_or_else(|| self.rows.view(), Csr::view)
    }

    pub fn inner(&self) -> CsrView<'_> {
        self.inner.as_ref().map_or_else(|| self.rows.view().top(self.own), Csr::view)
    }

    /// Chooses among the own points, and tells each neighbour of those in its patch.
    pub fn choose(&mut self) -> Vec<Bytes> {
        let strength = Strength::of(self.matrix());
        let is_coarse = if self.levels.is_empty() || self.own as f64 > self.aim {
            let defer = true;
            coarsen(&strength, self.own, |point| defer && self.owners[point] < self.rows.patch.block)
        } else {
            vec![true; self.own]
        };
        let byte = |points: &[u32]| points.iter().rfold(0, |byte, &i| byte << 1 | u8::from(is_coarse[i as usize]));
        let messages = self.shared.iter().map(|shared| shared.exports.chunks(8).map(byte).collect()).collect();
        self.choice = Some((strength, is_coarse));
        messages
    }

    /// Makes the next level from everyone's choices. `None` if a message is malformed.
    pub fn descend(&mut self, heard: &[Bytes]) -> Option<()> {
        let (strength, mut is_coarse) = self.choice.take()?;
        is_coarse.resize(self.points.len(), false);
        (heard.len() == self.shared.len()).then_some(())?;
        for (shared, bits) in self.shared.iter().zip(heard) {
            (bits.len() == shared.imports.len().div_ceil(8)).then_some(())?;
            for (k, &point) in shared.imports.iter().enumerate() {
                is_coarse[point as usize] = bits[k / 8] >> (k % 8) & 1 == 1;
            }
        }
        self.exchanges_left -= 1;
        if !self.levels.is_empty() && is_coarse.iter().all(|&is_coarse| is_coarse) {
            return Some(());
        }

        let mut p = Interpolation::new(self.matrix(), &strength, &is_coarse);
        drop(strength);
        let (inner, sealed_outer) = (p.galerkin(self.inner()), p.galerkin(self.sealed_outer.view()));
        self.sealed = None;
        self.keep_points(&p);
        let sum = self.inner.as_ref().filter(|_| self.tied.is_none()).map(|inner| inner.view().sum(self.tied_outer.view()));
        if self.levels.len() < freewheel_numerics::knob!("SPLIT", 2.0) as usize {
            let tied = sum.as_ref().map_or_else(|| self.rows.view(), Csr::view);
            let mut is_free = vec![true; p.height()];
            self.core.iter().chain(p.points()).for_each(|&i| is_free[i as usize] = false);
self.whole.push(p.clone());
            let mut losses: Vec<(Option<u32>, f32)> = (0..p.height()).map(|i| (p.entries(i).next().map(|(j, _)| j as u32), 0.0)).collect();
            for i in (0..p.height()).filter(|&i| is_free[i]) {
                let row_sum = |a: &Csr| a.row(i).1.iter().sum::<f64>();
                let tie = row_sum(&self.tied_outer) - row_sum(&self.sealed_outer);
                let diagonal = tied.entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value);
                if tie > 1e-4 * diagonal {
                    let rest = (diagonal - tie).max(0.0) * freewheel_numerics::knob!("TH", 2.0);
                    let before = p.row_sum(i);
 p.shrink_row(i, rest / (rest + tie));
 losses[i].1 = (before - p.row_sum(i)) as f32;
                }
            }
self.losses.push(losses);
            self.core = p.sources_of(&self.core);
            let smoother = Smoother::new(tied);
            self.tied_outer = p.galerkin(self.tied_outer.view());
            let sweeps = if self.levels.is_empty() { knob("S0", 2.0) } else if self.levels.len() == 1 { knob("S1", 2.0) } else { knob("S2", 2.0) };
            self.levels.push(Level::new(smoother, p, sweeps as u32));
        } else {
            self.tied = self.tied.take().or(sum);
            self.lower.push(p);
        }
        self.sealed = Some(inner.view().sum(sealed_outer.view()));
        (self.inner, self.sealed_outer) = (Some(inner), sealed_outer);
        Some(())
    }

    pub fn tie(&self) -> Csr {
        self.inner().sum(self.tied_outer.view())
    }

    fn keep_points(&mut self, p: &Interpolation) {
        let kept = p.points();
        let mut numbers = vec![None; self.points.len()];
        kept.iter().zip(0u32..).for_each(|(&point, number)| numbers[point as usize] = Some(number));
        for list in self.shared.iter_mut().flat_map(|shared| [&mut shared.imports, &mut shared.exports]) {
            *list = list.iter().filter_map(|&point| numbers[point as usize]).collect();
        }
        self.own = kept.partition_point(|&point| (point as usize) < self.own);
        self.points = kept.iter().map(|&point| self.points[point as usize]).collect();
        self.owners = kept.iter().map(|&point| self.owners[point as usize]).collect();
    }

    /// The rows of `P` for some points of the patch.
    pub fn interpolation(&self, points: &[u32]) -> Csr {
        Interpolation::composed(self.levels.iter().map(|level| &level.interpolation).chain(&self.lower), points)
    }
}
