//! Patches of a grid. Their points and neighbours follow from the layout and from which cells are active.

use std::ops::Range;

use freewheel_groundwater::{
    Formulation,
    tile::{At, Columns, Ground},
};

use super::{
    stencils::{NO_STACK, Stack, Stencils},
    tile_rows::Points,
};
use crate::{BlockId, Entries, Error, Grid, Layout, Neighbour, Patch, Result, Slab, Tile, grid::Stencil};

/// The numbering of one tile's points.
pub struct TilePoints<'a> {
    layout: &'a Layout,
    block: BlockId,
    pub(crate) grid: Grid,
    own: &'a Tile,
    /// In order of points. A place comes once, with its active cells from the top down, unless the cells are given.
    places: Vec<Place>,
    /// As in a [`Patch`].
    pub(super) within: Vec<u32>,
    pub(super) cells: Slab<u64>,
}

struct Place {
    row: u32,
    column: u32,
    points: Range<u32>,
}

/// In place of a point, for a cell that is inactive or outside the grid.
const ABSENT: u32 = u32::MAX;

impl<'a> TilePoints<'a> {
    /// The points of a tile in which, and around which, every cell is active.
    ///
    /// # Panics
    /// If the layout has no grid.
    pub fn new(layout: &'a Layout, block: BlockId) -> Self {
        Self::of_active(layout, block, |_, _, _| true)
    }

    /// `is_active` is asked about each (row, column, layer) that lies within the overlap of the tile, or next to that.
    ///
    /// # Panics
    /// If the layout has no grid.
    pub fn of_active(layout: &'a Layout, block: BlockId, is_active: impl Fn(u32, u32, u32) -> bool) -> Self {
        let (grid, own) = layout.tile(block).expect("the layout is of a grid");
        let mut shells = vec![Vec::new(); layout.overlap as usize + 2];
        for (row, column) in grid.around(own, layout.overlap + 1).places() {
            shells[own.distance(row, column) as usize].push((row, column));
        }
        let (mut places, mut within, mut ids) = (Vec::new(), Vec::new(), Vec::new());
        for shell in shells {
            for (row, column) in shell {
                let (first, top) = (ids.len() as u32, grid.top(row, column));
                let active = (0..grid.layers).filter(|&layer| is_active(row, column, layer));
                ids.extend(active.map(|layer| top + u64::from(layer)));
                if first < ids.len() as u32 {
                    places.push(Place { row, column, points: first..ids.len() as u32 });
                }
            }
            within.push(ids.len() as u32);
        }
        Self { layout, block, grid, own, places, within, cells: ids.into() }
    }

    /// Points that have these cells, in any order within each distance. `None` if one is not at its distance from the tile.
    pub(super) fn of_cells(layout: &'a Layout, block: BlockId, cells: Slab<u64>, within: Vec<u32>) -> Option<Self> {
        let ((grid, own), cell_of) = (layout.any_tile(block)?, &*cells);
        let (mut places, mut first) = (Vec::new(), 0);
        for (distance, &end) in (0..).zip(&within) {
            while first < end {
                let (row, column, _) = grid.cell(cell_of[first as usize]);
                let under = grid.top(row, column)..grid.top(row, column + 1);
                let next = (first..end).find(|&point| !under.contains(&cell_of[point as usize])).unwrap_or(end);
                (first < next && row < grid.rows && own.distance(row, column) == distance).then_some(())?;
                places.push(Place { row, column, points: std::mem::replace(&mut first, next)..next });
            }
        }
        Some(Self { layout, block, grid, own, places, within, cells })
    }

    /// Those of a stored aquifer, without their cells. `None` as above, or if it is of another grid.
    pub(super) fn of_columns(layout: &'a Layout, block: BlockId, points: &Points, within: Vec<u32>) -> Option<Self> {
        let (grid, own) = layout.tile(block).filter(|(grid, _)| *grid == points.grid)?;
        let place = |([row, column], points): ([u32; 2], Range<u32>)| {
            let distance = own.distance(row, column) as usize;
            let nearer = distance.checked_sub(1).map_or(Some(0), |nearer| within.get(nearer).copied())?;
            (nearer <= points.start && points.end <= *within.get(distance)?).then_some(Place { row, column, points })
        };
        let places = points.places().map(place).collect::<Option<_>>()?;
        Some(Self { layout, block, grid, own, places, within, cells: Slab::default() })
    }

