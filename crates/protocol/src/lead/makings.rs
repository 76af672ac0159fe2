//! Having each of the site's blocks of a [making](crate::making) made, and telling the coordinator once all are.
//!
//! A block is made at its home, unless that lacks its rows. If that dies, is set aside or fails at it, another worker makes it, and the copies are then
//! moved to where they are needed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_model::BlockId;

use super::{Lead, placement::Place, plan::Plan};
use crate::{
    CommissionId, MakingId, MakingOutcome, Refusal, WorkerId,
    notice::{BlocksToMake, CommissionState, MakingOrder, Notice, Orders},
    post::Post,
};

impl Lead {
    pub(super) fn direct_makings(&mut self, orders: &Orders, post: &mut Post, plan: &mut Plan) {
        self.made.retain(|id, _| orders.makings.contains_key(id));
        for (&id, order) in orders.makings.iter() {
            if self.made.contains_key(&id) {
                continue;
            }
            match self.choose_makers(id, order, post) {
                Err(refusal) => _ = self.made.insert(id, Err(refusal)),
                Ok(makers) => {
                    for (maker, blocks) in makers {
                        post.library.recipes.get(&id).cloned().into_iter().for_each(|recipe| {
                            post.tell(maker, Notice::Recipe { making: id, recipe });
                        });
                        plan.of(maker).makings.insert(id, BlocksToMake { datasets: order.datasets.clone(), blocks });
                    }
                }
            }
        }
    }

    /// Who is to make the blocks that are neither made nor in good hands, and with which mirrors.
    #[expect(clippy::type_complexity, reason = "it is the briefings' own")]
    fn choose_makers(
        &self,
        id: MakingId,
        order: &MakingOrder,
        post: &Post,
    ) -> Result<BTreeMap<WorkerId, Vec<(BlockId, Option<WorkerId>)>>, Refusal> {
        let (mut taken, mut failures, mut makers) =
            (BTreeSet::<BlockId>::new(), BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for (worker, state) in self.commissions(id, post) {
            match state {
                CommissionState::Made(made) => taken.extend(made.hashes.keys()),
                CommissionState::Failed(refusal) => _ = failures.insert(worker, refusal),
                CommissionState::UnderWay(_) if self.members.aside.contains_key(&worker) => {}
                CommissionState::UnderWay(blocks) => taken.extend(blocks.iter()),
            }
        }
        let Some(places) = self.places_to_make(order) else { return Ok(makers) };
        let keepers = places.clone().flat_map(|(_, place)| [place.home, place.mirror]).flatten();
        let stand_ins = Vec::from_iter(BTreeSet::from_iter(keepers.filter(|worker| !failures.contains_key(worker))));
        for (block, place) in places.filter(|(block, _)| !taken.contains(block)) {
            let keepers = self.keepers_with_rows(order, block, place).unwrap_or([place.home, place.mirror]);
            let own = keepers.into_iter().flatten().filter(|it| !failures.contains_key(it));
            let stand_in = || Some(stand_ins[block.index().checked_rem(stand_ins.len())?]);
            let Some(maker) = own.clone().next().or_else(stand_in) else {
                let homeless = || Refusal::OutOfReach(format!("no worker at {} can take block {block}", self.site));
                let worst = failures.values().max_by_key(|it| matches!(it, Refusal::Storage(_)));
                return Err(worst.map_or_else(homeless, |&it| it.clone()));
            };
            makers.entry(maker).or_default().push((block, own.clone().find(|&mirror| mirror != maker)));
        }
        Ok(makers)
    }

    /// Who stands in for a home that has yet to be sent the block's rows. It would have to fetch them first, and they are
    /// some twenty times as long as a forcing. The host comes first, since it waits for what is made.
    fn keepers_with_rows(&self, order: &MakingOrder, block: BlockId, place: &Place) -> Option<[Option<WorkerId>; 2]> {
        let rows = self.planned.as_ref()?.models.get(&order.model)?.rows;
        let holders = self.census.versions(rows, block).iter().map(|&(_, holder)| holder);
        if order.datasets.contains(&rows) || holders.clone().any(|holder| Some(holder) == place.home) {
            return None;
        }
        let casts = self.casts.values().filter(|cast| cast.work.run.model == order.model);
        let host = casts.filter_map(|cast| cast.host_of(block.into())).next();
        let mut well = Vec::from_iter(holders.filter(|&holder| self.members.well_profile(holder).is_some()));
        well.sort_by_key(|&holder| (Some(holder) != host, Some(holder) != place.mirror));
        let first = *well.first()?;
        let is_apart = |&other: &WorkerId| self.members.machine_of(other) != self.members.machine_of(first);
        Some([Some(first), well.into_iter().chain(place.home).chain(place.mirror).find(is_apart)])
    }

    /// This does not wait for a plan, since a job's acknowledgement waits for it.
    pub(super) fn report_makings(&mut self, coordinator: WorkerId, post: &mut Post) {
        let Some(orders) = self.planned.clone().filter(|orders| !orders.makings.is_empty()) else { return };
        for (&id, order) in orders.makings.iter() {
            if !self.made.contains_key(&id) {
                let outcome = self.outcome_of(id, order, post);
                self.made.extend(outcome.map(|outcome| (id, outcome)));
            }
        }
        if !self.made.is_empty() {
            post.tell(coordinator, Notice::SiteMade(Arc::new(self.made.clone())));
        }
    }

    fn outcome_of(&self, id: MakingId, order: &MakingOrder, post: &Post) -> Option<MakingOutcome> {
        let mut all = Vec::new();
        for (_, state) in self.commissions(id, post) {
            match state {
                CommissionState::Made(made) => all.push(made.clone()),
                CommissionState::Failed(refusal) if !refusal.may_be_of_one_worker() => {
                    return Some(Err(refusal.clone()));
                }
                _ => {}
            }
        }
        let mut wanted = self.places_to_make(order)?.map(|(block, _)| block);
        if wanted.clone().nth(all.iter().map(|made| made.hashes.len()).sum()).is_some() {
            return None;
        }
        let made = BTreeSet::from_iter(all.iter().flat_map(|made| made.hashes.keys().copied()));
        wanted.all(|block| made.contains(&block)).then_some(Ok(all))
    }

    /// Those of the workers that are alive.
    fn commissions<'a>(
        &'a self,
        id: MakingId,
        post: &'a Post,
    ) -> impl Iterator<Item = (WorkerId, &'a CommissionState)> {
        let told = self.members.alive.keys().filter_map(|&it| Some((it, post.heard(it)?.commissions.as_ref()?)));
        told.flat_map(move |(worker, all)| {
            all.range(CommissionId(id, 0)..=CommissionId(id, u32::MAX)).map(move |(_, state)| (worker, state))
        })
    }

    fn places_to_make<'a>(
        &'a self,
        order: &'a MakingOrder,
    ) -> Option<impl Iterator<Item = (BlockId, &'a Place)> + Clone> {
        let units = self.placements.get(&order.model)?.units.iter();
        let blocks = units.filter_map(|(unit, place)| Some((unit.block()?, place)));
        Some(blocks.filter(|(block, _)| order.blocks.as_ref().is_none_or(|wanted| wanted.contains(block))))
    }
}
