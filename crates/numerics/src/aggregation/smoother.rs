//! Gauss-Seidel in the network's own order, in four bytes an entry.
//!
//! On many cores a sweep is bound by memory. So a word holds a column in its low bits and a weight in the rest, as in the
//! classical smoother, and a window of rows is relaxed again while it is still in the cache.

use super::network::Network;

const WINDOW: usize = 8192;
/// More would leave a weight under eight bits.
const MOST_COLUMN_BITS: u32 = 23;

pub(super) struct Smoother {
    rows: Vec<Row>,
    words: Vec<i32>,
    column_mask: u32,
}

/// `z[row] = inverse_diagonal · r[row] + scale · Σ word · z[column]`.
struct Row {
    end: u32,
    inverse_diagonal: f32,
    scale: f32,
}

impl Smoother {
    /// `None` if the network is too large, or some diagonal is not positive.
    pub fn new(network: &Network) -> Option<Self> {
        let column_bits = network.points().next_power_of_two().ilog2().max(8);
        (column_bits <= MOST_COLUMN_BITS).then_some(())?;
        let mask = (1 << column_bits) - 1;
        let (mut rows, mut words) = (Vec::with_capacity(network.points()), vec![0; network.pulls.columns.len()]);
        for (i, (&leak, ends)) in network.leaks.iter().zip(network.pulls.starts.array_windows()).enumerate() {
            let ((sources, pulls), &[start, end]) = (network.pulls.row(i), ends);
            let largest = pulls.iter().fold(1e-25, |most, pull| if pull.abs() > most { pull.abs() } else { most });
            let (to_word, words) = ((i32::MAX - 2 * mask) as f32 / largest, &mut words[start as usize..end as usize]);
            let (mut sum, mut latest) = (0, 0);
            for (k, ((word, &source), pull)) in words.iter_mut().zip(sources).zip(pulls).enumerate() {
                // The column's bits are read as part of the weight, so round to the nearest word that ends in them.
                let wanted = ((pull * to_word) as i32).wrapping_add(mask / 2).wrapping_sub(source as i32);
                *word = (wanted & !mask).wrapping_add(source as i32);
                sum += i64::from(*word);
                latest = if source as usize + 1 == i { k } else { latest };
            }
            // The rest of the sum can be formed while the row before is still under way.
            if let Some(last) = words.len().checked_sub(1) {
                words.swap(latest, last);
            }
            // The diagonal takes up the rounding, so that the row keeps its sum.
            let inverse_diagonal = (leak + sum as f32 / to_word).recip();
            (inverse_diagonal.is_normal() && inverse_diagonal > 0.0).then_some(())?;
            rows.push(Row { end, inverse_diagonal, scale: inverse_diagonal / to_word });
        }
        Some(Self { rows, words, column_mask: mask as u32 })
    }

    /// A vector of zeros, long enough for any column that a word could name. Its tail is never touched.
    pub fn vector(&self) -> Vec<f32> {
        vec![0.0; self.column_mask as usize + 1]
    }

    /// Improves `z` in `A z = r`.
    pub fn relax(&self, r: &[f32], z: &mut [f32], passes: u32) {
        let (z, mut first_word) = (&mut z[..=self.column_mask as usize], 0);
        for (first, (rows, r)) in (0..).step_by(WINDOW).zip(self.rows.chunks(WINDOW).zip(r.chunks(WINDOW))) {
            for _ in 0..passes {
                let mut start = first_word;
                for (i, (row, r)) in (first..).zip(rows.iter().zip(r)) {
                    z[i] = row.inverse_diagonal * r + row.scale * self.sum(start, row.end, z);
                    start = row.end;
                }
            }
            first_word = rows[rows.len() - 1].end;
        }
    }

    /// Cut to the mask, `z` needs no further checks of bounds.
    #[inline(always)]
    fn sum(&self, start: u32, end: u32, z: &[f32]) -> f32 {
        let term = |&word: &i32| word as f32 * z[(word as u32 & self.column_mask) as usize];
        self.words[start as usize..end as usize].iter().map(term).sum()
    }
}
