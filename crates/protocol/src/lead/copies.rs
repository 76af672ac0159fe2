//! The one rule for whether something has enough copies at a site.
//!
//! Receipts, repair, short disks, drains and the catalog's replicas all ask it, and the monitors show what falls short.
//! Copies are *enough* on two machines, and in two racks unless one rack is nearly all of the site. With its
//! [spares](super::spares) a block has its *complement*, which is the most that a result is ever shown to survive by.

use std::collections::BTreeMap;

use super::{Lead, members::Members};
use crate::{
    DatasetId, WorkerId,
    notice::{Care, Orders},
};

/// A rack with over this many times the well workers of all the others keeps both first copies, or every job would wait
/// for those few disks. They get spares instead.
const LOPSIDED: usize = 4;

pub(super) fn is_lopsided(workers_in_rack: usize, workers_at_site: usize) -> bool {
    workers_in_rack > LOPSIDED * (workers_at_site - workers_in_rack)
}

/// Which racks are enough by themselves.
#[derive(Default)]
pub(super) enum LoneRack {
    /// No disk is well, so there is nowhere else to go.
    #[default]
    Any,
    Only(String),
    None,
}

impl LoneRack {
    pub fn of(members: &Members) -> Self {
        let mut racks = BTreeMap::<_, usize>::new();
        for profile in members.alive.keys().filter_map(|&id| members.well_profile(id)) {
            *racks.entry(&profile.rack).or_default() += 1;
        }
        let all = racks.values().sum();
        match racks.into_iter().find(|&(_, workers)| is_lopsided(workers, all)) {
            Some((rack, _)) => Self::Only(rack.clone()),
            None if all == 0 => Self::Any,
            None => Self::None,
        }
    }
}

/// How widely a site keeps a block, where it has the machines.
#[derive(Clone, Copy, Default)]
pub(super) struct Complement {
    pub machines: usize,
    pub racks: usize,
}

impl Lead {
    /// Whether copies with these workers are enough. Those of leavers and of doubtful disks do not count.
    pub(super) fn are_enough(&self, holders: impl Iterator<Item = WorkerId> + Clone) -> bool {
        self.members.have_machines(self.copies, holders.clone()) && self.only_rack(holders).is_none()
    }

    /// The same, on other machines than a leaver's. A worker that stays on that one still counts for its rack.
    pub(super) fn are_enough_without(&self, leaver: WorkerId, holders: impl Iterator<Item = WorkerId> + Clone) -> bool {
        let is_elsewhere = |&id: &WorkerId| self.members.machine_of(id) != self.members.machine_of(leaver);
        self.members.have_machines(self.copies, holders.clone().filter(is_elsewhere)) && self.are_enough(holders)
    }

    /// The rack that all these copies are in, if they need another.
    pub(super) fn only_rack(&self, holders: impl Iterator<Item = WorkerId>) -> Option<&str> {
        let mut racks = holders.filter_map(|id| self.members.keeper_profile(id)).map(|profile| profile.rack.as_str());
        let first = racks.next().filter(|&first| match &self.lone_rack {
            LoneRack::Any => false,
            LoneRack::Only(rack) => rack != first,
            LoneRack::None => true,
        })?;
        racks.all(|other| other == first).then_some(first)
    }

    /// A dataset that has none has no spares, and is not missed.
    pub(super) fn care_of(&self, dataset: DatasetId, orders: &Orders) -> Option<Care> {
        let both = [orders.cares.get(&dataset), self.curator.archive.cares.get(&dataset)];
        both.into_iter().flatten().copied().min_by_key(|care| care.rank)
    }

    /// That of a block of which this site is the first [keeper](crate::keepers), or the second.
    pub(super) fn complement(&self, care: Care, is_first_keeper: bool) -> Complement {
        match is_first_keeper {
            true if care.is_irreplaceable => Complement { machines: self.most_copies, racks: 2 },
            true => Complement { machines: self.copies, racks: 2 },
            false => Complement { machines: 1, racks: 1 },
        }
    }
}
