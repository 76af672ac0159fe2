//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

pub mod aggregation;
pub mod algebraic;
mod compensated;
mod csr;
pub mod grid;
mod krylov;
pub mod network;
mod relaxation;

pub use compensated::compensated_residual;
pub use csr::{Csr, CsrView, Real, prefetch};
pub use krylov::{Absorbed, ConjugateResiduals, Subspace, dot};
pub use relaxation::{Inflow, Relaxation};
pub fn knob(name: &str, default: f64) -> f64 { std::env::var(name).map_or(default, |v| v.parse().unwrap()) } // KNOB
#[macro_export] macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::OnceLock<f32> = std::sync::OnceLock::new(); *V.get_or_init(|| $crate::knob($n, $d as f64) as f32) }} } // KNOB
