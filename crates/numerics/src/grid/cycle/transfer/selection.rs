//! Work on some of the weights, for what changes between cycles.

use std::ops::Range;

use super::{Listed, Strip, Transfer, WHOLE, restrict};
use crate::grid::{
    network::{Column, Exceptions, Marks, along},
    vectorised,
};

/// Some pieces of strips and some listed weights, of the overlap or of the tile.
#[derive(Default)]
pub(crate) struct Selection {
    strips: Vec<Strip>,
    listed: Vec<u32>,
}

impl Strip {
    /// Its pieces that have a marked column, or else a marked corner, and a few squares more.
    #[inline(always)]
    fn pieces<'a>(
        &'a self,
        marks: &Marks,
        is_fine: bool,
        room: &'a mut Vec<u8>,
    ) -> impl Iterator<Item = Self> + use<'a> {
        let (count, marks) = (self.length as usize, &marks.0[..]);
        room.clear();
        if is_fine {
            let [a, b, c, d] = self.fine.map(|i| &marks[i as usize..][..count]);
            room.extend((0..count).map(|k| a[k] | b[k] | c[k] | d[k]));
        } else {
            let colour = |k: usize, count: usize| [0, 1].map(|edge| &marks[self.corner(edge, k)..][..count]);
            let ([a, b], [c, d], [e, f]) = (colour(0, count / 2), colour(1, count / 2), colour(2, count / 2));
            room.resize(count, 0);
            for (k, two) in room.as_chunks_mut().0.iter_mut().enumerate() {
                *two = [a[k] | b[k] | c[k] | d[k], c[k] | d[k] | e[k] | f[k]];
            }
            room[count - 1] =
                [0, 1].iter().flat_map(|&edge| self.corners(edge, count - 1)).fold(0, |any, i| any | marks[i]);
        }
        Marks::roughly(room).map(|squares| self.part(squares))
    }
}

impl<const N: usize> Transfer<N> {
    /// What has a fine column that is marked, or else a coarse one: in the overlap, and in the tile.
    pub fn select(&self, marks: &Marks, is_fine: bool) -> [Selection; 2] {
        let (mut selections, mut room) = (<[Selection; 2]>::default(), Vec::new());
        for part in 0..2 * self.bands() {
            let (selection, [strips, listed]) = (&mut selections[part % 2], self.spans(part..part + 1));
            self.strips[strips]
                .iter()
                .for_each(|strip| selection.strips.extend(strip.pieces(marks, is_fine, &mut room)));
            // With no branch, since the fronts of switches follow no pattern.
            let mut count = selection.listed.len();
            selection.listed.resize(count + listed.len(), 0);
            for (k, entry) in listed.clone().zip(&self.listed[listed]) {
                selection.listed[count] = k as u32;
                count += usize::from(marks.0[if is_fine { entry.fine } else { entry.coarse } as usize]);
            }
            selection.listed.truncate(count);
        }
        selections
    }

    /// The fine columns, in the order in which [`restrict_some`](Self::restrict_some) asks for them.
    pub fn columns_of<'a>(&'a self, selection: &'a Selection) -> impl Iterator<Item = u32> {
        let of_strips = selection.strips.iter().flat_map(|strip| strip.fine.map(|i| i..i + strip.length)).flatten();
        of_strips
            .filter(|&i| i as usize != self.fine)
            .chain(selection.listed.iter().map(|&k| self.listed[k as usize].fine))
    }

    /// Adds what a selection gives to `Pᵀ` of a vector. `read` sets some of that vector's columns, given the first of them.
    #[inline(always)]
    pub fn restrict_some(
        &self,
        selection: &Selection,
        mut read: impl FnMut(usize, &mut [Column<N>]),
        coarse: &mut [Column<N>],
    ) {
        let mut room = Vec::new();
        for strip in &selection.strips {
            room.resize(room.len().max(4 * strip.length as usize), Column::ZERO);
            for (&first, room) in
                std::hint::black_box(&strip.fine[..]).iter().zip(room.chunks_mut(strip.length as usize))
            {
                if first as usize == self.fine { room[0] = Column::ZERO } else { read(first as usize, room) }
            }
            restrict(self, &[Strip { fine: [0, 1, 2, 3].map(|k| k * strip.length), ..*strip }], &[], &room, 0, coarse);
        }
        for entry in selection.listed.iter().map(|&k| &self.listed[k as usize]) {
            let mut fine = [Column::ZERO];
            read(entry.fine as usize, &mut fine);
            coarse[entry.coarse as usize] += entry.weight() * fine[0];
        }
    }

    /// The sum of each column's weights, where that is neither 0 nor 1. It must be asked for before any is scaled.
    pub fn sums(&self) -> Exceptions<N> {
        sums(self)
    }

    /// Sets the sums of the marked columns' weights in a coarse band, and of some others', and marks their parents. The `sums` are for
    /// all its fine `columns`. Those that `stay` on the coarser level keep their weight of 1.
    pub fn set_sums(
        &mut self,
        band: usize,
        (columns, sums): (Range<usize>, &[Column<N>]),
        stay: &[bool],
        marks: &Marks,
        parents: &mut Marks,
    ) {
        set_sums(self, band, (columns.start, &sums[..columns.len()]), stay, marks, parents);
    }
}

