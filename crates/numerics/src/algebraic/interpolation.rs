//! One level's interpolation, in sixteen bytes a row.
//!
//! A row has four words. A word holds a column in its low bits and a fixed-point weight in the rest. The rounded weights
//! *are* the interpolation, so nothing built on it is inexact, and they are rounded so as to keep the row's sum.

use super::gather::AHEAD;
use crate::{Csr, csr::prefetch};

/// The most coarse points that a fine one interpolates from.
pub(super) const SOURCES: usize = 4;
/// Unused words have weight 0 and point past the last column, in turn, so that sums into them never queue up.
pub(super) const SPARE_COLUMNS: usize = 16;

/// (column, weight) pairs, largest first. Weights are not negative, and sum to under 2.
pub(super) type Row = [(u32, f32); SOURCES];

#[derive(Clone)]
pub struct Interpolation {
    rows: Vec<[u32; SOURCES]>,
    /// The fine point that each coarse point stands on, in order.
    points: Vec<u32>,
    column_bits: u32,
}

impl Interpolation {
    /// An interpolation that only copies the coarse points: every fine row is empty.
    pub(super) fn injection(is_coarse: &[bool]) -> Self {
        let points: Vec<u32> = (0..is_coarse.len() as u32).filter(|&i| is_coarse[i as usize]).collect();
        let column_bits = (points.len() + SPARE_COLUMNS).next_power_of_two().ilog2().max(16);
        assert!(column_bits <= 28, "a level of {} points leaves no room for weights", points.len());
        let mut rows: Vec<_> = (0..is_coarse.len()).map(|i| empty_row(points.len(), i)).collect();
        for (column, &point) in points.iter().enumerate() {
            rows[point as usize][0] = 1 << 31 | column as u32;
        }
        Self { rows, points, column_bits }
    }

    #[inline]
    pub(super) fn set_row(&mut self, i: usize, entries: Row) {
        let one = (1u32 << (31 - self.column_bits)) as f32;
        let (mut row, mut sum, mut given, mut length) = (empty_row(self.width(), i), 0.0, 0, 0);
        for (column, weight) in entries {
            sum += weight;
            let steps = (sum * one + 0.5) as u32 - given;
            row[length] = if steps > 0 { steps << self.column_bits | column } else { row[length] };
            (given, length) = (given + steps, length + usize::from(steps > 0));
        }
        self.rows[i] = row;
    }

    /// Scales a row by a factor between 0 and 1, as nearly as its weights allow.
    pub fn shrink_row(&mut self, i: usize, factor: f64) {
        let entries = self.words(i).map(|(j, weight)| (j as u32, (factor * weight) as f32));
        self.set_row(i, entries);
    }

    pub fn row_sum(&self, i: usize) -> f64 {
        self.words(i).into_iter().map(|(_, weight)| weight).sum()
    }

    pub fn height(&self) -> usize {
        self.rows.len()
    }

    pub fn width(&self) -> usize {
        self.points.len()
    }

    /// The fine point that each coarse point stands on, in order.
    pub fn points(&self) -> &[u32] {
        &self.points
    }

    /// How long a vector on a coarse level of `width` points must be. Its tail must be finite, and is never used.
    pub fn padded(width: usize) -> usize {
        width + SPARE_COLUMNS
    }

    pub(super) fn padded_width(&self) -> usize {
        Self::padded(self.width())
    }

    /// A row's four (column, weight) pairs, unused ones included.
    #[inline(always)]
    pub(super) fn words(&self, i: usize) -> [(usize, f64); SOURCES] {
        let (mask, [a, b, c, d]) = ((1 << self.column_bits) - 1, self.rows[i]);
        let pair = |word: u32| ((word & mask) as usize, f64::from(word & !mask) * WEIGHT_UNIT);
        [pair(a), pair(b), pair(c), pair(d)]
    }

    #[inline]
    pub fn entries(&self, i: usize) -> impl Iterator<Item = (usize, f64)> + use<> {
        self.words(i).into_iter().take_while(|&(_, weight)| weight != 0.0)
    }

    /// `coarse += Pᵀ fine`, over some (row, value) pairs.
    #[inline]
    pub fn restrict(&self, fine: impl Iterator<Item = (usize, f64)>, coarse: &mut [f64]) {
        fine.for_each(|(i, value)| self.words(i).into_iter().for_each(|(j, weight)| coarse[j] += weight * value));
    }

