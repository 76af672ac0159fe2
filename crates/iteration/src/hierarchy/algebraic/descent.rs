//! The way down from a patch to its coarse points, a level for each exchange of choices.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{BlockId, DEFAULT_OVERLAP, Patch};
use freewheel_numerics::{
    Csr, CsrView,
    algebraic::{Interpolation, Strength, Transfer, coarsen, is_dominant},
};

use super::finest::Finest;
use crate::hierarchy::rows::Rows;

/// The slowest rate of coarsening, over all levels, that the number of exchanges allows for.
const SLOWEST_RATE: f64 = 3.3;
/// A level keeps about a fifth of its points, so one more lands nearer the aim only if this far above it.
const NEAR_ENOUGH: f64 = 2.2;

/// The points that a neighbour and this block hold of each other, on the present level.
struct Shared {
    imports: Vec<u32>,
    exports: Vec<u32>,
}

pub(super) struct Descent {
    pub rows: Rows,
    pub finest: Option<Finest>,
    /// The transfers of the levels below the finest.
    pub lower: Vec<Transfer>,
    pub exchanges_left: u32,
    /// How many own points are few enough.
    aim: f64,

    /// Each point of the present level, as a point of the patch. Own points come first.
    pub points: Vec<u32>,
    pub owners: Vec<BlockId>,
    own: usize,
    shared: Vec<Shared>,
    /// The Galerkin product of the couplings between own rows, from the second level on...
    pub inner: Option<Csr>,
    /// ...and that of the rest of the sealed patch.
    outer: Csr,
    /// The same, sealed so as to keep the sums of columns rather than of rows, unless A is symmetric.
    column_outer: Option<Csr>,
    choice: Option<Choice>,
}

struct Choice {
    strength: Strength,
    is_coarse: Vec<bool>,
}

impl Descent {
    pub fn new(patch: Arc<Patch>, ratio: f64, is_symmetric: bool) -> Self {
        let rows = Rows::new(patch);
        let patch = &rows.patch;
        let (own, stored, overlap) = (patch.own_rows(), patch.stored_rows(), patch.overlap());
        let mut owners = vec![patch.block; stored];
        let mut shared = Vec::with_capacity(patch.neighbours.len());
        for neighbour in &patch.neighbours {
            let [imports, exports] = [&neighbour.imports, &neighbour.exports]
                .map(|shells| shells[..overlap].iter().flat_map(|shell| shell.iter().copied()).collect::<Vec<_>>());
            imports.iter().for_each(|&point| owners[point as usize] = neighbour.block);
            shared.push(Shared { imports, exports });
        }

        // Along a flow, each level doubles the spacing. Once that far outruns the overlap, neighbours' weights part ways.
        // With symmetry that costs sweeps, but without it the method diverges.
        let most_levels = if is_symmetric { u32::MAX } else { 1 + overlap.clamp(1, DEFAULT_OVERLAP as usize).ilog2() };
        Self {
            outer: rows.outer(&rows.ties()),
            column_outer: (!is_symmetric).then(|| rows.outer(&rows.column_ties())),
            rows,
            finest: None,
            lower: Vec::new(),
            exchanges_left: (ratio.log(SLOWEST_RATE).round() as u32).clamp(1, most_levels),
            aim: NEAR_ENOUGH * own as f64 / ratio,
            points: (0..stored as u32).collect(),
            owners,
            own,
            shared,
            inner: None,
            choice: None,
        }
    }

