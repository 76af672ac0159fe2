//! libfreewheel: the [solver object](freewheel_solver) behind a C interface, which Fortran, PETSc and Python use too.
//!
//! `include/freewheel.h` is generated from this crate, comments included, by its test. `docs/library.md` is the guide.

// The names are those that C sees.
#![allow(non_camel_case_types)]
// A function's comment says what its pointers must be, for the reader of the header.
#![allow(clippy::missing_safety_doc)]

mod certificate;
/// cbindgen:ignore
mod floating_point;
mod options;
mod solver;
mod status;
