//! Keeping page faults off the job's clock.
//!
//! Touching a megabyte of new memory costs about 0.8 ms in small pages, 0.09 ms in huge ones, and up to 3 ms when a
//! virtual machine must first get it from its host. So the heap is mimalloc's, which asks for huge pages, and what is
//! freed is kept for a while.

use libmimalloc_sys::{mi_option_purge_delay, mi_option_set_default};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Large blocks are kept four times as long.
const KEEP_FREED_MS: libc::c_long = 5000;

/// For a process that is there only to solve. Call it first in `main`.
pub fn tune_allocator() {
    // SAFETY: it only stores a number, and takes any value.
    unsafe { mi_option_set_default(mi_option_purge_delay, KEEP_FREED_MS) }
}
