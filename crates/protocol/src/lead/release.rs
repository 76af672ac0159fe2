//! The one definition of *drained*: every blob in a worker's folder has been seen on enough other machines, or is dead.
//!
//! It is asked of the leaver's own blobs, so nothing else that goes on at the site can hold a drain up, or excuse one.
//! That takes in the blobs that it cannot read, and every version of a block, since these orders may be too old to say
//! which one counts.
//!
//! A worker that has another folder than it once had cannot tell a disk that was replaced from one that is not mounted.
//! So it is taken to hold every block that the former folder could.
//!
//! What is [unclaimed](crate::notice::Review::deleted) may be what a backup lacks, so it is handed over like the rest.

use std::collections::BTreeSet;

use freewheel_model::BlockId;

use super::{
    Lead,
    placement::Placement,
    plan::{Plan, ROUTINE_COPY},
};
use crate::{BlobName, Dataset, DatasetId, ModelId, Time, WorkerId, notice::Orders, post::Post};

/// The leavers that some datasets keep from going.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Handover {
    pub kept: BTreeSet<WorkerId>,
    /// Those whose former folders may have a block of which no copy is to be seen.
    pub without_their_disks: BTreeSet<WorkerId>,
}

impl Lead {
    pub(super) fn note_leavers(&mut self, now: Time) {
        let leavers = self.members.alive.iter().filter(|(_, member)| member.profile.draining);
        self.leaving = leavers.map(|(&id, _)| (id, self.leaving.get(&id).copied().unwrap_or(now))).collect();
    }

    pub(super) fn hand_over_working_set(&self, orders: &Orders, post: &Post, plan: &mut Plan) -> Handover {
        let mut handover = Handover::default();
        for (&dataset, order) in &orders.datasets {
            self.hand_over(dataset, Some(order.model), order.pinned, post, plan, &mut handover);
        }
        handover
    }

    /// Has the leavers' blobs of one dataset copied to other machines. Returns how many copies it could ask for.
    /// One that is unclaimed has no model, and its blobs may go anywhere.
    pub(super) fn hand_over(
        &self,
        dataset: DatasetId,
        model: Option<ModelId>,
        is_pinned: bool,
        post: &Post,
        plan: &mut Plan,
        handover: &mut Handover,
    ) -> u32 {
        let (mut asked, mut takers) = (0, None);
        let placement = model.and_then(|model| self.placements.get(&model));
        for (&leaver, &since) in &self.leaving {
            let holdings = post.holdings_of(leaver).filter(|holdings| holdings.scope.covers(dataset));
            let Some(holdings) = holdings.filter(|_| placement.is_some() || model.is_none()) else {
                handover.kept.insert(leaver);
                continue;
            };
            let is_elsewhere = |&id: &WorkerId| self.members.machine_of(id) != self.members.machine_of(leaver);
            let mut names = BTreeSet::from_iter(holdings.files_of(dataset));
            if let Some(placement) = placement.filter(|_| is_pinned && dataset.0 < self.folder_replaced_at(leaver)) {
                let (seen, is_whole) = self.blobs_seen(dataset, placement, post);
                names.extend(seen);
                if !is_whole {
                    handover.kept.insert(leaver);
                    handover.without_their_disks.insert(leaver);
                }
            }
            for name in names {
                // A manifest has no place, and nor has another site's block.
                let place = placement.and_then(|it| it.units.get(&name.block.into())).copied().unwrap_or_default();
                let others = self.census.holders(name).filter(is_elsewhere);
                // A worker that died just before may not be suspected yet.
                let present = others.clone().filter(|&holder| post.has_answered_since(holder, since));
                if self.members.machines(present).len() < self.copies {
                    handover.kept.insert(leaver);
                }
                if self.members.machines(others).len() < self.copies {
                    let mut takers = self.takers_of(name, &place, takers.get_or_insert_with(|| self.takers()));
                    takers.retain(is_elsewhere);
                    plan.copy(name, &self.sources(name), &takers, ROUTINE_COPY);
                    asked += u32::from(!takers.is_empty() && self.census.holders(name).next().is_some());
                }
            }
        }
        asked
    }

    fn folder_replaced_at(&self, worker: WorkerId) -> u64 {
        self.members.alive.get(&worker).map_or(0, |member| member.profile.folder_replaced_at)
    }

    /// The site's blobs of a dataset that some worker has, and whether every block is among them.
    fn blobs_seen(&self, dataset: DatasetId, placement: &Placement, post: &Post) -> (Vec<BlobName>, bool) {
        let manifest = post.library.manifests.get(&dataset);
        let versions = |block: BlockId| {
            let pinned = manifest.and_then(|manifest| manifest.get(block.index()));
            let names = self.census.versions(dataset, block).iter().map(|&(name, _)| name);
            names.filter(move |name| pinned.is_none_or(|hash| name.hash == *hash))
        };
        let blocks = || placement.units.keys().filter_map(|unit| unit.block());
        // Only an archived dataset has its manifest among its blobs.
        let is_archived = self.curator.archive.datasets.contains_key(&dataset) && placement.blocks() > 0;
        let all = || blocks().chain(is_archived.then_some(Dataset::MANIFEST));
        (all().flat_map(versions).collect(), all().all(|block| versions(block).next().is_some()))
    }

    pub(super) fn has_handed_over(&self, worker: WorkerId, orders: &Orders, post: &Post) -> bool {
        let Some(holdings) = post.holdings_of(worker).filter(|_| self.leaving.contains_key(&worker)) else {
            return false;
        };
        // Orders say nothing of a dataset that is newer than they are.
        let are_all_accounted_for = |newest: DatasetId| {
            newest.0 < orders.live.horizon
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

    /// Why a drain will never end by itself.
    pub(super) fn obstacle_to_leaving(&self, worker: WorkerId) -> Option<String> {
        self.handovers().any(|handover| handover.without_their_disks.contains(&worker)).then(|| {
            "it cannot be drained, since it had another data folder before, which may have blocks that are now missing; \
             mount that disk, or delete or load again what is lost"
                .into()
        })
    }

    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.curator.handovers().chain([&self.handover])
    }
}
