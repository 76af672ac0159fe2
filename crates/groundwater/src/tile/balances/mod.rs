//! The water balances of a tile's own cells with bounds on their rounding, many at a time. This is what a tally sums.
//!
//! Every number is, bit for bit, what [`Rows`](super::Rows) and [`Groundwater`](crate::terms::Groundwater) give one cell at a
//! time: the flows are the same [terms](crate::terms::Term) in the same [`Rounded`] arithmetic, and are summed in the same order.

mod gathering;
mod losses;
mod outer;
mod selection;
mod stiffness;

use freewheel_numerics::kind::Rounded;

pub const BATCH: usize = 128;
/// Places among a cell's seven entries: north, west, above, itself, below, east and south.
pub const ABOVE: usize = 2;
pub const OWN: usize = 3;

pub type Batched<T> = [T; BATCH];

/// Some own cells of one layer. Past their number, the arrays mean nothing.
pub struct Balances {
    pub len: usize,
    pub points: Batched<u32>,
    pub rhs: Batched<f64>,
    /// Each cell's row of the matrix, and the head at each entry. Where a row has no entry, both are 0.
    pub entries: [Batched<f64>; 7],
    pub heads: [Batched<f64>; 7],
    /// Whether the place to its west is the block's own.
    pub has_own_west: Batched<bool>,
    pub has_terms: Batched<bool>,
    /// Absent if no cell of the batch has terms.
    pub terms: Option<Box<Losses>>,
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
    /// It has no support, and on both sides of each of its faces the water is clear of the sill, and too deep for a cap.
    pub is_awash: Batched<bool>,
    /// At some face between two cells of the layer, it is not.
    pub has_closed_side: bool,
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

impl Balances {
    fn empty() -> Box<Self> {
        let (zeros, noes) = ([0.0; BATCH], [false; BATCH]);
        let (entries, heads) = ([zeros; 7], [zeros; 7]);
        let (len, points) = (0, [0; BATCH]);
        Box::new(Self { len, points, rhs: zeros, entries, heads, has_own_west: noes, has_terms: noes, terms: None })
    }
}

impl Losses {
    fn empty() -> Box<Self> {
        let (zeros, noes) = ([Rounded::default(); BATCH], [false; BATCH]);
        Box::new(Self {
            value: zeros,
            value_at_zero: zeros,
            outer_loss: zeros,
            start: [0.0; BATCH],
            falls_short: noes,
            may_be_at_rest: noes,
            is_wet: noes,
            is_awash: noes,
            has_closed_side: false,
        })
    }
}
