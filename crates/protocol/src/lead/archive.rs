//! Looking after the data of archived jobs, as far as the [curator](super::curator) has brought it into view.
//!
//! A lead has no manifest for such data. So it keeps two copies of whatever versions of a block there are, and leaves it
//! to the reader to pick the one with the right hash.

use std::collections::BTreeSet;

use freewheel_model::BlockId;

use super::{
    Lead,
    curator::{Flaws, Roll, Standing},
    members::Member,
    placement::Placement,
    plan::{Plan, ROUTINE_COPY},
};
use crate::{
    Dataset, DatasetId, Time, WorkerId,
    notice::{Orders, Review, RunOrder, numbered},
    post::Post,
    worker::Directory,
};

/// A window has at least this many blocks, and else a quarter as many as the rest of the census has copies.
const LEAST_WINDOW: usize = 1024;

impl Lead {
    /// Decides what the workers are to be asked about. This comes before the census, which takes in their answers.
    pub(super) fn look_at_archive(&mut self, now: Time, orders: &Orders, directory: &Directory, post: &Post) {
        let heard = directory.coordinator.and_then(|holder| post.heard(holder.worker));
        let next_works = heard.iter().flat_map(|heard| &heard.orders).flat_map(|orders| orders.works());
        for guess in Vec::from_iter(next_works.filter_map(|work| self.guess_out_of_view(work.run, post))) {
            self.curator.want(now, guess);
        }
        orders.refiling.keys().for_each(|&dataset| _ = self.curator.want(now, dataset));
        let told = heard.and_then(|heard| heard.archive.as_ref());
        // A list that is ahead of the orders would have a blob deleted which they then have stored again.
        if let Some(archive) = told.filter(|it| it.edition.0 == orders.term && it.edition <= orders.archive_edition) {
            self.curator.handle_archive(archive);
        }
        let roll = self.members.alive.iter().filter_map(|(&id, member)| {
            let (incarnation, surprises) = (post.incarnation_of(id)?, post.holdings_of(id)?.surprises);
            let (is_leaving, is_keeper) = (member.profile.draining, self.members.keeper_profile(id).is_some());
            Some((id, Standing { incarnation, surprises, is_leaving, is_keeper }))
        });
        if let Some(has_lost_none) = self.curator.handle_roll(now, roll.collect::<Roll>()) {
            self.spares.handle_turnover(now, has_lost_none);
        }
        let blocks_of = |model| self.placements.get(&model).map_or(0, Placement::blocks);
        let is_at_ease = |member: &Member| !member.profile.draining && member.profile.trouble.is_none();
        let spares_jobs = orders.works().any(|work| work.running) && self.members.alive.values().all(is_at_ease);
        self.curator.aim(now, spares_jobs, LEAST_WINDOW.max(self.census.len() / 4), blocks_of);
    }

    /// Files manifests, and repairs the datasets in view. Both come after all other copies.
    pub(super) fn tend_archive(&mut self, now: Time, orders: &Orders, post: &Post, plan: &mut Plan) {
        for &dataset in &orders.filing {
            self.file_manifest(dataset, orders, post, plan);
        }
        for (&dataset, _) in orders.refiling.iter().filter(|(_, found)| found.is_none()) {
            self.storage.names.insert(dataset, self.census.of(dataset).iter().map(|copy| copy.0).collect());
        }
        let (mut repairs, mut has_seen_all) = (0, true);
        for (dataset, model) in self.curator.in_view() {
            let Some(placement) = self.placements.get(&model).filter(|_| self.have_all_told_of(dataset, post)) else {
                has_seen_all &= !self.curator.review.window.contains(&dataset.0);
                continue;
            };
            let mut flaws = Flaws::default();
            for block in placement.units.keys().filter_map(|unit| unit.block()).chain([Dataset::MANIFEST]) {
                let (short, asked) = self.replicate(dataset, block, placement, plan);
                (flaws.short_of_copies, repairs) = (flaws.short_of_copies + short, repairs + asked);
                if block != Dataset::MANIFEST && self.census.versions(dataset, block).is_empty() {
                    flaws.missing.push(block);
                    flaws.lost.extend(self.is_lost((dataset, block, None), post).then_some(block));
                }
            }
            if placement.blocks() > 0 && flaws.missing.is_empty() && self.care_of(dataset, orders).is_some() {
                flaws.lacks_its_manifest = self.refile_manifest(dataset, orders, plan);
            }
            repairs += self.hand_over(dataset, Some(model), orders, post, plan, &mut flaws.handover);
            self.curator.record(now, dataset, flaws);
        }
        for dataset in self.unclaimed_of_leavers(post) {
            let mut flaws = Flaws::default();
            repairs += self.hand_over(dataset, None, orders, post, plan, &mut flaws.handover);
            self.curator.record(now, dataset, flaws);
        }
        // A worker that died just before may not be suspected yet, so its standing word is not enough.
        let Review { opened_at, window, .. } = &*self.curator.review;
        let has_answered = |&id: &WorkerId| {
            post.holdings_of(id).is_some_and(|it| (&it.scope.review, &it.scope.window) == (opened_at, window))
                && post.has_answered_since(id, *opened_at)
        };
        if has_seen_all && self.members.alive.keys().all(has_answered) {
            self.plan_is_stale |= self.curator.finish(now, repairs);
        }
        self.curator.report(orders, &mut self.storage);
    }

