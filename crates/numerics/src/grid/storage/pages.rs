//! Zeroed memory in one piece, so that huge pages can back it. Faulting small pages in costs more than all the
//! arithmetic of set-up.

use bytes::BytesMut;

const CACHE_LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Hands out parts of one allocation, which lives as long as any of them.
pub(crate) struct Pages(BytesMut);

impl Pages {
    /// What is never taken is never touched, so a generous guess costs nothing.
    pub fn expecting(bytes: usize) -> Self {
        let alignment = if bytes >= 4 * HUGE_PAGE_BYTES { HUGE_PAGE_BYTES } else { CACHE_LINE_BYTES };
        let mut memory = BytesMut::zeroed(bytes + alignment);
        let mut aligned = memory.split_off(memory.as_ptr().align_offset(alignment));
        if alignment == HUGE_PAGE_BYTES {
            ask_for_huge_pages(&mut aligned[..bytes]);
        }
        Self(aligned)
    }

    /// Zeros that start on a cache line.
    pub fn take(&mut self, bytes: usize) -> BytesMut {
        let bytes = bytes.next_multiple_of(CACHE_LINE_BYTES);
        if self.0.len() < bytes {
            *self = Self::expecting(bytes);
        }
        self.0.split_to(bytes)
    }
}

#[cfg(target_os = "linux")]
fn ask_for_huge_pages(memory: &mut [u8]) {
    // SAFETY: the range is ours, and this advice changes none of its contents. A refusal only costs time.
    unsafe { libc::madvise(memory.as_mut_ptr().cast(), memory.len(), libc::MADV_HUGEPAGE) };
}

#[cfg(not(target_os = "linux"))]
fn ask_for_huge_pages(_: &mut [u8]) {}
