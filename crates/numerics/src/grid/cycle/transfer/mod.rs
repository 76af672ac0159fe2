//! Moving between a level and the next coarser one, square by square.
//!
//! A *square* is a corner of the coarser level, the sides to its east and its south, and the middle between those. Nearly all
//! weights lead from a square's columns to the four corners round it, and nearly all squares lie in long *strips*, whose columns
//! follow each other. The weights of a column that is extra, or follows one that is, are listed.
//!
//! A weight is a *fraction* times the sum of its cell's weights. Fractions are whole numbers that add up to [`WHOLE`], so their
//! rounding makes no leak, and the first need not be kept. The sum may be tiny, so it is kept as its *root*, in the same units.

mod filling;
mod selection;

use std::ops::Range;

pub(crate) use selection::Selection;

use crate::grid::{
    network::{Bundle, Column, along, fetch},
    vectorised, written_out,
};

const WHOLE: f32 = 32768.0;
/// About how many squares a band has.
const AHEAD: usize = 64;

/// Squares side by side. One that lacks a column has its level's void for that, and is a strip by itself.
#[derive(Clone, Copy, PartialEq)]
struct Strip {
    /// The number of its first square.
    first: u32,
    length: u32,
    /// That square's columns and its corners, row by row. The corners along either edge of the strip are of the two colours in turn.
    fine: [u32; 4],
    coarse: [[u32; 2]; 2],
}

#[derive(Clone, Copy)]
struct Listed<const N: usize> {
    fine: u32,
    coarse: u32,
    /// The fraction and the root.
    pair: Column<N>,
}

#[derive(Default)]
pub(crate) struct Transfer<const N: usize> {
    strips: Vec<Strip>,
    /// [Pairs](Column::paired) for each square. Each side and the middle has one of its last fraction and its root, which is 0 if
    /// the column is listed. Then come the middle's other two fractions.
    weights: [Vec<Column<N>>; 4],
    /// A bit for each cell of each square's corner, which is set if the cell is there.
    present: Vec<u8>,
    listed: Vec<Listed<N>>,
    /// Each coarse band is in two *parts*: the overlap, and then the tile. Below the finest level all is in the first.
    /// This is where each starts, in the strips and in the list.
    starts: Vec<[u32; 2]>,
    /// How many columns the two levels have.
    fine: usize,
    pub coarse: usize,
}

impl Strip {
    #[inline(always)]
    fn squares(&self) -> Range<usize> {
        self.first as usize..self.first as usize + self.length as usize
    }

    /// Along its upper or its lower edge, the corner at the start of a square.
    #[inline(always)]
    fn corner(&self, edge: usize, square: usize) -> usize {
        self.coarse[edge][square % 2] as usize + square / 2
    }

    /// Where the two colours begin along an edge, from that corner on.
    #[inline(always)]
    fn corners(&self, edge: usize, square: usize) -> [usize; 2] {
        [self.corner(edge, square), self.corner(edge, square + 1)]
    }

    /// Some of its squares.
    #[inline(always)]
    fn part(&self, Range { start, end }: Range<usize>) -> Self {
        Self {
            first: self.first + start as u32,
            length: (end - start) as u32,
            fine: self.fine.map(|i| i + start as u32),
            coarse: [0, 1].map(|edge| self.corners(edge, start).map(|i| i as u32)),
        }
    }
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
    fn parts(&self, parts: Range<usize>) -> (&[Strip], &[Listed<N>]) {
        let [strips, listed] = self.spans(parts);
        (&self.strips[strips], &self.listed[listed])
    }

    #[inline(always)]
    fn weights_of(&self, strip: &Strip) -> [&[Column<N>]; 4] {
        let of = |k: usize| &self.weights[k][strip.first as usize..][..strip.length as usize];
        [of(0), of(1), of(2), of(3)]
    }

    /// Sets the two fine bands of a coarse one to `P coarse`, or adds that to them. `fine` has the columns from the `first` on, and
    /// ends with one for the void.
    #[inline(always)]
    fn prolong<const LANES: usize>(
        &self,
        band: usize,
        coarse: &[Column<N>],
        fine: &mut [Column<N>],
        first: usize,
        adds: bool,
    ) {
        let (strips, listed) = self.parts(2 * band..2 * band + 2);
        let void = fine.len().checked_sub(1).expect("there is a void");
        let within = |i: u32| (i as usize).wrapping_sub(first).min(void);
        for entry in if adds { &[] } else { listed } {
            fine[entry.fine as usize - first] = Column::ZERO;
        }
        for strip in strips {
            let (weights, starts) = (self.weights_of(strip), strip.fine.map(within));
            let corners = [strip.corners(0, 0), strip.corners(0, 1), strip.corners(1, 0), strip.corners(1, 1)];
            along!(strip.length as usize, |at| {
                written_out!([0, 1], |k| fetch(coarse, corners[2][k] + at.first() / 2 + 2 * AHEAD));
                let (a, b) = (at.zipped(coarse, corners[0]), at.zipped(coarse, corners[1]));
                let (c, d) = (at.zipped(coarse, corners[2]), at.zipped(coarse, corners[3]));
                let Weights { sums, east, south, middle } = Weights::read(at, weights);
                let values = [
                    a * at.after(strip.first as usize).ones(&self.present),
                    (east[0] * a + east[1] * b) * sums[0],
                    (south[0] * a + south[1] * c) * sums[1],
                    ((middle[0] * a + middle[1] * b) + (middle[2] * c + middle[3] * d)) * sums[2],
                ];
                written_out!([0, 1, 2, 3], |k| {
                    let at = at.after(starts[k]);
                    at.set(fine, if adds { at.get(fine) + values[k] } else { values[k] });
                });
            });
        }
        for entry in listed {
            fine[entry.fine as usize - first] += entry.weight() * coarse[entry.coarse as usize];
        }
    }

