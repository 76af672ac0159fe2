//! What a host tells its lead: who it is, what it holds, its part of a snapshot, and on each heartbeat its progress.

use std::sync::Arc;

use super::{Drain, Host};
use crate::{
    Time,
    notice::{Holdings, Notice, Profile, Pulse, Tallied},
    post::Post,
    worker::Holder,
};

impl Host {
    pub(super) fn report(&self, now: Time, beat: bool, lead: Holder, post: &mut Post) {
        post.tell(lead.worker, Notice::Holdings(Holdings { term: lead.term, blobs: self.shelf.on_disk().clone() }));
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
            draining: self.drain != Drain::No,
            trouble: self.shelf.trouble(now).or(failure.filter(|(run, _)| *run == self.effort.run).map(|(_, why)| why)),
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
        Pulse { progress, steps: self.steps, block_sweep_s: self.pace.block_sweep_s(), upper_units, blocks }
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
