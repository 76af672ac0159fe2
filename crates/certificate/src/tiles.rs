//! The sums of a block that is stored as a tile, whose rows come many at a time.
//!
//! Each row has the very residual and bound that [`Rows`] gives it. Only the order in which rows are summed differs.

use std::convert::identity;

use freewheel_groundwater::{
    Tile,
    tile::{
        Withdrawals,
        balances::{ABOVE, BATCH, Balances, Batched, Heads, Losses, OWN, places},
    },
};
use freewheel_model::{Patch, groundwater::FREEBOARD, kind::Rounded};
use multiversion::multiversion;

use crate::{
    Equations, Levels,
    flows::{EntrySums, FlowRows, FlowSums},
    parts::{Bodies, InLanes},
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
    /// With the bodies of water and their budgets, if it `has_parts`.
    pub fn sums(self, rows: &Rows, has_parts: bool) -> (Sums, Option<FlowSums>, Option<Bodies>) {
        let (mut sums, mut flows, mut found) = (Sums::default(), FlowSums::default(), Box::new(Found::EMPTY));
        let (mut equations, mut near, mut room) = (None, Vec::new(), Vec::new());
        let heads = Heads { own: rows.own, outside: rows.outside, freeboard: FREEBOARD };
        let mut budgets = has_parts.then(|| InLanes::new(Bodies::of_stacks(rows, self.tile, heads)));
        self.tile.for_each_balance(self.withdrawals, self.rhs, heads, |batch| {
            find_residuals(batch, rows.underflow, &mut found);
            let Found { rhs, largest, residuals, roundings, entries } = &*found;
            let columns = [rhs, &batch.heads[OWN], &batch.entries[OWN], largest, residuals, roundings];
            let id_of = |at: usize| self.patch.ids.at(batch.points[at] as usize);
            sums::include(&mut sums, id_of, columns.map(|column| &column[..batch.len]));
            include_flows(&mut flows, batch, entries);
            budgets.iter_mut().for_each(|budgets| budgets.include(batch));
            if self.patch.terms.is_none() {
                return;
            }
            if let Some(terms) = batch.terms() {
                sums.failing_cells += u64::from(terms.falls_short.bits().count_ones());
                sums.levels.include_supply(least_rain(batch, terms));
            }
            let [may_trickle, may_tell] = doubts(batch, entries, sums.levels);
            for at in places(may_trickle | may_tell).take_while(|&at| at < batch.len) {
                let row = batch.points[at] as usize;
                // Most blocks have no such row, and a patch keeps what its first cursor has worked out.
                let equation = equations.get_or_insert_with(|| self.patch.equations()).at(row);
                near.clear();
                near.extend(equation.columns.iter().map(|&column| rows.x(column)));
                sums.levels.include(row, equation, batch.rhs[at], &near, &mut room);
                if may_trickle >> at & 1 == 1 && equation.nonlinear.is_some_and(|(kind, it)| kind.is_at_rest(it, &near))
                {
                    sums.trickle.include(residuals[at]);
                }
            }
        });
        Levels::end_block(&mut sums);
        (sums, Some(flows), budgets.map(InLanes::finish))
    }

    /// At these heads, or at 0.
    pub fn squared_outer_flows(self, heads: Option<&[f64]>) -> f64 {
        self.tile.squared_outer_flows(self.withdrawals, &self.rhs[..self.patch.own_rows()], heads)
    }
}

/// The fields of each [`Row`](sums::Row) that a batch does not have.
struct Found {
    rhs: Batched<f64>,
    largest: Batched<f64>,
    residuals: Batched<f64>,
    roundings: Batched<f64>,
    entries: EntrySums,
}

