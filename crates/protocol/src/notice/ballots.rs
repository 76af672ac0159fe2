//! Notices by which every lead learns what the [voters](Voters) have synced, and counts their majority for itself.
//!
//! ```text
//!   coordinator ── Electorate ──▶ lead ── Rolls ──▶ each worker that keeps a replica
//!          every lead ◀── SiteBallots ──    ◀── Ballot ──
//! ```
//!
//! A ballot stands until it is replaced, so it may be old. To learn what is true now, a lead calls a [`Roll`]. The other
//! leads pass that on, and each ballot repeats the latest rolls that its worker has heard.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::Replicated;
use crate::{
    Lineage, Mark, StoreDistance, Term, Time, Voter, VoterId, Voters, WorkerId, post::Post, worker::Directory,
};

/// The voters, and the version of the catalog that names them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Electorate {
    pub term: Term,
    pub lineage: Arc<Lineage>,
    pub voters: Arc<Voters>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Roll {
    /// The [nonce](crate::Config::nonce) of the worker that calls it. A store that was put back gives out terms again.
    pub caller: u64,
    pub number: u64,
}

/// The latest number of each caller.
pub(crate) type Rolls = Arc<BTreeMap<u64, u64>>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    /// The end of the worker's lineage.
    pub heard: Mark,
    /// How many of its confirmations are on the disk.
    pub synced: u64,
    /// The rolls that it answers, and how many confirmations were on the disk when they came.
    pub rolls: Rolls,
    pub synced_at_rolls: u64,
}

/// A living worker that is a voter, or keeps a replica and so could become one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Replicator {
    pub worker: WorkerId,
    pub machine: String,
    pub rack: String,
    pub ids: Arc<[VoterId]>,
    pub store_distance: StoreDistance,
    pub ballot: Option<Ballot>,
    pub replica: Option<Replicated>,
    /// It is here to stay, its disk is prompt, and its replica keeps up.
    pub is_well: bool,
    /// It is draining, and has handed over all but its vote.
    pub is_leaving: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteBallots {
    pub site: String,
    /// The latest that its lead has called.
    pub roll: Roll,
    pub replicators: Vec<Replicator>,
}

/// The ballots of the sites in reach, held against one version of the catalog.
pub(crate) struct Count<'a> {
    lineage: &'a Lineage,
    voters: &'a Voters,
    sites: Vec<&'a SiteBallots>,
}

impl<'a> Count<'a> {
    pub fn new(now: Time, lineage: &'a Lineage, voters: &'a Voters, directory: &Directory, post: &'a Post) -> Self {
        let in_reach = directory.leads.iter().filter(|(_, lead)| !post.is_silent(now, lead.worker, 1));
        // An address may have passed to the lead of another site.
        let sites = in_reach
            .filter_map(|(site, lead)| post.heard(lead.worker)?.site_ballots.as_deref().filter(|it| it.site == *site));
        Self { lineage, voters, sites: sites.collect() }
    }

    /// Each with its site.
    pub fn replicators(&self) -> impl Iterator<Item = (&'a str, &'a Replicator)> {
        self.sites.iter().flat_map(|site| site.replicators.iter().map(|it| (site.site.as_str(), it)))
    }

    pub fn find(&self, voter: &Voter) -> Option<&'a Replicator> {
        self.replicators().map(|(_, it)| it).find(|it| it.ids.contains(&voter.id))
    }

    /// None counts from a disk that has heard of a version which this lineage lacks.
    pub fn ballot(&self, voter: &Voter) -> Option<&'a Ballot> {
        self.find(voter)?.ballot.as_ref().filter(|ballot| self.lineage.has(ballot.heard))
    }

    /// Whether a majority knew of nothing beyond this version when it last spoke.
    pub fn is_accepted(&self) -> bool {
        self.voters.have_a_majority(|voter| self.ballot(voter).is_some())
    }

    /// The same, by the voters of one site alone. Never, if there are no voters to wait for.
    pub fn is_accepted_within(&self, site: &str) -> bool {
        let counts = |voter: &Voter| voter.site == site && self.ballot(voter).is_some();
        !self.voters.current.is_empty() && self.voters.have_a_majority(counts)
    }

    /// How far this voter's disk has both the lineage and the replica. A replica that cannot be written is not waited for,
    /// or disks that are all full could never be given room.
    pub fn synced(&self, voter: &Voter) -> u64 {
        let replica = self.find(voter).and_then(|it| it.replica).filter(|it| !it.is_failing);
        self.ballot(voter).map_or(0, |ballot| ballot.synced.min(replica.map_or(u64::MAX, |it| it.version)))
    }

    /// The latest version that a majority has synced.
    pub fn confirmed(&self) -> u64 {
        self.voters.reached_by_most(|voter| self.synced(voter))
    }

    /// The latest version that a client may be told of. Where one voter is a majority, it must be in a second machine's
    /// replica too, if that is well.
    pub fn witnessed(&self) -> u64 {
        let well = self.replicators().filter(|(_, it)| it.is_well);
        let mut machines = BTreeSet::new();
        let mut replicas = Vec::from_iter(well.filter_map(|(site, it)| Some((it.replica?.version, site, &it.machine))));
        replicas.sort_unstable();
        let best = replicas.into_iter().rev().filter(|&(_, site, machine)| machines.insert((site, machine)));
        best.take(2).map(|(version, ..)| version).fold(self.confirmed(), u64::min)
    }

    /// Once a majority has answered this roll: a version beyond which no client had been told of any when it was called.
    pub fn vouched(&self, roll: Roll) -> Option<u64> {
        let answer = |voter: &Voter| self.ballot(voter).filter(|it| it.rolls.get(&roll.caller) >= Some(&roll.number));
        // Counted downwards, so as to find the lowest version that a majority had not passed.
        let below = |voter: &Voter| answer(voter).map_or(0, |ballot| u64::MAX - ballot.synced_at_rolls);
        // These voters may have answered before they had what earlier ones confirmed.
        let version = || (u64::MAX - self.voters.reached_by_most(below)).max(self.voters.since);
        self.voters.have_a_majority(|voter| answer(voter).is_some()).then(version)
    }
}
