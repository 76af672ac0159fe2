//! Vectors in every format.
#![no_main]

use freewheel_model::Vector;

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    if let Ok(vector) = Vector::from_bytes(file.to_vec().into()) {
        let last = vector.len().saturating_sub(1000)..vector.len();
        assert!(vector.window(last).iter().all(|value| value.is_finite()));
    }
});
