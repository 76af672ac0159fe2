//! Certificates and error bounds judged in rational arithmetic, where nothing is rounded.

use dashu_ratio::RBig;
use freewheel_certificate::{Norm, Tolerance};
use freewheel_simulator::{Breach, Promise};

pub struct Exact {
    matrix: Vec<Vec<(usize, RBig)>>,
    rhs: Vec<RBig>,
}

fn exactly(value: f64) -> RBig {
    RBig::try_from(value).expect("only finite numbers are judged")
}

impl Exact {
    pub fn new(matrix: &[Vec<(u64, f64)>], rhs: &[f64]) -> Self {
        let row =
            |row: &Vec<(u64, f64)>| row.iter().map(|&(column, entry)| (column as usize, exactly(entry))).collect();
        Self { matrix: matrix.iter().map(row).collect(), rhs: rhs.iter().copied().map(exactly).collect() }
    }

    pub fn judge(&self, x: &[f64], guess: &[f64], tolerance: Tolerance) -> Result<(), Breach> {
        let Tolerance { relative, absolute, reduction, norm, max_error } = tolerance;
        let squared = |vector: &[RBig]| {
            let squares = vector.iter().map(RBig::sqr);
            match norm {
                Norm::Two => squares.fold(RBig::ZERO, |sum, square| sum + square),
                Norm::Max => squares.fold(RBig::ZERO, RBig::max),
            }
        };
        let limits =
            [(relative, squared(&self.rhs)), (absolute, RBig::ONE), (reduction, squared(&self.residual(guess)))];
        let residual = squared(&self.residual(x));
        let is_met = limits.iter().any(|(factor, size)| residual <= exactly(*factor).sqr() * size);
        let is_asked = relative > 0.0 || absolute > 0.0 || reduction > 0.0;
        if is_asked && !is_met {
            return Err(Promise::Certified.broken(format!("the exact residual does not meet {tolerance:?}")));
        }
        max_error.map_or(Ok(()), |bound| self.judge_error(x, bound).map(drop))
    }

    /// Returns the part of the bound that the error takes up.
    pub fn judge_error(&self, x: &[f64], bound: f64) -> Result<f64, Breach> {
        let broken =
            |how: String| Promise::Certified.broken(format!("the error is to be at most {bound:e}, but {how}"));
        let errors = self.solve(self.residual(x)).ok_or_else(|| broken("the matrix is singular".into()))?;
        let error = errors.into_iter().map(|error| (-&error).max(error)).fold(RBig::ZERO, RBig::max);
        let rounded = error.to_f64().value();
        if error <= exactly(bound) { Ok(rounded / bound) } else { Err(broken(format!("it is {rounded:e}"))) }
    }

    fn residual(&self, x: &[f64]) -> Vec<RBig> {
        let x = Vec::from_iter(x.iter().copied().map(exactly));
        let of = |(row, b): (&Vec<(usize, RBig)>, &RBig)| row.iter().fold(b.clone(), |r, (j, a)| r - a * &x[*j]);
        self.matrix.iter().zip(&self.rhs).map(of).collect()
    }

    /// By Gaussian elimination. `None` if the matrix is singular.
    fn solve(&self, rhs: Vec<RBig>) -> Option<Vec<RBig>> {
        let size = rhs.len();
        let mut rows = Vec::from_iter(self.matrix.iter().zip(rhs).map(|(entries, b)| {
            let mut row = vec![RBig::ZERO; size];
            entries.iter().for_each(|(column, entry)| row[*column] = entry.clone());
            row.push(b);
            row
        }));
        for k in 0..size {
            let pivot = (k..size).find(|&i| !rows[i][k].is_zero())?;
            rows.swap(k, pivot);
            let (above, below) = rows.split_at_mut(k + 1);
            for row in below.iter_mut().filter(|row| !row[k].is_zero()) {
                let multiple = &row[k] / &above[k][k];
                (k..=size).filter(|&j| !above[k][j].is_zero()).for_each(|j| row[j] -= &multiple * &above[k][j]);
            }
        }
        let mut x = vec![RBig::ZERO; size];
        for (i, row) in rows.iter().enumerate().rev() {
            x[i] = (i + 1..size).fold(row[size].clone(), |sum, j| sum - &row[j] * &x[j]) / &row[i];
        }
        Some(x)
    }
}

#[test]
fn a_third_is_not_a_float() {
    let (thirds, x) = (Exact::new(&[vec![(0, 3.0)]], &[1.0]), [1.0 / 3.0]);
    assert_eq!(1.0 - 3.0 * x[0], 0.0);
    assert!(thirds.judge(&x, &[0.0], Tolerance::relative(6e-17)).is_ok());
    assert!(thirds.judge(&x, &[0.0], Tolerance::relative(5e-17)).is_err());
    assert!(thirds.judge_error(&x, 1.9e-17).is_ok() && thirds.judge_error(&x, 1.8e-17).is_err());
}

#[test]
fn a_singular_matrix_has_no_bound() {
    let twins = Exact::new(&[vec![(0, 1.0), (1, -1.0)], vec![(0, -1.0), (1, 1.0)]], &[0.0, 0.0]);
    assert!(twins.judge_error(&[0.0, 0.0], 1e300).is_err());
}
