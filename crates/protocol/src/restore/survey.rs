//! Which copy of the catalog is the best, and whether a client can have been told of a later one.
//!
//! A copy is *whole* if most of the [voters](Voters) that it names have come, and no disk has heard of more. A copy from
//! before format 12 names none, and any one disk could confirm then. So it needs every disk of its own roster, and a disk of
//! every machine that the operator names.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use super::Offer;
use crate::{
    Catalog, Enrolled, FolderTag, Leap, Lineage, Mark, Numbers, Registration, SiteRoster, Voter, Voters, Writes, keys,
};

/// As much of a copy of the catalog as it takes to choose among them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub lineage: Arc<Lineage>,
    pub numbers: Arc<Numbers>,
    #[serde(default)]
    pub leaps: Vec<Leap>,
    #[serde(default)]
    pub folders: Arc<BTreeSet<FolderTag>>,
    #[serde(default)]
    pub voters: Arc<Voters>,
}

impl Summary {
    pub const KEYS: [&str; 5] = [keys::LINEAGE, keys::NUMBERS, keys::LEAPS, keys::FOLDERS, keys::VOTERS];

    pub fn of(catalog: Catalog) -> Option<Self> {
        let Catalog { lineage, numbers, leaps, folders, voters, .. } = catalog;
        (lineage.confirmations() > 0).then_some(Self { lineage, numbers: numbers?, leaps, folders, voters })
    }

    /// Whether this copy has all the changes up to that version. Its lineage also accepts those that a restore left out.
    pub fn has(&self, mark: Mark) -> bool {
        self.leaps.iter().find(|leap| mark.version < leap.to).map_or(&*self.lineage, |leap| &leap.from).has(mark)
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Replica(Registration),
    Backup,
    /// What the store has already.
    Store,
}

#[derive(Clone, Debug)]
pub struct Survey {
    pub cluster: Hash,
    pub source: Source,
    pub best: Summary,
    /// Those of this cluster's workers, and of workers with empty folders.
    pub offers: Vec<Offer>,
    /// The machines that the operator has named. They may have joined after the best copy was made.
    named: BTreeSet<String>,
    /// The end of each copy, whether it was taken or not.
    copies: Vec<Mark>,
}

impl Survey {
    /// `copies` are those besides the workers'. Of equals the last is taken. `None` if there is no copy at all.
    pub(super) fn of(
        cluster: Hash,
        mut offers: Vec<Offer>,
        copies: Vec<(Source, Summary)>,
        named: &BTreeSet<String>,
        prefers_backup: bool,
    ) -> Option<Self> {
        offers.retain(|offer| offer.cluster.is_none_or(|its| its == cluster));
        let replicas = offers.iter().filter_map(|it| Some((Source::Replica(it.worker.clone()), it.replica.clone()?)));
        let all = Vec::from_iter(replicas.chain(copies));
        let copies = all.iter().map(|(_, copy)| copy.lineage.mark()).collect();
        let rank =
            |(source, copy): &(_, Summary)| (prefers_backup && *source == Source::Backup, copy.lineage.confirmations());
        let (source, best) = all.into_iter().max_by_key(rank)?;
        // Workers that are told their places by hand need not go by the cluster file's names.
        let are_in_use = offers.is_empty() || offers.iter().any(|offer| named.contains(&offer.worker.machine));
        let named = if are_in_use { named.clone() } else { BTreeSet::new() };
        Some(Self { cluster, source, best, offers, named, copies })
    }

    /// How many workers were on the roster.
    pub fn expected(&self) -> Option<usize> {
        self.best.numbers.workers.map(|workers| workers as usize)
    }

    /// How many of them have started, or have had their folders offered by another.
    pub fn offered(&self) -> usize {
        self.disks(|_| true)
    }

    pub fn have_all_offered(&self) -> bool {
        self.are_all_there(|_| true)
    }

    /// The latest version that any disk or copy has heard of.
    pub fn latest(&self) -> u64 {
        self.marks().map(|mark| mark.version).max().unwrap_or(0)
    }

    /// Whether some disk or copy knows of a change that the best copy lacks.
    pub fn lacks_changes(&self) -> bool {
        self.marks().any(|mark| !self.best.has(mark))
    }

    /// How many it is known to lack. Those of another history, beyond a fork or a leap, count as one.
    pub fn lost_changes(&self) -> u64 {
        let beyond = self.latest() - self.best.lineage.confirmations();
        if self.has_forked() { 1 } else { beyond }
    }

    /// Whether what it lacks is of another history, and not just later than it.
    pub fn has_forked(&self) -> bool {
        let end = self.best.lineage.confirmations();
        self.marks().any(|mark| !self.best.has(mark) && !(end + 1..end + Lineage::LEAP).contains(&mark.version))
    }

    fn marks(&self) -> impl Iterator<Item = Mark> {
        self.offers.iter().map(|offer| offer.heard).chain(self.copies.iter().copied())
    }

    /// Whether it lacks no more than can have been on their way to the replicas when everything stopped.
    pub fn is_recent(&self) -> bool {
        const UNDER_WAY: u64 = 8;
        let is_a_replica = matches!(self.source, Source::Replica(_));
        !self.lacks_changes() || (is_a_replica && !self.has_forked() && self.lost_changes() <= UNDER_WAY)
    }

