//! Having datasets made from a recipe, by the workers that will keep them.
//!
//! ```text
//!   asker ── Make ──▶ coordinator ── Orders, Recipe ──▶ lead ── Briefing, Recipe ──▶ host ── Commission ──▶ driver
//!         ◀── Made ──             ◀── SiteMade ───────      ◀── Commissions ───────      ◀── Made ─────────
//! ```
//!
//! The protocol reads neither a recipe nor what is found while it is followed. Nothing is promised for what is made. The
//! asker reviews the findings, and then pins the hashes by submitting the job or finishing the load.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash};
use serde::{Deserialize, Serialize};

use crate::{DatasetId, JobSpec, MakingId, ModelId, Refusal, WorkerId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MakingRequest {
    /// Drawn at random for each try, so that none is answered with what was read before it began.
    pub nonce: Hash,
    pub product: Product,
    pub recipe: Bytes,
    /// `None` for all.
    pub blocks: Option<BTreeSet<BlockId>>,
    /// The job whose right-hand side this is, if its blocks can begin on that with their model's matrix.
    pub job: Option<AwaitingJob>,
}

/// The datasets that a recipe is for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Product {
    /// The rows and the right-hand side of a model whose [load has begun](crate::Request::BeginLoad).
    Model(ModelId),
    /// A vector of the job with this key. It is [reserved](crate::Request::BeginUpload) if need be.
    Rhs {
        key: String,
        model: ModelId,
    },
    Guess {
        key: String,
        model: ModelId,
    },
}

impl Product {
    pub fn model(&self) -> ModelId {
        let (Self::Model(model) | Self::Rhs { model, .. } | Self::Guess { model, .. }) = self;
        *model
    }

    pub fn key(&self) -> Option<&str> {
        if let Self::Rhs { key, .. } | Self::Guess { key, .. } = self { Some(key) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwaitingJob {
    /// As it will be submitted, but for its right-hand side.
    pub spec: JobSpec,
    /// Stands for the recipe where crashes are counted. It is the same in each try.
    pub work: Hash,
}

/// One worker's part in a making.
#[derive(Clone, Debug)]
pub struct Commission {
    pub id: CommissionId,
    pub recipe: Bytes,
    pub datasets: Vec<DatasetId>,
    /// Each with its mirror.
    pub blocks: Vec<(BlockId, Option<WorkerId>)>,
}

/// A worker has more than one commission of a making if it has taken over blocks from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommissionId(pub MakingId, pub u32);

/// A commission's blocks are synced on its worker's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Made {
    /// By block, and then by dataset.
    pub hashes: BTreeMap<BlockId, Vec<Hash>>,
    /// They travel among the notices, so the driver must keep them short.
    pub findings: Bytes,
}

/// Commissions that together have every block, some perhaps twice, or why there will be none.
pub type MakingOutcome = Result<Vec<Arc<Made>>, Refusal>;

impl Refusal {
    /// Whether another worker might carry out a commission that has failed so.
    pub(crate) fn may_be_of_one_worker(&self) -> bool {
        matches!(self, Self::OutOfReach(_) | Self::Storage(_))
    }
}
