//! Adds the outer terms of a tile to the budgets of its bodies, a batch at a time.
//!
//! Nearly all the cells of a batch are in one body. Their terms are summed in lanes, and the others one by one.

use std::{convert::identity, ops::AddAssign};

use freewheel_groundwater::tile::balances::{BATCH, Balances, Batched, OWN};
use multiversion::multiversion;

use super::{
    budget::{AMOUNTS, Budget},
    reading::Bodies,
};
use crate::sums::reduce;

pub(crate) struct InLanes {
    bodies: Bodies,
    /// The body that the lanes are for, and the [amounts](Budget::amounts) that it has yet to be given.
    main: u32,
    lanes: Box<[Batched<f64>; AMOUNTS]>,
}

impl InLanes {
    pub fn new(bodies: Bodies) -> Self {
        Self { bodies, main: 0, lanes: Box::new([Batched::of(0.0); AMOUNTS]) }
    }

    pub fn include(&mut self, batch: &Balances) {
        if batch.outer.is_empty() {
            return;
        }
        let mut labels = Batched::of(u32::MAX);
        labels
            .iter_mut()
            .zip(&batch.points[..batch.len])
            .for_each(|(it, &point)| *it = self.bodies.labels[point as usize]);
        let (mut are_main, middle) = (places_of(self.main, &labels), labels[batch.len / 2]);
        if middle != self.main && places_of(middle, &labels).bits().count_ones() > are_main.bits().count_ones() {
            self.settle();
            (self.main, are_main) = (middle, places_of(middle, &labels));
        }
        add_terms(&mut self.lanes, batch, &are_main);
        let others = !are_main.bits() & u128::MAX >> (u128::BITS as usize - batch.len);
        if others != 0 {
            batch.outer.for_each_at(
                others,
                #[inline(always)]
                |at, _, term| {
                    let part = Budget::of_outer_term(term, batch.outer.extents.at(at), batch.heads[OWN][at]);
                    self.bodies.budgets[labels[at] as usize].merge(part);
                },
            );
        }
    }

    pub fn finish(mut self) -> Bodies {
        self.settle();
        self.bodies
    }

    fn settle(&mut self) {
        let amounts = self.lanes.each_ref().map(|lanes| reduce(&lanes[..], 0.0, identity, f64::add_assign));
        self.bodies.budgets[self.main as usize].merge(Budget::of_amounts(amounts));
        self.lanes.fill(Batched::of(0.0));
    }
}

fn places_of(label: u32, labels: &Batched<u32>) -> Batched<bool> {
    let mut places = Batched::of(false);
    (0..BATCH).for_each(|at| places[at] = labels[at] == label);
    places
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn add_terms(lanes: &mut [Batched<f64>; AMOUNTS], batch: &Balances, are_main: &Batched<bool>) {
    batch.outer.for_each(
        #[inline(always)]
        |at, is_present, term| {
            let amounts = Budget::of_outer_term(term, batch.outer.extents.at(at), batch.heads[OWN][at]).amounts();
            for (lanes, amount) in lanes.iter_mut().zip(amounts) {
                // So the compiler leaves out those that this sort of term never has.
                let sum = lanes[at];
                lanes[at] = if is_present & are_main[at] & (amount != 0.0) { sum + amount } else { sum };
            }
        },
    );
}
