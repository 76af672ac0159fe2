//! The one way to make a folder for what must outlast a loss of power.

use std::{
    fs::{DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

/// Makes the folder and any above it, with this mode less the umask, and syncs their names.
pub fn create_folder(folder: &Path, mode: u32) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    sync_name(folder)
}

/// Syncs each folder above this one on its file system, since any may have been made by a command that was then killed.
pub fn sync_name(folder: &Path) -> io::Result<()> {
    let folder = Path::new(".").join(folder).canonicalize()?;
    let device = folder.metadata()?.dev();
    folder
        .ancestors()
        .skip(1)
        .take_while(|above| above.metadata().is_ok_and(|it| it.dev() == device))
        .try_for_each(sync)
}

pub(super) fn sync(folder: &Path) -> io::Result<()> {
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        // A folder that we may not read, or a file system that syncs no folders, leaves us nothing to do.
        Err(why) if matches!(why.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => Ok(()),
        synced => synced,
    }
}
