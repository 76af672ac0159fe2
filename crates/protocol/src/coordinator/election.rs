//! Keeping the [voters](Voters) on disks that are well, as machines fail, join and leave.
//!
//! A change takes two versions: the first needs a majority of the old voters and of the new, and the second is written only
//! once that is confirmed. So it cannot be made when most of the old are gone. Only an operator can end that wait, by
//! forgetting them, and so accepts that the store may lack what only they knew.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use super::Coordinator;
use crate::{
    Claim, Outcome, Registration, Time, Transaction, TransactionId, Voter, VoterId, Voters, choose, keys,
    notice::{Count, Replicator, RosterCount},
    worker::Outputs,
};

/// While no majority is there, the roster is read this often, to see whether the rest have been forgotten.
const BETWEEN_READS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Election {
    /// The voters, and whether each was there at the latest count.
    pub attendance: Vec<(Voter, bool)>,
    next_read: Option<Time>,
    reading: Option<(TransactionId, Arc<Voters>)>,
    forgotten: BTreeSet<VoterId>,
}

impl Election {
    pub fn handle_outcome(&mut self, id: TransactionId, read: Option<&Outcome>) {
        let Some(((_, voters), read)) = self.reading.take_if(|(reading, _)| *reading == id).zip(read) else { return };
        let entries = read.entries.iter().filter(|entry| entry.key.starts_with(keys::WORKERS));
        let Ok(roster) = entries.map(|it| serde_json::from_slice(&it.value)).collect::<Result<Vec<Registration>, _>>()
        else {
            return;
        };
        // A worker that has another disk now may only have failed to mount the voter's.
        let may_return = |voter: &Voter| {
            let may_have_it = |it: &Registration| {
                it.voter_ids.contains(&voter.id) || (it.id == voter.worker && !it.folder.are_former_ones_forgotten)
            };
            roster.iter().any(may_have_it) || read.entries.iter().any(|it| it.key == keys::returning(voter.worker))
        };
        self.forgotten = voters.all().filter(|voter| !may_return(voter)).map(|voter| voter.id).collect();
    }
}

impl Coordinator {
    /// Returns whether it has just replaced voters that an operator has forgotten.
    pub(super) fn tend_voters(
        &mut self,
        now: Time,
        count: &Count,
        roster: Option<&RosterCount>,
        out: &mut Outputs,
    ) -> bool {
        let voters = self.ledger.agreed.voters.clone();
        let leaving = voters.former.iter().filter(|old| voters.current.iter().all(|new| new.id != old.id));
        let all = voters.current.iter().chain(leaving);
        self.election.attendance = all.map(|voter| (voter.clone(), count.find(voter).is_some())).collect();
        if !self.ledger.can_be_edited() || self.ledger.wanted.voters != voters {
            return false;
        }
        if !count.is_accepted() {
            return self.replace_forgotten_voters(now, &voters, count, out);
        }
        (self.election.next_read, self.election.forgotten) = Default::default();
        if count.confirmed() < voters.since {
            return false;
        }
        if !voters.former.is_empty() {
            self.name_voters(voters.current.clone(), Vec::new());
            return false;
        }
        let next = successors(&voters.current, count, roster);
        let has_caught_up = |voter: &Voter| count.synced(voter) >= voters.since.max(1);
        if next.iter().map(|it| it.id).eq(voters.current.iter().map(|it| it.id)) {
            // Only an address or a name may have changed.
            if next != voters.current {
                self.name_voters(next, Vec::new());
            }
        } else if 2 * next.iter().filter(|it| has_caught_up(it)).count() > next.len() {
            self.name_voters(next, voters.current.clone());
        }
        false
    }

    /// If no majority can ever come, and most of those that remain have.
    fn replace_forgotten_voters(&mut self, now: Time, voters: &Arc<Voters>, count: &Count, out: &mut Outputs) -> bool {
        let election = &mut self.election;
        if now >= *election.next_read.get_or_insert(now + BETWEEN_READS) && election.reading.is_none() {
            let read = Transaction { reads: keys::ROSTER.map(String::from).into(), ..Transaction::default() };
            election.reading = Some((out.transact(|_| read), voters.clone()));
            election.next_read = Some(now + BETWEEN_READS);
        }
        let remains = |voter: &Voter| !election.forgotten.contains(&voter.id) || count.find(voter).is_some();
        let [current, former] =
            [&voters.current, &voters.former].map(|set| set.iter().filter(|it| remains(it)).cloned().collect());
        let remaining = Voters { current, former, since: 0 };
        if voters.have_a_majority(remains) || !remaining.have_a_majority(|voter| count.ballot(voter).is_some()) {
            return false;
        }
        let present = count.replicators().filter_map(|(site, it)| candidate(site, it, &remaining));
        let next = choose(present.filter(|(_, voter)| count.ballot(voter).is_some()).collect());
        if next.is_empty() {
            return false;
        }
        tracing::warn!("most of the voters have been forgotten, so the cluster goes on from what etcd has");
        self.name_voters(next, Vec::new());
        true
    }

    fn name_voters(&mut self, current: Vec<Voter>, former: Vec<Voter>) {
        if former.is_empty() {
            tracing::info!("the voters are {}", Vec::from_iter(current.iter().map(|it| &*it.machine)).join(", "));
        }
        let since = self.ledger.wanted.version() + 1;
        self.ledger.edit().voters = Arc::new(Voters { current, former, since });
    }
}

/// The voters that there should be. One that is down keeps its vote until a machine of its site can take it.
fn successors(current: &[Voter], count: &Count, roster: Option<&RosterCount>) -> Vec<Voter> {
    let voters = Voters { current: current.to_vec(), ..Voters::default() };
    let staying = count.replicators().filter(|(_, it)| !it.is_leaving);
    let mut candidates = Vec::from_iter(staying.filter_map(|(site, it)| candidate(site, it, &voters)));
    let mut machines = BTreeSet::from_iter(count.replicators().map(|(site, it)| (site, &it.machine)));
    for absent in current.iter().filter(|voter| count.find(voter).is_none()) {
        machines.insert((&absent.site, &absent.machine));
        let seen = machines.iter().filter(|(site, _)| *site == absent.site).count() as u32;
        // A site that has no more machines on the roster than those seen already has forgotten this one.
        if roster.is_none_or(|roster| seen <= roster.machines.get(&absent.site).copied().unwrap_or(0)) {
            candidates.push((Claim::UnwellVoter, absent.clone()));
        }
    }
    let next = choose(candidates.clone());
    // A lone voter is not moved for a passing sickness: until the change was confirmed, both would be needed.
    match (current, &next[..]) {
        ([only], [other]) if only.store_distance <= other.store_distance => {
            candidates.into_iter().find(|(_, it)| it.id == only.id).map_or(next, |(_, it)| vec![it])
        }
        _ => next,
    }
}

fn candidate(site: &str, replicator: &Replicator, voters: &Voters) -> Option<(Claim, Voter)> {
    let Replicator { worker, machine, rack, ids, store_distance, is_well, .. } = replicator;
    let vote = ids.iter().find(|&&id| voters.include(&[id]));
    let claim = match (is_well, vote) {
        (true, Some(_)) => Claim::WellVoter,
        (true, None) => Claim::Well,
        (false, Some(_)) => Claim::UnwellVoter,
        (false, None) => Claim::Unwell,
    };
    let (id, site, machine) = (*vote.or(ids.first())?, site.to_owned(), machine.clone());
    Some((claim, Voter { id, worker: *worker, site, machine, rack: rack.clone(), store_distance: *store_distance }))
}
