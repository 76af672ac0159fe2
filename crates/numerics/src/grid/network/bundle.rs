//! Vectors across columns. One of few layers leaves most lanes idle, so a kernel takes as many at once as fill a vector.
//!
//! A kernel is written once, as the body of a loop [`along`] some columns that follow each other in memory. It reads and writes
//! through a [`Bundle`], whose type says how many it has in hand. With AVX-512 the last bundle masks the lanes that it does not need,
//! and they read as zero. Otherwise the last few columns come one by one.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::*;

use super::{Column, Layers};

/// Some columns in `W` lanes.
#[derive(Clone, Copy)]
pub(crate) struct Bundle<const N: usize, const W: usize> {
    first: usize,
    /// How many they are.
    count: usize,
    /// Where the whole loop ends. Arrays are checked against this, which the compiler then does only once.
    end: usize,
}

/// The body for each bundle of so many columns. `LANES` must be that of a [`vectorised`](crate::grid::vectorised) function.
macro_rules! along {
    ($count:expr, |$at:ident| $body:expr) => {{
        let end: usize = $count;
        if const { LANES == 16 } {
            for $at in $crate::grid::network::Bundle::<N, 16>::all_in(0, end) {
                $body;
            }
        } else {
            let whole = if const { LANES == 8 && N <= 4 } { end - end % (8 / N) } else { 0 };
            if const { LANES == 8 && N <= 4 } {
                for $at in $crate::grid::network::Bundle::<N, 8>::all_in(0, end) {
                    $body;
                }
            }
            for $at in $crate::grid::network::Bundle::<N, N>::all_in(whole, end) {
                $body;
            }
        }
    }};
}
pub(crate) use along;

impl<const N: usize, const W: usize> Bundle<N, W> {
    const COLUMNS: usize = W / N;
    const IS_MASKED: bool = W == 16 && N < W;

    /// Those that fit before an `end`.
    #[inline(always)]
    pub fn all_in(mut first: usize, end: usize) -> impl Iterator<Item = Self> {
        std::iter::from_fn(
            #[inline(always)]
            move || {
                let left =
                    end.checked_sub(first).filter(|&left| left >= if Self::IS_MASKED { 1 } else { Self::COLUMNS })?;
                let count = if Self::IS_MASKED { left.min(Self::COLUMNS) } else { Self::COLUMNS };
                let bundle = Self { first, count, end };
                first += Self::COLUMNS;
                Some(bundle)
            },
        )
    }

    #[inline(always)]
    pub fn first(self) -> usize {
        self.first
    }

    /// So many columns further on.
    #[inline(always)]
    pub fn after(self, columns: usize) -> Self {
        Self { first: self.first + columns, end: self.end.strict_add(columns), ..self }
    }

    #[inline(always)]
    pub fn all(self, value: f32) -> Column<N, W> {
        Column::all(value)
    }

    #[inline(always)]
    pub fn get(self, columns: &[Column<N>]) -> Column<N, W> {
        // SAFETY: its columns lie before the end.
        unsafe { Self::load(columns[..self.end].as_ptr().add(self.first), self.count) }
    }

    #[inline(always)]
    pub fn set(self, columns: &mut [Column<N>], values: Column<N, W>) {
        // SAFETY: its columns lie before the end, and a mask is used only with AVX-512.
        unsafe {
            let first = columns[..self.end].as_mut_ptr().add(self.first);
            #[cfg(target_arch = "x86_64")]
            if const { Self::IS_MASKED } {
                return _mm512_mask_storeu_ps(first.cast(), Self::mask(self.count), _mm512_loadu_ps(values.0.as_ptr()));
            }
            first.cast::<Column<N, W>>().write(values);
        }
    }

    #[inline(always)]
    pub fn add(self, columns: &mut [Column<N>], values: Column<N, W>) {
        self.set(columns, self.get(columns) + values);
    }

    /// The lanes of so many columns.
    #[inline(always)]
    fn mask(count: usize) -> u16 {
        (1_u32.wrapping_shl((count * N) as u32) - 1) as u16
    }

