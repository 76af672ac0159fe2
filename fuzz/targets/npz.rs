//! SciPy's archives, and the arrays inside them.
#![no_main]

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    if file.starts_with(b"PK") {
        freewheel_fuzz::read_and_cut(file.to_vec());
    }
});
