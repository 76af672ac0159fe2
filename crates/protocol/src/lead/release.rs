//! The one definition of *drained*: all that is in a worker's folder has been seen in [enough](super::copies) other places,
//! with the spares that the remaining disks allow, or is dead. That includes its replica of the catalog, and its vote.
//!
//! It is asked of the leaver's own blobs, so nothing else that goes on at the site can hold a drain up, or excuse one.
//! That takes in the blobs that it cannot read, and every version of a block, since these orders may be too old to say
//! which one counts.
//!
//! It also answers for its [former folders](super::former_folders).
//!
//! What is [unclaimed](crate::notice::Review::deleted) may be what a backup lacks, so it is handed over like the rest.

use std::{cell::LazyCell, collections::BTreeSet, time::Duration};

use freewheel_model::BlockId;

use super::{
    Lead,
    plan::{Plan, ROUTINE_COPY},
};
use crate::{
    BlobName, Dataset, DatasetId, ModelId, RowList, Time, WorkerId,
    keepers::Keepers,
    notice::{Orders, numbered},
    post::Post,
};

/// A replica is usually made again sooner.
const WORTH_TELLING: Duration = Duration::from_secs(2);

/// When its lead learnt that a worker is draining, and the version of the catalog then.
#[derive(Clone, Copy)]
pub(super) struct Leaver {
    pub since: Time,
    pub version: u64,
    /// It has once had all else handed over. Only then are the voters changed for it, since they may become fewer.
    pub has_only_its_vote: bool,
}

/// The leavers that some datasets keep from going.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Handover {
    pub kept: BTreeSet<WorkerId>,
    /// Those whose former folders may have a block of which no copy is to be seen.
    pub without_their_disks: BTreeSet<WorkerId>,
}

impl Lead {
    pub(super) fn note_leavers(&mut self, now: Time) {
        let new = Leaver { since: now, version: self.catalog_version(), has_only_its_vote: false };
        let leavers = self.members.alive.iter().filter(|(_, member)| member.profile.draining);
        self.leaving = leavers.map(|(&id, _)| (id, self.leaving.get(&id).copied().unwrap_or(new))).collect();
    }

    pub(super) fn hand_over_working_set(&self, orders: &Orders, post: &Post, plan: &mut Plan) -> Handover {
        let mut handover = Handover::default();
        for (&dataset, order) in &orders.datasets {
            self.hand_over(dataset, Some(order.model), orders, post, plan, &mut handover);
        }
        // Orders say nothing of a dataset that is newer than they are. If it is of another history, no later ones will.
        let files =
            self.leaving.keys().filter_map(|&id| post.holdings_of(id)).flat_map(|it| [&it.blobs, &it.unreadable]);
        let newer = files.flat_map(|files| numbered(files, orders.live.horizon..u64::MAX)).map(|name| name.dataset);
        for dataset in BTreeSet::from_iter(newer.filter(|_| orders.live.is_trusted())) {
            self.hand_over(dataset, None, orders, post, plan, &mut handover);
        }
        handover
    }

