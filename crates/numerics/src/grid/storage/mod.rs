//! Vectors and matrices on a grid, and the memory under them.

mod field;
mod prefetch;
mod stencil;

pub use field::Extent;
pub(crate) use field::{Field, LANES, Offset, plus};
pub(crate) use prefetch::Prefetch;
pub(crate) use stencil::{BELOW, DIAGONAL, EAST, FACES, FORWARD, SOUTH, Stencil, forward_pairs, plane_of, runs};

const CACHE_LINE_BYTES: usize = 64;
