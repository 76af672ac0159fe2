//! A frame's finest level, where only `x` is in double precision.
//!
//! The residual is kept, and each correction `z` is subtracted from it as flows: conductances times *differences* of
//! `z`. Single precision then errs by a small part of the flows that changed, however large `z` itself is. So the exact
//! matrix is needed only now and then, to take the residual afresh, as in iterative refinement.

use std::array;

use super::{
    Shape,
    source::{ReadCells, ReadValues, Reader},
};
use crate::grid::{
    coarsening::Interpolation,
    cycle::{Smoothing, inverse_pivots},
    kernels::{self, lines::solve_lines, vectorised},
    storage::{BELOW, DIAGONAL, EAST, FACES, FORWARD, Field, LANES, Offset, Prefetch, SOUTH, Stencil, plus, runs},
};

const SMOOTHING: Smoothing = Smoothing { sweeps: 2, omega: 1.4 };

pub(super) struct Finest {
    /// `A`, with each row's sum in place of its diagonal.
    network: Stencil<f32>,
    inverse_pivots: Field<f32>,
    pub x: Field<f64>,
    /// `b − A x`. It means nothing on the ring.
    pub r: Field<f32>,
}

impl Finest {
    pub fn new(shape: &Shape, a: &Stencil<f64>) -> Self {
        let (extent, mut network) = (a.extent(), Stencil::zeros(a.extent(), FACES));
        let (ones, mut sums) = (vec![1.0; extent.run()], vec![0.0; extent.run()]);
        for at in runs(extent) {
            kernels::sum_products(&mut sums, &a.terms(at, |_| &ones));
            kernels::convert(network.entries.run_mut(DIAGONAL, at), &sums);
            (BELOW..FACES)
                .for_each(|plane| kernels::convert(network.entries.run_mut(plane, at), a.entries.run(plane, at)));
        }
        let inverse_pivots = inverse_pivots(a, &shape.ring_lines(0));
        Self { network, inverse_pivots, x: Field::zeros(extent, 1), r: Field::zeros(extent, 1) }
    }

    /// Whether a cell is active, and not on the ring.
    pub fn is_free(&self, row: usize, column: usize, layer: usize) -> bool {
        self.inverse_pivots.get(0, row, column, layer) != 0.0
    }

    /// The conductance between two cells side by side.
    pub fn conductance(&self, a: (usize, usize), b: (usize, usize), layer: usize) -> f32 {
        -self.network.entries.get(if a.0 == b.0 { EAST } else { SOUTH }, a.0.min(b.0), a.1.min(b.1), layer)
    }

    /// Sets `x = 0`.
    pub fn begin(&mut self, shape: &Shape, mut read_b: impl ReadValues) {
        let (mut reader, mut b) = (Reader::new(shape), Field::rolling(shape.extent(), 1, 1));
        self.x.clear();
        for row in 0..b.extent.rows {
            reader.values_row(&mut b, row, &mut read_b);
            kernels::convert(self.r.row_mut(0, row), b.row(0, row));
        }
    }

    /// Takes the residual in double precision.
    pub fn refresh(&mut self, shape: &Shape, mut read_a: impl ReadCells, mut read_b: impl ReadValues) {
        let (extent, mut reader) = (shape.extent(), Reader::new(shape));
        let (mut a, mut b) =
            (Stencil { entries: Field::rolling(extent, FACES, 2), planes: FACES }, Field::rolling(extent, 1, 1));
        let mut r = vec![0.0; extent.run()];
        for row in 0..extent.rows {
            reader.matrix_row(&mut a, row, &mut read_a);
            reader.values_row(&mut b, row, &mut read_b);
            for at in [[row as isize, 0, 0], [row as isize, 1, 0]] {
                a.residual(&mut r, &b, &self.x, at);
                kernels::convert(self.r.run_mut(0, at), &r);
            }
        }
    }

