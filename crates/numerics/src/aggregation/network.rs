//! A matrix as a network of pulls: `(A x)ᵢ = leakᵢ xᵢ + Σⱼ pullᵢⱼ (xᵢ − xⱼ)`.
//!
//! Merging points only adds pulls to pulls and leaks to leaks. Nothing cancels, so single precision does on every level.

use crate::{Csr, CsrView};

/// Entries of the diagonal's sign may add up to this part of it. Beyond that, Gauss-Seidel is not to be trusted.
const MOST_PUSH: f64 = 0.25;
/// Diagonals may be this far under the largest, and still leave single precision room for their products.
const LEAST_DIAGONAL: f64 = 1e-15;

pub(super) struct Network {
    pub pulls: Csr<f32>,
    pub leaks: Vec<f32>,
}

/// Which point of a smaller network each point becomes.
pub(super) struct Merger {
    pub targets: Vec<u32>,
    pub count: usize,
}

impl Network {
    /// Also returns the factor by which it has scaled `a`. `None` unless that is near an M-matrix.
    /// Columns past the last row are held at 0.
    pub fn of(a: CsrView) -> Option<(Self, f64)> {
        let height = a.height();
        let scale = a.values.iter().fold(0.0, |most, &value| if value > most { value } else { most }).recip();
        let (mut pulls, mut leaks) = (Csr::with_capacity(height, height, a.nonzeros()), Vec::with_capacity(height));
        for i in 0..height {
            let (mut leak, mut diagonal, mut push) = (0.0, 0.0, 0.0);
            let entries = a.entries(i).map(|(j, value)| {
                let value = scale * value;
                leak += if j < height { value } else { 0.0 };
                diagonal += if j == i { value } else { 0.0 };
                push += if (j != i) & (value > 0.0) { value } else { 0.0 };
                (j as u32, -value as f32, (j != i) & (j < height))
            });
            pulls.push_wanted(a.row(i).0.len(), entries);
            pulls.end_row();
            leaks.push(leak as f32);
            (diagonal >= LEAST_DIAGONAL && push <= MOST_PUSH * diagonal).then_some(())?;
        }
        Some((Self { pulls, leaks }, scale))
    }

    pub fn points(&self) -> usize {
        self.leaks.len()
    }

    /// The same network with its points in another order, and the place that each has got.
    pub fn reordered(&self, order: &[u32]) -> (Self, Merger) {
        let (count, mut places) = (order.len(), vec![0; order.len()]);
        order.iter().zip(0..).for_each(|(&point, place)| places[point as usize] = place);
        let mut pulls = Csr::with_capacity(count, count, self.pulls.columns.len());
        for &point in order {
            let (sources, sizes) = self.pulls.row(point as usize);
            pulls.columns.extend(sources.iter().map(|&source| places[source as usize]));
            pulls.values.extend(sizes.iter().copied());
            pulls.end_row();
        }
        let leaks = order.iter().map(|&point| self.leaks[point as usize]).collect();
        (Self { pulls, leaks }, Merger { targets: places, count })
    }

    /// `Pᵀ A P`, where `P` copies each coarse value to the points that were merged into it.
    pub fn merged(&self, merger: &Merger) -> Self {
        let (members, count) = (merger.members(), merger.count);
        let (mut pulls, mut leaks) = (Csr::with_capacity(count, count, self.pulls.columns.len()), vec![0.0; count]);
        let (mut sums, mut sources) = (vec![0.0f32; count], Vec::new());
        for (target, leak) in leaks.iter_mut().enumerate() {
            let mut found = 0;
            for &point in members.row(target).0 {
                *leak += self.leaks[point as usize];
                sources.resize(sources.len().max(found + self.pulls.row(point as usize).0.len()), 0);
                for (source, pull) in self.pulls.entries(point as usize) {
                    // Written and then kept or not, since a branch on that would often be mispredicted.
                    sources[found] = merger.targets[source];
                    let sum = &mut sums[sources[found] as usize];
                    found += usize::from(*sum == 0.0);
                    *sum += pull;
                }
            }
            let drained = sources[..found].iter().map(|&source| {
                let pull = std::mem::take(&mut sums[source as usize]);
                (source, pull, (source as usize != target) & (pull != 0.0))
            });
            pulls.push_wanted(found, drained);
            pulls.end_row();
        }
        Self { pulls, leaks }
    }
}

impl Merger {
    /// This merger, and then another.
    pub fn then(mut self, next: &Self) -> Self {
        self.targets.iter_mut().for_each(|target| *target = next.targets[*target as usize]);
        Self { count: next.count, ..self }
    }

    /// A value for each target, from the last of its points.
    pub fn carry<T: Copy + Default>(&self, values: &[T]) -> Vec<T> {
        let mut carried = vec![T::default(); self.count];
        self.targets.iter().zip(values).for_each(|(&target, &value)| carried[target as usize] = value);
        carried
    }

    fn members(&self) -> Csr<()> {
        let (starts, values) = (Vec::from_iter(0..=self.targets.len() as u32), vec![(); self.targets.len()]);
        CsrView { width: self.count, starts: &starts, columns: &self.targets, values: &values }.transpose()
    }
}
