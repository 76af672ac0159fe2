//! The way down from a patch to its coarse points by classical coarsening, a level for each exchange of choices.
//!
//! Each block coarsens its whole patch, as if the patch were sealed. At each level it chooses which of its *own* points
//! are coarse, and hears its neighbours' choices for the rest, one bit a point. Two neighbours thus interpolate from the
//! same points with nearly the same matrices, and get nearly the same weights where they meet.

use bytes::Bytes;
use freewheel_model::{BlockId, Layout, Patch, Slab};
use freewheel_numerics::{
    Csr, CsrView,
    algebraic::{Interpolation, Strength, Transfer, coarsen, is_dominant, keep_in_view},
};

use super::{CoarsePoint, rows::Rows};

/// A coarse point costs a parent about as much as eight rows cost a block. With this many rows to a coarse point for
/// each block, a parent's cycle takes half as long as a block's sweep.
const RATIO_FOR_EACH_BLOCK: f64 = 16.0;
/// Beyond this, coarse points lie further apart than the overlap is wide, and sweeps are lost.
const LARGEST_RATIO: f64 = 400.0;
/// A block keeps about this many coarse points at least, so that they stand for its inside and not just its border.
const FEWEST_COARSE_POINTS: f64 = 20.0;
/// The slowest rate of coarsening, over all levels, that the number of exchanges allows for.
const SLOWEST_RATE: f64 = 3.3;
/// A level keeps about a fifth of its points, so one more lands nearer the aim only if this far above it.
const NEAR_ENOUGH: f64 = 2.2;

/// How many rows there should be to a coarse point.
pub(super) fn ratio(layout: &Layout) -> f64 {
    let blocks = layout.blocks.len() as f64;
    (RATIO_FOR_EACH_BLOCK * blocks).min(layout.active() as f64 / blocks / FEWEST_COARSE_POINTS).min(LARGEST_RATIO)
}

/// How many levels it takes to coarsen by a ratio.
pub(super) fn levels_for(ratio: f64) -> u32 {
    (ratio.log(SLOWEST_RATE).round() as u32).max(1)
}

/// The level that a descent starts from: the patch's rows themselves, or aggregates of them.
pub(super) struct Start<F> {
    /// How much of the overlap takes part.
    pub overlap: usize,
    /// The row that stands for each point. Own points come first.
    pub roots: Vec<u32>,
    pub own: usize,
    /// The point that a row belongs to, if any.
    pub point_of: F,
    pub matrices: Matrices,
}

/// A level's matrix, in two parts.
pub(super) struct Matrices {
    /// The couplings between own points, unless they are the patch's own rows.
    pub inner: Option<Csr>,
    /// The rest of the sealed patch.
    pub outer: Csr,
    /// The same, sealed so as to keep the sums of columns rather than of rows, unless A is symmetric.
    pub column_outer: Option<Csr>,
}

/// A row that a neighbour and this block both hold, and that may yet be coarse.
#[derive(Clone, Copy)]
struct Candidate {
    row: u32,
    /// Its point on the present level. Blocks aggregate their overlaps differently, so it may have none, or share one.
    point: Option<u32>,
}

impl Candidate {
    /// Its point, if it is the row that stands for that.
    fn standing_for(self, roots: &[u32]) -> Option<u32> {
        self.point.filter(|&point| roots[point as usize] == self.row)
    }
}

struct Shared {
    imports: Vec<Candidate>,
    exports: Vec<Candidate>,
}

pub(super) struct Descent {
    pub rows: Rows,
    pub transfers: Vec<Transfer>,
    pub exchanges_left: u32,
    /// How many own points are few enough.
    aim: f64,

    /// Each point of the present level, as a point of the patch. Own points come first.
    pub points: Vec<u32>,
    owners: Vec<BlockId>,
    own: usize,
    /// How much weight the neighbours' rows along the border give each point.
    reach: Vec<f64>,
    shared: Vec<Shared>,
    pub matrices: Matrices,
    choice: Option<Choice>,
}

struct Choice {
    strength: Strength,
    is_coarse: Vec<bool>,
}

impl Descent {
    /// Aims at one coarse point for every `ratio` own rows, in so many `exchanges`.
    pub fn new(rows: Rows, start: Start<impl Fn(u32) -> Option<u32>>, ratio: f64, exchanges: u32) -> Self {
        let Start { overlap, roots, own, point_of, matrices } = start;
        let patch: &Patch = &rows.patch;
        let candidates = |shells: &[Slab<u32>]| -> Vec<Candidate> {
            let rows = shells[..overlap].iter().flat_map(|shell| shell.iter());
            rows.map(|&row| Candidate { row, point: point_of(row) }).collect()
        };
        let shared = (patch.neighbours.iter())
            .map(|other| Shared { imports: candidates(&other.imports), exports: candidates(&other.exports) });
        let mut reach = vec![0.0; roots.len()];
        if overlap > 0 {
            patch.shell(1).filter_map(&point_of).for_each(|point| reach[point as usize] += 1.0);
        }
        Self {
            reach,
            transfers: Vec::new(),
            exchanges_left: exchanges,
            aim: NEAR_ENOUGH * patch.own_rows() as f64 / ratio,
            owners: vec![patch.block; roots.len()],
            points: roots,
            own,
            shared: shared.collect(),
            matrices,
            choice: None,
            rows,
        }
    }

