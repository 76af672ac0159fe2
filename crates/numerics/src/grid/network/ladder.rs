//! The tridiagonal system of one column: each cell is tied to heads that are given, and to the cell below it.
//!
//! Nothing is ever subtracted, so single precision is enough at any contrast. Absent layers only add zeros, so frames of
//! different widths get the same bits.
//!
//! In elimination each layer waits for the one above. So ladders are solved in batches, which are turned on their side to have one
//! column in each lane.
//!
//! A ladder is a slice: the conductances to given heads, those below, and then any number of inflows. Solving it turns each of
//! the inflows into the heads that it raises. If it has none, its first part becomes its inverse pivots.

use super::{
    Column, TINY,
    lanes::{needs_avx2, uses_avx2},
};
use crate::grid::{vectorised, written_out};

/// So many ladders fill the lanes, at any width.
pub(crate) const BATCH: usize = 16;

/// Room for the ladders of some columns that follow each other, with one inflow.
#[derive(Default)]
pub(crate) struct Ladders<const N: usize> {
    pub tied: Vec<Column<N>>,
    pub below: Vec<Column<N>>,
    pub inflows: Vec<Column<N>>,
}

impl<const N: usize> Ladders<N> {
    /// Makes room for so many, which must then be set. Zeros fill the last batch.
    pub fn resize(&mut self, columns: usize) {
        for part in [&mut self.tied, &mut self.below, &mut self.inflows] {
            part.truncate(columns);
            part.resize(columns.next_multiple_of(BATCH), Column::ZERO);
        }
    }

    /// Turns the inflows into heads.
    pub fn solve(&mut self) {
        solve_all(self);
    }

    /// Turns what is tied into inverse pivots.
    pub fn invert_pivots(&mut self) {
        invert_pivots_of(&mut self.tied, &self.below);
    }
}

vectorised! {
    /// Solves ladders that are each of this `length`.
    pub(crate) fn solve_ladders<const N: usize>(ladders: &mut [Column<N>], length: usize) {
        if ladders.len() == length {
            return eliminate::<N, 1>(ladders, length);
        }
        for batch in ladders.chunks_mut(BATCH * length) {
            if !uses_avx2::<N>() {
                batch.chunks_mut(4 * length).for_each(|part| eliminate::<N, 4>(part, length));
            } else if batch.len() > 8 * length {
                eliminate::<N, BATCH>(batch, length);
            } else {
                eliminate::<N, 8>(batch, length);
            }
        }
    }

    /// One ladder by itself. It rounds otherwise than a batch does.
    pub(crate) fn solve_ladder<const N: usize>(ladder: &mut [Column<N>]) {
        let [tied, below, inflows @ ..] = ladder else { return };
        let mut factors = [*tied, *below];
        eliminate::<N, 1>(&mut factors, 2);
        for inflows in inflows {
            [*inflows] = substituted(&[*below], &[factors[0]], [*inflows]);
        }
    }
}

vectorised! {
    across:
    fn solve_all<const N: usize>(ladders: &mut Ladders<N>) {
        let given = ladders.tied.as_chunks().0.iter().zip(ladders.below.as_chunks().0);
        for ((tied, below), inflows) in given.zip(ladders.inflows.as_chunks_mut().0) {
            solve_batch::<N, LANES>(tied, below, inflows, |_| ());
        }
    }

    /// Turns what is `tied` into inverse pivots, in whole batches.
    pub(crate) fn invert_pivots_of<const N: usize>(tied: &mut [Column<N>], below: &[Column<N>]) {
        if const { LANES == 16 } {
            invert_pivots::<N, 1, BATCH>(tied, below);
        } else if const { LANES == 8 } {
            invert_pivots::<N, BATCH, BATCH>(tied, below);
        } else {
            invert_pivots::<N, 4, 4>(tied, below);
        }
    }
}

/// The same for one inflow.
#[inline(always)]
pub(crate) fn heads<const N: usize>(tied: Column<N>, below: Column<N>, inflows: Column<N>) -> Column<N> {
    let mut ladder = [tied, below, inflows];
    solve_ladder(&mut ladder);
    ladder[2]
}

