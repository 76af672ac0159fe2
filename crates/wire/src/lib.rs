//! What crosses the HTTP API: the JSON of each request and answer, and the one error that both ends use.

mod error;
pub mod json;

pub use error::{Error, ErrorKind, Result};
