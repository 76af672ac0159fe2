//! Classical algebraic multigrid, for any matrix in any numbering.
//!
//! [`Multigrid`] is the whole method on one matrix. Its parts are public too, for hierarchies whose coarse points are
//! agreed between blocks. Everything here is deterministic, bit for bit, on every processor.

mod accumulator;
mod balance;
mod coarsen;
mod dense;
mod dominance;
mod flows;
mod gather;
mod interpolation;
mod level;
mod multigrid;
mod smoother;
pub mod stiffening;
mod strength;
mod thinning;
mod transfer;
mod weights;

pub(crate) use accumulator::Accumulator;
pub use balance::Balance;
pub use coarsen::{coarsen, keep_in_view};
pub use dominance::dominating_scales;
pub use flows::Flows;
pub use interpolation::Interpolation;
pub use level::Level;
pub use multigrid::Multigrid;
pub use smoother::Smoother;
pub(crate) use smoother::largest_product;
pub use strength::{Strength, is_dominant, is_dominant_by};
pub use thinning::thinned;
pub use transfer::Transfer;
