//! A block's part of each iteration.

use std::sync::Arc;

use freewheel_model::Patch;

use super::{BORDER, OVERLAP, PRODUCTS, TIERS, is_set_up};
use crate::{
    Channel, Payload, Readiness, Start, Step, Unit, UnitId, Update, patches::rows_of, rounds::Rounds,
    tiers::TieredBlock,
};

pub(crate) struct LockstepBlock {
    patch: Arc<Patch>,
    preconditioner: TieredBlock,
    parent: UnitId,
    run: Run,
}

#[derive(Default)]
struct Run {
    phase: Phase,
    rounds: Rounds,
    /// On the own rows: the solution and the direction.
    x: Vec<f64>,
    p: Vec<f64>,
    /// The preconditioned residual, on the own rows and those next to them.
    z: Vec<f64>,
    /// On the stored rows: the residual, `A p` and `A z`.
    r: Vec<f64>,
    ap: Vec<f64>,
    az: Vec<f64>,
    p_dot_ap: f64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Unbegun,
    Relaxing,
    AwaitingCoarse,
    AwaitingBorder,
    AwaitingProducts,
    Lost,
}

impl LockstepBlock {
    pub(crate) fn new(patch: Arc<Patch>, preconditioner: TieredBlock, parent: UnitId) -> Self {
        Self { patch, preconditioner, parent, run: Run::default() }
    }

    fn can_step(&self) -> bool {
        let (rounds, neighbours) = (&self.run.rounds, self.patch.neighbours.iter().map(|n| n.block.into()));
        match self.run.phase {
            Phase::Unbegun => false,
            Phase::Relaxing => self.preconditioner.readiness() > Readiness::Stale,
            Phase::AwaitingCoarse => rounds.has_all([self.parent], TIERS),
            Phase::AwaitingBorder => rounds.has_all(neighbours, BORDER),
            Phase::AwaitingProducts => rounds.has_all([self.parent], PRODUCTS) && rounds.has_all(neighbours, OVERLAP),
            Phase::Lost => true,
        }
    }

    fn begin_iteration(&mut self) {
        self.preconditioner.begin(Start { rhs: Some(self.run.r.clone().into()), ..Start::default() });
        self.run.phase = Phase::Relaxing;
    }

    /// The preconditioner's first share is answered with zeros, and the one after its sweep goes to the parent.
    fn relax(&mut self, publish: &mut Vec<Update>) -> Step {
        let mut said = Vec::new();
        let step = self.preconditioner.step(&mut said);
        for update in said {
            match (&update.payload, update.channel, step) {
                (Payload::Values(share), Channel::Share, Step::Swept { .. }) => {
                    publish.push(self.run.rounds.say(self.parent, TIERS, share.iter().copied()));
                    self.run.phase = Phase::AwaitingCoarse;
                }
                (Payload::Values(share), Channel::Share, _) => {
                    self.preconditioner.receive(Update::values(self.parent, Channel::Coarse, vec![0.0; share.len()]));
                }
                _ if is_set_up(&update) => publish.push(update),
                _ => {}
            }
        }
        step
    }

    fn add_coarse(&mut self, publish: &mut Vec<Update>) {
        let Self { patch, preconditioner, parent, run } = self;
        let u = run.rounds.get(*parent, TIERS).unwrap_or_default();
        preconditioner.receive(Update::values(*parent, Channel::Coarse, u.to_vec()));
        run.z = preconditioner.values();
        run.z.resize(patch.within[1] as usize, 0.0);
        for neighbour in &patch.neighbours {
            let border = neighbour.exports[0].iter().map(|&point| run.z[point as usize]);
            publish.push(run.rounds.say(neighbour.block.into(), BORDER, border));
        }
        run.phase = Phase::AwaitingBorder;
    }

    fn multiply(&mut self, publish: &mut Vec<Update>) {
        let Self { patch, parent, run, .. } = self;
        for neighbour in &patch.neighbours {
            let border = run.rounds.get(neighbour.block.into(), BORDER).unwrap_or_default();
            neighbour.imports[0].iter().zip(border).for_each(|(&point, &z)| run.z[point as usize] = z);
        }
        let mut products = [0.0; 3];
        for i in 0..patch.own_rows() {
            run.az[i] = rows_of(patch).dot(i, &run.z);
            products.iter_mut().zip([run.r[i], run.az[i], run.ap[i]]).for_each(|(sum, other)| *sum += run.z[i] * other);
        }
        publish.push(run.rounds.say(*parent, PRODUCTS, products));
        for neighbour in &patch.neighbours {
            let points = neighbour.exports[..patch.overlap()].iter().flat_map(|points| points.iter());
            publish.push(run.rounds.say(neighbour.block.into(), OVERLAP, points.map(|&point| run.az[point as usize])));
        }
        run.phase = Phase::AwaitingProducts;
    }

    fn advance(&mut self) {
        let Self { patch, parent, run, .. } = self;
        let Some(&[z_dot_r, z_dot_az, z_dot_ap]) = run.rounds.get(*parent, PRODUCTS) else { return };
        for neighbour in &patch.neighbours {
            let points = neighbour.imports[..patch.overlap()].iter().flat_map(|points| points.iter());
            let overlap = run.rounds.get(neighbour.block.into(), OVERLAP).unwrap_or_default();
            points.zip(overlap).for_each(|(&point, &az)| run.az[point as usize] = az);
        }
        let ratio = |a: f64, b: f64| if b == 0.0 { 0.0 } else { a / b };
        let beta = ratio(z_dot_ap, run.p_dot_ap);
        run.p_dot_ap = z_dot_az - beta * z_dot_ap;
        let alpha = ratio(z_dot_r, run.p_dot_ap);
        for ((x, p), z) in run.x.iter_mut().zip(&mut run.p).zip(&run.z) {
            *p = z - beta * *p;
            *x += alpha * *p;
        }
        for ((r, ap), az) in run.r.iter_mut().zip(&mut run.ap).zip(&run.az) {
            *ap = az - beta * *ap;
            *r -= alpha * *ap;
        }
        run.rounds.advance();
        self.begin_iteration();
    }
}

impl Unit for LockstepBlock {
    fn begin(&mut self, start: Start) {
        let (own, stored) = (|| vec![0.0; self.patch.own_rows()], || vec![0.0; self.patch.stored_rows()]);
        let r = start.rhs.expect("a block begins with a right-hand side").to_vec();
        self.run = Run { x: own(), p: own(), r, ap: stored(), az: stored(), ..Run::default() };
        if start.late { self.run.phase = Phase::Lost } else { self.begin_iteration() }
    }

    fn receive(&mut self, update: Update) {
        if is_set_up(&update) { self.preconditioner.receive(update) } else { self.run.rounds.receive(update) }
    }

    fn readiness(&self) -> Readiness {
        match self.run.phase {
            _ if !self.can_step() => Readiness::Blocked,
            Phase::Relaxing => self.preconditioner.readiness(),
            _ => Readiness::Fresh,
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        match self.run.phase {
            Phase::Relaxing if self.can_step() => return self.relax(publish),
            Phase::AwaitingCoarse if self.can_step() => self.add_coarse(publish),
            Phase::AwaitingBorder if self.can_step() => self.multiply(publish),
            Phase::AwaitingProducts if self.can_step() => self.advance(),
            Phase::Lost => return Step::Unsuited,
            _ => {}
        }
        Step::Preparing
    }

    fn values(&mut self) -> Vec<f64> {
        self.run.x.clone()
    }
}
