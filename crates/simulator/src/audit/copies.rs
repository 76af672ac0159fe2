//! Whether data is where it was said to be.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash};
use freewheel_protocol::{BlobName, Dataset, DatasetId, ModelId, keys};

use super::{Auditor, Breach, require};
use crate::{Node, world::World};

impl Auditor {
    /// No receipt can be newer than the news of it, so a copy counts if a fault took it after it was asked for.
    pub(super) fn judge_stored(&self, dataset: Dataset, asked_at: Duration, world: &World) -> Result<(), Breach> {
        let names = self.names(dataset.id);
        let hash = Hash::of_list(names.iter().map(|name| &name.hash));
        require!(Durable, hash == dataset.hash, "dataset {} does not match its manifest", dataset.id);
        for name in names {
            let machines = machines(name, world.all_nodes(), asked_at, world);
            require!(Durable, machines >= 2, "{name:?} was confirmed when synced on {machines} machines");
        }
        Ok(())
    }

    /// A model that was there already is held to its receipts like a new one.
    pub fn judge_load(&self, model: ModelId, asked_at: Duration, world: &World) -> Result<(), Breach> {
        let mut datasets = self.catalog.models.get(&model).into_iter().flat_map(|model| [model.rows, model.rhs]);
        datasets.try_for_each(|dataset| self.judge_stored(dataset, asked_at, world))
    }

    /// A manifest that has just been `removed` from the store must be of no more use, or else be on the workers' disks.
    pub(super) fn judge_filing(&mut self, removed: &[String], world: &World) -> Result<(), Breach> {
        let needed = self.needed();
        for dataset in self.filed.extract_if(.., |dataset| !needed.contains(dataset)) {
            self.catalog.manifests.remove(&dataset);
        }
        for &dataset in self.filed.iter().filter(|&&dataset| removed.contains(&keys::manifest(dataset))) {
            let machines = machines(self.manifest_blob(dataset), world.all_nodes(), Duration::ZERO, world);
            require!(Durable, machines >= 2, "the manifest of {dataset} left the store when on {machines} machines");
        }
        Ok(())
    }

    pub(super) fn manifest_blob(&self, id: DatasetId) -> BlobName {
        Dataset { id, hash: Hash::of_list(self.catalog.manifests[&id].iter()) }.manifest_blob()
    }

    pub(super) fn judge_drain(&mut self, drained: Node, asked_at: Duration, world: &World) -> Result<(), Breach> {
        self.count("workers drained");
        let needed = self.needed().into_iter().flat_map(|dataset| self.names(dataset));
        for name in needed.filter(|name| world[drained].disk.synced.contains_key(name)) {
            let others = world.all_nodes().filter(|&node| world[node].machine != world[drained].machine);
            let machines = machines(name, others, asked_at, world);
            require!(Durable, machines >= 2, "{drained} left when {name:?} was on {machines} other machines");
        }
        Ok(())
    }

    /// Whether repair and collection are complete.
    pub fn judge_disks(&self, world: &World) -> Result<(), Breach> {
        let needed = self.needed();
        let manifests = self.filed.iter().map(|&dataset| self.manifest_blob(dataset));
        for name in needed.iter().flat_map(|&dataset| self.names(dataset)).chain(manifests) {
            let machines = machines(name, world.nodes(), Duration::MAX, world);
            require!(Durable, machines != 1, "the last copy of {name:?} was never copied again");
        }
        for node in world.nodes() {
            let rotten = world[node].disk.rotten.first();
            require!(Durable, rotten.is_none(), "{node} never noticed that {rotten:?} has rotted");
        }
        let garbage = self.garbage(world);
        require!(Tidy, garbage.is_empty(), "{} still has {:?}", garbage[0].0, garbage[0].1);
        let stray = self.catalog.manifests.keys().find(|dataset| !needed.contains(dataset));
        require!(Tidy, stray.is_none(), "the store still has the manifest of {stray:?}");
        Ok(())
    }

    /// The blobs that nothing needs, and who has them.
    pub fn garbage(&self, world: &World) -> Vec<(Node, BlobName)> {
        let needed = self.needed();
        let held = world.nodes().flat_map(|node| world[node].disk.synced.keys().map(move |&name| (node, name)));
        held.filter(|(_, name)| !needed.contains(&name.dataset) && !self.strays.contains(name)).collect()
    }

    /// A dataset's blobs, from the disks that were sent them.
    pub fn fetch(&self, dataset: DatasetId, world: &World) -> Option<Vec<Bytes>> {
        let read = |name, node: Node| {
            let disk = &world[node].disk;
            disk.synced.get(&name).or_else(|| Some(&disk.destroyed.get(&name)?.1)).cloned()
        };
        self.names(dataset).into_iter().map(|name| world.all_nodes().find_map(|node| read(name, node))).collect()
    }

    pub fn names(&self, dataset: DatasetId) -> Vec<BlobName> {
        let hashes = self.catalog.manifests.get(&dataset).into_iter().flat_map(|manifest| manifest.iter());
        (0..).zip(hashes).map(|(block, &hash)| BlobName { dataset, block: BlockId(block), hash }).collect()
    }
}

/// On how many machines some of these nodes have had a blob synced since a time.
pub(super) fn machines(name: BlobName, nodes: impl Iterator<Item = Node>, since: Duration, world: &World) -> usize {
    let holders = nodes.map(|node| &world[node]).filter(|slot| {
        slot.disk.synced.contains_key(&name) || slot.disk.destroyed.get(&name).is_some_and(|(when, _)| *when >= since)
    });
    holders.map(|slot| slot.machine).collect::<BTreeSet<_>>().len()
}
