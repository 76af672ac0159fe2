//! Vectors across columns. One of one, two or four layers leaves most lanes idle, so a kernel takes as many at once as fill a vector.
//!
//! A kernel is written once, as the body of a loop [`along`] some columns that follow each other in memory. It reads and writes
//! through a [`Bundle`], whose type says how many it has in hand.

use super::{Column, Layers};

/// As many columns as fill `W` lanes, from this one on.
#[derive(Clone, Copy)]
pub(crate) struct Bundle<const N: usize, const W: usize>(pub usize);

/// The body for each bundle of so many columns: full vectors first, and then what is left one by one.
macro_rules! along {
    ($count:expr, |$at:ident| $body:expr) => {{
        let (count, mut done): (usize, usize) = ($count, 0);
        if const { N <= 4 } && count >= 8 / N && $crate::grid::network::uses_avx2::<N>() {
            while done + 8 / N <= count {
                let $at = $crate::grid::network::Bundle::<N, 8>(done);
                $body;
                done += 8 / N;
            }
        }
        while done < count {
            let $at = $crate::grid::network::Bundle::<N, N>(done);
            $body;
            done += 1;
        }
    }};
}
pub(crate) use along;

impl<const N: usize, const W: usize> Bundle<N, W> {
    const COLUMNS: usize = W / N;

    /// So many columns further on.
    #[inline(always)]
    pub fn after(self, columns: usize) -> Self {
        Self(self.0 + columns)
    }

    #[inline(always)]
    pub fn all(self, value: f32) -> Column<N, W> {
        Column::all(value)
    }

    #[inline(always)]
    pub fn get(self, columns: &[Column<N>]) -> Column<N, W> {
        let columns = &columns[self.0..self.0 + Self::COLUMNS];
        // SAFETY: those columns are `W` numbers, and a `Column` is aligned as one number is.
        unsafe { columns.as_ptr().cast::<Column<N, W>>().read() }
    }

    #[inline(always)]
    pub fn set(self, columns: &mut [Column<N>], values: Column<N, W>) {
        let columns = &mut columns[self.0..self.0 + Self::COLUMNS];
        // SAFETY: as in `get`.
        unsafe { columns.as_mut_ptr().cast::<Column<N, W>>().write(values) }
    }

    #[inline(always)]
    pub fn add(self, columns: &mut [Column<N>], values: Column<N, W>) {
        self.set(columns, self.get(columns) + values);
    }

    /// Its numbers in double precision.
    #[inline(always)]
    pub fn doubles(self, columns: &mut [[f64; N]]) -> &mut [f64; W] {
        columns[self.0..self.0 + Self::COLUMNS].as_flattened_mut().as_mut_array().expect("they are so many")
    }

    /// What some function gives for each of its columns.
    #[inline(always)]
    pub fn gather(self, column: impl Fn(usize) -> Column<N>) -> Column<N, W> {
        let mut values = Column::ZERO;
        for k in 0..Self::COLUMNS {
            values.0[k * N..][..N].copy_from_slice(&column(self.0 + k).0);
        }
        values
    }

    /// The first of each column's pair, and the second.
    #[inline(always)]
    pub fn pairs(self, pairs: &[[Column<N>; 2]]) -> [Column<N, W>; 2] {
        let both = pairs[self.0..self.0 + Self::COLUMNS].as_flattened();
        let (early, late) = (Self(0).get(both), Self(Self::COLUMNS).get(both));
        if const { W == N } {
            return [early, late];
        }
        let first = |lane: usize| 2 * (lane - lane % N) + lane % N;
        [early.shuffled(late, first), early.shuffled(late, |lane| first(lane) + N)]
    }

    /// Where it begins in two lists that give a column in turn, from these `starts`. The list whose turn it is comes first.
    #[inline(always)]
    fn in_turn(self, [first, second]: [usize; 2]) -> [usize; 2] {
        let (pairs, is_odd) = (self.0 / 2, W == N && self.0 % 2 == 1);
        if is_odd { [second + pairs, first + pairs + 1] } else { [first + pairs, second + pairs] }
    }

    /// From two lists that give a column in turn, as the two colours of a row do. A full vector must begin at an even column.
    #[inline(always)]
    pub fn zipped(self, columns: &[Column<N>], starts: [usize; 2]) -> Column<N, W> {
        let ([first, second], half) = (self.in_turn(starts), Self::COLUMNS / 2);
        if const { W == N } {
            return Self(first).get(columns);
        }
        let mut halves = Column::<N, W>::ZERO;
        halves.0[..W / 2].copy_from_slice(bytemuck::cast_slice(&columns[first..first + half]));
        halves.0[W / 2..].copy_from_slice(bytemuck::cast_slice(&columns[second..second + half]));
        halves.shuffled(halves, |lane| lane / N % 2 * (W / 2) + lane / N / 2 * N + lane % N)
    }

    /// Adds to what [`zipped`](Self::zipped) reads.
    #[inline(always)]
    pub fn add_zipped(self, columns: &mut [Column<N>], starts: [usize; 2], values: Column<N, W>) {
        let ([first, second], half) = (self.in_turn(starts), Self::COLUMNS / 2);
        if const { W == N } {
            return Self(first).add(columns, values);
        }
        let halves = values.shuffled(values, |lane| (2 * (lane % (W / 2) / N) + lane / (W / 2)) * N + lane % N);
        for (start, values) in [first, second].into_iter().zip(halves.0.as_chunks::<4>().0) {
            let sums = bytemuck::cast_slice_mut::<_, f32>(&mut columns[start..start + half]);
            let sums: &mut [f32; 4] = sums.as_mut_array().expect("they are half a vector");
            *sums = (Column::<4>(*sums) + Column(*values)).0;
        }
    }

    /// Each column takes the values of the one before. The first takes what was `carried`, and the last leaves its own there.
    #[inline(always)]
    pub fn passed_on(self, values: Column<N, W>, carried: &mut Column<N>) -> Column<N, W> {
        let before = Self(0).gather(|_| *carried);
        carried.0.copy_from_slice(&values.0[W - N..]);
        if const { W == N } {
            return before;
        }
        values.shuffled(before, |lane| if lane < N { W + lane } else { lane - N })
    }

    /// 1 for each of its cells whose bit is set. Eight bytes must follow the byte of its first.
    #[inline(always)]
    pub fn ones(self, bits: &[u8]) -> Column<N, W> {
        let bytes = bits[self.0 * N / 8..][..8].as_array().expect("they are eight");
        Layers(u64::from_le_bytes(*bytes) >> (self.0 * N % 8)).in_lanes()
    }
}
