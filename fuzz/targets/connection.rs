//! All that a peer can send once TLS has let it in: hellos, frames and blobs.
#![no_main]

use freewheel_node::fuzzing;

libfuzzer_sys::fuzz_target!(|input: (Option<bool>, &[u8])| {
    let (for_blobs, rest) = input;
    let hello = for_blobs.map(fuzzing::hello).unwrap_or_default();
    let taken_in = fuzzing::connection(&[&hello, rest].concat());
    if for_blobs == Some(false) && rest.starts_with(&[0; 4]) {
        assert!(taken_in > 0, "a sound hello was refused");
    }
});
