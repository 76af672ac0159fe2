//! Keeping every blob in [enough](super::copies) places, and giving receipts for those that are.
//!
//! Any further copies are [spares](super::spares).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use freewheel_model::BlockId;

use super::{
    Lead,
    hedging::Arrivals,
    members::SLUGGISH,
    placement::Place,
    plan::{Plan, ROUTINE_COPY, URGENT_COPY},
};
use crate::{
    BlobName, DatasetId, Manifest, Time, WorkerId,
    notice::{DatasetOrder, Make, Orders, Profile, Storage},
    post::Post,
};

/// A new blob's second copy is usually on its way already, and a silent worker may be back in a moment.
const GRACE: Duration = Duration::from_millis(1500);
/// So many workers take turns to be sent a copy that is late.
const TAKERS: usize = 4;

/// The workers that could take a copy. The blocks of a dataset are spread over the brisk ones.
pub(super) struct Takers {
    brisk: Vec<WorkerId>,
    others: Vec<WorkerId>,
}

impl Lead {
    pub(super) fn repair(&mut self, now: Time, orders: &Orders, post: &Post, plan: &mut Plan) -> Storage {
        self.call_the_roll(now, orders);
        self.curator.begin_working_set(orders);
        let mut storage = Storage { horizon: orders.live.horizon, ..Storage::default() };
        let (mut short_since, mut arrivals, takers) = (BTreeMap::new(), BTreeMap::new(), self.takers());
        // Then a copy that there once was is not coming back.
        let is_everybody_here = self.members.alive.len() == self.members.known.len();
        let scopes = Vec::from_iter(self.members.alive.keys().filter_map(|&id| Some(&post.holdings_of(id)?.scope)));
        let mut datasets: Vec<_> = orders.datasets.iter().collect();
        datasets.sort_by_key(|(_, order)| !order.awaited);
        for (&dataset, order) in datasets {
            let manifest = post.library.manifests.get(&dataset);
            let Some(placement) = self.placements.get(&order.model).filter(|_| manifest.is_some() || !order.pinned)
            else {
                storage.short_of_copies += 1;
                continue;
            };
            // One that has just come back from the archive is not missing before the workers have been asked about it.
            let is_in_scope = dataset.0 >= orders.live.archived_below || scopes.iter().all(|it| it.covers(dataset));
            let (mut receipts, mut short, mut all_have_one) = (Some(Vec::new()), Vec::new(), true);
            for (block, place) in placement.units.iter().filter_map(|(unit, place)| Some((unit.block()?, place))) {
                let Some(name) = self.held_blob(dataset, block, order, manifest) else {
                    (receipts, all_have_one) = (None, false);
                    if !make(dataset, block, order, place, plan) && order.pinned && is_in_scope {
                        storage.missing.entry(dataset).or_default().push(block);
                    }
                    continue;
                };
                if self.are_enough(self.census.holders(name)) {
                    let is_confirmed = !order.awaited || self.is_confirmed(name, post);
                    self.awaits_roll_call |= !is_confirmed;
                    receipts.take_if(|_| !is_confirmed);
                    receipts.iter_mut().for_each(|receipts| receipts.push(name.hash));
                    continue;
                }
                if self.members.are_all_on_sick_disks(self.census.holders(name)) {
                    make(dataset, block, order, place, plan);
                }
                receipts = None;
                storage.short_of_copies += 1;
                let since = *short_since.entry(name).or_insert(self.short_since.get(&name).copied().unwrap_or(now));
                short.push((name, place, since));
            }
            if order.pinned {
                self.curator.note_working(dataset, all_have_one && short.is_empty());
            }
            let mut late_after = None;
            if order.awaited && !short.is_empty() {
                let arrivals = arrivals
                    .entry(dataset)
                    .or_insert(self.arrivals.get(&dataset).copied().unwrap_or(Arrivals::new(now)));
                late_after = arrivals.observe(now, placement.units.len(), short.len(), all_have_one);
            }
            for (name, place, since) in short {
                let is_late = late_after.is_some_and(|patience| now >= since + patience);
                let is_discounted = self.census.holders(name).any(|it| self.members.keeper_profile(it).is_none());
                let lacks_only_a_rack = self.lacks_only_a_rack(name);
                let none_is_coming =
                    is_discounted || lacks_only_a_rack || place.mirror.is_none() || order.pinned && is_everybody_here;
                if is_late || none_is_coming || now >= since + GRACE || order.pinned && order.awaited {
                    let mut takers = self.takers_of(name, place, &takers);
                    // The first is the worker that is late.
                    let helps = |&id| !lacks_only_a_rack || self.are_enough(self.census.holders(name).chain([id]));
                    let turn =
                        usize::from(is_late && !self.may_need_a_way_round(name) && takers.get(1).is_some_and(helps));
                    takers.rotate_left(turn);
                    plan.copy(name, &self.sources(name), &takers, if is_late { URGENT_COPY } else { ROUTINE_COPY });
                }
            }
            storage.stored.extend(receipts.filter(|_| order.awaited).map(|receipts| (dataset, receipts)));
        }
        (self.short_since, self.arrivals) = (short_since, arrivals);
        storage
    }

    /// A new request for receipts needs new signs of life from the holders.
    fn call_the_roll(&mut self, now: Time, orders: &Orders) {
        if orders.live.horizon != self.storage.horizon {
            self.roll_called_at = now;
        }
        self.awaits_roll_call = false;
    }

