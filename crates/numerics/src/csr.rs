//! Compressed sparse rows, owned or borrowed, and the plain kernels on them.

use std::ops::{AddAssign, Mul};

use crate::headroom;

/// A matrix that is being built looks at its [`headroom`] each time it has grown by so many entries.
const ENTRIES_BETWEEN_LOOKS: u32 = 1 << 14;

/// The numbers that a matrix may hold.
pub trait Real: Copy + Default + PartialEq + AddAssign + Mul<Output = Self> + Into<f64> {}
impl Real for f32 {}
impl Real for f64 {}

/// A sparse matrix. A row has no repeated column, but its entries may come in any order.
#[derive(Clone, Debug, PartialEq)]
pub struct Csr<T = f64> {
    /// How many columns there are.
    pub width: usize,
    /// Row `i` has the entries `starts[i]..starts[i + 1]`.
    pub starts: Vec<u32>,
    pub columns: Vec<u32>,
    pub values: Vec<T>,
}

/// A [`Csr`] whose arrays live elsewhere.
#[derive(Clone, Copy, Debug)]
pub struct CsrView<'a, T = f64> {
    pub width: usize,
    pub starts: &'a [u32],
    pub columns: &'a [u32],
    pub values: &'a [T],
}

impl<T: Real> Csr<T> {
    /// Sums repeated entries, in the order given. Each row comes out sorted by column.
    pub fn from_triplets(height: usize, width: usize, triplets: impl IntoIterator<Item = (u32, u32, T)>) -> Self {
        let mut triplets = Vec::from_iter(triplets);
        assert!(triplets.iter().all(|&(i, j, _)| (i as usize) < height && (j as usize) < width));
        headroom::expect(size_of_val(&*triplets) / 2);
        triplets.sort_by_key(|&(i, j, _)| (i, j));
        let mut matrix = Self::with_capacity(width, height, triplets.len());
        let mut entries = triplets.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).peekable();
        for row in 0..height as u32 {
            while let Some(repeats) = entries.next_if(|repeats| repeats[0].0 == row) {
                let mut sum = T::default();
                repeats.iter().for_each(|repeat| sum += repeat.2);
                matrix.push(repeats[0].1, sum);
            }
            matrix.end_row();
        }
        matrix
    }
}

impl<T: Copy> Csr<T> {
    pub const ENTRY_BYTES: usize = size_of::<u32>() + size_of::<T>();

    /// A matrix with no rows yet: see [`Csr::push`] and [`Csr::end_row`].
    pub fn new(width: usize) -> Self {
        Self::with_capacity(width, 0, 0)
    }

    pub fn with_capacity(width: usize, rows: usize, entries: usize) -> Self {
        headroom::expect_capacity(entries * Self::ENTRY_BYTES);
        let mut starts = Vec::with_capacity(rows + 1);
        starts.push(0);
        Self { width, starts, columns: Vec::with_capacity(entries), values: Vec::with_capacity(entries) }
    }

    /// Adds an entry to the row being built.
    #[inline]
    pub fn push(&mut self, column: u32, value: T) {
        self.reserve(1);
        self.columns.push(column);
        self.values.push(value);
    }

    #[inline(always)]
    fn reserve(&mut self, needed: usize) {
        if self.columns.capacity() - self.columns.len() < needed {
            self.grow(needed.max(self.columns.len()).max(4));
        }
    }

    #[cold]
    fn grow(&mut self, more: usize) {
        headroom::expect_capacity(more * Self::ENTRY_BYTES);
        self.columns.reserve_exact(more);
        self.values.reserve_exact(more);
    }

    /// Makes room for `needed` more entries, and if that takes an allocation, for all that are likely to follow, given
    /// that `done` parts in `all` are built. Doubling would leave gaps that the allocator cannot give to anyone else.
    #[inline(always)]
    pub fn make_room(&mut self, needed: usize, done: usize, all: usize) {
        let length = self.columns.len();
        if self.columns.capacity() < length + needed {
            let likely = (length as f64 * (1.1 * all as f64 / done.max(1) as f64 - 1.0)) as usize;
            self.grow(needed + likely.min(32 * length));
        }
    }

