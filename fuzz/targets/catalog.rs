//! Every kind of record in the catalog. `fuzz/seeds` has those of a real cluster, each with its key on the line before it.
#![no_main]

use freewheel_protocol::{Backup, keys};

const BETWEEN_RECORDS: &[u8] = b"\n----\n";

libfuzzer_sys::fuzz_target!(|records: &[u8]| {
    let (mut backup, mut rest) = (Backup::default(), records);
    while let Some((key, after)) = split(rest, b"\n") {
        let value;
        (value, rest) = split(after, BETWEEN_RECORDS).unwrap_or((after, &[]));
        backup.entries.insert(String::from_utf8_lossy(key).into(), value.to_vec().into());
    }
    backup.summary();
    if let Ok(catalog) = backup.read(&[keys::CATALOG]) {
        std::hint::black_box(catalog.datasets().filter(|(dataset, _)| catalog.deletions.contains(dataset.0)).count());
        catalog.layouts.values().for_each(|layout| drop(layout.validate()));
    }
});

fn split<'a>(bytes: &'a [u8], by: &[u8]) -> Option<(&'a [u8], &'a [u8])> {
    bytes.windows(by.len()).position(|it| it == by).map(|at| (&bytes[..at], &bytes[at + by.len()..]))
}
