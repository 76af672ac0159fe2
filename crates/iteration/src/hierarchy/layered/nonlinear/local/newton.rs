//! Newton's method on one part of a region, with a trust radius.
//!
//! Its measure is the *imbalance*: the sum of the sizes of the residuals. The equations conserve water and are monotone, so solving
//! one column exactly only hands its residual to its neighbours, or to a boundary, and cannot raise that sum. Each step is followed
//! by [such solves](super::columns), and is judged by the imbalance that they leave.

use super::{System, columns::Relaxation, flows::Flows, linear::Linear, region::Part};

/// A part is solved once this much of its imbalance is left. The next cycle moves its surroundings anyway.
const REDUCTION: f64 = 0.1;
/// Where the cycle undoes that much, a part must also come to this part of what its last solve left, unless that asks for this reduction.
const GAIN: f64 = 0.5;
const MOST_REDUCTION: f64 = 1e-3;
/// It gets up to so many steps, each with so many of the linear solver's. As a rule the first is enough.
const MOST_STEPS: [usize; 4] = [3, 20, 20, 20];
/// A column is solved by itself if it has this many times its share of the imbalance: before the first step, and after each.
/// If one step is not enough, many columns are crossing switches, and none of them stands out.
const OUTSTANDING: [f64; 5] = [10.0, 3.0, 0.1, 0.1, 0.1];
/// A step may raise the imbalance by this factor. A pond that fills gains nothing until it spills, and must be let fill.
const MOST_RISE: f64 = 1.2;
/// Any other is cut to this part, up to so many times.
const CUT: f64 = 0.3;
const MOST_CUTS: usize = 5;

/// Room for a solve, which serves for the next too.
#[derive(Default)]
pub(super) struct Newton {
    pub flows: Flows,
    relaxation: Relaxation,
    linear: Linear,
    from: Vec<f64>,
    step: Vec<f64>,
}

impl Newton {
    /// Improves a part's heads in `x`, or starts from those `before` the cycle if they are clearly better. `span` is about how far the heads
    /// differ across the frame.
    pub fn solve(
        &mut self,
        system: &System,
        part: &mut Part,
        x: &mut [f64],
        before: &[f64],
        span: f64,
        must_gain: bool,
    ) {
        self.flows.excerpt.copy(system, &part.columns);
        self.flows.read(x);
        let (rows, mut imbalance) = (self.flows.excerpt.free_rows.clone(), self.flows.evaluate());
        if !(imbalance <= part.imbalance) {
            self.flows.heads.clone_into(&mut self.from);
            rows.clone().for_each(|i| self.flows.heads[i] = before[self.flows.excerpt.rows[i].slot as usize]);
            let of_before = self.flows.evaluate();
            // Where the imbalance is all rounding, the heads before may be the better by chance, and would then be so for ever.
            imbalance = if imbalance <= MOST_RISE * of_before { self.go_back() } else { of_before };
        }
        (part.imbalance, part.radius) = (imbalance, span.min(2.0 * part.radius));
        let to_gain = if must_gain { (GAIN * part.left).max(MOST_REDUCTION * imbalance) } else { f64::INFINITY };
        let enough = to_gain.min(REDUCTION * imbalance);
        imbalance = self.relax(OUTSTANDING[0] * imbalance, span);
        for (most_linear_steps, &outstanding) in MOST_STEPS.into_iter().zip(&OUTSTANDING[1..]) {
            if !(imbalance > enough && imbalance > self.linear.factor(&self.flows, part.radius)) {
                break;
            }
            self.linear.solve(&self.flows.residuals, most_linear_steps, &mut self.step);
            imbalance = self.take(imbalance, enough, outstanding, &mut part.radius, span);
        }
        part.left = imbalance;
        for i in rows.filter(|&i| self.flows.heads[i].is_finite()) {
            x[self.flows.excerpt.rows[i].slot as usize] = self.flows.heads[i];
        }
    }

    /// Takes as much of the step as does no harm, and returns the imbalance that is left. Only the longest moves are cut, so one pond
    /// that would overflow does not hold back all the other rows. A column is cut as a whole, or its cells would be torn apart.
    fn take(&mut self, imbalance: f64, enough: f64, outstanding: f64, radius: &mut f64, span: f64) -> f64 {
        self.flows.heads.clone_into(&mut self.from);
        let mut reach = longest(&self.step).min(*radius);
        for cuts in 0..=MOST_CUTS {
            let Flows { excerpt, heads, .. } = &mut self.flows;
            for rows in excerpt.columns[excerpt.free_columns.clone()].iter().map(|column| column.rows()) {
                let part = (reach / longest(&self.step[rows.clone()])).min(1.0);
                rows.for_each(|i| heads[i] = self.from[i] + part * self.step[i]);
            }
            let left = self.flows.evaluate();
            let left = if left > enough { self.relax(outstanding * left.min(imbalance), span) } else { left };
            if left <= MOST_RISE * imbalance {
                *radius *= if cuts == 0 && left < imbalance { 2.0 } else { 1.0 };
                return left;
            }
            reach *= CUT;
            *radius = reach.max(f64::EPSILON * span);
        }
        self.go_back()
    }

    fn go_back(&mut self) -> f64 {
        std::mem::swap(&mut self.flows.heads, &mut self.from);
        self.flows.evaluate()
    }

    /// Solves the columns that have more than an even share of this `imbalance`, and returns what is left.
    fn relax(&mut self, imbalance: f64, span: f64) -> f64 {
        let share = imbalance / self.flows.excerpt.free_columns.len() as f64;
        self.relaxation.pass(&mut self.flows, share, span)
    }
}

fn longest(step: &[f64]) -> f64 {
    step.iter().fold(0.0, |longest, rise| rise.abs().max(longest))
}
