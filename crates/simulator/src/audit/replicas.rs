//! Whether a replica of the catalog, or a store that was restored, has just what the store had at that version.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{Backup, Catalog, DatasetId, Mark, keys};

use super::{Auditor, Breach, require};
use crate::{Node, world::World};

/// The store just after one confirmation, and what the auditor had made of it.
pub(super) struct Version {
    mark: Mark,
    at: Duration,
    contents: Backup,
    catalog: Catalog,
    filed: BTreeSet<DatasetId>,
}

impl Auditor {
    pub(super) fn note_version(&mut self, world: &World) {
        let mark = world.store.lineage().mark();
        if self.versions.get(&mark.version).is_none_or(|known| known.mark != mark) {
            let (contents, catalog, filed) = (world.store.backup(), self.catalog.clone(), self.filed.clone());
            self.versions.insert(mark.version, Version { mark, at: world.now, contents, catalog, filed });
        }
    }

    pub(super) fn judge_replica(&mut self, node: Node, is_new: bool, world: &World) -> Result<(), Breach> {
        let (replica, mark) = (&world[node].disk.replica.contents, world[node].disk.replica.mark);
        let version = self.versions.get(&mark.version).filter(|version| version.mark == mark);
        let is_exact = version.map_or(world.store.set_aside.is_some(), |it| are_alike(&it.contents, replica, &[]));
        require!(Durable, is_exact, "the replica on {node} is not version {} of the catalog", mark.version);
        if is_new {
            self.count("replicas copied from the store");
        }
        Ok(())
    }

    /// The results and models of this version.
    pub fn confirmed_at(&self, version: u64) -> BTreeSet<DatasetId> {
        let Catalog { models, jobs, .. } = &self.versions[&version].catalog;
        let results = jobs.values().filter_map(|job| job.result);
        results.chain(models.values().flat_map(|model| [model.rows, model.rhs])).map(|it| it.id).collect()
    }

    /// The store has been restored to this version, and whatever came after that has never happened.
    pub fn judge_restore(&mut self, version: u64, world: &World) -> Result<(), Breach> {
        let Version { at, contents, catalog, filed, .. } = &self.versions[&version];
        let is_exact = are_alike(contents, &world.store.backup(), &[keys::LINEAGE, keys::LEAPS, keys::TOMBSTONES]);
        require!(Durable, is_exact, "the store that was restored is not version {version} of the catalog");
        (self.catalog, self.filed) = (catalog.clone(), filed.clone());
        self.history.values_mut().for_each(|records| records.retain(|(when, _)| when <= at));
        self.history.retain(|_, records| !records.is_empty());
        self.amplified_at.retain(|_, when| *when <= *at);
        self.startable.clear();
        self.note_version(world);
        Ok(())
    }
}

/// The accounts of numbers also change between confirmations, so a copy from the store may have later ones.
fn are_alike(one: &Backup, other: &Backup, but_for: &[&str]) -> bool {
    let counts = |(key, _): &(&String, _)| {
        ![keys::NUMBERS, keys::DELETIONS].iter().chain(but_for).any(|prefix| key.starts_with(prefix))
    };
    let reserved = |copy: &Backup| copy.summary().map(|summary| summary.numbers.reserved_below);
    one.entries.iter().filter(counts).eq(other.entries.iter().filter(counts))
        && (one.entries.get(keys::NUMBERS) == other.entries.get(keys::NUMBERS) || reserved(one) == reserved(other))
}
