//! A frame's coarsest level. Solving it is the business of the tier above, so a cycle only smooths it.
//!
//! But the tier above does not know the *private* columns: those that the frame has kept in its overlap, where their
//! owner may have kept others. A lens with two of them would defeat a smoother, so they are solved for together.

use super::Level;
use crate::{
    Csr, algebraic,
    grid::network::{Column, Network},
};

const SWEEPS: usize = 2;
/// How many algebraic cycles make the private columns follow new coarse values.
const CYCLES_TO_FOLLOW: usize = 3;

pub(crate) struct Bottom<const N: usize> {
    pub level: Level<N>,
    private: Vec<usize>,
    solver: algebraic::Multigrid,
    free: Vec<usize>,
    of_free: algebraic::Multigrid,
}

impl<const N: usize> Bottom<N> {
    /// The `private` columns come in order.
    pub fn new(level: Level<N>, private: Vec<usize>) -> Self {
        let (mode, plan) = (crate::knob!("FREE", 0.0), &level.a().plan);
        let free = Vec::from_iter(plan.bands.iter().flat_map(|band| band.free()).filter(|&i| mode == 2.0 || plan.places[i].iter().any(|at| at % plan.spacing != 0)));
        let free = if mode == 0.0 { private.clone() } else { free };
        Self { of_free: Self::solver(level.a(), &free), free, solver: Self::solver(level.a(), &private), level, private }
    }

    pub fn set_ground(&mut self, ground: Vec<Column<N>>) {
        self.level.smoother.set_ground(ground);
        self.solver = Self::solver(self.level.a(), &self.private);
    }

    fn solver(a: &Network<N>, private: &[usize]) -> algebraic::Multigrid {
        let mut entries = Vec::new();
        for (k, &i) in private.iter().enumerate() {
            for layer in 0..N {
                let row = (k * N + layer) as u32;
                let mut link = |other: Option<usize>, conductance: f32| {
                    entries.push((row, row, f64::from(conductance)));
                    let other = other.filter(|_| conductance > 0.0);
                    entries.extend(other.map(|other| (row, other as u32, -f64::from(conductance))));
                };
                link(None, a.ground[i].0[layer].max(f32::MIN_POSITIVE));
                link(Some(k * N + layer + 1), a.below[i].0[layer]);
                link((k * N + layer).checked_sub(1), a.below[i].lowered(1).0[layer]);
                for (j, conductances) in a.links(i) {
                    link(private.binary_search(&j).ok().map(|k| k * N + layer), conductances.0[layer]);
                }
            }
        }
        let matrix = Csr::from_triplets(N * private.len(), N * private.len(), entries);
        algebraic::Multigrid::knowing(matrix.view(), true)
    }

    pub fn private(&self) -> &[usize] {
        &self.private
    }

    /// Takes these values as `x`, but for the private columns, which follow the others.
    pub fn load(&mut self, x: &[Column<N>]) {
        self.level.x.copy_from_slice(x);
        self.level.b.fill(Column::ZERO);
        (0..CYCLES_TO_FOLLOW).for_each(|_| self.correct_private(false));
    }

    pub fn smooth(&mut self) {
        (0..SWEEPS).for_each(|_| self.level.smooth());
        self.correct_private(true);
    }

    fn correct_private(&mut self, all: bool) {
        let (private, solver) = if all { (&self.free, &mut self.of_free) } else { (&self.private, &mut self.solver) };
        let Level { smoother, x, b } = &mut self.level;
        let residual = |&i: &usize| (b[i] - smoother.a.outflow(i, |j| x[j])).0.map(f64::from);
        let residual = Vec::from_iter(private.iter().flat_map(residual));
        let mut correction = vec![0.0; residual.len()];
        solver.correct(&residual, &mut correction);
        for (&i, correction) in private.iter().zip(correction.as_chunks::<N>().0) {
            x[i] += Column(correction.map(|z| z as f32));
        }
    }
}
