//! The record of a model that no user loaded: the cluster *derived* it from another, because some job needed other rows.

use serde::{Deserialize, Serialize};

use crate::{Catalog, JobRecord, ModelId, ModelRecord, SeriesId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Derivation {
    /// It may since have been deleted, and may itself be derived.
    pub parent: ModelId,
    /// The name of the loaded model from which it stems.
    pub source: String,
    /// The series for which it was made, if any. Nothing else deletes it unasked.
    pub owner: Option<String>,
    pub difference: Difference,
    /// Whether its source came from the gallery.
    #[serde(default)]
    pub is_of_gallery: bool,
}

/// How a derived model differs from its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Difference {
    /// The stored rows were edited, so no store has them.
    Edited,
    /// The same, and they were given the storage of a time step.
    Stepped,
    /// It was assembled from the store, with other conductivities.
    Conductivity,
    /// It was assembled from the store, for this time step.
    Step(u32),
    /// Its stored rows were given other withdrawals from a water table, by a night or by edits.
    Wells,
    /// It is the transposed Jacobian of its parent's equations, at some job's heads.
    Adjoint,
}

impl Derivation {
    /// What comes before the hash, if this is the kind of name that derived models have.
    pub fn parent_by_name(name: &str) -> Option<&str> {
        let is_hash = |text: &str| text.len() == 16 && text.bytes().all(|digit| digit.is_ascii_hexdigit());
        name.rsplit_once('+').filter(|(_, end)| is_hash(end)).map(|(parent, _)| parent)
    }

    /// What the models that are made for a series call it.
    pub fn owner_named(series: SeriesId) -> String {
        format!("series {series}")
    }

    /// Its owner, unless that was a series which a client of format 6 or earlier ran by itself.
    pub fn series(&self) -> Option<SeriesId> {
        self.owner.as_ref()?.strip_prefix("series ")?.parse().ok().map(SeriesId)
    }

    /// The model as whose its jobs count, for `keep_last` and for a start from the last job, if that is not itself.
    ///
    /// Other wells are only another right-hand side to the user, who cannot tell when they need rows of their own.
    /// A series looks after its own jobs.
    pub fn stands_in_for(&self) -> Option<ModelId> {
        (self.difference == Difference::Wells && self.owner.is_none()).then_some(self.parent)
    }
}

impl ModelRecord {
    /// The series that owns it.
    pub fn series(&self) -> Option<SeriesId> {
        self.derivation.as_ref()?.series()
    }
}

impl Catalog {
    pub(crate) fn models_of(&self, series: SeriesId) -> impl Iterator<Item = ModelId> {
        self.models.values().filter(move |model| model.series() == Some(series)).map(|model| model.id)
    }

    /// Whether the job is a time step of any kind, and so cannot do without its guess: that is its past, and all that
    /// tells the level of a part that stores no water.
    pub(crate) fn is_step_from_its_guess(&self, job: &JobRecord) -> bool {
        let derivation = self.models.get(&job.model).and_then(|model| model.derivation.as_ref());
        let is_stepped = derivation.is_some_and(|it| it.difference == Difference::Stepped);
        is_stepped && job.from_job.is_some() && job.guess.is_some()
            || self.layouts.get(&job.model).is_some_and(|layout| job.starts_from_a_past(layout))
    }
}
