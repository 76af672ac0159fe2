//! Certificates and error bounds judged in rational arithmetic, where nothing is rounded.

use dashu_ratio::RBig;
use freewheel_certificate::{Norm, Tolerance};
use freewheel_model::kind::{Terms, groundwater::Groundwater};
use freewheel_simulator::{Breach, Promise};

use crate::formulas::Equation;

/// A nonlinear system's solution is found to within this part of the bound that is being judged.
const FINE: f64 = 1e-25;

pub struct Exact {
    matrix: Vec<Vec<(usize, RBig)>>,
    terms: Option<Terms>,
    rhs: Vec<RBig>,
}

pub fn exactly(value: f64) -> RBig {
    RBig::try_from(value).expect("only finite numbers are judged")
}

impl Exact {
    pub fn new(matrix: &[Vec<(u64, f64)>], terms: Option<Terms>, rhs: &[f64]) -> Self {
        let row =
            |row: &Vec<(u64, f64)>| row.iter().map(|&(column, entry)| (column as usize, exactly(entry))).collect();
        Self { matrix: matrix.iter().map(row).collect(), terms, rhs: rhs.iter().copied().map(exactly).collect() }
    }

    pub fn judge(&self, x: &[f64], guess: &[f64], tolerance: Tolerance) -> Result<(), Breach> {
        let Tolerance { relative, absolute, reduction, norm, max_error, .. } = tolerance;
        let squared = |vector: &[RBig]| {
            let squares = vector.iter().map(RBig::sqr);
            match norm {
                Norm::Two => squares.fold(RBig::ZERO, |sum, square| sum + square),
                Norm::Max => squares.fold(RBig::ZERO, RBig::max),
            }
        };
        let [residual, of_guess] = [x, guess].map(|x| squared(&self.residual(&all_exactly(x))));
        let limits = [(relative, squared(&self.scale(&all_exactly(x)))), (absolute, RBig::ONE), (reduction, of_guess)];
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
        let errors = match self.terms {
            None => solve(&self.matrix, self.residual(&all_exactly(x))).ok_or("the matrix is singular"),
            Some(_) => self.nonlinear_errors(&all_exactly(x), &exactly(bound)).ok_or("no solution was found near it"),
        };
        let error = largest(&errors.map_err(|how| broken(how.into()))?);
        let rounded = error.to_f64().value();
        if error <= exactly(bound) { Ok(rounded / bound) } else { Err(broken(format!("it is {rounded:e}"))) }
    }

    /// By Newton's method, on exact residuals. Its slopes and steps are cut to 106 bits, or they would grow without end.
    fn nonlinear_errors(&self, x: &[RBig], bound: &RBig) -> Option<Vec<RBig>> {
        let (mut y, nudge) = (x.to_vec(), bound * exactly(FINE).sqr());
        for _ in 0..100 {
            let (mut slopes, mut rhs) = (Vec::new(), Vec::new());
            for (row, entries) in self.matrix.iter().enumerate() {
                let value = self.value(row, &y);
                let unit = &entries.iter().find(|(column, _)| *column == row)?.1;
                let slope = |&(column, _): &(usize, RBig)| {
                    y[column] += &nudge;
                    let rise = self.value(row, &y) - &value;
                    y[column] -= &nudge;
                    (column, cut(rise / &nudge / unit))
                };
                slopes.push(entries.iter().map(slope).collect());
                rhs.push(cut((&self.rhs[row] - value) / unit / bound));
            }
            let step = solve(&slopes, rhs)?;
            if largest(&step) <= exactly(FINE) {
                return Some(y.iter().zip(x).map(|(y, x)| y - x).collect());
            }
            y.iter_mut().zip(step).for_each(|(y, step)| *y += cut(step) * bound);
        }
        None
    }

    fn residual(&self, x: &[RBig]) -> Vec<RBig> {
        self.rhs.iter().enumerate().map(|(row, b)| b - self.value(row, x)).collect()
    }

    /// What a relative tolerance is relative to: the residual of zero, or in a groundwater model each cell's outer flow.
    fn scale(&self, x: &[RBig]) -> Vec<RBig> {
        if self.kind() != "groundwater" {
            return self.residual(&vec![RBig::ZERO; x.len()]);
        }
        self.rhs.iter().enumerate().map(|(row, b)| b - self.equation(row, x).outer_loss()).collect()
    }

    fn value(&self, row: usize, x: &[RBig]) -> RBig {
        self.equation(row, x).value(self.kind())
    }

    fn kind(&self) -> &str {
        self.terms.as_ref().map_or("linear", |terms| terms.kind.name())
    }

    fn equation<'a>(&'a self, row: usize, x: &'a [RBig]) -> Equation<'a> {
        let terms = self.terms.as_ref().map_or(&[][..], |terms| terms.of(row));
        let own = self.matrix[row].iter().position(|(column, _)| *column == row).expect("a row has a diagonal");
        let (entries, x) = self.matrix[row].iter().map(|(column, entry)| (entry, &x[*column])).unzip();
        Equation { terms, entries, x, own }
    }
}

fn all_exactly(values: &[f64]) -> Vec<RBig> {
    values.iter().copied().map(exactly).collect()
}

fn largest(values: &[RBig]) -> RBig {
    values.iter().map(|value| (-value).max(value.clone())).fold(RBig::ZERO, RBig::max)
}

fn cut(value: RBig) -> RBig {
    let high = exactly(value.to_f64().value());
    exactly((value - &high).to_f64().value()) + high
}

/// By Gaussian elimination. `None` if the matrix is singular.
fn solve(matrix: &[Vec<(usize, RBig)>], rhs: Vec<RBig>) -> Option<Vec<RBig>> {
    let size = rhs.len();
    let mut rows = Vec::from_iter(matrix.iter().zip(rhs).map(|(entries, b)| {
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

#[test]
fn a_third_is_not_a_float() {
    let (thirds, x) = (Exact::new(&[vec![(0, 3.0)]], None, &[1.0]), [1.0 / 3.0]);
    assert_eq!(1.0 - 3.0 * x[0], 0.0);
    assert!(thirds.judge(&x, &[0.0], Tolerance::relative(6e-17)).is_ok());
    assert!(thirds.judge(&x, &[0.0], Tolerance::relative(5e-17)).is_err());
    assert!(thirds.judge_error(&x, 1.9e-17).is_ok() && thirds.judge_error(&x, 1.8e-17).is_err());
}

#[test]
fn a_singular_matrix_has_no_bound() {
    let twins = Exact::new(&[vec![(0, 1.0), (1, -1.0)], vec![(0, -1.0), (1, 1.0)]], None, &[0.0, 0.0]);
    assert!(twins.judge_error(&[0.0, 0.0], 1e300).is_err());
}

#[test]
fn a_drain_that_is_off_takes_nothing() {
    let boundaries = [[1.0, 1.0, 0.0, f64::NEG_INFINITY, 0.0, 0.0, 0.0, 0.0], [1.0, 9.0, 2.0, 2.0, 0.0, 0.0, 0.0, 0.0]];
    let terms = Terms::tabulate(&Groundwater, 1, |_, terms| terms.extend(boundaries.as_flattened()));
    let cell = Exact::new(&[vec![(0, 10.0)]], Some(terms), &[1.5]);
    assert!(cell.judge_error(&[2.5], 1.01).is_ok() && cell.judge_error(&[2.5], 0.99).is_err());
}