    /// Adds those of at most `bound` (column, value, is wanted) entries that are wanted, to the row being built. Each is
    /// written and then kept or not, since a branch on that would often be mispredicted.
    #[inline(always)]
    pub fn push_wanted(&mut self, bound: usize, entries: impl Iterator<Item = (u32, T, bool)>) {
        self.reserve(bound);
        self.values.reserve(bound);
        let (columns, values) =
            (&mut self.columns.spare_capacity_mut()[..bound], &mut self.values.spare_capacity_mut()[..bound]);
        let mut kept = 0;
        for (column, value, is_wanted) in entries {
            columns[kept].write(column);
            values[kept].write(value);
            kept += usize::from(is_wanted);
        }
        // SAFETY: the count only ever steps over a place that has just been written.
        unsafe {
            self.columns.set_len(self.columns.len() + kept);
            self.values.set_len(self.values.len() + kept);
        }
    }

    #[inline]
    pub fn end_row(&mut self) {
        let end = u32::try_from(self.columns.len()).expect("a matrix has under 2³² entries");
        if self.starts.last().is_some_and(|start| start / ENTRIES_BETWEEN_LOOKS != end / ENTRIES_BETWEEN_LOOKS) {
            headroom::expect(0);
        }
        self.starts.push(end);
    }

    #[inline]
    pub fn view(&self) -> CsrView<'_, T> {
        CsrView { width: self.width, starts: &self.starts, columns: &self.columns, values: &self.values }
    }

    #[inline]
    pub fn height(&self) -> usize {
        self.starts.len() - 1
    }

    #[inline]
    pub fn row(&self, i: usize) -> (&[u32], &[T]) {
        self.view().row(i)
    }

    /// Row `i` as (column, value) pairs.
    #[inline]
    pub fn entries(&self, i: usize) -> impl Iterator<Item = (usize, T)> + Clone {
        self.view().entries(i)
    }
}

impl<'a, T: Copy> CsrView<'a, T> {
    #[inline]
    pub fn height(self) -> usize {
        self.starts.len() - 1
    }

    pub fn nonzeros(self) -> usize {
        (self.starts[self.height()] - self.starts[0]) as usize
    }

    /// The first `height` rows.
    pub fn top(self, height: usize) -> Self {
        Self { starts: &self.starts[..=height], ..self }
    }

    #[inline]
    pub fn row(self, i: usize) -> (&'a [u32], &'a [T]) {
        let entries = self.starts[i] as usize..self.starts[i + 1] as usize;
        (&self.columns[entries.clone()], &self.values[entries])
    }

    /// Row `i` as (column, value) pairs.
    #[inline]
    pub fn entries(self, i: usize) -> impl Iterator<Item = (usize, T)> + Clone + use<'a, T> {
        let (columns, values) = self.row(i);
        columns.iter().zip(values).map(|(&j, &value)| (j as usize, value))
    }

    /// Each row of the result is sorted by column.
    pub fn transpose(self) -> Csr<T>
    where
        T: Default,
    {
        headroom::expect(self.nonzeros() * Csr::<T>::ENTRY_BYTES);
        let mut starts = vec![0; self.width + 2];
        let entries = self.starts[0] as usize..self.starts[self.height()] as usize;
        self.columns[entries].iter().for_each(|&j| starts[j as usize + 2] += 1);
        (2..starts.len()).for_each(|j| starts[j] += starts[j - 1]);
        let (mut columns, mut values) = (vec![0; self.nonzeros()], vec![T::default(); self.nonzeros()]);
        for i in 0..self.height() {
            for (j, value) in self.entries(i) {
                let at = starts[j + 1] as usize;
                (columns[at], values[at]) = (i as u32, value);
                starts[j + 1] += 1;
            }
        }
        starts.pop();
        Csr { width: self.height(), starts, columns, values }
    }

    /// Starts to bring a row into the cache.
    #[inline(always)]
    pub fn prefetch(self, i: usize) {
        let start = self.starts[i] as usize;
        let (columns, values) = (self.columns.as_ptr().wrapping_add(start), self.values.as_ptr().wrapping_add(start));
        prefetch(columns);
        prefetch(columns.wrapping_add(16));
        (0..3).for_each(|line| prefetch(values.wrapping_add(8 * line)));
    }
}

