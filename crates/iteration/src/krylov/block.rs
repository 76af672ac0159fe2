//! A block's part of each step.

use std::sync::Arc;

use freewheel_model::{Layout, Patch};
use freewheel_numerics::{Absorbed, Subspace};

use super::{BORDER, OVERLAP, PRODUCTS, preconditioner::Preconditioner};
use crate::{Channel, Readiness, Start, Step, Unit, UnitId, Update, patches::rows_of, rounds::Rounds};

/// All blocks together keep directions with about this many values...
const DIRECTION_VALUES: u64 = 8 << 20;
/// ...but no fewer directions than it takes to get anywhere, nor more than it pays to be orthogonal to.
const DIRECTIONS: [u64; 2] = [30, 400];
/// The values that snapshots see change only once in so many steps, so that most snapshots are of one step's vector.
const STEPS_A_SWEEP: u32 = 5;

pub(crate) struct KrylovBlock {
    patch: Arc<Patch>,
    parent: UnitId,
    capacity: usize,
    preconditioner: Preconditioner,
    run: Run,
}

#[derive(Default)]
struct Run {
    start: Start,
    phase: Phase,
    rounds: Rounds,
    /// Absent in a round that multiplies the values to find their residual: the first, and any after one is spent.
    subspace: Option<Subspace>,
    steps: u32,
    values: Vec<f64>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Choosing,
    /// With the direction, on the own rows and those next to them.
    AwaitingBorder(Vec<f64>),
    /// With the direction and its image.
    AwaitingOverlap(Vec<f64>, Vec<f64>),
    AwaitingSums,
}

impl KrylovBlock {
    pub(crate) fn new(layout: &Layout, patch: Arc<Patch>, parent: UnitId) -> Self {
        let capacity = (DIRECTION_VALUES / layout.active()).clamp(DIRECTIONS[0], DIRECTIONS[1]) as usize;
        Self { preconditioner: Preconditioner::new(Arc::clone(&patch)), patch, parent, capacity, run: Run::default() }
    }

    /// Nobody tells a successor that it is one if its whole site has started afresh.
    fn is_lost(&self) -> bool {
        self.run.start.late || self.run.rounds.is_left_behind()
    }

    fn can_step(&self) -> bool {
        let (rounds, neighbours) = (&self.run.rounds, self.patch.neighbours.iter().map(|other| other.block.into()));
        match self.run.phase {
            Phase::Choosing => self.run.start.rhs.is_some(),
            Phase::AwaitingBorder(_) => rounds.has_all(neighbours, BORDER),
            Phase::AwaitingOverlap(..) => rounds.has_all(neighbours, OVERLAP),
            Phase::AwaitingSums => rounds.has_all([self.parent], PRODUCTS),
        }
    }

    fn choose(&mut self, publish: &mut Vec<Update>) -> Phase {
        let Self { patch, preconditioner, run, .. } = self;
        let mut z = vec![0.0; patch.ids.len()];
        match &run.subspace {
            None => z[..run.values.len()].copy_from_slice(&run.values),
            Some(subspace) => preconditioner.direct(subspace.source(), &mut z),
        }
        for neighbour in &patch.neighbours {
            let border = neighbour.exports[0].iter().map(|&point| z[point as usize]);
            publish.push(run.rounds.say(neighbour.block.into(), BORDER, border));
        }
        Phase::AwaitingBorder(z)
    }

    fn multiply(&mut self, mut z: Vec<f64>, publish: &mut Vec<Update>) -> Phase {
        let Self { patch, parent, preconditioner, run, .. } = self;
        for neighbour in &patch.neighbours {
            let border = run.rounds.get(neighbour.block.into(), BORDER).unwrap_or_default();
            neighbour.imports[0].iter().zip(border).for_each(|(&point, &value)| z[point as usize] = value);
        }
        let (own, mut image) = (patch.own_rows(), vec![0.0; patch.stored_rows()]);
        rows_of(patch).top(own).multiply(&z, &mut image[..own]);
        let products = run.subspace.as_ref().map(|subspace| subspace.products(&image, preconditioner.has_strayed()));
        publish.push(run.rounds.say(*parent, PRODUCTS, products.unwrap_or_default()));
        for neighbour in &patch.neighbours {
            let points = neighbour.exports[..patch.overlap()].iter().flat_map(|points| points.iter());
            publish.push(run.rounds.say(neighbour.block.into(), OVERLAP, points.map(|&point| image[point as usize])));
        }
        Phase::AwaitingOverlap(z[..own].to_vec(), image)
    }

