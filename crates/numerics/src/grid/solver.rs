//! Solving the whole coarse problem: flexible conjugate gradients (Notay, 2000) around a cycle.

use super::{
    CoarseMatrix,
    banded::Banded,
    field::{Extent, Field},
    galerkin,
    kernels::{add_multiple, dot},
    level::Level,
    multigrid::{Multigrid, knob},
    pages::Pages,
    stencil::{DIAGONAL, FORWARD, Stencil, runs},
    weights::{self, Straight},
};

/// A level with no more places than this is solved directly.
const DIRECT_PLACES: usize = 25;

pub struct Solver {
    multigrid: Multigrid<f64>,
    bottom: Banded,
    x: Field<f64>,
    /// The last direction of search, and `A` times it.
    direction: Field<f64>,
    image: Field<f64>,
}

impl Solver {
    /// Sums some parts, each given with the (row, column) where it starts.
    pub fn new<'a>(extent: Extent, parts: impl IntoIterator<Item = ((usize, usize), &'a CoarseMatrix)>) -> Self {
        let mut pages = Pages::expecting(256 * extent.padded());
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

        let (mut levels, mut interpolations, open) = (Vec::new(), Vec::new(), Straight::default());
        while a.extent().rows * a.extent().columns > DIRECT_PLACES {
            let p = weights::interpolation(&a, &open, &mut pages);
            let mut coarse = Stencil::coarse(a.extent().coarser(), &mut pages);
            galerkin::multiply(&mut coarse, &a, &p);
            levels.push(Level::new(std::mem::replace(&mut a, coarse), &open, &mut pages));
            interpolations.push(p);
        }
        let bottom = Banded::new(&a);
        levels.push(Level::new(a, &open, &mut pages));
        let [x, direction, image] = [(); 3].map(|()| Field::zeros(extent, 1, &mut pages));
        let multigrid = Multigrid { levels, interpolations, smoothings: knob("TS", 2), twice: knob("TW", 0) };
        Self { multigrid, bottom, x, direction, image }
    }

    /// Improves `x` until a step gains less than `reduction` of what the first did, in the energy norm, or for at most
    /// `steps`. Returns how many it made. Both vectors are in the natural order.
    pub fn improve(&mut self, x: &mut [f64], b: &[f64], reduction: f64, steps: usize) -> usize {
        self.x.load(x.iter().copied());
        self.image.load(b.iter().copied());
        let Level { a, b: r, .. } = &mut self.multigrid.levels[0];
        runs(a.extent()).for_each(|at| a.residual(r.run_mut(0, at), &self.image, &self.x, at));

        let (mut made, mut first_gain, mut curvature) = (0, 0.0, 0.0);
        while made < steps {
            self.multigrid.cycle(&mut |level| level.x.load(self.bottom.solve(&level.b.to_natural())));
            let Level { a, x: z, b: r, .. } = &mut self.multigrid.levels[0];
            if made > 0 {
                let overlap = dot(z.all(), self.image.all()) / curvature;
                add_multiple(z.all_mut(), -overlap, self.direction.all());
            }
            std::mem::swap(z, &mut self.direction);
            a.multiply(&mut self.image, &self.direction);
            curvature = dot(self.direction.all(), self.image.all());
            if !(curvature > 0.0) {
                break;
            }
            let length = dot(self.direction.all(), r.all()) / curvature;
            add_multiple(self.x.all_mut(), length, self.direction.all());
            add_multiple(r.all_mut(), -length, self.image.all());
            made += 1;
            let gain = length * length * curvature;
            first_gain = gain.max(first_gain);
            if gain <= reduction * reduction * first_gain {
                break;
            }
        }
        x.copy_from_slice(&self.x.to_natural());
        made
    }
}
