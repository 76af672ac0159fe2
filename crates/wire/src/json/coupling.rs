//! What a coupled model's client asks of a worker, besides jobs.

use freewheel_model::{Hash, Origin, Tile};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::{Error, ErrorKind};

const NOT_HELD: &str = "no worker holds the values that this job names; send them again";

/// Asks for [a store's own values](freewheel_layered::Aquifer::values_of).
#[derive(Debug, Serialize, Deserialize)]
pub struct GetInput {
    pub origin: Origin,
    pub variable: String,
    pub system: u16,
    pub step: u32,
    pub window: Tile,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PutSheet {
    /// The hash of a sheet that is no longer wanted.
    #[param(value_type = Option<String>)]
    pub replaces: Option<Hash>,
}

impl Error {
    pub fn lost_sheet() -> Self {
        Self::not_found(NOT_HELD)
    }

    pub fn is_of_a_lost_sheet(&self) -> bool {
        self.kind == ErrorKind::NotFound && self.message.contains(NOT_HELD)
    }
}
