//! What only some cells lose.

use std::ops::Range;

use multiversion::multiversion;

use super::{Ahead, Line, Window, cut, directory::gallop};
use crate::{
    Packed, Tile,
    laws::{self, Boundary, Evapotranspiration, Extent, Loss, Side, Support},
    tile::{FixedFace, Withdrawals},
};

/// So many records are taken at once.
const BATCH: usize = 128;
/// A row with fewer records in a list does not ask for the next ones.
const LEAST_FETCHED: usize = 32;

/// A tile's lists, which are quickest to search if each layer's cells are asked for in order.
pub(super) struct Lists<'a> {
    pub tile: &'a Tile,
    pub withdrawals: &'a Withdrawals,
    pub weakest_links: &'a Packed,
    /// For a row of each of a list's fields.
    pub rooms: [Vec<f64>; 4],
    /// The cells of each list, and for each layer where each was last read.
    cells: [&'a [u32]; 6],
    read: Vec<[Range<usize>; 6]>,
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
        let (rooms, read) = (Default::default(), vec![Default::default(); tile.layers]);
        Self { tile, withdrawals, weakest_links: &window.weakest_links, rooms, cells, read }
    }

    /// Where some cells of a layer come in a list.
    #[inline(always)]
    pub fn find(&mut self, list: List, layer: usize, cells: &Range<usize>) -> Range<usize> {
        let (listed, read) = (self.cells[list as usize], &mut self.read[layer][list as usize]);
        if listed.is_empty() {
            return 0..0;
        }
        let start = gallop(listed, read.end, cells.start);
        *read = start..gallop(listed, start, cells.end);
        read.clone()
    }

    /// The same of one cell, which has few records.
    #[inline(always)]
    pub fn find_one(&mut self, list: List, layer: usize, cell: usize) -> Range<usize> {
        let (listed, read) = (self.cells[list as usize], &mut self.read[layer][list as usize]);
        if listed.last().is_none_or(|&last| (last as usize) < cell) {
            return 0..0;
        }
        let start = gallop(listed, read.end, cell);
        *read = start..start + listed[start..].iter().take_while(|&&other| other as usize == cell).count();
        read.clone()
    }

    /// Each record of some cells, with its cell's place among those.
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

    /// Some fields of the records of those cells, after each record's cell.
    #[inline(always)]
    pub fn fields<'b, const N: usize>(
        &'b mut self,
        list: List,
        layer: usize,
        cells: &Range<usize>,
        fields: [&'b Packed; N],
    ) -> (Listed<'b>, [&'b [f64]; N]) {
        let (found, mut rooms) = (self.find(list, layer, cells), self.rooms.iter_mut());
        let listed = Listed { cells: &self.cells[list as usize][found.clone()], first: cells.start as u32 };
        (listed, fields.map(|field| field.read(found.clone(), rooms.next().expect("no list has more fields"))))
    }

    /// Asks for what a layer's long lists have for the next row, as if that had as many records as the last.
    pub fn want(&self, layer: usize, ahead: &mut Ahead) {
        let Tile { boundaries, evapotranspiration: ramps, supports, .. } = self.tile;
        let lists: [(_, &[_]); 3] = [
            (List::Boundaries, &[&boundaries.conductance, &boundaries.stage, &boundaries.floor, self.weakest_links]),
            (List::Evapotranspiration, &[&ramps.rate, &ramps.surface, &ramps.depth]),
            (List::Supports, &[&supports.conductance, &supports.level]),
        ];
        for (list, fields) in lists {
            let Range { start, end } = self.read[layer][list as usize];
            let [soon, later] = [1, 2].map(|rows| end + rows * (end - start)..end + (rows + 1) * (end - start));
            if soon.len() >= LEAST_FETCHED {
                fields.iter().for_each(|field| ahead.want_packed(field, &soon));
                ahead.want(self.cells[list as usize], &later);
            }
        }
    }

    /// Adds the losses of some cells of a layer.
    pub fn add(&mut self, layer: usize, cells: Range<usize>, line: &mut Line) {
        let (Tile { leaks, boundaries, evapotranspiration: ramps, supports, .. }, tile) = (self.tile, self.tile);
        let Line { heads, losses, ground, bottom, thickness, .. } = line;
        let (listed, [conductances]) = self.fields(List::Leaks, layer, &cells, [&leaks.conductance]);
        listed.places().zip(conductances).for_each(|(k, conductance)| losses[k] += conductance * heads[k]);
        if ground.is_empty() {
            return;
        }

        let fields = [&boundaries.conductance, &boundaries.stage, &boundaries.floor, self.weakest_links];
        let records = self.fields(List::Boundaries, layer, &cells, fields);
        lose(losses, ground, [heads], records, |[head], [conductance, stage, floor, weakest_link]| {
            Boundary { conductance, stage, floor }.loss(head, weakest_link)
        });
        let records = self.fields(List::Evapotranspiration, layer, &cells, [&ramps.rate, &ramps.surface, &ramps.depth]);
        lose(losses, ground, [heads], records, |[head], [rate, surface, depth]| {
            Evapotranspiration { rate, surface, depth }.loss(head)
        });

        // The rest are only in layers with a water table.
        let records = self.fields(List::Supports, layer, &cells, [&supports.conductance, &supports.level]);
        lose(losses, ground, [heads, bottom, thickness], records, |[head, bottom, thickness], [conductance, level]| {
            Support { conductance, level }.loss(Extent { bottom, thickness }, head)
        });
        let extent = |k: usize| Extent { bottom: bottom[k], thickness: thickness[k] };
        let mut lose = |k: usize, loss: Loss| (losses[k], ground[k]) = (losses[k] + loss.rate, ground[k] + loss.slope);
        for (at, k) in self.placed(List::FixedFaces, layer, &cells) {
            lose(k, to_fixed_head(tile, at, Side::new(extent(k), heads[k])));
        }
        for (at, k) in self.placed(List::Withdrawals, layer, &cells) {
            lose(k, laws::well(self.withdrawals.rate.at(at), extent(k), heads[k]));
        }
    }
}

