//! Arguments that several commands share.

mod input;
mod job;
mod keeping;
mod names;
mod origin;
mod outputs;
mod receipts;
mod zarr_output;

pub use input::*;
pub use job::JobOptions;
pub use keeping::Keeping;
pub use names::{check_extension, check_folder_name};
pub use origin::FromJob;
pub use outputs::{Outputs, Writing, check_file, ends, numbers};
pub use receipts::Claim;
pub use zarr_output::ZarrOutput;
