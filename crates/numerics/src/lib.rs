//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

pub mod aggregation;
pub mod algebraic;
mod arrays;
mod compensated;
mod csr;
pub mod grid;
pub mod headroom;
pub mod kind;
mod krylov;
pub mod network;
mod relaxation;
mod slab;

pub use arrays::{ArrayReader, ArrayWriter};
pub use compensated::compensated_residual;
pub use csr::{Csr, CsrView, Real, prefetch};
pub use krylov::{Absorbed, ConjugateResiduals, Subspace, dot};
pub use relaxation::{Inflow, Relaxation};
pub use slab::Slab;
