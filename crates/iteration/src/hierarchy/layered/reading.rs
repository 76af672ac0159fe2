//! The conductances that a frame is set up with.

use std::{borrow::Cow, ops::Range};

use freewheel_groundwater::{
    Tile,
    scan::Ahead,
    tile::{NO_COLUMN, Role},
};
use freewheel_numerics::grid::Cell;

use super::Cells;

/// A cell that water only passes through is tied to the one above it by this many times the conductance of the passage.
const TIED: f64 = 16.0;

impl Cells {
    /// What sets the cells of one of the tile's columns, with everything wet. It is quickest on columns that come row by row.
    pub fn reader(&self) -> impl FnMut(usize, &mut [Cell]) {
        let (tile, count) = (&*self.tile, self.beside.count());
        let (roles, east, south, below) = (&*tile.roles, &tile.east, &tile.south, &tile.below);
        // For each layer, the faces from the start of the row before on.
        let (mut start, mut faces) = (0, Vec::<[Cow<[f64]>; 3]>::new());
        let (mut columns, mut leaks, mut ahead) = (0..0, Vec::new(), Ahead::default());
        move |column, cells| {
            if !columns.contains(&column) {
                let [row, _] = tile.columns.place(column);
                columns = tile.columns.of_row(row);
                start = tile.columns.of_row(row.wrapping_sub(1)).next().unwrap_or(columns.start);
                let of_layer =
                    |layer| [east, south, below].map(|it| it.part(layer * count + start..layer * count + columns.end));
                faces.splice(.., (0..tile.layers).map(of_layer));
                linear_ground(tile, &columns, &mut leaks);
                let next = self.window.columns(row + 1);
                ahead.clear();
                for cells in (0..tile.layers).map(|layer| layer * count + next.start..layer * count + next.end) {
                    [east, south, below].into_iter().for_each(|faces| ahead.want_packed(faces, &cells));
                }
                ahead.pace(next.len());
            }
            ahead.step();
            let ([north, west, ..], leaks) = (self.beside.of(column), &leaks[(column - columns.start) * tile.layers..]);
            for layer in (0..tile.layers).filter(|layer| roles[layer * count + column] >= Role::Linear as u8) {
                let (cell, k, [east, south, below]) = (layer * count + column, column - start, &faces[layer]);
                let of =
                    |other: u32, faces: &[f64]| if other == NO_COLUMN { 0.0 } else { faces[other as usize - start] };
                // The coarse points must not depend on which switches are on.
                let has_ground = (roles[cell] == Role::Linear as u8) & (leaks[layer] > 0.0);
                cells[layer] = Cell {
                    ground: if has_ground { leaks[layer] as f32 } else { 0.0 },
                    below: below[k] as f32,
                    east: east[k] as f32,
                    south: south[k] as f32,
                    sideways: (of(north, south) + of(west, east) + east[k] + south[k]) as f32,
                    is_unknown: true,
                };
                if below[k] > 0.0 && roles[cell + count] == Role::Inactive as u8 {
                    let gap = roles[cell + count..]
                        .iter()
                        .step_by(count)
                        .take_while(|&&role| role == Role::Inactive as u8)
                        .count();
                    cells[layer..layer + gap]
                        .iter_mut()
                        .for_each(|it| it.below = (gap as f64 * TIED * below[k]) as f32);
                    cells[layer + gap].below = (below[k] / (1.0 - 1.0 / TIED)) as f32;
                }
            }
        }
    }
}

/// What holds the linear cells of some columns, column by column.
fn linear_ground(tile: &Tile, columns: &Range<usize>, ground: &mut Vec<f64>) {
    ground.clear();
    ground.resize(columns.len() * tile.layers, 0.0);
    let (cells, conductances) = (&*tile.leaks.cell, &tile.leaks.conductance);
    for (layer, first) in (0..tile.layers).map(|layer| (layer, tile.layer(layer).start + columns.start)) {
        let listed = cells.partition_point(|&cell| (cell as usize) < first)..cells.len();
        for at in listed.take_while(|&at| (cells[at] as usize) < first + columns.len()) {
            ground[(cells[at] as usize - first) * tile.layers + layer] += conductances.at(at);
        }
        let elastic = tile.storage.iter().flat_map(|stores| &stores.elastic[first..]);
        ground.chunks_mut(tile.layers).zip(elastic).for_each(|(ground, elastic)| ground[layer] += elastic);
    }
}
