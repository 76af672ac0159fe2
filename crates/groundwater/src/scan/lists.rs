//! What only some cells lose.

use std::ops::Range;

use multiversion::multiversion;

use super::{Ahead, Line, Window, cut};
use crate::{
    Tile,
    laws::{self, Boundary, Evapotranspiration, Extent, Loss, Side, Support},
    tile::{FixedFace, Withdrawals},
};

/// A tile's lists, which are quickest to search if each layer's cells are asked for in order.
pub(super) struct Lists<'a> {
    pub tile: &'a Tile,
    pub withdrawals: &'a Withdrawals,
    pub weakest_links: &'a [f32],
    /// The cells of each list, and for each layer where each was last read.
    cells: [&'a [u32]; 6],
    read: Vec<[usize; 6]>,
}

#[derive(Clone, Copy)]
pub(super) enum List {
    Leaks,
    Boundaries,
    Evapotranspiration,
    Supports,
    FixedFaces,
    Withdrawals,
}

impl<'a> Lists<'a> {
    pub fn new(tile: &'a Tile, window: &'a Window, withdrawals: &'a Withdrawals) -> Self {
        let Tile { leaks, boundaries, evapotranspiration, supports, fixed_faces, .. } = tile;
        let cells: [&[u32]; 6] = [
            &leaks.cell,
            &boundaries.cell,
            &evapotranspiration.cell,
            &supports.cell,
            &fixed_faces.cell,
            &withdrawals.cell,
        ];
        Self { tile, withdrawals, weakest_links: &window.weakest_links, cells, read: vec![[0; 6]; tile.layers] }
    }

    /// Where some cells of a layer come in a list.
    #[inline(always)]
    pub fn find(&mut self, list: List, layer: usize, cells: &Range<usize>) -> Range<usize> {
        let (listed, read) = (self.cells[list as usize], &mut self.read[layer][list as usize]);
        if listed.is_empty() {
            return 0..0;
        }
        let start = gallop(listed, *read, cells.start);
        *read = gallop(listed, start, cells.end);
        start..*read
    }

