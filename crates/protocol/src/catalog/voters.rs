//! The *voters*: a few workers' disks, named in the catalog, a majority of which stands behind every answer.
//!
//! The store alone cannot be believed, since it may have been put back to an earlier state. A disk syncs only a
//! [`Lineage`](crate::Lineage) that extends its own. A client is told of a version only once a majority has synced it, and
//! is answered only once a majority, asked after the request came, knows of no later one. Any two majorities share a disk,
//! so no answer lacks what an earlier one told. journal/one-majority.md has the argument.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};

use super::{json, keys};
use crate::{Registration, WorkerId, Writes};

/// The most that one site has. Nine then outlive any site of three and one more machine.
const PER_SITE: usize = 3;

/// Drawn at random, and kept in the same file as the disk's lineage. So a disk that has lost that has lost its vote too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VoterId(pub u64);

/// Where the nearest member of the store runs. Where one site or one machine must have a majority, it is that with a
/// member, on which the cluster depends anyway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StoreDistance {
    OnItsMachine,
    AtItsSite,
    #[default]
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voter {
    pub id: VoterId,
    /// The worker that last had the disk.
    pub worker: WorkerId,
    pub site: String,
    pub machine: String,
    /// Empty if it has none, or its worker has yet to tell its lead.
    pub rack: String,
    pub store_distance: StoreDistance,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Voters {
    /// None, in a store that cannot be put back, such as that of an embedded worker. Nothing is then waited for.
    pub current: Vec<Voter>,
    /// While the voters are being changed, a majority of these is needed too, as in Raft's joint consensus.
    pub former: Vec<Voter>,
    /// The version that wrote this. Another change begins only once that is confirmed.
    pub since: u64,
}

/// How strong a disk's claim to be a voter is, the strongest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claim {
    WellVoter,
    Well,
    /// It is down, sick or draining.
    UnwellVoter,
    Unwell,
}

impl Voters {
    /// For a cluster that has none: one that is being founded or upgraded, or restored with a loss.
    pub fn first_among<'a>(workers: impl IntoIterator<Item = &'a Registration>) -> Self {
        let candidates = workers.into_iter().filter_map(|worker| Some((Claim::Well, worker.as_voter()?)));
        Self { current: choose(candidates.collect()), ..Self::default() }
    }

    /// For a cluster that is being upgraded, whose store may be an old copy, and may have been upgraded before.
    ///
    /// Every such upgrade begins as a change from the same voters, which the `roster` alone decides. So a second one needs a disk
    /// that has synced a version of the first. `waiting` gives the worker that has come in the place of one on the roster.
    /// If too few of those voters have one, the error has the machines of the rest.
    pub fn after_an_upgrade<'a>(
        self,
        roster: &[Registration],
        waiting: impl Fn(WorkerId) -> Option<&'a Registration>,
        version: u64,
    ) -> Result<Self, Vec<String>> {
        let by_name = |(at, worker): (u64, &Registration)| {
            let plain =
                Registration { voter_ids: vec![VoterId(at)], store_distance: Default::default(), ..worker.clone() };
            Some((Claim::Well, plain.as_voter()?))
        };
        let (mut former, mut missing) = (choose((0..).zip(roster).filter_map(by_name).collect()), Vec::new());
        for voter in &mut former {
            match waiting(voter.worker).and_then(Registration::as_voter) {
                Some(present) => *voter = present,
                None => missing.push(voter.machine.clone()),
            }
        }
        if 2 * missing.len() > former.len() {
            return Err(missing);
        }
        former.sort_by_key(|voter| voter.id);
        Ok(if former == self.current { self } else { Self { former, since: version + 1, ..self } })
    }

    /// Names those of a new cluster. They are put on the roster too, since one that is not there counts as forgotten.
    pub fn founding(workers: &[Registration]) -> Writes {
        let voters = Self::first_among(workers);
        let enrolled = workers.iter().filter(|worker| voters.include(&worker.voter_ids));
        enrolled.map(|worker| (keys::worker(worker.id), Some(json(worker)))).chain(voters.writes()).collect()
    }

    pub fn writes(&self) -> Writes {
        vec![(keys::VOTERS.into(), Some(json(self)))]
    }

    pub fn all(&self) -> impl Iterator<Item = &Voter> {
        self.current.iter().chain(&self.former)
    }

    /// Whether a disk with these ids has a vote.
    pub fn include(&self, ids: &[VoterId]) -> bool {
        self.all().any(|voter| ids.contains(&voter.id))
    }

    /// Each set of which a majority is needed.
    pub(crate) fn sets(&self) -> impl Iterator<Item = &[Voter]> {
        [&self.current[..], &self.former].into_iter().filter(|set| !set.is_empty())
    }

    pub fn have_a_majority(&self, counts: impl Fn(&Voter) -> bool) -> bool {
        self.sets().all(|set| 2 * set.iter().filter(|it| counts(it)).count() > set.len())
    }

    /// The highest number that a majority has reached.
    pub(crate) fn reached_by_most(&self, number: impl Fn(&Voter) -> u64) -> u64 {
        let median = |set: &[Voter]| {
            let mut numbers = Vec::from_iter(set.iter().map(&number));
            numbers.sort_unstable();
            numbers[(set.len() - 1) / 2]
        };
        self.sets().map(median).min().unwrap_or(u64::MAX)
    }
}

