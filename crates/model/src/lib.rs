//! Systems of equations: where they come from, and how they are cut into blocks and stored.
//!
//! A [`Layout`] says how a system is cut. Each block is then stored as a [`Patch`] of rows and some vectors, all of
//! them immutable and known by their [`Hash`]. Nothing here knows how a system is solved.

mod error;
mod formats;
mod gallery;
mod grid;
mod hash;
mod input;
mod layout;
mod matrix;
mod parallel;
mod partition;
mod patch;
mod slab;
mod storage;
mod system;

pub use error::{Error, Result};
pub use formats::{Vector, VectorWriter};
pub use gallery::{Climate, Gallery};
pub use grid::{Grid, Tile};
pub use hash::Hash;
pub use input::{Input, Parts};
pub use layout::{BlockId, BlockInfo, Layout};
pub use partition::{Cutting, DEFAULT_OVERLAP, SiteShare, default_blocks};
pub use patch::{Neighbour, Patch};
pub use slab::Slab;
pub use system::System;
