//! A block of any linear method, run on one step of Newton's method (semismooth: Qi and Sun 1993).
//!
//! A run's guess is the step's *origin*. Each block sends its part to its neighbours, takes the slopes `J` and the
//! residual `r` of its patch there, and has a new block of the linear method solve `J δ = r`. Its values are the origin
//! plus `δ`. A successor finds the same origin in the same guess, and so the very same `J`.  
//!
//! The coordinator decides when a step has gone far enough, and starts the next run from a snapshot.

use std::sync::Arc;

use freewheel_model::{Entries, Patch};

use super::{first_values, linearise, relax};
use crate::{Readiness, Start, Step, Unit, Update, channels::SPREAD, spread::Spread};

type MakeLinear = Box<dyn Fn(Arc<Patch>) -> Box<dyn Unit> + Send>;

pub(crate) struct Linearised {
    patch: Arc<Patch>,
    make_linear: MakeLinear,
    run: Run,
}

#[derive(Default)]
struct Run {
    start: Start,
    /// The origin on its way to and from the neighbours, and then a value for each point.
    spread: Spread,
    origin: Vec<f64>,
    /// What the block does with a wait for its neighbours: its own rows, relaxed where they need nobody else's.
    interim: Vec<f64>,
    linear: Option<Box<dyn Unit>>,
}

impl Linearised {
    pub fn new(patch: Arc<Patch>, make_linear: impl Fn(Arc<Patch>) -> Box<dyn Unit> + Send + 'static) -> Self {
        Self { patch, make_linear: Box::new(make_linear), run: Run::default() }
    }

    fn open(&mut self, publish: &mut Vec<Update>) {
        let Self { patch, run, .. } = self;
        run.spread.own = first_values(patch, &run.start);
        run.spread.speak(patch, publish);
    }

    fn wait(&mut self) {
        let Self { patch, run, .. } = self;
        if run.interim.is_empty() {
            return run.interim.clone_from(&run.spread.own);
        }
        let own = patch.own_rows();
        let interior = (0..own).filter(|&i| patch.row(i).0.iter().all(|&j| (j as usize) < own));
        relax(patch, run.start.rhs.as_ref().expect("it has begun"), &mut run.interim, interior);
    }

    fn linearise(&mut self) {
        let Self { patch, make_linear, run } = self;
        run.origin = run.spread.on_every_point(patch);
        let (slopes, residual) = linearise(patch, run.start.rhs.as_ref().expect("it has begun"), &run.origin);
        let entries = Entries::sparse(slopes.starts, slopes.columns, slopes.values);
        let mut linear = make_linear(Arc::new(Patch { entries, terms: None, ..Patch::clone(patch) }));
        linear.begin(Start { rhs: Some(residual.into()), guess: None, ..run.start.clone() });
        run.spread.others().for_each(|update| linear.receive(update));
        (run.linear, run.interim) = (Some(linear), Vec::new());
    }
}

impl Unit for Linearised {
    fn begin(&mut self, start: Start) {
        self.run = Run { start, spread: Spread::new(&self.patch, Vec::new()), ..Run::default() };
    }

    fn receive(&mut self, update: Update) {
        let Self { patch, run, .. } = self;
        match &mut run.linear {
            Some(_) if update.channel == SPREAD => {}
            Some(linear) => linear.receive(update),
            None => run.spread.receive(patch, update),
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.run.linear {
            Some(linear) => linear.readiness(),
            None if self.run.start.rhs.is_none() => Readiness::Blocked,
            None if !self.run.spread.is_waiting() => Readiness::Urgent,
            None => Readiness::Stale,
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        if let Some(linear) = &mut self.run.linear {
            return linear.step(publish);
        } else if !self.run.spread.has_spoken() {
            self.open(publish);
        } else if !self.run.spread.is_waiting() {
            self.linearise();
        } else {
            self.wait();
        }
        Step::Preparing
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        self.run.linear.as_mut().is_none_or(|linear| linear.seek_accord(occasion))
    }

    fn values(&mut self) -> Vec<f64> {
        let Self { patch, run, .. } = self;
        let Some(linear) = &mut run.linear else {
            return if run.interim.is_empty() { first_values(patch, &run.start) } else { run.interim.clone() };
        };
        let mut values = linear.values();
        for (point, (value, &from)) in values.iter_mut().zip(&run.origin).enumerate() {
            let to = from + *value;
            *value = patch.nonlinear_row(point).map_or(to, |(kind, row)| kind.restrain(row, from, to));
        }
        run.start.rhs.iter().for_each(|b| relax_strained_rows(patch, b, &run.origin, &mut values));
        values
    }
}

/// Other blocks' rows are taken to stand at the origin.
fn relax_strained_rows(patch: &Patch, b: &[f64], origin: &[f64], values: &mut Vec<f64>) {
    let is_strained =
        |&point: &usize| patch.nonlinear_row(point).is_some_and(|(kind, row)| kind.is_strained(row, values[point]));
    let (own, strained) = (values.len(), Vec::from_iter((0..values.len()).filter(is_strained)));
    if !strained.is_empty() {
        values.extend(&origin[own..]);
        relax(patch, b, values, strained.into_iter());
        values.truncate(own);
    }
}
