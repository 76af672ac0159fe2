//! Work on a few of the weights, for what changes between cycles.

use std::ops::Range;

use super::{AHEAD, Transfer, WHOLE, shares};
use crate::grid::{
    network::{Column, Sparse, fetch},
    vectorised, written_out,
};

/// Some squares and some listed weights, of the overlap and of the tile.
#[derive(Default)]
pub(crate) struct Selection([[Vec<u32>; 2]; 2]);

/// Some coarse columns, and all that leads to them.
pub(crate) struct Reach {
    pub columns: Vec<usize>,
    /// Where each coarse column is among those, counting from 1. It is 0 for the others, and for the void.
    pub numbers: Vec<u32>,
    pub selection: Selection,
}

impl<const N: usize> Transfer<N> {
    /// What has a fine column, or else a coarse one, whose number is not 0. The void has a number too.
    pub fn select(&self, numbers: &[u32], is_fine: bool) -> Selection {
        let mut selection = Selection::default();
        for (side, [of_squares, of_listed]) in selection.0.iter_mut().enumerate() {
            let parts = || (side..2 * self.bands()).step_by(2).map(|part| self.spans(part..part + 1));
            *of_squares = sifted(parts().map(|[squares, _]| squares), |k| {
                let columns = if is_fine { &self.squares[k].fine } else { &self.squares[k].coarse };
                fetch(&self.squares, k + AHEAD);
                columns.iter().fold(0, |any, &i| any | numbers[i as usize]) != 0
            });
            *of_listed = sifted(parts().map(|[_, listed]| listed), |k| {
                numbers[if is_fine { self.listed[k].fine } else { self.listed[k].coarse } as usize] != 0
            });
        }
        selection
    }

    /// The parents of the fine columns whose numbers are not 0.
    pub fn reach(&self, of_fine: &[u32]) -> Reach {
        let mut numbers = vec![0; self.coarse + 1];
        for [squares, listed] in self.select(of_fine, true).0 {
            for &k in &squares {
                self.squares[k as usize].coarse.iter().for_each(|&i| numbers[i as usize] = 1);
            }
            listed.iter().for_each(|&k| numbers[self.listed[k as usize].coarse as usize] = 1);
        }
        numbers[self.coarse] = 0;
        let columns = Vec::from_iter(
            sifted(std::iter::once(0..self.coarse), |i| numbers[i] != 0).into_iter().map(|i| i as usize),
        );
        (1..).zip(&columns).for_each(|(number, &i)| numbers[i] = number);
        Reach { selection: self.select(&numbers, false), columns, numbers }
    }

    /// The fine columns, in the order in which [`restrict_some`](Self::restrict_some) asks for them.
    pub fn columns_of<'a>(&'a self, selection: &'a Selection) -> impl Iterator<Item = u32> {
        selection.0.iter().flat_map(|[squares, listed]| {
            let of_squares = squares.iter().flat_map(|&k| self.squares[k as usize].fine);
            of_squares.chain(listed.iter().map(|&k| self.listed[k as usize].fine))
        })
    }

    /// Hands over what a selection gives to coarse columns, with 1 if that comes from the tile and 0 if from the overlap. Either
    /// level's void may come too.
    #[inline(always)]
    pub fn restrict_some(
        &self,
        selection: &Selection,
        mut fine: impl FnMut(usize) -> Column<N>,
        mut give: impl FnMut(usize, usize, Column<N>),
    ) {
        for (part, [squares, listed]) in std::hint::black_box(&selection.0[..]).iter().enumerate() {
            for (at, &k) in squares.iter().enumerate() {
                let (square, ahead) = (&self.squares[k as usize], *squares.get(at + 16).unwrap_or(&k) as usize);
                fetch(&self.squares, ahead);
                fetch(&self.weights, ahead);
                let [a, b, c, d] = square.fine.map(|i| i as usize);
                let shares = shares(square, &self.weights[k as usize], [fine(a), fine(b), fine(c), fine(d)]);
                written_out!([0, 1, 2, 3], |k| give(square.coarse[k] as usize, part, shares[k]));
            }
            for entry in listed.iter().map(|&k| &self.listed[k as usize]) {
                give(entry.coarse as usize, part, entry.weight() * fine(entry.fine as usize));
            }
        }
    }

    /// What each root lacks of a whole, unless it is 0. It must be asked for before any is scaled.
    pub fn shortfalls(&self) -> Sparse<N> {
        shortfalls(self)
    }

    /// Multiplies the first weights of some fine columns. `numbers` say where their `scales` are, counting from 1.
    pub fn scale(&mut self, selection: &Selection, shortfalls: &Sparse<N>, numbers: &[u32], scales: &[Column<N>]) {
        scale(self, selection, shortfalls, numbers, scales);
    }
}

