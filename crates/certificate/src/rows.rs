//! The residual of each of a block's rows, with a bound on its rounding.

use freewheel_model::{
    Equation, Patch,
    kind::{self, Kind, Rounded},
};

use crate::{
    Levels,
    equilibrated::largest_entry,
    sums::{Batch, Row, Sums, raise},
};

/// Each [`Row`] that it gives has its point for an id.
pub(crate) struct Rows<'a> {
    pub patch: &'a Patch,
    pub rhs: &'a [f64],
    /// `x` at the block's own points, and at those next to them.
    pub own: &'a [f64],
    pub outside: &'a [f64],
    /// What a product may lose by underflow.
    pub underflow: f64,
}

impl<'a> Rows<'a> {
    pub fn new(patch: &'a Patch, rhs: &'a [f64], own: &'a [f64], outside: &'a [f64]) -> Self {
        Self { patch, rhs, own, outside, underflow: underflow(own.iter().chain(outside)) }
    }

    pub fn sums(&self, is_water_balance: bool) -> Sums {
        let (mut sums, mut near, rows) = (Sums::default(), Vec::new(), 0..self.own.len());
        let mut batch = Batch::EMPTY;
        // Apart, so that the loop which a linear job's end waits for calls nothing for each row.
        if self.patch.terms.is_none() {
            let mut cursor = self.patch.cursor();
            for row in rows {
                batch.push(self.linear(row, cursor.row(row)), &mut sums);
            }
        } else {
            let (mut equations, mut room) = (self.patch.equations(), Vec::new());
            for row in rows {
                let equation @ Equation { nonlinear, .. } = equations.at(row);
                let found = self.any(row, equation, &mut near);
                batch.push(found, &mut sums);
                if is_water_balance {
                    sums.levels.include(row, equation, self.rhs[row], &near, &mut room);
                }
                let Some((kind, it)) = nonlinear else { continue };
                sums.failing_cells += u64::from(kind.falls_short(it, self.own[row]));
                if self.rhs[row] == 0.0 && kind.is_at_rest(it, &near) {
                    sums.trickle.include(found.residual);
                }
            }
        }
        batch.empty_into(&mut sums);
        Levels::end_block(&mut sums);
        if sums.worst_residual != 0.0 {
            sums.worst_row = self.patch.ids.at(sums.worst_row as usize);
        }
        sums
    }

    /// The 2-norm of some rows' residuals.
    pub fn norm_of(&self, rows: &[u32]) -> f64 {
        let (mut equations, mut near) = (self.patch.equations(), Vec::new());
        let residual = |&row: &u32| self.any(row as usize, equations.at(row as usize), &mut near).residual;
        rows.iter().map(residual).fold(0.0, f64::hypot)
    }

    /// `near` is room to work in. A nonlinear row leaves its unknowns there.
    #[inline(always)]
    pub fn any(&self, row: usize, equation: Equation, near: &mut Vec<f64>) -> Row {
        match equation.nonlinear {
            Some(nonlinear) => self.nonlinear(row, equation.columns, nonlinear, near),
            None => self.linear(row, (equation.columns, equation.entries)),
        }
    }

    /// See [`Kind::reach`].
    pub fn reach(&self, row: usize, Equation { columns, entries, nonlinear }: Equation, near: &mut Vec<f64>) -> f64 {
        let Some((kind, equation)) = nonlinear else {
            let never_rises = columns.iter().zip(entries).all(|(&j, &entry)| j as usize == row || entry <= 0.0);
            return if never_rises { f64::INFINITY } else { 0.0 };
        };
        near.clear();
        near.extend(columns.iter().map(|&column| self.x(column)));
        kind.reach(equation, near)
    }

    #[inline(always)]
    pub fn x(&self, point: u32) -> f64 {
        self.own.get(point as usize).copied().unwrap_or_else(|| self.outside[point as usize - self.own.len()])
    }

    #[inline(always)]
    pub fn linear(&self, row: usize, (columns, entries): (&[u32], &[f64])) -> Row {
        let (id, rhs) = (row as u64, self.rhs[row]);
        let (residual, rounding, largest_entry, diagonal_at) =
            linear(row, (columns, entries), rhs, |j| self.x(j), self.underflow);
        Row { id, rhs, value: self.own[row], diagonal: entries[diagonal_at], largest_entry, residual, rounding }
    }

    /// It has `b − f(x)`, and the residual of zero in the place of `b`.
    fn nonlinear(
        &self,
        row: usize,
        columns: &[u32],
        (kind, equation): (&dyn Kind, kind::Row),
        near: &mut Vec<f64>,
    ) -> Row {
        near.clear();
        near.resize(columns.len(), 0.0);
        let of_zero = Rounded::exact(self.rhs[row]) - kind.value(equation, near);
        near.clear();
        near.extend(columns.iter().map(|&column| self.x(column)));
        // A kind might overlook a NaN, as `max` does.
        let is_finite = near.iter().all(|value| value.is_finite());
        let residual = Rounded::exact(if is_finite { self.rhs[row] } else { f64::NAN }) - kind.value(equation, near);
        Row {
            id: row as u64,
            rhs: of_zero.least_size(),
            value: self.own[row],
            diagonal: equation.entries[equation.own],
            largest_entry: largest_entry(equation.entries),
            residual: residual.value(),
            rounding: residual.error(),
        }
    }
}

/// What a product with one of these values may lose by underflow.
pub(crate) fn underflow<'a>(mut x: impl Iterator<Item = &'a f64>) -> f64 {
    // Products of zeros are exact, which lets x = 0 be certified for b = 0.
    if x.all(|&value| value == 0.0) { 0.0 } else { f64::MIN_POSITIVE }
}

/// One linear row's residual, the bound on its rounding, its largest entry's size, and the place of its diagonal entry (or 0 if it has none).
#[inline(always)]
pub(crate) fn linear(
    row: usize,
    (columns, entries): (&[u32], &[f64]),
    rhs: f64,
    x: impl Fn(u32) -> f64,
    underflow: f64,
) -> (f64, f64, f64, usize) {
    let (mut residual, mut magnitude, mut largest, mut diagonal_at) = (rhs, rhs.abs(), 0.0, 0);
    for (at, (&column, &entry)) in columns.iter().zip(entries).enumerate() {
        let term = entry * x(column);
        residual -= term;
        magnitude += term.abs();
        raise(&mut largest, entry.abs());
        diagonal_at = std::hint::select_unpredictable(column as usize == row, at, diagonal_at);
    }
    (residual, linear_rounding(columns.len() as f64, magnitude, residual, underflow), largest, diagonal_at)
}

/// The `magnitude` is the sum of the sizes of `b` and of the row's products.
#[inline(always)]
pub(crate) fn linear_rounding(entries: f64, magnitude: f64, residual: f64, underflow: f64) -> f64 {
    // Each operation loses at most u = ε/2 of its result (Higham 2002, §4.2). The k products come to at most the
    // magnitude m. In any order, no partial sum exceeds that of all the terms of one sign, which is (m + |r|)/2,
    // and the last is |r|. So the loss is at most (k + 1) u (m + |r|)/2, once for us and once for whoever checks.
    // The part above a half covers the higher orders.
    (entries + 1.0) * (0.501 * f64::EPSILON * (magnitude + residual.abs()) + underflow)
}
