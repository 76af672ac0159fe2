//! The store as a worker meets it: always right, often slow, and at times leaving it in doubt.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_protocol::{
    Backup, BlobName, Catalog, Input, Lineage, MemoryStore, Registration, Transaction, TransactionId, Voter, Voters,
    keys,
};

use super::{Cue, Event, Happening, Life, Node, Sighting, World};

#[derive(Default)]
pub(crate) struct Store {
    pub contents: MemoryStore,
    /// The true contents, while a backup stands in their place. What is written to that is no part of the record.
    pub set_aside: Option<MemoryStore>,
    /// Those that cannot reach a majority of its members, once for each fault that keeps them from it.
    pub out_of_reach: Vec<Node>,
    /// Those that start from now on take it that their machine has one of its members.
    pub neighbours: Vec<Node>,
    /// The chance that a transaction's outcome is unknown.
    pub doubt: f64,
    /// How often each has tried to take a seat.
    pub claims: BTreeMap<Node, u32>,
    /// While this is kept, it gains the contents after every write, and no operator forgets a voter.
    pub states: Option<Vec<MemoryStore>>,
    next_look_at_voters: Duration,
    voters_lost_since: Option<Duration>,
}

impl Store {
    pub fn version(&self) -> u64 {
        self.lineage().confirmations()
    }

    pub fn lineage(&self) -> Arc<Lineage> {
        Catalog::decode(&self.contents.read(keys::LINEAGE)).expect("it can be read").lineage
    }

    pub fn voters(&self) -> Arc<Voters> {
        Catalog::decode(&self.contents.read(keys::VOTERS)).expect("it can be read").voters
    }

    pub fn backup(&self) -> Backup {
        let entries = self.contents.read(keys::CATALOG).into_iter().map(|entry| (entry.key, entry.value));
        Backup { entries: entries.collect(), ..Backup::default() }
    }
}

/// How long a cluster does nothing before its operator looks at the logs.
const OPERATORS_PATIENCE: Duration = Duration::from_secs(8);

impl World {
    pub(super) fn transact(&mut self, node: Node, life: Life, id: TransactionId, transaction: Transaction) {
        if writes_under(&transaction, keys::LINEAGE) {
            self.give(Cue::Proposed);
        }
        if writes_under(&transaction, "seat/") {
            *self.store.claims.entry(node).or_default() += 1;
        }
        let is_cut_off = self.store.out_of_reach.contains(&node);
        if !is_cut_off && !self.dice.chance(self.store.doubt) {
            let arrives = self.now + self.half_a_transaction();
            return self.agenda.add(arrives, Event::Transaction(transaction, Some((node, life, id))));
        }
        let gives_up = self.dice.seconds(0.01, 2.0);
        self.schedule(gives_up, node, Some(life), Happening::Input(Input::Transacted(id, None)));
        if self.dice.chance(if is_cut_off { 0.1 } else { 0.6 }) {
            self.agenda.add(self.now + self.dice.seconds(0.005, 5.0), Event::Transaction(transaction, None));
        }
    }

    /// One of a restore, whose sender has given up on it. The auditor judges only what the restore leaves.
    pub fn transact_late(&mut self, delay: Duration, transaction: Transaction) {
        self.agenda.add(self.now + delay, Event::Restoring(transaction));
    }

    pub(super) fn commit(&mut self, transaction: Transaction, sender: Option<(Node, Life, TransactionId)>) {
        let cues = [(keys::LINEAGE, Cue::Committed), ("seat/", Cue::Elected)];
        let cue = cues.into_iter().find(|(prefix, _)| writes_under(&transaction, prefix));
        let (writes, outcome) = (transaction.writes.clone(), self.store.contents.transact(transaction));
        if let Some(states) = self.store.states.as_mut().filter(|_| outcome.held && !writes.is_empty()) {
            states.push(self.store.contents.clone());
        }
        if let Some((_, cue)) = cue.filter(|_| outcome.held && self.store.set_aside.is_none()) {
            self.sightings.push(Sighting::Committed(writes));
            self.give(cue);
        }
        if let Some((node, life, id)) = sender {
            let (delay, is_heard) = (self.half_a_transaction(), !self.store.out_of_reach.contains(&node));
            let outcome = Input::Transacted(id, is_heard.then_some(outcome));
            self.schedule(delay, node, Some(life), Happening::Input(outcome));
        }
    }

