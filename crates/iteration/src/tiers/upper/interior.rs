//! What a middle block can solve without waiting for its parent: its sketch, with the borders held.
//!
//! The slowest errors are local, and each step on them takes a trip from the blocks to the coarse level and back. That
//! trip need not go through the top.

use freewheel_numerics::{Csr, algebraic::Multigrid};

pub(super) struct Interior {
    /// The kept points that no other unit uses.
    points: Vec<usize>,
    multigrid: Multigrid,
}

impl Interior {
    /// `pinned` is in order.
    pub fn new(sketch: &Csr, pinned: &[u32], is_symmetric: bool) -> Self {
        let mut pinned = pinned.iter().peekable();
        let points = Vec::from_iter((0..sketch.height()).filter(|&i| pinned.next_if_eq(&&(i as u32)).is_none()));
        let mut place = vec![u32::MAX; sketch.height()];
        points.iter().zip(0..).for_each(|(&i, k)| place[i] = k);
        let mut within = Csr::with_capacity(points.len(), points.len(), sketch.values.len());
        for &i in &points {
            let entries = sketch.entries(i).map(|(j, value)| (place[j], value, place[j] != u32::MAX));
            within.push_wanted(sketch.row(i).0.len(), entries);
            within.end_row();
        }
        Self { multigrid: Multigrid::knowing(within.view(), is_symmetric), points }
    }

    /// It has a value for each of the sketch's points.
    pub fn set_ground(&mut self, ground: &[f64]) {
        self.multigrid.set_ground(self.points.iter().map(|&i| ground[i]).collect());
    }

    /// Adds a cycle's correction to `u`, given its residual at each of the sketch's points.
    pub fn improve(&mut self, residual: &[f64], u: &mut [f64]) {
        let residual = Vec::from_iter(self.points.iter().map(|&i| residual[i]));
        let mut correction = vec![0.0; residual.len()];
        self.multigrid.correct(&residual, &mut correction);
        self.points.iter().zip(correction).for_each(|(&i, correction)| u[i] += correction);
    }
}
