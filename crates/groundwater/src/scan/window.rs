//! The part of a tile that a pass covers, and what every pass over it would otherwise work out again.

use std::{ops::Range, sync::Arc};

use super::{Beside, Directory};
use crate::{
    PAGE, Packed, Pages, Tile,
    laws::{either, lesser},
    tile::{NO_COLUMN, Role},
};

/// A rectangle of places. Faces that lead out of it count as closed, so the balances on its edges are not the true ones.
pub struct Window {
    /// In the whole grid.
    pub rows: Range<u32>,
    /// The layers that have a water table, or any cell with terms.
    pub switching: Vec<usize>,
    /// So many layers from the top include those, and no water leaves them through an inactive cell.
    pub switching_depth: usize,
    /// Of the leaks, the boundaries, the evapotranspiration and the supports.
    pub directories: [Directory; 4],
    columns: Vec<Range<usize>>,
    runs: Vec<Vec<Run>>,
    /// Those of the columns whose balances are wanted, unless all are.
    inner: Vec<Range<usize>>,
    /// That of the cell of each of the tile's boundaries.
    pub(super) weakest_links: Packed,
    /// For each layer, the columns round its active cells.
    pub(super) present: Arc<[Pages]>,
}

/// Columns side by side in one row, each of which has its neighbour in the row before. Places count from the start of their rows.
#[derive(Clone, Copy)]
pub struct Run {
    pub north: usize,
    pub south: usize,
    pub length: usize,
}

impl Window {
    pub fn new(tile: &Tile, beside: &Beside, rows: Range<u32>, across: Range<u32>) -> Self {
        let within = |row: u32| {
            let all = tile.columns.of_row(row);
            let first_from = |x: u32| all.start + tile.columns.x[all.clone()].partition_point(|&other| other < x);
            first_from(across.start)..first_from(across.end)
        };
        let columns = Vec::from_iter(rows.clone().map(within));
        let mut runs = vec![Vec::<Run>::new(); columns.len()];
        for (runs, [before, columns]) in runs.iter_mut().skip(1).zip(columns.array_windows()) {
            for (south, north) in columns.clone().map(|it| beside.of(it)[0]).enumerate().filter(|it| it.1 != NO_COLUMN)
            {
                let north = north as usize - before.start;
                match runs.last_mut() {
                    Some(run) if (run.north + run.length, run.south + run.length) == (north, south) => run.length += 1,
                    _ => runs.push(Run { north, south, length: 1 }),
                }
            }
        }
        let has_terms = |layer: usize| tile.roles[tile.layer(layer)].iter().max() >= Some(&(Role::Confined as u8));
        let switching =
            Vec::from_iter((0..tile.layers).filter(|&layer| tile.table(layer).is_some() || has_terms(layer)));
        let switching_depth = switching.last().map_or(0, |&deepest| clean_cut(tile, deepest + 1));
        let is_present = |roles: &[u8]| roles.iter().fold(0, |any, role| any | role) != Role::Inactive as u8;
        let pages = |layer| Pages::new(&Vec::from_iter(tile.roles[tile.layer(layer)].chunks(PAGE).map(is_present)));
        let (present, weakest_links) = ((0..tile.layers).map(pages).collect(), weakest_links(tile, beside));
        let lists = [&tile.leaks.cell, &tile.boundaries.cell, &tile.evapotranspiration.cell, &tile.supports.cell];
        let directories = lists.map(|listed| Directory::new(listed));
        Self { rows, switching, switching_depth, directories, columns, runs, inner: Vec::new(), weakest_links, present }
    }

