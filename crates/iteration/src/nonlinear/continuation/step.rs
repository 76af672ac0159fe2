//! The equations of one implicit step of a patch, `f(x) + inertia · aᵢᵢ · (x − past) = b`, and ways to solve them.

use freewheel_model::{Patch, kind::Rounded};
use freewheel_numerics::{ConjugateResiduals, Csr, algebraic::Multigrid};

/// Newton's correction is solved for until its residual has shrunk this much, or for so many cycles.
const LINEAR_SOLVE: (f64, usize) = (1e-4, 20);
/// A row is solved when this part of its residual is left.
const ROW_REDUCTION: f64 = 0.01;
/// So many doublings or halvings of a distance span all that float64 can tell apart.
const MOST_TRIES: u32 = 60;
/// A line search takes the last of so many halvings even if that is no better, which gets it off a switch.
const MOST_HALVINGS: i32 = 6;

pub(super) struct Step<'a> {
    patch: &'a Patch,
    b: &'a [f64],
    past: &'a [f64],
    inertia: &'a [f64],
    /// The unknown of each entry of the row at hand.
    near: Vec<f64>,
}

/// The 2-norms of some rows' residuals, and of the bounds on their rounding.
pub(super) struct Size {
    pub residual: f64,
    pub rounding: f64,
}

impl<'a> Step<'a> {
    pub fn new(patch: &'a Patch, b: &'a [f64], past: &'a [f64], inertia: &'a [f64]) -> Self {
        Self { patch, b, past, inertia, near: Vec::new() }
    }

    pub fn residual(&mut self, row: usize, x: &[f64]) -> Rounded {
        let entries = self.gather(row, x);
        let value = match self.patch.nonlinear_row(row) {
            Some((kind, equation)) => kind.value(equation, &self.near),
            None => entries.iter().zip(&self.near).map(|(&entry, &x)| Rounded::exact(entry) * x).sum(),
        };
        Rounded::exact(self.b[row]) - value - self.mass(row) * (x[row] - self.past[row])
    }

    /// Of the first so many rows.
    pub fn size(&mut self, x: &[f64], rows: usize) -> Size {
        (0..rows).map(|row| self.residual(row, x)).fold(Size { residual: 0.0, rounding: 0.0 }, |size, row| Size {
            residual: size.residual.hypot(row.value()),
            rounding: size.rounding.hypot(row.error()),
        })
    }

    /// Nonlinear Gauss-Seidel, forwards and back.
    pub fn relax(&mut self, x: &mut [f64]) {
        let rows = 0..self.patch.stored_rows();
        for row in rows.clone().chain(rows.rev()) {
            let from = x[row];
            self.solve_row(row, x);
            x[row] = self.restrain(row, from, x[row]);
        }
    }

    /// Where a row goes that is sent `to`. Only a fall can take it past the root that is wanted.
    pub fn restrain(&self, row: usize, from: f64, to: f64) -> f64 {
        match self.patch.nonlinear_row(row) {
            Some((kind, equation)) if to < from => kind.restrain(equation, from, to),
            _ => to,
        }
    }

    /// Newton's correction to the stored rows.
    pub fn newton(&mut self, x: &[f64]) -> Vec<f64> {
        let rows = self.patch.stored_rows();
        // Multigrid works in single precision, which has not the range for every choice of units.
        let unit = (0..rows).map(|row| self.patch.diagonal(row).abs() / rows as f64).sum::<f64>();
        let mut residual = Vec::from_iter((0..rows).map(|row| self.residual(row, x).value() / unit));
        let (mut jacobian, mut derivatives, mut correction) = (Csr::new(rows), Vec::new(), vec![0.0; rows]);
        for row in 0..rows {
            self.differentiate(row, x, &mut derivatives);
            let entries = self.patch.row(row).0.iter().zip(&derivatives);
            entries
                .filter(|&(&column, &it)| (column as usize) < rows && it != 0.0)
                .for_each(|(&column, it)| jacobian.push(column, it / unit));
            jacobian.end_row();
        }
        let mut multigrid = Multigrid::new(jacobian.view());
        let precondition = |r: &[f64], z: &mut [f64]| multigrid.correct(r, z);
        ConjugateResiduals::default().improve(
            jacobian.view(),
            (&mut correction, &mut residual),
            LINEAR_SOLVE,
            precondition,
        );
        correction
    }

    /// Takes as much of Newton's correction as lowers the residual.
    pub fn search_along_newton(&mut self, x: &mut [f64]) {
        let (rows, from) = (self.patch.stored_rows(), x.to_vec());
        let (correction, before) = (self.newton(x), self.size(x, rows).residual);
        for part in (0..=MOST_HALVINGS).map(|halvings| 0.5f64.powi(halvings)) {
            (0..rows).for_each(|row| x[row] = self.restrain(row, from[row], from[row] + part * correction[row]));
            if self.size(x, rows).residual < before {
                return;
            }
        }
    }

    /// Goes downhill in doubling strides until the residual changes sign, and then closes in on the root between.
    fn solve_row(&mut self, row: usize, x: &mut [f64]) {
        let first = self.residual(row, x);
        if !(first.value().abs() > 0.1 * first.error()) {
            return;
        }
        let (enough, typical, mut derivatives) =
            ((ROW_REDUCTION * first.value().abs()).max(first.error()), self.patch.diagonal(row), Vec::new());
        let own = self.differentiate(row, x, &mut derivatives);
        let mut stride = first.value() / if derivatives[own] / typical > 0.0 { derivatives[own] } else { typical };
        // Each is a value and its residual. The far one is on the other side of the root.
        let (mut near, mut far) = ((x[row], first.value()), None::<(f64, f64)>);
        for attempt in 0..2 * MOST_TRIES {
            x[row] = match far {
                None => near.0 + stride,
                // The secant alone can creep, so every other try halves the bracket.
                Some(far) if attempt % 2 == 0 => near.0.midpoint(far.0),
                Some(far) => near.0 + (far.0 - near.0) * (near.1 / (near.1 - far.1)),
            };
            let found = (x[row], self.residual(row, x).value());
            if !(found.1.abs() > enough) || far.is_some_and(|far| found.0 == near.0 || found.0 == far.0) {
                return;
            } else if found.1.signum() == near.1.signum() {
                (near, stride) = (found, 2.0 * stride);
            } else {
                far = Some(found);
            }
        }
    }

    /// Sets a derivative for each of the row's entries, and returns which is its own.
    fn differentiate(&mut self, row: usize, x: &[f64], derivatives: &mut Vec<f64>) -> usize {
        let entries = self.gather(row, x);
        let own = self.patch.row(row).0.iter().position(|&column| column as usize == row).expect("it has a diagonal");
        entries.clone_into(derivatives);
        if let Some((kind, equation)) = self.patch.nonlinear_row(row) {
            derivatives.fill(0.0);
            kind.derivatives(equation, &self.near, derivatives);
        }
        derivatives[own] += self.mass(row);
        // Multigrid is promised finite entries and a diagonal, whatever a kind makes of a wild trial.
        if derivatives[own] == 0.0 || !derivatives.iter().all(|derivative| derivative.is_finite()) {
            entries.clone_into(derivatives);
        }
        own
    }

    /// Fills `near`, and returns the row's entries.
    fn gather(&mut self, row: usize, x: &[f64]) -> &'a [f64] {
        let (columns, entries) = self.patch.row(row);
        self.near.clear();
        self.near.extend(columns.iter().map(|&column| x[column as usize]));
        entries
    }

    fn mass(&self, row: usize) -> f64 {
        self.inertia[row] * self.patch.diagonal(row)
    }
}