    /// Those in the window, with any whose handover was unfinished when it was last seen.
    fn unclaimed_of_leavers(&self, post: &Post) -> BTreeSet<DatasetId> {
        let review = &self.curator.review;
        let files =
            self.leaving.keys().filter_map(|&id| post.holdings_of(id)).flat_map(|it| [&it.blobs, &it.unreadable]);
        let held = files.flat_map(|files| numbered(files, review.window.clone())).map(|name| name.dataset);
        held.chain(self.curator.flawed()).filter(|&dataset| review.is_unclaimed(dataset)).collect()
    }

    /// A new run's guess, if it comes from the archive and some worker has yet to say which blocks of it it has. The run
    /// must wait for that, or they would be taken for lost.
    pub(super) fn guess_out_of_view(&self, run: RunOrder, post: &Post) -> Option<DatasetId> {
        let followed = self.planned.as_ref()?.tracks.get(&run.track).map(|order| order.work.run.rank());
        let can_ask = followed < Some(run.rank()) && followed >= self.highest_runs.get(&run.track).map(RunOrder::rank);
        run.guess.filter(|&guess| can_ask && !self.have_all_told_of(guess, post))
    }

    /// Whether the census of this dataset is complete.
    pub(super) fn have_all_told_of(&self, dataset: DatasetId, post: &Post) -> bool {
        self.members.alive.keys().all(|&id| post.holdings_of(id).is_some_and(|it| it.scope.covers(dataset)))
    }

    /// The store's manifest outlasts any worker. So it counts as filed only once it is on as many machines and racks as its
    /// blocks may be, or archiving would take back what a result was said to survive.
    fn file_manifest(&mut self, dataset: DatasetId, orders: &Orders, post: &Post, plan: &mut Plan) -> Option<()> {
        let placement = self.placements.get(&orders.datasets.get(&dataset)?.model).filter(|it| it.blocks() > 0)?;
        let copies = self.census.versions(dataset, Dataset::MANIFEST);
        let machines = if orders.cares.contains_key(&dataset) { self.most_copies } else { self.copies };
        // It is small enough to need no reserve.
        let clerks = self.disks(0).complete(BlockId(dataset.0 as u32), copies.iter().map(|copy| copy.1), machines);
        for &clerk in &clerks {
            plan.of(clerk).filings.push((dataset, post.library.manifests.get(&dataset)?.clone()));
        }
        // Where too few disks are well, the second copy must go to one that is not.
        if clerks.is_empty() && !copies.is_empty() && self.replicate(dataset, Dataset::MANIFEST, placement, plan).0 == 0
        {
            self.storage.filed.insert(dataset);
        }
        Some(())
    }

    /// Returns whether no copy of it can be read. The coordinator then finds it again.
    fn refile_manifest(&self, dataset: DatasetId, orders: &Orders, plan: &mut Plan) -> bool {
        let copies = self.census.versions(dataset, Dataset::MANIFEST);
        let is_lacking = copies.iter().all(|(_, holder)| self.members.hung.contains(holder));
        if is_lacking && let Some(Some(manifest)) = orders.refiling.get(&dataset) {
            for clerk in self.disks(0).complete(BlockId(dataset.0 as u32), std::iter::empty(), self.most_copies) {
                plan.of(clerk).filings.push((dataset, manifest.clone()));
            }
        }
        is_lacking
    }

    /// How many versions of a block are short of copies, and for how many of them another could be asked for.
    fn replicate(&self, dataset: DatasetId, block: BlockId, placement: &Placement, plan: &mut Plan) -> (u32, u32) {
        let place = placement.units.get(&block.into()).copied().unwrap_or_default();
        let (mut short, mut asked) = (0, 0);
        for copies in self.census.versions(dataset, block).chunk_by(|one, other| one.0 == other.0) {
            let name = copies[0].0;
            if !self.are_enough(self.census.holders(name)) {
                short += 1;
                let takers = self.takers_of(name, &place, &self.takers());
                plan.copy(name, &self.sources(name), &takers, ROUTINE_COPY);
                asked += u32::from(!takers.is_empty());
            }
        }
        (short, asked)
    }
}
