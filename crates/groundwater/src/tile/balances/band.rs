//! Deals a tile's own cells into batches, from one band of rows at a time, which stays in the cache for all its layers.

use std::ops::Range;

use multiversion::multiversion;

use super::{BATCH, Batched, batched::PIECE};
use crate::{
    Packed,
    tile::{Role, Tile, runs::Run},
};

/// A band has at least so many of each, unless it is the last.
const LEAST_ROWS: u32 = 4;
const LEAST_COLUMNS: usize = 4096;
const INACTIVE: u8 = Role::Inactive as u8;
/// The place of a cell that is in no batch.
const NOWHERE: u8 = BATCH as u8;

/// Where to read, from each cell. Where it has no neighbour it reads 0 to the north and south, and some other column to the west and east.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    North,
    West,
    East,
    South,
    Here,
}

/// One layer of some rows of columns, and of one more row on each side.
pub(super) struct Band<'a> {
    pub tile: &'a Tile,
    pub layer: usize,
    pub rows: Range<u32>,
    pub columns: Range<usize>,
    /// About those of its inner rows.
    pub own_points: Range<usize>,
    pub roles: Sheet<u8>,
    /// The point of each column's highest active cell that is not above the layer.
    pub points: Sheet<u32>,
    /// 1 for an own cell of the layer.
    are_wanted: Sheet<u8>,
    /// Each cell's place in its batch.
    places: Sheet<u8>,
    pieces: Vec<Piece>,
    /// For each batch, where its pieces end.
    ends: Vec<usize>,
}

/// A value for each column of a band. A piece of zeros comes before them, and a piece of anything after.
#[derive(Default)]
pub(super) struct Sheet<T>(Vec<T>);

/// Some cells side by side.
struct Piece {
    place: u8,
    length: u8,
    /// In a sheet, for each [`Side`].
    starts: [u32; 5],
}

/// The cells of one batch.
pub(super) struct Selection<'a> {
    pub len: usize,
    /// From the first to the last, in the tile. Any other between them is inactive, or is not the block's own.
    pub cells: Range<usize>,
    /// The place in the batch of each of that range, or [`BATCH`].
    pub places: &'a [u8],
    pieces: &'a [Piece],
}

impl<'a> Band<'a> {
    /// Visits each layer of each band in turn, but for those that have none of the block's first so many points.
    pub fn for_each(tile: &'a Tile, own_points: usize, mut visit: impl FnMut(&Self)) {
        assert!(tile.points.is_none() && !tile.is_negated);
        let (rows, starts) = (tile.columns.rows(), &*tile.columns.starts);
        let start_of = |row: u32| starts[(row.clamp(rows.start, rows.end) - rows.start) as usize] as usize;
        let (roles, points, are_wanted, places, pieces, ends) = Default::default();
        let mut band = Self {
            tile,
            layer: 0,
            rows: 0..0,
            columns: 0..0,
            own_points: 0..0,
            roles,
            points,
            are_wanted,
            places,
            pieces,
            ends,
        };
        let (mut first, mut runs) = (rows.start, Vec::new());
        while first < rows.end {
            let is_enough = |&end: &u32| start_of(end) - start_of(first) >= LEAST_COLUMNS;
            let end = (first.saturating_add(LEAST_ROWS)..rows.end).find(is_enough).unwrap_or(rows.end);
            runs.clear();
            runs.extend(tile.columns.runs(first..end));
            band.rows = first..end;
            band.columns = start_of(first.saturating_sub(1))..start_of(end.saturating_add(1));
            band.points.copy(&tile.columns.first_points[band.columns.clone()]);
            let inner = &tile.columns.first_points[start_of(first)..start_of(end)];
            let mut own = inner.iter().map(|&point| point as usize).filter(|&point| point < own_points);
            band.own_points = own.next().unwrap_or(0)..own.next_back().unwrap_or(0);
            for layer in 0..tile.layers {
                band.enter(layer, own_points as u32);
                band.deal(&runs);
                if !band.pieces.is_empty() {
                    visit(&band);
                }
            }
            first = end;
        }
    }

    /// Its cells in the tile.
    pub fn cells(&self) -> Range<usize> {
        let first = self.tile.layer(self.layer).start;
        first + self.columns.start..first + self.columns.end
    }

    pub fn batches(&self) -> usize {
        self.ends.len()
    }

