//! The water balances of a tile's own cells with bounds on their rounding, many at a time. This is what a tally sums.
//!
//! Every number is, bit for bit, what [`Rows`](super::Rows) and [`Groundwater`](crate::terms::Groundwater) give one cell at a
//! time: the flows are the same [terms](crate::terms::Term) in the same [`Rounded`] arithmetic, and are summed in the same order.

mod ahead;
mod band;
mod batched;
mod gathering;
mod gauging;
mod listed;
mod losses;
mod outer;
mod stiffness;

pub use batched::{BATCH, Batched, places};
use freewheel_numerics::kind::Rounded;
pub use outer::{Extents, OuterTerms};

use super::{Tile, Withdrawals};

/// Places among a cell's seven entries: north, west, above, itself, below, east and south.
pub const ABOVE: usize = 2;
pub const OWN: usize = 3;

/// Some own cells of one layer. Past their number, the arrays mean nothing.
pub struct Balances<'a> {
    pub len: usize,
    pub points: Batched<u32>,
    pub rhs: Batched<f64>,
    /// Each cell's row of the matrix, and the head at each entry. Where a row has no entry, both are 0.
    pub entries: [Batched<f64>; 7],
    pub heads: [Batched<f64>; 7],
    /// Whether the place to its west is the block's own.
    pub has_own_west: Batched<bool>,
    pub has_terms: Batched<bool>,
    pub outer: OuterTerms<'a>,
    has_any_terms: bool,
    losses: Losses,
}

/// Of the cells that have terms. Each is named after what the kind says of a row.
pub struct Losses {
    pub value: Batched<Rounded>,
    pub value_at_zero: Batched<Rounded>,
    pub outer_loss: Batched<Rounded>,
    pub start: Batched<f64>,
    pub falls_short: Batched<bool>,
    /// It may be so only if this is.
    pub may_be_at_rest: Batched<bool>,
    /// Its head is not under its bottom.
    pub is_wet: Batched<bool>,
    pub has_support: Batched<bool>,
    /// At some face to another cell of the layer, the water is not clear of the sill on both sides, or is shallow enough for a cap.
    pub has_closed_side: Batched<bool>,
    /// The `past` of its [store](crate::terms::Term::Store), or 0.
    pub past: Batched<f64>,
}

/// The unknowns of a block, by point.
#[derive(Clone, Copy)]
pub struct Heads<'a> {
    pub own: &'a [f64],
    /// Those of the points next to the block.
    pub outside: &'a [f64],
    /// How far above a sill water must stand to count as clear of it.
    pub freeboard: f64,
}

impl Heads<'_> {
    /// It is 0 at any other point.
    #[inline(always)]
    pub(super) fn at(&self, point: u32) -> f64 {
        let Self { own, outside, .. } = self;
        *own.get(point as usize).or_else(|| outside.get(point as usize - own.len())).unwrap_or(&0.0)
    }
}

impl<'a> Balances<'a> {
    fn empty(tile: &'a Tile, withdrawals: &'a Withdrawals) -> Box<Self> {
        let (zeros, noes, nothing) = (Batched::of(0.0), Batched::of(false), Batched::of(Rounded::default()));
        let losses = Losses {
            value: nothing,
            value_at_zero: nothing,
            outer_loss: nothing,
            start: zeros,
            falls_short: noes,
            may_be_at_rest: noes,
            is_wet: noes,
            has_support: noes,
            has_closed_side: noes,
            past: zeros,
        };
        Box::new(Self {
            len: 0,
            points: Batched::of(0),
            rhs: zeros,
            entries: [zeros; 7],
            heads: [zeros; 7],
            has_own_west: noes,
            has_terms: noes,
            outer: OuterTerms::new(tile, withdrawals),
            has_any_terms: false,
            losses,
        })
    }

    /// Absent if no cell of the batch has terms.
    #[inline(always)]
    pub fn terms(&self) -> Option<&Losses> {
        self.has_any_terms.then_some(&self.losses)
    }
}
