//! One tile's part of the coarse matrix.
//!
//! It is kept as a network: a conductance between each pair of neighbouring coarse cells, and one from each to ground.
//! Rounding those cannot make a leak, as rounding a diagonal would.

use super::Shape;
use crate::grid::storage::{DIAGONAL, Extent, FORWARD, Stencil, forward_pairs};

const PLANES: usize = FORWARD.len();

/// The detail gives way when the coarse values move, so the Galerkin product is stiffer than what it stands for. A top
/// that believed it would misjudge the other sites, and learn better only a crossing later. Each level adds about
/// this much to the excess.
const SOFTNESS_A_LEVEL: f64 = 0.93;

#[derive(Clone, Debug, PartialEq)]
pub struct CoarseMatrix {
    extent: Extent,
    /// In the order of [`forward_pairs`]. The first plane's lead to ground.
    conductances: Vec<f32>,
}

impl CoarseMatrix {
    /// A tile's part of its frame's coarsest matrix. Tiles share evenly what lies on the line between them.
    pub(super) fn cut_from(a: &Stencil<f64>, shape: &Shape) -> Self {
        let (extent, (top, left)) = (shape.own_coarse_extent(), shape.own_coarse_start());
        let mut row_sums = vec![0.0; a.extent().cells()];
        a.stored().for_each(|(plane, i, j, value)| {
            row_sums[i] += value;
            row_sums[j] += if plane == DIAGONAL { 0.0 } else { value };
        });
        let softness = (0..shape.depth()).fold(1.0, |softness, _| softness * SOFTNESS_A_LEVEL);
        let conductance = |(plane, [row, column, layer], _): (usize, [usize; 3], usize)| {
            let (entry, [down, across, _]) = (a.entries.get(plane, top + row, left + column, layer), FORWARD[plane]);
            // The margin covers the rounding of a row's sum, and gives an inactive cell a diagonal.
            let ground = row_sums[a.extent().index(top + row, left + column, layer)] + 1e-14 * entry + 1e-32;
            let tiles = (1 + u8::from(down == 0 && shape.rows.is_shared(row)))
                * (1 + u8::from(across == 0 && shape.columns.is_shared(column)));
            (softness * if plane == DIAGONAL { ground } else { -entry } / f64::from(tiles)) as f32
        };
        Self { extent, conductances: forward_pairs(extent, PLANES).map(conductance).collect() }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// Calls `visit` with the natural indices of each link's ends, which are the same for a link to ground, and its
    /// conductance.
    #[inline]
    fn for_each_link(&self, mut visit: impl FnMut(usize, usize, f64)) {
        forward_pairs(self.extent, PLANES).enumerate().for_each(|(k, (_, [row, column, layer], other))| {
            visit(self.extent.index(row, column, layer), other, self.conductances[k].into());
        });
    }

    /// The nonzero entries as (row, column, value), with cells in the natural order.
    pub fn entries(&self) -> Vec<(u32, u32, f64)> {
        let mut entries: Vec<_> = (0..self.extent.cells() as u32).map(|i| (i, i, 0.0)).collect();
        self.for_each_link(|i, j, conductance| {
            entries[i].2 += conductance;
            if i != j && conductance != 0.0 {
                entries[j].2 += conductance;
                entries.extend([(i as u32, j as u32, -conductance), (j as u32, i as u32, -conductance)]);
            }
        });
        entries
    }

    /// About the squared residual that interpolating these coarse values leaves on the cells between them. A sideways
    /// flow is spread over a line of `spacing` cells at each of as many steps, and any other over the whole area.
    pub(super) fn roughness(&self, u: &[f64], spacing: usize) -> f64 {
        let (mut sideways, mut upright) = (0.0, 0.0);
        self.for_each_link(|i, j, conductance| match j.abs_diff(i) {
            0 => upright += (conductance * u[i]).powi(2),
            1 if self.extent.layers > 1 => upright += (conductance * (u[i] - u[j])).powi(2),
            _ => sideways += (conductance * (u[i] - u[j])).powi(2),
        });
        sideways + upright / spacing.pow(2) as f64
    }

    /// `y += C u`.
    pub(super) fn add_product(&self, y: &mut [f64], u: &[f64]) {
        self.for_each_link(|i, j, conductance| {
            if i == j {
                y[i] += conductance * u[i];
            } else {
                let flow = conductance * (u[i] - u[j]);
                y[i] += flow;
                y[j] -= flow;
            }
        });
    }
}
