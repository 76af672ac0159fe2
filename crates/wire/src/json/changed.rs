//! What a job's record says of its changes to a layered model.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_layered::Change;
use freewheel_model::{Hash, Layout, Multiplier};
use serde::{Deserialize, Serialize};

use super::Conductivity;
use crate::{Error, Result};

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

    pub fn paths(&self) -> BTreeSet<String> {
        let of_multipliers = self.multipliers.iter().flat_map(|it| &it.field).map(|(path, _)| path);
        of_multipliers.chain(self.changes.iter().filter_map(Change::field)).cloned().collect()
    }

    pub fn recorded(&self) -> String {
        let text = |it: &Self| serde_json::json!(it).to_string();
        Some(text(self)).filter(|it| it.len() <= Self::MOST_BYTES).unwrap_or_else(|| text(&Self::abridged()))
    }

    pub fn of_record(text: &str) -> Self {
        serde_json::from_str(text).unwrap_or_else(|_| Self::abridged())
    }

    fn abridged() -> Self {
        Self { is_abridged: true, ..Self::default() }
    }
}

/// Checks them against the model.
pub fn multipliers(layout: &Layout, conductivity: &[Conductivity]) -> Result<Vec<Multiplier>> {
    let multiplier = |&Conductivity { row, column, layer, factor, ref field }: &Conductivity| {
        if layout.origin.is_none() {
            return Err(Error::invalid(
                "only a model from Zarr has a `conductivity`; for others, use `scale_couplings`",
            ));
        }
        if factor.is_none() && field.is_none() {
            return Err(Error::invalid("a conductivity needs a `factor`, a `field` or both"));
        }
        let factor = factor.unwrap_or(1.0);
        if !(factor > 0.0 && factor.is_finite()) {
            return Err(Error::invalid(format!("a conductivity's factor must be a positive number, not {factor}")));
        }
        let bounds = freewheel_model::Zone { row, column, layer, unknown: None }.within(layout)?;
        let (_, tile, layers) = bounds.cells.ok_or(Error::invalid("this model is not a grid"))?;
        Ok(Multiplier { tile, layers, factor, field: field.clone().map(|path| (path, None)) })
    };
    conductivity.iter().map(multiplier).collect()
}
