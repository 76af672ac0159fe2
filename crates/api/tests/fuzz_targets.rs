//! Each fuzz target is given an empty input, as a fuzzer first does, so one that can no longer start is noticed.
//!
//! This crate stands in for `libfuzzer-sys` and for the targets' own library. It is here since the API has all that they use.

extern crate self as freewheel_fuzz;
extern crate self as libfuzzer_sys;

#[path = "../../../fuzz/src/lib.rs"]
mod shared;
pub use shared::*;

macro_rules! fuzz_target {
    (|$input:ident: $kind:ty| $body:block) => {
        #[test]
        fn starts() {
            let $input = <$kind>::default();
            $body
        }
    };
}
pub(crate) use fuzz_target;

macro_rules! targets {
    ($($name:ident)*) => {
        #[path = "../../../fuzz/targets"]
        #[allow(unused_attributes, reason = "each is also a program, with no `main`")]
        mod targets {
            $(mod $name;)*
        }
        const STARTED: &[&str] = &[$(stringify!($name)),*];
    };
}

targets!(
    annexes aquifer catalog forcing frames gallery_name layout links matrix_market nonlinear npz ownership packed patch petsc
    pieces vector zarr
);

/// They need a feature of the node that the product must not have. The tests in its `fuzzing.rs` stand for them.
const OF_THE_NODE: &[&str] = &["catalog_file", "connection", "etcd_answer", "folder", "gateway"];

#[test]
fn no_target_is_left_out() {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../fuzz/targets")).unwrap() {
        let path = file.unwrap().path();
        let name = path.file_stem().unwrap().to_str().unwrap();
        assert!(STARTED.contains(&name) || OF_THE_NODE.contains(&name), "{name} is not started");
    }
}
