//! Columns in explicit vector instructions. Left to itself, the compiler breaks up half of all arithmetic that has a shift in it.
//!
//! A column's width decides which instructions it uses, so a processor without AVX2 must never be given a width that
//! [needs](needs_avx2) it. Only [bundles](super::Bundle) use AVX-512. Every instruction here rounds as the plain arithmetic does.

/// Whether columns of this width are written in AVX2. The widest is not, so that every processor has a width for any model.
#[inline(always)]
pub(crate) const fn needs_avx2(width: usize) -> bool {
    cfg!(target_arch = "x86_64") && width.is_multiple_of(8) && width < 64
}

/// Whether they do on this processor. Narrow ones are compiled both ways, as their ladders fill the lanes across columns.
#[inline(always)]
pub(crate) fn uses_avx2<const N: usize>() -> bool {
    if const { N <= 4 } { needs_avx2(8) && can_run(8) && may_use(8) } else { needs_avx2(N) }
}

/// Whether a vector that runs across columns may have sixteen lanes.
#[inline(always)]
pub(crate) fn uses_avx512() -> bool {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::is_x86_feature_detected as has;
        has!("avx512f") & has!("avx512vl") & has!("avx512dq") & has!("avx512bw") & has!("bmi2") & may_use(16)
    }
    #[cfg(not(target_arch = "x86_64"))]
    false
}

#[cfg(test)]
thread_local! {
    /// By this a test runs what older processors do.
    pub(crate) static MOST_LANES: std::cell::Cell<usize> = const { std::cell::Cell::new(16) };
}

#[cfg(test)]
fn may_use(lanes: usize) -> bool {
    lanes <= MOST_LANES.get()
}

#[cfg(not(test))]
#[inline(always)]
fn may_use(_: usize) -> bool {
    true
}

/// Whether this processor can work on columns of a width.
#[inline(always)]
pub(crate) fn can_run(width: usize) -> bool {
    #[cfg(target_arch = "x86_64")]
    if needs_avx2(width) {
        return is_x86_feature_detected!("avx2");
    }
    let _ = width;
    true
}

/// How many layers a vector holds in columns of a width, if they are written in vectors.
#[inline(always)]
pub(super) const fn lanes(width: usize) -> usize {
    if needs_avx2(width) { 8 } else { 4 }
}

/// Returns from the calling function with a column that is made vector by vector from two others, if their width allows that.
macro_rules! in_vectors {
    ($first:expr, $second:expr, |$a:ident, $b:ident| $avx512:expr, $avx2:expr, $sse:expr) => {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: only a processor with AVX2 is given a width that needs it, and only one with AVX-512 puts columns side by side in
        // sixteen lanes. All have SSE, and the vectors lie within the columns.
        unsafe {
            use std::arch::x86_64::*;
            let (mut result, first, second) = (Self::ZERO, $first, $second);
            if const { W == 16 && N < W } {
                let ($a, $b) = (_mm512_loadu_ps(first.0.as_ptr()), _mm512_loadu_ps(second.0.as_ptr()));
                _mm512_storeu_ps(result.0.as_mut_ptr(), $avx512);
                return result;
            }
            if const { lanes::needs_avx2(W) } {
                for k in 0..W / 8 {
                    let ($a, $b) = (_mm256_loadu_ps(first.0.as_ptr().add(8 * k)), _mm256_loadu_ps(second.0.as_ptr().add(8 * k)));
                    _mm256_storeu_ps(result.0.as_mut_ptr().add(8 * k), $avx2);
                }
                return result;
            }
            if const { W == 2 } {
                let $a = _mm_castpd_ps(_mm_set1_pd(first.0.as_ptr().cast::<f64>().read_unaligned()));
                let $b = _mm_castpd_ps(_mm_set1_pd(second.0.as_ptr().cast::<f64>().read_unaligned()));
                result.0.as_mut_ptr().cast::<f64>().write_unaligned(_mm_cvtsd_f64(_mm_castps_pd($sse)));
                return result;
            }
            if const { W.is_multiple_of(4) && !lanes::needs_avx2(W) } {
                for k in 0..W / 4 {
                    let ($a, $b) = (_mm_loadu_ps(first.0.as_ptr().add(4 * k)), _mm_loadu_ps(second.0.as_ptr().add(4 * k)));
                    _mm_storeu_ps(result.0.as_mut_ptr().add(4 * k), $sse);
                }
                return result;
            }
        }
    };
}
pub(super) use in_vectors;