    /// Smooths a correction from the next level, adds it to `x`, and hands over each row of the new residual. It is one
    /// pass, like [`Level::pass`](crate::grid::cycle::Level::pass), and `z` never leaves the cache.
    pub fn correct(&mut self, p: &Interpolation, coarse: &Field<f32>, mut take: impl FnMut(usize, &[f32])) {
        let (extent, stages) = (self.x.extent, 2 * SMOOTHING.sweeps);
        let mut z = Field::<f32>::rolling(extent, 1, stages + 3);
        let (mut merged, mut line) = (p.scratch(), vec![0.0; extent.run()]);
        for front in 0..=extent.rows + stages {
            let behind = |lag: usize| front.checked_sub(lag).filter(|&row| row < extent.rows);
            let mut ahead = Prefetch::default();
            if front + 1 < extent.rows {
                behind(stages).into_iter().for_each(|row| ahead.add(self.x.row(0, row)));
                (0..FACES).for_each(|plane| ahead.add(self.network.entries.row(plane, front)));
                ahead.add(self.inverse_pivots.row(0, front));
                ahead.add(self.r.row(0, front));
                p.prefetch(&mut ahead, front + 1);
            }
            if let Some(row) = behind(0) {
                z.row_mut(0, row).fill(0.0);
                p.prolong(z.row_mut(0, row), row, coarse, &mut merged);
            }
            for (stage, row) in (0..stages).filter_map(|stage| Some((stage, behind(stage + 1)?))) {
                let at = [row as isize, ((row + stage) % 2) as isize, 0];
                ahead.part(2 * stages + 2);
                kernels::subtract_products(&mut line, self.r.run(0, at), &faces::<4>(&self.network, &z, at));
                let (below, inverse_pivots) = (self.network.entries.run(BELOW, at), self.inverse_pivots.run(0, at));
                ahead.part(2 * stages + 2);
                let omega = SMOOTHING.omega;
                solve_lines::<true>(z.run_mut(0, at), &mut line, below, inverse_pivots, omega, extent.stride());
            }
            if let Some(row) = behind(stages + 1) {
                for at in [[row as isize, 0, 0], [row as isize, 1, 0]] {
                    let (ground, faces) = (self.network.entries.run(DIAGONAL, at), faces(&self.network, &z, at));
                    ahead.part(2 * stages + 2);
                    apply(self.x.run_mut(0, at), self.r.run_mut(0, at), z.run(0, at), ground, &faces);
                }
                take(row, self.r.row(0, row));
            }
        }
    }
}

/// The couplings of a run and the values beyond them: four sideways, and then two upright.
#[inline]
fn faces<'a, const N: usize>(a: &'a Stencil<f32>, z: &'a Field<f32>, at: Offset) -> [kernels::Term<'a, f32>; N] {
    array::from_fn(|face| {
        let (plane, is_forward) = ([EAST, SOUTH, BELOW][face / 2], face % 2 == 0);
        let beyond = plus(at, FORWARD[plane].map(|step| if is_forward { step } else { -step }));
        (a.entries.run(plane, if is_forward { at } else { beyond }), z.run(0, beyond))
    })
}

#[inline(always)]
fn apply_at<const N: usize>(
    x: &mut [f64],
    r: &mut [f32],
    z: &[f32],
    ground: &[f32],
    faces: &[kernels::Term<f32>; 6],
    start: usize,
) {
    let read = |run: &[f32]| *run[start..].first_chunk::<N>().expect("runs are equally long");
    let (z, ground, old) = (read(z), read(ground), read(r));
    let mut outflow: [f32; N] = array::from_fn(|k| ground[k] * z[k]);
    for &(coupling, beyond) in faces {
        let (coupling, beyond) = (read(coupling), read(beyond));
        outflow = array::from_fn(|k| outflow[k] + coupling[k] * (beyond[k] - z[k]));
    }
    r[start..start + N].copy_from_slice(&array::from_fn::<_, N, _>(|k| old[k] - outflow[k]));
    x[start..start + N].iter_mut().zip(z).for_each(|(x, z)| *x += f64::from(z));
}

vectorised! {
    /// `x += z` and `r −= A z`.
    fn apply(x: &mut [f64], r: &mut [f32], z: &[f32], ground: &[f32], faces: &[kernels::Term<f32>; 6]) {
        let wide = z.len() - z.len() % (2 * LANES);
        for start in (0..wide).step_by(2 * LANES) {
            apply_at::<{ 2 * LANES }>(x, r, z, ground, faces, start);
        }
        if wide < z.len() {
            apply_at::<LANES>(x, r, z, ground, faces, wide);
        }
    }
}
