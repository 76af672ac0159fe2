//! Keeping every blob on enough machines, and giving receipts for those that are.
//!
//! Spare copies are never removed: two leads that disagreed could each remove a different one.

use std::{collections::BTreeMap, time::Duration};

use freewheel_model::BlockId;

use super::{Lead, members::SLUGGISH, placement::Place, plan::Plan};
use crate::{
    BlobName, DatasetId, Manifest, Time, WorkerId,
    notice::{DatasetOrder, Make, Orders, Profile, Storage},
    post::Post,
};

/// A new blob's second copy is usually on its way already, and a silent worker may be back in a moment.
const GRACE: Duration = Duration::from_millis(1500);
/// Of thousands of transfers, a few always take seconds. When no more than one block in so many of a tallied snapshot...
const BLOCKS_PER_STRAGGLER: usize = 16;
/// ...still lacks its second copy, those that have for this long get another as well (Dean and Barroso 2013).
const STRAGGLING: Duration = Duration::from_millis(200);

impl Lead {
    pub(super) fn repair(&mut self, now: Time, orders: &Orders, post: &Post, plan: &mut Plan) -> Storage {
        self.call_the_roll(now, orders);
        let mut storage = Storage { horizon: orders.live.horizon, ..Storage::default() };
        let mut short_since = BTreeMap::new();
        // Then a copy that there once was is not coming back.
        let is_everybody_here = self.members.alive.len() == self.members.known.len();
        let mut datasets: Vec<_> = orders.datasets.iter().collect();
        datasets.sort_by_key(|(_, order)| !order.awaited);
        for (&dataset, order) in datasets {
            let manifest = post.library.manifests.get(&dataset);
            let Some(placement) = self.placements.get(&order.model).filter(|_| manifest.is_some() || !order.pinned)
            else {
                storage.short_of_copies += 1;
                continue;
            };
            let (mut receipts, mut short) = (Some(Vec::new()), Vec::new());
            for (block, place) in placement.units.iter().filter_map(|(unit, place)| Some((unit.block()?, place))) {
                let Some(name) = self.held_blob(dataset, block, manifest) else {
                    receipts = None;
                    supply(dataset, block, order, place, plan, &mut storage);
                    continue;
                };
                if self.members.machines(self.census.holders(name)).len() >= self.copies {
                    let is_confirmed = (!order.awaited && self.leaving.is_empty()) || self.is_confirmed(name, post);
                    self.awaits_roll_call |= !is_confirmed;
                    receipts.take_if(|_| !is_confirmed);
                    receipts.iter_mut().for_each(|receipts| receipts.push(name.hash));
                    continue;
                }
                receipts = None;
                storage.short_of_copies += 1;
                let since = *short_since.entry(name).or_insert(self.short_since.get(&name).copied().unwrap_or(now));
                short.push((name, place, since));
                let draining = self.census.holders(name).any(|holder| self.members.usable_profile(holder).is_none());
                if (now >= since + GRACE || draining || order.pinned && (order.awaited || is_everybody_here))
                    && let Some(to) = self.spare_worker(name, place)
                {
                    plan.copy(name, self.census.holders(name), to);
                }
            }
            let is_tallied = self.tallied.as_ref().is_some_and(|tallied| dataset == tallied.snapshot.into());
            if is_tallied && order.awaited && short.len() <= placement.units.len().div_ceil(BLOCKS_PER_STRAGGLER) {
                self.hedge(now, &short, plan);
            }
            storage.stored.extend(receipts.filter(|_| order.awaited).map(|receipts| (dataset, receipts)));
        }
        self.short_since = short_since;
        storage
    }

    /// A new request for receipts, or a new worker that is leaving, needs new signs of life from the holders.
    fn call_the_roll(&mut self, now: Time, orders: &Orders) {
        let leaving =
            self.members.alive.iter().filter(|(_, member)| member.profile.draining).map(|(&id, _)| id).collect();
        if std::mem::replace(&mut self.leaving, leaving) != self.leaving || orders.live.horizon != self.storage.horizon
        {
            self.roll_called_at = now;
        }
        self.awaits_roll_call = false;
    }

