//! Patches of a grid. Their points and neighbours follow from the layout alone.

use crate::{BlockId, Grid, Layout, Neighbour, Patch, Slab, Tile, grid::Stencil};

/// The numbering of one tile's points. The cells under one place are consecutive points.
pub(crate) struct TilePoints<'a> {
    layout: &'a Layout,
    block: BlockId,
    pub grid: Grid,
    own: &'a Tile,
    /// Every (row, column) of the patch, in order of points.
    places: Vec<(u32, u32)>,
    /// How many places lie within each distance.
    within: Vec<usize>,
    /// The tile of all the points, and the point of the top cell at each of its places.
    all: Tile,
    tops: Vec<u32>,
}

impl Patch {
    /// A block of a grid. `stencil` is called with each stored (row, column, layer), in order of points.
    ///
    /// # Panics
    /// If the layout has no grid.
    pub fn of_tile(layout: &Layout, block: BlockId, stencil: impl FnMut(u32, u32, u32) -> Stencil) -> Self {
        TilePoints::new(layout, block).patch(stencil)
    }
}

impl<'a> TilePoints<'a> {
    /// # Panics
    /// If the layout has no grid.
    pub fn new(layout: &'a Layout, block: BlockId) -> Self {
        let (grid, own) = layout.grid.zip(layout.block(block).tile.as_ref()).expect("the layout is of a grid");
        let all = grid.around(own, layout.overlap + 1);
        let within: Vec<_> =
            (0..layout.overlap + 2).map(|distance| grid.around(own, distance).area() as usize).collect();
        let mut next = [&[0], &within[..]].concat();
        let mut places = vec![(0, 0); all.area() as usize];
        let number = |(row, column)| {
            let next = &mut next[own.distance(row, column) as usize];
            places[*next] = (row, column);
            *next += 1;
            (*next as u32 - 1) * grid.layers
        };
        let tops = all.places().map(number).collect();
        Self { layout, block, grid, own, places, within, all, tops }
    }

    /// The tile whose rows are stored.
    pub fn stored(&self) -> Tile {
        self.grid.around(self.own, self.layout.overlap)
    }

    /// The places whose rows are stored, in order of points.
    pub fn stored_places(&self) -> &[(u32, u32)] {
        &self.places[..self.within[self.layout.overlap as usize]]
    }

    /// A value for each stored row, from those of the stored tile in order of row number.
    pub fn in_order(&self, values: &[f64]) -> Slab<f64> {
        let (window, layers) = (self.stored(), self.grid.layers as usize);
        let mut ordered = Vec::with_capacity(values.len());
        for &(row, column) in self.stored_places() {
            ordered.extend_from_slice(&values[window.index(row, column) * layers..][..layers]);
        }
        ordered.into()
    }

    pub fn within(&self) -> Vec<u32> {
        self.within.iter().map(|&places| places as u32 * self.grid.layers).collect()
    }

    pub fn ids(&self) -> Vec<u64> {
        let mut ids = Vec::with_capacity(self.places.len() * self.grid.layers as usize);
        for &(row, column) in &self.places {
            ids.extend(self.grid.top(row, column)..self.grid.top(row, column + 1));
        }
        ids
    }

    pub fn neighbours(&self) -> Vec<Neighbour> {
        let reach = self.layout.overlap + 1;
        let others = self.layout.block_ids().filter(|&block| block != self.block);
        others
            .filter_map(|block| {
                let theirs = self.layout.block(block).tile.as_ref()?;
                let imported = theirs.intersection(&self.all);
                (imported.area() > 0).then(|| Neighbour {
                    block,
                    imports: self.by_distance(&imported, self.own),
                    exports: self.by_distance(&self.own.intersection(&self.grid.around(theirs, reach)), theirs),
                })
            })
            .collect()
    }

    /// Builds the patch from the stencil of each (row, column, layer), which must be zero towards the grid's outside.
    pub fn patch(&self, mut stencil: impl FnMut(u32, u32, u32) -> Stencil) -> Patch {
        let rows = self.stored_places().len() * self.grid.layers as usize;
        let mut starts = Vec::with_capacity(rows + 1);
        let (mut columns, mut values) = (Vec::with_capacity(7 * rows), Vec::with_capacity(7 * rows));
        starts.push(0);
        for &(row, column) in self.stored_places() {
            let here = self.all.index(row, column);
            // Beyond the grid's edge these are arbitrary, and never used.
            let top = |step: isize| self.tops.get(here.wrapping_add_signed(step)).copied().unwrap_or(0);
            let width = self.all.columns.len() as isize;
            let faces = [top(-width), top(-1), top(0).wrapping_sub(1), top(0), top(0) + 1, top(1), top(width)];
            for layer in 0..self.grid.layers {
                for (face, value) in faces.into_iter().zip(stencil(row, column, layer)) {
                    if value != 0.0 {
                        columns.push(face.wrapping_add(layer));
                        values.push(value);
                    }
                }
                starts.push(columns.len() as u32);
            }
        }
        Patch {
            block: self.block,
            within: self.within(),
            ids: self.ids().into(),
            starts: starts.into(),
            columns: columns.into(),
            values: values.into(),
            neighbours: self.neighbours(),
            remedy: None,
            terms: None,
        }
    }

    /// The points of `part`, grouped by their distance from a tile that they lie outside.
    fn by_distance(&self, part: &Tile, from: &Tile) -> Vec<Slab<u32>> {
        let mut shells = vec![Vec::new(); self.layout.overlap as usize + 1];
        for (row, column) in part.places() {
            let top = self.tops[self.all.index(row, column)];
            shells[from.distance(row, column) as usize - 1].extend(top..top + self.grid.layers);
        }
        shells.into_iter().map(Slab::from).collect()
    }
}
