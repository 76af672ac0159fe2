//! Finding the limits on a worker's memory, and the free space on its disk.
//!
//! Workers that share a limit must give it the same name, so a name is made from what identifies it to the kernel.

use std::{
    fs::{self, File},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::LazyLock,
};

use freewheel_model::Hash;
use freewheel_protocol::Pool;
use rustix::process::{Resource, getrlimit};

use super::commons::Commons;

/// One of so many parts of a limit is for the program itself and its messages, or this much if that is more.
const PARTS: u64 = 10;
pub const PROGRAM_BYTES: u64 = 10_000_000;

/// What work may be planned for. `given` is a limit from the operator.
pub fn memory(given: Option<u64>) -> Vec<Pool> {
    let usable = |bytes: u64| bytes.saturating_sub(PROGRAM_BYTES.max(bytes / PARTS));
    whole_pools(given).map(|pool| Pool { bytes: usable(pool.bytes), ..pool }).collect()
}

/// The size that this process must never reach.
pub fn hard_limit(given: Option<u64>) -> u64 {
    whole_pools(given).map(|pool| pool.bytes).min().unwrap_or(u64::MAX)
}

fn whole_pools(given: Option<u64>) -> impl Iterator<Item = Pool> {
    let own = [getrlimit(Resource::As).current, getrlimit(Resource::Data).current, given].into_iter().flatten().min();
    let of_group = |(folder, bytes): (PathBuf, u64)| {
        let identity = fs::metadata(folder).ok()?;
        Some(pool(format_args!("group {} {}", identity.dev(), identity.ino()), bytes))
    };
    let machine = physical_memory().map(|bytes| pool("machine", bytes));
    own.map(own_pool).into_iter().chain(own_groups().into_iter().filter_map(of_group)).chain(machine)
}

/// The limits that other processes may be under too.
pub fn commons() -> Vec<Commons> {
    let groups = own_groups().into_iter().filter_map(|(folder, bytes)| Commons::of_group(&folder, bytes));
    groups.chain(physical_memory().and_then(Commons::of_machine)).collect()
}

fn own_groups() -> Vec<(PathBuf, u64)> {
    control_groups(&fs::read_to_string("/proc/self/cgroup").unwrap_or_default(), "/sys/fs/cgroup".as_ref())
}

/// The tightest of the pools, were this process alone under it.
pub fn memory_limit(given: Option<u64>) -> u64 {
    memory(given).iter().map(|pool| pool.bytes).min().unwrap_or(u64::MAX)
}

/// A limit that is this process's alone.
fn own_pool(bytes: u64) -> Pool {
    pool(format_args!("process {} {:?} {bytes}", std::process::id(), fs::read_link("/proc/self/ns/pid").ok()), bytes)
}

pub fn disk(folder: &Path) -> Option<Pool> {
    let (space, device) = (rustix::fs::statvfs(folder).ok()?, fs::metadata(folder).ok()?.dev());
    Some(pool(format_args!("disk {device}"), space.f_bavail.saturating_mul(space.f_frsize)))
}

/// The memory that this process has touched and shares with no other.
pub fn resident_bytes() -> Option<u64> {
    static STATM: LazyLock<Option<File>> = LazyLock::new(|| File::open("/proc/self/statm").ok());
    let mut text = [0; 128];
    let length = STATM.as_ref()?.read_at(&mut text, 0).ok()?;
    let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1).map(|word| word.parse::<u64>().ok());
    Some(pages.next()??.saturating_sub(pages.next()??) * rustix::param::page_size() as u64)
}

fn pool(what: impl std::fmt::Display, bytes: u64) -> Pool {
    let kernel = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    Pool { name: u64::from_le_bytes(Hash::of(format!("{kernel} {what}").as_bytes()).0.as_chunks().0[0]), bytes }
}

fn physical_memory() -> Option<u64> {
    let table = fs::read_to_string("/proc/meminfo").ok()?;
    let kib = table.lines().find_map(|line| line.strip_prefix("MemTotal:"))?.trim().strip_suffix(" kB")?;
    Some(kib.parse::<u64>().ok()? * 1024)
}

/// Each control group with a limit, of version 1 or 2, that a process with this `/proc/self/cgroup` is in or under.
fn control_groups(memberships: &str, root: &Path) -> Vec<(PathBuf, u64)> {
    let mut limits = Vec::new();
    for (controllers, path) in memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':')) {
        let (mount, file) = match controllers {
            "" => (root.into(), "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => (root.join("memory"), "memory.limit_in_bytes"),
            _ => continue,
        };
        for group in Path::new(path.trim_start_matches('/')).ancestors().map(|group| mount.join(group)) {
            // Version 2 writes "max" for none, and version 1 a number near 2^63.
            let limit = fs::read_to_string(group.join(file)).ok().and_then(|text| text.trim().parse::<u64>().ok());
            limits.extend(limit.filter(|&bytes| bytes < 1 << 60).map(|bytes| (group, bytes)));
        }
    }
    limits
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_a_group_and_of_those_above_it_are_found_in_either_version() {
        let root = tempfile::tempdir().unwrap();
        let files = [
            ("slurm/memory.max", "9000\n"),
            ("slurm/job/memory.max", "max\n"),
            ("slurm/job/task/memory.max", "3000\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/old/memory.limit_in_bytes", "5000\n"),
        ];
        for (file, text) in files.map(|(file, text)| (root.path().join(file), text)) {
            fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(file, text)).unwrap();
        }
        let limits = |memberships| Vec::from_iter(control_groups(memberships, root.path()).into_iter().map(|it| it.1));
        assert_eq!(limits("0::/slurm/job/task\n"), [3000, 9000]);
        assert_eq!(limits("4:memory:/old\n1:cpu:/slurm\n0::/\n"), [5000]);
    }
}
