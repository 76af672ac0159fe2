//! Replicas with changes that a restore has left out. Each stays in its folder as a backup, until an operator removes it.
//! Everything here blocks.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
};

use freewheel_protocol::Mark;

use crate::{Result, catalog_file, error::Context};

const NAME: &str = "catalog.passed-over-";

pub fn keep_if(replica: &Path, was_passed_over: impl Fn(Mark) -> bool) -> Result<()> {
    let extent = catalog_file::scan(replica, |_| Ok(())).ok().flatten();
    let Some(extent) = extent.filter(|extent| was_passed_over(extent.mark)) else { return Ok(()) };
    let kept = replica.with_file_name(format!("{NAME}{}", extent.mark.version));
    let moved = fs::rename(replica, &kept).and_then(|()| File::open(replica.with_file_name("."))?.sync_all());
    moved.trying_to(format_args!("keep {}", kept.display()))?;
    tracing::warn!("{} has changes that a restore left out; `freewheel restore` can go back to it", kept.display());
    Ok(())
}

pub fn kept_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(NAME)).map(|entry| entry.path()).collect()
}
