//! Moving between a level and the next coarser one, square by square.
//!
//! A *square* is a corner of the coarser level, the sides to its east and its south, and the middle between those. Nearly all
//! weights lead from a square's columns to the four corners round it, so one loop with no branch does a whole band. The weights of
//! a column that is extra, or follows one that is, are listed.
//!
//! A weight is a *fraction* times the sum of its cell's weights. Fractions are whole numbers that add up to [`WHOLE`], so their
//! rounding makes no leak, and the first need not be kept. The sum may be tiny, so it is kept as its *root*, in the same units.

mod filling;
mod selection;

use std::ops::Range;

pub(crate) use selection::{Reach, Selection};

use crate::grid::{
    network::{Column, Layers, fetch},
    vectorised, written_out,
};

const WHOLE: f32 = 32768.0;
/// About how many squares a band has.
const AHEAD: usize = 64;

/// A column that is missing or listed, or that nothing follows, is its level's void.
#[derive(Clone, Copy)]
struct Square {
    /// Both go row by row.
    fine: [u32; 4],
    coarse: [u32; 4],
    /// The corner's cells.
    present: Layers,
}

/// [Pairs](Column::paired). Each side and the middle has one of its last fraction and its root. Then come the middle's other two.
type Weights<const N: usize> = [Column<N>; 4];

#[derive(Clone, Copy)]
struct Listed<const N: usize> {
    fine: u32,
    coarse: u32,
    /// The fraction and the root.
    pair: Column<N>,
}

#[derive(Default)]
pub(crate) struct Transfer<const N: usize> {
    squares: Vec<Square>,
    weights: Vec<Weights<N>>,
    listed: Vec<Listed<N>>,
    /// Each coarse band is in two *parts*: the overlap, and then the tile. This is where each starts, in the squares and in the list.
    starts: Vec<[u32; 2]>,
    /// How many columns the two levels have.
    fine: usize,
    coarse: usize,
}

impl<const N: usize> Transfer<N> {
    /// Of the coarser level.
    pub fn bands(&self) -> usize {
        self.starts.len() / 2
    }

    #[inline(always)]
    fn spans(&self, parts: Range<usize>) -> [Range<usize>; 2] {
        let [from, to] = [parts.start, parts.end].map(|part| self.starts[part.min(self.starts.len() - 1)]);
        [0, 1].map(|k| from[k] as usize..to[k] as usize)
    }

    #[inline(always)]
    fn parts(&self, parts: Range<usize>) -> (&[Square], &[Weights<N>], &[Listed<N>]) {
        let [squares, listed] = self.spans(parts);
        (&self.squares[squares.clone()], &self.weights[squares], &self.listed[listed])
    }

    /// Sets the two fine bands of a coarse one to `P coarse`, or adds that to them. `fine` has the columns from the `first` on, and
    /// ends with one for the void.
    #[inline(always)]
    pub fn prolong(&self, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>], first: usize, adds: bool) {
        let (squares, weights, listed) = self.parts(2 * band..2 * band + 2);
        let void = fine.len().checked_sub(1).expect("there is a void");
        let at = |i: u32| (i as usize).wrapping_sub(first).min(void);
        for entry in if adds { &[] } else { listed } {
            fine[at(entry.fine)] = Column::ZERO;
        }
        for (k, (square, pairs)) in squares.iter().zip(weights).enumerate() {
            fetch(squares, k + AHEAD);
            fetch(weights, k + AHEAD);
            fetch(coarse, square.coarse[3] as usize + 2 * AHEAD);
            let corner = |k: usize| coarse[square.coarse[k] as usize];
            let (a, b, c, d) = (corner(0), corner(1), corner(2), corner(3));
            let (east, south, (of_middle, middle)) = (side(pairs[0]), side(pairs[1]), middle(pairs));
            let values = [
                a * square.present.ones(),
                (east.1[0] * a + east.1[1] * b) * east.0,
                (south.1[0] * a + south.1[1] * c) * south.0,
                ((middle[0] * a + middle[1] * b) + (middle[2] * c + middle[3] * d)) * of_middle,
            ];
            written_out!([0, 1, 2, 3], |k| {
                let slot = &mut fine[at(square.fine[k])];
                *slot = if adds { *slot + values[k] } else { values[k] };
            });
        }
        for (k, entry) in listed.iter().enumerate() {
            fetch(listed, k + AHEAD);
            fine[at(entry.fine)] += entry.weight() * coarse[entry.coarse as usize];
        }
    }

    /// Adds what some parts give to `Pᵀ fine`. That has the columns from the `first` on, and its last stands in for the void.
    pub fn restrict(&self, parts: Range<usize>, fine: &[Column<N>], first: usize, coarse: &mut [Column<N>]) {
        restrict(self, parts, fine, first, coarse);
    }

    /// `fine = P coarse`. Both have a column for the void.
    pub fn prolong_all(&self, fine: &mut [Column<N>], coarse: &[Column<N>]) {
        (0..self.bands()).for_each(|band| self.set(band, coarse, fine, 0));
    }

    /// [`prolong`](Self::prolong), where it does not add.
    pub fn set(&self, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>], first: usize) {
        set(self, band, coarse, fine, first);
    }

    /// `coarse = Pᵀ fine`.
    pub fn restrict_all(&self, coarse: &mut [Column<N>], fine: &[Column<N>]) {
        coarse.fill(Column::ZERO);
        self.restrict(0..2 * self.bands(), fine, 0, coarse);
    }
}