    pub fn selections(&self) -> impl Iterator<Item = Selection<'_>> {
        let (starts, first_cell) = ([&0].into_iter().chain(&self.ends), self.cells().start);
        starts.zip(&self.ends).map(move |(&start, &end)| {
            let (pieces, last) = (&self.pieces[start..end], &self.pieces[end - 1]);
            let [first, end] = [&pieces[0], last].map(|piece| piece.starts[Side::Here as usize] as usize - PIECE);
            let end = end + usize::from(last.length);
            let (len, cells) = (usize::from(last.place + last.length), first_cell + first..first_cell + end);
            Selection { len, cells, places: &self.places.values()[first..end], pieces }
        })
    }

    fn enter(&mut self, layer: usize, own_points: u32) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
        fn descend(points: &mut [u32], are_wanted: &mut [u8], above: &[u8], roles: &[u8], own_points: u32) {
            for (((point, is_wanted), &above), &role) in points.iter_mut().zip(are_wanted).zip(above).zip(roles) {
                *point += u32::from(above != INACTIVE);
                *is_wanted = u8::from((role != INACTIVE) & (*point < own_points));
            }
        }
        self.layer = layer;
        let (count, roles) = (self.columns.len(), &self.tile.roles[self.cells()]);
        if layer == 0 {
            self.roles.room(count).fill(INACTIVE);
        }
        descend(self.points.room(count), self.are_wanted.room(count), self.roles.values(), roles, own_points);
        self.roles.copy(roles);
        self.places.room(count).fill(NOWHERE);
    }

    /// It looks at a piece's bytes as one number.
    fn deal(&mut self, runs: &[Run]) {
        const ONES: u128 = u128::MAX / 0xff;
        const STEPS: u128 = u128::from_le_bytes([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]);
        self.pieces.clear();
        self.ends.clear();
        let wanted = |at: usize| u128::from_le_bytes(*self.are_wanted.0[at..].first_chunk().expect("it is padded"));
        let (in_sheet, mut place) = (|column: usize| column - self.columns.start + PIECE, 0);
        for run in runs {
            let (first, end) = (in_sheet(run.columns.start), in_sheet(run.columns.end));
            let mut at = first;
            while at < end {
                let skipped = wanted(at).trailing_zeros() as usize / 8;
                at += skipped;
                if skipped == PIECE || at >= end {
                    continue;
                }
                let length = ((wanted(at) ^ ONES).trailing_zeros() as usize / 8).min(end - at).min(BATCH - place);
                let [north, south] = [run.north, run.south].map(|it| it.map_or(0, |it| in_sheet(it) + at - first));
                let starts = [north, at - 1, at + 1, south, at].map(|it| it as u32);
                self.pieces.push(Piece { place: place as u8, length: length as u8, starts });
                let taken = u128::MAX >> (8 * (PIECE - length));
                let places = (STEPS + ONES * place as u128) & taken | (ONES * u128::from(NOWHERE)) & !taken;
                self.places.0[at..][..PIECE].copy_from_slice(&places.to_le_bytes());
                (at, place) = (at + length, (place + length) % BATCH);
                if place == 0 {
                    self.ends.push(self.pieces.len());
                }
            }
        }
        if place > 0 {
            self.ends.push(self.pieces.len());
        }
    }
}

impl<T: Copy + Default> Sheet<T> {
    /// For so many columns. Those that it had keep their values.
    pub fn room(&mut self, count: usize) -> &mut [T] {
        self.0.resize(count + 2 * PIECE, T::default());
        &mut self.0[PIECE..PIECE + count]
    }

    pub fn values(&self) -> &[T] {
        &self.0[PIECE..self.0.len() - PIECE]
    }

    pub fn copy(&mut self, values: &[T]) {
        self.room(values.len()).copy_from_slice(values);
    }
}

impl Sheet<f64> {
    pub fn unpack(&mut self, values: &Packed, range: Range<usize>) {
        values.copy_to(range.start, self.room(range.len()));
    }
}

impl Selection<'_> {
    /// Each cell's value, or on one side its neighbour's.
    #[inline(always)]
    pub fn copy<T: Copy>(&self, sheet: &Sheet<T>, side: Side, to: &mut Batched<T>) {
        let sheet = &sheet.0[..];
        for piece in self.pieces {
            let (start, place) = (piece.starts[side as usize] as usize, usize::from(piece.place) % BATCH);
            to.0[place..place + PIECE].copy_from_slice(&sheet[start..start + PIECE]);
        }
    }
}