    /// `Pᵀ fine`, padded. Rows past the end of `fine` count as 0.
    pub fn restricted(&self, fine: &[f64]) -> Vec<f64> {
        let mut coarse = vec![0.0; self.padded_width()];
        self.restrict(fine.iter().copied().enumerate(), &mut coarse);
        coarse
    }

    /// `P coarse`.
    pub fn interpolated(&self, mut coarse: Vec<f64>) -> Vec<f64> {
        coarse.resize(self.padded_width(), 0.0);
        let mut fine = Vec::with_capacity(Self::padded(self.height()));
        fine.extend(
            (0..self.height()).map(|i| self.words(i).iter().map(|&(j, weight)| weight * coarse[j]).sum::<f64>()),
        );
        fine
    }

    /// Starts to bring in the rows that a pass in order will come to some time after row `i`.
    #[inline(always)]
    pub(super) fn look_ahead(&self, i: usize) {
        prefetch(self.rows.as_ptr().wrapping_add(i).wrapping_byte_add(AHEAD));
    }

    /// Row `i` of `P coarse`, in single precision.
    #[inline(always)]
    pub(super) fn prolonged(&self, i: usize, coarse: &[f32]) -> f32 {
        let (mask, row) = ((1 << self.column_bits) - 1, self.rows[i]);
        let term = |k: usize| (row[k] & !mask) as f32 * coarse[(row[k] & mask) as usize];
        ((term(0) + term(1)) + (term(2) + term(3))) * WEIGHT_UNIT as f32
    }

    /// The coarse points that some rows interpolate from, in order.
    fn sources_of(&self, rows: &[u32]) -> Vec<u32> {
        let mut is_source = vec![false; self.padded_width()];
        rows.iter().flat_map(|&i| self.words(i as usize)).for_each(|(j, _)| is_source[j] = true);
        (0..self.width() as u32).filter(|&j| is_source[j as usize]).collect()
    }

    /// Some rows of the product of a chain of interpolations, finest first.
    pub fn composed<'a>(mut chain: impl Iterator<Item = &'a Self> + Clone, rows: &[u32]) -> Csr {
        let p = chain.next().expect("a chain has a link");
        let is_last = chain.clone().next().is_none();
        let sources = p.sources_of(rows);
        let mut numbers: Vec<u32> = if is_last { (0..p.width() as u32).collect() } else { vec![0; p.width()] };
        if !is_last {
            sources.iter().zip(0..).for_each(|(&j, number)| numbers[j as usize] = number);
        }
        let mut first = Csr::with_capacity(p.width(), rows.len(), SOURCES * rows.len());
        for &i in rows {
            p.entries(i as usize).for_each(|(j, weight)| first.push(numbers[j], weight));
            first.end_row();
        }
        if is_last { first } else { first.view().product(Self::composed(chain, &sources).view()) }
    }

    /// The transpose of some rows, which must come in order.
    pub(super) fn transposed(&self, rows: impl Iterator<Item = usize> + Clone) -> Csr<f32> {
        let mut starts = vec![0; self.padded_width() + 2];
        rows.clone().for_each(|i| self.words(i).into_iter().for_each(|(j, _)| starts[j + 2] += 1));
        starts[self.width() + 2..].fill(0);
        (2..starts.len()).for_each(|j| starts[j] += starts[j - 1]);
        let entries = starts[self.width() + 1] as usize;
        // Unused words all land on one entry past the last.
        let (mut columns, mut values) = (vec![0; entries + 1], vec![0.0; entries + 1]);
        for i in rows {
            for (j, weight) in self.words(i) {
                let at = starts[j + 1] as usize;
                (columns[at], values[at]) = (i as u32, weight as f32);
                starts[j + 1] += u32::from(j < self.width());
            }
        }
        starts.truncate(self.width() + 1);
        columns.truncate(entries);
        values.truncate(entries);
        Csr { width: self.height(), starts, columns, values }
    }
}

fn empty_row(width: usize, i: usize) -> [u32; SOURCES] {
    std::array::from_fn(|k| (width + (SOURCES * i + k) % SPARE_COLUMNS) as u32)
}

/// A word's top bit is worth 1.
const WEIGHT_UNIT: f64 = 1.0 / (1u64 << 31) as f64;
