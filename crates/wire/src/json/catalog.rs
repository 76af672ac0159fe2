//! The catalog's version, by which a change says what it follows.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct CatalogVersion {
    /// Rises with every change.
    pub version: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Follows {
    /// The `version` from `/v1/catalog`, read once before the first try. It is needed only where the request could be
    /// taken for a late try of an earlier one.
    pub follows: Option<u64>,
}