/// The cells of some records, which lie in a line that begins with the `first`.
#[derive(Clone, Copy)]
pub(super) struct Listed<'a> {
    cells: &'a [u32],
    first: u32,
}

impl Listed<'_> {
    #[inline(always)]
    pub fn places(self) -> impl Iterator<Item = usize> {
        self.cells.iter().map(move |&cell| (cell - self.first) as usize)
    }

    /// Their places, if they follow each other, so that a loop can take them in lanes as they lie.
    #[inline(always)]
    pub fn run(self) -> Option<Range<usize>> {
        let (&first, &last) = self.cells.first().zip(self.cells.last())?;
        let start = (first - self.first) as usize;
        ((last - first) as usize + 1 == self.cells.len() && counts_from(first, self.cells))
            .then(|| start..start + self.cells.len())
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn counts_from(first: u32, listed: &[u32]) -> bool {
    listed.iter().enumerate().fold(0, |any, (k, cell)| any | (cell ^ first.wrapping_add(k as u32))) == 0
}

/// Adds what some records take from their cells, by a `law` of each cell's numbers in the line and the record's own.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn lose<const M: usize, const N: usize, Law: Fn([f64; M], [f64; N]) -> Loss>(
    losses: &mut [f64],
    ground: &mut [f64],
    line: [&[f64]; M],
    records: (Listed<'_>, [&[f64]; N]),
    law: Law,
) {
    let (listed, fields) = records;
    if listed.cells.is_empty() {
        return;
    }
    if let Some(run) = listed.run() {
        let (n, line) = (run.len(), line.map(|it| &it[run.start..]));
        let (losses, ground, line, fields) =
            (&mut losses[run.start..][..n], &mut ground[run.start..][..n], cut(line, n), cut(fields, n));
        for k in 0..n {
            let loss = law(across(&line, k), across(&fields, k));
            (losses[k], ground[k]) = (losses[k] + loss.rate, ground[k] + loss.slope);
        }
        return;
    }
    // The laws choose between values, which in scalars would be branches that nothing foretells. So the cells are gathered into lanes.
    let (ground, line) = (&mut ground[..losses.len()], cut(line, losses.len()));
    let (mut gathered, mut rates, mut slopes) = ([[0.0; BATCH]; M], [0.0; BATCH], [0.0; BATCH]);
    for (number, cells) in listed.cells.chunks(BATCH).enumerate() {
        let (n, listed) = (cells.len().min(BATCH), Listed { cells, ..listed });
        for (at, k) in (0..n).zip(listed.places()) {
            (0..M).for_each(|which| gathered[which][at] = line[which][k]);
        }
        let (own, fields) =
            (cut(gathered.each_ref().map(|it| &it[..]), n), cut(fields.map(|it| &it[number * BATCH..]), n));
        for at in 0..n {
            let loss = law(across(&own, at), across(&fields, at));
            (rates[at], slopes[at]) = (loss.rate, loss.slope);
        }
        for (at, k) in (0..n).zip(listed.places()) {
            (losses[k], ground[k]) = (losses[k] + rates[at], ground[k] + slopes[at]);
        }
    }
}

#[inline(always)]
fn across<const N: usize>(arrays: &[&[f64]; N], at: usize) -> [f64; N] {
    let mut numbers = [0.0; N];
    for which in 0..N {
        numbers[which] = arrays[which][at];
    }
    numbers
}

/// What a cell loses through one of the tile's fixed faces.
pub(super) fn to_fixed_head(tile: &Tile, at: usize, own: Side) -> Loss {
    let FixedFace { head, bottom, thickness, conductance, near, far, wall, .. } = tile.fixed_faces.get(at);
    let sides = [own, Side::new(Extent { bottom, thickness }, head)];
    (if tile.is_upstream { laws::upstream(conductance, sides) } else { laws::standard([near, far], wall, sides) })
        .into()
}
