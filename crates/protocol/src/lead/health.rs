//! Reading the members' pulses: who is [late](super::lateness), and so who is [set aside](super::quarantine).

use std::collections::BTreeMap;

use super::{
    Lead,
    cast::Cast,
    lateness::{SLACK, Sighting, median_over_machines},
    placement::{Candidate, Placement},
    placing::candidates,
    quarantine::Ailment,
};
use crate::{
    Time, WorkerId,
    notice::{Profile, Pulse},
    post::Post,
};

/// A disk has stalled when it has kept an operation waiting this many times as long as the others' lately have...
const DISK_SLACK: f64 = 4.0;
/// ...and for longer than a sound one hesitates.
const LEAST_STALL_S: f64 = 0.4;
/// A large site's idle members pulse seldom. So when all begin to store, the first to say so are not the slowest.
const STALL_PER_MEMBER_S: f64 = 0.008;
/// Units that are under way need no disk, and others store their snapshots. But those pile up behind one that hangs.
const LONGEST_STALL_S: f64 = 6.0;
/// A disk that has hung for this long may never be read again, so its copies no longer count. It has stalled whatever
/// the others do.
const HUNG_FOR_GOOD_S: f64 = 20.0;
/// After a restart all the blocks may land on the first workers to come back. When about half of a site's speed stands
/// idle, that is no mere unevenness, and less of it is put up with.
const HALF_IDLE: f64 = 0.4;
const SLACK_WHILE_HALF_IDLE: f64 = 1.5;
/// A slow worker gains this factor on its residual in the time that a move would take.
const NEARLY_DONE: f64 = 30.0;
/// At the start of a run a host has yet to time its work. But tens of millions of rows take seconds to take over.
const TAKEOVER_S_A_ROW: f64 = 80e-9;

impl Lead {
    /// Returns whether something may have to be moved or copied.
    pub(super) fn examine(&mut self, now: Time, post: &Post) -> bool {
        let pulse_of = |(worker, profile)| Some((worker, profile, post.heard(worker)?.pulse.as_ref()?));
        let pulses: Vec<_> = self.members.usable_hosts().filter_map(pulse_of).collect();
        // The members' disks have far more to do than the guests', and so are not judged by those.
        let members = &pulses[..pulses.partition_point(|it| !self.members.is_guest(it.0))];
        let (sightings, mut ailments) = (self.sightings(&pulses, post.me()), sick_disks(members));
        if self.members.has_guests() {
            ailments.extend(sick_disks(&pulses).into_iter().filter(|it| self.members.is_guest(it.0)));
        }
        let some_are_stranded = self.members.aside.keys().any(|&worker| self.is_stranded(worker, post));
        // Leavers too, or they would be asked for the very copies that they are waiting for.
        let disk_wait_s = |worker| Some(post.heard(worker)?.pulse.as_ref()?.vitals.disk_wait_s);
        let hung = self.members.alive.keys().copied().filter(|&it| disk_wait_s(it) > Some(HUNG_FOR_GOOD_S)).collect();
        let former_hung_disks = std::mem::replace(&mut self.members.hung, hung);

        let former_stragglers = std::mem::take(&mut self.lateness.stragglers);
        self.lateness.reckon(self.foremost().map(|cast| cast.work.run.job).unwrap_or_default(), &sightings);
        ailments.extend(self.lateness.ailments());
        ailments.into_iter().for_each(|(worker, ailment)| self.quarantine.note(now, worker, ailment));
        let has_news =
            !self.lateness.stragglers.is_subset(&former_stragglers) || self.members.hung != former_hung_disks;
        self.set_aside(now) || some_are_stranded || has_news
    }

    /// A lead that crawls may be deposed before it has managed to say so, and would then keep its units for a while longer.
    pub fn distrust(&mut self, now: Time, former_lead: WorkerId) {
        self.quarantine.note(now, former_lead, Ailment::Unresponsive);
    }

    /// Returns whether that has changed.
    pub(super) fn set_aside(&mut self, now: Time) -> bool {
        let machines = self.members.usable().map(|(worker, profile)| (worker, profile.machine.as_str())).collect();
        let mut aside = self.quarantine.choose(now, machines, self.copies);
        let guests = self.members.guests.alive.iter().map(|(&guest, it)| (guest, it.profile.machine.as_str()));
        aside.extend(self.quarantine.choose(now, guests.collect(), 0));
        for (worker, ailment) in aside.iter().filter(|(worker, it)| self.members.aside.get(worker) != Some(it)) {
            tracing::warn!("set worker {worker} aside, since {ailment}");
        }
        std::mem::replace(&mut self.members.aside, aside) != self.members.aside
    }

