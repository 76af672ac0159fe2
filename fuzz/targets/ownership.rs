//! Whole layouts, of blocks that are each sound. The certificate must accept exactly those that are one system.
#![no_main]

#[path = "../../crates/certificate/tests/ownership/trial.rs"]
mod trial;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    trial::of_a_matrix(bytes);
    trial::of_a_grid(bytes);
});