    /// The version of a block that counts, if some worker has it.
    fn held_blob(&self, dataset: DatasetId, block: BlockId, manifest: Option<&Manifest>) -> Option<BlobName> {
        let hash = match manifest {
            Some(manifest) => *manifest.get(block.index())?,
            None => self.frozen_hash(dataset, block).or_else(|| self.census.any_hash(dataset, block))?,
        };
        Some(BlobName { dataset, block, hash }).filter(|&name| self.census.holders(name).next().is_some())
    }

    /// Has another copy made of each blob that has been short of one for too long.
    fn hedge(&self, now: Time, short_since: &[(BlobName, &Place, Time)], plan: &mut Plan) {
        for &(name, place, _) in short_since.iter().filter(|&&(.., since)| now >= since + STRAGGLING) {
            if let Some(to) = self.bystander(name, place) {
                plan.copy(name, self.census.holders(name), to);
            }
        }
    }

    /// Whether repair by these orders keeps a blob, if it is needed. They may be older than an earlier lead's receipt
    /// for it, and then do not mention it, or do not say which of a block's versions counts.
    pub(super) fn is_looked_after(&self, name: BlobName, orders: &Orders) -> bool {
        let has_no_rival = || self.census.versions(name.dataset, name.block).iter().all(|(other, _)| *other == name);
        let order = orders.datasets.get(&name.dataset);
        order.map_or(orders.live.is_dead(name.dataset.0), |order| order.pinned || has_no_rival())
    }

    /// A worker that died just before may not be suspected yet, so a receipt or a release needs a sign of life.
    fn is_confirmed(&self, name: BlobName, post: &Post) -> bool {
        let present = self.census.holders(name).filter(|&holder| post.has_answered_since(holder, self.roll_called_at));
        self.members.machines(present).len() >= self.copies
    }

    /// A worker on a machine that lacks this blob: its home or its mirror if possible, since they would take it over.
    fn spare_worker(&self, name: BlobName, place: &Place) -> Option<WorkerId> {
        let machines = self.members.machines(self.census.holders(name));
        let suits = |&id: &WorkerId| {
            let profile = self.members.usable_profile(id);
            profile.is_some_and(|profile| profile.trouble.is_none() && !machines.contains(profile.machine.as_str()))
        };
        place.home.into_iter().chain(place.mirror).chain(self.members.usable().map(|(id, _)| id)).find(suits)
    }

    /// A brisk worker on a machine that has had nothing to do with this blob, and another for each block.
    fn bystander(&self, name: BlobName, place: &Place) -> Option<WorkerId> {
        let involved = self.members.machines(self.census.holders(name).chain(place.home).chain(place.mirror));
        let least_speed = SLUGGISH * self.members.brisk_speed();
        let suits = |(_, profile): &(_, &Profile)| {
            profile.trouble.is_none() && profile.speed >= least_speed && !involved.contains(profile.machine.as_str())
        };
        let bystanders = Vec::from_iter(self.members.usable().filter(suits));
        Some(bystanders[name.block.index().checked_rem(bystanders.len())?].0)
    }
}

/// A block of which there is no copy is made, if there is a recipe.
fn supply(
    dataset: DatasetId,
    block: BlockId,
    order: &DatasetOrder,
    place: &Place,
    plan: &mut Plan,
    storage: &mut Storage,
) {
    match (order.recipe.clone(), place.home) {
        (Some(recipe), Some(home)) => {
            plan.of(home).makes.push(Make { model: order.model, dataset, block, recipe, mirror: place.mirror });
        }
        _ if order.pinned => storage.missing.entry(dataset).or_default().push(block),
        _ => {}
    }
}
