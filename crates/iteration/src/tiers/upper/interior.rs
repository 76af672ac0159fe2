//! What a middle block can solve without waiting for its parent: its sketch, with the borders held.
//!
//! The slowest errors are local, and each step on them takes a trip from the blocks to the coarse level and back. That
//! trip need not go through the top.

use freewheel_numerics::{
    Csr,
    algebraic::{Multigrid, stiffening::Link},
};

const HELD: u32 = u32::MAX;

pub(super) struct Interior {
    /// The points that are not held, and each point's place among them.
    points: Vec<u32>,
    places: Vec<u32>,
    multigrid: Multigrid,
}

impl Interior {
    pub fn new(a: &Csr, is_held: impl Fn(usize) -> bool, is_symmetric: bool) -> Self {
        let points = Vec::from_iter((0..a.height() as u32).filter(|&i| !is_held(i as usize)));
        let mut places = vec![HELD; a.height()];
        points.iter().zip(0..).for_each(|(&i, k)| places[i as usize] = k);
        let mut within = Csr::with_capacity(points.len(), points.len(), 0);
        for i in points.iter().map(|&i| i as usize) {
            within.push_wanted(a.row(i).0.len(), a.entries(i).map(|(j, value)| (places[j], value, places[j] != HELD)));
            within.end_row();
        }
        Self { multigrid: Multigrid::knowing(within.view(), is_symmetric), points, places }
    }

    pub fn set_links(&mut self, links: &[Link]) {
        let ends = links.iter().map(|&(i, j, c)| (self.places[i as usize], self.places[j as usize], c));
        // A link to a held point is a tie to the ground.
        let within = ends.map(|(i, j, c)| if i.max(j) == HELD { (i.min(j), i.min(j), c) } else { (i, j, c) });
        self.multigrid.set_links(within.filter(|link| link.0 != HELD).collect());
    }

    /// It has a value for each of the matrix's points.
    pub fn set_ground(&mut self, ground: &[f64]) {
        self.multigrid.set_ground(self.points.iter().map(|&i| ground[i as usize]).collect());
    }

    /// Adds a cycle's correction to `u`, given its residual at each of the matrix's points.
    pub fn improve(&mut self, residual: &[f64], u: &mut [f64]) {
        let residual = Vec::from_iter(self.points.iter().map(|&i| residual[i as usize]));
        let mut correction = vec![0.0; residual.len()];
        self.multigrid.correct(&residual, &mut correction);
        self.points.iter().zip(correction).for_each(|(&i, correction)| u[i as usize] += correction);
    }
}
