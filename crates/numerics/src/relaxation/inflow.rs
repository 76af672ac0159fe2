//! What a patch's ring contributes to its rows, where the ring is far too large for the cache.
//!
//! Row by row, each such entry would wait for memory. Here the entries are sorted into *bands* of columns, so the ring is
//! read once from end to end, and only the rows' sums are touched at random: the blocking of Beamer et al. (2017).

use std::{hint::select_unpredictable, ops::Range};

use crate::{Csr, CsrView};

/// A band's values fit in the nearest cache.
const BAND_BITS: u32 = 11;
const BAND: usize = 1 << BAND_BITS;

/// The entries of a matrix that lie to the right of its square part.
pub struct Inflow {
    /// Where each band's entries begin, and then where the last one's end.
    firsts: Vec<usize>,
    /// Each entry's row, and in the low bits its column within the band.
    places: Vec<u32>,
    values: Vec<f64>,
}

impl Inflow {
    /// Splits a matrix into its square part and the rest. `None` if it has too many rows.
    pub fn split(a: CsrView) -> Option<(Csr, Self)> {
        let rows = a.height();
        (rows <= 1 << (u32::BITS - BAND_BITS)).then_some(())?;
        let bands = (a.width - rows).div_ceil(BAND);
        // One more band stands for the square part, since which side an entry is on is too random to branch on.
        let band_of = |j: usize| (j.wrapping_sub(rows) / BAND).min(bands);
        let mut firsts = vec![0; bands + 2];
        let columns = &a.columns[a.starts[0] as usize..a.starts[rows] as usize];
        columns.iter().for_each(|&j| firsts[band_of(j as usize) + 1] += 1);
        let longest = (0..rows).map(|i| a.row(i).0.len()).max().unwrap_or(0);
        let mut square = Csr::with_capacity(rows, rows, firsts.pop()? + longest);
        (0..bands).for_each(|band| firsts[band + 1] += firsts[band]);

        let (mut places, mut values) = (vec![0; firsts[bands] + 1], vec![0.0; firsts[bands] + 1]);
        let mut next = firsts.clone();
        for i in 0..rows {
            let entries = a.entries(i).map(|(j, value)| {
                let next = &mut next[band_of(j)];
                (places[*next], values[*next]) = ((i * BAND + j.wrapping_sub(rows) % BAND) as u32, value);
                *next += select_unpredictable(j < rows, 0, 1);
                (j as u32, value, j < rows)
            });
            square.push_wanted(a.row(i).0.len(), entries);
            square.end_row();
        }
        Some((square, Self { firsts, places, values }))
    }

    pub fn nonzeros(&self) -> usize {
        self.places.len() - 1
    }

    /// Subtracts the product with the ring, which comes in consecutive pieces. One that is only a length is all zeros.
    pub fn subtract<'a>(&self, ring: impl IntoIterator<Item = (usize, Option<&'a [f64]>)>, sums: &mut [f64]) {
        let (mut bands, mut band, mut filled) = (self.firsts.windows(2), [0.0; BAND], 0);
        let mut finish = |band: &[f64; BAND]| {
            let ends = bands.next().expect("the ring is no longer than the matrix is wide");
            self.subtract_band(ends[0]..ends[1], band, sums);
        };
        for (length, piece) in ring {
            let mut read = 0;
            while read < length {
                let count = (BAND - filled).min(length - read);
                match piece {
                    Some(piece) => band[filled..][..count].copy_from_slice(&piece[read..][..count]),
                    None => band[filled..][..count].fill(0.0),
                }
                (read, filled) = (read + count, (filled + count) % BAND);
                if filled == 0 {
                    finish(&band);
                }
            }
        }
        if filled > 0 {
            finish(&band);
        }
    }

    fn subtract_band(&self, entries: Range<usize>, band: &[f64; BAND], sums: &mut [f64]) {
        for (&place, value) in self.places[entries.clone()].iter().zip(&self.values[entries]) {
            sums[place as usize / BAND] -= value * band[place as usize % BAND];
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_square_part_and_the_inflow_add_up_to_the_matrix() {
        const ROWS: usize = 300;
        for ring in [0, 1, BAND, 3 * BAND + 17] {
            // Small whole numbers, so that the order of the sums cannot matter.
            let entry = |k: usize| ((k % ROWS) as u32, (k * k / 7 % (ROWS + ring)) as u32, (k % 5) as f64 - 2.0);
            let a = Csr::from_triplets(ROWS, ROWS + ring, (0..20_000).map(entry));
            let mut x = Vec::from_iter((0..a.width).map(|j| (j % 11) as f64));
            let (first, second) = (ROWS + ring / 3, ROWS + ring / 2);
            x[first..second].fill(0.0);

            let (square, inflow) = Inflow::split(a.view()).unwrap();
            let mut sums = Vec::from_iter((0..ROWS).map(|i| -square.view().dot(i, &x[..ROWS])));
            let given = |piece: Range<usize>| (piece.len(), Some(&x[piece]));
            inflow.subtract([given(ROWS..first), (second - first, None), given(second..a.width)], &mut sums);
            assert_eq!(sums, Vec::from_iter((0..ROWS).map(|i| -a.view().dot(i, &x))), "a ring of {ring}");
        }
    }
}
