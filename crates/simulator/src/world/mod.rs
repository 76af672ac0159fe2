//! Everything around the workers, as a queue of events in simulated time.

mod agenda;
mod commissions;
mod disk;
mod fleet;
mod network;
mod process;
mod replica;
mod store;

use std::{collections::BTreeMap, fmt, net::SocketAddr, sync::Arc, time::Duration};

use agenda::Agenda;
use bytes::Bytes;
pub(crate) use disk::{Disk, Image};
pub use fleet::Fleet;
use freewheel_protocol::{
    BlobName, Commission, FolderRecord, Input, Lineage, ReplicaWrite, Transaction, TransactionId, WorkerId,
};
use futures::channel::oneshot;
use network::Network;
pub(crate) use process::Death;
use process::Process;
pub(crate) use process::{RELOCATE_AFTER, SCRUB_INTERVAL};
use store::Store;

use crate::{Dice, trace};

/// A place for a worker: an address and a disk, and at times a process.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Node(pub u16);

impl Node {
    pub fn id(self) -> WorkerId {
        WorkerId::at(SocketAddr::from(([0, 0, 0, 0], self.0)))
    }

    pub fn of(id: WorkerId) -> Self {
        Self(id.0.port())
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, ":{}", self.0)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self}")
    }
}

pub(crate) struct World {
    pub now: Duration,
    pub fleet: Fleet,
    slots: Vec<Slot>,
    pub network: Network,
    pub store: Store,
    /// When the latest fault healed, or will.
    pub calm_from: Duration,
    pub longest_fault: Duration,
    /// How many ordinary ones there have been, and how many express.
    pub tasks: [u64; 2],
    /// How often a unit has made its part of the coarser matrix.
    pub set_ups: u64,
    /// How many blocks have sent their mirrors a base.
    pub bases: u64,
    /// Where each successor or standby has begun a run.
    pub late_beginnings: Vec<(Node, freewheel_iteration::UnitId)>,
    /// What each recipe that has been sent makes, by dataset and then by block.
    pub recipes: BTreeMap<Bytes, Vec<Vec<Bytes>>>,
    pub sightings: Vec<Sighting>,
    pub story_can_go_on: bool,
    agenda: Agenda<Event>,
    alarms: BTreeMap<u64, (Option<Cue>, oneshot::Sender<()>)>,
    serial: u64,
    dice: Dice,
}

pub(crate) struct Slot {
    pub site: usize,
    /// Where its address was before, if it has moved, and until when.
    pub former_site: Option<(usize, Duration)>,
    pub machine: usize,
    /// It is none of the [nodes](World::nodes), so no user calls it, and the auditor counts nothing that it has.
    pub is_guest: bool,
    pub disk: Disk,
    pub folder: FolderRecord,
    pub slowdown: f64,
    /// It is this many times slower again, in its messages too, and never measures that.
    pub throttle: f64,
    /// The next task of a unit takes this much longer.
    pub next_step_stalls: Duration,
    /// It has been drained or destroyed, and will never start again.
    pub retired: bool,
    /// Its machine answers for it while it is down, by refusing connections.
    refuses: bool,
    process: Option<Process>,
}

/// What the auditor is shown.
pub(crate) enum Sighting {
    Committed(Vec<(String, Option<Bytes>)>),
    Deleted(Node, BlobName),
    Froze(freewheel_protocol::SnapshotNumber, freewheel_model::BlockId, Bytes),
    Replicated {
        node: Node,
        is_new: bool,
    },
    Shipped(Node, freewheel_protocol::Shipment),
    Drained {
        node: Node,
        asked_at: Duration,
    },
    /// A worker stopped, because it took the store for one that was rolled back.
    Stopped(Node),
}

/// The moments at which a fault is most likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Cue {
    /// A worker has begun to write a blob.
    Saving,
    /// A write to the catalog has set out, or has taken effect and its writer does not know yet.
    Proposed,
    Committed,
    /// A seat has changed hands.
    Elected,
    /// A coordinator wants other chores done.
    Chores,
}

enum Event {
    /// For one start of a worker, or else for whichever is there.
    At(Node, Option<Life>, Happening),
    /// A transaction reaches the store. Its sender may have given up on it.
    Transaction(Transaction, Option<(Node, Life, TransactionId)>),
    Restoring(Transaction),
    Alarm(u64),
}

/// Tells one start of a process from another.
type Life = u64;

enum Happening {
    Wake,
    Input(Input),
    Offered { name: BlobName, bytes: Bytes, mirror: Option<Node>, site: usize },
    Assembled(Commission),
    Saving(Commission),
    Synced(BlobName),
    Read(BlobName),
    Check(BlobName),
    Recheck(BlobName),
    Remembered(Arc<Lineage>),
    Replicated(ReplicaWrite),
}

