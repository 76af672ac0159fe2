//! Multigrid for symmetric systems on layered grids, after Dendy's black-box multigrid (1982).
//!
//! Every other row and column of places is dropped from one level to the next, and all layers are kept. The smoother
//! solves each vertical line exactly, so no ratio of vertical to horizontal coupling can hurt it. The interpolation
//! comes from the matrix, and only from the matrix nearby, so two overlapping patches agree on it without a word.
//!
//! Nothing is indexed: every level is a stencil on a rectangle, and every kernel a loop over contiguous numbers.

mod banded;
mod coarse_matrix;
mod field;
mod frame;
mod galerkin;
mod interpolation;
mod kernels;
mod krylov;
mod level;
mod multigrid;
mod pages;
mod prefetch;
mod solver;
mod stencil;
#[cfg(test)]
mod tests;
mod weights;

pub use coarse_matrix::CoarseMatrix;
pub use field::Extent;
pub use frame::{Cell, Frame, ReadCells, ReadValues, Shape, Span};
pub use krylov::STEPS;
pub use solver::Solver;
