//! A layered model's result as a hydrologist wants it: heads, flows and a water table on a map, and budgets by zone.
//!
//! Each block turns its stored vectors into [`Piece`]s, which hold some [`Variable`]s in a window. Everything else is made of
//! those: the chunks of an [export](crate::Export), the [`Files`] of other programs, and the accounts of [`Zones`]. The
//! [`Frame`] says where and when they lie.

mod files;
mod flows;
mod frame;
mod gains;
mod geometry;
mod piece;
mod statistics;
mod timetable;
mod variable;
mod zones;

pub use files::{Files, Format, State};
pub use frame::{Frame, When};
pub(crate) use frame::{Label, Values};
pub use gains::Gains;
pub use geometry::Geometry;
pub use piece::{Piece, WellFlows};
pub use statistics::Interval;
pub use timetable::Timetable;
pub use variable::{Content, Variable};
pub use zones::{ZoneAccounts, ZoneRuns, Zones};
