//! Asking the kernel to run the protocol before the numerics when they share a processor. Refusals are harmless.

use std::time::Duration;

/// Asks for short time slices, with which a waking thread pre-empts others at once (Linux 6.12 and later).
pub fn wake_promptly() {
    adjust_this_thread(0, Duration::from_micros(300));
}

/// Leaves about three quarters of a contested processor to this process's other threads.
pub fn give_way() {
    adjust_this_thread(5, Duration::ZERO);
}

/// A `slice` of zero is the default one.
#[cfg(target_os = "linux")]
fn adjust_this_thread(added_niceness: i32, slice: Duration) {
    let size = size_of::<libc::sched_attr>() as u32;
    // SAFETY: all zeros is a valid `sched_attr`, and both calls stay within the `size` bytes of it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_nice = (attributes.sched_nice + added_niceness).min(19);
            attributes.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn adjust_this_thread(_added_niceness: i32, _slice: Duration) {}

pub fn process_cpu_time() -> Duration {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

pub fn thread_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a `timespec` that outlives the call.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
