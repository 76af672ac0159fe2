//! Notices about the data of archived jobs. No list that goes to or comes from a worker grows with the archive.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{DatasetId, Deletions, ModelId, Term, Time};

/// From the coordinator to the leads: all that is live under some number, and all that is deleted. An old one can only
/// spare too much.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Archive {
    pub edition: (Term, u64),
    pub below: u64,
    /// Each with a model that is cut as it is.
    pub datasets: Arc<BTreeMap<DatasetId, ModelId>>,
    /// The spares that those of certified jobs are to have.
    pub cares: Arc<BTreeMap<DatasetId, super::Care>>,
    /// The live numbers that are not of archived jobs, such as those of old models.
    pub spared: BTreeSet<u64>,
    pub deleted: Arc<Deletions>,
}

/// From a lead to its workers: which part of the archive it is looking at.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Review {
    /// Tells it from an earlier one of the same window.
    pub opened_at: Time,
    pub window: Range<u64>,
    /// The live numbers in the window.
    pub kept: BTreeSet<u64>,
    /// Those that are recorded as deleted, in order. Any other is *unclaimed*, and its files stay.
    pub deleted: Vec<Range<u64>>,
    /// Datasets that clients are reading.
    pub wanted: BTreeSet<u64>,
    /// Live datasets whose spares are being seen to.
    pub tended: BTreeSet<u64>,
}

impl Review {
    pub fn is_deleted(&self, DatasetId(number): DatasetId) -> bool {
        self.deleted.get(self.deleted.partition_point(|it| it.end <= number)).is_some_and(|it| it.contains(&number))
    }

    pub fn is_unclaimed(&self, dataset: DatasetId) -> bool {
        self.window.contains(&dataset.0) && !self.kept.contains(&dataset.0) && !self.is_deleted(dataset)
    }
}

/// The datasets about which a worker's holdings say anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scope {
    /// When the review that it answers was opened.
    pub review: Time,
    pub from: u64,
    pub window: Range<u64>,
    pub also: BTreeSet<u64>,
}

impl Scope {
    pub fn new(live: &super::Live, review: &Review) -> Self {
        let also =
            live.numbers.range(..live.archived_below).chain(&review.wanted).chain(&review.tended).copied().collect();
        Self { review: review.opened_at, from: live.archived_below, window: review.window.clone(), also }
    }

    pub fn covers(&self, DatasetId(number): DatasetId) -> bool {
        number >= self.from || self.window.contains(&number) || self.also.contains(&number)
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let singles = self.also.iter().map(|&number| number..number.saturating_add(1));
        singles.chain([self.window.clone(), self.from..u64::MAX])
    }
}

/// The datasets that two lists do not have alike, found in one pass over both.
pub(crate) fn differences<V: PartialEq>(old: &BTreeMap<DatasetId, V>, new: &BTreeMap<DatasetId, V>) -> Vec<DatasetId> {
    if std::ptr::eq(old, new) {
        return Vec::new();
    }
    let (mut old, mut found) = (old.iter().peekable(), Vec::new());
    for (&dataset, value) in new {
        found.extend(std::iter::from_fn(|| old.next_if(|it| *it.0 < dataset)).map(|it| *it.0));
        found.extend(old.next_if(|it| *it.0 == dataset).is_none_or(|it| it.1 != value).then_some(dataset));
    }
    found.extend(old.map(|it| *it.0));
    found
}
