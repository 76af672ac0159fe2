//! The units that a layered model's store states. Its record keeps them, so that a night in others can be refused.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatedUnits {
    pub length: Option<StatedUnit>,
    pub time: Option<StatedUnit>,
    /// Those of the projections that it states. Up to format 9 they were not recorded.
    #[serde(default)]
    pub map_origins: Vec<MapOrigin>,
    /// Whether it is not on record what the store stated, so that no unit can be held against it.
    #[serde(skip)]
    pub are_unrecorded: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedUnit {
    /// In metres, or in seconds.
    pub size: f64,
    /// Where it is stated, for a message: `k is in "m/d"`.
    pub statement: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MapOrigin {
    pub meridian: f64,
    pub is_southern: Option<bool>,
}
