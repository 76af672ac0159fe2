//! A unit above the blocks that only adds up their inner products.

use super::PRODUCTS;
use crate::{Readiness, Start, Step, Unit, UnitId, Update, rounds::Rounds, tiers::Tree};

pub(crate) struct Summer {
    id: UnitId,
    children: Vec<UnitId>,
    /// The parent, or the other tops.
    others: Vec<UnitId>,
    rounds: Rounds,
    /// The sum over the children, once it has been passed on.
    own: Option<Vec<f64>>,
    is_lost: bool,
}

impl Summer {
    pub(crate) fn new(id: UnitId, tree: &Tree) -> Self {
        let (children, others) = (tree.children(id).to_vec(), tree.above(id));
        Self { id, children, others, rounds: Rounds::default(), own: None, is_lost: false }
    }
}

impl Unit for Summer {
    fn begin(&mut self, start: Start) {
        (self.rounds, self.own, self.is_lost) = (Rounds::default(), None, start.late);
    }

    fn receive(&mut self, update: Update) {
        self.rounds.receive(update);
        self.is_lost |= self.rounds.is_left_behind();
    }

    fn readiness(&self) -> Readiness {
        let awaited = if self.own.is_none() { &self.children } else { &self.others };
        let can_step = self.is_lost || self.rounds.has_all(awaited.iter().copied(), PRODUCTS);
        if can_step { Readiness::Urgent } else { Readiness::Blocked }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        if self.is_lost {
            return Step::Unsuited;
        }
        if self.own.is_none() && self.rounds.has_all(self.children.iter().copied(), PRODUCTS) {
            let own = self.own.insert(self.rounds.sum(&self.children, PRODUCTS, None));
            publish.extend(self.others.iter().map(|&other| self.rounds.say(other, PRODUCTS, own.iter().copied())));
        }
        if let Some(own) = self.own.take_if(|_| self.rounds.has_all(self.others.iter().copied(), PRODUCTS)) {
            let is_top = self.others.iter().all(|other| other.tier == self.id.tier);
            let sums = self.rounds.sum(&self.others, PRODUCTS, is_top.then_some((self.id, &own)));
            publish.extend(self.children.iter().map(|&child| self.rounds.say(child, PRODUCTS, sums.iter().copied())));
            self.rounds.advance();
        }
        Step::Preparing
    }

    fn values(&mut self) -> Vec<f64> {
        Vec::new()
    }
}
