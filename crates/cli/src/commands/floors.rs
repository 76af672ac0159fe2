//! Telling the Python package which cells of a layered model are inactive, and which can dry.

use std::path::PathBuf;

use freewheel_layered::Aquifer;
use freewheel_model::{Error, Slab};

use super::{blocking, options::store_path};
use crate::exit::{Exit, Result};

/// Write the head below which each cell is dry, as bare doubles: NaN if it is inactive, and -inf if it is confined
#[derive(clap::Args)]
pub struct Floors {
    /// The Zarr store, on this machine
    store: PathBuf,
    /// The file to write
    out: PathBuf,
}

impl Floors {
    pub async fn run(self) -> Result {
        blocking(move || {
            let floors = Slab::from(Aquifer::open(&store_path(&self.store)?)?.floors()?);
            std::fs::write(&self.out, floors.bytes()).map_err(|cause| Error::Io { path: self.out, cause })?;
            Ok(Exit::Done)
        })
        .await
    }
}
