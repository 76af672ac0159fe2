//! From a frame's cells to its levels, and to its tile's part of the coarse matrix.

use super::{
    CoarseMatrix, Frame, Shape,
    border::Border,
    drift::Drift,
    finest::Finest,
    ring::Ring,
    source::{ReadCells, Reader},
};
use crate::grid::{
    coarsening::{Interpolation, galerkin, weights},
    cycle::{Krylov, Level, Multigrid, Smoothing, Stage},
    storage::{Field, Stencil},
};

impl Frame {
    pub fn new(shape: Shape, read_a: impl ReadCells) -> Self {
        let extent = shape.extent();
        let (mut matrices, mut interpolations) = (vec![Reader::new(&shape).matrix(read_a)], Vec::new());
        for depth in 0..shape.depth() {
            interpolations.push(weights::interpolation(&matrices[depth], &shape.ring_lines(depth)));
            matrices.push(galerkin::coarser(&matrices[depth], &interpolations[depth]));
        }

        let mut own_columns = vec![0.0; 2 * extent.run()];
        for column in shape.columns.inner() {
            (0..extent.layers).for_each(|layer| own_columns[extent.in_row(column, layer)] = 1.0);
        }
        let (finest, border) = (Finest::new(&shape, &matrices[0]), Border::new(&shape, &matrices[0], &interpolations));
        let p = interpolations.remove(0);
        let mut coarser = coarser_levels(&shape, &matrices[1..], interpolations);
        Self {
            ring: Ring::new(&shape, &finest, &p, &coarser.first().b),
            matrix: CoarseMatrix::cut_from(&matrices[shape.depth()], &shape),
            own_residuals: matrices[1..].iter().map(|a| Field::zeros(a.extent(), 1)).collect(),
            coarse: vec![0.0; shape.coarse_extent().cells()],
            drift: Drift::default(),
            finest,
            p,
            coarser,
            border,
            own_columns,
            shape,
        }
    }
}

/// The first coarser level is too large to visit often, but one visit is too few. The second fits in the cache, and is
/// the coarsest that still sees every fault and channel, so it is solved well.
fn coarser_levels(shape: &Shape, matrices: &[Stencil<f64>], interpolations: Vec<Interpolation>) -> Multigrid {
    let level = |depth: usize| Level::new(matrices[depth - 1].rounded(), &shape.ring_lines(depth));
    let stage = |(p, depth)| Stage {
        level: level(depth),
        p,
        smoothing: Smoothing { sweeps: 1, omega: if depth < 3 { 1.3 } else { 1.0 } },
        asks_twice: depth == 1,
        krylov: (depth == 2).then(|| Krylov::new(matrices[1].extent())),
    };
    Multigrid { stages: interpolations.into_iter().zip(1..).map(stage).collect(), bottom: level(shape.depth()) }
}
