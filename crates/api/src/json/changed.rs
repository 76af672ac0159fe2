//! What a job's record says of its changes to a layered model.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_layered::Change;
use freewheel_model::{Hash, Multiplier};
use serde::{Deserialize, Serialize};

/// A submission's `conductivity` and `changes`, once they are known to fit its model.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Changed {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub multipliers: Vec<Multiplier>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    /// By path and by variable, the hashes of the stores that those name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub fields: BTreeMap<String, BTreeMap<String, Hash>>,
    /// They were too many for a record, and are not listed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_abridged: bool,
}

impl Changed {
    /// A record is written whole at each change.
    const MOST_BYTES: usize = 32 << 10;

    pub(crate) fn paths(&self) -> BTreeSet<String> {
        let of_multipliers = self.multipliers.iter().flat_map(|it| &it.field).map(|(path, _)| path);
        of_multipliers.chain(self.changes.iter().filter_map(Change::field)).cloned().collect()
    }

    pub(crate) fn recorded(&self) -> String {
        let text = |it: &Self| serde_json::json!(it).to_string();
        Some(text(self)).filter(|it| it.len() <= Self::MOST_BYTES).unwrap_or_else(|| text(&Self::abridged()))
    }

    pub(crate) fn of_record(text: &str) -> Self {
        serde_json::from_str(text).unwrap_or_else(|_| Self::abridged())
    }

    fn abridged() -> Self {
        Self { is_abridged: true, ..Self::default() }
    }
}
