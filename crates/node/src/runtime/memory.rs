//! Keeping page faults off the job's clock.
//!
//! Touching a megabyte of new memory costs about 0.8 ms, and ten times that when a virtual machine must first get it
//! from its host. So what is freed is kept for a while, and should be used again before anything new is.
//!
//! A worker's threads free and take each other's arrays, load after load and job after job. So it keeps them all in [one
//! heap](keep_one_heap) of the system's, which finds the best fit among all that is free. Any other command fills its memory
//! once, and takes its large arrays from mimalloc, which can give it huge pages.
//!
//! Near a limit on memory, what is kept is in the way, and so is the copy of an array that grows. A process then turns
//! *thrifty* for good: all that is new comes from the system, which gives back what is freed.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use libmimalloc_sys::{
    mi_any_heap_contains, mi_collect, mi_option_allow_thp, mi_option_purge_delay, mi_option_set, mi_option_set_default,
};
use mimalloc::MiMalloc;
use rustix::process::{Resource, getrlimit};

use super::allowance::{make_room_for, retry};

/// Up to this size a block is taken without a look at the limits.
const SMALL_BYTES: usize = 512 << 10;
/// Up to this size, blocks are so many that threads would queue for one heap. Frames and letters are among them.
const TINY_BYTES: usize = 128 << 10;
/// Any larger block is a multiple of this with the system's header, since that searches among the distinct sizes that are free.
const GRAIN_BYTES: usize = 16 << 10;
/// The one heap grows by this much at a time, since no thread can touch a new page of it meanwhile.
const GROWTH_BYTES: libc::c_int = 64 << 20;
/// Large blocks are kept four times as long.
const KEEP_FREED_MS: libc::c_long = 5000;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

static MANNER: AtomicU8 = AtomicU8::new(USUAL);
const USUAL: u8 = 0;
const ONE_HEAP: u8 = 1;
const ONE_HEAP_BUT_FOR_THE_TINY: u8 = 2;
const THRIFTY: u8 = 3;

/// The sum of the large blocks that have been freed.
static FREED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct BySize;

fn is_small(size: usize) -> bool {
    size <= SMALL_BYTES
}

/// Whether a new block comes from the system.
fn goes_to_system(size: usize) -> bool {
    match MANNER.load(Relaxed) {
        USUAL => is_small(size),
        ONE_HEAP_BUT_FOR_THE_TINY => size > TINY_BYTES,
        _ => true,
    }
}

fn in_grains(layout: Layout) -> Layout {
    let size = (layout.size() + size_of::<usize>()).next_multiple_of(GRAIN_BYTES) - size_of::<usize>();
    if layout.size() > TINY_BYTES { Layout::from_size_align(size, layout.align()).unwrap_or(layout) } else { layout }
}

fn is_the_systems(block: *mut u8) -> bool {
    // SAFETY: it takes any address.
    !unsafe { mi_any_heap_contains(block.cast()) }
}

fn prepare_for(size: usize) {
    if !is_small(size) {
        make_room_for(size);
    }
}

/// If the process dies of this, its next start should know whose doing that was.
fn noted(size: usize, allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let block = Some(allocate()).filter(|block| !block.is_null()).unwrap_or_else(|| retry(size, allocate));
    if block.is_null() {
        crate::containment::note_failed_allocation(size);
    } else if !is_small(size) {
        crate::containment::note_large_allocation(size);
    }
    block
}

