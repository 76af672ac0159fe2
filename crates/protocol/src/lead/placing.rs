//! Keeping each model's placement in step with the orders and the members.
//!
//! This says only where each unit should be. When it may go there is for the [cast](super::cast) to say.

use freewheel_iteration::{Method, UnitId};

use super::{
    Lead,
    census::Census,
    members::Members,
    placement::{Candidate, Placement},
};
use crate::{
    DatasetId, WorkerId,
    notice::{Orders, Profile},
    post::Post,
};

impl Lead {
    pub(super) fn place(&mut self, orders: &Orders, post: &Post) {
        self.placements.retain(|model, _| orders.models.contains_key(model));
        self.stage.take_if(|(model, _)| !orders.models.contains_key(model));
        let mut rooms = self.memory_shares();
        rooms.retain(|worker, _| {
            self.members.usable_profile(*worker).is_some() && !self.members.aside.contains_key(worker)
        });
        for (&model, order) in &orders.models {
            let Some(layout) = post.library.layouts.get(&model) else { continue };
            let run = orders.work.run.filter(|run| run.model == model);
            let method = run.map_or_else(|| Method::ladder(layout)[0], |run| run.method);
            if self.placements.get(&model).is_none_or(|placement| placement.method != method) {
                // An edited model shares most of its blobs with the one that it came from, so it starts where that is.
                let is_cut_alike = |other| post.library.layouts.get(other).is_some_and(|it| it.is_cut_like(layout));
                let former = self.placements.get(&model).or_else(|| {
                    self.placements.iter().find_map(|(other, placement)| is_cut_alike(other).then_some(placement))
                });
                let placement = Placement::new(layout, &self.site, method, former);
                self.placements.insert(model, placement);
            }
            if let Some(run) = run.filter(|run| run.setup != self.cast.setup) {
                self.stage = Some((model, layout.clone()));
                self.adopt(run);
            }
            let (candidates, holders) = (candidates(&self.members, post.me()), holders(&self.census, order.rows));
            let placement = self.placements.get_mut(&model).expect("it has just been placed");
            placement.settle(&candidates, holders);
            let is_wanted = run.is_some() || orders.models.last_key_value().is_some_and(|(&newest, _)| newest == model);
            if is_wanted && placement.even_out(&self.lateness.stragglers, &candidates, holders) {
                placement.settle(&candidates, holders);
            }
            let host_of = |unit| run.and(self.cast.parts.get(&unit)?.host);
            if placement.respect_memory(&rooms, host_of, holders) {
                placement.settle(&candidates, holders);
            }
        }
    }
}

fn holders(census: &Census, rows: DatasetId) -> impl Fn(UnitId) -> Vec<WorkerId> + Copy {
    move |unit| {
        let copies = unit.block().map(|block| census.versions(rows, block));
        copies.into_iter().flatten().map(|&(_, holder)| holder).collect()
    }
}

pub(super) fn candidates<'a>(members: &'a Members, lead: WorkerId) -> Vec<Candidate<'a>> {
    // How much of its time the lead has for units and copies: with a few workers most, and with hundreds none.
    let spare = 0.8 / (1.0 + (members.alive.len() as f64 / 50.0).powi(2));
    let candidate = |(id, profile): (WorkerId, &'a Profile)| {
        let speed = if id == lead { spare * profile.speed } else { profile.speed };
        Candidate { id, machine: &profile.machine, speed, can_store: profile.trouble.is_none() }
    };
    members.fit().map(candidate).collect()
}
