//! Which cluster a store belongs to, and in which [format](crate::format) it is written.
//!
//! The two are one entry, which every transaction compares. So a worker of an earlier build can make no write once the
//! format has been raised, even if it is running then, or knows nothing of formats.

use std::fmt;

use freewheel_model::Hash;
use freewheel_protocol::Entry;

use crate::{Error, Result, format::OLDEST_FORMAT};

pub const KEY: &str = "identity";
/// Stands in its place during a [restore](super::restoring).
pub const RESTORING: &str = "restoring";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Identity {
    /// A random number that was drawn when the cluster was [founded](super::founding).
    pub cluster: Hash,
    pub format: u32,
    /// A random number that the latest restore drew.
    pub epoch: Option<Hash>,
}

pub fn unless_restoring(entry: Option<Entry>) -> Result<Option<Identity>> {
    match entry {
        Some(entry) if entry.value == RESTORING => Err(Error::StoreRestored),
        entry => Ok(entry.and_then(|entry| Identity::parse(&entry.value))),
    }
}

impl Identity {
    pub fn parse(value: &[u8]) -> Option<Self> {
        let text = str::from_utf8(value).ok()?;
        let (text, epoch) = match text.split_once(" epoch ") {
            Some((text, epoch)) => (text, Some(epoch.parse().ok()?)),
            None => (text, None),
        };
        let (cluster, format) = match text.split_once(" format ") {
            Some((cluster, format)) => (cluster, format.parse().ok()?),
            None => (text, OLDEST_FORMAT),
        };
        Some(Self { cluster: cluster.parse().ok()?, format, epoch })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { cluster, format: OLDEST_FORMAT, epoch: None } => write!(f, "{cluster}"),
            Self { cluster, format, epoch: None } => write!(f, "{cluster} format {format}"),
            Self { cluster, format, epoch: Some(epoch) } => write!(f, "{cluster} format {format} epoch {epoch}"),
        }
    }
}
