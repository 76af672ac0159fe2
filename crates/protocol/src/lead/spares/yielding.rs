//! Spares give way when a disk runs short: those of the lowest rank first, and the oldest.
//!
//! A copy goes only once the site has the block's [complement](crate::lead::copies) without it. So it is first made again
//! on a disk with room. If there is none it stays, and no result ever survives less than it was shown to.
//!
//! This is the one place where a blob that is alive is deleted, so no two such orders may each rely on the other's copy.
//! Within a term, a copy that is to go leaves the census at once. Between terms, a worker obeys only the lead that it
//! reports to, so no later lead counts a copy that an earlier one can still have deleted. Between sites, a copy goes only on
//! the word of the block's own site, which relies on no other.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{AT_ONCE, Scene, Spares};
use crate::{
    BlobName, DatasetId, Incarnation, Time, WorkerId,
    footprint::Footprint,
    lead::{
        Lead,
        plan::{Plan, ROUTINE_COPY},
    },
    notice::{Care, Held, Lot, Orders},
    post::Post,
};

/// What every disk keeps free, beside its share of the next job and of the models that are being loaded.
const LEAST_RESERVE: u64 = 256 << 20;
/// By then a worker has told how much room was made.
const ROUND: Duration = Duration::from_secs(4);
/// An order that is held up for this long is void, since the other copies may have gone meanwhile.
const VALIDITY: Duration = Duration::from_secs(10);
/// A search that has found all there is begins again after this long.
const SEARCH_AGAIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Yielding {
    /// With the start of the worker that was told, and when the order ends by that one's clock.
    ordered: BTreeMap<(BlobName, WorkerId), (Incarnation, Time)>,
    /// What each disk that is short has still to free in this round.
    deficits: BTreeMap<WorkerId, u64>,
    round_ends: Time,
    /// The datasets of which those disks can spare no more.
    searched: BTreeSet<DatasetId>,
    search_ends: Time,
}

impl Yielding {
    /// For a copy that counts for nothing.
    pub fn order_deletion(&mut self, scene: &Scene, copy @ (_, holder): (BlobName, WorkerId)) {
        let until = scene.clock_of(holder).map(|clock| clock.saturating_add(VALIDITY));
        self.ordered.extend(scene.post.incarnation_of(holder).zip(until).map(|order| (copy, order)));
    }

    pub fn is_busy(&self) -> bool {
        !(self.ordered.is_empty() && self.deficits.is_empty())
    }

    pub fn search_again(&mut self) {
        self.searched.clear();
    }
}

impl Lead {
    /// What spares must leave free on each disk.
    pub(super) fn disk_reserve(&self, orders: &Orders, post: &Post) -> u64 {
        let (mut for_a_job, mut for_loads) = (0, 0_u64);
        for (model, order) in &orders.models {
            let Some((layout, placement)) = post.library.layouts.get(model).zip(self.placements.get(model)) else {
                continue;
            };
            // Blocks are about equally large.
            let Some(block) = placement.units.keys().next().and_then(|unit| unit.block()) else { continue };
            let (footprint, blocks) = (Footprint::of(layout), placement.blocks() as u64);
            for_a_job = footprint.job_on_disk(block).saturating_mul(blocks).max(for_a_job);
            if orders.datasets.get(&order.rows).is_some_and(|rows| !rows.pinned) {
                for_loads = for_loads.saturating_add(footprint.model_on_disk(block).saturating_mul(blocks));
            }
        }
        let with_copies = for_a_job.saturating_add(for_loads).saturating_mul(self.copies as u64);
        LEAST_RESERVE.saturating_add(with_copies / self.room.machines.max(1) as u64)
    }
}

impl Spares {
    /// Whether a worker has been told to delete a copy, which must then count for nothing.
    pub fn is_giving_way(&self, copy: &(BlobName, WorkerId)) -> bool {
        self.yielding.ordered.contains_key(copy)
    }

    pub(super) fn give_way(&mut self, scene: &Scene, reserve: u64, plan: &mut Plan) {
        self.yielding.ordered.retain(|&(name, worker), &mut (incarnation, until)| {
            let holdings = scene.post.holdings_of(worker);
            let is_done = holdings.is_some_and(|it| it.lacks(name.dataset, name.block, Some(name.hash)));
            let is_void = scene.post.incarnation_of(worker) != Some(incarnation)
                || scene.clock_of(worker).is_some_and(|clock| clock > until.saturating_add(VALIDITY));
            !is_done && !is_void
        });
        self.note_deficits(scene, reserve);
        self.search(scene, plan);
        let alive = self.yielding.ordered.iter().filter(|((_, it), _)| scene.lead.members.alive.contains_key(it));
        for ((name, worker), (_, until)) in Vec::from_iter(alive.map(|(&copy, &order)| (copy, order))) {
            plan.of(worker).surplus.push((name, until));
            self.keep_in_view(scene.now, name.dataset);
            // The number of its blobs may not show the change, if another arrives meanwhile.
            self.accounts
                .entry(name.dataset)
                .and_modify(|account| (account.is_complete, account.is_done_here) = (false, false));
            self.open.insert(name.dataset);
        }
    }

