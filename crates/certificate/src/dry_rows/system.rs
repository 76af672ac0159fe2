//! The linear system of one step.

use freewheel_numerics::dot;

/// A small linear system, symmetric and definite.
#[derive(Default)]
pub(super) struct System {
    rows: Vec<Vec<(usize, f64)>>,
    diagonals: Vec<f64>,
    b: Vec<f64>,
}

impl System {
    const MOST_ITERATIONS: usize = 1000;
    /// By so much the residual's square must fall.
    const REDUCTION: f64 = 1e-10;

    pub fn push(&mut self, row: Vec<(usize, f64)>, b: f64) {
        self.diagonals.push(row.iter().filter(|(j, _)| *j == self.rows.len()).map(|(_, entry)| entry).sum());
        self.rows.push(row);
        self.b.push(b);
    }

    fn product(&self, i: usize, x: &[f64]) -> f64 {
        self.rows[i].iter().map(|&(j, entry)| entry * x[j]).sum()
    }

    /// A sweep of Gauss and Seidel each way.
    fn precondition(&self, r: &[f64]) -> Vec<f64> {
        let mut z = vec![0.0; r.len()];
        (0..r.len()).chain((0..r.len()).rev()).for_each(|i| z[i] += (r[i] - self.product(i, &z)) / self.diagonals[i]);
        z
    }

    /// By conjugate gradients.
    pub fn solve(&self) -> Option<Vec<f64>> {
        let (mut x, mut r, mut p) = (vec![0.0; self.b.len()], self.b.clone(), self.precondition(&self.b));
        let first = Some(dot(&r, &p)).filter(|size| size.is_finite())?;
        let mut size = first;
        for _ in 0..Self::MOST_ITERATIONS {
            if size.abs() <= Self::REDUCTION * first.abs() {
                return Some(x);
            }
            let q = Vec::from_iter((0..p.len()).map(|i| self.product(i, &p)));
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
