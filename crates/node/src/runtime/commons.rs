//! How much is left of the memory that a worker may share with others: its machine's, and its control groups'.
//!
//! The allocator calls on this, so looking allocates nothing.

use std::{fs::File, os::unix::fs::FileExt, path::Path};

pub struct Commons {
    pub limit_bytes: u64,
    table: File,
    is_the_machine: bool,
}

impl Commons {
    pub fn of_machine(limit_bytes: u64) -> Option<Self> {
        Some(Self { limit_bytes, table: File::open("/proc/meminfo").ok()?, is_the_machine: true })
    }

    pub fn of_group(folder: &Path, limit_bytes: u64) -> Option<Self> {
        Some(Self { limit_bytes, table: File::open(folder.join("memory.stat")).ok()?, is_the_machine: false })
    }

    /// Cached files count as left, since the kernel drops those before it kills anybody.
    pub fn left_bytes(&self) -> Option<u64> {
        let mut text = [0; 2048];
        let length = self.table.read_at(&mut text, 0).ok()?;
        let figure = |name| {
            let mut lines = str::from_utf8(&text[..length]).ok()?.lines().map(str::split_ascii_whitespace);
            lines.find_map(|mut words| words.next().filter(|&word| word == name).and(words.next()))?.parse::<u64>().ok()
        };
        if self.is_the_machine {
            figure("MemAvailable:")?.checked_mul(1024)
        } else {
            // As versions 2 and 1 call it.
            Some(self.limit_bytes.saturating_sub(figure("anon").or_else(|| figure("total_rss"))?))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_group_has_left_is_read_afresh_in_either_version() {
        let folder = tempfile::tempdir().unwrap();
        let write = |text| std::fs::write(folder.path().join("memory.stat"), text).unwrap();
        write("anon 300\nfile 600\nanon_thp 0\n");
        let group = Commons::of_group(folder.path(), 1000).unwrap();
        assert_eq!(group.left_bytes(), Some(700));
        write("cache 5\nrss 10\ntotal_cache 50\ntotal_rss_huge 0\ntotal_rss 900\n");
        assert_eq!(group.left_bytes(), Some(100));
    }
}
