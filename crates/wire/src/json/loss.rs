//! Stored data that has blocks without a copy.

use std::collections::BTreeSet;

use freewheel_protocol::{self as protocol, Registration, name_blocks};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Blocks that are at an absent site, or of which their site has no copy: a model's, or a certified job's that no other site makes up for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Loss {
    pub model: u64,
    /// The job whose blocks they are. Null if they are the model's.
    pub job: Option<u64>,
    /// They are not of the job's result, but of its right-hand side, past, witness, fences or audited vectors.
    #[serde(default)]
    pub evidence: bool,
    pub blocks: Vec<u32>,
    /// Every disk that could have a copy of one of them has answered or been forgotten, so waiting will not help.
    pub for_good: bool,
    /// If only a disk that is not mounted could have a copy: the workers that have started with another data folder since.
    #[serde(default)]
    pub without_their_disks: Vec<String>,
    /// What has happened, and what to do.
    pub message: String,
}

impl Loss {
    pub fn new(loss: protocol::Loss, roster: &[Registration]) -> Self {
        let protocol::Loss { model, job, is_of_evidence, blocks, is_for_good, dataset } = loss;
        let changed = Vec::from_iter(roster.iter().filter(|it| is_for_good && it.folder.may_have_left(dataset)));
        let (what, remedy) = match job {
            Some(job) if is_of_evidence => (
                format!("the right-hand side of job {job}, or another vector that it is checked with,"),
                "solve it again if it must be verified, and then delete the job",
            ),
            Some(job) => (format!("the result of job {job}"), "delete the job and solve it again"),
            None => (format!("model {model}"), "load it again under the same name"),
        };
        let named = name_blocks(&blocks);
        let message = if !changed.is_empty() {
            let machines = Vec::from_iter(BTreeSet::from_iter(changed.iter().map(|it| &*it.machine))).join(", ");
            let otherwise = if job.is_some() { "`freewheel forget` those machines" } else { remedy };
            format!(
                "{what} has no copy of {named} on any disk that is mounted; mount the disks that {machines} had before, \
                 or if they are gone for good, {otherwise}"
            )
        } else if is_for_good {
            format!("{what} is lost: no sound copy of {named} is left; {remedy}")
        } else if job.is_none() {
            format!("{what} has no copy of {named} in reach of its jobs; start the workers that are down, or {remedy}")
        } else {
            format!(
                "{what} has no copy of {named} in reach; start the workers that are down and mend any disk that fails, or \
                 `freewheel forget` those that are gone for good"
            )
        };
        let blocks = blocks.iter().map(|block| block.0).collect();
        Self {
            model: model.0,
            job: job.map(|job| job.0),
            evidence: is_of_evidence,
            blocks,
            for_good: is_for_good && changed.is_empty(),
            without_their_disks: changed.iter().map(|it| it.id.to_string()).collect(),
            message,
        }
    }
}