/// The same from pivots that were kept. Both substitutions are prefix sums, which take log₂ N vector steps. Each step waits for the
/// last, so `K` ladders take them together.
#[inline(always)]
#[allow(unused_assignments, reason = "the last step needs no further ratios")]
pub(crate) fn substituted<const N: usize, const W: usize, const K: usize>(
    below: &[Column<N, W>; K],
    inverse_pivots: &[Column<N, W>; K],
    mut sums: [Column<N, W>; K],
) -> [Column<N, W>; K] {
    macro_rules! each {
        (|$k:ident| $body:expr) => { each!([0, 1, 2, 3], |$k| $body) };
        ([$($each:literal),*], |$k:ident| $body:expr) => { $(if const { $each < K } { let $k = $each % K; $body; })* };
    }
    // Written out, so that each shift is a shuffle that is known when compiling. A loop would go through memory.
    macro_rules! over {
        ($($steps:literal),*) => {
            let mut ratios = *below;
            each!(|k| ratios[k] = below[k] * inverse_pivots[k]);
            $(if const { $steps < N } {
                each!(|k| sums[k] += (ratios[k] * sums[k]).lowered($steps));
                each!(|k| ratios[k] = ratios[k] * ratios[k].raised($steps));
            })*
            each!(|k| (sums[k], ratios[k]) = (sums[k] * inverse_pivots[k], below[k] * inverse_pivots[k]));
            $(if const { $steps < N } {
                each!(|k| sums[k] += ratios[k] * sums[k].raised($steps));
                each!(|k| ratios[k] = ratios[k] * ratios[k].raised($steps));
            })*
        };
    }
    const { assert!(K <= 4) };
    over!(1, 2, 4, 8, 16, 32);
    sums
}

/// Turns a whole batch's inflows into heads. Something else may be done `meanwhile` for each layer, since most of this is waiting.
#[inline(always)]
pub(crate) fn solve_batch<const N: usize, const LANES: usize>(
    tied: &[Column<N>; BATCH],
    below: &[Column<N>; BATCH],
    inflows: &mut [Column<N>; BATCH],
    meanwhile: impl Fn(usize),
) {
    if const { LANES == 16 } {
        return solve_together::<N, 1, BATCH>(tied, below, inflows, meanwhile);
    } else if const { LANES == 8 } {
        return solve_together::<N, BATCH, BATCH>(tied, below, inflows, meanwhile);
    }
    (0..N).for_each(meanwhile);
    for ((tied, below), inflows) in tied.as_chunks().0.iter().zip(below.as_chunks().0).zip(inflows.as_chunks_mut().0) {
        solve_together::<N, 4, 4>(tied, below, inflows, |_| ());
    }
}

/// Each layer has `L` lanes. They are one vector of AVX-512 if `M` is 1, and otherwise `M` is `L`.
#[inline(always)]
fn solve_together<const N: usize, const M: usize, const L: usize>(
    tied: &[Column<N>; L],
    below: &[Column<N>; L],
    inflows: &mut [Column<N>; L],
    meanwhile: impl Fn(usize),
) {
    let (tied, mut ratios, mut sums) = (all_across(tied), all_across(below), all_across(inflows));
    let [mut from_above, mut carried] = [Column::<M, L>([-0.0; L]); 2];
    for layer in 0..N {
        meanwhile(layer);
        let (below, sum) = (ratios[layer], sums[layer] + carried);
        let pivot = (tied[layer] + below).nonzero() + from_above;
        let inverse = Column::ONE / pivot;
        // The head is zero in a cell that is absent, or tied to nothing.
        (ratios[layer], sums[layer]) = (below * inverse, sum * (inverse * Column([TINY; L]).less_than(pivot)));
        (from_above, carried) = ((tied[layer] + from_above) * ratios[layer], sum * ratios[layer]);
    }
    for layer in (1..N).rev() {
        sums[layer - 1] += ratios[layer - 1] * sums[layer];
    }
    put_all_back(&sums, inflows);
}