    /// Builds the patch of a layered aquifer, with no withdrawals. `refuse` says what is wrong with a cell.
    pub fn aquifer(
        &self,
        ground: &impl Ground,
        formulation: Formulation,
        refuse: impl Fn(At, &str) -> Error,
    ) -> Result<Patch> {
        let all = self.grid.around(self.own, self.layout.overlap + 1);
        let mut first_points = vec![ABSENT; all.area() as usize];
        self.places.iter().for_each(|place| first_points[all.index(place.row, place.column)] = place.points.start);
        let (mut starts, mut x) = (vec![0], Vec::with_capacity(self.places.len()));
        for row in first_points.chunks(all.columns.len()) {
            x.extend(all.columns.clone().zip(row).filter(|&(_, &first)| first != ABSENT).map(|(x, _)| x));
            starts.push(x.len() as u32);
        }
        first_points.retain(|&first| first != ABSENT);
        let columns = Columns {
            first_row: all.rows.start,
            starts: starts.into(),
            x: x.into(),
            first_points: first_points.into(),
        };
        let cells = &*self.cells;
        let depth = |it: &Place| cells[it.points.end as usize - 1] - self.grid.top(it.row, it.column) + 1;
        let size = (self.places.iter().map(depth).max().unwrap_or(0) as usize, self.stored_rows() as u32);
        let tile =
            freewheel_groundwater::Tile::assemble(ground, columns, size, formulation, self.layout.contents.are_packed)
                .map_err(|(at, flaw)| refuse(at, &flaw))?;
        let is_nonlinear = self.layout.nonlinear.is_some();
        let (ids, entries, terms) = Patch::parts_of_tile(
            tile,
            freewheel_groundwater::Tile::order,
            Default::default(),
            self.grid,
            &self.within,
            is_nonlinear,
        )?;
        Ok(Patch { ids, terms, ..self.with_entries(entries) })
    }

    /// The tile whose rows are stored.
    pub fn stored(&self) -> Tile {
        self.grid.around(self.own, self.layout.overlap)
    }

    pub fn own_rows(&self) -> usize {
        self.within[0] as usize
    }

    pub fn stored_rows(&self) -> usize {
        self.stored_ids().len()
    }

    /// The number of each stored row's cell.
    pub(crate) fn stored_ids(&self) -> &[u64] {
        &self.cells[..self.within[self.layout.overlap as usize] as usize]
    }

    /// The row, column and layer of each stored row, the block's own first.
    pub fn stored_cells(&self) -> impl Iterator<Item = (u32, u32, u32)> {
        self.stored_places().flat_map(|place| self.layers(place).map(|layer| (place.row, place.column, layer)))
    }

    /// A value for each stored row, from those of all the stored tile's cells in order of row number.
    pub(crate) fn in_order(&self, values: &[f64]) -> Slab<f64> {
        let (window, layers) = (self.stored(), self.grid.layers as usize);
        let mut ordered = Vec::with_capacity(self.stored_ids().len());
        for place in self.stored_places() {
            let under = &values[window.index(place.row, place.column) * layers..][..layers];
            ordered.extend(self.layers(place).map(|layer| under[layer as usize]));
        }
        ordered.into()
    }

    /// Every tile within reach, even if no active cell of either is near the other.
    pub(super) fn neighbours(&self) -> Vec<Neighbour> {
        let reach = self.layout.overlap + 1;
        let all = self.grid.around(self.own, reach);
        let (own, others) = self.places.split_at(self.places.partition_point(|it| it.points.start < self.within[0]));
        let neighbour = |block| {
            let (_, theirs) = self.layout.any_tile(block)?;
            (block != self.block && theirs.intersection(&all).area() > 0).then(|| Neighbour {
                block,
                imports: self.by_distance(others, theirs, self.own),
                exports: self.by_distance(own, &self.grid.around(theirs, reach), theirs),
            })
        };
        self.layout.block_ids().filter_map(neighbour).collect()
    }

    /// Builds the patch. `stencil` is called with each stored (row, column, layer), in order of points.
    ///
    /// # Panics
    /// If a stencil leads to a cell that is inactive or outside the grid.
    pub fn patch(&self, mut stencil: impl FnMut(u32, u32, u32) -> Stencil) -> Patch {
        if !self.layout.symmetric || self.grid.layers > Stack::MOST_LAYERS {
            return self.with_entries(self.sparse(stencil));
        }
        let stencils = self.stored_cells().map(|(row, column, layer)| stencil(row, column, layer));
        self.with_entries(match Stencils::fold(self.stacks(), stencils) {
            Ok(folded) => Entries::Stencils(folded.into()),
            Err(stencils) => {
                let mut stencils = stencils.into_iter();
                self.sparse(|_, _, _| stencils.next().expect("there is one for each stored cell"))
            }
        })
    }

    fn stacks(&self) -> Slab<Stack> {
        let all = self.grid.around(self.own, self.layout.overlap + 1);
        let mut indices = vec![NO_STACK; all.area() as usize];
        (0..).zip(&self.places).for_each(|(index, place)| indices[all.index(place.row, place.column)] = index);
        let at = |(row, column)| if all.contains(row, column) { indices[all.index(row, column)] } else { NO_STACK };
        let stack = |place @ &Place { row, column, ref points }| Stack {
            top: self.grid.top(row, column),
            layers: self.layers(place).fold(0, |bits, layer| bits | 1 << layer),
            points: [points.start, points.end],
            beside: [
                (row.wrapping_sub(1), column),
                (row, column.wrapping_sub(1)),
                (row, column + 1),
                (row + 1, column),
            ]
            .map(at),
        };
        self.places.iter().map(stack).collect()
    }

