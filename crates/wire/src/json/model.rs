//! Stored models.

use freewheel_certificate::{self as certificate, Proof};
use freewheel_model::{Hash, Layout, Zone, kind::groundwater::FaceRule};
use freewheel_protocol::{Derivation, ModelRecord};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A matrix and its first right-hand side, cut into blocks and stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Model {
    pub id: u64,
    pub name: String,
    /// The name of the token with which it was made. Absent for the cluster's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The length of a vector. On a grid it counts the inactive cells too.
    pub unknowns: u64,
    /// How many of them are solved for: all but a grid's inactive cells.
    pub active: u64,
    pub nonzeros: u64,
    pub blocks: u32,
    /// Its name in the gallery, if it came from there.
    pub gallery: Option<String>,
    #[schema(value_type = String)]
    pub matrix_hash: Hash,
    #[schema(value_type = String)]
    pub rhs_hash: Hash,
    /// Proved for the first job that asked for `max_error`. Every later job has an error bound at no cost.
    pub amplification: Option<Amplification>,
    /// If the cluster made it for some job: its `parent`, and the series that is its `owner`, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub derivation: Option<Derivation>,
    /// `capped`, or `uncapped` if it was stored under format 4 or earlier. New jobs on either have capped faces.
    #[schema(value_type = String, example = "capped")]
    pub face_rule: FaceRule,
    /// False if it was stored under format 5 or earlier. A layered aquifer then takes twice the disk, until it is loaded again.
    #[serde(default)]
    pub has_tiles: bool,
    /// False if it was stored under format 6 or earlier. A layered model then gives no flows until it is loaded again.
    pub has_flows: bool,
    /// Only in the answer to a load: what the user should know before trusting a result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub warning: Option<String>,
}

/// No unknown's error exceeds `factor` times the largest `|rᵢ / aᵢᵢ|`, or times `‖r‖₁` if the proof is by columns.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Amplification {
    /// `dominant-rows`, `dominant-columns` or `witness`.
    #[schema(value_type = String)]
    pub proof: Proof,
    pub factor: f64,
    #[schema(value_type = String)]
    pub matrix_hash: Hash,
}

impl From<certificate::Amplification> for Amplification {
    fn from(certificate::Amplification { proof, factor, matrix_hash }: certificate::Amplification) -> Self {
        Self { proof, factor, matrix_hash }
    }
}

impl From<Amplification> for certificate::Amplification {
    fn from(Amplification { proof, factor, matrix_hash }: Amplification) -> Self {
        Self { proof, factor, matrix_hash }
    }
}

/// Some exact solution is within `radius` of the result, in every unknown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Enclosure {
    pub radius: f64,
    /// Of the matrix's, the right-hand side's and the vector's hashes together.
    #[schema(value_type = String)]
    pub subject_hash: Hash,
}

impl From<certificate::Enclosure> for Enclosure {
    fn from(certificate::Enclosure { radius, subject_hash }: certificate::Enclosure) -> Self {
        Self { radius, subject_hash }
    }
}

impl From<Enclosure> for certificate::Enclosure {
    fn from(Enclosure { radius, subject_hash }: Enclosure) -> Self {
        Self { radius, subject_hash }
    }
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

impl Model {
    pub fn is_of_gallery(&self) -> bool {
        self.gallery.is_some() || self.derivation.as_ref().is_some_and(|derivation| derivation.is_of_gallery)
    }

    /// A matrix shows that it is of a grid, but not which axis is which, and its layout has whichever suited the cutting.
    pub fn has_guessed_axes(&self, layout: &Layout) -> bool {
        layout.grid.is_some() && layout.origin.is_none() && !self.is_of_gallery()
    }

    /// Its grid, unless that is only guessed.
    pub fn stated_grid(&self, layout: &Layout) -> Option<freewheel_model::Grid> {
        layout.grid.filter(|_| !self.has_guessed_axes(layout))
    }

    /// Refuses rows, columns and layers where they are only guessed.
    pub fn check_axes(&self, layout: &Layout, zones: impl IntoIterator<Item = Zone>) -> crate::Result<()> {
        if self.has_guessed_axes(layout) && zones.into_iter().any(|zone| zone.names_cells()) {
            return Err(Self::lacks_axes("give an `unknown`"));
        }
        Ok(())
    }

    /// A transient model is stored as the equations of one step. Their answer must not pass for that of the whole model.
    pub fn check_time(&self, layout: &Layout, time_step: Option<u32>) -> crate::Result<()> {
        let (step, after) = layout.origin.as_ref().map_or((None, None), |origin| (origin.step, origin.after));
        let flaw = match (step, time_step) {
            // A later step that a client has sent is a whole model, whose name says which step it is.
            (Some(_), None) if after.is_none() => {
                "has times, and this would solve only one of its steps; put any change in a copy of its store, and give \
                 that to `freewheel simulate`"
            }
            (None, Some(_)) => "has no time steps",
            _ => return Ok(()),
        };
        Err(crate::Error::invalid(format!("the model {} {flaw}", self.name)))
    }

    pub fn lacks_axes(cure: &str) -> crate::Error {
        crate::Error::invalid(format!(
            "this model is a matrix, which does not say what its rows, columns and layers are; {cure}"
        ))
    }
}

impl From<&ModelRecord> for Model {
    fn from(record: &ModelRecord) -> Self {
        Self {
            id: record.id.0,
            name: record.name.clone(),
            user: record.owner.as_deref().map(Into::into),
            unknowns: record.unknowns,
            active: record.active,
            nonzeros: record.nonzeros,
            blocks: record.blocks,
            gallery: record.gallery.as_ref().map(ToString::to_string),
            matrix_hash: record.rows.hash,
            rhs_hash: record.rhs.hash,
            amplification: record.last_amplification().map(Into::into),
            derivation: record.derivation.as_deref().cloned(),
            face_rule: record.face_rule,
            has_tiles: record.has_tiles,
            has_flows: record.has_flows,
            warning: None,
        }
    }
}
