//! A second place for a folder's [`Lineage`], beside the credentials, for while its own disk takes none.
//!
//! A worker whose disk has missed a version would accept a backup without it, so [some](freewheel_protocol::Joining) must
//! be waited for. One that has the version here refuses that backup all the same. Everything here blocks.

use std::{fs, io, path::PathBuf};

use freewheel_protocol::Lineage;

use super::{
    Folder,
    folder::{SealedLineage, read, replace},
};
use crate::{Credentials, Result};

const ANNEXES: &str = "lineages";

impl Folder {
    /// As [`open`](Self::open), for a worker.
    pub fn open_with_its_annex(path: &std::path::Path, credentials: &Credentials, site: &str) -> Result<Self> {
        let mut folder = Self::open(path, credentials.authority(), site)?;
        folder.annexes = Some(credentials.folder().join(ANNEXES));
        Ok(folder)
    }

    /// There is none in a folder that this user cannot enter, as one that a worker run by root has made.
    fn annex(&self) -> Option<PathBuf> {
        Some(self.annexes.as_ref().filter(|it| it.join(".").is_dir())?.join(format!("{}.json", self.id())))
    }

    pub(super) fn annexed_lineage(&self) -> Result<Option<Lineage>> {
        let Some(annex) = self.annex() else { return Ok(None) };
        Ok(read(&annex)?.and_then(|text| SealedLineage::open(&text)))
    }

    /// Touches nothing in the folder itself.
    pub(super) fn remember_in_the_annex(&self, lineage: &Lineage) -> io::Result<()> {
        let annexes = self.annexes.as_ref().ok_or(io::ErrorKind::NotFound)?;
        freewheel_model::create_folder(annexes, 0o700)?;
        replace(&self.annex().ok_or(io::ErrorKind::NotFound)?, &SealedLineage::of(lineage))
    }

    pub(super) fn remove_the_annex(&self) {
        self.annex().map(fs::remove_file);
    }
}
