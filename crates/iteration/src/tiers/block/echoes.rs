//! How a block learns that its sweeps have been answered, however slow the links.
//!
//! News alone does not show that: a long link may bring some for every sweep, all of it made before the block's own arrived.
//! So a block that needs to know sends a number to its neighbours, and each returns it with its next sweep.

use freewheel_model::Patch;

use crate::{Update, channels::ECHO};

#[derive(Default)]
pub(super) struct Echoes {
    /// The number of the latest call, and whether any neighbour has yet to answer it.
    call: f64,
    is_calling: bool,
    sides: Vec<Side>,
}

/// What passes between the block and one neighbour. A message is the sender's latest call, and the latest that it has heard.
#[derive(Clone, Default)]
struct Side {
    heard: [f64; 2],
    said: [f64; 2],
    /// Since the call. An echo may overtake the rings on a busy link.
    has_sent_ring: bool,
}

impl Echoes {
    pub fn new(patch: &Patch) -> Self {
        Self { sides: vec![Side::default(); patch.neighbours.len()], ..Self::default() }
    }

    pub fn receive(&mut self, neighbour: usize, message: &[f64]) {
        if let Ok(message) = message.try_into() {
            self.sides[neighbour].heard = message;
        }
    }

    pub fn note_ring(&mut self, neighbour: usize) {
        self.sides[neighbour].has_sent_ring = true;
    }

    /// True once for each call, when all have answered it.
    pub fn take_answer(&mut self) -> bool {
        let is_answered = self.is_calling && self.sides.iter().all(|it| it.has_sent_ring && it.heard[1] == self.call);
        self.is_calling &= !is_answered;
        is_answered
    }

    /// Unless the last call is still open.
    pub fn call(&mut self) {
        if !std::mem::replace(&mut self.is_calling, true) {
            self.call += 1.0;
            self.sides.iter_mut().for_each(|side| side.has_sent_ring = false);
        }
    }

    /// Goes with the rings of a sweep. Where nobody calls, nothing is sent.
    pub fn flush(&mut self, patch: &Patch, publish: &mut Vec<Update>) {
        for (side, neighbour) in self.sides.iter_mut().zip(&patch.neighbours) {
            let message = [self.call, side.heard[0]];
            if std::mem::replace(&mut side.said, message) != message {
                publish.push(Update::values(neighbour.block.into(), ECHO, message.to_vec()));
            }
        }
    }
}
