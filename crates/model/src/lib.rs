//! Systems of equations: where they come from, and how they are cut into blocks and stored.
//!
//! A [`Layout`] says how a system is cut. Each block is then stored as a [`Patch`] of rows and some vectors, all of
//! them immutable and known by their [`Hash`]. Nothing here knows how a system is solved.

mod hash;
mod layout;
mod patch;
mod slab;

pub use hash::Hash;
pub use layout::{BlockId, BlockInfo, Grid, Layout, Tile};
pub use patch::{Neighbour, Patch};
pub use slab::Slab;
