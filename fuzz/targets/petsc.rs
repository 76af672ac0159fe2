//! PETSc's binary matrices.
#![no_main]

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    if file.starts_with(&[0]) {
        freewheel_fuzz::read_and_cut(file.to_vec());
    }
});