    fn sparse(&self, mut stencil: impl FnMut(u32, u32, u32) -> Stencil) -> Entries {
        let rows = self.stored_ids().len();
        let mut starts = Vec::with_capacity(rows + 1);
        let (mut columns, mut values) = (Vec::with_capacity(7 * rows), Vec::with_capacity(7 * rows));
        starts.push(0);
        let (all, points) = self.point_of_each_cell();
        let (east, south) = (self.grid.layers as usize, all.columns.len() * self.grid.layers as usize);
        for place @ &Place { row, column, .. } in self.stored_places() {
            for (point, layer) in place.points.clone().zip(self.layers(place)) {
                let here = all.index(row, column) * east + layer as usize;
                let beside = |inside: bool, cell: usize| if inside { points[cell] } else { ABSENT };
                let in_line = |point: u32| if place.points.contains(&point) { point } else { ABSENT };
                let faces = [
                    beside(row > 0, here.wrapping_sub(south)),
                    beside(column > 0, here.wrapping_sub(east)),
                    in_line(point.wrapping_sub(1)),
                    point,
                    in_line(point + 1),
                    beside(column + 1 < self.grid.columns, here + east),
                    beside(row + 1 < self.grid.rows, here + south),
                ];
                for (face, value) in faces.into_iter().zip(stencil(row, column, layer)).filter(|it| it.1 != 0.0) {
                    assert!(face != ABSENT, "a cell is coupled only to active cells");
                    columns.push(face);
                    values.push(value);
                }
                starts.push(columns.len() as u32);
            }
        }
        Entries::sparse(starts, columns, values)
    }

    pub(super) fn with_entries(&self, entries: Entries) -> Patch {
        Patch {
            block: self.block,
            within: self.within.clone(),
            ids: self.cells.clone().into(),
            cells: None,
            entries,
            neighbours: self.neighbours(),
            remedy: None,
            terms: None,
        }
    }

    /// Whether each entry of a patch with these points leads across a face.
    pub(super) fn has_only_faces(&self, patch: &Patch) -> bool {
        if let Entries::Stencils(stencils) = &patch.entries {
            return patch.cells.is_none()
                && self.grid.layers <= Stack::MOST_LAYERS
                && self.has_stacks(&stencils.stacks);
        }
        let (cells, mut rows) = (&*self.cells, patch.rows());
        self.stored_places().all(|place @ &Place { row, column, .. }| {
            let under = self.grid.top(row, column)..self.grid.top(row, column + 1);
            place.points.clone().zip(self.layers(place)).zip(&mut rows).all(|((point, layer), (columns, _))| {
                let [north, west, .., east, south] = self.grid.faces(row, column, layer);
                columns.iter().all(|&other| match cells[other as usize] {
                    cell if under.contains(&cell) => other.abs_diff(point) <= 1 || patch.cells.is_some(),
                    cell => [north, west, east, south].contains(&cell),
                })
            })
        })
    }

    /// Whether these stacks, which have the same points, each hold one place and name only the places next to it.
    fn has_stacks(&self, stacks: &[Stack]) -> bool {
        let is_of = |stack: &Stack, place: &Place| {
            stack.top == self.grid.top(place.row, place.column) && stack.points() == place.points
        };
        let lie_beside = |(stack, &Place { row, column, .. }): (&Stack, _)| {
            let [north, west, .., east, south] = self.grid.faces(row, column, 0);
            let mut sides = stack.beside.into_iter().zip([north, west, east, south]);
            sides.all(|(index, top)| stacks.get(index as usize).is_none_or(|other| other.top == top))
        };
        stacks.iter().zip(&self.places).all(|(stack, place)| is_of(stack, place) && lie_beside((stack, place)))
    }

    fn stored_places(&self) -> impl Iterator<Item = &Place> {
        let rows = self.stored_ids().len() as u32;
        self.places.iter().take_while(move |place| place.points.start < rows)
    }

    /// The layer of each of a place's points.
    fn layers(&self, Place { row, column, points }: &Place) -> impl Iterator<Item = u32> {
        let top = self.grid.top(*row, *column);
        self.cells[points.start as usize..points.end as usize].iter().map(move |id| (id - top) as u32)
    }

    /// The tile of all the points, and the point of each of its cells in order of row number.
    pub(super) fn point_of_each_cell(&self) -> (Tile, Vec<u32>) {
        let (all, layers) = (self.grid.around(self.own, self.layout.overlap + 1), self.grid.layers as usize);
        let mut points = vec![ABSENT; all.area() as usize * layers];
        for place in &self.places {
            let under = &mut points[all.index(place.row, place.column) * layers..][..layers];
            place.points.clone().zip(self.layers(place)).for_each(|(point, layer)| under[layer as usize] = point);
        }
        (all, points)
    }

    /// The points of those places that lie in `part`, grouped by their distance from a tile that they lie outside.
    fn by_distance(&self, places: &[Place], part: &Tile, from: &Tile) -> Vec<Slab<u32>> {
        let mut shells = vec![Vec::new(); self.layout.overlap as usize + 1];
        for place in places.iter().filter(|place| part.contains(place.row, place.column)) {
            shells[from.distance(place.row, place.column) as usize - 1].extend(place.points.clone());
        }
        shells.into_iter().map(Slab::from).collect()
    }
}
