//! The solver object, which keeps a matrix and all that has been set up for it.

use std::ops::ControlFlow;

use freewheel_certificate::{Amplification, Certificate, Residual, Tolerance, WholeMatrix};
use freewheel_model::mix;
use freewheel_numerics::{Csr, CsrView};

use crate::{
    Aim, Error, Reason, Route, Shortfall, Solved, checks,
    closed::{ClosedParts, Unbalanced, rounding},
    room::{SET_UP, VECTORS},
    routes::Routes,
    search::{Search, Workspace},
};

/// A preconditioner of the caller's own: see [`Solver::solve_by`].
pub type Correct<'a> = &'a mut dyn FnMut(CsrView, &[f64], &mut [f64]);

/// A matrix, and whatever has been set up to solve it. See [the crate's first page](crate).
pub struct Solver {
    matrix: WholeMatrix,
    closed: ClosedParts,
    routes: Routes,
    workspace: Workspace,
    /// Sought when a bound on the error is first asked for, and kept until the values change.
    amplification: Option<Option<Amplification>>,
}

impl Solver {
    /// Checks a square matrix, whose rows may have their entries in any order. The first solve does the set-up.
    pub fn new(a: Csr) -> Result<Self, Error> {
        checks::pattern(a.view())?;
        checks::values(a.view())?;
        let (closed, routes) = (ClosedParts::of(a.view()), Routes::new(a.view()));
        Ok(Self { matrix: WholeMatrix::new(a), closed, routes, workspace: Workspace::default(), amplification: None })
    }