    /// What keeps a worker from storing data.
    pub(super) fn trouble_of(&self, now: Time, worker: WorkerId, profile: &Profile) -> Option<String> {
        let stall = self.quarantine.has(now, worker, Ailment::StalledDisk).then(|| Ailment::StalledDisk.to_string());
        profile.trouble.clone().or(stall)
    }

    /// Whether a worker is set aside, with units that cannot get on there.
    pub(super) fn is_stranded(&self, worker: WorkerId, post: &Post) -> bool {
        let hosts_any = |profile: &Profile| profile.tracks.values().any(|hosting| !hosting.units.is_empty());
        let has_units = || self.members.usable_host(worker).is_some_and(hosts_any);
        let is_stuck = |pulse: &Pulse| pulse.needs_its_disk || pulse.vitals.disk_wait_s > LONGEST_STALL_S;
        let pulse = || post.heard(worker)?.pulse.as_ref();
        self.members.aside.contains_key(&worker) && has_units() && pulse().is_none_or(is_stuck)
    }

    fn sightings(&self, pulses: &[(WorkerId, &Profile, &Pulse)], me: WorkerId) -> Vec<Sighting> {
        // Jobs on one fleet are spread alike, so the foremost stands for them all.
        let cast = self.foremost().filter(|cast| cast.work.running);
        let placement = cast.map(|cast| &cast.placement);
        let weigh = |profile: &Profile| cast.map_or(0.0, |it| it.placement.weight(profile.units(it.work.run.track)));
        let weights = BTreeMap::from_iter(pulses.iter().map(|&(worker, profile, _)| (worker, weigh(profile))));
        let fair_sweep = placement.map_or(1.0, |it| fair_sweep(it, &candidates(&self.members, me), &weights));
        let machines = BTreeMap::from_iter(pulses.iter().rev().map(|&(worker, it, _)| (&it.machine, worker)));
        let sight = |&(worker, profile, pulse): &(WorkerId, &Profile, &Pulse)| {
            let weight = weights[&worker];
            let is_near_the_end = cast.is_some_and(|Cast { work, .. }| {
                let progress = pulse.of(work.run.run).map(|it| it.progress).filter(|progress| progress.blocks > 0);
                let nearly_done = NEARLY_DONE.powi(2) * work.ample.residual_squared * weight;
                progress.is_some_and(|it| it.estimate_squared() <= nearly_done)
                    || work.snapshot.is_some_and(|it| it.keep)
            });
            Sighting {
                worker,
                machine: machines[&profile.machine],
                at: pulse.at,
                vitals: pulse.vitals,
                claimed_speed: profile.speed,
                overload: weight / profile.whole_speed() / fair_sweep,
                stake_s: (weight > 0.0).then_some(pulse.stake_s.max(TAKEOVER_S_A_ROW * weight)),
                is_near_the_end,
            }
        };
        pulses.iter().map(sight).collect()
    }
}

/// The length of a sweep against which overload is measured.
fn fair_sweep(placement: &Placement, candidates: &[Candidate], weights: &BTreeMap<WorkerId, f64>) -> f64 {
    let idle = candidates.iter().filter(|candidate| weights.get(&candidate.id).is_none_or(|&weight| weight == 0.0));
    let idle_speed: f64 = idle.map(|candidate| candidate.speed).sum();
    let is_half_idle = idle_speed > HALF_IDLE * candidates.iter().map(|candidate| candidate.speed).sum::<f64>();
    placement.even_sweep(candidates) * if is_half_idle { SLACK_WHILE_HALF_IDLE / SLACK } else { 1.0 }
}

fn sick_disks(pulses: &[(WorkerId, &Profile, &Pulse)]) -> Vec<(WorkerId, Ailment)> {
    let usual_s =
        median_over_machines(pulses.iter().map(|(_, profile, pulse)| (&profile.machine, pulse.disk_lately_s)));
    let least_s = (STALL_PER_MEMBER_S * pulses.len() as f64).clamp(LEAST_STALL_S, LONGEST_STALL_S);
    let allowed_s = (DISK_SLACK * usual_s.unwrap_or_default()).clamp(least_s, HUNG_FOR_GOOD_S);
    let diagnose = |&(worker, profile, pulse): &(WorkerId, &Profile, &Pulse)| {
        let has_stalled = pulse.vitals.disk_wait_s > allowed_s;
        let failure = profile.trouble.as_ref().map(|_| Ailment::FailingDisk);
        Some((worker, failure.or(has_stalled.then_some(Ailment::StalledDisk))?))
    };
    pulses.iter().filter_map(diagnose).collect()
}
