//! A block of any linear method, run on a right-hand side that follows from some vector's residual.
//!
//! A witness that is tailored to that vector, its centre, solves `A v = d + |r| / θ`, with each row's own sign. A block has
//! the centre only on its own rows, so it first exchanges that with its neighbours. The set-up is kept throughout.

use std::sync::Arc;

use freewheel_model::{Patch, Slab};

use crate::{Readiness, Start, Step, Unit, Update, channels::SPREAD, spread::Spread};

pub struct Tailored {
    block: Box<dyn Unit>,
    /// Until the block has begun the run.
    waiting: Option<Waiting>,
}

struct Waiting {
    patch: Arc<Patch>,
    start: Start,
    unit: f64,
    centre: Spread,
}

impl Tailored {
    /// Takes the place of [`Unit::begin`] for one run, whose `start` has the true right-hand side. Later runs pass through.
    pub fn begun(block: Box<dyn Unit>, patch: Arc<Patch>, start: Start, centre: Slab<f64>, unit: f64) -> Self {
        let centre = Spread::new(&patch, centre.to_vec());
        Self { block, waiting: Some(Waiting { patch, start, unit, centre }) }
    }

    fn begin_the_block(&mut self, Waiting { patch, start, unit, mut centre }: Waiting) {
        let (x, b) = (centre.on_every_point(&patch), start.rhs.as_deref().expect("a block has a right-hand side"));
        let residuals = patch.rows().zip(b).map(|((columns, entries), &b)| {
            columns.iter().zip(entries).fold(b, |r, (&column, entry)| r - entry * x[column as usize])
        });
        let rhs =
            residuals.zip(patch.diagonals()).map(|(r, diagonal)| diagonal + (r / unit).copysign(diagonal)).collect();
        self.block.begin(Start { rhs: Some(rhs), ..start });
        centre.others().for_each(|update| self.block.receive(update));
    }
}

impl Unit for Tailored {
    fn begin(&mut self, start: Start) {
        self.waiting = None;
        self.block.begin(start);
    }

    fn receive(&mut self, update: Update) {
        match &mut self.waiting {
            Some(Waiting { patch, centre, .. }) => centre.receive(patch, update),
            None if update.channel == SPREAD => {}
            None => self.block.receive(update),
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.waiting {
            Some(Waiting { centre, .. }) if centre.is_waiting() => Readiness::Stale,
            Some(_) => Readiness::Urgent,
            None => self.block.readiness(),
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        let Some(Waiting { patch, centre, .. }) = &mut self.waiting else { return self.block.step(publish) };
        if !centre.has_spoken() {
            centre.speak(patch, publish);
        } else if let Some(waiting) = self.waiting.take_if(|waiting| !waiting.centre.is_waiting()) {
            self.begin_the_block(waiting);
        }
        Step::Preparing
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        self.waiting.is_some() || self.block.seek_accord(occasion)
    }

    fn values(&mut self) -> Vec<f64> {
        match &self.waiting {
            Some(Waiting { patch, .. }) => vec![0.0; patch.own_rows()],
            None => self.block.values(),
        }
    }
}