/// [`across`], for columns that follow each other. Parting the even numbers from the odd ones, log₂ N times, sorts them by layer.
#[inline(always)]
fn all_across<const N: usize, const M: usize, const L: usize>(columns: &[Column<N>; L]) -> [Column<M, L>; N] {
    if const { M == 1 } {
        let mut layers: [Column<M, L>; N] = *bytemuck::cast_ref(columns);
        written_out!([2, 4, 8], |layers_parted| if layers_parted <= N {
            let mixed = layers;
            written_out!([0, 1, 2, 3], |k| if k < N / 2 {
                let (early, late) = (mixed[2 * k % N], mixed[(2 * k + 1) % N]);
                layers[k % N] = early.shuffled(late, |lane| 2 * lane);
                layers[(N / 2 + k) % N] = early.shuffled(late, |lane| 2 * lane + 1);
            });
        });
        return layers;
    }
    if const { N == 2 && L == BATCH } {
        let (mut layers, numbers) = ([Column::ZERO; N], bytemuck::cast_slice::<_, Column<8>>(columns));
        written_out!([(0, 0), (0, 1), (1, 0), (1, 1)], |(half, layer)| {
            let lanes = numbers[2 * half].shuffled(numbers[2 * half + 1], |lane| 2 * lane + layer);
            layers[layer % N].0[8 * half..][..8].copy_from_slice(&lanes.0);
        });
        return layers;
    }
    *bytemuck::cast_ref(&across::<N, L>(columns, &std::array::from_fn(|lane| lane)))
}

/// The reverse of [`all_across`].
#[inline(always)]
fn put_all_back<const N: usize, const M: usize, const L: usize>(
    layers: &[Column<M, L>; N],
    columns: &mut [Column<N>; L],
) {
    if const { M == 1 } {
        let mut mixed = *layers;
        written_out!([2, 4, 8], |layers_mixed| if layers_mixed <= N {
            let layers = mixed;
            written_out!([0, 1, 2, 3], |k| if k < N / 2 {
                let (even, odd) = (layers[k % N], layers[(N / 2 + k) % N]);
                mixed[2 * k % N] = even.shuffled(odd, |lane| lane % 2 * L + lane / 2);
                mixed[(2 * k + 1) % N] = even.shuffled(odd, |lane| lane % 2 * L + (L + lane) / 2);
            });
        });
        *columns = *bytemuck::cast_ref(&mixed);
    } else if const { N == 2 && L == BATCH } {
        let (layers, numbers) = (bytemuck::cast_slice::<_, Column<8>>(layers), bytemuck::cast_slice_mut(columns));
        written_out!([0_usize, 1, 2, 3], |k| {
            numbers[k] = layers[k / 2].shuffled(layers[2 + k / 2], |lane| lane % 2 * 8 + k % 2 * 4 + lane / 2);
        });
    } else {
        put_back::<N, L>(bytemuck::cast_ref(layers), columns, &std::array::from_fn(|lane| lane));
    }
}

/// Turns the conductances to given heads into inverse pivots, and those below into their ratios to the pivots.
#[inline(always)]
fn factor<const N: usize, const M: usize, const L: usize>(
    inverses: &mut [Column<M, L>; N],
    ratios: &mut [Column<M, L>; N],
) {
    let mut from_above = Column::ZERO;
    for (inverse, ratio) in inverses.iter_mut().zip(ratios) {
        let (tied, below) = (*inverse + from_above, *ratio);
        // It is zero for a cell that is absent, or tied to nothing.
        *inverse = Column([TINY; L]).less_than(tied + below) / (tied + below).nonzero();
        *ratio = below * *inverse;
        from_above = tied * *ratio;
    }
}

#[inline(always)]
fn invert_pivots<const N: usize, const M: usize, const L: usize>(tied: &mut [Column<N>], below: &[Column<N>]) {
    for (tied, below) in tied.as_chunks_mut::<L>().0.iter_mut().zip(below.as_chunks().0) {
        let mut inverses = all_across::<N, M, L>(tied);
        factor(&mut inverses, &mut all_across(below));
        put_all_back(&inverses, tied);
    }
}

