//! Making a plan: from the coordinator's orders and what the workers hold, to a briefing for each of them.

use std::{collections::BTreeSet, sync::Arc};

use super::{Lead, cast::Cast, census::Census, copies::LoneRack, deputies::Deputies, plan::Plan};
use crate::{
    DatasetId, Time, Workload,
    notice::{Briefing, Notice, Orders, RunOrder, Scope, SiteRoutes, Warm},
    post::Post,
    worker::Directory,
};

impl Lead {
    pub(super) fn plan(&mut self, now: Time, directory: &Directory, post: &mut Post) {
        let Some(orders) = self.orders(directory, post).filter(|_| self.mustering.is_empty()) else { return };
        self.lone_rack = LoneRack::of(&self.members);
        self.look_at_archive(now, &orders, directory, post);
        let review = self.curator.review.clone();
        let scope = Scope::new(&orders.live, &review);
        self.census = Census::take(&self.members.alive, &scope, post, |copy| self.spares.is_giving_way(copy));
        self.caches = Census::take(&self.members.guests.alive, &scope, post, |_| false);
        self.place(&orders, post);

        let cuts =
            self.members.alive.iter().flat_map(|(&id, it)| it.profile.detours.iter().map(move |&peer| (id, peer)));
        let mut plan = Plan::new(now, std::mem::take(&mut self.requests), cuts.collect());
        self.direct(&orders, post, &mut plan);
        self.lately_lost = None;
        if orders.works().any(|work| work.running) {
            self.casts.values().flat_map(Cast::memory).for_each(|(host, bytes)| plan.of(host).load_bytes += bytes);
        }
        self.warm(&orders, &mut plan);
        self.planned = Some(orders.clone());
        self.reduce(post);
        self.direct_makings(&orders, post, &mut plan);
        self.storage = self.repair(now, &orders, post, &mut plan);
        self.storage.lost = self.lost_blocks(post);
        self.note_leavers(now);
        self.handover = self.hand_over_working_set(&orders, post, &mut plan);
        self.tend_archive(now, &orders, post, &mut plan);
        self.tend_spares(now, &orders, directory, post, &mut plan);
        self.plan_warm_standbys(&orders, post, &mut plan);
        self.requests = std::mem::take(&mut plan.requests);
        self.note_who_has_only_a_vote(&orders, post);

        self.room = self.site_room();

        self.spread_layouts_and_routes(post, &mut plan);
        for (&worker, member) in self.members.hosts() {
            orders.works().for_each(|&work| _ = plan.assignment(worker, work));
            let own = plan.briefings.remove(&worker).unwrap_or_default();
            let may_leave = own.tracks.values().all(|assignment| assignment.duties.is_empty())
                && self.has_handed_over(worker, &orders, post);
            let released = post.holdings_of(worker).filter(|_| may_leave).map(|holdings| holdings.arrivals);
            let (incarnation, live) = (member.incarnation, orders.live.clone());
            let (term, review) = (self.term, review.clone());
            let mut briefing =
                Briefing { term, incarnation, live, review, released, sites: orders.sites.clone(), ..own };
            if self.members.is_guest(worker) {
                // It has no part in the archive.
                briefing.review = Default::default();
            }
            post.tell(worker, Notice::Briefing(Arc::new(briefing)));
        }
    }

    fn spread_layouts_and_routes(&mut self, post: &mut Post, plan: &mut Plan) {
        let tracks = self.casts.iter().map(|(&track, cast)| (track, cast.routes())).collect();
        if self.routes.tracks != tracks {
            self.routes = Arc::new(SiteRoutes { edition: (self.term, self.routes.edition.1 + 1), tracks });
        }
        let layouts = Vec::from_iter(self.placements.keys().filter_map(|&model| post.library.notice_of(model)));
        let deputies = Deputies::among(&self.members, post.me());
        for (&worker, _) in self.members.hosts() {
            if worker != post.me() && !self.members.is_guest(worker) && !deputies.leave_out(worker) {
                deputies.of(worker).for_each(|deputy| plan.of(deputy).hearers.push(worker));
                continue;
            }
            layouts.iter().for_each(|layout| post.tell(worker, layout.clone()));
            post.tell(worker, Notice::Routes(self.routes.clone()));
        }
    }

    /// The coordinator's orders, or else the last that it could follow.
    pub(super) fn orders(&self, directory: &Directory, post: &Post) -> Option<Arc<Orders>> {
        let can_follow = |orders: &&Arc<Orders>| {
            let has_layout =
                |run: RunOrder| post.library.layouts.contains_key(&run.model) || orders.live.omits(run.model.0);
            // Orders overtake manifests. Without this one, blocks would start as if there were no guess.
            let is_on_its_way = |guess: &DatasetId| {
                orders.datasets.get(guess).is_some_and(|it| it.pinned) && !post.library.manifests.contains_key(guess)
            };
            let is_known = |run: RunOrder| {
                has_layout(run) && !run.guess.iter().any(is_on_its_way) && self.guess_out_of_view(run, post).is_none()
            };
            let keeps_up =
                |run: &RunOrder| orders.tracks.get(&run.track).is_some_and(|it| it.work.run.rank() >= run.rank());
            self.highest_runs.values().all(keeps_up) && orders.works().all(|work| is_known(work.run))
        };
        directory.orders(post).filter(can_follow).or(self.planned.as_ref()).cloned()
    }

    /// A model that was loaded after the latest job is likely to be the next one's, so it stays in memory.
    fn warm(&self, orders: &Orders, plan: &mut Plan) {
        let newest = orders.models.last_key_value();
        let next = newest.filter(|(model, _)| orders.works().all(|work| work.run.job.0 < model.0));
        let Some(((&model, &datasets), placement)) = next.and_then(|next| Some((next, self.placements.get(next.0)?)))
        else {
            return;
        };
        // Its rows come on top of the set-ups that are kept from the latest jobs.
        let mix = orders.workloads().chain([Workload { model, method: None }]).collect();
        let (mut needs, mut free) = (placement.memory_by_home(), self.free_memory(&mix, |_| true));
        needs.retain(|&home, need| free.claim(home, *need));
        for (host, bytes) in self.casts.values().flat_map(Cast::memory) {
            needs.entry(host).and_modify(|need| *need = need.saturating_add(bytes));
        }
        let homes = placement.units.iter().filter_map(|(unit, place)| Some((unit.block()?, place.home?)));
        for (block, home) in homes.filter(|(_, home)| needs.contains_key(home)) {
            plan.of(home).warm.get_or_insert(Warm { model, datasets, blocks: BTreeSet::new() }).blocks.insert(block);
        }
        needs.into_iter().for_each(|(home, need)| plan.of(home).load_bytes = need);
    }
}
