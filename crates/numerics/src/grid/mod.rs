//! Multigrid for symmetric systems on layered grids, after Dendy's black-box multigrid (1982).
//!
//! Every other row and column of places is dropped from one level to the next, and all layers are kept. The smoother
//! solves each vertical line exactly, so no ratio of vertical to horizontal coupling can hurt it. The interpolation
//! comes from the matrix, and only from the matrix nearby, so two overlapping patches agree on it without a word.
//!
//! Nothing is indexed: every level is a stencil on a rectangle, and every kernel a loop over contiguous numbers.

mod coarsening;
mod cycle;
mod frame;
mod kernels;
mod storage;
#[cfg(test)]
mod tests;

pub use frame::{Cell, CoarseMatrix, Frame, ReadCells, ReadValues, Shape, Span};
pub use storage::Extent;
