//! All that a peer can send once TLS has let it in: hellos, frames and blobs.
#![no_main]

use freewheel_node::fuzzing::{self, CLUSTER};

libfuzzer_sys::fuzz_target!(|input: (Option<bool>, &[u8])| {
    let (for_blobs, rest) = input;
    // A sound hello, since the fuzzer would be slow to find one.
    let hello = for_blobs.map(|for_blobs| {
        let packet = [b"FREEWHEEL\x01\0", &CLUSTER.0[..], &[0, 127, 0, 0, 1, 80, for_blobs.into()]].concat();
        [&(packet.len() as u32).to_le_bytes()[..], &packet].concat()
    });
    let hello = hello.unwrap_or_default();
    let taken_in = fuzzing::connection(&[&hello, rest].concat());
    if for_blobs == Some(false) && rest.starts_with(&[0; 4]) {
        assert!(taken_in > 0, "the hello above is out of date");
    }
});