impl World {
    pub fn new(fleet: &Fleet, dice: Dice) -> Self {
        let (now, slots, store, calm_from, tasks, set_ups, sightings, story_can_go_on, agenda, alarms, serial) =
            Default::default();
        let (network, fleet) = (Network::new(fleet), fleet.clone());
        let mut world = Self {
            now,
            fleet,
            slots,
            network,
            store,
            calm_from,
            longest_fault: Duration::ZERO,
            tasks,
            set_ups,
            bases: 0,
            late_beginnings: Vec::new(),
            recipes: BTreeMap::new(),
            sightings,
            story_can_go_on,
            agenda,
            alarms,
            serial,
            dice,
        };
        for (site, machines) in world.fleet.sites.clone().into_iter().enumerate() {
            machines.into_iter().for_each(|(workers, slowdown)| world.add_machine(site, workers, slowdown));
        }
        let workers = Vec::from_iter(world.nodes().map(|node| world.registration(node)));
        let writes = freewheel_protocol::Voters::founding(&workers);
        world.store.contents.transact(Transaction { writes, ..Transaction::default() });
        world
    }

    pub fn add_machine(&mut self, site: usize, workers: usize, slowdown: f64) {
        self.add_slots(site, workers, slowdown, false);
    }

    pub fn add_guest(&mut self, site: usize, slowdown: f64) -> Node {
        self.add_slots(site, 1, slowdown, true);
        Node(self.slots.len() as u16 - 1)
    }

    fn add_slots(&mut self, site: usize, workers: usize, slowdown: f64, is_guest: bool) {
        let machine = self.slots.last().map_or(0, |slot| slot.machine + 1);
        for _ in 0..workers {
            let (former_site, disk, retired, refuses, process) = Default::default();
            self.slots.push(Slot {
                site,
                former_site,
                machine,
                is_guest,
                disk,
                folder: FolderRecord::default(),
                slowdown,
                throttle: 1.0,
                next_step_stalls: Duration::ZERO,
                retired,
                refuses,
                process,
            });
            self.start(Node(self.slots.len() as u16 - 1));
        }
    }

    fn id_of(&self, node: Node) -> WorkerId {
        if self[node].is_guest { WorkerId::guest_at(node.id().0) } else { node.id() }
    }

    /// The nodes that have not retired.
    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        self.all_nodes().filter(|&node| !self[node].retired)
    }

    pub fn all_nodes(&self) -> impl Iterator<Item = Node> {
        (0..self.slots.len() as u16).map(Node).filter(|&node| !self[node].is_guest)
    }

    /// Those that have not retired.
    pub fn guests(&self) -> impl Iterator<Item = Node> {
        (0..self.slots.len() as u16).map(Node).filter(|&node| self[node].is_guest && !self[node].retired)
    }

    pub fn note_fault(&mut self, lasts: Duration) {
        (self.calm_from, self.longest_fault) = (self.calm_from.max(self.now + lasts), self.longest_fault.max(lasts));
    }

    pub fn step(&mut self) {
        let (now, event) = self.agenda.next().expect("a story is always waiting for something");
        self.now = now;
        self.forget_lost_voters_if_they_are_most();
        match event {
            Event::At(node, life, happening) => {
                trace::stamp(now, Some(node));
                self.happen(node, life, happening);
            }
            Event::Transaction(transaction, sender) => self.commit(transaction, sender),
            Event::Restoring(transaction) => drop(self.store.contents.transact(transaction)),
            Event::Alarm(alarm) => self.story_can_go_on |= self.alarms.remove(&alarm).is_some(),
        }
    }

    /// The receiver wakes when its sender is dropped.
    pub fn set_alarm(&mut self, cue: Option<Cue>, after: Duration) -> oneshot::Receiver<()> {
        let ((sender, receiver), alarm) = (oneshot::channel(), self.next_serial());
        self.alarms.insert(alarm, (cue, sender));
        self.agenda.add(self.now + after, Event::Alarm(alarm));
        receiver
    }

    fn give(&mut self, cue: Cue) {
        self.story_can_go_on |= self.alarms.extract_if(.., |_, (awaited, _)| *awaited == Some(cue)).count() > 0;
    }

    fn schedule(&mut self, after: Duration, node: Node, life: Option<Life>, happening: Happening) {
        self.agenda.add(self.now + after, Event::At(node, life, happening));
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }
}

impl std::ops::Index<Node> for World {
    type Output = Slot;

    fn index(&self, node: Node) -> &Slot {
        &self.slots[usize::from(node.0)]
    }
}

impl std::ops::IndexMut<Node> for World {
    fn index_mut(&mut self, node: Node) -> &mut Slot {
        &mut self.slots[usize::from(node.0)]
    }
}