    /// The least that gives the balances of some rows and columns, and of the places next to those.
    pub fn part(&self, tile: &Tile, [rows, across]: &[Range<u32>; 2]) -> Self {
        let widened = |span: &Range<u32>, by: u32| span.start.saturating_sub(by)..span.end + by;
        let within = |row: u32, by: u32| {
            let (all, across) = (self.columns(row), widened(across, by));
            let first_from = |x: u32| all.start + tile.columns.x[all.clone()].partition_point(|&other| other < x);
            first_from(across.start)..first_from(if widened(rows, by).contains(&row) {
                across.end
            } else {
                across.start
            })
        };
        let wider = self.rows.start.max(widened(rows, 2).start)..self.rows.end.min(widened(rows, 2).end);
        let [inner, columns] = [1, 2].map(|by| Vec::from_iter(wider.clone().map(|row| within(row, by))));
        let mut runs = vec![Vec::new()];
        for (row, [before, own]) in (wider.start + 1..).zip(columns.array_windows()) {
            let [north, south] = [row - 1, row].map(|row| self.columns(row).start);
            let part = |run: &Run| {
                let (start, end) = ((south + run.south).max(own.start), (south + run.south + run.length).min(own.end));
                let north = north + run.north + (start - south - run.south);
                (start < end).then(|| Run {
                    north: north - before.start,
                    south: start - own.start,
                    length: end - start,
                })
            };
            runs.push(self.runs_into(row).iter().filter_map(part).collect());
        }
        Self {
            rows: wider,
            switching: self.switching.clone(),
            switching_depth: self.switching_depth,
            directories: Default::default(),
            columns,
            runs,
            inner,
            weakest_links: self.weakest_links.clone(),
            present: self.present.clone(),
        }
    }

    /// Those of a row's columns whose balances are wanted. A [part](Self::part) has more only for their heads.
    #[inline]
    pub fn inner(&self, row: u32) -> Range<usize> {
        self.inner.get(row.wrapping_sub(self.rows.start) as usize).cloned().unwrap_or_else(|| self.columns(row))
    }

    /// Those in one row of the whole grid.
    #[inline]
    pub fn columns(&self, row: u32) -> Range<usize> {
        self.columns.get(row.wrapping_sub(self.rows.start) as usize).cloned().unwrap_or(0..0)
    }

    pub fn runs_into(&self, row: u32) -> &[Run] {
        self.runs.get(row.wrapping_sub(self.rows.start) as usize).map_or(&[], Vec::as_slice)
    }
}

/// The least depth from this one on, through which water passes only between active cells.
fn clean_cut(tile: &Tile, least: usize) -> usize {
    let mut passes = vec![false; tile.columns.len()];
    let is_clean = |&depth: &usize| {
        let (roles, mut is_clean) = (&tile.roles[tile.layer(depth - 1).start..], true);
        let (below, under) = (tile.below.part(tile.layer(depth - 1)), &roles[passes.len()..]);
        for (((passes, &below), &upper), &lower) in passes.iter_mut().zip(&*below).zip(roles).zip(under) {
            *passes = (below > 0.0) | (*passes & (upper == Role::Inactive as u8));
            is_clean &= !*passes | (upper.min(lower) != Role::Inactive as u8);
        }
        is_clean && depth >= least
    };
    (1..tile.layers).find(is_clean).unwrap_or(tile.layers)
}

/// They are rounded to float32, which halves them.
fn weakest_links(tile: &Tile, beside: &Beside) -> Packed {
    let (count, roles, mut listed) = (beside.count(), &*tile.roles, &*tile.boundaries.cell);
    let (mut weakest, mut rooms) = (Vec::with_capacity(listed.len()), <[Vec<f64>; 3]>::default());
    while let Some(layer) = listed.first().map(|&cell| cell as usize / count) {
        let (cells, [a, b, c]) = (tile.layer(layer), &mut rooms);
        let [east, south, below] =
            [(&tile.east, a), (&tile.south, b), (&tile.below, c)].map(|(it, room)| it.read(cells.clone(), room));
        let of_layer;
        (of_layer, listed) = listed.split_at(listed.partition_point(|&cell| (cell as usize) < cells.end));
        weakest.extend(of_layer.iter().map(|&cell| {
            let column = cell as usize - cells.start;
            let of = |other: u32, faces: &[f64]| faces.get(other as usize).copied().unwrap_or(0.0);
            let above = (0..layer).map(|it| it * count + column).rfind(|&it| roles[it] != Role::Inactive as u8);
            let ([north, west, ..], above) = (beside.of(column), above.map_or(0.0, |it| tile.below.at(it)));
            let links = [of(north, south), of(west, east), above, below[column], east[column], south[column]];
            let least = links
                .into_iter()
                .fold(f64::INFINITY, |least, link| lesser(either(link > 0.0, link, f64::INFINITY), least));
            f64::from(least as f32)
        }));
    }
    weakest.into()
}
