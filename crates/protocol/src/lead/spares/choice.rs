//! Which disk takes a spare copy of a block.
//!
//! The choice goes by the block alone. So its rows and all its vectors come to one worker, which can then verify it
//! without help, and which stores only once what two datasets have in common.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::BlockId;

use crate::{WorkerId, keepers::scatter, lead::copies::Complement};

/// So many take turns if a copy is late.
const TAKERS: usize = 3;
const DRAWS: u32 = 4;

/// That of a worker whose copies count.
#[derive(Clone, Copy)]
pub struct Disk<'a> {
    pub id: WorkerId,
    pub machine: &'a str,
    pub rack: &'a str,
    pub has_room: bool,
}

pub struct Disks<'a> {
    all: BTreeMap<WorkerId, Disk<'a>>,
    roomy: Vec<Disk<'a>>,
    roomy_racks: BTreeSet<&'a str>,
    pub machines: usize,
    pub racks: usize,
}

/// Where the copies of one blob are.
#[derive(Default)]
pub struct Spread<'a> {
    pub machines: BTreeSet<&'a str>,
    pub racks: BTreeSet<&'a str>,
}

impl<'a> Disks<'a> {
    pub fn new(disks: impl Iterator<Item = Disk<'a>>) -> Self {
        let all = BTreeMap::from_iter(disks.map(|disk| (disk.id, disk)));
        let roomy = Vec::from_iter(all.values().copied().filter(|disk| disk.has_room));
        let roomy_racks = roomy.iter().map(|disk| disk.rack).collect();
        let disks = Self { all, roomy, roomy_racks, machines: 0, racks: 0 };
        let Spread { machines, racks } = disks.spread(disks.all.keys().copied());
        Self { machines: machines.len(), racks: racks.len(), ..disks }
    }

    pub fn with_room(&self) -> impl Iterator<Item = WorkerId> {
        self.roomy.iter().map(|disk| disk.id)
    }

    pub fn has_room(&self, id: WorkerId) -> bool {
        self.all.get(&id).is_some_and(|disk| disk.has_room)
    }

    pub fn spread(&self, holders: impl Iterator<Item = WorkerId>) -> Spread<'a> {
        let (machines, racks) = holders.filter_map(|id| self.all.get(&id)).map(|it| (it.machine, it.rack)).unzip();
        Spread { machines, racks }
    }

    /// The disks that would bring a blob to so many machines and to two racks, as far as there is room.
    pub fn complete(&self, block: BlockId, holders: impl Iterator<Item = WorkerId>, machines: usize) -> Vec<WorkerId> {
        let (mut spread, mut chosen) = (self.spread(holders), Vec::new());
        let wanted = Complement { machines, racks: machines.min(2) };
        while let Some(&taker) = self.takers_towards(wanted, block, &spread).first() {
            spread.machines.insert(self.all[&taker].machine);
            spread.racks.insert(self.all[&taker].rack);
            chosen.push(taker);
        }
        chosen
    }

    /// Those that would bring a blob nearer to its complement.
    pub fn takers_towards(&self, wanted: Complement, block: BlockId, spread: &Spread) -> Vec<WorkerId> {
        let lacks_a_machine = spread.machines.len() < wanted.machines;
        match lacks_a_machine || spread.racks.len() < wanted.racks {
            true => self.takers(block, spread, lacks_a_machine),
            false => Vec::new(),
        }
    }

    /// The best first. They are in racks that lack the block, or if there are none and `any_will_do`, on machines that do.
    pub fn takers(&self, block: BlockId, spread: &Spread, any_will_do: bool) -> Vec<WorkerId> {
        let has_another_rack = self.roomy_racks.iter().any(|rack| !spread.racks.contains(rack));
        if !has_another_rack && !any_will_do {
            return Vec::new();
        }
        let suits = |disk: &&Disk| {
            !(spread.machines.contains(disk.machine) || has_another_rack && spread.racks.contains(disk.rack))
        };
        // The disk that follows a rack would otherwise take all that the rack cannot.
        let mut draws = (0..DRAWS).map(|draw| scatter(BlockId(block.0.wrapping_add(draw)), self.roomy.len()));
        let first = draws.find(|&at| self.roomy.get(at).is_some_and(|disk| suits(&disk)));
        let (before, after) = self.roomy.split_at(first.unwrap_or(scatter(block, self.roomy.len())));
        after.iter().chain(before).filter(suits).map(|disk| disk.id).take(TAKERS).collect()
    }
}
