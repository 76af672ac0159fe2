//! Making a filed manifest again, once a site has lost every copy of it.
//!
//! Each block's name has its hash, and the job's record has the hash of them all. So the leads are asked for the names that they
//! see, and are given the one choice among those which has that hash.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use freewheel_model::Hash;

use super::{Coordinator, sites::Sites};
use crate::{Dataset, DatasetId, Manifest, Time};

const AT_ONCE: usize = 8;
/// A search that has not ended by then makes way for others. It rests, twice as long each time.
const TURN: Duration = Duration::from_secs(10);
const RESTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(120)];
/// The coordinator does nothing else while it hashes.
const MOST_HASHED: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Refiling {
    searches: BTreeMap<DatasetId, Search>,
    /// Until when, and for how long.
    rests: BTreeMap<DatasetId, (Time, Duration)>,
}

struct Search {
    until: Time,
    /// The versions of each block among which it last looked.
    versions: Vec<Vec<Hash>>,
    found: Option<Manifest>,
}

impl Refiling {
    pub fn orders(&self) -> BTreeMap<DatasetId, Option<Manifest>> {
        self.searches.iter().map(|(&dataset, search)| (dataset, search.found.clone())).collect()
    }

    fn take_turns(&mut self, now: Time, unfiled: &BTreeSet<DatasetId>) {
        for (dataset, _) in self.searches.extract_if(.., |it, search| now >= search.until || !unfiled.contains(it)) {
            let (until, length) = self.rests.entry(dataset).or_default();
            *length = (2 * *length).clamp(RESTS[0], RESTS[1]);
            *until = now + *length;
        }
        self.rests.retain(|dataset, _| unfiled.contains(dataset));
        let waiting = unfiled.iter().filter(|it| !self.searches.contains_key(it));
        let queue = BTreeSet::from_iter(waiting.map(|it| (self.rests.get(it).map_or(Time::ZERO, |rest| rest.0), *it)));
        for (_, dataset) in queue.into_iter().filter(|(due, _)| now >= *due).take(AT_ONCE - self.searches.len()) {
            self.searches.insert(dataset, Search { until: now + TURN, versions: Vec::new(), found: None });
        }
    }
}

impl Coordinator {
    pub(super) fn seek_lost_manifests(&mut self, now: Time, sites: &Sites) {
        let stores = || sites.0.values().filter(|it| it.reachable).flat_map(|it| &it.state).map(|it| &it.storage);
        self.refiling.take_turns(now, &stores().flat_map(|it| &it.unfiled).copied().collect());
        let mut searches = std::mem::take(&mut self.refiling.searches);
        for (id, search) in searches.iter_mut().filter(|(_, search)| search.found.is_none()) {
            let Some((dataset, blocks)) = self.archived_dataset(*id) else { continue };
            let mut versions = vec![Vec::new(); blocks];
            for name in BTreeSet::from_iter(stores().filter_map(|it| it.names.get(id)).flatten()) {
                versions.get_mut(name.block.index()).into_iter().for_each(|hashes| hashes.push(name.hash));
            }
            if versions != search.versions {
                (search.found, search.versions) = (dataset.manifest_among(&versions, MOST_HASHED), versions);
            }
        }
        self.refiling.searches = searches;
    }

    /// With how many blocks it has, once its job's record is at hand.
    fn archived_dataset(&mut self, id: DatasetId) -> Option<(Dataset, usize)> {
        let job = self.ledger.wanted.archive.jobs().rfind(|job| job.datasets.contains(&id))?.id;
        self.ledger.has_at_hand(job).ok()?.then_some(())?;
        let (job, catalog) = (self.job(job)?, &self.ledger.wanted);
        let mut datasets = job.datasets().map(|(it, _)| it).chain(catalog.models.get(&job.model)?.datasets());
        Some((datasets.find(|it| it.id == id)?, catalog.layouts.get(&job.model)?.blocks.len()))
    }
}