    /// The version of a block that counts, if some worker has it.
    fn held_blob(
        &self,
        dataset: DatasetId,
        block: BlockId,
        order: &DatasetOrder,
        manifest: Option<&Manifest>,
    ) -> Option<BlobName> {
        let hash = match manifest {
            Some(manifest) => *manifest.get(block.index())?,
            None if order.recipe.is_some() => self.census.made_hash(dataset, block)?,
            None => self
                .frozen_hash(dataset, block)
                .or_else(|| [&self.census, &self.caches].iter().find_map(|it| it.any_hash(dataset, block)))?,
        };
        // What only a guest has is on no machine yet, but can be fetched from there.
        let is_held = |&name: &BlobName| self.census.holders(name).chain(self.caches.holders(name)).next().is_some();
        Some(BlobName { dataset, block, hash }).filter(is_held)
    }

    /// A worker that died just before may not be suspected yet, so a receipt needs a sign of life.
    fn is_confirmed(&self, name: BlobName, post: &Post) -> bool {
        let present = self.census.holders(name).filter(|&holder| post.has_answered_since(holder, self.roll_called_at));
        self.are_enough(present)
    }

    /// The holders of a blob, those that are well first and guests last. Those whose disks hang get no turn, unless there are no others.
    pub(super) fn sources(&self, name: BlobName) -> Vec<WorkerId> {
        let mut holders = Vec::from_iter(self.census.holders(name));
        if holders.iter().any(|holder| !self.members.hung.contains(holder)) {
            holders.retain(|holder| !self.members.hung.contains(holder));
        }
        if self.may_need_a_way_round(name) {
            holders.sort_by_key(|&holder| self.has_a_cut_path(holder));
        }
        holders.sort_by_key(|holder| self.members.aside.contains_key(holder));
        holders.extend(self.caches.holders(name));
        holders
    }

    pub(super) fn takers(&self) -> Takers {
        let least_speed = SLUGGISH * self.members.brisk_speed();
        let is_brisk =
            |(id, profile): &(_, &Profile)| profile.speed >= least_speed && !self.members.aside.contains_key(id);
        let (brisk, mut others): (Vec<_>, Vec<_>) = self.members.usable().partition(is_brisk);
        others.sort_by_key(|(id, _)| self.members.aside.get(id).map(|ailment| ailment.is_of_the_disk()));
        let [brisk, others] = [brisk, others].map(|workers| workers.into_iter().map(|(id, _)| id).collect());
        Takers { brisk, others }
    }

    /// Workers on different machines that lack this blob. Its home and its mirror come first, since they would take it over.
    pub(super) fn takers_of(&self, name: BlobName, place: &Place, Takers { brisk, others }: &Takers) -> Vec<WorkerId> {
        let holders = self.census.holders(name);
        let (before, after) = brisk.split_at(name.block.index().checked_rem(brisk.len()).unwrap_or(0));
        let bystanders = after.iter().chain(before).chain(others).copied();
        let able =
            place.home.into_iter().chain(place.mirror).chain(bystanders).filter_map(|id| {
                Some((id, self.members.keeper_profile(id).filter(|profile| profile.trouble.is_none())?))
            });
        let (mut machines, mut takers) = (BTreeSet::new(), Vec::new());
        if let Some(rack) = self.only_rack(holders.clone()) {
            let apart = able.clone().filter(|(id, it)| it.rack != rack && !self.members.aside.contains_key(id));
            takers.extend(apart.filter(|(_, it)| machines.insert(&*it.machine)).map(|(id, _)| id).take(TAKERS - 1));
        }
        machines.extend(self.members.machines(holders.clone()));
        let mut lacking = able.filter(|(_, it)| machines.insert(&it.machine)).map(|(id, _)| id);
        // One more in the same rack is still a second copy.
        if takers.is_empty() || !self.members.have_machines(self.copies, holders.clone()) {
            takers.extend(lacking.by_ref().take(TAKERS - takers.len()));
        }
        // A copy on a leaver's own machine does nothing to release it.
        let leavers = self.census.holders(name).filter(|holder| self.leaving.contains_key(holder));
        let is_elsewhere =
            |&id: &WorkerId| leavers.clone().all(|it| self.members.machine_of(it) != self.members.machine_of(id));
        if takers.iter().any(is_elsewhere) {
            takers.retain(is_elsewhere);
        }
        // Any other machine may have a path to the other racks that the holders lack. It comes last, unless a cut is known.
        if self.may_need_a_way_round(name) && holders.clone().all(|id| self.has_a_cut_path(id)) {
            takers.extend(lacking.filter(is_elsewhere));
            takers.sort_by_key(|&id| self.has_a_cut_path(id));
            takers.truncate(TAKERS);
        } else if self.lacks_only_a_rack(name) {
            takers.extend(lacking.filter(is_elsewhere).take(TAKERS - takers.len()));
        }
        takers
    }

    fn may_need_a_way_round(&self, name: BlobName) -> bool {
        let mut holders = self.census.holders(name);
        self.only_rack(holders.clone()).is_some() && holders.any(|id| self.has_a_cut_path(id))
    }

    /// Within the site. It knows only of the paths that it has tried.
    fn has_a_cut_path(&self, id: WorkerId) -> bool {
        let alive = &self.members.alive;
        alive.get(&id).is_some_and(|it| it.profile.detours.iter().any(|peer| alive.contains_key(peer)))
    }

    fn lacks_only_a_rack(&self, name: BlobName) -> bool {
        let holders = self.census.holders(name);
        self.members.have_machines(self.copies, holders.clone()) && self.only_rack(holders).is_some()
    }
}

/// Has a block made at its home, for want of a copy that can be read. Returns whether it has a recipe and a home.
fn make(dataset: DatasetId, block: BlockId, order: &DatasetOrder, place: &Place, plan: &mut Plan) -> bool {
    let Some((recipe, home)) = order.recipe.clone().zip(place.home) else { return false };
    plan.of(home).makes.push(Make { model: order.model, dataset, block, recipe, mirror: place.mirror });
    true
}
