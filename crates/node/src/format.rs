//! The number of the format in which a cluster is stored: its records in etcd, and its workers' folders.
//!
//! Layouts and manifests are binary and carry no field names, so a build may misread another's and never know. etcd and
//! each folder therefore say their format. A worker checks both at its start. It stores nothing until etcd's has been
//! [raised](crate::etcd::Upgrade) to its own, and then its folder's, so that an earlier build stops at the number and not
//! at some record.

use std::fmt::Display;

use crate::{Error, Result};

/// Raise it with any change to what is stored, and add what the last build wrote to `tests/test_upgrading.py`.
pub const FORMAT: u32 = 13;
/// The oldest that this build reads. It had its number only on disk.
pub const OLDEST_FORMAT: u32 = 2;

/// From this one on, the catalog names its [voters](freewheel_protocol::Voters).
pub const FIRST_FORMAT_WITH_VOTERS: u32 = 12;

pub fn check(format: u32, place: impl Display) -> Result<()> {
    if (OLDEST_FORMAT..=FORMAT).contains(&format) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{place} has format {format}, but this build reads {FORMAT} and those back to {OLDEST_FORMAT}; \
         nothing was changed, so use the build that wrote it"
    )))
}
