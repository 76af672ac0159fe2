//! Stored data that has blocks without a copy.

use freewheel_protocol::{self as protocol, name_blocks};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Blocks that are at an absent site, or of which their site has no copy: a model's, or a result's that no other site makes up for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub model: u64,
    /// The job whose result it is. Null if it is the model itself.
    pub job: Option<u64>,
    pub blocks: Vec<u32>,
    /// For some of them, no worker that is down had a copy either, so waiting will not help.
    pub for_good: bool,
    /// What has happened, and what to do.
    pub message: String,
}

impl From<protocol::Loss> for Loss {
    fn from(protocol::Loss { model, job, blocks, is_for_good }: protocol::Loss) -> Self {
        let (what, remedy) = match job {
            Some(job) => (format!("the result of job {job}"), "delete the job and solve it again"),
            None => (format!("model {model}"), "load it again under the same name"),
        };
        let named = name_blocks(&blocks);
        let message = if is_for_good {
            format!("{what} is lost: no sound copy of {named} is left, unless on a disk that is not mounted; {remedy}")
        } else {
            format!("{what} has no copy of {named} in reach; start the workers that are down, or {remedy}")
        };
        let blocks = blocks.iter().map(|block| block.0).collect();
        Self { model: model.0, job: job.map(|job| job.0), blocks, for_good: is_for_good, message }
    }
}
