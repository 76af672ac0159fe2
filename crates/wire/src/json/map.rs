//! A picture of a result on a grid.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every `stride`th cell of one layer, each way.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Map {
    pub layer: u32,
    pub stride: u32,
    pub rows: u32,
    pub columns: u32,
    /// Row by row. Null where a cell is inactive.
    pub values: Vec<Option<f64>>,
}
