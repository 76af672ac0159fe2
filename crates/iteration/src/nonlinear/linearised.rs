//! A block of any linear method, run on one step of Newton's method (semismooth: Qi and Sun 1993).
//!
//! A run's guess is the step's *origin*. Each block sends its part to its neighbours, takes the slopes `J` and the
//! residual `r` of its patch there, and has a new block of the linear method solve `J δ = r`. Its values are the origin
//! plus `δ`. A successor finds the same origin in the same guess, and so the very same `J`.
//!
//! The coordinator decides when a step has gone far enough, and starts the next run from a snapshot.

use std::sync::Arc;

use freewheel_model::{Patch, Slab};

use super::{first_values, linearise, relax};
use crate::{
    Channel, Payload, Readiness, Start, Step, Unit, Update,
    plain::{guess_for, is_guess, neighbour_index, take_guess},
};

/// Apart from the linear methods' own, and below those of [`rounds`](crate::rounds).
const ORIGIN: Channel = Channel::Start(15);

type MakeLinear = Box<dyn Fn(Arc<Patch>) -> Box<dyn Unit> + Send>;

pub(crate) struct Linearised {
    patch: Arc<Patch>,
    make_linear: MakeLinear,
    run: Run,
}

#[derive(Default)]
struct Run {
    start: Start,
    /// A value for each own row from the first step on, and for each point once all neighbours have spoken.
    origin: Vec<f64>,
    borders: Vec<Option<Slab<f64>>>,
    /// What the block does with a wait for its neighbours: its own rows, relaxed where they need nobody else's.
    interim: Vec<f64>,
    /// The newest of what has come for the linear block before there was one.
    early: Vec<Update>,
    linear: Option<Box<dyn Unit>>,
}

impl Linearised {
    pub fn new(patch: Arc<Patch>, make_linear: impl Fn(Arc<Patch>) -> Box<dyn Unit> + Send + 'static) -> Self {
        Self { patch, make_linear: Box::new(make_linear), run: Run::default() }
    }

    fn open(&mut self, publish: &mut Vec<Update>) {
        let Self { patch, run, .. } = self;
        run.origin = first_values(patch, &run.start);
        for (i, neighbour) in patch.neighbours.iter().enumerate() {
            publish.push(Update::values(neighbour.block.into(), ORIGIN, guess_for(patch, i, Some(&run.origin))));
        }
    }

    fn wait(&mut self) {
        let Self { patch, run, .. } = self;
        if run.interim.is_empty() {
            return run.interim.clone_from(&run.origin);
        }
        let own = patch.own_rows();
        let interior = (0..own).filter(|&i| patch.row(i).0.iter().all(|&j| (j as usize) < own));
        relax(patch, run.start.rhs.as_ref().expect("it has begun"), &mut run.interim, interior);
    }

    fn linearise(&mut self) {
        let Self { patch, make_linear, run } = self;
        run.origin.resize(patch.ids.len(), 0.0);
        for (i, border) in run.borders.iter().flatten().enumerate() {
            take_guess(patch, i, border, &mut run.origin);
        }
        let (slopes, residual) = linearise(patch, run.start.rhs.as_ref().expect("it has begun"), &run.origin);
        let (starts, columns, values) = (slopes.starts.into(), slopes.columns.into(), slopes.values.into());
        let mut linear = make_linear(Arc::new(Patch { starts, columns, values, terms: None, ..Patch::clone(patch) }));
        linear.begin(Start { rhs: Some(residual.into()), guess: None, ..run.start.clone() });
        run.early.drain(..).for_each(|update| linear.receive(update));
        (run.linear, run.interim) = (Some(linear), Vec::new());
    }

    fn has_every_border(&self) -> bool {
        self.run.borders.iter().all(Option::is_some)
    }
}

impl Unit for Linearised {
    fn begin(&mut self, start: Start) {
        self.run = Run { start, borders: vec![None; self.patch.neighbours.len()], ..Run::default() };
    }

    fn receive(&mut self, update: Update) {
        let Self { patch, run, .. } = self;
        if update.channel == ORIGIN {
            if let (Some(i), Payload::Values(values)) = (neighbour_index(patch, update.peer), update.payload)
                && is_guess(patch, i, &values)
                && let Some(border) = run.borders.get_mut(i)
            {
                *border = Some(values);
            }
        } else if let Some(linear) = &mut run.linear {
            linear.receive(update);
        } else {
            run.early.retain(|older| (older.peer, older.channel) != (update.peer, update.channel));
            run.early.push(update);
        }
    }

    fn readiness(&self) -> Readiness {
        match &self.run.linear {
            Some(linear) => linear.readiness(),
            None if self.run.start.rhs.is_none() => Readiness::Blocked,
            None if self.run.origin.is_empty() || self.has_every_border() => Readiness::Urgent,
            None => Readiness::Stale,
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        if let Some(linear) = &mut self.run.linear {
            return linear.step(publish);
        } else if self.run.origin.is_empty() {
            self.open(publish);
        } else if self.has_every_border() {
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
        values
    }
}