    /// The named machines that have not come with a disk.
    pub fn absent_machines(&self) -> Vec<&str> {
        self.absent(Offer::has_its_disk)
    }

    /// The sites that could know of more: how many of their machines have come with their disks, and how many there were.
    pub fn silent_sites(&self) -> BTreeMap<&str, (usize, usize)> {
        let mut sites = self.machines(Offer::has_its_disk);
        sites.retain(|_, (offered, enrolled)| offered < enrolled);
        sites
    }

    /// How many of the roster's workers have not come with their disks.
    pub fn absent_disks(&self) -> usize {
        self.expected().unwrap_or(0).saturating_sub(self.disks(Offer::has_its_disk))
    }

    /// The machines of the best copy's voters whose disks have not come.
    pub fn absent_voters(&self) -> BTreeSet<&str> {
        self.best.voters.all().filter(|voter| !self.has_come(voter)).map(|voter| voter.machine.as_str()).collect()
    }

    /// The workers of these rosters for which no offer speaks.
    pub(super) fn absent_among(&self, rosters: &BTreeMap<String, SiteRoster>) -> impl Iterator<Item = Registration> {
        let speaks_for = |offer: &Offer, worker: &Enrolled| {
            offer.worker.id == worker.id || worker.folder.is_some_and(|folder| offer.folders.contains(&folder))
        };
        let all = rosters.iter().flat_map(|(site, roster)| roster.iter().map(move |worker| (site, worker)));
        all.filter(move |(_, worker)| !self.offers.iter().any(|offer| speaks_for(offer, worker))).map(
            |(site, worker)| {
                let (Enrolled { id, machine, api, .. }, site) = (worker.clone(), site.clone());
                let (folder, inode, voter_ids, store_distance) = Default::default();
                Registration { id, site, machine, api, folder, inode, voter_ids, store_distance }
            },
        )
    }

    fn has_come(&self, voter: &Voter) -> bool {
        self.offers.iter().any(|offer| offer.worker.voter_ids.contains(&voter.id))
    }

    fn has_most_voters(&self) -> bool {
        !self.best.voters.current.is_empty() && self.best.voters.have_a_majority(|voter| self.has_come(voter))
    }

    /// Whether one of the disks that have come would know of any change that a client was told of.
    pub fn has_enough_disks(&self) -> bool {
        if self.best.voters.current.is_empty() {
            self.are_all_there(Offer::has_its_disk)
        } else {
            self.has_most_voters()
        }
    }

    pub fn is_whole(&self) -> bool {
        !self.lacks_changes() && self.has_enough_disks()
    }

    /// Names new voters, unless most of the best copy's have come.
    pub fn voters_anew(&self) -> Writes {
        let workers = self.offers.iter().map(|offer| &offer.worker);
        if self.has_most_voters() { Writes::new() } else { Voters::first_among(workers).writes() }
    }

    fn are_all_there(&self, counts: fn(&Offer) -> bool) -> bool {
        self.disks(counts) >= self.expected().unwrap_or(1)
            && self.machines(counts).values().all(|(offered, enrolled)| offered >= enrolled)
            && self.absent(counts).is_empty()
    }

    fn absent(&self, counts: fn(&Offer) -> bool) -> Vec<&str> {
        let came = BTreeSet::from_iter(self.offers.iter().filter(|it| counts(it)).map(|it| &it.worker.machine));
        self.named.iter().filter(|machine| !came.contains(machine)).map(String::as_str).collect()
    }

    /// A folder that has been offered from two addresses counts once. One that is not on the roster, as after a drain, can
    /// count only for a worker whose folder the copy does not name.
    fn disks(&self, counts: fn(&Offer) -> bool) -> usize {
        let offers = || self.offers.iter().filter(|offer| counts(offer));
        let nameless = |it: &Offer| (1 + it.more_disks).saturating_sub(it.folders.len());
        let nameless = offers().map(|it| ((&it.worker.machine, it.worker.folder.id.ok_or(it.worker.id)), nameless(it)));
        let named = offers().flat_map(|it| it.folders.iter().map(|&folder| (&it.worker.machine, folder)));
        let (named, roster) = (BTreeSet::from_iter(named), &self.best.folders);
        let enrolled = BTreeSet::from_iter(named.iter().map(|it| it.1)).intersection(roster).count();
        let vacancies = self.expected().unwrap_or(usize::MAX).saturating_sub(roster.len());
        enrolled + (named.len() - enrolled).min(vacancies) + BTreeMap::from_iter(nameless).values().sum::<usize>()
    }

    fn machines(&self, counts: impl Fn(&Offer) -> bool) -> BTreeMap<&str, (usize, usize)> {
        let offered = self.offers.iter().filter(|offer| counts(offer));
        let offered = BTreeSet::from_iter(offered.map(|offer| (&offer.worker.site, &offer.worker.machine)));
        let sites = self.best.numbers.sites.iter().filter(|(_, site)| site.machines > 0);
        let at = |name: &String| offered.iter().filter(|(site, _)| *site == name).count();
        sites.map(|(name, site)| (name.as_str(), (at(name), site.machines as usize))).collect()
    }
}
