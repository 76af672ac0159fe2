//! Workers, snapshots, placement and recovery, as state machines that do no I/O and read no clock.

mod catalog;
mod driver;
mod host;
mod ids;
mod memory_store;
mod post;
mod request;
mod worker;

pub use catalog::*;
pub use driver::*;
pub use host::{Computed, Task};
pub use ids::*;
pub use memory_store::MemoryStore;
pub use post::MAX_FRAME_BYTES;
pub use request::*;
pub use worker::Worker;
