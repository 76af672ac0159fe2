//! A unit of any method, whose run may have to wait until its neighbours have told it the rest of its right-hand side.
//!
//! A block needs its right-hand side on its overlap too, and in three cases it cannot make that by itself:
//!
//! - A time step's follows from the heads before it, which a block has only on its own rows.
//! - A pinned row's follows from the guess, of which the same is true.
//! - A witness that is tailored to some vector, its centre, solves `A v = d + |r| / θ`, with each row's own sign. The
//!   residual `r` needs the centre beyond the block's own rows.
//!
//! Each takes one exchange with the neighbours. The set-up is kept throughout.

use std::sync::Arc;

use freewheel_model::{
    Patch, Slab,
    groundwater::{Holding, Verdict},
};

use crate::{Equilibrated, Readiness, Start, Step, Unit, Update, channels::RHS, spread::Spread};

pub struct Deferred {
    unit: Box<dyn Unit>,
    /// Until the unit has begun the run.
    waiting: Option<Waiting>,
    /// What has been said for the unit meanwhile, which its first step need not send again.
    announced: Vec<Update>,
}

/// What a block has yet to learn from its neighbours.
#[derive(Default)]
pub struct Lacking {
    /// The right-hand side that it starts with is true only on its own rows.
    pub overlap: bool,
    /// It is to solve for a witness that is tailored to this centre, with this `θ`.
    pub tailoring: Option<(Slab<f64>, f64)>,
}

struct Waiting {
    patch: Arc<Patch>,
    start: Start,
    lacking: Lacking,
    /// Of the first thing that is lacking.
    spread: Spread,
}

impl Deferred {
    pub fn new(unit: Box<dyn Unit>) -> Self {
        Self { unit, waiting: None, announced: Vec::new() }
    }

    /// Takes the place of [`Unit::begin`] for a block.
    pub fn begin_lacking(&mut self, patch: Arc<Patch>, start: Start, lacking: Lacking) {
        self.announced.clear();
        self.learn_next(patch, start, lacking);
    }

    fn learn_next(&mut self, patch: Arc<Patch>, start: Start, lacking: Lacking) {
        let spread = match (&lacking, &start.rhs) {
            (Lacking { overlap: true, .. }, Some(rhs)) => Spread::on(RHS, &patch, rhs[..patch.own_rows()].to_vec()),
            (Lacking { tailoring: Some((centre, _)), .. }, _) => Spread::new(&patch, centre.to_vec()),
            _ => return self.begin(start),
        };
        self.waiting = Some(Waiting { patch, start, lacking, spread });
    }

    fn take_in(&mut self, Waiting { patch, start, mut lacking, mut spread }: Waiting) {
        let mut values = spread.on_every_point(&patch);
        if std::mem::take(&mut lacking.overlap) {
            values.truncate(patch.stored_rows());
        } else if let (Some((_, theta)), Some(rhs)) = (lacking.tailoring.take(), &start.rhs) {
            values = tailored(&patch, rhs, &values, theta);
        }
        self.learn_next(patch, Start { rhs: Some(values.into()), ..start }, lacking);
        spread.others().for_each(|update| self.receive(update));
    }
}

fn tailored(patch: &Patch, b: &[f64], centre: &[f64], theta: f64) -> Vec<f64> {
    let residuals = patch.rows().zip(b).map(|((columns, entries), &b)| {
        columns.iter().zip(entries).fold(b, |r, (&column, entry)| r - entry * centre[column as usize])
    });
    residuals.zip(patch.diagonals()).map(|(r, diagonal)| diagonal + (r / theta).copysign(diagonal)).collect()
}

impl Unit for Deferred {
    fn begin(&mut self, start: Start) {
        self.waiting = None;
        self.unit.begin(start);
    }

    fn receive(&mut self, update: Update) {
        match &mut self.waiting {
            Some(Waiting { patch, spread, .. }) => spread.receive(patch, update),
            None if update.channel == RHS => {}
            None => self.unit.receive(update),
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.waiting {
            Some(Waiting { spread, .. }) if spread.is_waiting() => Readiness::Stale,
            Some(_) => Readiness::Urgent,
            None => self.unit.readiness(),
        }
    }

    fn discord(&self) -> f64 {
        self.unit.discord()
    }

    fn equilibrated(&self) -> Equilibrated {
        self.unit.equilibrated()
    }

    fn disturbance(&mut self) -> Option<f64> {
        if self.waiting.is_some() { None } else { self.unit.disturbance() }
    }

    fn aim_at(&mut self, ample: f64) {
        self.unit.aim_at(ample);
    }

    fn acknowledge(&mut self, publish: &mut Vec<Update>) {
        self.unit.acknowledge(publish);
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        let Some(Waiting { patch, start, spread, .. }) = &mut self.waiting else {
            let (step, announced) = (self.unit.step(publish), std::mem::take(&mut self.announced));
            publish.retain(|update| !announced.contains(update));
            return step;
        };
        if !spread.has_spoken() {
            spread.speak(patch, publish);
            // A survey will change the guess.
            if self.announced.is_empty() && start.survey.is_none() {
                self.unit.announce(start.guess.as_deref(), &mut self.announced);
                publish.extend(self.announced.iter().cloned());
            }
        } else if let Some(waiting) = self.waiting.take_if(|waiting| !waiting.spread.is_waiting()) {
            self.take_in(waiting);
        }
        Step::Preparing
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        self.waiting.is_some() || self.unit.seek_accord(occasion)
    }

    fn values(&mut self) -> Vec<f64> {
        match &self.waiting {
            Some(Waiting { patch, .. }) => vec![0.0; patch.own_rows()],
            None => self.unit.values(),
        }
    }

    fn holding(&self) -> Holding {
        if self.waiting.is_some() {
            Holding { verdict: Verdict::Pending, ..Holding::default() }
        } else {
            self.unit.holding()
        }
    }
}
