//! The HTTP API that every worker serves. Its client and its JSON are crates of their own, which this one passes on.
//!
//! The server's routes are thin: each is one request to the protocol, or one linearizable read. Whatever takes many
//! steps, such as loading, fetching or verifying, is the [`Client`]'s work, and the routes that offer it in one call
//! run a client of their own. An [`embedded`] client calls the same routes with no sockets between.

mod server;

use freewheel_client::{self as client, advancing, blocking, caller, hedge};
pub use freewheel_client::{
    Access, Afterwards, Among, Chart, Client, Coupling, Cut, Destination, FileOrder, FileWriter, Heard, KnownAs,
    Layered, Prepared, Progress, ReadBy, Reader, Saved, Series, SeriesRun, Source, TimeSlot, Vectors, Wanted,
    fresh_key,
};
pub use freewheel_protocol::name_bytes;
pub use freewheel_wire::{Error, ErrorKind, Result, json};
pub use server::{Server, embedded, openapi, refuse_while_waiting};
