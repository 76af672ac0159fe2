//! Keeps what MODFLOW prints out of a caller's standard output.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
};

/// While this lives, all that the process writes to standard output goes to standard error.
pub struct Diversion(OwnedFd);

impl Diversion {
    pub fn begin() -> io::Result<Self> {
        let stdout = io::stdout().as_fd().try_clone_to_owned()?;
        // SAFETY: both descriptors are open, and stay so.
        let status = unsafe { libc::dup2(libc::STDERR_FILENO, libc::STDOUT_FILENO) };
        if status < 0 { Err(io::Error::last_os_error()) } else { Ok(Self(stdout)) }
    }
}

impl Drop for Diversion {
    fn drop(&mut self) {
        // SAFETY: as above.
        unsafe { libc::dup2(self.0.as_raw_fd(), libc::STDOUT_FILENO) };
    }
}
