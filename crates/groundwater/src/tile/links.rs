//! A tile read as a network: the faces that join its cells, and the terms that tie each to anything else.

use super::{NO_COLUMN, Tile, Withdrawals};
use crate::terms::{Extent, Term};

/// Cells are named by their [points](Tile::for_each_point).
pub struct Links<'a> {
    tile: &'a Tile,
    points: Vec<u32>,
}

impl<'a> Links<'a> {
    pub fn new(tile: &'a Tile) -> Self {
        let mut points = vec![u32::MAX; tile.cells()];
        tile.for_each_point(|cell, point| points[cell] = point as u32);
        Self { tile, points }
    }

    /// Visits each face among the first so many points, with the extents that decide how wet it is.
    #[inline(always)]
    pub fn for_each_face(&self, within: u32, mut visit: impl FnMut([u32; 2], [Extent; 2])) {
        let (tile, beside) = (self.tile, self.tile.columns.beside());
        for layer in 0..tile.layers {
            let (cells, table) = (tile.layer(layer), tile.table(layer).map(|it| (&*it.bottom, &*it.thickness)));
            let extent = |at: usize| {
                table.map_or(Extent::CONFINED, |(bottom, thickness)| Extent::new(bottom[at], thickness[at]))
            };
            let [east, south, below] = [&tile.east, &tile.south, &tile.below].map(|faces| &faces[cells.clone()]);
            let points = &self.points[cells];
            for (column, &point) in points.iter().enumerate().filter(|&(_, &point)| point < within) {
                for (other, conductance) in [(beside[column][2], east[column]), (beside[column][3], south[column])] {
                    if other != NO_COLUMN && conductance != 0.0 && points[other as usize] < within {
                        visit([point, points[other as usize]], [extent(column), extent(other as usize)]);
                    }
                }
                if below[column] != 0.0 {
                    visit([point, point + 1], [Extent::CONFINED; 2]);
                }
            }
        }
    }

    /// Visits each term of those points that leads to no other, with its cell's extent. A linear cell has its stages in `b`.
    #[inline(always)]
    pub fn for_each_outer_term(&self, wells: &Withdrawals, within: u32, mut visit: impl FnMut(u32, Extent, Term)) {
        let tile = self.tile;
        let tables = Vec::from_iter((0..tile.layers).map(|layer| tile.table(layer)));
        let leak = |conductance| Term::Boundary { conductance, stage: 0.0, floor: f64::NEG_INFINITY, label: 0.0 };
        let mut offer = |cell: usize, [layer, column]: [usize; 2], term| {
            if self.points[cell] < within {
                visit(self.points[cell], tables[layer].map_or(Extent::CONFINED, |table| table.extent(column)), term);
            }
        };
        (tile.leaks.iter().map(|it| (it.cell, leak(it.conductance))))
            .chain(tile.held.iter().map(|it| (it.cell, leak(it.weight))))
            .chain(tile.boundaries.iter().map(|it| (it.cell, it.term())))
            .chain(tile.evapotranspiration.iter().map(|it| (it.cell, it.term())))
            .chain(tile.supports.iter().map(|it| (it.cell, it.term())))
            .chain(tile.fixed_faces.iter().map(|it| (it.cell, it.term(tile.is_upstream))))
            .chain(wells.iter().map(|it| (it.cell, it.term())))
            .for_each(|(cell, term)| offer(cell as usize, tile.locate(cell as usize), term));
        let Some(stores) = &tile.storage else { return };
        for (layer, &table) in tables.iter().enumerate() {
            for (column, cell) in tile.layer(layer).enumerate().filter(|&(_, cell)| tile.role(cell).is_free()) {
                offer(cell, [layer, column], stores.term(cell, table, column));
            }
        }
    }
}
