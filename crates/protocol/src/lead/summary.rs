//! The second level of the reduction: one site's tallies, pulses and state, summed for the coordinator.

use std::{collections::BTreeSet, sync::Arc};

use freewheel_model::{BlockId, Hash};

use super::{Lead, cast::Cast, members::Members};
use crate::{
    DatasetId, SnapshotNumber, Time, WorkerId,
    defect::Defects,
    notice::{Notice, Profile, Progress, SiteState, Storage, Tallied},
    post::Post,
};

impl Cast {
    /// Returns whether some snapshot has just been summed.
    fn reduce(&mut self, members: &Members, post: &Post) -> bool {
        let steps = self.calling.march.iter().flat_map(|it| &it.steps).filter(|step| step.run <= self.calling.called);
        let mut snapshots = Vec::from_iter(steps.map(|it| it.snapshot).chain(self.work.snapshot.map(|it| it.number)));
        self.tallied.retain(|tallied| snapshots.contains(&tallied.snapshot));
        snapshots.retain(|&snapshot| self.tallied.iter().all(|tallied| tallied.snapshot != snapshot));
        let sums = Vec::from_iter(snapshots.into_iter().filter_map(|snapshot| self.sum(snapshot, members, post)));
        let has_new = !sums.is_empty();
        self.tallied.extend(sums);
        has_new
    }

    /// `None` until the present host of every block has sent a tally.
    fn sum(&self, snapshot: SnapshotNumber, members: &Members, post: &Post) -> Option<Tallied> {
        let tally_of = |&worker: &WorkerId| {
            let tallied = post.heard(worker)?.tallied.as_ref()?.iter().find(|tallied| tallied.snapshot == snapshot)?;
            Some((worker, tallied))
        };
        let tallies: Vec<_> = members.hosts().map(|(id, _)| id).filter_map(tally_of).collect();
        let blocks = self.parts.keys().filter(|unit| unit.block().is_some()).count();
        if tallies.iter().map(|(_, tallied)| tallied.tally.frozen().len()).sum::<usize>() < blocks.max(1) {
            return None;
        }
        let mut sum = Tallied::new(snapshot);
        for (worker, tallied) in tallies {
            let hosts = |&block: &BlockId| self.host_of(block.into()) == Some(worker);
            if tallied.tally.frozen().keys().all(hosts) {
                sum.merge(tallied).expect("a block has one host");
            }
        }
        (sum.tally.frozen().len() == blocks).then_some(sum)
    }
}

impl Lead {
    /// Returns whether some snapshot has just been summed.
    pub(super) fn reduce(&mut self, post: &Post) -> bool {
        self.casts.values_mut().map(|cast| cast.reduce(&self.members, post)).filter(|&is_new| is_new).count() > 0
    }

    fn tallies(&self) -> impl Iterator<Item = &Tallied> {
        self.casts.values().flat_map(|cast| &cast.tallied)
    }

    /// Which values count as this block's, if the dataset is a snapshot that has been tallied.
    pub(super) fn frozen_hash(&self, dataset: DatasetId, block: BlockId) -> Option<Hash> {
        self.tallies().find_map(|tallied| match dataset {
            _ if dataset == tallied.snapshot.into() => tallied.tally.frozen().get(&block).copied(),
            _ if dataset == tallied.snapshot.sums() => tallied.sums.get(&block).map(|&(_, hash)| hash),
            _ => None,
        })
    }

    pub(super) fn report_state(&self, now: Time, coordinator: WorkerId, post: &mut Post) {
        let troubled = |(worker, profile): (WorkerId, &Profile)| {
            Some(format!("machine {}: {}", profile.machine, self.trouble_of(now, worker, profile)?))
        };
        let short_of_copies = self.storage.short_of_copies + u32::from(self.is_short_of_replicas(now));
        let state = SiteState {
            term: self.term,
            workers: self.members.usable().count() as u32,
            machines: self.members.usable().map(|(_, profile)| &profile.machine).collect::<BTreeSet<_>>().len() as u32,
            speed: self.members.usable_hosts().map(|(_, profile)| profile.whole_speed()).sum(),
            threads: self.members.usable_hosts().map(|(_, profile)| u32::from(profile.threads.get())).sum(),
            runs: self.highest_runs.clone(),
            upsets: self.upsets,
            latest_upset: self.latest_upset.clone(),
            silent_sites: self.silent_sites.clone(),
            trouble: self.members.fit().find_map(troubled),
            defects: Defects::sum(self.members.usable_hosts().map(|(_, profile)| &profile.defects))
                .trimmed(|culprit| self.planned.as_ref().is_some_and(|orders| orders.have_work_for(culprit))),
            awaited: self.lasting_waits(now),
            tallied: self.tallies().cloned().collect(),
            storage: Storage { short_of_copies, ..self.storage.clone() },
            room: self.room.clone(),
        };
        post.tell(coordinator, Notice::SiteState(Arc::new(state)));
    }

    pub(super) fn report_progress(&self, coordinator: WorkerId, post: &mut Post) {
        let sum = |cast: &Cast| {
            let run = cast.work.run.run;
            let mut progress = Progress { snapshot_link_s: post.snapshot_link_s(), ..Progress::of(run) };
            let pulses = self.members.hosts().filter_map(|(&worker, _)| post.heard(worker)?.pulse.as_ref()?.of(run));
            pulses.for_each(|pulse| progress.include(&pulse.progress));
            progress
        };
        let sums = self.casts.values().filter(|cast| cast.work.running).map(sum).collect();
        post.tell(coordinator, Notice::SitePulse(sums));
    }
}
