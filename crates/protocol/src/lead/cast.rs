//! Who runs each unit of one track's set-up right now.
//!
//! Any choice of one version of each block is a valid vector, so a unit is given to a successor on mere suspicion. If
//! its former host lives on, the successor's later tenure makes its letters the ones that count.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_iteration::UnitId;
use freewheel_model::Layout;

use super::{Lead, march::Calling, members::Members, placement::Placement};
use crate::{
    RunId, Term, Time, WorkerId,
    notice::{Routes, Tallied, Tenure, Work},
    post::Post,
};

pub(super) struct Cast {
    /// As of the latest plan.
    pub work: Work,
    pub layout: Arc<Layout>,
    /// Its blocks are at home where its model's are, unless there is no memory for them there, or the site has guests.
    pub placement: Placement,
    /// If it has ever been [lent](super::lending), how many parties of guests had come by the last time.
    pub lent_to: Option<u64>,
    /// Guests have come with most of the speed, and some units have yet to go to them.
    pub is_in_upheaval: bool,
    pub parts: BTreeMap<UnitId, Part>,
    /// The units that have a [hot standby](super::standbys) at their home, as of the latest plan.
    pub hot: BTreeMap<UnitId, WorkerId>,
    /// The sum over the site's blocks, for each snapshot under way that has one.
    pub tallied: Vec<Tallied>,
    pub calling: Calling,
    /// What the job is waiting for, and since when.
    pub awaited: Option<(String, Time)>,
    term: Term,
    tenures: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Part {
    pub host: Option<WorkerId>,
    pub tenure: Tenure,
    /// The latest run in which it had a host, and the one that its present host joined late.
    pub hosted_in: RunId,
    pub late_in: Option<RunId>,
}

impl Cast {
    /// Starts on a new set-up. Units that are running already, under an earlier lead, stay where they are.
    pub fn adopt(term: Term, work: Work, layout: Arc<Layout>, placement: Placement, members: &Members) -> Self {
        let parts = BTreeMap::new();
        let mut cast = Self {
            work,
            layout,
            placement,
            lent_to: None,
            is_in_upheaval: false,
            parts,
            hot: BTreeMap::new(),
            tallied: Vec::new(),
            calling: Calling::default(),
            awaited: None,
            term,
            tenures: 0,
        };
        let mut claims = Vec::new();
        for (&worker, member) in members.hosts().filter(|(id, _)| !members.is_unfit_to_host(**id)) {
            let hosting = member.profile.tracks.get(&work.run.track).filter(|it| it.run.setup == work.run.setup);
            claims.extend(hosting.iter().flat_map(|it| &it.units).map(|&(unit, tenure)| (tenure, unit, worker)));
        }
        claims.sort();
        claims.into_iter().for_each(|(_, unit, worker)| cast.settle(unit, worker, false));
        cast
    }

    pub fn lose(&mut self, worker: WorkerId) {
        for part in self.parts.values_mut() {
            part.host.take_if(|host| *host == worker);
        }
    }

    pub fn host_of(&self, unit: UnitId) -> Option<WorkerId> {
        self.parts.get(&unit)?.host
    }

    pub fn has_no_room_without(&self, worker: WorkerId) -> bool {
        self.placement.units.iter().any(|(&unit, place)| place.is_cramped && self.host_of(unit) == Some(worker))
    }

    pub fn site_of(&self, unit: UnitId) -> Option<&str> {
        let roles = &self.placement.roles;
        let role = roles[roles.binary_search_by_key(&unit, |role| role.unit).ok()?];
        Some(&self.layout.sites[usize::from(role.site)])
    }

    pub fn routes(&self) -> Routes {
        Routes::new(self.work.run.setup, self.parts.iter().filter_map(|(&unit, part)| Some((unit, part.host?))))
    }

    /// The host of each unit that has one, and the memory that the unit takes there.
    pub fn memory(&self) -> impl Iterator<Item = (WorkerId, u64)> {
        self.placement.units.iter().filter_map(|(&unit, place)| Some((self.host_of(unit)?, place.bytes)))
    }

    /// The home of each unit that is about to start there, and the memory that it will take.
    pub fn arrivals(&self) -> impl Iterator<Item = (WorkerId, u64)> {
        let waiting = self.placement.units.iter().filter(|(unit, _)| self.host_of(**unit).is_none());
        waiting.filter_map(|(_, place)| Some((if place.is_cramped { place.refuge } else { place.home }?, place.bytes)))
    }

    pub fn assign(&mut self, unit: UnitId, host: WorkerId, late: bool) {
        self.tenures += 1;
        let (tenure, run) = (Tenure { term: self.term, count: self.tenures }, self.work.run.run);
        self.parts.insert(unit, Part { host: Some(host), tenure, hosted_in: run, late_in: late.then_some(run) });
    }

    /// Makes a worker that has a unit both its host and its home.
    fn settle(&mut self, unit: UnitId, worker: WorkerId, late: bool) {
        if let Some(place) = self.placement.units.get_mut(&unit) {
            place.home = Some(worker);
            self.assign(unit, worker, late);
        }
    }

    /// Returns how many units the worker has been given back.
    fn reinstate(&mut self, worker: WorkerId, post: &Post) -> usize {
        let run = self.work.run.run;
        let swept_by = |host| {
            let pulse = post.heard(host).and_then(|heard| heard.pulse.as_ref()?.of(run));
            let blocks = pulse.iter().flat_map(|pulse| &pulse.blocks).map(|view| UnitId::from(view.block));
            blocks.chain(pulse.iter().flat_map(|pulse| pulse.upper_units.iter().copied())).collect::<Vec<_>>()
        };
        let mut units = swept_by(worker);
        units.retain(|unit| self.host_of(*unit).is_some_and(|host| host != worker && !swept_by(host).contains(unit)));
        units.iter().for_each(|&unit| self.settle(unit, worker, true));
        units.len()
    }
}

impl Lead {
    /// A worker that was wrongly suspected still has its units. It gets back those whose successors have yet to sweep.
    pub(super) fn reinstate(&mut self, worker: WorkerId, post: &Post) -> Option<()> {
        let profile = self.members.usable_host(worker).filter(|_| !self.members.is_unfit_to_host(worker))?;
        let mut reinstated = 0;
        for (track, cast) in &mut self.casts {
            let is_current = profile.tracks.get(track).is_some_and(|hosting| hosting.run == cast.work.run);
            let count = if is_current { cast.reinstate(worker, post) } else { 0 };
            if let Some(placement) =
                self.placements.get_mut(&cast.work.run.model).filter(|_| count > 0 && !self.members.has_guests())
            {
                placement.follow(&cast.placement);
            }
            reinstated += count;
        }
        (reinstated > 0).then(|| self.upset(format!("gave {reinstated} units back to worker {worker}")))
    }
}