    pub fn matrix(&self) -> CsrView<'_> {
        self.matrix.rows()
    }

    /// Replaces the matrix's values, given in the order of its entries. The set-up is kept for as long as that pays.
    pub fn set_values(&mut self, values: &[f64]) -> Result<(), Error> {
        if values != self.matrix().values {
            checks::values(CsrView { values, ..self.matrix() })?;
            VECTORS.check(self.matrix().width, 0)?;
            self.matrix.set_values(values);
            self.closed = ClosedParts::of(self.matrix.rows());
            self.routes.handle_new_values(self.matrix.rows());
            self.amplification = None;
        }
        Ok(())
    }

    /// Solves `A x = b`, from the guess in `x`.
    pub fn solve<'m>(&mut self, b: &[f64], x: &mut [f64], aim: impl Into<Aim<'m>>) -> Result<Solved, Error> {
        let aim = aim.into();
        let only = aim.route;
        self.search(b, x, aim, |search, routes, a| routes.lead(search, a, only))
    }

    /// Solves with a preconditioner of the caller's own, such as a solve on a cluster. `correct(A, r, z)` writes a guess at
    /// `A⁻¹ r` into `z`, which holds zeros. If it leaves them, the solve ends as [stalled](Reason::Stalled).
    pub fn solve_by<'m>(
        &mut self,
        b: &[f64],
        x: &mut [f64],
        aim: impl Into<Aim<'m>>,
        mut correct: impl FnMut(CsrView, &[f64], &mut [f64]),
    ) -> Result<Solved, Error> {
        self.search(b, x, aim.into(), |search, _, a| {
            (search.follow(&mut |r: &[f64], z: &mut [f64]| correct(a, r, z)), None)
        })
    }

    /// `b − A x` for any vector, however it was found. A [`Criterion`](crate::Criterion) can then certify it.
    pub fn residual(&self, b: &[f64], x: &[f64]) -> Result<Residual, Error> {
        checks::vector("b", b, self.matrix().width)?;
        checks::vector("x", x, self.matrix().width)?;
        Ok(self.matrix.residual(b, x, |_, _| ()))
    }

    /// The sets of unknowns that are joined to nothing else, and gain or lose more than `slack` a row. No `x` can change that.
    pub fn unbalanced_parts(&self, b: &[f64], slack: f64) -> Vec<Unbalanced> {
        assert!(b.len() == self.matrix().width);
        self.closed.unbalanced(b, slack).collect()
    }

    /// An estimate of how far the rounding of the equations leaves a solution `x` in doubt, which its residual cannot show.
    /// It is the largest response to errors as large as each row's rounding, with random signs, and takes one rough solve.
    /// It is infinite if that fails, or if a closed part is out of balance by more than `slack` a row. `x` is the last solve's.
    pub fn drift(&mut self, b: &[f64], x: &[f64], slack: f64, correct: Option<Correct>) -> f64 {
        let a = self.matrix();
        assert!(b.len() == a.width && x.len() == a.width);
        let random = |i: usize| mix(i as u64 + 1) as i64 as f64 / i64::MAX as f64;
        let mut errors = Vec::from_iter((0..a.width).map(|i| random(i) * rounding(a, b, x, i)));
        self.closed.balance(&mut errors);
        let (mut response, rough) = (vec![0.0; x.len()], Tolerance::relative(1e-3));
        let outcome = match correct {
            Some(correct) => self.solve_by(&errors, &mut response, rough, correct),
            None => self.solve(&errors, &mut response, rough),
        };
        let has_ended =
            outcome.err().is_none_or(|it| matches!(it, Error::NotCertified(it) if it.reason == Reason::Rounding));
        let largest = response.iter().fold(0.0, |largest, value| value.abs().max(largest));
        if has_ended && self.closed.unbalanced(b, slack).next().is_none() { largest } else { f64::INFINITY }
    }

    fn search(
        &mut self,
        b: &[f64],
        x: &mut [f64],
        mut aim: Aim,
        lead: impl FnOnce(&mut Search, &mut Routes, CsrView) -> (Result<Certificate, Reason>, Option<Route>),
    ) -> Result<Solved, Error> {
        checks::vector("b", b, self.matrix().width)?;
        checks::vector("x0", x, self.matrix().width)?;
        let wants_bound = aim.tolerance.validate().map_err(Error::BadInput)?.max_error.is_some();
        let need = if wants_bound && self.amplification.is_none() { SET_UP } else { VECTORS };
        need.check(x.len(), self.matrix().nonzeros())?;
        // Such a tolerance allows no residual at all, and a search from a guess would approach 0 for ever.
        let Tolerance { relative, absolute, reduction, .. } = aim.tolerance;
        let needs_zero = relative > 0.0 && absolute == 0.0 && reduction == 0.0 && b.iter().all(|&value| value == 0.0);
        if needs_zero {
            self.closed.bring_to_rest(x);
        }
        if needs_zero && aim.tolerance.is_default && self.closed.has_a_level(x) {
            aim.tolerance.absolute = 2.0 * self.matrix.residual(b, x, |_, _| ()).rounding_bound;
        }
        let mut search = Search::new(&self.matrix, &mut self.closed, b, x, aim, &mut self.workspace);
        let mut hindrance = Reason::Stopped;
        if wants_bound && self.amplification.is_none() {
            match seek_amplification(&self.matrix, &mut search) {
                Ok(found) => self.amplification = Some(found),
                Err(reason) => hindrance = reason,
            }
        }
        search.criterion.amplification = self.amplification.flatten().filter(|_| wants_bound);
        let (verdict, route) = match search.verdict() {
            _ if wants_bound && self.amplification.is_none() => (Err(hindrance), None),
            _ if wants_bound && search.criterion.amplification.is_none() => (Err(Reason::NoErrorBound), None),
            Some(verdict) => (verdict, None),
            None => lead(&mut search, &mut self.routes, self.matrix.rows()),
        };
        let Search { residual, steps, .. } = search;
        let shortfall = |reason| Error::NotCertified(Box::new(Shortfall { reason, residual, route, steps }));
        verdict.map(|certificate| Solved { certificate, route, steps }).map_err(shortfall)
    }
}

/// Solves for a witness. Its steps count as those of `search`, whose caller may stop them, and then nothing is known.
fn seek_amplification(matrix: &WholeMatrix, search: &mut Search) -> Result<Option<Amplification>, Reason> {
    let (mut answer, mut lacks_memory) = (ControlFlow::Continue(()), false);
    let amplification = matrix.amplification(|comparison, diagonal| {
        let CsrView { width, starts, columns, values } = comparison;
        let rows = Csr { width, starts: starts.to_vec(), columns: columns.to_vec(), values: values.to_vec() };
        let mut monitor = |_| {
            answer = search.count_step(search.residual.norm);
            answer
        };
        let aim = Aim { max_change: Some(0.05), monitor: Some(&mut monitor), ..Tolerance::relative(0.1).into() };
        let mut witness = vec![0.0; width];
        // However this solve ends, the certificate's code judges what it found.
        lacks_memory = Solver::new(rows).is_ok_and(|mut solver| match solver.solve(diagonal, &mut witness, aim) {
            Err(Error::NotCertified(shortfall)) => shortfall.reason == Reason::NoMemory,
            outcome => outcome.is_err() && !VECTORS.fits(comparison),
        });
        witness
    });
    match answer {
        ControlFlow::Break(()) => Err(Reason::Stopped),
        _ if lacks_memory => Err(Reason::NoMemory),
        _ => Ok(amplification),
    }
}
