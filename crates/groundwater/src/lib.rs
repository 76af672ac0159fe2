//! The laws of groundwater flow, as in MODFLOW 6 (Langevin and others 2017), and the [`Tile`] in which a block of a layered
//! aquifer is stored. Nothing here knows of files, blocks or methods.

mod budget;
mod ground;
pub mod laws;
mod packed;
pub mod scan;
mod stress;
pub mod terms;
pub mod tile;

pub use budget::{Budget, Exchange, Flow};
pub use ground::{Cell, Direction, Face, Formulation};
pub use packed::{PAGE, Packed, Pages};
pub use stress::{Reservoir, Storage, Stress};
pub use tile::Tile;

/// What is wrong with a cell. It completes a sentence that begins with the cell's name, which only its grid knows.
pub type Flaw = String;
