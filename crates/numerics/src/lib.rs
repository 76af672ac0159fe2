//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

pub mod aggregation;
pub mod algebraic;
mod compensated;
mod csr;
pub mod grid;
pub mod headroom;
mod krylov;
pub mod network;
mod relaxation;

pub use compensated::compensated_residual;
pub use csr::{Csr, CsrView, Real, prefetch};
pub use krylov::{Absorbed, ConjugateResiduals, Subspace, dot};
pub use relaxation::{Inflow, Relaxation};
