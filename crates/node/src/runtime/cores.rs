//! How many threads a worker computes on, unless it is told: the cores that it is given, shared with the other workers
//! that are given the same ones.
//!
//! Those find each other by locks, which the kernel forgets when their holder dies. Each locks one byte of the file that
//! lists the machine's processors, in a range that stands for its cores. That needs no folder, and no right to write.

use std::{
    fs::File,
    ops::Range,
    os::fd::AsRawFd,
    thread,
    time::{Duration, Instant},
};

use freewheel_model::Hash;

use crate::credentials::random;

const MEETING_PLACE: &str = "/sys/devices/system/cpu/online";
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// Far more than any machine has. It only keeps a slip of the hand from taking all memory.
pub const MOST_THREADS: usize = 1024;
/// Each thread may be making a block or setting one up, and no plan counts what that takes for the moment.
const MEMORY_PER_THREAD: u64 = 128 << 20;

pub struct Cores {
    /// What it may use if it is alone.
    pub most: usize,
    /// How many it may run on, whatever its quota.
    allowed: usize,
    /// The file, and the bytes of it that stand for these cores.
    lock: Option<(File, Range<i64>)>,
    is_fixed: bool,
    looked_at: Instant,
}

impl Cores {
    pub fn claim(given: Option<usize>, memory_bytes: u64) -> Self {
        let by_memory = (memory_bytes / MEMORY_PER_THREAD).clamp(1, MOST_THREADS as u64) as usize;
        let most = given.unwrap_or_else(|| thread::available_parallelism().map_or(1, usize::from).min(by_memory));
        let allowed = allowed_cores();
        let number = |hash: Hash| i64::from(u32::from_le_bytes(hash.0.as_chunks().0[0]) >> 2);
        let first = number(Hash::of(format!("{allowed:?}").as_bytes())) << 32;
        let own = first + number(random());
        let file = File::open(MEETING_PLACE).ok().filter(|_| allowed.len() > 1);
        let lock =
            file.filter(|file| lock(file, true, own..own + 1).is_some()).map(|it| (it, first..first + (1 << 32)));
        Self { most, allowed: allowed.len(), lock, is_fixed: given.is_some(), looked_at: Instant::now() }
    }

    /// Its share of them just now.
    pub fn threads(&self) -> usize {
        let Some((file, all)) = self.lock.as_ref().filter(|_| !self.is_fixed) else { return self.most };
        let (mut workers, mut unsearched) = (1, vec![all.clone()]);
        while let Some(range) = unsearched.pop().filter(|_| workers < self.allowed) {
            if let Some(byte) = lock(file, false, range.clone()).filter(|byte| range.contains(byte)) {
                workers += 1;
                unsearched.extend([range.start..byte, byte + 1..range.end].into_iter().filter(|it| !it.is_empty()));
            }
        }
        (self.allowed / workers).clamp(1, self.most)
    }

    /// The same, if it is time to look again.
    pub fn poll(&mut self) -> Option<usize> {
        (self.looked_at.elapsed() >= LOOK_INTERVAL).then(|| {
            self.looked_at = Instant::now();
            self.threads()
        })
    }
}

#[cfg(target_os = "linux")]
fn allowed_cores() -> Vec<usize> {
    let set = rustix::thread::sched_getaffinity(None);
    set.map(|set| (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()).unwrap_or_default()
}

#[cfg(not(target_os = "linux"))]
fn allowed_cores() -> Vec<usize> {
    Vec::new()
}

/// Either takes a lock on these bytes, or finds another's among them. Returns where that begins.
fn lock(file: &File, is_taking: bool, bytes: Range<i64>) -> Option<i64> {
    let (command, kind) =
        if is_taking { (libc::F_OFD_SETLK, libc::F_RDLCK) } else { (libc::F_OFD_GETLK, libc::F_WRLCK) };
    // SAFETY: zeros are a valid `flock`, which is what both commands take, and it outlives the call.
    unsafe {
        let mut lock: libc::flock = std::mem::zeroed();
        (lock.l_type, lock.l_start, lock.l_len) = (kind as _, bytes.start, bytes.end - bytes.start);
        (libc::fcntl(file.as_raw_fd(), command, &raw mut lock) == 0 && lock.l_type != libc::F_UNLCK as libc::c_short)
            .then_some(lock.l_start)
    }
}
