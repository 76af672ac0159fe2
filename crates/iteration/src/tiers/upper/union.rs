//! Several units' coarse points in one numbering, and the sums of their matrices and vectors.

use std::sync::Arc;

use freewheel_numerics::{Csr, headroom};

use crate::hierarchy::{CoarsePart, CoarsePoint};

/// A unit's part of a matrix, on its own points.
#[derive(Clone)]
pub(super) struct Piece {
    pub points: Vec<CoarsePoint>,
    pub matrix: Arc<Csr>,
}

impl Piece {
    /// `None` if it is malformed.
    pub fn new(CoarsePart { points, entries }: CoarsePart) -> Option<Self> {
        entries.iter().all(|&(i, j, _)| (i.max(j) as usize) < points.len()).then_some(())?;
        Some(Self { matrix: summed(points.len(), entries.iter().copied()).into(), points })
    }
}

pub(super) struct Union {
    /// In order of id.
    pub points: Vec<CoarsePoint>,
    /// For each part, where its points are.
    places: Vec<Vec<u32>>,
    /// Every part's points as (part, point), in order of place.
    sources: Vec<(u32, u32)>,
}

impl Union {
    pub fn of(parts: &[Piece]) -> Self {
        let mut all = Vec::new();
        for (k, part) in (0_u32..).zip(parts) {
            all.extend((0_u32..).zip(&part.points).map(|(i, point)| (point.id, k, i)));
        }
        // It is made of runs that are in order, or nearly.
        all.sort_by_key(|&(id, ..)| id);
        let (mut points, mut places) =
            (Vec::new(), Vec::from_iter(parts.iter().map(|part| vec![0; part.points.len()])));
        for repeats in all.chunk_by(|a, b| a.0 == b.0) {
            repeats.iter().for_each(|&(_, k, i)| places[k as usize][i as usize] = points.len() as u32);
            points.push(parts[repeats[0].1 as usize].points[repeats[0].2 as usize]);
        }
        Self { points, places, sources: all.iter().map(|&(_, k, i)| (k, i)).collect() }
    }

    /// The sum of a matrix for each part.
    pub fn matrix(&self, parts: &[&Csr]) -> Csr {
        let size = self.points.len();
        let mut a = Csr::with_capacity(size, size, parts.iter().map(|part| part.values.len()).sum());
        let (mut place_of, row_of) = (vec![0; size], |&(k, i): &(u32, u32)| self.places[k as usize][i as usize]);
        for sources in self.sources.chunk_by(|a, b| row_of(a) == row_of(b)) {
            let start = a.values.len();
            for &(k, i) in sources {
                for (j, value) in parts[k as usize].entries(i as usize) {
                    // One more than where the column was last stored, which is in this row if it is past the start.
                    let column = self.places[k as usize][j];
                    let place = &mut place_of[column as usize];
                    if *place as usize > start {
                        a.values[*place as usize - 1] += value;
                    } else {
                        a.push(column, value);
                        *place = a.values.len() as u32;
                    }
                }
            }
            a.end_row();
        }
        a
    }

    pub fn places(&self, part: usize) -> &[u32] {
        &self.places[part]
    }

    pub fn len_of(&self, part: usize) -> usize {
        self.places[part].len()
    }

    /// The sum of a vector for each part, in order. An empty vector counts as zero.
    pub fn sum<V: std::ops::Deref<Target = [f64]>>(&self, vectors: impl IntoIterator<Item = V>) -> Vec<f64> {
        let mut sum = vec![0.0; self.points.len()];
        for (places, vector) in self.places.iter().zip(vectors) {
            places.iter().zip(&*vector).for_each(|(&place, value)| sum[place as usize] += value);
        }
        sum
    }

    /// At each point, the mean over the parts that have it.
    pub fn mean<'a>(&self, vectors: impl Iterator<Item = &'a [f64]>) -> Vec<f64> {
        let votes = self.sum(self.places.iter().map(|places| vec![1.0; places.len()]));
        self.sum(vectors).into_iter().zip(votes).map(|(sum, votes)| sum / votes).collect()
    }

    /// A vector's values at one part's points.
    pub fn select(&self, part: usize, vector: &[f64]) -> Vec<f64> {
        self.places[part].iter().map(|&place| vector[place as usize]).collect()
    }
}

/// The square matrix with these entries, of which repeats are summed in the order given.
pub(super) fn summed(size: usize, entries: impl Iterator<Item = (u32, u32, f64)> + Clone) -> Csr {
    // A counting sort by row.
    let mut ends = vec![0_u32; size + 1];
    entries.clone().for_each(|(i, _, _)| ends[i as usize + 1] += 1);
    (0..size).for_each(|i| ends[i + 1] += ends[i]);
    headroom::expect(ends[size] as usize * <Csr>::ENTRY_BYTES);
    let mut a = Csr { width: size, starts: vec![0], columns: vec![0; ends[size] as usize], values: Vec::new() };
    a.values = vec![0.0; a.columns.len()];
    entries.for_each(|(i, j, value)| {
        let end = &mut ends[i as usize];
        (a.columns[*end as usize], a.values[*end as usize]) = (j, value);
        *end += 1;
    });
    // Repeats are summed in place.
    let (mut place_of, mut read, mut write) = (vec![usize::MAX; size], 0, 0);
    for &end in &ends[..size] {
        let start = write;
        for entry in std::mem::replace(&mut read, end as usize)..end as usize {
            let (j, value) = (a.columns[entry], a.values[entry]);
            if (start..write).contains(&place_of[j as usize]) {
                a.values[place_of[j as usize]] += value;
            } else {
                (a.columns[write], a.values[write], place_of[j as usize]) = (j, value, write);
                write += 1;
            }
        }
        a.starts.push(write as u32);
    }
    a.columns.truncate(write);
    a.values.truncate(write);
    a
}
