//! From one level to the next: the [`weights`] of the interpolation, and then the [`galerkin`] product.

pub mod galerkin;
mod interpolation;
pub mod weights;

pub(crate) use interpolation::{Interpolation, ONE, corner};
pub(crate) use weights::RingLines;
