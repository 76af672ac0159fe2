//! Keeping each model's placement in step with the orders and the members.
//!
//! This says only where each unit should be. When it may go there is for [directing](super::directing) to say.

use std::{cmp::Reverse, sync::Arc};

use freewheel_iteration::{Method, UnitId};
use freewheel_model::Layout;

use super::{
    Lead,
    cast::Cast,
    census::Census,
    members::Members,
    placement::{Candidate, Placement},
};
use crate::{
    DatasetId, TrackId, WorkerId,
    notice::{Orders, Profile, Work},
    post::Post,
    room::FreeMemory,
};

impl Lead {
    pub(super) fn place(&mut self, orders: &Orders, post: &Post) {
        self.placements.retain(|model, _| orders.models.contains_key(model));
        let former = Vec::from_iter(
            self.casts
                .extract_if(.., |track, cast| {
                    let run = orders.tracks.get(track).map(|order| order.work.run);
                    !run.is_some_and(|run| run.setup == cast.work.run.setup && orders.models.contains_key(&run.model))
                })
                .map(|(_, cast)| cast),
        );
        let is_under_way =
            |work: &Work| self.casts.values().any(|cast| cast.work.running && cast.work.run.run == work.run.run);
        if orders.works().any(|work| work.running && !is_under_way(work)) {
            self.members.guests.let_newcomers_in();
        }
        let (mut placed, slow) = (Vec::new(), self.members.slow_hosts());
        for (&model, order) in &orders.models {
            let Some(layout) = post.library.layouts.get(&model) else { continue };
            let mut works = Vec::from_iter(orders.works().filter(|it| it.run.model == model && !it.run.is_vacant));
            // The first of them has the say in where the model's data goes.
            works.sort_by_key(|work| Reverse(work.running));
            let method = works.first().map_or_else(|| Method::ladder(layout)[0], |work| work.run.method);
            if self.placements.get(&model).is_none_or(|placement| placement.method != method) {
                // An edited model shares most of its blobs with the one that it came from, so it starts where that is.
                let is_cut_alike = |other| post.library.layouts.get(other).is_some_and(|it| it.is_cut_like(layout));
                let former = self.placements.get(&model).or_else(|| {
                    self.placements.iter().find_map(|(other, placement)| is_cut_alike(other).then_some(placement))
                });
                let placement = Placement::new(layout, &self.site, method, former);
                self.placements.insert(model, placement);
            }
            works.iter().for_each(|work| self.cast(**work, layout));

            if self.members.has_guests() {
                self.place_data(model, order.rows, !works.is_empty(), post.me());
                for track in works.iter().map(|work| work.run.track) {
                    self.lend(orders, track, &placed, &former, post.me());
                    placed.push(track);
                }
                continue;
            }
            let (candidates, holders) = (candidates(&self.members, post.me()), holders(&self.census, order.rows));
            let first = works.first().map(|work| work.run.track);
            let rooms = self.memory_left_for(orders, first, &placed);
            let standbys = first.map(|track| self.standbys_of(&self.casts[&track])).unwrap_or_default();
            let placement = self.placements.get_mut(&model).expect("it has just been placed");
            placement.fall_back_on(&standbys, &candidates);
            placement.settle(&candidates, holders);
            let is_wanted =
                first.is_some() || orders.models.last_key_value().is_some_and(|(&newest, _)| newest == model);
            let is_doubted = |worker| self.quarantine.is_doubted(worker);
            // The paces that are seen in a job overrule the speeds that were measured when idle.
            let is_paced = self.lateness.stragglers.is_empty() && works.iter().any(|it| self.relief.has_acted_in(it));
            if is_wanted && !is_paced && placement.even_out(&self.lateness.stragglers, is_doubted, &candidates, holders)
            {
                placement.settle(&candidates, holders);
            }
            if placement.respect_memory(
                rooms,
                &candidates,
                &slow,
                |unit| self.casts.get(&first?)?.host_of(unit),
                holders,
            ) {
                placement.settle(&candidates, holders);
            }
            for track in works.iter().map(|work| work.run.track) {
                let mut own = self.placements[&model].clone();
                if Some(track) != first {
                    let cast = &self.casts[&track];
                    own = cast.placement.clone();
                    own.follow(&self.placements[&model]);
                    own.settle(&candidates, holders);
                    if own.respect_memory(
                        self.memory_left_for(orders, Some(track), &placed),
                        &candidates,
                        &slow,
                        |unit| cast.host_of(unit),
                        holders,
                    ) {
                        own.settle(&candidates, holders);
                    }
                }
                self.casts.get_mut(&track).expect("it has just been cast").placement = own;
                placed.push(track);
            }
        }
    }

    /// Brings a track's cast up to date with its work, or begins one.
    fn cast(&mut self, work: Work, layout: &Arc<Layout>) {
        if let Some(cast) = self.casts.get_mut(&work.run.track) {
            cast.work = work;
            return;
        }
        let of_the_model = self.placements.get_mut(&work.run.model).expect("the run's model is placed");
        let placement = match of_the_model.method == work.run.method {
            true => of_the_model.clone(),
            false => Placement::new(layout, &self.site, work.run.method, Some(of_the_model)),
        };
        let cast = Cast::adopt(self.term, work, layout.clone(), placement, &self.members);
        if !self.members.has_guests() {
            of_the_model.follow(&cast.placement);
        }
        self.casts.insert(work.run.track, cast);
        self.setups_adopted += 1;
    }

    /// A model with no track has only its data placed, and is taken to have the workers to itself.
    ///
    /// The tracks that have been `placed` in this plan have no hosts yet for their new units, whose room is taken all the same.
    pub(super) fn memory_left_for(&self, orders: &Orders, track: Option<TrackId>, placed: &[TrackId]) -> FreeMemory {
        let mix = orders.workloads().filter(|_| track.is_some()).collect();
        let mut free = self.free_memory(&mix, |other| track.is_some_and(|track| track != other));
        let arrivals = placed.iter().filter(|_| track.is_some()).flat_map(|other| self.casts[other].arrivals());
        arrivals.for_each(|(home, bytes)| free.charge(home, bytes));
        free
    }
}

pub(super) fn holders(census: &Census, rows: DatasetId) -> impl Fn(UnitId) -> Vec<WorkerId> + Copy {
    move |unit| {
        let copies = unit.block().map(|block| census.versions(rows, block));
        copies.into_iter().flatten().map(|&(_, holder)| holder).collect()
    }
}

pub(super) fn candidates<'a>(members: &'a Members, lead: WorkerId) -> Vec<Candidate<'a>> {
    // How much of one thread's time the lead has for units and copies: with a few workers most, and with hundreds none.
    let hosts = members.alive.len() + members.guests.alive.len();
    let spare = 0.8 / (1.0 + (hosts as f64 / 50.0).powi(2));
    // Its other threads wait for the lock while it plans and relays, and share their cores with its traffic.
    let unhindered = 1.0 - 0.025 * hosts.saturating_sub(4).min(15) as f64;
    let candidate = |(id, profile): (WorkerId, &'a Profile)| {
        let threads = f64::from(profile.threads.get());
        let speed = profile.speed * if id == lead { (threads - 1.0) * unhindered + spare } else { threads };
        Candidate {
            id,
            machine: &profile.machine,
            rack: &profile.rack,
            speed,
            threads,
            can_store: profile.trouble.is_none(),
            is_lead: id == lead,
        }
    };
    let is_fit = |id| !members.aside.contains_key(&id) && !members.guests.newcomers.contains(&id);
    members.usable_hosts().filter(|&(id, _)| is_fit(id)).map(candidate).collect()
}
