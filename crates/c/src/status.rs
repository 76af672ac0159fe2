//! How a call ends, and the message that explains a failure.

use std::{
    cell::RefCell,
    ffi::{CString, c_char},
    panic::{AssertUnwindSafe, catch_unwind},
};

use freewheel_solver::Error;

/// What every call that can fail returns. The numbers are those of the `freewheel` command's exit status.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum freewheel_status {
    FREEWHEEL_OK = 0,
    /// A fault in the library. The solver should be freed.
    FREEWHEEL_FAILED = 1,
    /// An argument is wrong, and nothing was changed.
    FREEWHEEL_BAD_INPUT = 2,
    /// The tolerance was not reached. `x` holds the best vector found, and the certificate says why.
    FREEWHEEL_NOT_CERTIFIED = 3,
}

thread_local! {
    static MESSAGE: RefCell<CString> = RefCell::default();
}

/// Says why this thread's last failed call failed. The text lasts until another of its calls fails.
#[unsafe(no_mangle)]
pub extern "C" fn freewheel_message() -> *const c_char {
    MESSAGE.with_borrow(|message| message.as_ptr())
}

/// Runs a call. A panic must not unwind into C, nor end a process that is not ours.
pub(crate) fn guarded(call: impl FnOnce() -> Result<(), Error>) -> freewheel_status {
    let (status, message) = match crate::floating_point::by_default(|| catch_unwind(AssertUnwindSafe(call))) {
        Ok(Ok(())) => return freewheel_status::FREEWHEEL_OK,
        Ok(Err(error @ Error::BadInput(_))) => (freewheel_status::FREEWHEEL_BAD_INPUT, error.to_string()),
        Ok(Err(error @ Error::NotCertified(_))) => (freewheel_status::FREEWHEEL_NOT_CERTIFIED, error.to_string()),
        Err(_) => (freewheel_status::FREEWHEEL_FAILED, "a fault in Freewheel, described on standard error".into()),
    };
    MESSAGE.set(CString::new(message).unwrap_or_default());
    status
}