    /// The same, each with its cell's place among those.
    #[inline(always)]
    pub fn placed(
        &mut self,
        list: List,
        layer: usize,
        cells: &Range<usize>,
    ) -> impl Iterator<Item = (usize, usize)> + use<'a> {
        let (found, first) = (self.find(list, layer, cells), cells.start);
        found.clone().zip(&self.cells[list as usize][found]).map(move |(at, &cell)| (at, cell as usize - first))
    }

    /// The same, but that all come as a run, for a loop in lanes, if each of the cells is listed just once.
    #[inline(always)]
    pub fn run_and_rest(
        &mut self,
        list: List,
        layer: usize,
        cells: &Range<usize>,
    ) -> (Range<usize>, impl Iterator<Item = (usize, usize)> + use<'a>) {
        let (listed, first) = (self.cells[list as usize], cells.start);
        let start = self.find(list, layer, &(first..first)).start;
        let mut found = start..start + cells.len();
        let is_run = listed.get(found.clone()).is_some_and(|it| counts_from(first as u32, it))
            && listed.get(found.end).is_none_or(|&next| next as usize >= cells.end);
        if is_run {
            self.read[layer][list as usize] = found.end;
        } else {
            found = self.find(list, layer, cells);
        }
        let (run, rest) = if is_run { (found, 0..0) } else { (0..0, found) };
        (run, rest.clone().zip(&listed[rest]).map(move |(at, &cell)| (at, cell as usize - first)))
    }

    /// Asks for a layer's boundaries two rows on, as if there were one in each of a row's columns.
    pub fn want(&self, layer: usize, columns: usize, ahead: &mut Ahead) {
        let (boundaries, read) = (&self.tile.boundaries, self.read[layer][List::Boundaries as usize]);
        if boundaries.cell.len() > self.tile.columns.len() / 4 {
            let [soon, later] = [1, 2].map(|rows| read + rows * columns..read + (rows + 1) * columns);
            [&boundaries.conductance, &boundaries.stage].into_iter().for_each(|array| ahead.want(array, &soon));
            ahead.want(self.weakest_links, &soon);
            ahead.want(&boundaries.cell, &later);
            ahead.want(&boundaries.floor, &later);
        }
    }

    /// Adds the losses of some cells of a layer.
    pub fn add(&mut self, layer: usize, cells: Range<usize>, Line { heads, losses, ground, .. }: &mut Line) {
        let (tile, table) = (self.tile, self.tile.table(layer));
        let (heads, losses, ground) = (&heads[..], &mut losses[..], &mut ground[..]);
        let conductances = &*tile.leaks.conductance;
        self.placed(List::Leaks, layer, &cells).for_each(|(at, k)| losses[k] += conductances[at] * heads[k]);
        if ground.is_empty() {
            return;
        }

        let (conductance, stage, floor) =
            (&*tile.boundaries.conductance, &*tile.boundaries.stage, &*tile.boundaries.floor);
        let (run, rest) = self.run_and_rest(List::Boundaries, layer, &cells);
        let given = [heads, &conductance[run.clone()], &stage[run.clone()], &floor[run.clone()]];
        add_boundaries(losses, ground, given, &self.weakest_links[run]);
        let mut lose = |k: usize, loss: Loss| (losses[k], ground[k]) = (losses[k] + loss.rate, ground[k] + loss.slope);
        for (at, k) in rest {
            let boundary = Boundary { conductance: conductance[at], stage: stage[at], floor: floor[at] };
            lose(k, boundary.loss(heads[k], self.weakest_links[at].into()));
        }
        let of_ramps = &tile.evapotranspiration;
        let (rate, surface, depth) = (&*of_ramps.rate, &*of_ramps.surface, &*of_ramps.depth);
        for (at, k) in self.placed(List::Evapotranspiration, layer, &cells) {
            lose(k, Evapotranspiration { rate: rate[at], surface: surface[at], depth: depth[at] }.loss(heads[k]));
        }

        // The rest are only in layers with a water table.
        let (Some(table), first) = (table, cells.start.saturating_sub(tile.layer(layer).start)) else { return };
        let (bottom, thickness) = (&table.bottom[first..], &table.thickness[first..]);
        let extent = |k: usize| Extent { bottom: bottom[k], thickness: thickness[k] };
        let (conductance, level) = (&*tile.supports.conductance, &*tile.supports.level);
        for (at, k) in self.placed(List::Supports, layer, &cells) {
            lose(k, Support { conductance: conductance[at], level: level[at] }.loss(extent(k), heads[k]));
        }
        for (at, k) in self.placed(List::FixedFaces, layer, &cells) {
            lose(k, to_fixed_head(tile, at, Side::new(extent(k), heads[k])));
        }
        let rate = &*self.withdrawals.rate;
        self.placed(List::Withdrawals, layer, &cells)
            .for_each(|(at, k)| lose(k, laws::well(rate[at], extent(k), heads[k])));
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn counts_from(first: u32, listed: &[u32]) -> bool {
    listed.iter().enumerate().fold(0, |any, (k, cell)| any | (cell ^ first.wrapping_add(k as u32))) == 0
}

#[multiversion(targets("x86_64+avx2"))]
fn add_boundaries(losses: &mut [f64], ground: &mut [f64], given: [&[f64]; 4], weakest_links: &[f32]) {
    let n = weakest_links.len();
    let (losses, ground, [heads, conductance, stage, floor]) = (&mut losses[..n], &mut ground[..n], cut(given, n));
    for k in 0..n {
        let boundary = Boundary { conductance: conductance[k], stage: stage[k], floor: floor[k] };
        let loss = boundary.loss(heads[k], weakest_links[k].into());
        (losses[k], ground[k]) = (losses[k] + loss.rate, ground[k] + loss.slope);
    }
}

/// The place of the first in a list that is not under a cell. It takes the longer the further that is from a guess.
#[inline(always)]
fn gallop(listed: &[u32], guess: usize, cell: usize) -> usize {
    let is_under = |other: &u32| (*other as usize) < cell;
    let (mut low, mut high, mut stride) = (guess, guess, 1);
    while listed.get(high).is_some_and(is_under) {
        (low, high, stride) = (high + 1, (high + stride).min(listed.len()), 2 * stride);
    }
    while low > 0 && !is_under(&listed[low - 1]) {
        (high, low, stride) = (low - 1, low.saturating_sub(stride), 2 * stride);
    }
    low + listed[low..high].partition_point(is_under)
}

/// What a cell loses through one of the tile's fixed faces.
pub(super) fn to_fixed_head(tile: &Tile, at: usize, own: Side) -> Loss {
    let FixedFace { head, bottom, thickness, conductance, near, far, wall, .. } = tile.fixed_faces.get(at);
    let sides = [own, Side::new(Extent { bottom, thickness }, head)];
    (if tile.is_upstream { laws::upstream(conductance, sides) } else { laws::standard([near, far], wall, sides) })
        .into()
}
