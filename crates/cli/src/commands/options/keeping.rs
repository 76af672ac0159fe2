//! What becomes of each result, where one command runs many jobs.

use std::{fs, path::PathBuf};

use freewheel_api::{Afterwards, Progress, Reader};
use freewheel_model::VectorWriter;

use crate::exit::{Context, Result};

#[derive(clap::Args)]
pub struct Keeping {
    /// Write each certified result here, as NAME.npy after its scenario or step
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Delete each job once it has been read, except those needed to go on
    #[arg(long)]
    discard: bool,
}

impl Keeping {
    /// Before any job runs, so that a wrong path costs no work.
    pub fn create_folder(&self) -> Result<()> {
        let Some(folder) = &self.out else { return Ok(()) };
        fs::create_dir_all(folder).trying_to(format_args!("create {}", folder.display()))
    }

    /// Embedded workers hold everything in memory, and nobody can come back to them for it.
    pub fn afterwards(&self, is_embedded: bool) -> Afterwards {
        if self.discard || is_embedded { Afterwards::Discard } else { Afterwards::Keep }
    }

    /// Returns the file that it wrote, if one was asked for.
    pub async fn save(&self, name: &str, reader: &Reader) -> Result<Option<PathBuf>> {
        let Some(folder) = &self.out else { return Ok(None) };
        let (path, unknowns) = (folder.join(format!("{name}.npy")), reader.layout().unknowns);
        reader.save(0..unknowns, VectorWriter::create(&path, unknowns)?, &Progress::default()).await?;
        Ok(Some(path))
    }
}
