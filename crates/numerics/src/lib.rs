//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

mod csr;

pub use csr::{Csr, CsrView, Real};
