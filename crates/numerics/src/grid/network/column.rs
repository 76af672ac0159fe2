//! One number for each layer under a place, with arithmetic in vector instructions.

use std::{
    array,
    ops::{Add, AddAssign, Div, Mul, Sub, SubAssign},
};

use bytemuck::{Pod, Zeroable};

use super::lanes::{self, in_vectors};
use crate::grid::written_out;

/// Stands in for a sum of conductances that is zero, so that dividing by it is harmless.
pub(crate) const TINY: f32 = 1e-30;

/// `N` is at most 64, and layers beyond the model's are absent cells. With more than `N` lanes it is several columns side by side,
/// as a [`Bundle`](super::Bundle) reads them, and each gets the bits that it would get alone.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Column<const N: usize, const W: usize = N>(pub [f32; W]);

impl<const N: usize, const W: usize> Column<N, W> {
    pub const ZERO: Self = Self([0.0; W]);
    pub const ONE: Self = Self([1.0; W]);

    #[inline(always)]
    pub const fn all(value: f32) -> Self {
        Self([value; W])
    }

    #[inline(always)]
    pub fn by_layer(value: impl FnMut(usize) -> f32) -> Self {
        Self(array::from_fn(value))
    }

    /// Each layer takes the value of the one `steps` below it. The top layers wrap round to the bottom, where they
    /// always meet the conductance out of the last layer, which is zero.
    #[inline(always)]
    pub fn raised(self, steps: usize) -> Self {
        if const { W > N } {
            return self.shuffled(self, |lane| lane - lane % N + (lane + steps) % N);
        }
        let (vectors, rest) = (steps / lanes::lanes(W), steps % lanes::lanes(W));
        // Sixteen lanes of narrower columns have been seen to.
        in_vectors!(
            self.raised_by_vectors(vectors),
            self.raised_by_vectors(vectors + 1),
            |near, far| _mm512_or_ps(near, far),
            {
                let from = _mm256_add_epi32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32(rest as i32));
                let is_far = _mm256_castsi256_ps(_mm256_cmpgt_epi32(from, _mm256_set1_epi32(7)));
                _mm256_blendv_ps(_mm256_permutevar8x32_ps(near, from), _mm256_permutevar8x32_ps(far, from), is_far)
            },
            match (rest, _mm_shuffle_ps::<0x0F>(near, far)) {
                (0, _) => near,
                (1, seam) => _mm_shuffle_ps::<0x89>(near, seam),
                (2, _) => _mm_shuffle_ps::<0x4E>(near, far),
                (_, seam) => _mm_shuffle_ps::<0x98>(seam, far),
            }
        );
        Self::by_layer(|layer| self.0[(layer + steps) % W])
    }

    /// Each lane takes one `from` those of this and then of another. Which it is must be known when compiling.
    #[inline(always)]
    pub fn shuffled(self, other: Self, from: impl Fn(usize) -> usize) -> Self {
        #[cfg(target_arch = "x86_64")]
        if const { W == 8 || W == 16 && N < W } {
            use std::arch::x86_64::*;
            let (mut lanes, mut result) = ([0_i32; 16], Self::ZERO);
            written_out!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], |lane| lanes[lane] =
                from(lane % W) as i32);
            let (a, b, lanes, to) = (self.0.as_ptr(), other.0.as_ptr(), lanes.as_ptr(), result.0.as_mut_ptr());
            // SAFETY: as in `in_vectors`.
            unsafe {
                if const { W == 16 } {
                    _mm512_storeu_ps(
                        to,
                        _mm512_permutex2var_ps(_mm512_loadu_ps(a), _mm512_loadu_epi32(lanes), _mm512_loadu_ps(b)),
                    );
                } else {
                    let lanes = _mm256_loadu_si256(lanes.cast());
                    let (a, b) = (
                        _mm256_permutevar8x32_ps(_mm256_loadu_ps(a), lanes),
                        _mm256_permutevar8x32_ps(_mm256_loadu_ps(b), lanes),
                    );
                    _mm256_storeu_ps(
                        to,
                        _mm256_blendv_ps(a, b, _mm256_castsi256_ps(_mm256_cmpgt_epi32(lanes, _mm256_set1_epi32(7)))),
                    );
                }
            }
            return result;
        }
        Self::by_layer(|lane| [self, other][from(lane) / W].0[from(lane) % W])
    }

    #[inline(always)]
    fn raised_by_vectors(self, vectors: usize) -> Self {
        let (mut raised, lanes) = (self, lanes::lanes(W));
        for k in 0..W / lanes {
            raised.0[k * lanes..][..lanes].copy_from_slice(&self.0[(k + vectors) * lanes % W..][..lanes]);
        }
        raised
    }

    /// The reverse of [`raised`](Self::raised).
    #[inline(always)]
    pub fn lowered(self, steps: usize) -> Self {
        self.raised(N - steps % N)
    }

    #[inline(always)]
    pub fn max(self, other: Self) -> Self {
        in_vectors!(self, other, |a, b| _mm512_max_ps(a, b), _mm256_max_ps(a, b), _mm_max_ps(a, b));
        Self::by_layer(|layer| if self.0[layer] > other.0[layer] { self.0[layer] } else { other.0[layer] })
    }

    /// Two columns of whole numbers under 2¹⁶, in the bits of one.
    #[inline(always)]
    pub fn paired(self, other: Self) -> Self {
        in_vectors!(
            self,
            other,
            |a, b| _mm512_castsi512_ps(_mm512_or_si512(
                _mm512_cvttps_epi32(a),
                _mm512_slli_epi32::<16>(_mm512_cvttps_epi32(b))
            )),
            _mm256_castsi256_ps(_mm256_or_si256(
                _mm256_cvttps_epi32(a),
                _mm256_slli_epi32::<16>(_mm256_cvttps_epi32(b))
            )),
            _mm_castsi128_ps(_mm_or_si128(_mm_cvttps_epi32(a), _mm_slli_epi32::<16>(_mm_cvttps_epi32(b))))
        );
        Self::by_layer(|layer| f32::from_bits(self.0[layer] as u32 | (other.0[layer] as u32) << 16))
    }

    /// The reverse of [`paired`](Self::paired).
    #[inline(always)]
    pub fn unpaired(self) -> [Self; 2] {
        [self.bits::<0>(), self.bits::<16>()]
    }

    /// The sixteen from this one up, as a number.
    #[inline(always)]
    fn bits<const FIRST: i32>(self) -> Self {
        in_vectors!(
            self,
            Self([f32::from_bits(0xFFFF); W]),
            |a, b| _mm512_cvtepi32_ps(_mm512_and_si512(
                _mm512_srlv_epi32(_mm512_castps_si512(a), _mm512_set1_epi32(FIRST)),
                _mm512_castps_si512(b)
            )),
            _mm256_cvtepi32_ps(_mm256_and_si256(
                _mm256_srli_epi32::<FIRST>(_mm256_castps_si256(a)),
                _mm256_castps_si256(b)
            )),
            _mm_cvtepi32_ps(_mm_and_si128(_mm_srli_epi32::<FIRST>(_mm_castps_si128(a)), _mm_castps_si128(b)))
        );
        Self::by_layer(|layer| f32::from((self.0[layer].to_bits() >> FIRST) as u16))
    }

    /// Two columns of any numbers that are not negative, in the bits of one. Each is rounded to its upper sixteen, as a bfloat16.
    #[inline(always)]
    pub fn shortened(self, other: Self) -> Self {
        in_vectors!(
            self,
            other,
            |a, b| {
                let [a, b] = [_mm512_castps_si512(a), _mm512_castps_si512(b)];
                let (a, b) =
                    (_mm512_add_epi32(a, _mm512_set1_epi32(0x8000)), _mm512_add_epi32(b, _mm512_set1_epi32(0x8000)));
                _mm512_castsi512_ps(_mm512_mask_blend_epi16(0x5555_5555, a, _mm512_srli_epi32::<16>(b)))
            },
            {
                let [a, b] = [_mm256_castps_si256(a), _mm256_castps_si256(b)];
                let (a, b) =
                    (_mm256_add_epi32(a, _mm256_set1_epi32(0x8000)), _mm256_add_epi32(b, _mm256_set1_epi32(0x8000)));
                _mm256_castsi256_ps(_mm256_blend_epi16::<0x55>(a, _mm256_srli_epi32::<16>(b)))
            },
            {
                let [a, b] = [_mm_castps_si128(a), _mm_castps_si128(b)];
                let (a, b) = (_mm_add_epi32(a, _mm_set1_epi32(0x8000)), _mm_add_epi32(b, _mm_set1_epi32(0x8000)));
                _mm_castsi128_ps(_mm_or_si128(_mm_and_si128(a, _mm_set1_epi32(-0x10000)), _mm_srli_epi32::<16>(b)))
            }
        );
        let upper = |number: f32| number.to_bits().wrapping_add(0x8000) & 0xFFFF_0000;
        Self::by_layer(|layer| f32::from_bits(upper(self.0[layer]) | upper(other.0[layer]) >> 16))
    }

    /// The reverse of [`shortened`](Self::shortened).
    #[inline(always)]
    pub fn lengthened(self) -> [Self; 2] {
        [self.upper::<0>(), self.upper::<16>()]
    }

    /// The upper sixteen bits, once they have been shifted up by so many.
    #[inline(always)]
    fn upper<const SHIFT: i32>(self) -> Self {
        in_vectors!(
            self,
            Self([f32::from_bits(0xFFFF_0000); W]),
            |a, b| _mm512_and_ps(
                _mm512_castsi512_ps(_mm512_sllv_epi32(_mm512_castps_si512(a), _mm512_set1_epi32(SHIFT))),
                b
            ),
            _mm256_and_ps(_mm256_castsi256_ps(_mm256_slli_epi32::<SHIFT>(_mm256_castps_si256(a))), b),
            _mm_and_ps(_mm_castsi128_ps(_mm_slli_epi32::<SHIFT>(_mm_castps_si128(a))), b)
        );
        Self::by_layer(|layer| f32::from_bits(self.0[layer].to_bits() << SHIFT & 0xFFFF_0000))
    }

    #[inline(always)]
    pub fn sqrt(self) -> Self {
        in_vectors!(self, self, |a, _b| _mm512_sqrt_ps(a), _mm256_sqrt_ps(a), _mm_sqrt_ps(a));
        Self::by_layer(|layer| self.0[layer].sqrt())
    }

    /// To the nearest whole number, from 0 to 2²³.
    #[inline(always)]
    pub fn rounded(self) -> Self {
        (self + Self([8_388_608.0; W])) - Self([8_388_608.0; W])
    }

    /// Safe to divide by.
    #[inline(always)]
    pub fn nonzero(self) -> Self {
        self.max(Self([TINY; W]))
    }

    /// Two conductances one after the other.
    #[inline(always)]
    pub fn in_series(self, other: Self) -> Self {
        self * (other / (self + other).nonzero())
    }

    /// 1 in the layers where this is less than the other, and 0 elsewhere.
    #[inline(always)]
    pub fn less_than(self, other: Self) -> Self {
        in_vectors!(
            self,
            other,
            |a, b| _mm512_maskz_mov_ps(_mm512_cmp_ps_mask::<_CMP_LT_OQ>(a, b), _mm512_set1_ps(1.0)),
            _mm256_and_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(a, b), _mm256_set1_ps(1.0)),
            _mm_and_ps(_mm_cmplt_ps(a, b), _mm_set1_ps(1.0))
        );
        Self::by_layer(|layer| if self.0[layer] < other.0[layer] { 1.0 } else { 0.0 })
    }

    /// Whether it is less than the other in any layer.
    #[inline(always)]
    pub fn falls_below(self, other: Self) -> bool {
        self.layers_below(other) != 0
    }

    /// A bit for each layer in which it is less than the other.
    #[inline(always)]
    pub fn layers_below(self, other: Self) -> u64 {
        #[cfg(target_arch = "x86_64")]
        if const { W.is_multiple_of(4) } {
            use std::arch::x86_64::*;
            if const { W == 16 && N < W } {
                // SAFETY: as in `in_vectors`.
                return unsafe {
                    _mm512_cmp_ps_mask::<_CMP_LT_OQ>(
                        _mm512_loadu_ps(self.0.as_ptr()),
                        _mm512_loadu_ps(other.0.as_ptr()),
                    )
                }
                .into();
            }
            let mut bits = 0;
            for k in (0..W / lanes::lanes(W)).map(|k| k * lanes::lanes(W)) {
                let (a, b) = (self.0[k..].as_ptr(), other.0[k..].as_ptr());
                // SAFETY: as in `in_vectors`.
                let part = unsafe {
                    if const { lanes::needs_avx2(W) } {
                        _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(_mm256_loadu_ps(a), _mm256_loadu_ps(b)))
                    } else {
                        _mm_movemask_ps(_mm_cmplt_ps(_mm_loadu_ps(a), _mm_loadu_ps(b)))
                    }
                };
                bits |= (part as u64) << k;
            }
            return bits;
        }
        #[cfg(target_arch = "x86_64")]
        if const { W == 2 } {
            use std::arch::x86_64::*;
            let [a, b] = [self, other].map(bytemuck::cast::<_, f64>);
            // SAFETY: every such processor has SSE2.
            return unsafe {
                _mm_movemask_ps(_mm_cmplt_ps(_mm_castpd_ps(_mm_set1_pd(a)), _mm_castpd_ps(_mm_set1_pd(b))))
            } as u64
                & 3;
        }
        (0..W).fold(0, |bits, layer| bits | u64::from(self.0[layer] < other.0[layer]) << layer)
    }

    /// Adds it to numbers in double precision, and returns what those have really gained.
    #[inline(always)]
    pub fn add_to(self, sums: &mut [f64; W]) -> Self {
        let mut gained = Self::ZERO;
        #[cfg(target_arch = "x86_64")]
        if const { lanes::needs_avx2(W) } {
            use std::arch::x86_64::*;
            for k in 0..W / 4 {
                // SAFETY: as in `in_vectors`.
                unsafe {
                    let old = _mm256_loadu_pd(sums.as_ptr().add(4 * k));
                    let new = _mm256_add_pd(old, _mm256_cvtps_pd(_mm_loadu_ps(self.0.as_ptr().add(4 * k))));
                    _mm256_storeu_pd(sums.as_mut_ptr().add(4 * k), new);
                    _mm_storeu_ps(gained.0.as_mut_ptr().add(4 * k), _mm256_cvtpd_ps(_mm256_sub_pd(new, old)));
                }
            }
            return gained;
        }
        let old = *sums;
        *sums = array::from_fn(|layer| old[layer] + f64::from(self.0[layer]));
        gained.0 = array::from_fn(|layer| (sums[layer] - old[layer]) as f32);
        gained
    }

    /// Adds the products to sums in double precision, where they neither overflow nor underflow.
    #[inline(always)]
    pub fn add_products(self, other: Self, sums: &mut [f64; W]) {
        *sums = array::from_fn(|layer| sums[layer] + f64::from(self.0[layer]) * f64::from(other.0[layer]));
    }
}

macro_rules! layer_by_layer {
    ($($operator:ident $method:ident $avx512:ident $avx2:ident $sse:ident),+) => {$(
        impl<const N: usize, const W: usize> $operator for Column<N, W> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                in_vectors!(self, other, |a, b| $avx512(a, b), $avx2(a, b), $sse(a, b));
                Self::by_layer(|layer| self.0[layer].$method(other.0[layer]))
            }
        }
    )+};
}
layer_by_layer!(
    Add add _mm512_add_ps _mm256_add_ps _mm_add_ps,
    Sub sub _mm512_sub_ps _mm256_sub_ps _mm_sub_ps,
    Mul mul _mm512_mul_ps _mm256_mul_ps _mm_mul_ps,
    Div div _mm512_div_ps _mm256_div_ps _mm_div_ps
);

impl<const N: usize, const W: usize> Mul<f32> for Column<N, W> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, factor: f32) -> Self {
        self * Self([factor; W])
    }
}

impl<const N: usize, const W: usize> AddAssign for Column<N, W> {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl<const N: usize, const W: usize> SubAssign for Column<N, W> {
    #[inline(always)]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
