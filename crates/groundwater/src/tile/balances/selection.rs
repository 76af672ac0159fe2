//! Which cells are in a batch.

use std::ops::Range;

use super::Batched;
use crate::{
    Packed,
    tile::{NO_COLUMN, Tile},
};

/// Consecutive columns side by side, whose neighbours to the north and to the south are consecutive too, or all absent.
#[derive(Clone)]
pub struct Run {
    pub columns: Range<usize>,
    /// The columns to the north, west, east and south of the first, or [`NO_COLUMN`].
    pub beside: [u32; 4],
}

impl Run {
    /// Those of some columns that are a block's own, which has so many points.
    pub fn all(tile: &Tile, beside: &[[u32; 4]], columns: Range<usize>, own_points: usize) -> Vec<Self> {
        let (mut runs, first_points) = (Vec::<Self>::new(), &*tile.columns.first_points);
        for column in columns.filter(|&column| (first_points[column] as usize) < own_points) {
            match runs.last_mut() {
                Some(run) if run.columns.end == column && run.beside_at(column) == beside[column] => {
                    run.columns.end += 1
                }
                _ => runs.push(Self { columns: column..column + 1, beside: beside[column] }),
            }
        }
        runs
    }

    pub fn part(&self, columns: Range<usize>) -> Self {
        Self { beside: self.beside_at(columns.start), columns }
    }

    fn beside_at(&self, column: usize) -> [u32; 4] {
        self.beside.map(|first| first.saturating_add((column - self.columns.start) as u32))
    }

    /// The columns on one side, if there are any.
    pub fn neighbours(&self, side: usize) -> Option<Range<usize>> {
        (self.beside[side] != NO_COLUMN)
            .then(|| self.beside[side] as usize..self.beside[side] as usize + self.columns.len())
    }
}

#[derive(Default)]
pub struct Selection {
    pub layer: usize,
    /// Each with its places in the batch.
    pub runs: Vec<(Run, Range<usize>)>,
}

impl Selection {
    pub fn len(&self) -> usize {
        self.runs.last().map_or(0, |(_, places)| places.end)
    }

    pub fn push(&mut self, run: Run) {
        let places = self.len()..self.len() + run.columns.len();
        self.runs.push((run, places));
    }

    /// Each cell's value in an array over the columns from `first` on, or on one `side` that of its neighbour.
    #[inline(always)]
    pub fn copy<T: Copy>(&self, (first, values): (usize, &[T]), side: Option<usize>, absent: T, to: &mut Batched<T>) {
        for (run, places) in &self.runs {
            match side.map_or(Some(run.columns.clone()), |side| run.neighbours(side)) {
                Some(columns) => {
                    to[places.clone()].copy_from_slice(&values[columns.start - first..columns.end - first])
                }
                None => to[places.clone()].fill(absent),
            }
        }
    }

    /// The same of an array that has the first column's value at this `start`.
    #[inline(always)]
    pub fn unpack(&self, (start, values): (usize, &Packed), side: Option<usize>, absent: f64, to: &mut Batched<f64>) {
        for (run, places) in &self.runs {
            match side.map_or(Some(run.columns.clone()), |side| run.neighbours(side)) {
                Some(columns) => values.copy_to(start + columns.start, &mut to[places.clone()]),
                None => to[places.clone()].fill(absent),
            }
        }
    }

    /// Calls `visit` with the place in the batch, and in a list of the tile's, of each item that is at one of these cells.
    #[inline(always)]
    pub fn for_each_listed(&self, tile: &Tile, cells: &[u32], mut visit: impl FnMut(usize, usize)) {
        let (first, mut item) = (tile.layer(self.layer).start, 0);
        let reaches_layer = cells.last().is_some_and(|&last| last as usize >= first);
        for (run, places) in self.runs.iter().filter(|_| reaches_layer) {
            let start = first + run.columns.start;
            item += cells[item..].partition_point(|&cell| (cell as usize) < start);
            while let Some(offset) = cells.get(item).map(|&cell| cell as usize - start).filter(|&it| it < places.len())
            {
                visit(places.start + offset, item);
                item += 1;
            }
        }
    }

    /// Each cell's place in the batch, and its column.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(usize, usize)) {
        for (run, places) in &self.runs {
            places.clone().zip(run.columns.clone()).for_each(|(at, column)| visit(at, column));
        }
    }
}
