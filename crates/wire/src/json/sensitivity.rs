//! What a client asks of the workers on the way to a gradient.

use std::sync::Arc;

use freewheel_layered::sensitivity::{Gauge, Gradient, Weights};
use freewheel_model::Tile;
use freewheel_protocol::BlobName;
use serde::{Deserialize, Serialize};

use super::BlockBudget;

/// One head or flow of an objective, in a job's result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measure {
    pub value: f64,
    /// The derivatives of that value.
    pub weights: Weights,
}

/// Asks for one block's part in some flows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Gauging {
    pub of: BlockBudget,
    pub gauges: Vec<Gauge>,
}

/// Asks for the still water at one block's rim.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetPools {
    pub of: BlockBudget,
    /// The unknowns just outside its tile, with their heads.
    pub around: Vec<(u64, f64)>,
}

/// Asks for one block's part of a gradient, in some windows.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetGradient {
    pub of: BlockBudget,
    pub adjoint: BlobName,
    pub gradient: Arc<Gradient>,
    /// The job's [changes](super::Changed) as JSON, since they have no binary form.
    pub changed: String,
    /// The unknowns just outside its tile, with their heads, and with their adjoints.
    pub around: [Vec<(u64, f64)>; 2],
    pub windows: Vec<Tile>,
}
