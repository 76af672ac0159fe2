//! Several units' coarse points in one numbering, and the sums of their matrices and vectors.

use freewheel_numerics::Csr;

use crate::hierarchy::{CoarsePart, CoarsePoint, Entries};

pub(super) struct Union {
    /// In order of id.
    pub points: Vec<CoarsePoint>,
    /// For each part, where its points are.
    places: Vec<Vec<u32>>,
}

impl Union {
    pub fn of(parts: &[CoarsePart]) -> Self {
        let mut all = Vec::new();
        for (k, part) in (0_u32..).zip(parts) {
            all.extend((0_u32..).zip(&part.points).map(|(i, point)| (point.id, k, i)));
        }
        all.sort_unstable();
        let (mut points, mut places) =
            (Vec::new(), Vec::from_iter(parts.iter().map(|part| vec![0; part.points.len()])));
        for repeats in all.chunk_by(|a, b| a.0 == b.0) {
            repeats.iter().for_each(|&(_, k, i)| places[k as usize][i as usize] = points.len() as u32);
            points.push(parts[repeats[0].1 as usize].points[repeats[0].2 as usize]);
        }
        Self { points, places }
    }

    /// The sum of the parts' matrices. An entry is shared evenly with its mirror image where both of its points are
    /// `mirrored`.
    pub fn matrix<'a>(&self, parts: impl Iterator<Item = &'a Entries> + Clone, mirrored: impl Fn(u32) -> bool) -> Csr {
        let placed = parts.zip(&self.places).flat_map(|(entries, places)| {
            entries.iter().map(|&(i, j, value)| (places[i as usize], places[j as usize], value))
        });
        let is_shared = |&(i, j, _): &(u32, u32, f64)| mirrored(i) && mirrored(j);
        let images = Vec::from_iter(placed.clone().filter(is_shared).map(|(i, j, value)| (j, i, value / 2.0)));
        let halved = placed.map(|it @ (i, j, value)| (i, j, if is_shared(&it) { value / 2.0 } else { value }));
        summed(self.points.len(), halved.chain(images.iter().copied()))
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
