//! Newton's method on one part of a region, with a trust radius.
//!
//! Its measure is the *imbalance*: the sum of the sizes of the residuals. The equations conserve water and are monotone, so solving
//! one column exactly only hands its residual to its neighbours, or to a boundary, and cannot raise that sum. Each step is followed
//! by such solves, downhill, which take the columns across their own switches. It is judged by the imbalance that they leave.

use freewheel_model::Stencil;
use freewheel_numerics::headroom;

use super::{
    linear::{Matrix, OWN, solve_column},
    region::{Evaluator, Part},
};
use crate::hierarchy::layered::nonlinear::sites::Sites;

/// A part is solved once this much of its imbalance is left. The next cycle moves its surroundings anyway.
const REDUCTION: f64 = 0.1;
const MOST_STEPS: usize = 4;
/// A step may raise the imbalance by this factor. A pond that fills gains nothing until it spills, and must be let fill.
const MOST_RISE: f64 = 1.2;
/// Any other is cut to this part, up to so many times.
const CUT: f64 = 0.3;
const MOST_CUTS: usize = 5;
/// How often the columns that have more than their share of the imbalance are solved, after each step.
const PASSES: usize = 2;
const COLUMN_REDUCTION: f64 = 0.05;
const MOST_COLUMN_STEPS: usize = 6;
/// So many halvings of a distance span all that float64 can tell apart.
const MOST_TRIES: usize = 60;

pub(super) struct Newton<'a> {
    evaluator: Evaluator<'a>,
    part: &'a Part,
    /// The whole frame's.
    x: &'a mut [f64],
    residuals: Vec<f64>,
    /// About how far the unknowns differ across the frame.
    span: f64,
    /// Room for one column's stencils, step and origin.
    room: (Vec<Stencil>, Vec<f64>, Vec<f64>),
}

impl<'a> Newton<'a> {
    pub fn new(sites: &'a Sites, part: &'a Part, x: &'a mut [f64], span: f64) -> Self {
        let (evaluator, residuals) = (Evaluator::new(sites), vec![0.0; part.rows.len()]);
        Self { evaluator, part, x, residuals, span, room: Default::default() }
    }

    /// Starts from `x` or from the `other` values, whichever are better. Returns the solution, and leaves `x` as it was.
    /// No step moves an unknown by more than the `radius`, which follows how the steps fare.
    pub fn solve(mut self, other: &[f64], radius: &mut f64) -> Vec<f64> {
        let given = self.values();
        let (of_other, mut imbalance) = (self.move_to(other.iter().copied()), self.move_to(given.iter().copied()));
        if !(imbalance <= of_other) {
            imbalance = self.move_to(other.iter().copied());
        }
        let enough = REDUCTION * imbalance;
        (imbalance, *radius) = (self.relax(imbalance), self.span.min(2.0 * *radius));
        for _ in 0..MOST_STEPS {
            let Some(step) = (imbalance > enough).then(|| self.correction(imbalance, *radius)).flatten() else { break };
            imbalance = self.take(&step, imbalance, enough, radius);
        }
        let solution = self.values();
        self.part.rows.iter().zip(given).for_each(|(row, value)| self.x[row.slot()] = value);
        solution
    }

    fn values(&self) -> Vec<f64> {
        self.part.rows.iter().map(|row| self.x[row.slot()]).collect()
    }

    /// Returns the imbalance there.
    fn move_to(&mut self, values: impl Iterator<Item = f64>) -> f64 {
        self.part.rows.iter().zip(values).for_each(|(row, value)| self.x[row.slot()] = value);
        (0..self.part.columns.len()).map(|column| self.evaluate(column)).sum()
    }

    /// Takes a column's residuals again, and returns its imbalance.
    fn evaluate(&mut self, column: usize) -> f64 {
        for i in self.part.columns[column].rows() {
            self.residuals[i] = self.evaluator.residual(&self.part.rows[i], self.x);
        }
        self.imbalance(column)
    }

    fn imbalance(&self, column: usize) -> f64 {
        self.residuals[self.part.columns[column].rows()].iter().map(|residual| residual.abs()).sum()
    }

    /// Newton's, unless the imbalance is only rounding. A pond that has yet to reach its outlet would rise without limit. So each
    /// row is held by its residual over the `radius`, which bounds the step by about that, and vanishes at the answer.
    fn correction(&mut self, imbalance: f64, radius: f64) -> Option<Vec<f64>> {
        headroom::expect(3 * size_of::<Stencil>() * self.residuals.len());
        let mut rounding = 0.0;
        let stencils = Vec::from_iter(self.part.rows.iter().zip(&self.residuals).map(|(row, residual)| {
            let mut stencil = self.evaluator.derivatives(row, self.x);
            rounding += f64::EPSILON / 4.0 * stencil[OWN] * self.x[row.slot()].abs();
            stencil[OWN] += residual.abs() / radius;
            stencil
        }));
        let step =
            (imbalance > rounding).then(|| Matrix::new(stencils, &self.part.neighbours).solve(&self.residuals))?;
        Some(step.into_iter().map(|rise| rise.min(radius).max(-radius)).collect())
    }

