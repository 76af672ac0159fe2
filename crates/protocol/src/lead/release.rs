//! The one definition of *drained*: every blob in a worker's folder has been seen on enough other machines, or is dead.
//!
//! It is asked of the leaver's own blobs, so nothing else that goes on at the site can hold a drain up, or excuse one.
//! That takes in the blobs that it cannot read, and every version of a block, since these orders may be too old to say
//! which one counts.

use std::collections::BTreeSet;

use super::{
    Lead,
    plan::{Plan, ROUTINE_COPY},
};
use crate::{Dataset, DatasetId, ModelId, Time, WorkerId, notice::Orders, post::Post};

/// The leavers that some datasets keep from going.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Handover {
    pub kept: BTreeSet<WorkerId>,
    /// Those of them that have blocks which are not this site's, and which it would never repair.
    pub strangers: BTreeSet<WorkerId>,
}

impl Lead {
    pub(super) fn note_leavers(&mut self, now: Time) {
        let leavers = self.members.alive.iter().filter(|(_, member)| member.profile.draining);
        self.leaving = leavers.map(|(&id, _)| (id, self.leaving.get(&id).copied().unwrap_or(now))).collect();
    }

    pub(super) fn hand_over_working_set(&self, orders: &Orders, post: &Post, plan: &mut Plan) -> Handover {
        let mut handover = Handover::default();
        for (&dataset, order) in &orders.datasets {
            self.hand_over(dataset, order.model, post, plan, &mut handover);
        }
        handover
    }

    /// Has the leavers' blobs of one dataset copied to other machines. Returns how many copies it could ask for.
    pub(super) fn hand_over(
        &self,
        dataset: DatasetId,
        model: ModelId,
        post: &Post,
        plan: &mut Plan,
        handover: &mut Handover,
    ) -> u32 {
        let (mut asked, mut takers) = (0, None);
        for (&leaver, &since) in &self.leaving {
            let holdings = post.holdings_of(leaver).filter(|holdings| holdings.scope.covers(dataset));
            let Some((holdings, placement)) = holdings.zip(self.placements.get(&model)) else {
                handover.kept.insert(leaver);
                continue;
            };
            let is_elsewhere = |&id: &WorkerId| self.members.machine_of(id) != self.members.machine_of(leaver);
            for name in holdings.files_of(dataset) {
                let place = placement.units.get(&name.block.into()).copied();
                let Some(place) = place.or((name.block == Dataset::MANIFEST).then(Default::default)) else {
                    handover.kept.insert(leaver);
                    handover.strangers.insert(leaver);
                    continue;
                };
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
        holdings.newest.is_none_or(are_all_accounted_for) && self.handovers().all(|it| !it.kept.contains(&worker))
    }

    /// Why a drain will never end by itself.
    pub(super) fn obstacle_to_leaving(&self, worker: WorkerId) -> Option<String> {
        let has_strange_blocks = self.handovers().any(|handover| handover.strangers.contains(&worker));
        has_strange_blocks.then(|| {
            format!(
                "it cannot be drained, since it holds blocks that are not site {}'s; start it at the site where it got \
                 them, or delete their model",
                self.site
            )
        })
    }

    fn handovers(&self) -> impl Iterator<Item = &Handover> {
        self.curator.handovers().chain([&self.handover])
    }
}
