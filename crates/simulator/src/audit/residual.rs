//! `b − f(x)` as a user would compute it: from the whole system, knowing nothing of borders or tallies.

use bytes::Bytes;
use freewheel_certificate::Norm;
use freewheel_model::kind::Row;

use crate::{Order, Problem, Source};

pub(super) struct Equations<'a> {
    pub problem: &'a Problem,
    b: Vec<f64>,
}

pub(super) struct Recomputed {
    pub rows: Vec<f64>,
    /// How far rounding alone could put another such computation from this one, in the 2-norm.
    pub rounding: f64,
}

impl<'a> Equations<'a> {
    pub fn of(order: &'a Order) -> Self {
        let problem = &*order.problem;
        let b = match &order.rhs {
            Source::File(vector) => vector.clone(),
            Source::Night(night) => problem.on_night(*night).expect("it is from the gallery").1,
            _ => problem.rhs.clone(),
        };
        Self { problem, b }
    }

    /// Puts a vector's blocks together.
    pub fn gather(&self, blobs: &[Bytes]) -> Vec<f64> {
        let mut x = vec![f64::NAN; self.b.len()];
        for (patch, blob) in self.problem.parts.patches.iter().zip(blobs) {
            for (&row, &value) in patch.ids[..patch.own_rows()].iter().zip(blob.as_chunks().0) {
                x[row as usize] = f64::from_le_bytes(value);
            }
        }
        x
    }

    pub fn residual(&self, x: &[f64]) -> Recomputed {
        let (rows, roundings): (_, Vec<f64>) = (0..x.len()).map(|row| self.row_residual(row, x)).unzip();
        Recomputed { rows, rounding: roundings.into_iter().fold(0.0, f64::hypot) }
    }

    /// What a relative tolerance is relative to: the residual of zero, or in a groundwater model each cell's outer flow.
    pub fn scale(&self, x: &[f64]) -> Recomputed {
        let Some(terms) = self.problem.terms.as_ref().filter(|terms| terms.kind.name() == "groundwater") else {
            return self.residual(&vec![0.0; x.len()]);
        };
        let flow = |(row, entries): (usize, &Vec<(u64, f64)>)| {
            let own = entries.iter().position(|&(j, _)| j == row as u64).expect("every row has a diagonal");
            let (entries, level) = (&Vec::from_iter(entries.iter().map(|it| it.1)), vec![x[row]; entries.len()]);
            match terms.of(row) {
                [] => self.b[row] - entries.iter().sum::<f64>() * x[row],
                numbers => self.b[row] - terms.kind.outer_loss(Row { entries, own, terms: numbers }, &level).value(),
            }
        };
        Recomputed { rows: self.problem.matrix.iter().enumerate().map(flow).collect(), rounding: 0.0 }
    }

    /// One row's residual, and a bound on its rounding.
    pub fn row_residual(&self, row: usize, x: &[f64]) -> (f64, f64) {
        let (entries, b) = (&self.problem.matrix[row], self.b[row]);
        let unknown = |entry: usize| x[entries[entry].0 as usize];
        let terms = self.problem.terms.as_ref().map(|terms| (terms.kind, terms.of(row)));
        let (value, magnitude) = match terms.filter(|(_, terms)| !terms.is_empty()) {
            None => {
                let products = entries.iter().map(|&(column, entry)| entry * x[column as usize]);
                (products.clone().sum(), products.map(f64::abs).sum())
            }
            Some((kind, terms)) if kind.name() == "decision" => {
                let (best, magnitude) = best_worth(terms, unknown);
                (x[row] - best, 4.0 * (x[row].abs() + magnitude))
            }
            // Only here does the audit lean on what it checks. The tests against MODFLOW do not.
            Some((kind, terms)) => {
                let (near, values): (Vec<_>, Vec<_>) = entries.iter().map(|&(j, entry)| (x[j as usize], entry)).unzip();
                let own = entries.iter().position(|&(j, _)| j == row as u64).expect("every row has a diagonal");
                let value = kind.value(Row { entries: &values, own, terms }, &near);
                (value.value(), value.value().abs() + value.error() / f64::EPSILON)
            }
        };
        (b - value, (entries.len() + 1) as f64 * (f64::EPSILON * (b.abs() + magnitude) + f64::MIN_POSITIVE))
    }
}

impl Recomputed {
    /// NaN if any row is.
    pub fn norm(&self, norm: Norm) -> f64 {
        match norm {
            Norm::Two => self.rows.iter().copied().fold(0.0, f64::hypot),
            Norm::Max => largest(self.rows.iter().copied()),
        }
    }
}

pub(super) fn largest(values: impl Iterator<Item = f64>) -> f64 {
    values.map(f64::abs).max_by(f64::total_cmp).unwrap_or(0.0)
}

/// The right side of Bellman's equation, and the size of what was summed for it.
fn best_worth(terms: &[f64], unknown: impl Fn(usize) -> f64) -> (f64, f64) {
    let (discount, mut actions, mut best, mut magnitude) = (terms[0], &terms[1..], f64::NEG_INFINITY, 0.0_f64);
    while let [reward, count, rest @ ..] = actions {
        let outcomes;
        (outcomes, actions) = rest.split_at(2 * *count as usize);
        let futures = outcomes.chunks(2).map(|outcome| discount * outcome[1] * unknown(outcome[0] as usize));
        best = best.max(reward + futures.clone().sum::<f64>());
        magnitude = magnitude.max(reward.abs() + futures.map(f64::abs).sum::<f64>());
    }
    (best, magnitude)
}
