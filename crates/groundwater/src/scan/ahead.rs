//! Fetching the next row while this one is worked on.
//!
//! A pass reads dozens of arrays in short bursts, and the processor's own prefetcher would start anew on each. Asking for a whole
//! burst at once only moves the wait. So the lines are asked for a few at a time, from within loops that read no memory.

use std::ops::Range;

use crate::Packed;

const LINE: usize = 64;

#[derive(Default)]
pub struct Ahead {
    /// Addresses.
    wanted: Vec<Range<usize>>,
    current: Range<usize>,
    bytes: usize,
    bytes_a_step: usize,
}

impl Ahead {
    /// Whatever of this part lies within the array.
    #[inline]
    pub fn want<T>(&mut self, array: &[T], part: &Range<usize>) {
        let part = &array[part.start.min(array.len())..part.end.min(array.len())];
        if !part.is_empty() {
            self.wanted.push(part.as_ptr() as usize..part.as_ptr_range().end as usize);
            self.bytes += size_of_val(part);
        }
    }

    #[inline]
    pub fn want_packed(&mut self, array: &Packed, part: &Range<usize>) {
        self.want(array.memory_of(part), &(0..usize::MAX));
    }

    /// All that is wanted is to be fetched in so many steps.
    pub fn pace(&mut self, steps: usize) {
        self.bytes_a_step = std::mem::take(&mut self.bytes).div_ceil(steps.max(1)).next_multiple_of(LINE);
    }

    #[inline(always)]
    pub fn step(&mut self) {
        if self.current.is_empty() {
            self.current = self.wanted.pop().unwrap_or(0..0);
        }
        let end = self.current.end.min(self.current.start + self.bytes_a_step);
        while self.current.start < end {
            fetch(self.current.start);
            self.current.start += LINE;
        }
    }

    pub fn clear(&mut self) {
        self.wanted.clear();
        self.bytes = 0;
    }
}

/// Into the second cache only. A row is larger than the first, and would drive the one in hand out of it.
#[inline(always)]
fn fetch(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that takes any address, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address as *const i8, std::arch::x86_64::_MM_HINT_T1);
    }
    let _ = address;
}
