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

pub fn keep(replica: &Path, keeping: impl Fn(Mark) -> Option<Keeping>) -> Result<()> {
    let Some(extent) = catalog_file::scan(replica, |_| Ok(())).ok().flatten() else { return Ok(()) };
    let (kept, draft) = (format!("{NAME}{}", extent.mark.version), replica.with_file_name(super::replica::DRAFT));
    let kept = replica.with_file_name(kept);
    let made = match keeping(extent.mark) {
        None => return Ok(()),
        Some(Keeping::Moved) => fs::rename(replica, &kept),
        Some(Keeping::Copied) => fs::copy(replica, &draft)
            .and_then(|_| File::open(&draft)?.sync_all())
            .and_then(|()| fs::rename(&draft, &kept)),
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
