//! A layered groundwater model that xarray wrote to Zarr, as equations, which [`freewheel_model::groundwater`]
//! assembles. docs/models.md lists the variables.
//!
//! Opening an [`Aquifer`] reads only its coordinates and its list of wells. Each block is then made from its own
//! [`Window`] of the arrays, wherever it is to be stored.
//!
//! A stored model takes the [`Stresses`] of another night or time step through each block's [`Intake`], with no need of its aquifer.
//! The water budget comes from there too.
//!
//! A store may have lost a chunk, and a site's copy of it may be stale. So it is read only if it is [sealed](seal()) or
//! provably complete, and an [`Inventory`] compares the copies.
//! It may also change after it was acknowledged, so whatever is made from it comes with a [`Reading`].
//!
//! A store lies in a folder or at an object store. So does an [`Export`], to which many processes write the heads.

mod active;
mod alignment;
mod aquifer;
mod axis;
mod boreholes;
mod boundaries;
mod budget;
mod calendar;
mod changes;
mod chunks;
mod completeness;
mod decoding;
mod description;
mod edits;
mod element;
mod export;
mod filters;
mod fitting;
mod floors;
mod folder;
mod formula;
mod globe;
mod ground;
mod history;
mod inputs;
mod intake;
mod inventory;
mod levels;
mod location;
mod map_origin;
mod measure;
mod memory;
mod names;
mod numpy_times;
mod partial;
mod periods;
mod plan;
mod projection;
mod pulse;
mod reading;
mod repeats;
pub mod results;
mod saved_heads;
mod seal;
pub mod sensitivity;
mod sent;
mod sources;
mod store;
mod stresses;
mod times;
mod units;
mod unpacking;
mod variables;
mod wells;
mod window;

pub use aquifer::{Aquifer, Summary};
pub use axis::{Axis, between};
pub use boreholes::{Borehole, Opening};
pub use budget::{Account, Vectors};
pub use changes::{Change, Name};
pub use export::{Export, ModelWriter, Opened, Record, Writer};
pub use history::History;
pub use inputs::{Input, Inputs};
pub use intake::{Intake, Night};
pub use inventory::{Contents, Inventory, Seals};
pub use location::{OwnersOf, Places, Rights, is_at_object_store, keep_stores_apart_from, use_s3_endpoint};
pub use map_origin::check_map_origins;
pub use memory::{limit_memory, memory_limit};
pub use partial::declare_partial;
pub use pulse::{Occupation, Occupied, Pulse};
pub use reading::{FileList, Reading};
pub use repeats::repeats;
pub use saved_heads::SavedHeads;
pub use seal::{Filled, Sealed, check_seal, seal};
pub use sent::{Sent, Sheet};
pub use stresses::{Departure, Stresses};
pub use times::Dates;
pub use units::check_same_length;
pub use wells::FailingWell;
pub use window::{Stored, Window};

macro_rules! invalid {
    ($($message:tt)+) => { freewheel_model::Error::Invalid(format!($($message)+)) };
}
use invalid;
