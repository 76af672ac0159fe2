//! Named tokens, and the users who show them. The cluster's own token has no record here, and its work has no owner.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

/// The name of the token with which a model, a job or a series was made.
pub type Owner = Option<Arc<str>>;

pub type Tokens = BTreeMap<Arc<str>, Token>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub role: Role,
    /// The token itself is kept nowhere.
    pub hash: Hash,
}

/// Each may do all that those before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    Reader,
    Submitter,
    Operator,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Submitter => "submitter",
            Self::Operator => "operator",
        }
    }
}

impl std::str::FromStr for Role {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let found = [Self::Reader, Self::Submitter, Self::Operator].into_iter().find(|it| it.name() == name);
        found.ok_or("the role must be reader, submitter or operator")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: Arc<str>,
    pub role: Role,
}

impl User {
    /// Parts a name that the cluster makes up from the name of the user for whom it does.
    pub const MARK: char = '~';
    pub const MOST_NAME_BYTES: usize = 32;

    pub fn is_name(name: &str) -> bool {
        let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || b"-_".contains(&it);
        (1..=Self::MOST_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_plain)
    }
}
