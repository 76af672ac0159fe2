//! The sums of a block that is stored as a tile, whose rows come many at a time.
//!
//! Each row has the very residual and bound that [`Rows`] gives it. Only the order in which rows are summed differs.

use std::convert::identity;

use freewheel_groundwater::{
    Tile,
    tile::{
        Withdrawals,
        balances::{ABOVE, BATCH, Balances, Batched, Heads, Losses, OWN},
    },
};
use freewheel_model::{Patch, groundwater::FREEBOARD, kind::Rounded};
use multiversion::multiversion;

use crate::{
    Equations, Levels,
    flows::{FlowRows, FlowSums},
    rows::{Rows, linear_rounding},
    sums::{self, Sums, lower, raise, reduce},
};

#[derive(Clone, Copy)]
pub(crate) struct Tiled<'a> {
    patch: &'a Patch,
    rhs: &'a [f64],
    tile: &'a Tile,
    withdrawals: &'a Withdrawals,
}

impl Equations {
    /// Has even a tile's rows read one by one, by the plain code that the quick one is tested against.
    pub fn row_by_row(self) -> Self {
        Self { is_row_by_row: true, ..self }
    }

    pub(crate) fn tiled(&self) -> Option<Tiled<'_>> {
        let is_plain = self.is_water_balance && self.tailoring.is_none();
        let (tile, withdrawals) = self.patch.stored_tile().filter(|_| is_plain && !self.is_row_by_row)?;
        Some(Tiled { patch: &self.patch, rhs: &self.rhs, tile, withdrawals })
    }
}

impl Tiled<'_> {
    pub fn sums(self, rows: &Rows) -> (Sums, Option<FlowSums>) {
        let (mut sums, mut flows) = (Sums::default(), FlowSums::default());
        let (mut equations, mut near, mut room) = (None, Vec::new(), Vec::new());
        let heads = Heads { own: rows.own, outside: rows.outside, freeboard: FREEBOARD };
        self.tile.for_each_balance(self.withdrawals, self.rhs, heads, |batch| {
            let columns = residuals(batch, rows.underflow);
            let id_of = |at: usize| self.patch.ids.at(batch.points[at] as usize);
            sums::include(&mut sums, id_of, columns.each_ref().map(|column| &column[..batch.len]));
            include_flows(&mut flows, batch);
            if self.patch.terms.is_none() {
                return;
            }
            if let Some(terms) = &batch.terms {
                let failing = terms.falls_short.iter().zip(&batch.has_terms).take(batch.len);
                sums.failing_cells +=
                    failing.map(|(&falls_short, &has_terms)| u64::from(falls_short & has_terms)).sum::<u64>();
                sums.levels.include_supply(least_rain(batch, terms));
            }
            let [may_trickle, is_doubtful] = doubts(batch, sums.levels);
            if is_doubtful[..batch.len].contains(&true) {
                for at in (0..batch.len).filter(|&at| is_doubtful[at]) {
                    let (rhs, may_trickle) = (batch.rhs[at], may_trickle[at]);
                    let row = batch.points[at] as usize;
                    // Most blocks have no such row, and a patch keeps what its first cursor has worked out.
                    let equation = equations.get_or_insert_with(|| self.patch.equations()).at(row);
                    near.clear();
                    near.extend(equation.columns.iter().map(|&column| rows.x(column)));
                    sums.levels.include(row, equation, rhs, &near, &mut room);
                    if may_trickle && equation.nonlinear.is_some_and(|(kind, it)| kind.is_at_rest(it, &near)) {
                        sums.trickle.include(columns[4][at]);
                    }
                }
            }
        });
        Levels::end_block(&mut sums);
        (sums, Some(flows))
    }

    /// At these heads, or at 0.
    pub fn squared_outer_flows(self, heads: Option<&[f64]>) -> f64 {
        self.tile.squared_outer_flows(self.withdrawals, &self.rhs[..self.patch.own_rows()], heads)
    }
}

