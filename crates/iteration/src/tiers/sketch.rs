//! A unit's part of the coarser matrix, in few bytes, for it may have to cross the slow link.
//!
//! A sketch need not be exact, because the share that goes with it makes up for the difference (see the upper tiers'
//! solver). So entries are rounded to single precision, and a symmetric matrix is sent by halves. Each
//! diagonal takes up its row's rounding, since the smoothest errors feel little else than the sums of rows.

use freewheel_model::BlockId;
use freewheel_numerics::{Csr, headroom};
use serde::{Deserialize, Serialize};

use crate::hierarchy::{CoarsePart, CoarsePoint, Entries};

/// Ids and columns are given as steps from the one before, which postcard writes in a byte or two.
#[derive(Serialize, Deserialize)]
pub(super) struct Sketch {
    /// Each point's step in id, and its owner.
    points: Vec<(u64, BlockId)>,
    pub matrix: SketchedMatrix,
}

/// A sketch without its points, which is all that a revision needs.
#[derive(Serialize, Deserialize)]
pub(super) struct SketchedMatrix {
    is_symmetric: bool,
    rows: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    diagonal: f64,
    /// The entries are multiples of this power of two, which keeps them within the range of single precision.
    exponent: i16,
    entries: Vec<(i32, f32)>,
}

impl Sketch {
    /// The points must be in order of id.
    pub fn new(points: &[CoarsePoint], a: &Csr, is_symmetric: bool) -> Self {
        let mut last_id = 0;
        let step = |point: &CoarsePoint| (point.id - std::mem::replace(&mut last_id, point.id), point.owner);
        Self { points: points.iter().map(step).collect(), matrix: SketchedMatrix::new(a, is_symmetric) }
    }

    /// Its entries may lie outside its points if the sketch is malformed.
    pub fn expand(&self) -> CoarsePart {
        let mut id = 0_u64;
        let point = |&(step, owner): &(u64, BlockId)| {
            id = id.wrapping_add(step);
            CoarsePoint { id, owner }
        };
        CoarsePart { points: self.points.iter().map(point).collect(), entries: self.matrix.entries() }
    }
}

impl SketchedMatrix {
    pub fn new(a: &Csr, is_symmetric: bool) -> Self {
        headroom::expect(a.values.len() * size_of::<(i32, f32)>());
        let mut diagonals: Vec<f64> = (0..a.height()).map(|i| a.entries(i).map(|(_, value)| value).sum()).collect();
        let mut rows = Vec::with_capacity(a.height());
        for i in 0..a.height() {
            let mut sent: Vec<_> = a.entries(i).filter(|&(j, _)| j > i || j < i && !is_symmetric).collect();
            sent.sort_by_key(|&(j, _)| j);
            let largest = sent.iter().fold(f64::MIN_POSITIVE, |largest, &(_, value)| largest.max(value.abs()));
            let exponent = ((largest.to_bits() >> 52) as i16 - 1023).clamp(-1000, 1000);
            let (scale, mut last_column, mut entries) = (power_of_two(exponent), i, Vec::with_capacity(sent.len()));
            for (j, value) in sent {
                let rounded = (value / scale) as f32;
                diagonals[i] -= f64::from(rounded) * scale;
                if is_symmetric {
                    diagonals[j] -= f64::from(rounded) * scale;
                }
                entries.push((j as i32 - std::mem::replace(&mut last_column, j) as i32, rounded));
            }
            rows.push(Row { diagonal: diagonals[i], exponent, entries });
        }
        Self { is_symmetric, rows }
    }

    /// They may lie outside the matrix if it is malformed.
    pub fn entries(&self) -> Entries {
        let sent = self.rows.iter().map(|row| row.entries.len()).sum::<usize>();
        let count = self.rows.len() + if self.is_symmetric { 2 * sent } else { sent };
        headroom::expect(count * size_of::<(u32, u32, f64)>());
        let mut entries = Vec::with_capacity(count);
        for (i, row) in (0_u32..).zip(&self.rows) {
            entries.push((i, i, row.diagonal));
            let (scale, mut j) = (power_of_two(row.exponent), i);
            for &(step, value) in &row.entries {
                j = j.wrapping_add_signed(step);
                entries.push((i, j, f64::from(value) * scale));
                if self.is_symmetric {
                    entries.push((j, i, f64::from(value) * scale));
                }
            }
        }
        entries
    }
}

fn power_of_two(exponent: i16) -> f64 {
    f64::from_bits(((i64::from(exponent) + 1023) as u64) << 52)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sketch_keeps_a_leak_that_rounding_would_swamp_at_any_scale() {
        for (scale, is_symmetric) in [(1.0, true), (1e-60, true), (1e60, false)] {
            let (link, leak) = (scale * std::f64::consts::PI, scale * 1e-11);
            let a = Csr::from_triplets(2, 2, [(0, 0, link + leak), (0, 1, -link), (1, 0, -link), (1, 1, link)]);
            let points = [5, 1 << 40].map(|id| CoarsePoint { id, owner: BlockId(1) });
            let part = Sketch::new(&points, &a, is_symmetric).expand();
            let sketched = Csr::from_triplets(2, 2, part.entries);
            assert_eq!(part.points, points);
            assert!((sketched.view().dot(0, &[1.0, 1.0]) / leak - 1.0).abs() < 1e-3);
            assert!((sketched.view().dot(1, &[1.0, 0.0]) / link + 1.0).abs() < 1e-6);
        }
    }
}
