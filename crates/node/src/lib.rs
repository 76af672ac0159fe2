//! The runtime: it gives a [`Worker`](freewheel_protocol::Worker) threads, a clock, sockets, a disk and etcd.
//!
//! [`start`] runs a worker of a cluster, and [`start_embedded`] runs one in this process with none of those
//! services. Either way, all that the rest of the program sees of a worker is its [`Handle`].

mod catalog_file;
mod checkup;
pub mod containment;
mod credentials;
mod error;
pub mod etcd;
mod format;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
pub mod gateways;
mod runtime;
mod storage;
mod transport;

pub use checkup::Checkup;
pub use credentials::{Credentials, provider as tls_provider};
pub use error::{Error, Result};
pub use format::FORMAT;
pub use runtime::{
    Guest, GuestOptions, Handle, NodeOptions, memory_limit, shared_memory_left, start, start_embedded, try_huge_pages,
    tune_allocator, wake_promptly,
};
pub use storage::{MAX_BLOB_BYTES, is_seen_to_be_empty};
pub use transport::Strangers;
