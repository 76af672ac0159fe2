//! Solving the whole coarse problem: flexible conjugate gradients (Notay, 2000) around a cycle.

use super::{
    CoarseMatrix,
    banded::Banded,
    field::Extent,
    galerkin,
    krylov::{Krylov, Patience},
    level::{Level, Smoothing},
    multigrid::{Multigrid, Stage, knob},
    pages::Pages,
    stencil::{DIAGONAL, FORWARD, Stencil},
    weights::{self, Straight},
};

/// A level with no more places than this is solved directly.
const DIRECT_PLACES: usize = 25;

pub struct Solver {
    multigrid: Multigrid<f64>,
    direct: Banded,
    krylov: Krylov<f64>,
}

impl Solver {
    /// Sums some parts, each given with the (row, column) where it starts.
    pub fn new<'a>(extent: Extent, parts: impl IntoIterator<Item = ((usize, usize), &'a CoarseMatrix)>) -> Self {
        let mut pages = Pages::expecting(160 * extent.padded());
        let mut a = Stencil::coarse(extent, &mut pages);
        for ((top, left), part) in parts {
            part.for_each_link(|plane, [row, column, layer], _, conductance| {
                let (row, column) = (top + row, left + column);
                *a.entries.get_mut(DIAGONAL, row, column, layer) += conductance;
                if plane != DIAGONAL {
                    let [down, across, below] = FORWARD[plane];
                    let (other_row, other_column) = (row.wrapping_add_signed(down), column.wrapping_add_signed(across));
                    *a.entries.get_mut(DIAGONAL, other_row, other_column, layer + below as usize) += conductance;
                    *a.entries.get_mut(plane, row, column, layer) -= conductance;
                }
            });
        }

        let (mut stages, open) = (Vec::new(), Straight::default());
        while a.extent().rows * a.extent().columns > DIRECT_PLACES || stages.is_empty() {
            let p = weights::interpolation(&a, &open, &mut pages);
            let coarse = galerkin::coarser(&a, &p, &mut pages);
            let level = Level::new(std::mem::replace(&mut a, coarse), &open, &mut pages);
            stages.push(Stage {
                level,
                p,
                smoothing: Smoothing { sweeps: knob("TS", 2), omega: 1.0 },
                asks_twice: knob("TW", 0) >> stages.len() & 1 == 1,
                krylov: None,
            });
        }
        let direct = Banded::new(&a);
        let krylov = Krylov::new(
            extent,
            Patience { reduction: knob("TRED", 10) as f64 / 1000.0, steps: knob("TSTEPS", 30) },
            &mut pages,
        );
        Self { multigrid: Multigrid { stages, bottom: Level::new(a, &open, &mut pages) }, direct, krylov }
    }

    /// Both vectors are in the natural order.
    pub fn improve(&mut self, x: &mut [f64], b: &[f64]) {
        let Self { multigrid, direct, krylov } = self;
        multigrid.first().x.load(x.iter().copied());
        multigrid.first().b.load(b.iter().copied());
        krylov.start(multigrid.first(), true);
        loop {
            multigrid.solve(&mut |level| level.x.load(direct.solve(&level.b.to_natural())));
            if !krylov.step(multigrid.first()) {
                break;
            }
        }
        krylov.finish(multigrid.first());
        x.copy_from_slice(&multigrid.first().x.to_natural());
    }
}