    /// Those whose disks the store names as voters.
    #[cfg(test)]
    pub fn voters(&self) -> Vec<Node> {
        let voters = self.store.voters();
        self.nodes().filter(|&node| voters.include(self[node].disk.voter_id.as_slice())).collect()
    }

    pub fn has_most_voters_without(&self, absent: &[Node]) -> bool {
        let others = || self.nodes().filter(|node| !absent.contains(node));
        self.store.voters().have_a_majority(|voter| others().any(|node| self[node].disk.voter_id == Some(voter.id)))
    }

    /// Nothing is answered once the disks of most voters are gone for good. The operator then does as the manual says.
    pub(super) fn forget_lost_voters_if_they_are_most(&mut self) {
        if self.now < self.store.next_look_at_voters || self.store.states.is_some() {
            return;
        }
        self.store.next_look_at_voters = self.now + Duration::from_millis(500);
        let voters = self.store.voters();
        let is_left = |voter: &Voter| self.nodes().any(|node| self[node].disk.voter_id == Some(voter.id));
        if self.has_most_voters_without(&[]) {
            self.store.voters_lost_since = None;
            return;
        }
        let lost = Vec::from_iter(voters.all().filter(|voter| !is_left(voter)).map(|voter| voter.worker));
        if self.now >= *self.store.voters_lost_since.get_or_insert(self.now) + OPERATORS_PATIENCE {
            self.store.voters_lost_since = None;
            tracing::info!("the operator forgets the voters {lost:?}");
            lost.into_iter().for_each(|worker| self.forget_the_disk_of(Node::of(worker)));
        }
    }

    fn forget_the_disk_of(&mut self, node: Node) {
        if self[node].retired {
            return self.forget(vec![node]);
        }
        for entry in self.store.contents.read(&keys::worker(node.id())) {
            let mut worker: Registration = serde_json::from_slice(&entry.value).expect("it can be read");
            worker.folder.are_former_ones_forgotten = true;
            let writes = vec![(entry.key, Some(serde_json::to_vec(&worker).expect("it has a JSON form").into()))];
            self.store.contents.transact(Transaction { writes, ..Transaction::default() });
        }
    }

    /// Whether only an operator can have these deleted: a coordinator left them open, most of the workers of its
    /// time have stopped since, and not all have come back with the disk of that time.
    pub fn are_in_doubt(&self, garbage: &[(Node, BlobName)]) -> bool {
        let numbers = Catalog::decode(&self.store.contents.read(keys::NUMBERS)).expect("it can be read").numbers;
        let mut doubts = numbers.unwrap_or_default().doubts.clone();
        doubts.retain(|doubt| {
            let running = self.nodes().filter_map(|node| self[node].process.as_ref()?.first_news);
            let disks = self.nodes().filter_map(|node| self[node].disk.remembers_since());
            let running = running.filter(|&first| first < doubt.version).count();
            Some(disks.filter(|&since| since < doubt.version).count().max(2 * running) as u32) < doubt.workers
        });
        garbage.iter().all(|(_, name)| doubts.iter().flat_map(|it| &it.numbers).any(|it| it.contains(&name.dataset.0)))
    }

    pub(crate) fn forget(&mut self, nodes: Vec<Node>) {
        if !nodes.is_empty() {
            self.store.contents.transact(Transaction::forgetting(nodes.into_iter().map(Node::id)));
        }
    }

    /// The coordinator and the leads, by the store's account.
    pub fn seated(&self, seat_prefix: &str) -> Vec<Node> {
        let seats = self.store.contents.read(&format!("seat/{seat_prefix}"));
        seats.iter().map(|seat| Node::of(serde_json::from_slice(&seat.value).expect("a seat names a worker"))).collect()
    }

    fn half_a_transaction(&mut self) -> Duration {
        self.fleet.transaction.mul_f64(self.dice.between(0.1, 0.9))
    }
}

fn writes_under(transaction: &Transaction, prefix: &str) -> bool {
    transaction.writes.iter().any(|(key, _)| key.starts_with(prefix))
}
