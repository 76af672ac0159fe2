//! Fetching the next grid row from memory while the last few are worked on.
//!
//! A pass reads a row from memory once and then works on it in the cache for several stages. The processor's own
//! prefetcher sees only the first of those, and stops at every page, so without this the two never overlap.

use arrayvec::ArrayVec;
use bytemuck::Pod;

use super::CACHE_LINE_BYTES;

/// Memory that is yet to be asked for. It holds addresses and no borrows, since a prefetch reads nothing.
#[derive(Default)]
pub(crate) struct Prefetch {
    ranges: ArrayVec<std::ops::Range<*const u8>, 16>,
    bytes: usize,
}

impl Prefetch {
    pub fn add<T: Pod>(&mut self, numbers: &[T]) {
        self.ranges.push(bytemuck::cast_slice(numbers).as_ptr_range());
        self.bytes += size_of_val(numbers);
    }

    /// Asks for one part in so many of all that was added.
    #[inline]
    pub fn part(&mut self, parts: usize) {
        let mut lines = self.bytes.div_ceil(parts * CACHE_LINE_BYTES);
        while let Some(range) = self.ranges.last_mut() {
            while range.start < range.end {
                if lines == 0 {
                    return;
                }
                prefetch(range.start);
                (range.start, lines) = (range.start.wrapping_add(CACHE_LINE_BYTES), lines - 1);
            }
            self.ranges.pop();
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
    // SAFETY: every x86-64 has the instruction, and it never faults, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T1>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch(_: *const u8) {}
