//! How far a vector is from the exact solution, found by solving for it.

use freewheel_model::kind::{Row, Terms};

use super::residual::{Equations, largest};

impl Equations<'_> {
    /// The largest error of any unknown. `None` if no solution is found near it.
    pub fn error(&self, x: &[f64]) -> Option<f64> {
        match &self.problem.terms {
            None => Some(largest(eliminate(&self.problem.matrix, self.residual(x).rows).into_iter())),
            Some(terms) if terms.kind.name() == "decision" => {
                Some(largest(self.iterate_values(x.to_vec()).iter().zip(x).map(|(exact, x)| exact - x)))
            }
            Some(terms) => Some(largest(self.refine(terms, x.to_vec())?.iter().zip(x).map(|(exact, x)| exact - x))),
        }
    }

    /// Takes Newton's steps, until one is taken from a vector whose every row is right to its rounding.
    fn refine(&self, terms: &Terms, mut x: Vec<f64>) -> Option<Vec<f64>> {
        for _ in 0..30 {
            let (residual, roundings): (Vec<_>, Vec<_>) = (0..x.len()).map(|row| self.row_residual(row, &x)).unzip();
            let is_last = residual.iter().zip(roundings).all(|(residual, rounding)| residual.abs() <= rounding);
            let slopes = Vec::from_iter((0..x.len()).map(|row| self.slopes(terms, row, &x)));
            x.iter_mut().zip(eliminate(&slopes, residual)).for_each(|(x, step)| *x += step);
            if is_last {
                return Some(x);
            }
        }
        None
    }

    fn slopes(&self, terms: &Terms, row: usize, x: &[f64]) -> Vec<(u64, f64)> {
        let (columns, entries): (Vec<_>, Vec<_>) = self.problem.matrix[row].iter().copied().unzip();
        let mut slopes = entries.clone();
        if !terms.of(row).is_empty() {
            let own = columns.iter().position(|&column| column == row as u64).expect("every row has a diagonal");
            let near = Vec::from_iter(columns.iter().map(|&column| x[column as usize]));
            slopes.fill(0.0);
            terms.kind.slopes(Row { entries: &entries, own, terms: terms.of(row) }, &near, &mut slopes);
        }
        columns.into_iter().zip(slopes).collect()
    }

    /// Iterates until every row is right to its rounding.
    fn iterate_values(&self, mut x: Vec<f64>) -> Vec<f64> {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for row in 0..x.len() {
                let (residual, rounding) = self.row_residual(row, &x);
                x[row] += residual;
                has_moved |= residual.abs() > rounding;
            }
        }
        x
    }
}

/// Gaussian elimination. Every matrix here is an M-matrix, and needs no pivoting.
fn eliminate(matrix: &[Vec<(u64, f64)>], mut b: Vec<f64>) -> Vec<f64> {
    let mut upper: Vec<Vec<f64>> = Vec::new();
    for (i, entries) in matrix.iter().enumerate() {
        let mut row = vec![0.0; b.len()];
        entries.iter().for_each(|&(column, entry)| row[column as usize] = entry);
        for (k, pivot_row) in upper.iter().enumerate().skip(entries[0].0 as usize) {
            let factor = row[k] / pivot_row[0];
            row[k..].iter_mut().zip(pivot_row).for_each(|(entry, above)| *entry -= factor * above);
            b[i] -= factor * b[k];
        }
        row.truncate(row.iter().rposition(|&entry| entry != 0.0).expect("the matrix is not singular") + 1);
        upper.push(row.split_off(i));
    }
    for (i, row) in upper.iter().enumerate().rev() {
        b[i] = (b[i] - row[1..].iter().zip(&b[i + 1..]).map(|(entry, x)| entry * x).sum::<f64>()) / row[0];
    }
    b
}
