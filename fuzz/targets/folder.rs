//! A worker's files, damaged or cut short. A parcel gives the blob that was written or none, and a label never names another cluster.
#![no_main]

use bytes::Bytes;
use freewheel_node::fuzzing;

libfuzzer_sys::fuzz_target!(|input: ([(u8, Vec<u8>); 3], Vec<(u16, u8)>, Option<u16>)| {
    let (blobs, edits, length) = input;
    let blobs = blobs.map(|(zeros, bytes)| Bytes::from([vec![0; 16 * usize::from(zeros)], bytes].concat()));
    let (damage, is_sound) =
        (|sound: &[u8]| freewheel_fuzz::damaged(sound, &edits, length), edits.is_empty() && length.is_none());
    for (read, written) in fuzzing::parcel(&blobs, damage).into_iter().zip(blobs) {
        assert!(read.map_or(!is_sound, |read| read == written));
    }
    assert!(fuzzing::label_names_its_cluster(damage).unwrap_or(!is_sound));
});