impl<T: Real> CsrView<'_, T> {
    /// `(A x)[i]`, in double precision.
    #[inline(always)]
    pub fn dot(self, i: usize, x: &[f64]) -> f64 {
        self.entries(i).fold(0.0, |sum, (j, value)| sum + value.into() * x[j])
    }

    /// `(A x)[i]` as a water balance: the row's sum times `x[i]`, and each entry times a difference of `x`.
    ///
    /// [`dot`](Self::dot) rounds in proportion to the heads, and differently whenever they move. Each such error is water from
    /// nowhere, which a body of gravel in clay magnifies a millionfold. This form rounds in proportion to the flows.
    #[inline(always)]
    pub fn outflow(self, i: usize, x: &[f64]) -> f64 {
        let add = |(leak, flow): (f64, f64), (j, value): (usize, T)| {
            (leak + value.into(), flow + value.into() * (x[j] - x[i]))
        };
        let (leak, flow) = self.entries(i).fold((0.0, 0.0), add);
        leak * x[i] + flow
    }

    /// `y = A x`.
    pub fn multiply(self, x: &[f64], y: &mut [f64]) {
        assert_eq!(y.len(), self.height());
        y.iter_mut().enumerate().for_each(|(i, y)| *y = self.dot(i, x));
    }

    /// `y += Aᵀ x`.
    pub fn add_transposed(self, x: &[f64], y: &mut [f64]) {
        assert_eq!(x.len(), self.height());
        for (i, x) in x.iter().enumerate() {
            self.entries(i).for_each(|(j, value)| y[j] += value.into() * x);
        }
    }

    /// `r = b − A x`.
    pub fn residual(self, b: &[f64], x: &[f64], r: &mut [f64]) {
        assert!(b.len() == self.height() && r.len() == self.height());
        r.iter_mut().zip(b).enumerate().for_each(|(i, (r, b))| *r = b - self.dot(i, x));
    }

    /// `A B` by Gustavson's method. Each sum is taken in the order of A's entries, whatever the numbering.
    pub fn product<U: Real>(self, b: CsrView<'_, U>) -> Csr {
        let mut product = Csr::with_capacity(b.width, self.height(), self.nonzeros());
        // Where each column was last stored, plus one: it is in the current row if that is past the row's start.
        let mut places = vec![0; b.width];
        for i in 0..self.height() {
            let start = product.columns.len();
            for (k, left) in self.entries(i) {
                for (j, right) in b.entries(k) {
                    let term = left.into() * right.into();
                    if places[j] > start {
                        product.values[places[j] - 1] += term;
                    } else {
                        product.push(j as u32, term);
                        places[j] = product.columns.len();
                    }
                }
            }
            product.end_row();
        }
        product
    }
}

impl CsrView<'_> {
    /// `A + B`, for matrices of one height. Quick where either row is empty.
    pub fn sum(self, b: Self) -> Csr {
        assert_eq!(self.height(), b.height());
        let mut sum = Csr::with_capacity(self.width.max(b.width), self.height(), self.nonzeros() + b.nonzeros());
        let mut places = vec![0; sum.width];
        for i in 0..self.height() {
            let start = sum.columns.len();
            let (first, second) = if self.row(i).0.is_empty() { (b, self) } else { (self, b) };
            sum.columns.extend_from_slice(first.row(i).0);
            sum.values.extend_from_slice(first.row(i).1);
            if !second.row(i).0.is_empty() {
                (start..sum.columns.len()).for_each(|at| places[sum.columns[at] as usize] = at + 1);
                for (j, value) in second.entries(i) {
                    if places[j] > start { sum.values[places[j] - 1] += value } else { sum.push(j as u32, value) }
                }
            }
            sum.end_row();
        }
        sum
    }
}

/// Starts to bring the cache line at an address in from memory.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that takes any address, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    let _ = address;
}

#[cfg(test)]
mod tests {
    use super::*;

    fn dense(a: &Csr) -> Vec<Vec<f64>> {
        let mut rows = vec![vec![0.0; a.width]; a.height()];
        (0..a.height()).for_each(|i| a.entries(i).for_each(|(j, value)| rows[i][j] = value));
        rows
    }

    #[test]
    fn kernels_agree_with_a_case_worked_by_hand() {
        let a = Csr::from_triplets(3, 2, [(2, 1, 4.0), (0, 1, 1.5), (0, 0, 1.0), (0, 1, 0.5)]);
        assert_eq!(dense(&a), [[1.0, 2.0], [0.0, 0.0], [0.0, 4.0]]);
        let transposed = a.view().transpose();
        assert_eq!(dense(&transposed), [[1.0, 0.0, 0.0], [2.0, 0.0, 4.0]]);
        assert_eq!(dense(&transposed.view().product(a.view())), [[1.0, 2.0], [2.0, 20.0]]);

        let (mut r, mut y) = ([0.0; 3], [1.0; 2]);
        a.view().residual(&[1.0; 3], &[1.0, 2.0], &mut r);
        assert_eq!(r, [-4.0, 1.0, -7.0]);
        a.view().add_transposed(&r, &mut y);
        assert_eq!(y, [-3.0, -35.0]);
    }
}