/// A root that is not 0 never becomes so. A tiny one is rounded up, so that the parents are given too much ground and not too little.
#[inline(always)]
fn with_sum<const N: usize, const W: usize>(pair: Column<N, W>, sum: Column<N, W>) -> Column<N, W> {
    let ([fraction, old], root) = (pair.unpaired(), sum.sqrt() * WHOLE);
    let root = (root + (Column::all(0.5) - root * 0.03).max(Column::ZERO)).rounded().max(Column::ONE);
    fraction.paired(root * Column::ZERO.less_than(old))
}

/// Whether any root is neither 0 nor whole.
#[inline(always)]
fn falls_short<const N: usize, const W: usize>(pair: Column<N, W>) -> bool {
    let [_, root] = pair.unpaired();
    Column::ZERO.falls_below(root * (Column::all(WHOLE) - root))
}

vectorised! {
    across:
    fn sums<const N: usize>(p: &Transfer<N>) -> Exceptions<N> {
        let mut sums = Vec::new();
        for (strip, k) in p.strips.iter().flat_map(|strip| (0..3).map(move |k| (strip, k))) {
            let (pairs, mut has_any) = (&p.weights[k][strip.squares()], false);
            along!(pairs.len(), |at| has_any |= falls_short(at.get(pairs)));
            for (i, &pair) in (strip.fine[k + 1]..).zip(if has_any { pairs } else { &[] }) {
                sums.extend(falls_short(pair).then_some((i, pair)));
            }
        }
        for &Listed { fine, pair, .. } in p.listed.chunk_by(|a, b| a.fine == b.fine).map(|entries| &entries[0]) {
            sums.extend(falls_short(pair).then_some((fine, pair)));
        }
        for (_, pair) in &mut sums {
            let root = pair.unpaired()[1] * WHOLE.recip();
            *pair = root * root;
        }
        sums.sort_by_key(|it| it.0);
        sums.shrink_to_fit();
        Exceptions(sums)
    }

    fn set_sums<const N: usize>(p: &mut Transfer<N>, band: usize, sums: (usize, &[Column<N>]), stay: &[bool], marks: &Marks, parents: &mut Marks) {
        let ([strips, listed], (first, sums), mut room) = (p.spans(2 * band..2 * band + 2), sums, Vec::new());
        for strip in &p.strips[strips] {
            for piece in strip.pieces(marks, true, &mut room) {
                let count = piece.length as usize;
                for (&i, pairs) in piece.fine[1..].iter().zip(&mut p.weights).filter(|it| *it.0 as usize != p.fine) {
                    let (pairs, sums) = (&mut pairs[piece.squares()], &sums[i as usize - first..][..count]);
                    along!(count, |at| at.set(pairs, with_sum(at.get(pairs), at.get(sums))));
                }
                for [early, late] in piece.coarse {
                    parents.0[early as usize..][..count / 2 + 1].fill(1);
                    parents.0[late as usize..][..count.div_ceil(2)].fill(1);
                }
            }
        }
        for entry in p.listed[listed].iter_mut().filter(|entry| marks.0[entry.fine as usize] != 0) {
            if !stay[entry.fine as usize] {
                entry.pair = with_sum(entry.pair, sums[entry.fine as usize - first]);
            }
            parents.0[entry.coarse as usize] = 1;
        }
        parents.0[p.coarse] = 0;
    }
}
