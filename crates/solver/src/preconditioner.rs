//! A hierarchy or a factorisation, which outlives the values that it was made from.
//!
//! When the values change it is *stale*, and still worth using: a set-up costs as much as ten or twenty steps. It is given
//! up once the steps that it has wasted, by converging more slowly than when it was fresh, would have paid for a new one,
//! or as soon as those that it is about to waste in this solve would.

use freewheel_direct::Factors;
use freewheel_numerics::{CsrView, algebraic::Multigrid};

use crate::{Route, border::Bordered, prices::Price, room::SET_UP, search::Guide};

pub(crate) enum Inverse {
    Factors(Factors),
    Multigrid(Multigrid),
    Bordered(Box<Bordered>),
}

pub(crate) struct Preconditioner {
    inverse: Inverse,
    price: Price,
    /// The diagonal that it was made from.
    diagonal: Vec<f64>,
    /// That diagonal over the present one, if they differ. Rows are scaled back by this, so that one which has shrunk a
    /// millionfold, as a cell's does when it dries, is still corrected.
    row_scales: Option<Vec<f64>>,
    scaled: Vec<f64>,
    is_stale: bool,
    /// The steps that it took while fresh, and the digits that those gained.
    fresh_steps: f64,
    fresh_digits: f64,
    wasted_steps: f64,
    /// The digits that its last steps gained, with the present values.
    latest: [f64; 3],
}

impl Preconditioner {
    pub fn new(inverse: Inverse, price: Price, diagonal: &[f64]) -> Self {
        let (diagonal, scaled) = (diagonal.to_vec(), Vec::new());
        Self {
            inverse,
            price,
            diagonal,
            row_scales: None,
            scaled,
            is_stale: false,
            fresh_steps: 0.0,
            fresh_digits: 0.0,
            wasted_steps: 0.0,
            latest: [f64::INFINITY; 3],
        }
    }

    /// Coarse levels add rows together, so rows in different units are first divided by their diagonals.
    pub fn by_equilibrated_multigrid(a: CsrView, diagonal: &[f64]) -> Option<Self> {
        let values = Vec::from_iter((0..a.width).flat_map(|i| a.row(i).1.iter().map(move |value| value / diagonal[i])));
        let multigrid = Multigrid::if_allowed(CsrView { values: &values, ..a }, |it| SET_UP.fits(it))?;
        let mut fresh = Self::new(Inverse::Multigrid(multigrid), Price::of_multigrid(a), &vec![1.0; a.width]);
        fresh.scale_rows_from(diagonal);
        Some(fresh)
    }

    pub fn route(&self) -> Route {
        match self.inverse {
            Inverse::Factors(_) => Route::Direct,
            Inverse::Multigrid(_) | Inverse::Bordered(_) => Route::Multigrid,
        }
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Such factors magnify by 1e10 whatever their own matrix could not have produced, so they serve no other.
    pub fn is_of_singular_matrix(&self) -> bool {
        matches!(&self.inverse, Inverse::Factors(factors) if factors.is_shifted)
    }

    /// The matrix has new values, and this diagonal.
    pub fn grow_stale(&mut self, diagonal: &[f64]) {
        (self.is_stale, self.latest) = (true, [f64::INFINITY; 3]);
        self.scale_rows_from(diagonal);
    }

    fn scale_rows_from(&mut self, diagonal: &[f64]) {
        let scales = self.row_scales.get_or_insert_default();
        scales.clear();
        let ratios = self.diagonal.iter().zip(diagonal).map(|(old, new)| old / new);
        scales.extend(ratios.map(|ratio| if ratio.is_normal() { ratio } else { 1.0 }));
    }
}

impl Guide for Preconditioner {
    fn correct(&mut self, r: &[f64], z: &mut [f64]) {
        let r = self.row_scales.as_ref().map_or(r, |scales| {
            self.scaled.clear();
            self.scaled.extend(r.iter().zip(scales).map(|(r, scale)| r * scale));
            &self.scaled
        });
        match &mut self.inverse {
            Inverse::Multigrid(multigrid) => multigrid.correct(r, z),
            // Zeros stall the search, which then takes the other route.
            Inverse::Bordered(bordered) => bordered.correct(r, z).unwrap_or_default(),
            Inverse::Factors(factors) => {
                z.copy_from_slice(r);
                factors.solve(z);
            }
        }
    }

    fn is_worth_keeping_after(&mut self, digits: f64, needed: f64) -> bool {
        if !self.is_stale() {
            (self.fresh_steps, self.fresh_digits) = (self.fresh_steps + 1.0, self.fresh_digits + digits);
            return true;
        }
        let fresh_pace = self.fresh_steps / self.fresh_digits.max(1.0);
        self.wasted_steps = (self.wasted_steps + 1.0 - digits * fresh_pace).max(0.0);
        self.latest = [self.latest[1], self.latest[2], digits];
        let foreseen = needed * (3.0 / self.latest.iter().sum::<f64>() - fresh_pace);
        self.wasted_steps.max(foreseen) * self.price.step < self.price.set_up
    }
}
