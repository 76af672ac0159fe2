//! A backup or a replica that is damaged or cut short. It gives a version that was written, or none.
#![no_main]

use freewheel_node::fuzzing;
use freewheel_protocol::{Backup, Writes};

type Version = Vec<(u8, Option<Vec<u8>>)>;

libfuzzer_sys::fuzz_target!(|input: (Vec<Version>, Vec<(u16, u8)>, Option<u16>)| {
    let (versions, edits, length) = input;
    let write = |(key, value): (u8, Option<Vec<u8>>)| (format!("key/{}", key % 8), value.map(Into::into));
    let versions =
        Vec::from_iter(versions.into_iter().map(|version| Writes::from_iter(version.into_iter().map(write))));
    let read = fuzzing::catalog_file(&versions, |sound| freewheel_fuzz::damaged(sound, &edits, length));

    let (read, mut backup) = (read.map(|it| it.entries), Backup::default());
    let written = Vec::from_iter(versions.into_iter().map(|writes| {
        backup.apply(writes);
        backup.entries.clone()
    }));
    assert!(read.as_ref().is_none_or(|read| written.contains(read)));
    assert!(!edits.is_empty() || length.is_some() || read.as_ref() == written.last());
});
