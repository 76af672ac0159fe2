//! Blobs as they are written and sent. Packing loses nothing, and no bytes are unsafe to unpack.
#![no_main]

use bytes::Bytes;
use freewheel_model::{Hash, Packed};

libfuzzer_sys::fuzz_target!(|input: (u8, u16, Vec<(u16, u8)>, &[u8])| {
    let (zeros, plain_length, edits, bytes) = input;
    let plain = Bytes::from([&vec![0; 16 * usize::from(zeros) + 1], bytes].concat());
    let packed = Packed::new(plain.clone());
    assert!(packed.matches(Hash::of(&plain)) && packed.clone().unpack() == Some(plain));

    let damaged = Packed { bytes: freewheel_fuzz::edited(&packed.bytes, &edits).into(), ..packed };
    for blob in [damaged, Packed { bytes: bytes.to_vec().into(), plain_length: plain_length.into() }] {
        if let Some(plain) = blob.clone().unpack() {
            assert!(plain.len() == blob.plain_length && blob.matches(Hash::of(&plain)));
        }
    }
});
