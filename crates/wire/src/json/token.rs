//! Named tokens.

use freewheel_protocol::Role;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// All that a cluster can tell of a token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NamedToken {
    pub name: String,
    /// `reader`, `submitter` or `operator`.
    #[schema(value_type = String, example = "submitter")]
    pub role: Role,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// `fw.NAME.SECRET`, where the secret is 32 to 128 random letters and digits.
    pub token: String,
    /// `reader`, `submitter` or `operator`.
    #[schema(value_type = String, example = "submitter")]
    pub role: Role,
    /// Revoke any other that the name has.
    #[serde(default)]
    pub replace: bool,
}
