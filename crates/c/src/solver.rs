//! The life of a solver: made, given values, asked to solve, and freed.

use std::slice;

use ::freewheel_solver::{Aim, Csr, Error, Solver, check_room_for_a_copy};

use crate::{
    certificate::freewheel_certificate,
    options::freewheel_options,
    status::{freewheel_status, guarded},
};

/// A matrix, and whatever has been set up to solve it. Any thread may use it, but only one at a time.
pub struct freewheel_solver(Solver);

/// Makes a solver for a square matrix in compressed sparse rows, which it copies. On failure `*solver` is NULL.
///
/// `starts` has `rows + 1` values, and says where each row begins in `columns` and `values`. `base` is the number of the
/// first row, column and entry: 0 in C, and 1 in Fortran. A row's entries may come in any order, but not twice.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn freewheel_new(
    rows: i32,
    starts: *const i32,
    columns: *const i32,
    values: *const f64,
    base: i32,
    solver: *mut *mut freewheel_solver,
) -> freewheel_status {
    guarded(|| {
        // SAFETY: the caller gives a place for the pointer, and arrays of the lengths that this function's comment states.
        let (solver, matrix) = unsafe {
            let solver = solver.as_mut().ok_or_else(|| null("solver"))?;
            *solver = std::ptr::null_mut();
            let width = usize::try_from(rows).map_err(|_| Error::BadInput(format!("A: it has {rows} rows")))?;
            let starts = array("starts", starts, width + 1)?;
            check_room_for_a_copy(width, starts[width].max(0) as usize)?;
            let starts = from_zero("starts", starts, base)?;
            let entries = starts[width] as usize;
            let columns = from_zero("columns", array("columns", columns, entries)?, base)?;
            (solver, Csr { width, starts, columns, values: array("values", values, entries)?.to_vec() })
        };
        *solver = Box::into_raw(Box::new(freewheel_solver(Solver::new(matrix)?)));
        Ok(())
    })
}

/// Replaces the matrix's values, given in the same order as before. The set-up is kept for as long as that pays.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn freewheel_set_values(solver: *mut freewheel_solver, values: *const f64) -> freewheel_status {
    guarded(|| {
        // SAFETY: the caller gives a solver from `freewheel_new`, and a value for each of its entries.
        unsafe {
            let freewheel_solver(solver) = solver.as_mut().ok_or_else(|| null("solver"))?;
            solver.set_values(array("values", values, solver.matrix().nonzeros())?)
        }
    })
}

/// Solves `A x = b`, from the guess in `x`. The two vectors must not overlap. `options` and `certificate` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn freewheel_solve(
    solver: *mut freewheel_solver,
    b: *const f64,
    x: *mut f64,
    options: *const freewheel_options,
    certificate: *mut freewheel_certificate,
) -> freewheel_status {
    guarded(|| {
        // SAFETY: the caller gives a solver from `freewheel_new`, and two vectors with a value for each of its rows.
        let (solver, b, x, options) = unsafe {
            let freewheel_solver(solver) = solver.as_mut().ok_or_else(|| null("solver"))?;
            let rows = solver.matrix().width;
            if array("x", x, rows)?.as_ptr() == b {
                return Err(Error::BadInput("b and x must be different arrays".into()));
            }
            let options = options.as_ref().copied().unwrap_or_default();
            (solver, array("b", b, rows)?, slice::from_raw_parts_mut(x, rows), options)
        };
        let (tolerance, route, mut monitor) = (options.tolerance()?, options.route()?, options.monitor());
        let aim = Aim { tolerance, max_change: options.max_change(), route, monitor: Some(&mut monitor) };
        let outcome = solver.solve(b, x, aim);
        let report = match &outcome {
            Ok(solved) => Some((*solved).into()),
            Err(Error::NotCertified(shortfall)) => Some((**shortfall).into()),
            Err(Error::BadInput(_)) => None,
        };
        if let Some(report) = report.filter(|_| !certificate.is_null()) {
            // SAFETY: the caller gives a place for it.
            unsafe { certificate.write(report) };
        }
        outcome.map(drop)
    })
}

/// Frees a solver. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn freewheel_free(solver: *mut freewheel_solver) {
    if !solver.is_null() {
        // SAFETY: the caller gives a solver from `freewheel_new`, and does not use it again.
        drop(unsafe { Box::from_raw(solver) });
    }
}

unsafe fn array<'a, T>(name: &str, first: *const T, length: usize) -> Result<&'a [T], Error> {
    // SAFETY: the caller vouches for the length.
    if first.is_null() { Err(null(name)) } else { Ok(unsafe { slice::from_raw_parts(first, length) }) }
}

fn null(name: &str) -> Error {
    Error::BadInput(format!("{name} is NULL"))
}

fn from_zero(name: &str, indices: &[i32], base: i32) -> Result<Vec<u32>, Error> {
    if !(0..=1).contains(&base) {
        return Err(Error::BadInput(format!("the base is {base}, but must be 0 or 1")));
    }
    match indices.iter().find(|&&index| index < base) {
        Some(index) => Err(Error::BadInput(format!("A: {name} has the index {index}, but they count from {base}"))),
        None => Ok(indices.iter().map(|index| (index - base) as u32).collect()),
    }
}