    fn note_deficits(&mut self, Scene { now, lead, .. }: &Scene, reserve: u64) {
        let Yielding { deficits, round_ends, searched, search_ends, .. } = &mut self.yielding;
        let free = lead.members.usable().filter_map(|(id, profile)| Some((id, profile.room.disk?.bytes)));
        let short = free.filter(|&(_, free)| free < reserve);
        let short = BTreeMap::from_iter(short.map(|(id, free)| (id, (reserve - free).saturating_add(reserve / 4))));
        if short.keys().any(|id| !deficits.contains_key(id)) || *now >= *search_ends {
            (*searched, *search_ends) = (BTreeSet::new(), *now + SEARCH_AGAIN);
        }
        deficits.retain(|id, _| short.contains_key(id) && *now < *round_ends);
        if deficits.is_empty() {
            *round_ends = *now + ROUND;
        }
        short.into_iter().for_each(|(id, deficit)| _ = deficits.entry(id).or_insert(deficit));
    }

    fn search(&mut self, scene: &Scene, plan: &mut Plan) {
        if self.yielding.deficits.values().all(|&deficit| deficit == 0) {
            return;
        }
        let left = self.accounts.iter().filter(|(id, it)| it.has_spares && !self.yielding.searched.contains(id));
        let mut left = Vec::from_iter(left.map(|(&dataset, account)| (dataset, account.care)));
        left.sort_unstable_by_key(|&(dataset, care)| (Reverse(care.rank), dataset));
        let in_view = left.iter().take_while(|(dataset, _)| scene.sees(*dataset)).count();
        left.iter().take(in_view + AT_ONCE).for_each(|&(dataset, _)| self.keep_in_view(scene.now, dataset));
        let Yielding { ordered, deficits, searched, .. } = &mut self.yielding;
        // What is left of each deficit once the copies that are moving have gone.
        let mut unmet = deficits.clone();
        for &(dataset, care) in &left[..in_view] {
            let Some(wards) = self.wards.get(&care.model) else { continue };
            let mut has_more = false;
            for &copy @ (name, worker) in scene.lead.census.of(dataset) {
                let stays = |&it: &WorkerId| {
                    it != worker && !ordered.contains_key(&(name, it)) && !scene.lead.members.aside.contains_key(&it)
                };
                let others = scene.lead.census.holders(name).filter(stays);
                let Some(unmet) = unmet.get_mut(&worker).filter(|_| scene.is_spare(care, copy, others.clone())) else {
                    continue;
                };
                let ward = wards.binary_search_by_key(&name.block, |ward| ward.block).ok();
                // A site that is no longer a keeper may still have the only copy away from the block's own.
                let wanted = scene.lead.complement(care, ward.is_some_and(|at| wards[at].lot.is_first));
                let rest = scene.disks.spread(others);
                let racks = scene.disks.spread(scene.lead.census.holders(name)).racks.len().min(wanted.racks);
                let (lacks_a_machine, lacks_a_rack) = (rest.machines.len() < wanted.machines, rest.racks.len() < racks);
                let takers =
                    (lacks_a_machine || lacks_a_rack).then(|| scene.disks.takers(name.block, &rest, !lacks_a_rack));
                let clock = scene.post.incarnation_of(worker).zip(scene.clock_of(worker)).filter(|_| *unmet > 0);
                let bytes = scene.bytes(care, name.block);
                match (takers, clock) {
                    (Some(takers), _) if takers.is_empty() => continue,
                    (_, None) => has_more = true,
                    (Some(takers), _) => {
                        plan.copy(name, &scene.lead.sources(name), &takers, ROUTINE_COPY);
                        has_more = true;
                    }
                    (None, Some((incarnation, clock))) => {
                        deficits.entry(worker).and_modify(|deficit| *deficit = deficit.saturating_sub(bytes));
                        ordered.insert(copy, (incarnation, clock.saturating_add(VALIDITY)));
                    }
                }
                *unmet = unmet.saturating_sub(bytes);
            }
            searched.extend((!has_more).then_some(dataset));
        }
    }
}

impl Scene<'_> {
    fn clock_of(&self, worker: WorkerId) -> Option<Time> {
        Some(self.post.heard(worker)?.pulse.as_ref()?.at)
    }

    /// Whether the copies of the `others` are enough without this one, or those of another site.
    fn is_spare(
        &self,
        care: Care,
        (name, worker): (BlobName, WorkerId),
        others: impl Iterator<Item = WorkerId> + Clone,
    ) -> bool {
        let Self { lead, orders, .. } = self;
        let Some(layout) = self.layout(care).filter(|layout| name.block.index() < layout.blocks.len()) else {
            return false;
        };
        let are_enough_left = lead.are_enough(others);
        let home = layout.site_of(name.block);
        if home == lead.site {
            let unit = name.block.into();
            let place = lead.placements.get(&care.model).and_then(|placement| placement.units.get(&unit));
            let runs_it = place.is_some_and(|place| place.home == Some(worker))
                || lead
                    .casts
                    .values()
                    .any(|cast| cast.work.run.model == care.model && cast.host_of(unit) == Some(worker));
            return are_enough_left && !(runs_it && orders.datasets.contains_key(&name.dataset));
        }
        let is_whole = |held: Held| held.lacking_bytes == 0 && usize::from(held.machines) >= lead.copies;
        let is_whole_at_home = self.partners.get(home).and_then(|lead| {
            let covers = self.post.heard(lead.worker)?.covers.as_ref().filter(|covers| covers.term == lead.term)?;
            let is_its = |lot: &Lot| lot.is_first && lot.share == layout.block(name.block).site;
            let lots = covers.datasets.get(&name.dataset)?.iter().filter(|(lot, _)| is_its(lot));
            lots.map(|&(_, held)| is_whole(held)).min()
        });
        are_enough_left || is_whole_at_home == Some(true)
    }
}
