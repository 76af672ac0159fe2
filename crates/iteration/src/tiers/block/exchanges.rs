//! Runs a block's [`SetUp`], carrying its exchanges with the neighbours.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::Patch;

use crate::{
    Channel, Payload, Update,
    hierarchy::{Progress, SetUp},
};

pub(super) struct Exchanges {
    set_up: Box<dyn SetUp>,
    neighbours: usize,
    /// How many exchanges the block has opened, and whether it awaits the answers to the last.
    opened: u16,
    is_awaiting: bool,
    /// What has come, by exchange and then by neighbour. A successor is sent every exchange at once.
    heard: BTreeMap<u16, BTreeMap<usize, Bytes>>,
}

impl Exchanges {
    pub fn new(set_up: Box<dyn SetUp>, patch: &Patch) -> Self {
        Self { set_up, neighbours: patch.neighbours.len(), opened: 0, is_awaiting: false, heard: BTreeMap::new() }
    }

    pub fn receive(&mut self, exchange: u16, neighbour: usize, message: Bytes) {
        if exchange >= self.opened - u16::from(self.is_awaiting) {
            self.heard.entry(exchange).or_default().insert(neighbour, message);
        }
    }

    pub fn can_advance(&self) -> bool {
        !self.is_awaiting || self.heard.get(&(self.opened - 1)).map_or(0, BTreeMap::len) == self.neighbours
    }

    /// An exchange is published, and reported as [`Progress::Working`].
    pub fn advance(&mut self, patch: &Patch, publish: &mut Vec<Update>) -> Progress {
        let heard = std::mem::take(&mut self.is_awaiting).then(|| self.heard.remove(&(self.opened - 1))).flatten();
        let messages = match self.set_up.advance(&Vec::from_iter(heard.unwrap_or_default().into_values())) {
            Progress::Exchange(messages) => messages,
            progress => return progress,
        };
        assert_eq!(messages.len(), self.neighbours, "an exchange has a message for each neighbour");
        for (neighbour, message) in patch.neighbours.iter().zip(messages) {
            let channel = Channel::Setup(self.opened);
            publish.push(Update { peer: neighbour.block.into(), channel, payload: Payload::Bytes(message) });
        }
        (self.opened, self.is_awaiting) = (self.opened + 1, true);
        Progress::Working
    }
}