    /// # Safety
    /// So many columns must be there, and must fill the lanes unless those are masked.
    #[inline(always)]
    unsafe fn load(first: *const Column<N>, count: usize) -> Column<N, W> {
        // SAFETY: the caller has seen to it, and a mask is used only with AVX-512.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            if const { Self::IS_MASKED } {
                return std::mem::transmute_copy(&_mm512_maskz_loadu_ps(Self::mask(count), first.cast()));
            }
            let _ = count;
            first.cast::<Column<N, W>>().read()
        }
    }

    /// Adds to its numbers in double precision, and returns what those have really gained.
    #[inline(always)]
    pub fn add_to_doubles(self, columns: &mut [[f64; N]], values: Column<N, W>) -> Column<N, W> {
        let sums = columns[..self.end][self.first..].as_flattened_mut();
        #[cfg(target_arch = "x86_64")]
        if const { Self::IS_MASKED } {
            let mut gained = Column::ZERO;
            for (half, mask) in Self::mask(self.count).to_le_bytes().into_iter().enumerate() {
                // SAFETY: the processor has AVX-512, and only the lanes of the bundle's columns are touched.
                unsafe {
                    let sums = sums.as_mut_ptr().wrapping_add(8 * half);
                    let old = _mm512_maskz_loadu_pd(mask, sums);
                    let new = _mm512_add_pd(old, _mm512_cvtps_pd(_mm256_loadu_ps(values.0[8 * half..].as_ptr())));
                    _mm512_mask_storeu_pd(sums, mask, new);
                    _mm256_storeu_ps(gained.0[8 * half..].as_mut_ptr(), _mm512_cvtpd_ps(_mm512_sub_pd(new, old)));
                }
            }
            return gained;
        }
        values.add_to(sums.first_chunk_mut().expect("they fill the lanes"))
    }

    /// What some function gives for each of its columns. Lanes that are left over repeat the last.
    #[inline(always)]
    pub fn gather(self, column: impl Fn(usize) -> Column<N>) -> Column<N, W> {
        let mut values = Column::ZERO;
        for k in 0..Self::COLUMNS {
            values.0[k * N..][..N]
                .copy_from_slice(&column(self.first + if k == 0 { 0 } else { k.min(self.count - 1) }).0);
        }
        values
    }

    /// The first of each column's pair, and the second.
    #[inline(always)]
    pub fn pairs(self, pairs: &[[Column<N>; 2]]) -> [Column<N, W>; 2] {
        let (both, count) = (pairs[..self.end].as_ptr().wrapping_add(self.first).cast::<Column<N>>(), 2 * self.count);
        // SAFETY: its pairs lie before the end.
        let (early, late) = unsafe {
            let late = both.wrapping_add(Self::COLUMNS);
            (Self::load(both, count.min(Self::COLUMNS)), Self::load(late, count.saturating_sub(Self::COLUMNS)))
        };
        if const { W == N } {
            return [early, late];
        }
        let first = |lane: usize| 2 * (lane - lane % N) + lane % N;
        [early.shuffled(late, first), early.shuffled(late, |lane| first(lane) + N)]
    }

    /// Where it begins in two lists that give a column in turn from these `starts`, and how many it has of each. The list whose turn
    /// it is comes first. They are checked against the `length` of the array that holds both.
    #[inline(always)]
    fn in_turn(self, [first, second]: [usize; 2], length: usize) -> [(usize, usize); 2] {
        let fits = |start: usize, count: usize| (start <= length) & (count <= length.wrapping_sub(start));
        assert!(fits(first, self.end.div_ceil(2)) & fits(second, self.end / 2));
        let (pairs, is_odd) = (self.first / 2, self.first % 2 == 1);
        if const { W == N } {
            return [(if is_odd { second } else { first } + pairs, 1), (0, 0)];
        }
        assert!(!is_odd);
        [(first + pairs, self.count.div_ceil(2)), (second + pairs, self.count / 2)]
    }

    /// From two lists that give a column in turn, as the two colours of a row do.
    #[inline(always)]
    pub fn zipped(self, columns: &[Column<N>], starts: [usize; 2]) -> Column<N, W> {
        let [first, second] = self.in_turn(starts, columns.len());
        // SAFETY: those have been checked.
        unsafe {
            if const { W == N } {
                return Self::load(columns.as_ptr().add(first.0), 1);
            }
            let [first, second] = [Self::load_half(columns.as_ptr(), first), Self::load_half(columns.as_ptr(), second)];
            first.shuffled(second, |lane| lane / N % 2 * W + lane / N / 2 * N + lane % N)
        }
    }

    /// Adds to what [`zipped`](Self::zipped) reads.
    #[inline(always)]
    pub fn add_zipped(self, columns: &mut [Column<N>], starts: [usize; 2], values: Column<N, W>) {
        let ([first, second], columns) = (self.in_turn(starts, columns.len()), columns.as_mut_ptr());
        // SAFETY: those have been checked.
        unsafe {
            if const { W == N } {
                return columns.add(first.0).cast::<Column<N, W>>().write(Self::load(columns.add(first.0), 1) + values);
            }
            let even = |lane: usize| 2 * (lane % (W / 2) / N) * N + lane % N;
            Self::store_half(columns, first, Self::load_half(columns, first) + values.shuffled(values, even));
            Self::store_half(
                columns,
                second,
                Self::load_half(columns, second) + values.shuffled(values, |lane| even(lane) + N),
            );
        }
    }

    /// Into the lower half of the lanes. A whole vector would have to wait for the store of the half before, even under a mask.
    ///
    /// # Safety
    /// As for [`load`](Self::load), where there are more lanes than layers.
    #[inline(always)]
    unsafe fn load_half(columns: *const Column<N>, (first, count): (usize, usize)) -> Column<N, W> {
        let mut values = Column::<N, W>::ZERO;
        // SAFETY: the caller has seen to it.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            if const { Self::IS_MASKED } {
                let half = _mm256_maskz_loadu_ps(Self::mask(count) as u8, columns.add(first).cast());
                return std::mem::transmute_copy(&_mm512_zextps256_ps512(half));
            }
            let _ = count;
            columns.add(first).cast::<f32>().copy_to_nonoverlapping(values.0.as_mut_ptr(), W / 2);
        }
        values
    }

    /// # Safety
    /// As for [`load_half`](Self::load_half).
    #[inline(always)]
    unsafe fn store_half(columns: *mut Column<N>, (first, count): (usize, usize), values: Column<N, W>) {
        // SAFETY: the caller has seen to it.
        unsafe {
            #[cfg(target_arch = "x86_64")]
            if const { Self::IS_MASKED } {
                return _mm256_mask_storeu_ps(
                    columns.add(first).cast(),
                    Self::mask(count) as u8,
                    _mm256_loadu_ps(values.0.as_ptr()),
                );
            }
            let _ = count;
            columns.add(first).cast::<f32>().copy_from_nonoverlapping(values.0.as_ptr(), W / 2);
        }
    }

    /// Each column takes the values of the one before. The first takes what was `carried`, and the last leaves its own there.
    #[inline(always)]
    pub fn passed_on(self, values: Column<N, W>, carried: &mut Column<N>) -> Column<N, W> {
        let mut before = Column::<N, W>::ZERO;
        before.0[..N].copy_from_slice(&carried.0);
        if self.count == Self::COLUMNS {
            carried.0.copy_from_slice(&values.0[W - N..]);
        } else {
            carried.0.copy_from_slice(&std::hint::black_box(values).0[(self.count - 1) * N..][..N]);
        }
        if const { W == N } {
            return before;
        }
        values.shuffled(before, |lane| if lane < N { W + lane } else { lane - N })
    }

    /// 1 for each of its cells whose bit is set. Eight more bytes must follow those of the whole loop.
    #[inline(always)]
    pub fn ones(self, bits: &[u8]) -> Column<N, W> {
        let bits = &bits[..self.end.strict_mul(N) / 8 + 8];
        // SAFETY: its first column lies before the end.
        let word = unsafe { bits.as_ptr().add(self.first * N / 8).cast::<[u8; 8]>().read() };
        let bits = u64::from_le_bytes(word) >> (self.first * N % 8);
        #[cfg(target_arch = "x86_64")]
        if const { Self::IS_MASKED } {
            // SAFETY: the processor has AVX-512.
            return unsafe { std::mem::transmute_copy(&_mm512_maskz_mov_ps(bits as u16, _mm512_set1_ps(1.0))) };
        }
        Layers(bits).in_lanes()
    }
}