    fn propose(&mut self, z: Vec<f64>, mut image: Vec<f64>) -> Phase {
        let Self { patch, capacity, run, .. } = self;
        for neighbour in &patch.neighbours {
            let points = neighbour.imports[..patch.overlap()].iter().flat_map(|points| points.iter());
            let overlap = run.rounds.get(neighbour.block.into(), OVERLAP).unwrap_or_default();
            points.zip(overlap).for_each(|(&point, &value)| image[point as usize] = value);
        }
        match &mut run.subspace {
            Some(subspace) => subspace.propose(z, image),
            None => {
                let rhs = run.start.rhs.as_deref().expect("a block begins with a right-hand side");
                let residual = rhs.iter().zip(image).map(|(b, product)| b - product).collect();
                run.subspace = Some(Subspace::new(z, residual, *capacity));
            }
        }
        Phase::AwaitingSums
    }

    fn advance(&mut self, publish: &mut Vec<Update>) -> (Phase, Step) {
        let Run { rounds, subspace: Some(subspace), steps, values, .. } = &mut self.run else {
            unreachable!("the first round has made the subspace")
        };
        let absorbed = subspace.absorb(rounds.get(self.parent, PRODUCTS).unwrap_or_default());
        rounds.advance();
        let is_spent = matches!(absorbed, Absorbed::Spent);
        if let Absorbed::Pending(products) = absorbed {
            publish.push(rounds.say(self.parent, PRODUCTS, products));
            return (Phase::AwaitingSums, Step::Preparing);
        }
        *steps = if is_spent { 0 } else { (*steps + 1) % STEPS_A_SWEEP };
        if *steps > 0 {
            return (Phase::Choosing, Step::Preparing);
        }
        values.copy_from_slice(subspace.x());
        let residual_squared = subspace.residual_squared();
        self.run.subspace.take_if(|_| is_spent);
        (Phase::Choosing, Step::Swept { residual_squared })
    }
}

impl Unit for KrylovBlock {
    fn begin(&mut self, start: Start) {
        let values = start.guess.as_deref().map_or_else(|| vec![0.0; self.patch.own_rows()], <[f64]>::to_vec);
        self.preconditioner.forget();
        self.run = Run { start, values, ..Run::default() };
    }

    fn receive(&mut self, update: Update) {
        match update.channel {
            Channel::Interim => self.preconditioner.receive(update),
            _ => self.run.rounds.receive(update),
        }
    }

    fn readiness(&self) -> Readiness {
        match self.run.start.rhs {
            None => Readiness::Blocked,
            Some(_) if self.can_step() || self.is_lost() => Readiness::Fresh,
            Some(_) => Readiness::Stale,
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        if self.is_lost() {
            return Step::Unsuited;
        }
        let mut step = Step::Preparing;
        if self.can_step() {
            (self.run.phase, step) = match std::mem::take(&mut self.run.phase) {
                Phase::Choosing => (self.choose(publish), step),
                Phase::AwaitingBorder(z) => (self.multiply(z, publish), step),
                Phase::AwaitingOverlap(z, image) => (self.propose(z, image), step),
                Phase::AwaitingSums => self.advance(publish),
            };
            self.preconditioner.handle_progress();
        } else if let Some(rhs) = &self.run.start.rhs {
            self.preconditioner.look_ahead(self.run.subspace.as_ref().map_or(rhs, Subspace::residual), publish);
        }
        step
    }

    fn values(&mut self) -> Vec<f64> {
        self.run.values.clone()
    }
}
