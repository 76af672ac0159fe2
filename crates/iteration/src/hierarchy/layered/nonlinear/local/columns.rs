//! Solving single columns, downhill, with their neighbours held.
//!
//! That takes each across its own switches, and is nearly exact for water that runs down a slope as a thin sheet.

use std::collections::BinaryHeap;

use super::{flows::Flows, linear::size};

/// A column is solved no more than so many times in one pass.
const MOST_VISITS: u8 = 5;
const COLUMN_REDUCTION: f64 = 0.05;
const MOST_COLUMN_STEPS: usize = 6;
/// So many halvings of a distance span all that float64 can tell apart.
const MOST_TRIES: usize = 60;
/// A pass ends after so many tries for each column, and so many more. No sweep can be interrupted, and other jobs wait for it.
const TRIES_A_COLUMN: usize = 20;
const SPARE_TRIES: usize = 20_000;

#[derive(Default)]
pub(super) struct Relaxation {
    /// The columns that wait, by their level.
    queue: BinaryHeap<u64>,
    /// For each column, twice the times that it has been solved, and 1 if it waits.
    visits: Vec<u8>,
    /// For each row of one column: its head before a step, the step, and the part of the next row's that it follows.
    steps: Vec<[f64; 3]>,
    /// In this pass.
    tries: usize,
}

impl Relaxation {
    /// Gauss-Seidel on the columns whose imbalance exceeds the `threshold`, the highest first. Returns the imbalance that is left.
    /// `span` is about how far the heads differ across the frame.
    pub fn pass(&mut self, flows: &mut Flows, threshold: f64, span: f64) -> f64 {
        let free = flows.excerpt.free_columns.clone();
        self.tries = 0;
        self.queue.clear();
        self.visits.clear();
        self.visits.resize(free.end, 0);
        free.clone().for_each(|column| self.offer(flows, column, threshold));
        while let Some(column) = self.queue.pop().map(|key| key as u32 as usize)
            && self.tries < SPARE_TRIES + TRIES_A_COLUMN * free.len()
        {
            self.visits[column] += 1;
            let imbalance = flows.imbalance(column);
            if imbalance > threshold {
                self.solve(flows, column, threshold.min(COLUMN_REDUCTION * imbalance), span);
                let beside = flows.excerpt.columns[column].beside.map(|other| other as usize);
                beside
                    .into_iter()
                    .filter(|other| free.contains(other))
                    .for_each(|other| self.offer(flows, other, threshold));
            }
        }
        size(&flows.residuals[flows.excerpt.free_rows.clone()])
    }

    #[inline]
    fn offer(&mut self, flows: &Flows, column: usize, threshold: f64) {
        let visits = self.visits[column];
        if visits.is_multiple_of(2) && visits < 2 * MOST_VISITS && flows.imbalance(column) > threshold {
            let level = (flows.heads[flows.excerpt.columns[column].rows().start] as f32).to_bits();
            let in_order = if level >> 31 == 0 { level | 1 << 31 } else { !level };
            self.queue.push(u64::from(in_order) << 32 | column as u64);
            self.visits[column] += 1;
        }
    }

    /// With its neighbours held, a column's residuals are the downward slopes of a convex energy. So Newton's method converges
    /// from anywhere, if each step stops near the least energy along it.
    fn solve(&mut self, flows: &mut Flows, column: usize, enough: f64, span: f64) {
        let rows = flows.excerpt.columns[column].rows();
        for _ in 0..MOST_COLUMN_STEPS {
            let (rounding, longest) = self.find_step(flows, column);
            let slope = |flows: &Flows| {
                flows.residuals[rows.clone()].iter().zip(&self.steps).map(|(r, it)| r * it[1]).sum::<f64>()
            };
            let first = slope(flows);
            if !(first > 0.0 && first.is_finite()) {
                return;
            }
            // Each is a length and the slope there. The far one is beyond the least energy.
            let (mut length, mut near, mut far) = ((span / longest).min(1.0), (0.0, first), None);
            for attempt in 0..MOST_TRIES {
                self.tries += 1;
                let heads = flows.heads[rows.clone()].iter_mut().zip(&self.steps);
                heads.for_each(|(head, [from, rise, _])| *head = from + length * rise);
                if flows.evaluate_column(column) <= enough.max(rounding) {
                    return;
                }
                let here = (length, slope(flows));
                (near, far) = if here.1 < 0.0 { (near, Some(here)) } else { (here, far) };
                let Some(far) = far.filter(|_| !(-0.1 * first..0.5 * first).contains(&here.1)) else { break };
                // The secant alone can creep, so every other try halves the bracket.
                length = near.0 + (far.0 - near.0) * if attempt % 2 == 0 { near.1 / (near.1 - far.1) } else { 0.5 };
            }
        }
    }

    /// Newton's. Returns the imbalance that rounding alone would leave, and the longest move.
    #[inline]
    fn find_step(&mut self, flows: &Flows, column: usize) -> (f64, f64) {
        self.steps.clear();
        // What holds the rows above, and what they hand down. Nothing is subtracted, so a dry stack loses no digits.
        let (mut held, mut handed, mut rounding) = (0.0, 0.0, 0.0);
        for i in flows.excerpt.columns[column].rows() {
            let (hold, below, residual) = (flows.sideways_slope(i) + held, flows.below(i), flows.residuals[i] + handed);
            let inverse = (hold + below).recip();
            self.steps.push([flows.heads[i], residual * inverse, below * inverse]);
            (held, handed) = (hold * (below * inverse), residual * (below * inverse));
            rounding += (hold + 2.0 * below) * flows.height(i);
        }
        let (mut under, mut longest) = (0.0, 0.0);
        for [_, rise, part] in self.steps.iter_mut().rev() {
            *rise += *part * under;
            (under, longest) = (*rise, rise.abs().max(longest));
        }
        (f64::EPSILON * rounding, longest)
    }
}
