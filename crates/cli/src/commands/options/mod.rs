//! Arguments that several commands share.

mod input;
mod job;
mod keeping;

pub use input::*;
pub use job::JobOptions;
pub use keeping::Keeping;
