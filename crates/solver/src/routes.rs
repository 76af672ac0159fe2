//! Which route a solve takes first, and what it tries when that stalls.

use freewheel_certificate::Certificate;
use freewheel_direct::{Analysis, Matrix};
use freewheel_model::mix;
use freewheel_numerics::{CsrView, algebraic::Multigrid};

use crate::{
    Reason, Route,
    closed::entry,
    preconditioner::{Inverse, Preconditioner},
    prices::{Ledger, Price},
    search::Search,
};

/// A system with no more unknowns than this is factorised at once.
const SMALL: usize = 1000;
/// Rows that differ from their columns by less than this part of their size count as symmetric.
const SKEW: f64 = 1e-12;
/// An entry that is this many times its column's diagonal shows that two rows are in different units.
const OTHER_UNITS: f64 = 10.0;

pub(crate) struct Routes {
    /// The route that last succeeded, or that has become the cheaper.
    first: Route,
    kept: Option<Preconditioner>,
    /// Made when it is first needed. The inner `None` says that there was not the memory.
    analysis: Option<Option<Analysis>>,
    diagonal: Vec<f64>,
    /// As it was at the last set-up.
    is_symmetric: bool,
    has_new_values: bool,
    ledger: Ledger,
}

impl Routes {
    pub fn new(a: CsrView) -> Self {
        let first = if a.width <= SMALL { Route::Direct } else { Route::Multigrid };
        let (diagonal, ledger) = (diagonal(a).collect(), Ledger::default());
        Self { first, kept: None, analysis: None, diagonal, is_symmetric: false, has_new_values: true, ledger }
    }

    pub fn handle_new_values(&mut self, a: CsrView) {
        self.diagonal.clear();
        self.diagonal.extend(diagonal(a));
        self.has_new_values = true;
        self.kept.take_if(|kept| kept.is_of_singular_matrix());
        if let Some(kept) = &mut self.kept {
            kept.grow_stale(&self.diagonal);
        }
    }

    /// Leads a search by each route in turn, or by `only` one. Returns how it ended, and the last route taken.
    pub fn lead(
        &mut self,
        search: &mut Search,
        a: CsrView,
        only: Option<Route>,
    ) -> (Result<Certificate, Reason>, Option<Route>) {
        if only.is_none() && self.first == Route::Multigrid && self.factors_would_pay(a) {
            self.first = Route::Direct;
        }
        let mut routes = [Route::Direct, Route::Multigrid];
        routes.sort_by_key(|&route| route != self.first);
        let mut ended = (Err(Reason::Stalled), None);
        for route in routes.into_iter().filter(|&route| only.is_none_or(|only| only == route)) {
            let Some(verdict) = self.take(route, search, a) else { continue };
            ended = (verdict, Some(route));
            if verdict != Err(Reason::Stalled) {
                if only.is_none() && self.first != route {
                    (self.first, self.ledger) = (route, Ledger::default());
                }
                break;
            }
        }
        self.has_new_values = false;
        ended
    }

    /// Tries the kept preconditioner if it is of this route, and then a fresh one. `None` if the route is closed.
    fn take(&mut self, route: Route, search: &mut Search, a: CsrView) -> Option<Result<Certificate, Reason>> {
        let (steps_before, mut verdict) = (search.steps, Err(Reason::Stalled));
        let mut needs_set_up = true;
        if let Some(kept) = self.kept.as_mut().filter(|kept| kept.route() == route) {
            verdict = search.follow(kept);
            needs_set_up = kept.is_stale() && verdict == Err(Reason::Stalled);
        }
        if needs_set_up {
            // The old one goes first, so that the two are never in memory together.
            self.kept.take_if(|kept| kept.route() == route);
            let pinned = search.closed.pinned(a);
            let fresh = self.set_up(route, CsrView { values: pinned.as_deref().unwrap_or(a.values), ..a })?;
            drop(pinned);
            verdict = search.follow(self.kept.insert(fresh));
        }
        if route == Route::Multigrid {
            self.ledger.set_ups += u32::from(needs_set_up);
            self.ledger.steps += u64::from(search.steps - steps_before);
            self.ledger.steps_without_set_up += u64::from(!needs_set_up) * u64::from(search.steps - steps_before);
            self.ledger.solves += 1;
            self.ledger.matrices += u64::from(self.has_new_values);
        }
        Some(verdict)
    }

    fn set_up(&mut self, route: Route, a: CsrView) -> Option<Preconditioner> {
        self.is_symmetric = is_symmetric(a);
        let (inverse, price) = match route {
            Route::Multigrid if self.diagonal.contains(&0.0) => return None,
            Route::Multigrid if !self.is_symmetric && self.has_rows_in_mixed_units(a) => {
                return Some(Preconditioner::by_equilibrated_multigrid(a, &self.diagonal));
            }
            Route::Multigrid => (Inverse::Multigrid(Multigrid::new(a)), Price::of_multigrid(a)),
            Route::Direct => {
                let analysis = self.analysis.get_or_insert_with(|| Analysis::of(plain(a))).as_mut()?;
                let by_cholesky = Price::of_factors(a, analysis, true).filter(|_| self.is_symmetric);
                let by_cholesky =
                    by_cholesky.and_then(|price| Some((analysis.cholesky(plain(a), &self.diagonal)?, price)));
                let by_lu =
                    || Price::of_factors(a, analysis, false).and_then(|price| Some((analysis.lu(plain(a))?, price)));
                let (factors, price) = by_cholesky.or_else(by_lu)?;
                (Inverse::Factors(factors), price)
            }
        };
        Some(Preconditioner::new(inverse, price, &self.diagonal))
    }

    /// A row that only fixes a value has no part in the coarse levels, whatever its size.
    fn has_rows_in_mixed_units(&self, a: CsrView) -> bool {
        let outweighs = |i: usize, (j, value): (usize, f64)| {
            value.abs() > OTHER_UNITS * self.diagonal[j].abs()
                && value.abs() <= self.diagonal[i].abs()
                && entry(a, j, i) != 0.0
        };
        (0..a.width).any(|i| a.entries(i).any(|it| outweighs(i, it)))
    }

    fn factors_would_pay(&mut self, a: CsrView) -> bool {
        if !self.ledger.pays_for_analysis(a) {
            return false;
        }
        let analysis = self.analysis.get_or_insert_with(|| Analysis::of(plain(a))).as_mut();
        let price = analysis.and_then(|analysis| Price::of_factors(a, analysis, self.is_symmetric));
        price.is_some_and(|price| self.ledger.pays_for(a, price))
    }
}

fn plain(CsrView { starts, columns, values, .. }: CsrView<'_>) -> Matrix<'_> {
    Matrix { starts, columns, values }
}

fn diagonal(a: CsrView<'_>) -> impl Iterator<Item = f64> {
    (0..a.width).map(move |i| entry(a, i, i))
}

/// Compares `A w` with `Aᵀ w`, for a vector `w` with no pattern.
fn is_symmetric(a: CsrView) -> bool {
    let w = Vec::from_iter((0..a.width).map(|i| mix(i as u64 + 1) as f64 / u64::MAX as f64));
    let mut transposed = vec![0.0; a.width];
    a.add_transposed(&w, &mut transposed);
    let size = |i| a.row(i).1.iter().map(|value| value.abs()).sum::<f64>();
    transposed.iter().enumerate().all(|(i, transposed)| (transposed - a.dot(i, &w)).abs() <= SKEW * size(i))
}
