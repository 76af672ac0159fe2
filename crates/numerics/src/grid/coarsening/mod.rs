//! From one level to the next: the [`choice`] of the columns that stay, the [`weights`] by which the others follow them, and then the
//! [`galerkin`] product.
//!
//! A level's lines cut the grid into squares. A column on a line interpolates only from its own side of a square, and
//! any other only from its own square, so every link of every level lies within one square. That bounds what any weight
//! depends on: along a line of the coarsest level, on cells less than one spacing away.
//!
//! The columns at the squares' corners always stay. So does any that is too weakly tied to those, which is what lets
//! the coarse levels see islands, lenses and channels. Along the coarsest [`lines`] some are chosen beforehand.

mod choice;
mod element;
pub(crate) mod galerkin;
mod interpolation;
pub(crate) mod lines;
mod rim;
mod weights;

pub(crate) use choice::{Coarsening, Keep, Status, coarsen};
pub(crate) use interpolation::Interpolation;
pub(crate) use rim::Rim;
