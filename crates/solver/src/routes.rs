//! Which route a solve takes first, and what it tries when that stalls.

use freewheel_certificate::Certificate;
use freewheel_direct::{Analysis, Factors, Matrix};
use freewheel_model::mix;
use freewheel_numerics::{CsrView, algebraic::Multigrid};

use crate::{
    Reason, Route,
    border::Bordered,
    closed::entry,
    preconditioner::{Inverse, Preconditioner},
    prices::{Ledger, Price},
    room::SET_UP,
    search::Search,
};

/// A system with no more unknowns than this is factorised at once.
const SMALL: usize = 1000;
/// Rows that differ from their columns by less than this part of their size count as symmetric.
const SKEW: f64 = 1e-12;
/// An entry that is this many times its column's diagonal shows that two rows are in different units.
const OTHER_UNITS: f64 = 10.0;
/// For each entry of the fill.
const CHOLESKY_BYTES: f64 = 12.0;
const LU_BYTES: f64 = 24.0;

pub(crate) struct Routes {
    /// The route that last succeeded, or that has become the cheaper.
    first: Route,
    kept: Option<Preconditioner>,
    /// Made when it is first needed.
    analysis: Option<Analysis>,
    /// Whether a route was closed to this solve for want of memory.
    lacks_memory: bool,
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
        Self {
            first,
            kept: None,
            analysis: None,
            lacks_memory: false,
            diagonal,
            is_symmetric: false,
            has_new_values: true,
            ledger,
        }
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
        self.lacks_memory = false;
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
        if self.lacks_memory && ended.0 == Err(Reason::Stalled) {
            ended.0 = Err(Reason::NoMemory);
        }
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
            self.noting_lack(SET_UP.fits(a).then_some(()))?;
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
        let border = if route == Route::Multigrid { Bordered::border_of(a, &self.diagonal) } else { Vec::new() };
        let bordered = (!border.is_empty()).then(|| Bordered::new(a, border)).flatten();
        let (inverse, price) = match route {
            Route::Multigrid if let Some(bordered) = bordered => {
                let price = Price::of_bordered(a, bordered.width());
                (Inverse::Bordered(bordered.into()), price)
            }
            Route::Multigrid if self.diagonal.contains(&0.0) => return None,
            Route::Multigrid if !self.is_symmetric && self.has_rows_in_mixed_units(a) => {
                return self.noting_lack(Preconditioner::by_equilibrated_multigrid(a, &self.diagonal));
            }
            Route::Multigrid => {
                let multigrid = self.noting_lack(Multigrid::if_allowed(a, |it| SET_UP.fits(it)))?;
                (Inverse::Multigrid(multigrid), Price::of_multigrid(a))
            }
            Route::Direct => {
                let (factors, price) = self
                    .is_symmetric
                    .then(|| self.factorise(a, true))
                    .flatten()
                    .or_else(|| self.factorise(a, false))?;
                (Inverse::Factors(factors), price)
            }
        };
        Some(Preconditioner::new(inverse, price, &self.diagonal))
    }

    fn factorise(&mut self, a: CsrView, is_cholesky: bool) -> Option<(Factors, Price)> {
        let analysis = self.analysis(a)?;
        let price = Price::of_factors(a, analysis, is_cholesky)?;
        let bytes =
            if is_cholesky { CHOLESKY_BYTES * analysis.fill } else { LU_BYTES * analysis.pivoted_fill()?.entries };
        self.noting_lack(SET_UP.fits_beside(a, bytes as usize).then_some(()))?;
        let analysis = self.analysis.as_mut()?;
        Some((if is_cholesky { analysis.cholesky(plain(a), &self.diagonal) } else { analysis.lu(plain(a)) }?, price))
    }

    fn analysis(&mut self, a: CsrView) -> Option<&mut Analysis> {
        if self.analysis.is_none() {
            self.analysis = self.noting_lack(SET_UP.fits(a).then(|| Analysis::of(plain(a))).flatten());
        }
        self.analysis.as_mut()
    }

    fn noting_lack<T>(&mut self, if_there_was_memory: Option<T>) -> Option<T> {
        self.lacks_memory |= if_there_was_memory.is_none();
        if_there_was_memory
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
        let is_symmetric = self.is_symmetric;
        let price = self.analysis(a).and_then(|analysis| Price::of_factors(a, analysis, is_symmetric));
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
