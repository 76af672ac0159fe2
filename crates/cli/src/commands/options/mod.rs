//! Arguments that several commands share.

mod input;
mod job;
mod keeping;
mod zarr_output;
mod origin;

pub use input::*;
pub use job::JobOptions;
pub use keeping::Keeping;
pub use zarr_output::ZarrOutput;
pub use origin::FromJob;
