//! A running worker: a thread for the protocol and all sockets, a pool for numerics, and a few for the disk while it
//! is in use.

mod allowance;
mod belonging;
mod cluster;
mod commons;
mod compute;
mod cores;
mod driver;
mod embedded;
mod enrolment;
mod growth;
mod guest;
mod handle;
mod huge_pages;
mod inheritance;
mod leaving;
mod limits;
mod memory;
mod priming;
mod room;
mod scheduling;
mod services;
mod speed;
mod vitals;
mod witnessing;

pub use allowance::shared_memory_left;
pub use cluster::{NodeOptions, start};
pub use embedded::start_embedded;
pub use guest::{Guest, GuestOptions};
pub use handle::Handle;

pub use huge_pages::try_huge_pages;
pub use limits::memory_limit;
pub use memory::tune_allocator;
pub use scheduling::wake_promptly;
pub(crate) use speed::present_speed;
