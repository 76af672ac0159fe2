//! A symmetric matrix that couples each cell only to the eight around it in its layer, and to those above and below.
//! Each coupling is stored once, with the cell that it leads *forward* from, and is zero where it would leave the grid.

use arrayvec::ArrayVec;

use crate::grid::{
    kernels::{self, Number},
    storage::{Extent, Field, Offset, plus},
};

/// The forward offsets, each with a plane of its own. The finest level has only the first [`FACES`].
pub(crate) const FORWARD: [Offset; 6] = [[0, 0, 0], [0, 0, 1], [0, 1, 0], [1, 0, 0], [1, -1, 0], [1, 1, 0]];
pub(crate) const FACES: usize = 4;
pub(crate) const DIAGONAL: usize = 0;
pub(crate) const BELOW: usize = 1;
pub(crate) const EAST: usize = 2;
pub(crate) const SOUTH: usize = 3;

/// The plane that holds an offset, and whether the offset is the forward one and not its opposite.
#[inline]
pub(crate) fn plane_of(offset: Offset) -> Option<(usize, bool)> {
    let find = |offset| FORWARD.iter().position(|&forward| forward == offset);
    find(offset).map(|plane| (plane, true)).or_else(|| find(offset.map(|step| -step)).map(|plane| (plane, false)))
}

pub(crate) struct Stencil<T> {
    pub entries: Field<T>,
    pub planes: usize,
}

impl<T: Number> Stencil<T> {
    pub fn zeros(extent: Extent, planes: usize) -> Self {
        Self { entries: Field::zeros(extent, planes), planes }
    }

    pub fn coarse(extent: Extent) -> Self {
        Self::zeros(extent, FORWARD.len())
    }

    pub fn extent(&self) -> Extent {
        self.entries.extent
    }

    /// How the cells of the run `at` are coupled to those `offset` away, unless the stencil has no such entry.
    #[inline]
    pub fn coupling(&self, at: Offset, offset: Offset) -> Option<&[T]> {
        let (plane, is_forward) = plane_of(offset)?;
        (plane < self.planes).then(|| self.entries.run(plane, if is_forward { at } else { plus(at, offset) }))
    }

    /// `A x` on one run, as products.
    #[inline]
    pub fn terms<'a>(&'a self, at: Offset, x: impl Fn(Offset) -> &'a [T]) -> ArrayVec<kernels::Term<'a, T>, 11> {
        let mut terms = ArrayVec::new();
        terms.push((self.entries.run(DIAGONAL, at), x(at)));
        for (plane, &forward) in FORWARD[..self.planes].iter().enumerate().skip(1) {
            let behind = plus(at, forward.map(|step| -step));
            terms.push((self.entries.run(plane, at), x(plus(at, forward))));
            terms.push((self.entries.run(plane, behind), x(behind)));
        }
        terms
    }

    /// `r = b − A x` on one run.
    pub fn residual(&self, r: &mut [T], b: &Field<T>, x: &Field<T>, at: Offset) {
        kernels::subtract_products(r, b.run(0, at), &self.terms(at, |at| x.run(0, at)));
    }

    /// `y = A x`.
    pub fn multiply(&self, y: &mut Field<T>, x: &Field<T>) {
        for at in runs(self.extent()) {
            kernels::sum_products(y.run_mut(0, at), &self.terms(at, |at| x.run(0, at)));
        }
    }

    /// Every stored entry, as (plane, cell, other cell, value) with the cells in the natural order.
    pub fn stored(&self) -> impl Iterator<Item = (usize, usize, usize, T)> {
        let extent = self.extent();
        forward_pairs(extent, self.planes).map(move |(plane, [row, column, layer], other)| {
            (plane, extent.index(row, column, layer), other, self.entries.get(plane, row, column, layer))
        })
    }
}

impl Stencil<f64> {
    /// In single precision, with diagonals so much larger that rounding cannot make the matrix indefinite.
    pub fn rounded(&self) -> Stencil<f32> {
        let mut rounded = Stencil::zeros(self.extent(), self.planes);
        kernels::convert(rounded.entries.all_mut(), self.entries.all());
        for row in 0..self.extent().rows {
            kernels::scale(rounded.entries.row_mut(DIAGONAL, row), 1.0 + f64::from(f32::EPSILON) * 2.0);
        }
        rounded
    }
}

/// The first cell of every run.
pub(crate) fn runs(extent: Extent) -> impl Iterator<Item = Offset> {
    (0..extent.rows as isize).flat_map(|row| [[row, 0, 0], [row, 1, 0]])
}

/// Every plane and cell whose forward offset stays in the grid, with the natural index of the cell that it leads to.
pub(crate) fn forward_pairs(extent: Extent, planes: usize) -> impl Iterator<Item = (usize, [usize; 3], usize)> {
    let inside = |step: isize, length: usize| usize::from(step < 0)..length - usize::from(step > 0);
    FORWARD[..planes].iter().enumerate().flat_map(move |(plane, &[down, across, below])| {
        let step = (down * extent.columns as isize + across) * extent.layers as isize + below;
        inside(down, extent.rows).flat_map(move |row| {
            inside(across, extent.columns).flat_map(move |column| {
                inside(below, extent.layers).map(move |layer| {
                    (plane, [row, column, layer], extent.index(row, column, layer).wrapping_add_signed(step))
                })
            })
        })
    })
}
