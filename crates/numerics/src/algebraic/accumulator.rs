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
    /// Zeros may be added to the `spare` columns past the width, and are never drained.
    pub fn new(width: usize, spare: usize) -> Self {
        let sums = std::iter::repeat_n(UNTOUCHED, width).chain(std::iter::repeat_n(0.0, spare)).collect();
        Self { sums, touched: vec![0; 256], count: 0 }
    }

    /// Adds at most `bound` terms, each to its column. They come in groups, whose loops are unrolled.
    #[inline(always)]
    pub fn add<const N: usize>(&mut self, bound: usize, terms: impl Iterator<Item = [(usize, f64); N]>) {
        if self.touched.len() < self.count + bound {
            self.touched.resize(2 * (self.count + bound), 0);
        }
        let (sums, touched, mut count) = (&mut self.sums[..], &mut self.touched[..], self.count);
        for group in terms {
            for (column, term) in group {
                let sum = sums[column];
                sums[column] = sum + term;
                touched[count] = column as u32;
                count += usize::from(sum.to_bits() == UNTOUCHED.to_bits());
            }
        }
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
