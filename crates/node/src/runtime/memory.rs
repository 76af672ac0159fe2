//! Keeping page faults off the job's clock.
//!
//! Touching a megabyte of new memory costs about 0.8 ms, and ten times that when a virtual machine must first get it
//! from its host. So large arrays come from mimalloc, which keeps what is freed for a while. It asks for no huge pages:
//! those are just what a guest hands back to its host. Small things stay with the system, to keep an idle worker small.

use std::alloc::{GlobalAlloc, Layout, System};

use libmimalloc_sys::{mi_option_allow_thp, mi_option_purge_delay, mi_option_set_default};
use mimalloc::MiMalloc;

/// Up to this size, mimalloc would set 4 MiB aside for each size and thread.
const SMALL_BYTES: usize = 512 << 10;
/// Large blocks are kept four times as long.
const KEEP_FREED_MS: libc::c_long = 5000;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

struct BySize;

fn is_small(size: usize) -> bool {
    size <= SMALL_BYTES
}

/// If the process dies of this, its next start should know whose doing that was.
fn noted(block: *mut u8, size: usize) -> *mut u8 {
    if block.is_null() {
        crate::containment::note_failed_allocation(size);
    } else if !is_small(size) {
        crate::containment::note_large_allocation(size);
    }
    block
}

// SAFETY: a block is always freed with the size that it was last given, and so by the allocator that it came from.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        let block = unsafe { if is_small(layout.size()) { System.alloc(layout) } else { MiMalloc.alloc(layout) } };
        noted(block, layout.size())
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        let block = unsafe {
            if is_small(layout.size()) { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        };
        noted(block, layout.size())
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { if is_small(layout.size()) { System.dealloc(block, layout) } else { MiMalloc.dealloc(block, layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above. A block that changes allocator is copied into a new one, no further than the shorter's end.
        unsafe {
            match (is_small(layout.size()), is_small(size)) {
                (true, true) => noted(System.realloc(block, layout, size), size),
                (false, false) => noted(MiMalloc.realloc(block, layout, size), size),
                _ => {
                    let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

/// Keeps freed memory for reuse, as suits a process that is there only to solve. Call it first in `main`.
pub fn tune_allocator() {
    // SAFETY: these calls only store numbers, and take any value.
    unsafe {
        mi_option_set_default(mi_option_purge_delay, KEEP_FREED_MS);
        mi_option_set_default(mi_option_allow_thp, 0);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        {
            libc::mallopt(libc::M_MMAP_THRESHOLD, 2 * SMALL_BYTES as i32);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 8 << 20);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_array_keeps_its_contents_as_it_moves_between_allocators() {
        let mut numbers = Vec::new();
        (0..1_000_000_u32).for_each(|number| numbers.push(number));
        assert!(numbers.iter().copied().eq(0..1_000_000));
        numbers.truncate(100);
        numbers.shrink_to_fit();
        assert!(numbers.into_iter().eq(0..100));
    }
}
