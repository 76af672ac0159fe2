//! A middle block's or a top's part of each iteration: one cycle from zero, and the sums of the inner products.

use super::{PRODUCTS, TIERS, is_set_up};
use crate::{
    Channel, Payload, Readiness, Start, Step, Unit, UnitId, Update,
    rounds::Rounds,
    tiers::{Tree, UpperUnit},
};

pub(crate) struct LockstepUpper {
    id: UnitId,
    preconditioner: UpperUnit,
    children: Vec<UnitId>,
    /// The parent, or the other tops.
    others: Vec<UnitId>,
    phase: Phase,
    rounds: Rounds,
    /// Whose values the preconditioner is yet to be given in this iteration.
    unread: Vec<UnitId>,
}

#[derive(Clone)]
enum Phase {
    Cycling,
    Gathering,
    /// Holds the sums of the children's products.
    Scattering(Vec<f64>),
    Lost,
}

impl LockstepUpper {
    pub(crate) fn new(id: UnitId, preconditioner: UpperUnit, tree: &Tree) -> Self {
        let (children, others) = (tree.children(id).to_vec(), tree.above(id));
        Self { id, preconditioner, children, others, phase: Phase::Cycling, rounds: Rounds::default(), unread: vec![] }
    }

    fn begin_iteration(&mut self) {
        self.preconditioner.begin(Start::default());
        (self.phase, self.unread) = (Phase::Cycling, [&self.children[..], &self.others].concat());
        self.read();
    }

    fn read(&mut self) {
        self.unread.retain(|&peer| {
            let Some(values) = self.rounds.get(peer, TIERS) else { return true };
            let channel = if peer.tier > self.id.tier { Channel::Coarse } else { Channel::Share };
            self.preconditioner.receive(Update::values(peer, channel, values.to_vec()));
            false
        });
    }

    fn cycle(&mut self, publish: &mut Vec<Update>) -> Step {
        let mut said = Vec::new();
        let step = self.preconditioner.step(&mut said);
        for update in said {
            match &update.payload {
                Payload::Values(values) if update.channel.is_live() => {
                    publish.push(self.rounds.say(update.peer, TIERS, values.iter().copied()));
                }
                _ if is_set_up(&update) => publish.push(update),
                _ => {}
            }
        }
        if matches!(step, Step::Swept { .. }) {
            self.phase = Phase::Gathering;
        }
        step
    }
}

impl Unit for LockstepUpper {
    fn begin(&mut self, start: Start) {
        self.rounds = Rounds::default();
        if start.late { self.phase = Phase::Lost } else { self.begin_iteration() }
    }

    fn receive(&mut self, update: Update) {
        if is_set_up(&update) {
            self.preconditioner.receive(update)
        } else {
            self.rounds.receive(update)
        }
        self.read();
    }

    fn readiness(&self) -> Readiness {
        let awaited = match self.phase {
            Phase::Cycling => return self.preconditioner.readiness(),
            Phase::Gathering => &self.children[..],
            Phase::Scattering(_) => &self.others,
            Phase::Lost => &[],
        };
        if self.rounds.has_all(awaited.iter().copied(), PRODUCTS) { Readiness::Urgent } else { Readiness::Blocked }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        match self.phase.clone() {
            _ if self.readiness() == Readiness::Blocked => {}
            Phase::Cycling => return self.cycle(publish),
            Phase::Gathering => {
                let sums = self.rounds.sum(&self.children, PRODUCTS, None);
                publish.extend(self.others.iter().map(|&other| self.rounds.say(other, PRODUCTS, sums.iter().copied())));
                self.phase = Phase::Scattering(sums);
            }
            Phase::Scattering(own) => {
                let is_top = self.others.iter().all(|other| other.tier == self.id.tier);
                let sums = self.rounds.sum(&self.others, PRODUCTS, is_top.then_some((self.id, &own)));
                publish
                    .extend(self.children.iter().map(|&child| self.rounds.say(child, PRODUCTS, sums.iter().copied())));
                self.rounds.advance();
                self.begin_iteration();
            }
            Phase::Lost => return Step::Unsuited,
        }
        Step::Preparing
    }

    fn values(&mut self) -> Vec<f64> {
        Vec::new()
    }
}
