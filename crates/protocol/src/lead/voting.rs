//! A lead's part in the [ballots](crate::notice::Count): it calls rolls, passes on those of the other leads, and tells every
//! lead what its site's replicas have synced.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::Lead;
use crate::{
    Lineage, Time, WorkerId,
    notice::{Count, Electorate, Notice, Replicator, Roll, Rolls, SiteBallots},
    post::Post,
    worker::Directory,
};

/// A disk that has lately kept its worker waiting for so long is not well.
const SLOW_DISK_S: f64 = 1.0;
/// Nor is one whose replica has lacked a version for so long.
const OVERDUE: Duration = Duration::from_secs(2);

pub(super) struct Voting {
    /// The latest from any coordinator, so that reads go on while that seat is vacant.
    electorate: Option<Electorate>,
    roll: Roll,
    /// For each replica that is behind, a version that it lacks, and since when.
    lagging: BTreeMap<WorkerId, (u64, Time)>,
    /// As of the latest count: whether the latest change of voters is confirmed, and how far the best replica of a worker
    /// that stays goes, at any site.
    is_settled: bool,
    pub best_staying: Option<u64>,
}

impl Voting {
    pub fn new(now: Time, nonce: u64) -> Self {
        // A worker may lead again, and its rolls must then be higher than those of its earlier term.
        let roll = Roll { caller: nonce, number: now.as_nanos() as u64 };
        Self { electorate: None, roll, lagging: BTreeMap::new(), is_settled: false, best_staying: None }
    }
}

impl Lead {
    /// A ballot that answers it was cast after this call.
    pub fn call_roll(&mut self) -> Roll {
        self.voting.roll.number += 1;
        self.voting.roll
    }

    /// With the lineage that it is held against.
    pub fn count<'a>(
        &'a self,
        now: Time,
        directory: &Directory,
        post: &'a Post,
    ) -> Option<(Count<'a>, &'a Arc<Lineage>)> {
        let Electorate { lineage, voters, .. } = self.voting.electorate.as_ref()?;
        Some((Count::new(now, lineage, voters, directory, post), lineage))
    }

    pub(super) fn is_a_voter(&self, id: WorkerId) -> bool {
        let member = self.members.alive.get(&id).zip(self.voting.electorate.as_ref());
        member.is_some_and(|(member, electorate)| electorate.voters.include(&member.profile.voter_ids))
    }

    /// Whether the voters can do without a leaver. The last of a cluster that has no model may go with their votes.
    pub(super) fn can_spare_the_vote_of(&self, leaver: WorkerId) -> bool {
        let is_empty = self.planned.as_ref().is_some_and(|orders| orders.models.is_empty());
        (self.voting.is_settled && !self.is_a_voter(leaver)) || (is_empty && self.voting.best_staying.is_none())
    }

    pub(super) fn has_a_prompt_disk(&self, id: WorkerId, post: &Post) -> bool {
        let pulse = post.heard(id).and_then(|heard| heard.pulse.as_ref());
        !self.members.aside.contains_key(&id) && pulse.is_none_or(|pulse| pulse.disk_lately_s < SLOW_DISK_S)
    }

    pub(super) fn follow_electorate(&mut self, now: Time, directory: &Directory, post: &Post) {
        let told = directory.coordinator.and_then(|holder| {
            post.heard(holder.worker)?.electorate.as_ref().filter(|electorate| electorate.term >= holder.term)
        });
        self.voting.electorate = told.cloned().or(self.voting.electorate.take());
        let Some(Electorate { lineage, voters, .. }) = &self.voting.electorate else { return };
        if !self.leaving.is_empty() {
            let count = Count::new(now, lineage, voters, directory, post);
            let staying = count.replicators().filter(|(_, it)| it.is_well);
            self.voting.best_staying = staying.map(|(_, it)| it.replica.map_or(0, |it| it.version)).max();
            self.voting.is_settled = count.confirmed() >= voters.since;
        } else {
            // Until it has counted for a leaver, nobody can be spared.
            (self.voting.is_settled, self.voting.best_staying) = (false, Some(0));
        }
    }

    /// To be called after any roll of this poll has been.
    pub fn report_ballots(&mut self, now: Time, directory: &Directory, post: &mut Post) {
        let others = directory.leads.values().filter(|lead| lead.worker != post.me());
        let rolls = others.filter_map(|lead| Some(post.heard(lead.worker)?.site_ballots.as_ref()?.roll));
        let rolls = Rolls::new(rolls.chain([self.voting.roll]).map(|roll| (roll.caller, roll.number)).collect());
        let asked = |&id: &WorkerId| self.replicating.contains(&id) || self.is_a_voter(id);
        let asked = Vec::from_iter(self.members.alive.keys().copied().filter(asked));
        self.note_lagging_replicas(now, &asked, post);
        let replicator = |&worker: &WorkerId| {
            let (profile, heard) = (&self.members.alive[&worker].profile, post.heard(worker)?);
            let keeps_up = self.voting.lagging.get(&worker).is_none_or(|&(_, since)| now < since + OVERDUE)
                && heard.replicated.is_none_or(|replica| !replica.is_failing);
            Some(Replicator {
                worker,
                machine: profile.machine.clone(),
                rack: profile.rack.clone(),
                ids: profile.voter_ids.clone(),
                store_distance: profile.store_distance,
                ballot: heard.ballot.clone(),
                replica: heard.replicated,
                is_well: keeps_up && !profile.draining && self.has_a_prompt_disk(worker, post),
                is_leaving: profile.draining && self.leaving.get(&worker).is_some_and(|it| it.has_only_its_vote),
            })
        };
        let replicators = asked.iter().filter_map(replicator).collect();
        let report = Arc::new(SiteBallots { site: self.site.clone(), roll: self.voting.roll, replicators });
        asked.into_iter().for_each(|worker| post.tell(worker, Notice::Rolls(rolls.clone())));
        directory.leads.values().for_each(|lead| post.tell(lead.worker, Notice::SiteBallots(report.clone())));
    }

    fn note_lagging_replicas(&mut self, now: Time, workers: &[WorkerId], post: &Post) {
        let latest = self.catalog_version();
        let lag = |&id: &WorkerId| {
            let version = post.heard(id)?.replicated?.version;
            let known = self.voting.lagging.get(&id).copied().filter(|&(lacked, _)| version < lacked);
            Some((id, known.or((version < latest).then_some((latest, now)))?))
        };
        self.voting.lagging = workers.iter().filter_map(lag).collect();
    }
}