    /// Takes as much of a step as does no harm, and returns the imbalance that is left. Only the longest moves are cut, so one pond
    /// that would overflow does not hold back all the other rows.
    fn take(&mut self, step: &[f64], imbalance: f64, enough: f64, radius: &mut f64) -> f64 {
        let (from, mut reach) = (self.values(), longest(step));
        for cuts in 0..=MOST_CUTS {
            let left = self.move_to(from.iter().zip(step).map(|(from, rise)| from + rise.min(reach).max(-reach)));
            let left = if left > enough { self.relax(left.min(imbalance)) } else { left };
            if left <= MOST_RISE * imbalance {
                *radius *= if cuts == 0 && left < imbalance { 2.0 } else { 1.0 };
                return left;
            }
            reach *= CUT;
            *radius = reach.max(f64::EPSILON * self.span);
        }
        self.move_to(from.into_iter())
    }

    /// Gauss-Seidel, downhill, on the columns that have more than an even share of this `imbalance`. Returns what is left.
    fn relax(&mut self, imbalance: f64) -> f64 {
        let Part { columns, rows, .. } = self.part;
        let mut order = Vec::from_iter(columns.iter().map(|it| self.x[rows[it.rows().start].slot()]).enumerate());
        order.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        let (share, mut is_stale) = (imbalance / columns.len() as f64, vec![false; columns.len()]);
        for &(column, _) in std::iter::repeat_n(&order, PASSES).flatten() {
            let own = if is_stale[column] { self.evaluate(column) } else { self.imbalance(column) };
            if own > share {
                self.solve_column(column, share.min(COLUMN_REDUCTION * own));
                columns[column].beside.iter().for_each(|&other| is_stale[other as usize] = true);
            }
            is_stale[column] = false;
        }
        (0..columns.len())
            .map(|column| if is_stale[column] { self.evaluate(column) } else { self.imbalance(column) })
            .sum()
    }

    /// With its neighbours held, a column's residuals are the downward slopes of a convex energy. So Newton's method converges
    /// from anywhere, if each step stops near the least energy along it.
    fn solve_column(&mut self, column: usize, enough: f64) {
        let (mut stencils, mut step, mut from) = std::mem::take(&mut self.room);
        let range = self.part.columns[column].rows();
        let rows = &self.part.rows[range.clone()];
        'steps: for _ in 0..MOST_COLUMN_STEPS {
            stencils.splice(.., rows.iter().map(|row| self.evaluator.derivatives(row, self.x)));
            from.splice(.., rows.iter().map(|row| self.x[row.slot()]));
            let rounding = stencils.iter().zip(&from).map(|(it, x)| f64::EPSILON * it[OWN] * x.abs()).sum();
            self.residuals[range.clone()].clone_into(&mut step);
            solve_column(&mut stencils, &mut step);
            let slope = |residuals: &[f64]| residuals[range.clone()].iter().zip(&step).map(|(r, s)| r * s).sum::<f64>();
            let first = slope(&self.residuals);
            if !(first > 0.0 && first.is_finite()) {
                break;
            }
            // Each is a length and the slope there. The far one is beyond the least energy.
            let (mut length, mut near, mut far) = ((self.span / longest(&step)).min(1.0), (0.0, first), None);
            for attempt in 0..MOST_TRIES {
                rows.iter().zip(&from).zip(&step).for_each(|((row, x), rise)| self.x[row.slot()] = x + length * rise);
                if self.evaluate(column) <= enough.max(rounding) {
                    break 'steps;
                }
                let here = (length, slope(&self.residuals));
                (near, far) = if here.1 < 0.0 { (near, Some(here)) } else { (here, far) };
                let Some(far) = far.filter(|_| !(-0.1 * first..0.5 * first).contains(&here.1)) else { break };
                // The secant alone can creep, so every other try halves the bracket.
                length = near.0 + (far.0 - near.0) * if attempt % 2 == 0 { near.1 / (near.1 - far.1) } else { 0.5 };
            }
        }
        self.room = (stencils, step, from);
    }
}

fn longest(step: &[f64]) -> f64 {
    step.iter().fold(0.0, |longest, rise| rise.abs().max(longest))
}
