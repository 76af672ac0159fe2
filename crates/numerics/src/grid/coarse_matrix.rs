//! One tile's part of the coarse matrix, small enough to send.
//!
//! It is kept as a network: a conductance between each pair of neighbouring coarse cells, and one from each to ground.
//! Rounding those cannot make a leak, as rounding a diagonal would, and rounding them *up* keeps the matrix at least as
//! stiff as the true one, so it stays positive and never overcorrects.
//!
//! A slanting link, both sideways and down, is *lumped*: half of it goes to each side of the rectangle that it crosses.
//! That changes nothing for heads that are level in either direction, and leaves 11 entries a row for 27. It also spares
//! the top the modes of a mass matrix, on which algebraic multigrid gains only a tenth a cycle.

use super::{
    field::Extent,
    stencil::{BELOW, DIAGONAL, FORWARD, Stencil, forward_pairs},
};

/// The first planes of [`FORWARD`] hold no slanting link.
const PLANES: usize = 6;

#[derive(Clone, Debug, PartialEq)]
pub struct CoarseMatrix {
    extent: Extent,
    /// In the order of [`forward_pairs`]. The first plane's lead to ground.
    conductances: Vec<f32>,
}

impl CoarseMatrix {
    /// The part of `a` from a (row, column) on, which must be coupled to nothing else.
    pub(super) fn cut_from(a: &Stencil<f64>, (top, left): (usize, usize), extent: Extent) -> Self {
        let mut exact = vec![[0.0; PLANES]; extent.cells()];
        forward_pairs(extent, a.planes).for_each(|(plane, [row, column, layer], other)| {
            let (cell, value) =
                (extent.index(row, column, layer), a.entries.get(plane, top + row, left + column, layer));
            if plane == DIAGONAL {
                // The margin covers the rounding of the sum that follows, and gives an inactive cell a diagonal.
                exact[cell][DIAGONAL] += value * (1.0 + 1e-14) + 1e-32;
                return;
            }
            exact[cell][DIAGONAL] += value;
            exact[other][DIAGONAL] += value;
            if plane < PLANES {
                exact[cell][plane] -= value;
                return;
            }
            let ([down, across, _], beside) = (FORWARD[plane], other - 1);
            let from = |offset, cell| FORWARD.iter().position(|&forward| forward == offset).zip(Some(cell));
            let level = from([down, across, 0], cell).or_else(|| from([-down, -across, 0], beside));
            let (level, cell_above) = level.expect("one of two opposite offsets is forward");
            for (cell, plane) in [(cell_above, level), (cell_above + 1, level), (cell, BELOW), (beside, BELOW)] {
                exact[cell][plane] -= value / 2.0;
            }
        });
        let links = forward_pairs(extent, PLANES);
        let exact = links.map(|(plane, [row, column, layer], _)| exact[extent.index(row, column, layer)][plane]);
        let up = |exact: f64| if f64::from(exact as f32) < exact { (exact as f32).next_up() } else { exact as f32 };
        Self { extent, conductances: exact.map(up).collect() }
    }

    pub fn extent(&self) -> Extent {
        self.extent
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.conductances.iter().flat_map(|conductance| conductance.to_le_bytes()).collect()
    }

    /// `None` unless the bytes are those of a matrix of that extent.
    pub fn from_bytes(extent: Extent, bytes: &[u8]) -> Option<Self> {
        let (numbers, []) = bytes.as_chunks() else { return None };
        let conductances: Vec<_> = numbers.iter().copied().map(f32::from_le_bytes).collect();
        let is_whole = conductances.len() == forward_pairs(extent, PLANES).count();
        (is_whole && conductances.iter().all(|conductance| conductance.is_finite()))
            .then_some(Self { extent, conductances })
    }

    /// Calls `visit` with each plane, cell, natural index of the other cell, and conductance.
    #[inline]
    pub(super) fn for_each_link(&self, mut visit: impl FnMut(usize, [usize; 3], usize, f64)) {
        forward_pairs(self.extent, PLANES).enumerate().for_each(|(k, (plane, cell, other))| {
            visit(plane, cell, other, self.conductances[k].into());
        });
    }

    /// The nonzero entries as (row, column, value), with cells in the natural order.
    pub fn entries(&self) -> Vec<(u32, u32, f64)> {
        let mut entries: Vec<_> = (0..self.extent.cells() as u32).map(|i| (i, i, 0.0)).collect();
        self.for_each_link(|plane, [row, column, layer], j, conductance| {
            let i = self.extent.index(row, column, layer);
            entries[i].2 += conductance;
            if plane != DIAGONAL && conductance != 0.0 {
                entries[j].2 += conductance;
                entries.extend([(i as u32, j as u32, -conductance), (j as u32, i as u32, -conductance)]);
            }
        });
        entries
    }

    /// `y += C u`.
    pub(super) fn add_product(&self, y: &mut [f64], u: &[f64]) {
        self.for_each_link(|plane, [row, column, layer], j, conductance| {
            let i = self.extent.index(row, column, layer);
            if plane == DIAGONAL {
                y[i] += conductance * u[i];
            } else {
                let flow = conductance * (u[i] - u[j]);
                y[i] += flow;
                y[j] -= flow;
            }
        });
    }
}
