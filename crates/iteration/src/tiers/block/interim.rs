//! The plain relaxation that fills a block's wait for the tiers, so that a silent unit stops nobody from iterating.

use std::sync::Arc;

use freewheel_model::Patch;

use crate::{
    Channel, Start, Unit, Update,
    channels::GUESS,
    plain::{PlainBlock, Sweep},
};

/// The wait is usually short, and its work is then thrown away. So this many idle moments, a second's worth or more, are
/// left idle: sweeps and rings compete with the very set-up that is awaited.
const PATIENCE: u64 = 12;

pub(super) struct Interim {
    block: PlainBlock,
    steps: u64,
}

impl Interim {
    pub fn new(patch: Arc<Patch>, start: &Start) -> Self {
        let mut block = PlainBlock::new(patch, Sweep::GaussSeidel);
        block.begin(Start { late: false, ..start.clone() });
        Self { block, steps: 0 }
    }

    pub fn receive(&mut self, update: &Update) {
        match update.channel {
            Channel::Interim => self.block.receive(Update { channel: Channel::Ring, ..update.clone() }),
            GUESS => self.block.receive(update.clone()),
            _ => {}
        }
    }

    pub fn step(&mut self, publish: &mut Vec<Update>) {
        self.steps += 1;
        if self.steps <= PATIENCE {
            return;
        }
        let mut said = Vec::new();
        self.block.step(&mut said);
        said.retain(|update| update.channel == Channel::Ring);
        publish.extend(said.into_iter().map(|ring| Update { channel: Channel::Interim, ..ring }));
    }

    pub fn values(&mut self) -> Vec<f64> {
        self.block.values()
    }
}
