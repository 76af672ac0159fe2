//! Stored models.

use freewheel_model::Hash;
use freewheel_protocol::ModelRecord;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A matrix and its first right-hand side, cut into blocks and stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Model {
    pub id: u64,
    pub name: String,
    pub unknowns: u64,
    pub nonzeros: u64,
    pub blocks: u32,
    /// Its name in the gallery, if it came from there.
    pub gallery: Option<String>,
    #[schema(value_type = String)]
    pub matrix_hash: Hash,
    #[schema(value_type = String)]
    pub rhs_hash: Hash,
}

/// A gallery model for the workers to generate.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct GalleryLoad {
    pub name: String,
    #[schema(example = "basin:side=500,seed=1")]
    pub gallery: String,
    pub blocks: Option<u32>,
    pub overlap: Option<u32>,
}

impl From<&ModelRecord> for Model {
    fn from(record: &ModelRecord) -> Self {
        Self {
            id: record.id.0,
            name: record.name.clone(),
            unknowns: record.unknowns,
            nonzeros: record.nonzeros,
            blocks: record.blocks,
            gallery: record.gallery.as_ref().map(ToString::to_string),
            matrix_hash: record.rows.hash,
            rhs_hash: record.rhs.hash,
        }
    }
}
