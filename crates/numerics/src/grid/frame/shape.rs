//! Where a frame lies: a tile, and one coarse cell more on every side.

use std::ops::Range;

use crate::grid::{Extent, coarsening::RingLines};

/// A frame's rows, or its columns, as numbered in the whole grid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span {
    pub own: Range<usize>,
    /// The own, the overlap and the ring.
    pub all: Range<usize>,
    spacing: usize,
}

impl Span {
    fn new(own: Range<usize>, length: usize, spacing: usize) -> Self {
        let is_aligned = own.start.is_multiple_of(spacing) && (own.end.is_multiple_of(spacing) || own.end == length);
        assert!(is_aligned && own.start < own.end && own.end <= length, "a tile's edges lie on coarse lines");
        Self { all: own.start.saturating_sub(spacing)..length.min(own.end + spacing + 1), own, spacing }
    }

    /// The coarse lines at the frame's ends, where the grid goes on or may do so.
    pub fn ring(&self) -> impl Iterator<Item = usize> + use<> {
        let before = (self.own.start > 0).then_some(self.all.start);
        let after = (self.all.end > self.own.end + self.spacing).then_some(self.all.end - 1);
        before.into_iter().chain(after)
    }

    /// The coarse lines that the frame interpolates from. The grid's last line is one too, however near the one before.
    pub fn coarse(&self) -> Range<usize> {
        self.all.start / self.spacing..(self.all.end - 1).div_ceil(self.spacing) + 1
    }

    /// Those that the own cells and the faces after them interpolate from.
    pub fn own_coarse(&self) -> Range<usize> {
        self.own.start / self.spacing..self.own.end.min(self.all.end - 1).div_ceil(self.spacing) + 1
    }

    /// Whether another tile has the `index`-th of the [own coarse lines](Self::own_coarse) too.
    pub(super) fn is_shared(&self, index: usize) -> bool {
        index == 0 && self.own.start > 0 || index + 1 == self.own_coarse().len() && self.own.end < self.all.end
    }

    /// The own, counted from the frame's start.
    pub(super) fn inner(&self) -> Range<usize> {
        self.own.start - self.all.start..self.own.end - self.all.start
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shape {
    pub rows: Span,
    pub columns: Span,
    pub layers: usize,
    /// The distance between coarse lines.
    pub spacing: usize,
}

impl Shape {
    /// # Panics
    /// Unless the spacing is a power of two above 1, and each edge of the tile is a multiple of it or the grid's edge.
    pub fn new(grid: Extent, rows: Range<usize>, columns: Range<usize>, spacing: usize) -> Self {
        assert!(spacing > 1 && spacing.is_power_of_two());
        let (rows, columns) = (Span::new(rows, grid.rows, spacing), Span::new(columns, grid.columns, spacing));
        Self { rows, columns, layers: grid.layers, spacing }
    }

    pub fn extent(&self) -> Extent {
        Extent { rows: self.rows.all.len(), columns: self.columns.all.len(), layers: self.layers }
    }

    /// The extent of the coarse values.
    pub fn coarse_extent(&self) -> Extent {
        Extent { rows: self.rows.coarse().len(), columns: self.columns.coarse().len(), layers: self.layers }
    }

    /// That of the share and of the tile's part of the coarse matrix.
    pub fn own_coarse_extent(&self) -> Extent {
        Extent { rows: self.rows.own_coarse().len(), columns: self.columns.own_coarse().len(), layers: self.layers }
    }

    pub fn owns(&self, (row, column): (usize, usize)) -> bool {
        self.rows.own.contains(&row) && self.columns.own.contains(&column)
    }

    /// The places on the ring, in the natural order.
    pub fn ring(&self) -> Vec<(usize, usize)> {
        let across = self.rows.ring().flat_map(|row| self.columns.all.clone().map(move |column| (row, column)));
        let down = self.columns.ring().flat_map(|column| self.rows.all.clone().map(move |row| (row, column)));
        let mut places: Vec<_> = across.chain(down).collect();
        places.sort_unstable();
        places.dedup();
        places
    }

    pub(super) fn depth(&self) -> usize {
        self.spacing.ilog2() as usize
    }

    /// A place of the whole grid, as the frame numbers it.
    pub(super) fn local(&self, (row, column): (usize, usize)) -> (usize, usize) {
        (row - self.rows.all.start, column - self.columns.all.start)
    }

    /// Where the own coarse places start among all of the frame's.
    pub(super) fn own_coarse_start(&self) -> (usize, usize) {
        (self.rows.inner().start / self.spacing, self.columns.inner().start / self.spacing)
    }

    /// Where the own coarse cells lie among all of the frame's.
    pub fn own_coarse_cells(&self) -> impl Iterator<Item = usize> + use<> {
        let (all, (top, left)) = (self.coarse_extent(), self.own_coarse_start());
        let first = move |(row, column)| all.index(top + row, left + column, 0);
        self.own_coarse_extent().places().map(first).flat_map(move |first| first..first + all.layers)
    }

    /// The ring's lines on a level.
    pub(super) fn ring_lines(&self, level: usize) -> RingLines {
        let lines = |span: &Span| span.ring().map(|line| (line - span.all.start) >> level).collect();
        RingLines { rows: lines(&self.rows), columns: lines(&self.columns) }
    }
}