// SAFETY: a block goes back to the allocator that it came from, since mimalloc is asked whose it is.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size = layout.size();
        prepare_for(size);
        // SAFETY: the caller's promises are passed on.
        noted(size, || unsafe {
            if goes_to_system(size) { System.alloc(in_grains(layout)) } else { MiMalloc.alloc(layout) }
        })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let size = layout.size();
        prepare_for(size);
        // SAFETY: as above.
        noted(size, || unsafe {
            if goes_to_system(size) { System.alloc_zeroed(in_grains(layout)) } else { MiMalloc.alloc_zeroed(layout) }
        })
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if !is_small(layout.size()) {
            FREED_BYTES.fetch_add(layout.size(), Relaxed);
        }
        // SAFETY: as above.
        unsafe {
            if is_the_systems(block) {
                System.dealloc(block, in_grains(layout))
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        prepare_for(size.saturating_sub(layout.size()));
        // The system would hold the lock of its one heap while it copied.
        let is_long_copy = size > layout.size() && !is_small(size) && MANNER.load(Relaxed) != THRIFTY;
        // SAFETY: as above. A block that moves is copied into a new one, no further than the shorter's end.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            match (is_the_systems(block), goes_to_system(size)) {
                (true, true) if !is_long_copy => {
                    noted(size, || System.realloc(block, in_grains(layout), in_grains(new).size()))
                }
                (false, false) => noted(size, || MiMalloc.realloc(block, layout, size)),
                _ => {
                    let moved = self.alloc(new);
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

pub(super) fn be_thrifty() {
    if MANNER.swap(THRIFTY, Relaxed) != THRIFTY {
        // SAFETY: these take any values, and this is never called from within either allocator.
        unsafe {
            mi_collect(true);
            mi_option_set(mi_option_purge_delay, 0);
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            for (option, value) in
                [(libc::M_TRIM_THRESHOLD, 128 << 10), (libc::M_TOP_PAD, 128 << 10), (libc::M_MMAP_MAX, 1 << 16)]
            {
                libc::mallopt(option, value);
            }
        }
    }
}

/// For a worker, before it starts its threads. With a heap for each thread, or with mimalloc, its peak was 80 bytes a cell
/// higher (journal/whole-machines.md). What it frees stays until a [`Sweeper`] gives it back.
pub(super) fn keep_one_heap(is_crowded: bool) {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: these only store numbers.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
        let manner = if is_crowded { ONE_HEAP_BUT_FOR_THE_TINY } else { ONE_HEAP };
        if MANNER.compare_exchange(USUAL, manner, Relaxed, Relaxed).is_ok() {
            libc::mallopt(libc::M_MMAP_MAX, 0);
            libc::mallopt(libc::M_TRIM_THRESHOLD, -1);
            libc::mallopt(libc::M_TOP_PAD, GROWTH_BYTES);
        }
    }
}

/// Whether what one thread frees is kept for any other.
pub(super) fn has_one_heap() -> bool {
    matches!(MANNER.load(Relaxed), ONE_HEAP | ONE_HEAP_BUT_FOR_THE_TINY)
}

/// Gives back what has been freed, once nearly all of that has lain for a while. A job would have to touch it anew, so
/// none must be running.
pub(super) struct Sweeper {
    looked_at: Instant,
    freed_bytes: usize,
}

/// Whether a task has begun since the [`Sweeper`] last looked.
pub(super) static HAS_WORKED: AtomicBool = AtomicBool::new(false);

impl Sweeper {
    const INTERVAL: Duration = Duration::from_secs(20);

    pub fn new() -> Self {
        Self { looked_at: Instant::now(), freed_bytes: 0 }
    }

    pub fn poll(&mut self) {
        if self.looked_at.elapsed() >= Self::INTERVAL {
            let lately = FREED_BYTES.swap(0, Relaxed);
            (self.looked_at, self.freed_bytes) = (Instant::now(), self.freed_bytes.saturating_add(lately));
            if !HAS_WORKED.swap(false, Relaxed) && lately < self.freed_bytes / 8 {
                give_back();
                self.freed_bytes = 0;
            }
        }
    }
}

/// Returns to the kernel all the memory that has been freed.
pub(super) fn give_back() {
    // SAFETY: it touches no block that is in use, and this is never called from within the allocator.
    unsafe { mi_collect(true) };
    give_back_small_blocks();
}

/// Returns what threads have freed into heaps of their own, where no other thread could use it.
pub(super) fn give_back_small_blocks() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it touches no block that is in use.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// Keeps freed memory for reuse, as suits a process that is there only to solve. Call it first in `main`.
pub fn tune_allocator() {
    // SAFETY: these calls only store numbers, and take any value.
    unsafe {
        mi_option_set_default(mi_option_purge_delay, KEEP_FREED_MS);
        // Huge pages save page faults, but are off because a worker gained nothing: its set-up took 6.8 processor
        // seconds either way (journal/storing-less.md), and where a guest hands memory back its first sweep came at 1.4
        // and 2.1 s, for 0.65 and 0.87 without (journal/layered-grids.md). Turn them on, by `try_huge_pages`, in a
        // process that fills gigabytes once and ends. `solve` does, and ranked pages in 2.5 to 3.0 s for 3.0 to 3.6
        // (journal/pagerank-again.md).
        mi_option_set_default(mi_option_allow_thp, 0);
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        {
            libc::mallopt(libc::M_MMAP_THRESHOLD, 2 * SMALL_BYTES as i32);
            libc::mallopt(libc::M_TRIM_THRESHOLD, 8 << 20);
        }
    }
    // These limits count the gigabyte that mimalloc sets aside at once, though it is never touched.
    if [Resource::Data, Resource::As].into_iter().any(|it| getrlimit(it).current.is_some()) {
        be_thrifty();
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

    #[test]
    fn arrays_from_before_and_after_it_turned_thrifty_can_grow_and_be_freed() {
        let (mut grown, freed) = (vec![1_u8; 2 << 20], vec![2_u8; 2 << 20]);
        super::be_thrifty();
        let mut later = vec![3_u8; 2 << 20];
        grown.resize(8 << 20, 1);
        later.resize(8 << 20, 3);
        super::give_back();
        for (array, byte) in [(grown, 1), (freed, 2), (later, 3)] {
            assert!(array.iter().all(|&it| it == byte));
        }
    }
}
