//! The plain relaxation that fills a block's wait for the tiers, so that a silent unit stops nobody from iterating.

use std::sync::Arc;

use freewheel_model::Patch;

use crate::{
    Channel, Start, Unit, Update,
    plain::{GUESS, PlainBlock, Sweep},
};

/// The wait is usually short, and its work is then thrown away. So the first idle moments are left idle...
const PATIENCE: u32 = 8;
/// ...and rings, which share the slow link with the set-up that is awaited, go out only once in so many sweeps.
const SWEEPS_A_RING: u32 = 4;

pub(super) struct Interim {
    block: PlainBlock,
    steps: u32,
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
        self.steps = self.steps.saturating_add(1);
        let mut said = Vec::new();
        if self.steps > PATIENCE {
            self.block.step(&mut said);
        }
        said.retain(|update| update.channel == Channel::Ring && self.steps.is_multiple_of(SWEEPS_A_RING));
        publish.extend(said.into_iter().map(|ring| Update { channel: Channel::Interim, ..ring }));
    }

    pub fn values(&mut self) -> Vec<f64> {
        self.block.values()
    }
}
