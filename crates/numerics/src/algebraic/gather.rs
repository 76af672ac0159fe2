//! Fetching eight numbers from anywhere in a vector, which is most of what a sparse kernel does.
//!
//! The instruction for that is twice as quick as single loads on processors that also have AVX-VNNI, and on older ones it may
//! be several times slower. Either way the numbers are the same.

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{_mm256_i32gather_pd, _mm256_i32gather_ps};

pub(super) const WIDTH: usize = 8;
/// A stream of entries is fetched so many bytes ahead, since the processor does not look past the end of a page.
pub(super) const AHEAD: usize = 2048;

#[derive(Clone, Copy)]
pub(super) struct Gather {
    is_at_once: bool,
}

/// Compiles a kernel for each kind of processor, and runs it. It must be marked `#[inline(always)]`.
#[inline(always)]
pub(super) fn gathering<R>(kernel: impl FnOnce(Gather) -> R) -> R {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn with_avx2<R, const IS_AT_ONCE: bool>(kernel: impl FnOnce(Gather) -> R) -> R {
            kernel(Gather { is_at_once: IS_AT_ONCE })
        }
        let run = if is_x86_feature_detected!("avxvnni") { with_avx2::<R, true> } else { with_avx2::<R, false> };
        // SAFETY: the processor has AVX2.
        return unsafe { run(kernel) };
    }
    kernel(Gather { is_at_once: false })
}

impl Gather {
    /// # Safety
    /// Every place must lie within `from`, and be under 2³¹.
    #[inline(always)]
    pub unsafe fn singles(self, from: &[f32], places: [u32; WIDTH]) -> [f32; WIDTH] {
        #[cfg(target_arch = "x86_64")]
        if self.is_at_once {
            // SAFETY: only `gathering` sets the flag, once it has seen AVX2. The caller vouches for the places.
            return bytemuck::cast(unsafe { _mm256_i32gather_ps::<4>(from.as_ptr(), bytemuck::cast(places)) });
        }
        // SAFETY: the caller vouches for the places.
        places.map(|i| unsafe { *from.get_unchecked(i as usize) })
    }

    /// # Safety
    /// As for [`Gather::singles`].
    #[inline(always)]
    pub unsafe fn doubles(self, from: &[f64], places: [u32; WIDTH]) -> [f64; WIDTH] {
        #[cfg(target_arch = "x86_64")]
        if self.is_at_once {
            let ([low, high], from) = (bytemuck::cast(places), from.as_ptr());
            // SAFETY: as for `singles`.
            return bytemuck::cast(unsafe {
                [_mm256_i32gather_pd::<8>(from, low), _mm256_i32gather_pd::<8>(from, high)]
            });
        }
        // SAFETY: the caller vouches for the places.
        places.map(|i| unsafe { *from.get_unchecked(i as usize) })
    }
}
