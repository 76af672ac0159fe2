//! How a result is written, if `--out` names a Zarr store.

use std::path::Path;

use freewheel_api::Destination;
use freewheel_layered::is_at_object_store;

use super::store_path;
use crate::exit::{Failure, Result};

/// With eight layers such a chunk has a megabyte. Larger ones would send more across the borders between sites.
const USUAL_CHUNK: u32 = 128;

#[derive(clap::Args)]
#[command(next_help_heading = "With --out NAME.zarr")]
pub struct ZarrOutput {
    /// The rows and columns of each chunk [default: 128]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=2048))]
    chunk: Option<u32>,
    /// The sites share no file system or object store, so each writes its own chunks to its own
    // It gains an export where the sites share no storage, so turn it on only there. It is off by default because each
    // site's part opens like a whole store, with NaN for the other sites' cells. No gain in time or bytes was measured
    // (journal/files-to-files.md, "Writing heads").
    #[arg(long)]
    by_site: bool,
}

impl ZarrOutput {
    /// Where the workers are to write, if `out` is for them to write.
    pub fn destination(&self, out: Option<&Path>) -> Result<Option<Destination>> {
        let is_zarr = |out: &&Path| out.extension().is_some_and(|extension| extension == "zarr");
        let Some(store) = out.filter(is_zarr) else {
            let is_misplaced =
                self.chunk.is_some() || self.by_site || out.and_then(Path::to_str).is_some_and(is_at_object_store);
            let advice = "--chunk, --by-site and s3:// are for an --out that ends in .zarr";
            return if is_misplaced { Err(Failure::bad_input(advice)) } else { Ok(None) };
        };
        let chunk = self.chunk.unwrap_or(USUAL_CHUNK);
        Ok(Some(Destination {
            store: store_path(store)?,
            chunk,
            content: Default::default(),
            is_by_site: self.by_site,
        }))
    }
}
