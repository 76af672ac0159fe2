//! A sparse accumulator (Gilbert, Moler and Schreiber, 1992) with no branch in its inner loop.
//!
//! Whether a column is new to a row is as unpredictable as a coin, and a wrong guess costs more than ten sums.

use super::Interpolation;

/// Negative zero marks an untouched sum: adding to it gives the term, and terms that cancel give positive zero.
const UNTOUCHED: f64 = -0.0;

pub(crate) struct Accumulator {
    sums: Vec<f64>,
    touched: Vec<u32>,
    count: usize,
}

impl Accumulator {
    /// Zeros may be added to the `spare` columns past the width, and are never drained.
    pub fn new(width: usize, spare: usize) -> Self {
        let sums = std::iter::repeat_n(UNTOUCHED, width).chain(std::iter::repeat_n(0.0, spare)).collect();
        Self { sums, touched: vec![0; 256], count: 0 }
    }

    /// Makes room for at most `bound` more terms.
    #[inline(always)]
    pub fn batch(&mut self, bound: usize) -> Batch<'_> {
        if self.touched.len() < self.count + bound {
            self.touched.resize(2 * (self.count + bound), 0);
        }
        Batch { sums: &mut self.sums, touched: &mut self.touched, count: self.count, total: &mut self.count }
    }

    /// At least as many as [`Accumulator::drain`] would yield.
    pub fn len(&self) -> usize {
        self.count
    }

    /// Takes the sums in the order that they were begun. A column may come again, with a zero. Must be run to its end.
    #[inline(always)]
    pub fn drain(&mut self) -> impl Iterator<Item = (usize, f64)> {
        let sums = &mut self.sums[..];
        let touched = self.touched[..std::mem::take(&mut self.count)].iter();
        touched.map(move |&column| (column as usize, std::mem::replace(&mut sums[column as usize], UNTOUCHED)))
    }
}

/// The accumulator, in a form that stays in registers.
pub(crate) struct Batch<'a> {
    sums: &'a mut [f64],
    touched: &'a mut [u32],
    count: usize,
    total: &'a mut usize,
}

impl Batch<'_> {
    #[inline(always)]
    pub fn add(&mut self, column: usize, term: f64) {
        let sum = self.sums[column];
        self.sums[column] = sum + term;
        self.touched[self.count] = column as u32;
        self.count += usize::from(sum.to_bits() == UNTOUCHED.to_bits());
    }

    /// Adds a multiple of one row of an interpolation.
    #[inline(always)]
    pub fn add_row(&mut self, p: &Interpolation, row: usize, factor: f64) {
        for (column, weight) in p.words(row) {
            self.add(column, factor * weight);
        }
    }
}

impl Drop for Batch<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.total = self.count;
    }
}