/// The numbers in some spans that pass a test. It has no branch, since the fronts of switches follow no pattern.
#[inline(always)]
fn sifted(spans: impl Iterator<Item = Range<usize>> + Clone, test: impl Fn(usize) -> bool) -> Vec<u32> {
    let (mut passed, mut count) = (vec![0; spans.clone().map(|span| span.len()).sum()], 0);
    for span in spans {
        for k in span {
            passed[count] = k as u32;
            count += usize::from(test(k));
        }
    }
    passed.truncate(count);
    passed.shrink_to_fit();
    passed
}

#[inline(always)]
fn shortfall<const N: usize>(pair: Column<N>) -> Column<N> {
    let [_, root] = pair.unpaired();
    (Column([WHOLE; N]) - root) * Column::ZERO.less_than(root)
}

/// A root that is not 0 never becomes so. A tiny one is rounded up, so that the parents are given too much ground and not too little.
#[inline(always)]
fn scaled<const N: usize>(pair: Column<N>, shortfall: Column<N>, scale: Column<N>) -> Column<N> {
    let ([fraction, old], root) = (pair.unpaired(), (Column([WHOLE; N]) - shortfall) * scale.sqrt());
    let root = (root + (Column([0.5; N]) - root * 0.03).max(Column::ZERO)).rounded().max(Column::ONE);
    fraction.paired(root * Column::ZERO.less_than(old))
}

vectorised! {
    fn shortfalls<const N: usize>(p: &Transfer<N>) -> Sparse<N> {
        let mut shortfalls = Sparse::zero(p.fine);
        for (square, pairs) in p.squares.iter().zip(&p.weights) {
            written_out!([1, 2, 3], |k| shortfalls.set(square.fine[k] as usize, shortfall(pairs[k - 1])));
        }
        for entries in p.listed.chunk_by(|a, b| a.fine == b.fine) {
            shortfalls.set(entries[0].fine as usize, shortfall(entries[0].pair));
        }
        shortfalls.shrink_to_fit();
        shortfalls
    }

    fn scale<const N: usize>(p: &mut Transfer<N>, selection: &Selection, shortfalls: &Sparse<N>, numbers: &[u32], scales: &[Column<N>]) {
        for [squares, listed] in std::hint::black_box(&selection.0[..]) {
            for (at, &k) in squares.iter().enumerate() {
                fetch(&p.weights, *squares.get(at + 24).unwrap_or(&k) as usize);
                for (&i, pair) in p.squares[k as usize].fine[1..].iter().zip(&mut p.weights[k as usize]) {
                    if let Some(at) = numbers[i as usize].checked_sub(1) {
                        *pair = scaled(*pair, shortfalls.get(i as usize), scales[at as usize]);
                    }
                }
            }
            for &k in listed {
                let entry = &mut p.listed[k as usize];
                if let Some(at) = numbers[entry.fine as usize].checked_sub(1) {
                    entry.pair = scaled(entry.pair, shortfalls.get(entry.fine as usize), scales[at as usize]);
                }
            }
        }
    }
}
