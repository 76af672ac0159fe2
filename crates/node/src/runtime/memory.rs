//! Keeping page faults off the job's clock.

/// Stops the allocator from returning every freed buffer to the kernel, only to fault it in again for the next sweep.
pub fn tune_allocator() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `mallopt` only sets parameters, under the allocator's own lock.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 16 << 20);
    }
}

/// Zeros that take no memory until they are written.
pub fn large_buffer(length: usize) -> Vec<u8> {
    vec![0; length]
}
