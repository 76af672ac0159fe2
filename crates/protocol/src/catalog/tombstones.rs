//! What is left of a deleted job, so that a late repeat of its submission does not bring it back.
//!
//! Such a repeat looks just like a submission that means to use the key again. So that one must name the deleted job, which
//! no request from before the deletion can.

use freewheel_model::Hash;

use super::Catalog;
use crate::{JobId, Refusal};

/// Stands for a job's key. The archive's index has only the key's hash, and this is the start of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyDigest(pub(super) u64);

impl KeyDigest {
    pub fn of(key: &str) -> Self {
        Hash::of(key.as_bytes()).into()
    }
}

impl From<Hash> for KeyDigest {
    fn from(hash: Hash) -> Self {
        Self(u64::from_le_bytes(hash.0.as_chunks().0[0]))
    }
}

impl Catalog {
    pub fn deleted_job(&self, key: &str) -> Option<JobId> {
        self.tombstones.get(&KeyDigest::of(key)).map(|job| **job)
    }

    /// Refuses a submission that may have been sent before its key's job was deleted.
    pub fn check_not_late(&self, key: &str, replaces: Option<JobId>) -> Result<(), Refusal> {
        self.deleted_job(key).filter(|&job| Some(job) != replaces).map_or(Ok(()), |job| {
            Err(Refusal::Conflict(format!(
                "the key {key} had job {job}, which has been deleted, and this may be a late repeat of its submission. \
                 To have a new job, run the command again, or give the API `\"replaces\": {job}`"
            )))
        })
    }
}
