//! Replicas with changes that etcd lacks, as after a restore. Each stays in its folder as a backup, until an operator removes it.
//! Everything here blocks.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use freewheel_protocol::Mark;

use crate::{Result, catalog_file, error::Context};

const NAME: &str = "catalog.passed-over-";

pub enum Keeping {
    Moved,
    Copied,
}

/// `keeping` is told where the replica ends, unless it cannot be read.
pub fn keep(replica: &Path, keeping: impl Fn(Option<Mark>) -> Option<Keeping>) -> Result<()> {
    let (version, keeping) = match catalog_file::extent_of(replica) {
        Ok(None) => return Ok(()),
        Ok(Some(extent)) => (extent.mark.version.to_string(), keeping(Some(extent.mark))),
        Err(error) => {
            tracing::warn!("cannot read {}: {error}", replica.display());
            (format!("unread-{:.8}", crate::credentials::random()), keeping(None))
        }
    };
    let [kept, draft] = [&format!("{NAME}{version}"), super::replica::DRAFT].map(|name| replica.with_file_name(name));
    let made = match keeping {
        None => return Ok(()),
        Some(Keeping::Moved) => fs::rename(replica, &kept),
        Some(Keeping::Copied) => fs::copy(replica, &draft)
            .and_then(|_| File::open(&draft)?.sync_all())
            .and_then(|()| fs::rename(&draft, &kept))
            // A full disk must not keep its worker from starting.
            .or_else(|_| {
                _ = fs::remove_file(&draft);
                fs::rename(replica, &kept)
            }),
    };
    let synced = made.and_then(|()| File::open(replica.with_file_name("."))?.sync_all());
    synced.trying_to(format_args!("keep {}", kept.display()))?;
    tracing::warn!("{} has changes that etcd lacks; `freewheel restore` can go back to it", kept.display());
    Ok(())
}

pub fn kept_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(NAME)).map(|entry| entry.path()).collect()
}