    fn inner(&self) -> CsrView<'_> {
        self.matrices.inner.as_ref().map_or_else(|| self.rows.inner(), Csr::view)
    }

    /// Chooses among the own points, and tells each neighbour of those in its patch.
    pub fn choose(&mut self) -> Vec<Bytes> {
        let Matrices { inner, outer, column_outer } = &self.matrices;
        let sealed = inner.as_ref().map(|inner| inner.view().sum(outer.view()));
        let transposed = column_outer.as_ref().map(|outer| transposed_sum(self.inner(), outer.view()));
        let strength = Strength::of(sealed.as_ref().map_or_else(|| self.rows.view(), Csr::view), transposed);
        let is_first = self.transfers.is_empty();
        let is_coarse = if is_first && is_dominant(self.rows.view(), column_outer.is_none()) {
            vec![false; self.own]
        } else if is_first || self.own as f64 > self.aim {
            let mut is_coarse = coarsen(&strength, self.own);
            if column_outer.is_none() {
                let view =
                    |shared: &Shared| shared.exports.iter().filter_map(|one| one.standing_for(&self.points)).collect();
                keep_in_view(&strength, &mut is_coarse, &self.reach, self.shared.iter().map(view));
            }
            is_coarse
        } else {
            vec![true; self.own]
        };
        let points = &self.points;
        let is_chosen = |one: &Candidate| one.standing_for(points).is_some_and(|point| is_coarse[point as usize]);
        let byte = |eight: &[Candidate]| eight.iter().rfold(0, |byte, one| byte << 1 | u8::from(is_chosen(one)));
        let messages = self.shared.iter().map(|shared| shared.exports.chunks(8).map(byte).collect()).collect();
        self.shared.iter_mut().for_each(|shared| shared.exports.retain(is_chosen));
        self.choice = Some(Choice { strength, is_coarse });
        messages
    }

    /// Makes the next level from everyone's choices, and returns the inner matrix that it has replaced, if any. `None` if
    /// a message is malformed, or the matrix fills in.
    pub fn descend(&mut self, heard: &[Bytes]) -> Option<Option<Csr>> {
        let Choice { strength, mut is_coarse } = self.choice.take()?;
        is_coarse.resize(self.points.len(), false);
        (heard.len() == self.shared.len()).then_some(())?;
        for ((shared, bits), neighbour) in self.shared.iter_mut().zip(heard).zip(&self.rows.patch.neighbours) {
            (bits.len() == shared.imports.len().div_ceil(8)).then_some(())?;
            let mut is_chosen = bits.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
            shared.imports.retain(|_| is_chosen.next() == Some(true));
            for (row, point) in shared.imports.iter().filter_map(|one| Some((one.row, one.point? as usize))) {
                (is_coarse[point], self.points[point], self.owners[point]) = (true, row, neighbour.block);
            }
        }
        self.exchanges_left -= 1;
        if !self.transfers.is_empty() && is_coarse.iter().all(|&is_coarse| is_coarse) {
            return Some(None);
        }

        // Only where the overlap is involved can a point be parted from its coarse points, and need its weak couplings.
        let transfer = Transfer::new(self.matrices.outer.view(), &strength, &is_coarse);
        drop(strength);
        let inner = transfer.sparse_galerkin(self.inner())?;
        for outer in [&mut self.matrices.outer].into_iter().chain(&mut self.matrices.column_outer) {
            *outer = transfer.galerkin(outer.view());
        }
        self.reach = transfer.interpolation.restricted(&self.reach[..self.points.len()]);
        self.keep(transfer.interpolation.points());
        self.transfers.push(transfer);
        Some(self.matrices.inner.replace(inner))
    }

    fn keep(&mut self, kept: &[u32]) {
        let mut numbers = vec![None; self.points.len()];
        kept.iter().zip(0u32..).for_each(|(&point, number)| numbers[point as usize] = Some(number));
        for candidate in self.shared.iter_mut().flat_map(|shared| shared.imports.iter_mut().chain(&mut shared.exports))
        {
            candidate.point = candidate.point.and_then(|point| numbers[point as usize]);
        }
        self.own = kept.partition_point(|&point| (point as usize) < self.own);
        self.points = kept.iter().map(|&point| self.points[point as usize]).collect();
        self.owners = kept.iter().map(|&point| self.owners[point as usize]).collect();
    }

    /// The present level's points, as the whole system knows them.
    pub fn coarse_points(&self) -> Vec<CoarsePoint> {
        let point = |(&row, &owner): (&u32, _)| CoarsePoint { id: self.rows.patch.ids[row as usize], owner };
        self.points.iter().zip(&self.owners).map(point).collect()
    }

    /// The rows of `P` for some own points of the first level.
    pub fn interpolation(&self, points: &[u32]) -> Csr {
        Interpolation::composed(self.transfers.iter().map(|transfer| &transfer.interpolation), points)
    }

    /// The same rows of `R`.
    pub fn restriction(&self, points: &[u32]) -> Csr {
        Interpolation::composed(self.transfers.iter().map(Transfer::restriction), points)
    }
}

/// `(inner + outer)ᵀ`. The inner matrix may have fewer rows, and its columns past them are ignored.
fn transposed_sum(inner: CsrView, outer: CsrView) -> Csr {
    let mut transposed = inner.transpose();
    transposed.starts.truncate(inner.height() + 1);
    transposed.starts.resize(outer.height() + 1, transposed.starts[inner.height()]);
    transposed.view().sum(outer.transpose().view())
}