impl Registration {
    fn as_voter(&self) -> Option<Voter> {
        let Self { id: worker, site, machine, store_distance, .. } = self.clone();
        Some(Voter { id: *self.voter_ids.first()?, worker, site, machine, rack: String::new(), store_distance })
    }
}

/// An odd number, on different machines and as far as can be in different racks. No site has a majority, unless it is the only one, or of two the nearer to the store.
pub(crate) fn choose(mut candidates: Vec<(Claim, Voter)>) -> Vec<Voter> {
    let is_unwell = |claim: Claim| claim >= Claim::UnwellVoter;
    candidates.sort_by_cached_key(|(claim, it)| (is_unwell(*claim), it.store_distance, *claim, it.machine.clone()));
    let mut racks = BTreeSet::new();
    candidates.sort_by_cached_key(|(claim, it)| (is_unwell(*claim), !racks.insert((it.site.clone(), it.rack.clone()))));
    let (mut sites, mut ids) = (BTreeMap::<_, Vec<(Claim, Voter)>>::new(), BTreeSet::new());
    for (claim, voter) in candidates {
        let site = sites.entry(voter.site.clone()).or_default();
        if site.len() < PER_SITE && site.iter().all(|(_, other)| other.machine != voter.machine) && ids.insert(voter.id)
        {
            site.push((claim, voter));
        }
    }
    let has_the_store = |site: &[(Claim, Voter)]| site.iter().any(|it| it.1.store_distance < StoreDistance::Unknown);
    let mut sites = Vec::from_iter(sites.into_values().map(|site| (has_the_store(&site), site)));
    loop {
        sites.retain(|(_, site)| !site.is_empty());
        let (count, total) = (sites.len(), sites.iter().map(|(_, site)| site.len()).sum::<usize>());
        let has_any_the_store = sites.iter().any(|&(has_the_store, _)| has_the_store);
        // Which of two sites may be lost must not depend on a machine that is restarting.
        let goes_by_name = matches!(&sites[..], [(one, _), (other, _)] if one == other);
        // Of equals the last by name gives way, so that well machines always have the same shares.
        let surplus = |(has_the_store, site): &&mut (bool, Vec<(Claim, Voter)>)| {
            let is_ailing = !goes_by_name && site.last().is_some_and(|&(claim, _)| is_unwell(claim));
            (site.len(), is_ailing, Reverse(*has_the_store))
        };
        let Some((has_the_store, largest)) = sites.iter_mut().max_by_key(surplus) else { break };
        let may_have_most = count == 1 || (count == 2 && (*has_the_store || !has_any_the_store));
        if total % 2 == 1 && (may_have_most || 2 * largest.len() < total) {
            break;
        }
        largest.pop();
    }
    let mut voters = Vec::from_iter(sites.into_iter().flat_map(|(_, site)| site).map(|(_, voter)| voter));
    voters.sort_by_key(|voter| voter.id);
    voters
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many each site gets, given its machines and the site that has the store.
    fn shares(machines: &[u64], store_at: usize) -> Vec<usize> {
        let candidate = |site: usize, machine: u64| Voter {
            id: VoterId(100 * site as u64 + machine),
            worker: WorkerId::at(([10; 4], 1).into()),
            site: site.to_string(),
            machine: machine.to_string(),
            rack: String::new(),
            store_distance: if site == store_at { StoreDistance::AtItsSite } else { StoreDistance::Unknown },
        };
        let all = machines.iter().enumerate().flat_map(|(site, &count)| (0..count).map(move |it| candidate(site, it)));
        let voters = choose(all.map(|voter| (Claim::Well, voter)).collect());
        (0..machines.len()).map(|site| voters.iter().filter(|it| it.site == site.to_string()).count()).collect()
    }

    #[test]
    fn their_number_is_odd_and_only_the_stores_site_may_have_most() {
        assert_eq!(shares(&[2], 0), [1]);
        assert_eq!(shares(&[18], 0), [3]);
        assert_eq!(shares(&[18, 18], 1), [2, 3]);
        assert_eq!(shares(&[2, 18], 0), [2, 1]);
        assert_eq!(shares(&[18, 1, 1], 0), [1, 1, 1]);
        assert_eq!(shares(&[2, 2, 2], 2), [2, 1, 2]);
        assert_eq!(shares(&[18, 18, 18], 0), [3, 3, 3]);
    }
}
