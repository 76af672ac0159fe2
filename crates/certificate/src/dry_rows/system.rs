//! The linear system of one step.

use freewheel_numerics::{Csr, dot};

/// A small linear system, symmetric and definite, of which the lower triangle is kept.
pub(super) struct System {
    lower: Csr,
    diagonals: Vec<f64>,
    /// The inverses of the pivots of an incomplete Cholesky factorisation that changes only the diagonal. It is exact along a
    /// column of thin layers, whose links to each other are thousands of times as strong as those to their sides.
    scales: Vec<f64>,
    b: Vec<f64>,
}

impl System {
    const MOST_ITERATIONS: usize = 1000;
    /// By so much the residual's square must fall.
    const REDUCTION: f64 = 1e-8;

    pub fn new(rows: usize) -> Self {
        let (diagonals, scales, b) = Default::default();
        Self { lower: Csr::new(rows), diagonals, scales, b }
    }

    pub fn push(&mut self, row: impl Iterator<Item = (usize, f64)>, b: f64) {
        let (i, mut diagonal, mut eliminated) = (self.b.len(), 0.0, 0.0);
        for (j, entry) in row {
            if j < i {
                self.lower.push(j as u32, entry);
                eliminated += entry * entry * self.scales[j];
            } else if j == i {
                diagonal += entry;
            }
        }
        self.lower.end_row();
        self.diagonals.push(diagonal);
        self.scales.push(1.0 / if eliminated < diagonal { diagonal - eliminated } else { diagonal });
        self.b.push(b);
    }

    fn row(&self, i: usize) -> impl Iterator<Item = (usize, f64)> {
        let entries = self.lower.starts[i] as usize..self.lower.starts[i + 1] as usize;
        self.lower.columns[entries.clone()].iter().zip(&self.lower.values[entries]).map(|(&j, &it)| (j as usize, it))
    }

    fn product(&self, x: &[f64]) -> Vec<f64> {
        let mut y = vec![0.0; x.len()];
        for i in 0..x.len() {
            let mut sum = self.diagonals[i] * x[i];
            for (j, entry) in self.row(i) {
                sum += entry * x[j];
                y[j] += entry * x[i];
            }
            y[i] = sum;
        }
        y
    }

    fn precondition(&self, r: &[f64]) -> Vec<f64> {
        let mut z = vec![0.0; r.len()];
        for i in 0..r.len() {
            z[i] = (r[i] - self.row(i).map(|(j, entry)| entry * z[j]).sum::<f64>()) * self.scales[i];
        }
        for i in (0..r.len()).rev() {
            let own = z[i];
            self.row(i).for_each(|(j, entry)| z[j] -= self.scales[j] * entry * own);
        }
        z
    }

    /// By conjugate gradients. Each iteration takes the number of rows from `work_left`.
    pub fn solve(&self, work_left: &mut usize) -> Option<Vec<f64>> {
        let (mut x, mut r, mut p) = (vec![0.0; self.b.len()], self.b.clone(), self.precondition(&self.b));
        let first = Some(dot(&r, &p)).filter(|size| size.is_finite())?;
        let mut size = first;
        for _ in 0..Self::MOST_ITERATIONS {
            if size.abs() <= Self::REDUCTION * first.abs() {
                return Some(x);
            }
            *work_left = work_left.checked_sub(p.len())?;
            let q = self.product(&p);
            let length = Some(size / dot(&p, &q)).filter(|&length| length > 0.0)?;
            x.iter_mut().zip(&p).for_each(|(x, p)| *x += length * p);
            r.iter_mut().zip(&q).for_each(|(r, q)| *r -= length * q);
            let z = self.precondition(&r);
            let before = std::mem::replace(&mut size, dot(&r, &z));
            p.iter_mut().zip(&z).for_each(|(p, z)| *p = z + size / before * *p);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thin_layers_take_little_work_and_no_more_than_is_left() {
        let (layers, rows) = (20, 100);
        let mut system = System::new(rows);
        for i in 0..rows {
            let (above, beneath) = ((i % layers > 0).then(|| i - 1), (i % layers + 1 < layers).then_some(i + 1));
            let diagonal = 2.0 + 1e5 * above.iter().chain(&beneath).count() as f64;
            let earlier = i.checked_sub(layers).map(|j| (j, -1.0)).into_iter().chain(above.map(|j| (j, -1e5)));
            system.push(earlier.chain([(i, diagonal)]), 1.0);
        }
        let x = system.solve(&mut (8 * rows)).expect("a few iterations are enough");
        assert!(x.chunks(layers).zip([2.5, 4.0, 4.5, 4.0, 2.5]).all(|(x, exact)| (x[0] - exact).abs() < 1e-2), "{x:?}");
        assert_eq!(system.solve(&mut (rows + 1)), None);
    }
}
