//! Asking about layered models in their own terms.

use std::ops::Range;

use freewheel_layered::{Aquifer, Borehole, Opening, Seals};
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
    /// Whether the model's own table of observations comes before those.
    pub observations: bool,
}

/// It has a `layer`, or the elevations of a screen. The head in a screen is the mean of its cells', by transmissivity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Well {
    pub x: f64,
    pub y: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layer: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub screen_top: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub screen_bottom: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
}

/// The coordinates are those of cells' centres: along each side of a window, or one of each for each well.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Heads {
    pub y: Vec<f64>,
    pub x: Vec<f64>,
    /// Of a screen, that with the largest share.
    pub layer: Vec<f64>,
    /// One for each well.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub name: Vec<Option<String>>,
    /// In a window, by y, then x, then layer. Null where a cell is inactive.
    pub head: Vec<Option<f64>>,
    /// Of a window: the attributes of the model's map projection, as CF's conventions have them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub spatial_ref: Option<serde_json::Map<String, serde_json::Value>>,
}

/// What one block's part in a job's water budget is summed from.
#[derive(Debug, Serialize, Deserialize)]
pub struct BlockBudget {
    pub model: u64,
    pub rows: BlobName,
    pub rhs: BlobName,
    pub heads: BlobName,
    pub past: Option<BlobName>,
    pub sums: Option<BlobName>,
    pub face_rule: FaceRule,
}

impl Selection {
    /// The rows, columns and layers of the window, unless it is of wells.
    pub fn window(&self, aquifer: &Aquifer) -> Result<Option<[Range<u32>; 3]>> {
        let Self { y, x, layer, ref wells, observations } = *self;
        if observations || !wells.is_empty() {
            return y.or(x).or(layer).map_or(Ok(None), |_| Err(Error::invalid("give a window or wells, not both")));
        }
        let window = aquifer.between([y, x, layer].map(|ends| ends.unwrap_or([f64::MIN, f64::MAX])));
        if window.iter().any(Range::is_empty) {
            return Err(Error::invalid("no cell has its centre in that window"));
        }
        Ok(Some(window))
    }

    pub fn boreholes(&self, aquifer: &Aquifer) -> Result<Vec<Borehole>> {
        let observed = if self.observations { aquifer.observations()? } else { Vec::new() };
        observed.into_iter().map(Ok).chain(self.wells.iter().map(Well::borehole)).collect()
    }
}

impl Well {
    pub fn borehole(&self) -> Result<Borehole> {
        let with = |opening| Borehole { name: self.name.clone(), y: self.y, x: self.x, opening };
        let [top, bottom] = [self.screen_top, self.screen_bottom].map(|end| end.unwrap_or(f64::NAN));
        match self.layer.map(|layer| with(Opening::Layer(layer))) {
            Some(well) if !top.max(bottom).is_nan() => Err(well.refuse("well", "has both a layer and a screen").into()),
            well => Ok(well.unwrap_or_else(|| with(Opening::Screen { top, bottom }))),
        }
    }
}