    fn inner(&self) -> CsrView<'_> {
        self.inner.as_ref().map_or_else(|| self.rows.inner(), Csr::view)
    }

    /// Chooses among the own points, and tells each neighbour of those in its patch.
    pub fn choose(&mut self) -> Vec<Bytes> {
        let sealed = self.inner.as_ref().map(|inner| inner.view().sum(self.outer.view()));
        let transposed = self.column_outer.as_ref().map(|outer| transposed_sum(self.inner(), outer.view()));
        let strength = Strength::of(sealed.as_ref().map_or_else(|| self.rows.view(), Csr::view), transposed);
        let goes_on = self.finest.is_none() || self.own as f64 > self.aim;
        let is_coarse = if self.finest.is_none() && is_dominant(self.rows.view(), self.column_outer.is_none()) {
            vec![false; self.own]
        } else if goes_on {
            coarsen(&strength, self.own)
        } else {
            vec![true; self.own]
        };
        let byte = |points: &[u32]| points.iter().rfold(0, |byte, &i| byte << 1 | u8::from(is_coarse[i as usize]));
        let messages = self.shared.iter().map(|shared| shared.exports.chunks(8).map(byte).collect()).collect();
        self.choice = Some(Choice { strength, is_coarse });
        messages
    }

    /// Makes the next level from everyone's choices. `None` if a message is malformed, or the matrix fills in.
    pub fn descend(&mut self, heard: &[Bytes]) -> Option<()> {
        let Choice { strength, mut is_coarse } = self.choice.take()?;
        is_coarse.resize(self.points.len(), false);
        (heard.len() == self.shared.len()).then_some(())?;
        for (shared, bits) in self.shared.iter().zip(heard) {
            (bits.len() == shared.imports.len().div_ceil(8)).then_some(())?;
            for (k, &point) in shared.imports.iter().enumerate() {
                is_coarse[point as usize] = bits[k / 8] >> (k % 8) & 1 == 1;
            }
        }
        self.exchanges_left -= 1;
        if self.finest.is_some() && is_coarse.iter().all(|&is_coarse| is_coarse) {
            return Some(());
        }

        // Only where the overlap is involved can a point be parted from its coarse points, and need its weak couplings.
        let transfer = Transfer::new(self.outer.view(), &strength, &is_coarse);
        drop(strength);
        let inner = transfer.sparse_galerkin(self.inner())?;
        for outer in [&mut self.outer].into_iter().chain(&mut self.column_outer) {
            *outer = transfer.galerkin(outer.view());
        }
        self.keep(transfer.interpolation.points());
        let former = self.inner.replace(inner);
        match &mut self.finest {
            None => self.finest = Some(Finest::new(&self.rows, transfer)),
            Some(finest) => {
                finest.inner = finest.inner.take().or(former);
                self.lower.push(transfer);
            }
        }
        Some(())
    }

    fn keep(&mut self, kept: &[u32]) {
        let mut numbers = vec![None; self.points.len()];
        kept.iter().zip(0u32..).for_each(|(&point, number)| numbers[point as usize] = Some(number));
        for list in self.shared.iter_mut().flat_map(|shared| [&mut shared.imports, &mut shared.exports]) {
            *list = list.iter().filter_map(|&point| numbers[point as usize]).collect();
        }
        self.own = kept.partition_point(|&point| (point as usize) < self.own);
        self.points = kept.iter().map(|&point| self.points[point as usize]).collect();
        self.owners = kept.iter().map(|&point| self.owners[point as usize]).collect();
    }

    fn transfers(&self) -> impl Iterator<Item = &Transfer> + Clone {
        self.finest.iter().map(|finest| &finest.transfer).chain(&self.lower)
    }

    /// The rows of `P` for some own points.
    pub fn interpolation(&self, points: &[u32]) -> Csr {
        Interpolation::composed(self.transfers().map(|transfer| &transfer.interpolation), points)
    }

    /// The rows of `R` for some own points.
    pub fn restriction(&self, points: &[u32]) -> Csr {
        Interpolation::composed(self.transfers().map(Transfer::restriction), points)
    }
}

/// `(inner + outer)ᵀ`. The inner matrix may have fewer rows, and its columns past them are ignored.
fn transposed_sum(inner: CsrView, outer: CsrView) -> Csr {
    let mut transposed = inner.transpose();
    transposed.starts.truncate(inner.height() + 1);
    transposed.starts.resize(outer.height() + 1, transposed.starts[inner.height()]);
    transposed.view().sum(outer.transpose().view())
}
