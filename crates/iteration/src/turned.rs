//! A block of a grid that is numbered layer by layer, run on the upright copy of its patch that multigrid on grids needs.
//!
//! Its neighbours are wrapped alike, so only the right-hand side, the guess and the answer are reordered.

use std::sync::Arc;

use freewheel_model::{Grid, Patch, Slab};

use crate::{Readiness, Start, Step, Unit, Update};

pub(crate) struct Turned {
    block: Box<dyn Unit>,
    /// Where each of the copy's points is in the patch as it was given.
    origins: Vec<u32>,
}

impl Turned {
    pub fn new(patch: &Patch, grid: Grid, make: impl FnOnce(Arc<Patch>) -> Box<dyn Unit>) -> Self {
        let (upright, origins) = patch.upright(grid);
        Self { block: make(Arc::new(upright)), origins }
    }
}

impl Unit for Turned {
    fn begin(&mut self, start: Start) {
        let turn = |given: Slab<f64>| {
            let given = &*given;
            self.origins[..given.len()].iter().map(|&point| given[point as usize]).collect()
        };
        self.block.begin(Start { rhs: start.rhs.map(turn), guess: start.guess.map(turn), ..start });
    }

    fn receive(&mut self, update: Update) {
        self.block.receive(update);
    }

    fn readiness(&self) -> Readiness {
        self.block.readiness()
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        self.block.step(publish)
    }

    fn values(&mut self) -> Vec<f64> {
        let upright = self.block.values();
        let mut given = vec![0.0; upright.len()];
        self.origins.iter().zip(upright).for_each(|(&point, value)| given[point as usize] = value);
        given
    }
}
