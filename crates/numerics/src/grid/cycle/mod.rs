//! The multigrid cycle on the coarser levels, all in single precision.

mod krylov;
mod level;
mod multigrid;

pub(crate) use krylov::Krylov;
pub(crate) use level::{Level, Smoothing, inverse_pivots};
pub(crate) use multigrid::{Multigrid, Stage};
