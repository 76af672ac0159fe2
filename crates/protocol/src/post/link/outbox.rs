//! Messages waiting for one link, in the only place where they wait: where a newer one can still replace them.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{difference::Bases, frame::Piece};
use crate::{
    Time,
    post::{Message, Slot, message::Class},
};

#[derive(Default)]
pub(super) struct Outbox {
    waiting: BTreeMap<Slot, Waiting>,
    queues: [Queue; Class::ALL.len()],
    /// The service that the class last served had had.
    level: u64,
    pub transfers: u64,
    /// Each slot's latest message, from when it sets out until all of it is acknowledged.
    unconfirmed: BTreeMap<Slot, Unconfirmed>,
    bases: Bases,
}

struct Waiting {
    message: Message,
    class: Class,
    /// When it came, if its age is to be measured.
    since: Option<Time>,
}

#[derive(Default)]
struct Queue {
    turns: VecDeque<Slot>,
    leaving: Option<Leaving>,
    /// Bytes sent, divided by the class's weight.
    service: u64,
}

struct Leaving {
    slot: Slot,
    transfer: u64,
    bytes: Bytes,
    offset: usize,
    since: Option<Time>,
}

struct Unconfirmed {
    transfer: u64,
    waiting: Waiting,
    bytes: usize,
}

/// What the link must remember of a piece until it knows its fate.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stub {
    pub slot: Slot,
    pub class: Class,
    transfer: u64,
    pub bytes: usize,
    pub last: bool,
    pub since: Option<Time>,
}

impl Queue {
    fn is_empty(&self) -> bool {
        self.turns.is_empty() && self.leaving.is_none()
    }
}

impl Outbox {
    /// Returns whether it has replaced another.
    pub fn put(&mut self, message: Message, class: Class, since: Option<Time>) -> bool {
        let slot = message.slot();
        if self.waiting.get(&slot).is_some_and(|waiting| waiting.class != class) {
            self.withdraw(slot);
        }
        // A replacement inherits the old turn; sent to the back, a busy slot would starve.
        let replaces = self.waiting.insert(slot, Waiting { message, class, since }).is_some();
        if !replaces {
            let queue = &mut self.queues[class as usize];
            queue.service = queue.service.max(self.level); // an idle class saves up no credit
            queue.turns.push_back(slot);
        }
        replaces
    }

    pub fn withdraw(&mut self, slot: Slot) {
        self.unconfirmed.remove(&slot);
        if let Some(waiting) = self.waiting.remove(&slot) {
            self.queues[waiting.class as usize].turns.retain(|&turn| turn != slot);
        }
    }

    pub fn waiting_messages(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(Queue::is_empty)
    }

    /// The next piece of one of these classes. On a `far` link, all live values go as differences.
    pub fn take_piece(&mut self, classes: &[Class], most_bytes: usize, far: bool) -> Option<(Piece, Stub)> {
        let ready = classes.iter().filter(|&&class| !self.queues[class as usize].is_empty());
        let class = *ready.min_by_key(|&&class| self.queues[class as usize].service)?;
        let mut leaving = self.queues[class as usize].leaving.take().unwrap_or_else(|| self.set_out(class, far));

        let Leaving { slot, transfer, offset, since, .. } = leaving;
        leaving.offset = leaving.bytes.len().min(offset + most_bytes);
        let (bytes, last) = (leaving.bytes.slice(offset..leaving.offset), leaving.offset == leaving.bytes.len());
        let queue = &mut self.queues[class as usize];
        queue.leaving = (!last).then_some(leaving);
        self.level = self.level.max(queue.service);
        queue.service += bytes.len() as u64 * Class::Control.weight() / class.weight();
        let stub = Stub { slot, class, transfer, bytes: bytes.len(), last, since };
        Some((Piece { class, transfer, offset, last, bytes }, stub))
    }

    fn set_out(&mut self, class: Class, far: bool) -> Leaving {
        let slot = self.queues[class as usize].turns.pop_front().expect("the class has a turn");
        let waiting = self.waiting.remove(&slot).expect("each turn has a message");
        self.transfers += 1;
        let (bytes, since) = (self.bases.encode(self.transfers, &waiting.message, far), waiting.since);
        self.unconfirmed.insert(slot, Unconfirmed { transfer: self.transfers, waiting, bytes: bytes.len() });
        Leaving { slot, transfer: self.transfers, bytes, offset: 0, since }
    }

    pub fn handle_delivery(&mut self, stub: Stub) {
        if let Some(unconfirmed) = self.unconfirmed.get_mut(&stub.slot).filter(|u| u.transfer == stub.transfer) {
            unconfirmed.bytes -= stub.bytes;
            if unconfirmed.bytes == 0 {
                self.unconfirmed.remove(&stub.slot);
            }
        }
    }

    /// The message takes a new turn, unless a newer one has made that needless.
    pub fn handle_loss(&mut self, stub: Stub) {
        self.bases.forget(stub.slot, stub.transfer);
        self.queues[stub.class as usize].leaving.take_if(|leaving| leaving.transfer == stub.transfer);
        if self.unconfirmed.get(&stub.slot).is_some_and(|unconfirmed| unconfirmed.transfer == stub.transfer) {
            let lost = self.unconfirmed.remove(&stub.slot).expect("it was just there");
            if !self.waiting.contains_key(&stub.slot) {
                self.put(lost.waiting.message, lost.waiting.class, lost.waiting.since);
            }
        }
    }
}
