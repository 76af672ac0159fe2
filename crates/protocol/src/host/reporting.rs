//! What a host tells its lead: who it is, what it holds, its part of a snapshot, and on each heartbeat its progress.

use std::{sync::Arc, time::Duration};

use super::{Drain, Host, resident::Resident};
use crate::{
    Time, Vitals,
    notice::{Holdings, Notice, Profile, Pulse, Tallied},
    post::Post,
    worker::Holder,
};

const DISK_HALF_LIFE: Duration = Duration::from_secs(2);

impl Host {
    pub(super) fn report(&self, now: Time, beat: bool, lead: Holder, post: &mut Post) {
        post.tell(lead.worker, Notice::Holdings(Holdings { term: lead.term, ..self.holdings.clone() }));
        post.tell(lead.worker, Notice::Profile(Arc::new(self.profile(now, lead, post))));
        if let Some(tallied) = self.tallied() {
            post.tell(lead.worker, Notice::Tallied(Arc::new(tallied)));
        }
        if beat {
            post.tell(lead.worker, Notice::Pulse(self.pulse(now)));
        }
    }

    fn profile(&self, now: Time, lead: Holder, post: &Post) -> Profile {
        let failure = self.residents.values().find_map(|resident| resident.failure.clone());
        Profile {
            term: lead.term,
            machine: self.machine.clone(),
            api: self.api.clone(),
            speed: self.speed,
            room: self.room.clone(),
            draining: self.drain != Drain::No,
            trouble: self.shelf.trouble(now),
            failure: failure.filter(|(run, _)| *run == self.effort.run).map(|(_, why)| why),
            detours: post.detours(now),
            run: self.briefing.work.run,
            units: self.residents.values().map(|resident| (resident.id, resident.duty.tenure)).collect(),
        }
    }

    fn pulse(&self, now: Time) -> Pulse {
        let mut progress = self.effort;
        self.residents.values().for_each(|resident| progress.include(&resident.progress));
        progress.sweep_s = self.sweep().as_secs_f64();
        let running = self.residents.values().filter(|_| self.briefing.work.run.is_some());
        let upper_units = running.clone().filter(|resident| resident.id.block().is_none());
        let upper_units = upper_units.filter(|it| it.is_under_way(progress.run)).map(|it| it.id).collect();
        let blocks = running.filter_map(|resident| resident.view(now, progress.run)).collect();
        let waits = |resident: &Resident| self.shelf.is_loading() || !resident.has_begun(progress.run);
        let needs_its_disk = self.is_busy() && self.residents.values().any(waits);
        let (steps, (vitals, at), disk_lately_s) = (self.steps, self.vitals, self.disk_lately_s(now));
        Pulse {
            progress,
            steps,
            at,
            vitals,
            stake_s: self.stake(now).as_secs_f64(),
            disk_lately_s,
            needs_its_disk,
            upper_units,
            blocks,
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

    /// The first level of the reduction: the sum over this worker's blocks, once it has them all.
    fn tallied(&self) -> Option<Tallied> {
        let snapshot = self.briefing.work.snapshot?.number;
        let mut sum = Tallied::new(snapshot);
        for resident in self.residents.values().filter(|resident| resident.id.block().is_some()) {
            let cut = resident.cut.as_ref().filter(|cut| cut.snapshot == snapshot)?;
            let (tally, islands) = cut.tally.as_ref()?;
            sum.merge(tally, islands).expect("a worker hosts each block once");
        }
        (!sum.tally.frozen().is_empty()).then_some(sum)
    }
}
