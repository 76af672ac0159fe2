//! Huge pages, for a process that fills gigabytes once and then ends, for as long as they pay.
//!
//! They are seven times cheaper to touch than small ones, and thirty times cheaper to give back. But where a virtual
//! machine has handed its free memory to its host, they are five times dearer. Only trying tells which it is.

use std::{fs, thread, time::Duration};

use libmimalloc_sys::{mi_option_allow_thp, mi_option_set};

const INTERVAL: Duration = Duration::from_millis(10);
/// Twice what the kernel takes over small pages.
const FAIR_S_PER_GIB: f64 = 1.5;
const MOST_WASTED_S: f64 = 0.1;
/// While memory grows by less than this, the kernel's time is spent on something else. It is half a huge page, so that even
/// the slowest are noticed.
const LEAST_GROWTH_GIB: f64 = 1.0 / 1024.0;

/// Large arrays get huge pages from now on, until those prove slow.
// Off by default: see `tune_allocator` in memory.rs.
pub fn try_huge_pages() {
    if let Some(first) = Usage::now()
        && thread::Builder::new().name("pages".into()).spawn(move || watch(first)).is_ok()
    {
        // SAFETY: this only stores a number.
        unsafe { mi_option_set(mi_option_allow_thp, 1) };
    }
}

fn watch(mut last: Usage) {
    let mut wasted_s = 0.0;
    while wasted_s < MOST_WASTED_S {
        thread::sleep(INTERVAL);
        let Some(usage) = Usage::now() else { break };
        wasted_s = usage.wasted_s(std::mem::replace(&mut last, usage), wasted_s);
    }
    tracing::debug!(target: "timeline", "gave up huge pages");
    #[cfg(target_os = "linux")]
    // SAFETY: this takes no pointers, and changes only how later faults are served.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1_u64, 0_u64, 0_u64, 0_u64)
    };
}

#[derive(Clone, Copy)]
struct Usage {
    kernel_s: f64,
    private_gib: f64,
}

impl Usage {
    fn now() -> Option<Self> {
        let sizes = fs::read_to_string("/proc/self/statm").ok()?;
        let mut pages = sizes.split(' ').skip(1).map(|word| word.parse::<f64>().ok());
        let private_pages = pages.next()?? - pages.next()??;
        // SAFETY: any bits are a valid `rusage`, and the call writes only to that.
        let (kernel, page_bytes) = unsafe {
            let mut usage: libc::rusage = std::mem::zeroed();
            libc::getrusage(libc::RUSAGE_SELF, &mut usage);
            (usage.ru_stime, libc::sysconf(libc::_SC_PAGESIZE))
        };
        let kernel_s = kernel.tv_sec as f64 + kernel.tv_usec as f64 / 1e6;
        Some(Self { kernel_s, private_gib: private_pages * page_bytes as f64 / f64::from(1 << 30) })
    }

    /// A running sum of the time beyond what is fair, in which cheap pages earn no credit (Page, 1954).
    fn wasted_s(self, earlier: Self, before_s: f64) -> f64 {
        let growth_gib = self.private_gib - earlier.private_gib;
        let excess_s = self.kernel_s - earlier.kernel_s - FAIR_S_PER_GIB * growth_gib;
        if growth_gib < LEAST_GROWTH_GIB { before_s } else { (before_s + excess_s).max(0.0) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After intervals in which the kernel took so many seconds, and memory grew by so many GiB.
    fn gives_up(intervals: &[(f64, f64)]) -> bool {
        let idle = Usage { kernel_s: 0.0, private_gib: 0.0 };
        let add = |sum, &(kernel_s, private_gib)| Usage { kernel_s, private_gib }.wasted_s(idle, sum);
        intervals.iter().fold(0.0, add) >= MOST_WASTED_S
    }

    #[test]
    fn slow_pages_are_given_up_however_many_quick_ones_came_first() {
        assert!(!gives_up(&[(0.1, 1.0), (5.0, 0.0), (0.1, 1.0)]));
        assert!(gives_up(&[(1.0, 10.0), (0.2, 0.05)]));
        assert!(gives_up(&[(0.3, 0.0), (0.3, 1.0 / 512.0)]));
    }
}
