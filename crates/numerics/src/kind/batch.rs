//! Several rows of a grid side by side, so that a kind can evaluate them in the lanes of vector instructions.

use std::ops::Range;

use super::{Kind, Row};

pub const LANES: usize = 8;
/// One number of each row of a [`Batch`].
pub type Lanes = [f64; LANES];

/// Rows that are alike. They have as many entries and terms as each other, and their own entries in the same place. And
/// wherever one row's terms have a whole number from −1 to 9, as tags and entries are, all have that number.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    /// At most [`MOST_ENTRIES`](Self::MOST_ENTRIES).
    pub entries: &'a [Lanes],
    pub own: usize,
    /// Where each of the terms' numbers is in `known`.
    pub codes: &'a [u32],
    pub known: &'a [Lanes],
}

impl<'a> Batch<'a> {
    /// A cell of a grid has six neighbours at most.
    pub const MOST_ENTRIES: usize = 7;

    /// The terms' numbers, so many at a time. Any that are left over are left out.
    #[inline(always)]
    pub fn chunks<const N: usize>(self) -> impl Iterator<Item = [&'a Lanes; N]> {
        let chunks = self.codes.as_chunks::<N>().0.iter();
        chunks.map(
            #[inline(always)]
            move |codes| std::array::from_fn(|at| &self.known[codes[at] as usize]),
        )
    }

    /// Calls `visit` with each lane and its row.
    pub fn for_each_row(self, mut visit: impl FnMut(usize, Row)) {
        let mut terms = vec![0.0; self.codes.len()];
        for lane in 0..LANES {
            terms.iter_mut().zip(self.codes).for_each(|(number, &code)| *number = self.known[code as usize][lane]);
            let entries = &of_lane(self.entries, lane)[..self.entries.len()];
            visit(lane, Row { entries, own: self.own, terms: &terms });
        }
    }

    /// What [`Kind::linearise_batch`] does unless a kind has a quicker way.
    pub fn linearise_singly(self, kind: &(impl Kind + ?Sized), x: &[Lanes], slopes: &mut [Lanes]) -> Lanes {
        let mut values = [0.0; LANES];
        self.for_each_row(|lane, row| {
            let of_row = &mut [0.0; Self::MOST_ENTRIES][..x.len()];
            values[lane] = kind.linearise(row, &of_lane(x, lane)[..x.len()], of_row);
            slopes.iter_mut().zip(of_row).for_each(|(slopes, slope)| slopes[lane] = *slope);
        });
        values
    }

    /// The same for [`Kind::leeways`].
    pub fn leeways_singly(self, kind: &(impl Kind + ?Sized), own: &Lanes) -> Range<Lanes> {
        let mut all = *own..*own;
        self.for_each_row(|lane, row| {
            Range { start: all.start[lane], end: all.end[lane] } = kind.leeway(row, own[lane])
        });
        all
    }
}

fn of_lane(numbers: &[Lanes], lane: usize) -> [f64; Batch::MOST_ENTRIES] {
    std::array::from_fn(|at| numbers.get(at).map_or(0.0, |numbers| numbers[lane]))
}
