//! A sparse accumulator (Gilbert, Moler and Schreiber, 1992) with no branch in its inner loop.
//!
//! Whether a column is new to a row is as unpredictable as a coin, and a wrong guess costs more than ten sums.

/// Negative zero marks an untouched sum: adding to it gives the term, and terms that cancel give positive zero.
const UNTOUCHED: f64 = -0.0;

pub(super) struct Accumulator {
    sums: Vec<f64>,
    touched: Vec<u32>,
    count: usize,
}

impl Accumulator {
    pub fn new(width: usize) -> Self {
        Self { sums: vec![UNTOUCHED; width], touched: vec![0; 256], count: 0 }
    }

    /// Adds at most `bound` terms, each to its column.
    #[inline(always)]
    pub fn add(&mut self, bound: usize, terms: impl Iterator<Item = (usize, f64)>) {
        if self.touched.len() < self.count + bound {
            self.touched.resize(2 * (self.count + bound), 0);
        }
        let (sums, touched, mut count) = (&mut self.sums[..], &mut self.touched[..], self.count);
        terms.for_each(|(column, term)| {
            let sum = sums[column];
            sums[column] = sum + term;
            touched[count] = column as u32;
            count += usize::from(sum.to_bits() == UNTOUCHED.to_bits());
        });
        self.count = count;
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
