//! Asking about layered models in their own terms.

use std::ops::Range;

use freewheel_layered::{Aquifer, Seals};
use freewheel_model::{Origin, Tile, kind::groundwater::FaceRule, limit};
use freewheel_protocol::BlobName;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, Result};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Store {
    /// The path or the `s3://` address of a Zarr store, as the worker sees it.
    pub path: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TakeInventory {
    pub path: String,
    /// Those that the worker's site will read.
    pub tiles: Vec<Tile>,
    /// Which part of the files, and of how many.
    pub part: [u32; 2],
    #[serde(default)]
    pub seals: Seals,
    /// Whether a site that has no such store may say so, by `null`.
    #[serde(default)]
    pub may_be_absent: bool,
    /// Whether this is the copy that the user means, and other sites will read theirs in its place.
    #[serde(default)]
    pub is_meant: bool,
}

/// One window of a census.
#[derive(Debug, Serialize, Deserialize)]
pub struct CountCells {
    pub origin: Origin,
    pub window: Tile,
}

/// A window, in the model's coordinates with both ends included, or else some wells.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct Selection {
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub y: Option<[f64; 2]>,
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub x: Option<[f64; 2]>,
    #[serde(deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub layer: Option<[f64; 2]>,
    pub wells: Vec<Well>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Well {
    pub x: f64,
    pub y: f64,
    pub layer: f64,
}

/// The coordinates are those of cells' centres: along each side of a window, or one of each for each well.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Heads {
    pub y: Vec<f64>,
    pub x: Vec<f64>,
    pub layer: Vec<f64>,
    /// In a window, by y, then x, then layer. Null where a cell is inactive.
    pub head: Vec<Option<f64>>,
}

/// What one block's part in a job's water budget is summed from.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockBudget {
    pub model: u64,
    pub rows: BlobName,
    pub rhs: BlobName,
    pub heads: BlobName,
    pub past: Option<BlobName>,
    pub face_rule: FaceRule,
}

impl Selection {
    /// The rows, columns and layers of the window, or of each well.
    pub(crate) fn windows(&self, aquifer: &Aquifer) -> Result<Vec<[Range<u32>; 3]>> {
        let Self { y, x, layer, wells } = self;
        if wells.is_empty() {
            let window = aquifer.between([y, x, layer].map(|ends| ends.unwrap_or([f64::MIN, f64::MAX])));
            let is_empty = window.iter().any(Range::is_empty);
            return if is_empty {
                Err(Error::invalid("no cell has its centre in that window"))
            } else {
                Ok(vec![window])
            };
        } else if y.or(*x).or(*layer).is_some() {
            return Err(Error::invalid("give a window or wells, not both"));
        }
        wells.iter().map(|well| Ok(aquifer.locate(well.y, well.x, well.layer)?.map(|at| at..at + 1))).collect()
    }
}