/// At most `L` ladders.
#[inline(always)]
fn eliminate<const N: usize, const L: usize>(ladders: &mut [Column<N>], length: usize) {
    // Lanes that are left over repeat the last ladder.
    let starts: [usize; L] = std::array::from_fn(|lane| (lane * length).min(ladders.len() - length));
    let (mut inverses, mut ratios) = (across(ladders, &starts), across(&ladders[1..], &starts));
    factor(&mut inverses, &mut ratios);
    if length == 2 {
        put_back(&inverses, ladders, &starts);
    }
    for inflows in 2..length {
        let (mut sums, mut carried) = (across(&ladders[inflows..], &starts), Column::ZERO);
        for layer in 0..N {
            let sum = sums[layer] + carried;
            (sums[layer], carried) = (sum * inverses[layer], sum * ratios[layer]);
        }
        for layer in (1..N).rev() {
            sums[layer - 1] += ratios[layer - 1] * sums[layer];
        }
        put_back(&sums, &mut ladders[inflows..], &starts);
    }
}

/// Each layer of some columns.
#[inline(always)]
fn across<const N: usize, const L: usize>(columns: &[Column<N>], which: &[usize; L]) -> [Column<L>; N] {
    let mut layers = [Column::ZERO; N];
    #[cfg(target_arch = "x86_64")]
    if const { needs_avx2(L) && N.is_multiple_of(4) } {
        use std::arch::x86_64::*;
        for lane in (0..L / 8).map(|k| 8 * k) {
            for layer in (0..N / 4).map(|k| 4 * k) {
                let at = |k: usize| columns[which[lane + k]].0[layer..layer + 4].as_ptr();
                // SAFETY: only a processor with AVX2 is given so many lanes, and each pointer is to a slice of the right length.
                unsafe {
                    let rows = turned([
                        _mm256_loadu2_m128(at(4), at(0)),
                        _mm256_loadu2_m128(at(5), at(1)),
                        _mm256_loadu2_m128(at(6), at(2)),
                        _mm256_loadu2_m128(at(7), at(3)),
                    ]);
                    for k in 0..4 {
                        _mm256_storeu_ps(layers[layer + k].0[lane..lane + 8].as_mut_ptr(), rows[k]);
                    }
                }
            }
        }
        return layers;
    }
    for (lane, &i) in which.iter().enumerate() {
        (0..N).for_each(|layer| layers[layer].0[lane] = columns[i].0[layer]);
    }
    layers
}

/// The reverse of [`across`].
#[inline(always)]
fn put_back<const N: usize, const L: usize>(layers: &[Column<L>; N], columns: &mut [Column<N>], which: &[usize; L]) {
    #[cfg(target_arch = "x86_64")]
    if const { needs_avx2(L) && N.is_multiple_of(4) } {
        use std::arch::x86_64::*;
        for lane in (0..L / 8).map(|k| 8 * k) {
            for layer in (0..N / 4).map(|k| 4 * k) {
                let at = |k: usize| layers[layer + k].0[lane..lane + 8].as_ptr();
                // SAFETY: as in `across`.
                unsafe {
                    let rows = turned([
                        _mm256_loadu_ps(at(0)),
                        _mm256_loadu_ps(at(1)),
                        _mm256_loadu_ps(at(2)),
                        _mm256_loadu_ps(at(3)),
                    ]);
                    for k in 0..4 {
                        let halves = [_mm256_castps256_ps128(rows[k]), _mm256_extractf128_ps::<1>(rows[k])];
                        for half in 0..2 {
                            _mm_storeu_ps(
                                columns[which[lane + k + 4 * half]].0[layer..layer + 4].as_mut_ptr(),
                                halves[half],
                            );
                        }
                    }
                }
            }
        }
        return;
    }
    for (lane, &i) in which.iter().enumerate() {
        (0..N).for_each(|layer| columns[i].0[layer] = layers[layer].0[lane]);
    }
}

/// Transposes the square of four by four in each half.
///
/// # Safety
/// The processor must have AVX.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
unsafe fn turned([a, b, c, d]: [std::arch::x86_64::__m256; 4]) -> [std::arch::x86_64::__m256; 4] {
    use std::arch::x86_64::*;
    // SAFETY: the caller has seen to it.
    unsafe {
        let (low, high) = (
            [_mm256_unpacklo_ps(a, b), _mm256_unpacklo_ps(c, d)],
            [_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d)],
        );
        [
            _mm256_shuffle_ps::<0x44>(low[0], low[1]),
            _mm256_shuffle_ps::<0xEE>(low[0], low[1]),
            _mm256_shuffle_ps::<0x44>(high[0], high[1]),
            _mm256_shuffle_ps::<0xEE>(high[0], high[1]),
        ]
    }
}
