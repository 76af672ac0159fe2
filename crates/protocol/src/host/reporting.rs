//! What a host tells its lead: who it is, what it holds, its part of a snapshot, and on each heartbeat its progress.

use std::{num::NonZero, sync::Arc, time::Duration};

use super::{Drain, Host, resident::Resident, troupe::Troupe};
use crate::{
    SnapshotNumber, Time, Vitals,
    notice::{Holdings, Hosting, Notice, Profile, Progress, Pulse, RunPulse, Tallied},
    post::Post,
    worker::Holder,
};

const DISK_HALF_LIFE: Duration = Duration::from_secs(2);

impl Host {
    pub(super) fn report(&self, now: Time, beat: bool, lead: Holder, post: &mut Post) {
        post.tell(lead.worker, Notice::Holdings(Holdings { term: lead.term, ..self.holdings.clone() }));
        let introduce = if self.is_guest { Notice::Guest } else { Notice::Profile };
        post.tell(lead.worker, introduce(Arc::new(self.profile(now, lead, post))));
        post.tell(lead.worker, Notice::Tallied(self.troupes.values().flat_map(Troupe::tallies).collect()));
        post.tell(lead.worker, Notice::Witnessed(self.shelf.witness()));
        post.tell(lead.worker, Notice::Recalled(self.dock.recalled.clone()));
        if !self.commissions.states.is_empty() {
            post.tell(lead.worker, Notice::Commissions(self.commissions.states.clone()));
        }
        if beat {
            post.tell(lead.worker, Notice::Pulse(self.pulse(now)));
        }
    }

    /// A time step may take less than a heartbeat, so this is told at once.
    pub(super) fn report_readiness(&mut self, now: Time, lead: Holder, post: &mut Post) {
        let before = std::mem::take(&mut self.ready);
        self.ready = self.ready_runs();
        let awaits_the_coordinator =
            |(track, run)| before.get(track) != Some(run) && self.troupes[track].march.is_none();
        if self.ready.iter().any(awaits_the_coordinator) {
            post.tell(lead.worker, Notice::Pulse(self.pulse(now)));
        }
        if !(before.is_empty() && self.ready.is_empty()) {
            post.tell(lead.worker, Notice::Ready(self.ready.clone()));
        }
    }

    fn profile(&self, now: Time, lead: Holder, post: &Post) -> Profile {
        Profile {
            term: lead.term,
            machine: self.machine.clone(),
            rack: self.rack.clone(),
            voter_ids: self.voter_ids.clone(),
            store_distance: self.store_distance,
            api: self.api.clone(),
            speed: self.speed,
            threads: u16::try_from(self.threads).ok().and_then(NonZero::new).unwrap_or(NonZero::<u16>::MIN),
            room: self.room(),
            shed: self.shed_setups(),
            draining: matches!(self.drain, Drain::Asked | Drain::Done),
            folder_replaced_at: self.folder_replaced_at,
            trouble: self.shelf.trouble(now),
            doubts_its_disk: self.shelf.doubts.are_of_the_whole_disk(),
            has_unreadable_blobs: !self.shelf.doubts.unreadable.is_empty(),
            unclaimed: self.shelf.unclaimed(),
            defects: self.defects.clone(),
            detours: post.detours(now),
            unreached: self.dock.unreached.keys().copied().collect(),
            tracks: self.troupes.iter().map(|(&track, troupe)| (track, troupe.hosting())).collect(),
        }
    }

    fn pulse(&self, now: Time) -> Pulse {
        let hosted = self.troupes.values().filter(|troupe| troupe.at_work().next().is_some());
        let waits = |troupe: &Troupe| {
            let waits = |resident: &Resident| self.shelf.is_loading() || !resident.has_begun(troupe.work.run.run);
            troupe.residents.values().any(waits)
        };
        let (steps, (vitals, at), disk_lately_s) = (self.steps, self.vitals, self.disk_lately_s(now));
        let run = |troupe: &Troupe| {
            let mut pulse = troupe.pulse(now);
            let tasks =
                self.computing.iter().filter(|it| it.track == Some(troupe.work.run.track) && !self.is_orphan(it));
            pulse.progress.longest_task_s = tasks.map(|it| (now - it.since).as_secs_f64()).fold(0.0, f64::max);
            pulse
        };
        Pulse {
            runs: hosted.map(run).collect(),
            steps,
            pace: self.pace,
            at,
            vitals,
            stake_s: self.stake(now).as_secs_f64(),
            disk_lately_s,
            needs_its_disk: self.running().any(waits),
        }
    }

    pub fn handle_vitals(&mut self, now: Time, vitals: Vitals) {
        self.vitals = (vitals, now);
        if vitals.disk_wait_s > self.disk_lately_s(now) {
            self.longest_disk_wait = (vitals.disk_wait_s, now);
        }
    }

    fn disk_lately_s(&self, now: Time) -> f64 {
        let (wait_s, when) = self.longest_disk_wait;
        wait_s * (-(now - when).div_duration_f64(DISK_HALF_LIFE)).exp2()
    }
}

impl Troupe {
    fn hosting(&self) -> Hosting {
        let units = self.residents.values().map(|resident| (resident.id, resident.duty.tenure)).collect();
        Hosting { run: self.ordered(), units, standbys: self.standbys.keys().copied().collect() }
    }

    pub(super) fn pulse(&self, now: Time) -> RunPulse {
        let (mut progress, residents) = (self.effort, self.residents.values());
        residents.clone().for_each(|resident| progress.include(&resident.progress));
        progress.sweep_s = self.sweep().as_secs_f64() * self.share.stretch();
        let upper_units = residents.clone().filter(|it| it.id.block().is_none() && it.is_under_way(progress.run));
        let unready = residents.clone().filter(|it| !it.is_set_up).filter_map(|it| it.id.block()).collect();
        let blocks = residents.filter_map(|resident| resident.view(now, progress.run)).collect();
        let residual = |it: &Resident| match it.has_done_its_part(self.work.ample) {
            true => (it.id, 0.0),
            false => (it.id, it.progress.residual_squared.sqrt() as f32),
        };
        let settled = self.standbys.values().filter(|it| it.is_under_way(progress.run)).map(residual).collect();
        let upper_units = upper_units.map(|it| it.id).collect();
        progress.is_abandoned |= self.ahead_of.is_some();
        RunPulse { progress: Progress { run: self.ordered().run, ..progress }, upper_units, unready, settled, blocks }
    }

    fn tallies(&self) -> impl Iterator<Item = Tallied> {
        let first = self.residents.values().find(|resident| resident.id.block().is_some());
        first.into_iter().flat_map(Resident::cuts).filter_map(|cut| self.tallied(cut.snapshot))
    }

    /// The first level of the reduction: the sum over this worker's blocks, once it has them all.
    fn tallied(&self, snapshot: SnapshotNumber) -> Option<Tallied> {
        let mut sum = self.keeps(snapshot).map(|_| Tallied::new(snapshot))?;
        for resident in self.residents.values().filter(|resident| resident.id.block().is_some()) {
            let cut = resident.cuts().find(|cut| cut.snapshot == snapshot)?;
            sum.merge(cut.tally.as_ref()?).expect("a worker hosts each block once");
        }
        Some(sum)
    }
}