impl Found {
    const EMPTY: Self = {
        let zeros = Batched::of(0.0);
        Self { rhs: zeros, largest: zeros, residuals: zeros, roundings: zeros, entries: EntrySums::EMPTY }
    };
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn find_residuals(batch: &Balances, underflow: f64, found: &mut Found) {
    for at in 0..BATCH {
        let (rhs, mut largest, mut entries) = (batch.rhs[at], 0.0, [0.0; 3]);
        let (mut residual, mut magnitude) = (rhs, rhs.abs());
        for entry in 0..7 {
            let (entry, head) = (batch.entries[entry][at], batch.heads[entry][at]);
            (residual, magnitude) = (residual - entry * head, magnitude + (entry * head).abs());
            raise(&mut largest, entry.abs());
            entries = EntrySums::with(entries, entry);
        }
        found.entries.set(at, entries);
        (found.rhs[at], found.largest[at], found.residuals[at]) = (rhs, largest, residual);
        found.roundings[at] = linear_rounding(entries[0], magnitude, residual, underflow);
    }
    let Some(terms) = batch.terms() else { return };
    for at in 0..BATCH {
        // A kind might overlook a NaN, as `max` does.
        let are_finite = (0..7).fold(true, |all, entry| all & batch.heads[entry][at].is_finite());
        let rhs = batch.rhs[at];
        let residual = Rounded::exact(if are_finite { rhs } else { f64::NAN }) - terms.value[at];
        let of_zero = Rounded::exact(rhs) - terms.value_at_zero[at];
        let linear = (rhs, found.residuals[at], found.roundings[at]);
        let of_terms = (of_zero.least_size(), residual.value(), residual.error());
        (found.rhs[at], found.residuals[at], found.roundings[at]) = if batch.has_terms[at] { of_terms } else { linear };
    }
}

/// Of the wet cells with terms that are at the top of their columns and have any. What else a cell trades counts too, as its storage does.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn least_rain(batch: &Balances, terms: &Losses) -> f64 {
    let mut rains = [0.0; BATCH];
    for (at, rain) in rains.iter_mut().enumerate() {
        let is_fed = batch.has_terms[at] & (batch.rhs[at] > 0.0) & terms.is_wet[at] & (batch.entries[ABOVE][at] == 0.0);
        *rain = if is_fed { batch.rhs[at] + terms.outer_loss[at].value().abs() } else { f64::INFINITY };
    }
    reduce(&rains[..batch.len], f64::INFINITY, identity, lower)
}

/// The rows that must be read one by one: those that may be at rest, and those that may change what is known of free levels.
///
/// [`Levels::include`] can learn three things of a row. A *closed face* takes a closed side. An *unfed cell* takes a dry one on a support, or
/// a supply of 0. A row has a *supply* only if no face ties it to an earlier one, and that is never less than its bound here. It is forgotten
/// once any cell is unfed, and [`least_rain`] has taken it in if the cell is fed.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn doubts(batch: &Balances, entries: &EntrySums, levels: Levels) -> [u128; 2] {
    let [mut may_trickle, mut may_tell] = [Batched::of(false); 2];
    let has_face = |entry: usize, at: usize| batch.entries[entry][at] != 0.0;
    let faintest = levels.faintest_supply.unwrap_or(f64::NAN);
    let may_be_fainter = |bound: f64| !levels.has_unfed_cell & !(bound >= faintest);
    for at in 0..BATCH {
        let is_tied = has_face(ABOVE, at) | has_face(ABOVE - 1, at) & batch.has_own_west[at];
        let is_held = entries.sums[at] > 0.5 * entries.sizes[at];
        let of_rhs = batch.rhs[at].abs();
        may_tell[at] = !is_tied & may_be_fainter(if is_held { f64::INFINITY } else { of_rhs });
    }
    if let Some(terms) = batch.terms() {
        for at in 0..BATCH {
            let (rhs, has_terms) = (batch.rhs[at], batch.has_terms[at]);
            let is_fed = (rhs > 0.0) & terms.is_wet[at];
            let bound = if rhs + terms.past[at] == 0.0 { 0.0 } else { rhs.abs() };
            let of_terms = !levels.has_closed_face & terms.has_closed_side[at]
                | !levels.has_unfed_cell & !terms.is_wet[at] & terms.has_support[at]
                | !has_face(ABOVE, at) & !is_fed & may_be_fainter(bound);
            may_trickle[at] = has_terms & (rhs == 0.0) & terms.may_be_at_rest[at];
            may_tell[at] = has_terms & of_terms | !has_terms & may_tell[at];
        }
    }
    [may_trickle.bits(), may_tell.bits()]
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn include_flows(flows: &mut FlowSums, batch: &Balances, entries: &EntrySums) {
    let rows = FlowRows { len: batch.len, rhs: &batch.rhs, heads: &batch.heads[OWN], entries };
    flows.include(&rows, batch.terms().map(|terms| (&*batch.has_terms, &*terms.outer_loss, &*terms.start)));
}
