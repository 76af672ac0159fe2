//! Sparse kernels and multigrid. Nothing here knows of blocks, messages or time.

pub mod algebraic;
mod csr;
pub mod grid;

pub use csr::{Csr, CsrView, Real};
#[macro_export] macro_rules! knob { ($n:literal, $d:expr) => {{ static V: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap())); *V }} }
