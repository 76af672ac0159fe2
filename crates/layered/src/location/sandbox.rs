//! Telling a user why a worker cannot reach a folder that they can: the unit in deploy/ lets it write only in some
//! folders, and puts empty ones that are read-only in the place of others.

use std::{
    io::{self, ErrorKind},
    path::Path,
};

use rustix::fs::{StatVfsMountFlags, statvfs};

const HIDDEN: [&str; 5] = ["/home", "/root", "/run/user", "/tmp", "/var/tmp"];

/// Adds the cure to an error that the sandbox may have caused.
pub(super) fn explained(path: &Path, error: io::Error) -> io::Error {
    let is_read_only = |folder| statvfs(folder).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    let hidden = HIDDEN.into_iter().find(|folder| path.starts_with(folder) && is_read_only(*folder));
    let cure = match (error.kind(), hidden) {
        (ErrorKind::NotFound | ErrorKind::ReadOnlyFilesystem, Some(folder)) => {
            format!("a worker's unit hides {folder}: use a folder under /data, or name this one in `BindPaths=`")
        }
        (ErrorKind::ReadOnlyFilesystem, None) => {
            "a worker writes only where its unit says: use a folder under /data, or name this one in `ReadWritePaths=`"
                .into()
        }
        _ => return error,
    };
    let how = "with `systemctl edit freewheel-worker@`, and restart the workers";
    io::Error::new(error.kind(), format!("{error}. Under systemd {cure} {how}"))
}
