//! The HTTP API that every worker serves, and its client.
//!
//! The server's routes are thin: each is one request to the protocol, or one linearizable read. Whatever takes many
//! steps, such as loading, fetching or verifying, is the [`Client`]'s work, and the routes that offer it in one call
//! run a client of their own. An [embedded](Client::embedded) client calls the same routes with no sockets between.

mod advancing;
mod caller;
mod client;
mod error;
mod hedge;
pub mod json;
mod server;

pub use client::{
    Access, Afterwards, Among, Chart, Client, Cut, Destination, FileOrder, FileWriter, Heard, KnownAs, Layered,
    Prepared, Progress, ReadBy, Reader, Saved, Series, SeriesRun, Source, TimeSlot, Vectors,
};
pub use error::{Error, ErrorKind, Result};
use freewheel_layered::{Pulse, Rights};
use freewheel_node::containment::{Suspect, contain};
pub use server::{Server, openapi, refuse_while_waiting};

/// Runs arithmetic or file access off the runtime's thread.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let (suspect, pulse, rights) = (Suspect::of_this_thread(), Pulse::of_this_thread(), Rights::of_this_thread());
    let outcome = tokio::task::spawn_blocking(move || contain(suspect, || pulse.enter(|| rights.enter(work)))).await;
    outcome.map_err(|_| Error::unavailable("the process is stopping"))??
}
pub use freewheel_protocol::name_bytes;
