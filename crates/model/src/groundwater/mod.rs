//! The assembler of an aquifer on any grid: finite volumes, as in MODFLOW 6 (Langevin and others 2017).
//!
//! A grid of any shape describes its [`Cell`]s, the [`Face`]s between them and the [`Stress`]es on them. A [`Balance`]
//! turns those into one cell's row, in the terms of [the groundwater kind](crate::kind::groundwater), and into its part
//! of the water [`Budget`]. A layered grid has the same equations as a [`tile`].
//!
//! **Dry cells.** No cell is ever taken out of the equations. One whose head falls below its bottom keeps its head, passes
//! no water sideways, and still passes it up and down, so recharge reaches the water table beneath. Whatever is
//! withdrawn from a cell falls to nothing as it dries. The cell is wet again as soon as its head rises.

mod balance;
mod fixed;
mod inactive;
mod islands;
mod outlets;
mod reservoirs;
mod ties;
mod unstructured;

pub use balance::Balance;
pub use fixed::FixedHeads;
pub use freewheel_groundwater::{
    Budget, Cell, Direction, Exchange, Face, Flaw, Flow, Formulation, Packed, Reservoir, Storage, Stress, scan::Beside,
    tile,
};
pub use inactive::InactiveRows;
pub use islands::{IslandMark, IslandSearch, LoosePiece};
pub use outlets::{Outlets, Withdrawal};
pub use reservoirs::Reservoirs;
pub use ties::{FREEBOARD, Holding, Ties, Verdict};
pub use unstructured::{Account, Connection, Unstructured};