    /// Adds what some parts give to `Pᵀ fine`. That has the columns from the `first` on, and its last stands in for the void.
    pub fn restrict(&self, parts: Range<usize>, fine: &[Column<N>], first: usize, coarse: &mut [Column<N>]) {
        let (strips, listed) = self.parts(parts);
        restrict(self, strips, listed, fine, first, coarse);
    }

    /// `fine = P coarse`. Both have a column for the void.
    pub fn prolong_all(&self, fine: &mut [Column<N>], coarse: &[Column<N>]) {
        (0..self.bands()).for_each(|band| self.set(band, coarse, fine, 0));
    }

    /// [`prolong`](Self::prolong), where it does not add.
    pub fn set(&self, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>], first: usize) {
        set(self, band, coarse, fine, first);
    }

    /// And where it does.
    pub fn add(&self, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>]) {
        add(self, band, coarse, fine);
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
fn side<const N: usize, const W: usize>(pair: Column<N, W>) -> (Column<N, W>, [Column<N, W>; 2]) {
    let [last, root] = pair.unpaired();
    (root * root * (1.0 / (WHOLE * WHOLE * WHOLE)), [Column::all(WHOLE) - last, last])
}

/// The fractions of a square's sides and its middle, and the weight for each unit of those.
struct Weights<const N: usize, const W: usize> {
    east: [Column<N, W>; 2],
    south: [Column<N, W>; 2],
    middle: [Column<N, W>; 4],
    sums: [Column<N, W>; 3],
}

impl<const N: usize, const W: usize> Weights<N, W> {
    #[inline(always)]
    fn read(at: Bundle<N, W>, pairs: [&[Column<N>]; 4]) -> Self {
        written_out!([0, 1, 2, 3], |k| fetch(pairs[k], at.first() + AHEAD));
        let ((of_east, east), (of_south, south)) = (side(at.get(pairs[0])), side(at.get(pairs[1])));
        let ((of_middle, [others, last]), [second, third]) = (side(at.get(pairs[2])), at.get(pairs[3]).unpaired());
        Self {
            east,
            south,
            middle: [others - (second + third), second, third, last],
            sums: [of_east, of_south, of_middle],
        }
    }
}

vectorised! {
    across:
    fn set<const N: usize>(p: &Transfer<N>, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>], first: usize) {
        p.prolong::<LANES>(band, coarse, fine, first, false);
    }

    fn add<const N: usize>(p: &Transfer<N>, band: usize, coarse: &[Column<N>], fine: &mut [Column<N>]) {
        p.prolong::<LANES>(band, coarse, fine, 0, true);
    }

    fn restrict<const N: usize>(p: &Transfer<N>, strips: &[Strip], listed: &[Listed<N>], fine: &[Column<N>], first: usize, coarse: &mut [Column<N>]) {
        let Some(last) = fine.len().checked_sub(1) else { return };
        let within = |i: u32| (i as usize).wrapping_sub(first).min(last);
        for strip in strips {
            let (weights, count) = (p.weights_of(strip), strip.length as usize);
            let of = |k: usize| &fine[within(strip.fine[k])..][..count];
            let (fine, edges) = ([of(0), of(1), of(2), of(3)], [strip.corners(0, 0), strip.corners(1, 0)]);
            // What a square gives to the corners at its end is added with the next square's.
            let mut carried = [Column::<N>::all(-0.0); 2];
            along!(count, |at| {
                written_out!([0, 1, 2, 3], |k| fetch(fine[k], at.first() + 4 * AHEAD));
                written_out!([0, 1], |k| fetch(coarse, edges[1][k] + at.first() / 2 + 2 * AHEAD));
                let Weights { sums, east, south, middle } = Weights::read(at, weights);
                let corner = at.get(fine[0]) * at.after(strip.first as usize).ones(&p.present);
                let (of_east, of_south, of_middle) = (at.get(fine[1]) * sums[0], at.get(fine[2]) * sums[1], at.get(fine[3]) * sums[2]);
                let shares = [
                    [(corner + middle[0] * of_middle) + (east[0] * of_east + south[0] * of_south), east[1] * of_east + middle[1] * of_middle],
                    [south[1] * of_south + middle[2] * of_middle, middle[3] * of_middle],
                ];
                written_out!([0, 1], |edge| {
                    at.add_zipped(coarse, edges[edge], shares[edge][0] + at.passed_on(shares[edge][1], &mut carried[edge]));
                });
            });
            written_out!([0, 1], |edge| coarse[strip.corner(edge, count)] += carried[edge]);
        }
        for entry in listed {
            coarse[entry.coarse as usize] += entry.weight() * fine[entry.fine as usize - first];
        }
    }
}
