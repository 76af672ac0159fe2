//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

pub mod algebraic;
mod csr;
pub mod grid;

pub use csr::{Csr, CsrView, Real};
