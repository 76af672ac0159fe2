//! What a middle block can solve without waiting for its parent: its sketch, with the borders held.
//!
//! The slowest errors are local, and each step on them takes a trip from the blocks to the coarse level and back. That
//! trip need not go through the top.

use freewheel_numerics::{Csr, algebraic::Multigrid};

use super::balance::Balance;

pub(super) struct Interior {
    /// The kept points that no other unit uses.
    points: Vec<usize>,
    multigrid: Multigrid,
}

impl Interior {
    /// `pinned` is in order.
    pub fn new(sketch: &Csr, pinned: &[u32]) -> Self {
        let points = Vec::from_iter((0..sketch.height()).filter(|&i| pinned.binary_search(&(i as u32)).is_err()));
        let mut place = vec![None; sketch.height()];
        points.iter().zip(0_u32..).for_each(|(&i, k)| place[i] = Some(k));
        let (place, rows) = (&place, points.iter().zip(0_u32..));
        let entries = rows.flat_map(|(&i, k)| sketch.entries(i).filter_map(move |(j, a)| Some((k, place[j]?, a))));
        Self { multigrid: Multigrid::new(Csr::from_triplets(points.len(), points.len(), entries).view()), points }
    }

    /// It has a value for each of the sketch's points.
    pub fn set_ground(&mut self, ground: &[f64]) {
        self.multigrid.set_ground(self.points.iter().map(|&i| ground[i]).collect());
    }

    /// Brings the parent's `answer` to an older share up to date with this one. It is unchanged if it already fits.
    pub fn improve(&mut self, sketch: &Balance, share: &[f64], answer: &[f64]) -> Vec<f64> {
        let residual = Vec::from_iter(self.points.iter().map(|&i| share[i] - sketch.outflow(i, answer)));
        let (mut correction, mut solution) = (vec![0.0; residual.len()], answer.to_vec());
        self.multigrid.correct(&residual, &mut correction);
        self.points.iter().zip(correction).for_each(|(&i, correction)| solution[i] += correction);
        solution
    }
}
