//! Matrix Market text, plain or gzipped.
#![no_main]

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    if file.starts_with(b"%%") || file.starts_with(b"\x1f\x8b") {
        freewheel_fuzz::read_and_cut(file.to_vec());
    }
});