    /// Has the leavers' blobs of one dataset copied to other machines. Returns how many copies it could ask for.
    /// One that is unclaimed has no model, and its blobs may go anywhere.
    pub(super) fn hand_over(
        &self,
        dataset: DatasetId,
        model: Option<ModelId>,
        orders: &Orders,
        post: &Post,
        plan: &mut Plan,
        handover: &mut Handover,
    ) -> u32 {
        let (mut asked, all_takers, disks) = (0, LazyCell::new(|| self.takers()), LazyCell::new(|| self.disks(0)));
        let slow_disks = LazyCell::new(|| self.disks_of_last_resort());
        let placement = model.and_then(|model| self.placements.get(&model));
        let is_pinned = orders.datasets.get(&dataset).is_none_or(|order| order.pinned);
        let keeping = LazyCell::new(|| {
            let care = self.care_of(dataset, orders)?;
            let layout = post.library.layouts.get(&care.model)?;
            Some((care, layout.blocks.len(), Keepers::new(layout, &orders.sites)))
        });
        // The disks that would bring a blob nearer to its complement.
        let takers_of_a_spare = |name: BlobName| {
            let Some((care, blocks, keepers)) = &*keeping else { return Vec::new() };
            let block = RowList::listed_by(name.block).unwrap_or(name.block);
            let (block, is_first) = match block {
                Dataset::MANIFEST => (BlockId(dataset.0 as u32), true),
                _ => (block, block.index() < *blocks && keepers.order(block).next() == Some(&self.site)),
            };
            let (wanted, spread) = (self.complement(*care, is_first), disks.spread(self.census.holders(name)));
            let takers = disks.takers_towards(wanted, block, &spread);
            if takers.is_empty() { slow_disks.takers_towards(wanted, block, &spread) } else { takers }
        };
        for (&leaver, &Leaver { since, .. }) in &self.leaving {
            let holdings = post.holdings_of(leaver).filter(|holdings| holdings.scope.covers(dataset));
            let Some(holdings) = holdings.filter(|_| placement.is_some() || model.is_none()) else {
                handover.kept.insert(leaver);
                continue;
            };
            let is_elsewhere = |&id: &WorkerId| self.members.machine_of(id) != self.members.machine_of(leaver);
            let mut names = BTreeSet::from_iter(holdings.files_of(dataset));
            if let Some(placement) = placement.filter(|_| is_pinned && dataset.0 < self.folder_replaced_at(leaver)) {
                let seen = self.blobs_seen(dataset, post);
                if !self.is_accounted_for((dataset, placement), &seen, since, orders, post) {
                    handover.kept.insert(leaver);
                    handover.without_their_disks.insert(leaver);
                }
                let is_own = |block: BlockId| block == Dataset::MANIFEST || placement.units.contains_key(&block.into());
                names.extend(seen.into_iter().filter(|name| is_own(name.block)));
            }
            for name in names {
                // A manifest has no place, and nor has another site's block.
                let place = placement.and_then(|it| it.units.get(&name.block.into())).copied().unwrap_or_default();
                let holders = self.census.holders(name);
                let takers = match self.are_enough_without(leaver, holders.clone()) {
                    true => takers_of_a_spare(name),
                    false => {
                        let lacks_a_rack = self.only_rack(holders.clone()).is_some();
                        let takers = self.takers_of(name, &place, &all_takers).into_iter();
                        takers.filter(|taker| lacks_a_rack || is_elsewhere(taker)).collect()
                    }
                };
                // A worker that died just before may not be suspected yet.
                let present = holders.filter(|&holder| post.has_answered_since(holder, since));
                if !takers.is_empty() || !self.are_enough_without(leaver, present) {
                    handover.kept.insert(leaver);
                }
                plan.copy(name, &self.sources(name), &takers, ROUTINE_COPY);
                asked += u32::from(!takers.is_empty() && self.census.holders(name).next().is_some());
            }
        }
        asked
    }

    fn folder_replaced_at(&self, worker: WorkerId) -> u64 {
        self.members.alive.get(&worker).map_or(0, |member| member.profile.folder_replaced_at)
    }

    pub(super) fn note_who_has_only_a_vote(&mut self, orders: &Orders, post: &Post) {
        for id in Vec::from_iter(self.leaving.keys().copied().filter(|&id| self.has_handed_over_data(id, orders, post)))
        {
            self.leaving.entry(id).and_modify(|leaver| leaver.has_only_its_vote = true);
        }
    }

    pub(super) fn has_handed_over(&self, worker: WorkerId, orders: &Orders, post: &Post) -> bool {
        self.has_handed_over_data(worker, orders, post)
            && self.can_spare_the_vote_of(worker)
            && self.can_spare_the_replica_of(worker, post)
    }

    fn has_handed_over_data(&self, worker: WorkerId, orders: &Orders, post: &Post) -> bool {
        let Some(holdings) = post.holdings_of(worker).filter(|_| self.leaving.contains_key(&worker)) else {
            return false;
        };
        let are_all_accounted_for = |newest: DatasetId| {
            (newest.0 < orders.live.horizon || orders.live.is_trusted() && holdings.scope.from <= orders.live.horizon)
                && self.curator.archive.edition >= orders.archive_edition
                && self.curator.has_seen_up_to(newest)
        };
        let is_former_folder_accounted_for = self.folder_replaced_at(worker).checked_sub(1).is_none_or(|newest| {
            self.curator.archive.edition >= orders.archive_edition && self.curator.has_seen_up_to(DatasetId(newest))
        });
        holdings.newest.is_none_or(are_all_accounted_for)
            && is_former_folder_accounted_for
            && self.handovers().all(|it| !it.kept.contains(&worker))
    }

    /// Why a drain may never end by itself.
    pub(super) fn obstacle_to_leaving(&self, now: Time, worker: WorkerId, post: &Post) -> Option<String> {
        let is_late = now >= self.leaving.get(&worker)?.since + WORTH_TELLING;
        let why = if self.handovers().any(|handover| handover.without_their_disks.contains(&worker)) {
            "it had another data folder before, which may have blocks that are now missing; mount that disk, start the \
             workers that are down, or mend what `freewheel doctor` calls lost"
        } else if is_late && !self.can_spare_the_replica_of(worker, post) {
            "too few other machines have a replica of the catalog, and a new one needs etcd and a disk that is well"
        } else if is_late && self.leaving[&worker].has_only_its_vote && !self.can_spare_the_vote_of(worker) {
            "a change of the catalog's voters needs etcd and most of them; start the silent ones in `freewheel workers`"
        } else if is_late && self.casts.values().any(|cast| cast.has_no_room_without(worker)) {
            "a running job needs its memory; wait for that job, cancel it, or add workers"
        } else {
            return None;
        };
        Some(format!("it cannot be drained, since {why}"))
    }

    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.curator.handovers().chain([&self.handover])
    }
}