impl<const N: usize> Listed<N> {
    #[inline(always)]
    fn weight(&self) -> Column<N> {
        let (each, [_, fraction]) = side(self.pair);
        each * fraction
    }
}

/// The weight for each unit of a fraction, and the fractions.
#[inline(always)]
fn side<const N: usize>(pair: Column<N>) -> (Column<N>, [Column<N>; 2]) {
    let [last, root] = pair.unpaired();
    (root * root * (1.0 / (WHOLE * WHOLE * WHOLE)), [Column([WHOLE; N]) - last, last])
}

#[inline(always)]
fn middle<const N: usize>(pairs: &Weights<N>) -> (Column<N>, [Column<N>; 4]) {
    let ((each, [others, last]), [second, third]) = (side(pairs[2]), pairs[3].unpaired());
    (each, [others - (second + third), second, third, last])
}

/// What a square's columns give to each of its corners.
#[inline(always)]
fn shares<const N: usize>(square: &Square, pairs: &Weights<N>, fine: [Column<N>; 4]) -> [Column<N>; 4] {
    let ((of_east, east), (of_south, south), (of_middle, middle)) = (side(pairs[0]), side(pairs[1]), middle(pairs));
    let (of_east, of_south, of_middle) = (fine[1] * of_east, fine[2] * of_south, fine[3] * of_middle);
    [
        (fine[0] * square.present.ones() + middle[0] * of_middle) + (east[0] * of_east + south[0] * of_south),
        east[1] * of_east + middle[1] * of_middle,
        south[1] * of_south + middle[2] * of_middle,
        middle[3] * of_middle,
    ]
}

vectorised! {
    fn set<const N: usize>(p: &Transfer<N>, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>], first: usize) {
        p.prolong(band, coarse, fine, first, false);
    }

    fn restrict<const N: usize>(p: &Transfer<N>, parts: Range<usize>, fine: &[Column<N>], first: usize, coarse: &mut [Column<N>]) {
        let ((squares, weights, listed), Some(last)) = (p.parts(parts), fine.len().checked_sub(1)) else { return };
        let at = |i: u32| (i as usize).wrapping_sub(first).min(last);
        for (k, (square, pairs)) in squares.iter().zip(weights).enumerate() {
            let [a, b, c, d] = square.fine.map(at);
            fetch(squares, k + AHEAD);
            fetch(weights, k + AHEAD);
            // A line has two columns, so each square asks for half.
            fetch(fine, if k % 2 == 0 { a } else { b } + 4 * AHEAD);
            fetch(fine, if k % 2 == 0 { c } else { d } + 4 * AHEAD);
            let shares = shares(square, pairs, [fine[a], fine[b], fine[c], fine[d]]);
            written_out!([0, 1, 2, 3], |k| coarse[square.coarse[k] as usize] += shares[k]);
        }
        for (k, entry) in listed.iter().enumerate() {
            fetch(listed, k + AHEAD);
            coarse[entry.coarse as usize] += entry.weight() * fine[at(entry.fine)];
        }
    }
}
