//! The host's floating-point environment, which we set aside for the length of a call.
//!
//! The numerics make NaN and infinity on purpose, which a host may trap. And the certificate's bounds hold only for
//! rounding to nearest with subnormal numbers, which a host may have turned off.

use std::{cell::Cell, ffi::c_int, ptr};

/// Room for any platform's `fenv_t`.
#[repr(C, align(16))]
#[derive(Clone, Copy)]
struct Environment([u8; 64]);

/// `FE_DFL_ENV`, in both of Linux's C libraries.
const DEFAULT: *const Environment = ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(environment: *mut Environment) -> c_int;
    fn fesetenv(environment: *const Environment) -> c_int;
}

thread_local! {
    static HOST: Cell<Environment> = const { Cell::new(Environment([0; 64])) };
}

/// Runs our own code, which must not unwind, in the default environment.
pub(crate) fn by_default<T>(work: impl FnOnce() -> T) -> T {
    let host = exchange(DEFAULT);
    let outer = HOST.replace(host);
    let outcome = apart(work);
    exchange(&HOST.replace(outer));
    outcome
}

/// Within that, calls the host back in its own.
pub(crate) fn as_the_host<T>(call: impl FnOnce() -> T) -> T {
    exchange(&HOST.get());
    let outcome = apart(call);
    HOST.set(exchange(DEFAULT));
    outcome
}

/// The compiler believes that arithmetic may be moved past a change of environment, but cannot move it out of a call.
#[inline(never)]
fn apart<T>(work: impl FnOnce() -> T) -> T {
    work()
}

fn exchange(next: *const Environment) -> Environment {
    let mut last = Environment([0; 64]);
    // SAFETY: there is room for what is saved, and `next` is the default or was saved in this way.
    unsafe {
        fegetenv(&mut last);
        fesetenv(next);
    }
    last
}
