//! Which copy of the catalog is the best, and whether a client can have been told of a later one.
//!
//! A client is told of a version once it is in the lineage of half of some site's machines. Any site may have been that
//! one. So if most machines of every site have offered their disks, and none has heard of more than a copy has, that
//! copy has all that was ever confirmed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use super::Offer;
use crate::{Catalog, Lineage, Numbers, Registration, keys};

/// As much of a copy of the catalog as it takes to choose among them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub lineage: Arc<Lineage>,
    pub numbers: Arc<Numbers>,
}

impl Summary {
    pub const KEYS: [&str; 2] = [keys::LINEAGE, keys::NUMBERS];

    pub(super) fn of(catalog: Catalog) -> Option<Self> {
        (catalog.version() > 0).then_some(Self { lineage: catalog.lineage, numbers: catalog.numbers? })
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
}

impl Survey {
    /// `copies` are those besides the workers'. Of equals the last is taken. `None` if there is no copy at all.
    pub(super) fn of(cluster: Hash, mut offers: Vec<Offer>, copies: Vec<(Source, Summary)>) -> Option<Self> {
        offers.retain(|offer| offer.cluster.is_none_or(|its| its == cluster));
        let replicas = offers.iter().filter_map(|it| Some((Source::Replica(it.worker.clone()), it.replica.clone()?)));
        let (source, best) = replicas.chain(copies).max_by_key(|(_, copy)| copy.lineage.confirmations())?;
        Some(Self { cluster, source, best, offers })
    }

    /// How many workers were on the roster.
    pub fn expected(&self) -> Option<usize> {
        self.best.numbers.workers.map(|workers| workers as usize)
    }

    pub fn have_all_offered(&self) -> bool {
        let machines = self.machines(|_| true);
        self.expected().is_some_and(|expected| self.offers.len() >= expected)
            && machines.values().all(|&(offered, enrolled)| offered >= enrolled)
    }

    /// The latest version that any disk has heard of.
    pub fn latest(&self) -> u64 {
        self.offers.iter().map(|offer| offer.heard.version).fold(self.best.lineage.confirmations(), u64::max)
    }

    /// Whether some disk has heard of a change that the best copy lacks.
    pub fn lacks_changes(&self) -> bool {
        self.offers.iter().any(|offer| !self.best.lineage.has(offer.heard))
    }

    /// Whether it lacks no more than can have been on their way to the replicas when everything stopped.
    pub fn is_recent(&self) -> bool {
        const UNDER_WAY: u64 = 8;
        let is_a_replica = matches!(self.source, Source::Replica(_));
        !self.lacks_changes() || (is_a_replica && self.latest() <= self.best.lineage.confirmations() + UNDER_WAY)
    }

    /// The sites that could know of more: how many of their machines have come with their disks, and how many there were.
    pub fn silent_sites(&self) -> BTreeMap<&str, (usize, usize)> {
        let mut sites = self.machines(|offer| offer.heard.version > 0);
        sites.retain(|_, (offered, enrolled)| 2 * *offered <= *enrolled);
        sites
    }

    /// Whether the best copy is known to have all that any client was told.
    pub fn is_whole(&self) -> bool {
        !self.lacks_changes() && self.silent_sites().is_empty() && self.offers.iter().any(|it| it.heard.version > 0)
    }

    /// Whether every disk is there to show that no change at all was made beyond it.
    pub fn is_beyond_doubt(&self) -> bool {
        self.is_whole() && self.have_all_offered() && self.offers.iter().all(|offer| offer.heard.version > 0)
    }

    fn machines(&self, counts: impl Fn(&Offer) -> bool) -> BTreeMap<&str, (usize, usize)> {
        let offered = self.offers.iter().filter(|offer| counts(offer));
        let offered = BTreeSet::from_iter(offered.map(|offer| (&offer.worker.site, &offer.worker.machine)));
        let sites = self.best.numbers.sites.iter().filter(|(_, site)| site.machines > 0);
        let at = |name: &String| offered.iter().filter(|(site, _)| *site == name).count();
        sites.map(|(name, site)| (name.as_str(), (at(name), site.machines as usize))).collect()
    }
}