/// The fields of each [`Row`](sums::Row) after its id.
#[multiversion(targets("x86_64+avx2"))]
fn residuals(batch: &Balances, underflow: f64) -> [Batched<f64>; 6] {
    let (mut rhs, [mut largest, mut residuals, mut roundings]) = (batch.rhs, [[0.0; BATCH]; 3]);
    let mut are_finite = [true; BATCH];
    for at in 0..BATCH {
        let (mut residual, mut magnitude, mut count) = (rhs[at], rhs[at].abs(), 0.0);
        for (entries, heads) in batch.entries.iter().zip(&batch.heads) {
            let term = entries[at] * heads[at];
            (residual, magnitude, count) =
                (residual - term, magnitude + term.abs(), count + f64::from(entries[at] != 0.0));
            raise(&mut largest[at], entries[at].abs());
            are_finite[at] &= heads[at].is_finite();
        }
        (residuals[at], roundings[at]) = (residual, linear_rounding(count, magnitude, residual, underflow));
    }
    if let Some(terms) = &batch.terms {
        for at in 0..BATCH {
            // A kind might overlook a NaN, as `max` does.
            let residual = Rounded::exact(if are_finite[at] { rhs[at] } else { f64::NAN }) - terms.value[at];
            let of_zero = Rounded::exact(rhs[at]) - terms.value_at_zero[at];
            let (linear, of_terms) =
                ((rhs[at], residuals[at], roundings[at]), (of_zero.least_size(), residual.value(), residual.error()));
            (rhs[at], residuals[at], roundings[at]) = if batch.has_terms[at] { of_terms } else { linear };
        }
    }
    [rhs, batch.heads[OWN], batch.entries[OWN], largest, residuals, roundings]
}

/// Of the wet cells with terms that are at the top of their columns and have any. What else a cell trades counts too, as its storage does.
#[multiversion(targets("x86_64+avx2"))]
fn least_rain(batch: &Balances, terms: &Losses) -> f64 {
    let mut rains = [0.0; BATCH];
    for (at, rain) in rains.iter_mut().enumerate() {
        let is_fed = batch.has_terms[at] & (batch.rhs[at] > 0.0) & terms.is_wet[at] & (batch.entries[ABOVE][at] == 0.0);
        *rain = if is_fed { batch.rhs[at] + terms.outer_loss[at].value().abs() } else { f64::INFINITY };
    }
    reduce(&rains[..batch.len], f64::INFINITY, identity, lower)
}

/// Which rows may be at rest, and which must be read one by one, for that or for what they may show of free levels.
#[multiversion(targets("x86_64+avx2"))]
fn doubts(batch: &Balances, levels: Levels) -> [Batched<bool>; 2] {
    let ([mut may_trickle, mut is_doubtful], is_known) =
        ([[false; BATCH]; 2], levels.has_unfed_cell && levels.has_closed_face);
    let has_face = |entry: usize, at: usize| batch.entries[entry][at] != 0.0;
    for (at, is_doubtful) in is_doubtful.iter_mut().enumerate() {
        *is_doubtful = !(is_known | has_face(ABOVE, at) | has_face(ABOVE - 1, at) & batch.has_own_west[at]);
    }
    if let Some(terms) = &batch.terms {
        for at in 0..BATCH {
            let may_be_first_closed = terms.has_closed_side & !levels.has_closed_face & !terms.is_awash[at];
            let is_fed = (batch.rhs[at] > 0.0) & terms.is_wet[at] & !may_be_first_closed;
            let says_nothing = is_known | is_fed | terms.is_awash[at] & (levels.has_unfed_cell | has_face(ABOVE, at));
            may_trickle[at] = batch.has_terms[at] & (batch.rhs[at] == 0.0) & terms.may_be_at_rest[at];
            is_doubtful[at] =
                may_trickle[at] | batch.has_terms[at] & !says_nothing | !batch.has_terms[at] & is_doubtful[at];
        }
    }
    [may_trickle, is_doubtful]
}

#[multiversion(targets("x86_64+avx2"))]
fn include_flows(flows: &mut FlowSums, batch: &Balances) {
    let mut rows = FlowRows::new(batch.len, &batch.rhs, &batch.heads[OWN]);
    for at in 0..BATCH {
        for entries in &batch.entries {
            rows.add_entry(at, entries[at]);
        }
    }
    let of_terms = batch.terms.as_ref().map(|terms| (&batch.has_terms, &terms.outer_loss, &terms.start));
    flows.include(&rows, of_terms);
}
