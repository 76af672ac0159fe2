//! What a caller may ask of one solve.

use std::{
    ffi::{c_int, c_void},
    ops::ControlFlow,
    time::Instant,
};

use freewheel_solver::{Error, Norm, Progress, Route, Tolerance};

use crate::floating_point::as_the_host;

/// Values of `norm`.
pub const FREEWHEEL_NORM_TWO: c_int = 0;
pub const FREEWHEEL_NORM_MAX: c_int = 1;

/// Values of `route`. In a certificate, the first says that the guess needed no route.
pub const FREEWHEEL_ROUTE_ANY: c_int = 0;
pub const FREEWHEEL_ROUTE_DIRECT: c_int = 1;
pub const FREEWHEEL_ROUTE_MULTIGRID: c_int = 2;

/// Asks for `|b - A x| <= max(rtol |b|, atol, reduction |b - A x0|)`. A field that is 0 asks for nothing, and if all four
/// tolerances are 0 then `rtol` is 1e-8. So start from `freewheel_options options = {0}`. What is relative must also hold
/// with each row divided by its largest entry.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct freewheel_options {
    pub rtol: f64,
    pub atol: f64,
    pub reduction: f64,
    /// Also prove that no unknown is further than this from the exact solution. It needs an H-matrix.
    // Off by default: see `JobRequest::max_error` in crates/wire/src/json/request.rs.
    pub max_error: f64,
    /// Also go on until a step changes no unknown by more than this. That proves nothing.
    // Off by default: see `Aim::max_change` in crates/solver/src/aim.rs.
    pub max_change: f64,
    // Off by default: see `JobRequest::time_limit_s` in crates/wire/src/json/request.rs.
    pub time_limit_s: f64,
    pub norm: c_int,
    // Off by default: see `Aim::route` in crates/solver/src/aim.rs.
    pub route: c_int,
    /// Called after every step with `context` and an estimate of `|b - A x|`. It returns 0 to go on.
    pub monitor: Option<unsafe extern "C" fn(context: *mut c_void, steps: c_int, residual: f64) -> c_int>,
    pub context: *mut c_void,
}

impl freewheel_options {
    pub(crate) fn tolerance(&self) -> Result<Tolerance, Error> {
        let norm = match self.norm {
            FREEWHEEL_NORM_TWO => Norm::Two,
            FREEWHEEL_NORM_MAX => Norm::Max,
            other => return Err(Error::BadInput(format!("there is no norm with the number {other}"))),
        };
        let relative = given(self.rtol).or(given(self.atol).map(|_| 0.0));
        Ok(Tolerance::of(relative, given(self.atol), given(self.reduction), Some(norm), given(self.max_error)))
    }

    pub(crate) fn route(&self) -> Result<Option<Route>, Error> {
        let route =
            [None, Some(Route::Direct), Some(Route::Multigrid)].into_iter().find(|&it| number(it) == self.route);
        route.ok_or_else(|| Error::BadInput(format!("there is no route with the number {}", self.route)))
    }

    pub(crate) fn max_change(&self) -> Option<f64> {
        given(self.max_change)
    }

    /// The caller's monitor and the time limit, as one.
    pub(crate) fn monitor(self) -> impl FnMut(Progress) -> ControlFlow<()> {
        let started = Instant::now();
        move |Progress { steps, residual }| {
            let ask = |monitor: unsafe extern "C" fn(_, _, _) -> c_int| {
                // SAFETY: the caller has given this function for this context.
                as_the_host(|| unsafe { monitor(self.context, steps as c_int, residual) })
            };
            let answer = self.monitor.map_or(0, ask);
            let is_late = given(self.time_limit_s).is_some_and(|limit| started.elapsed().as_secs_f64() > limit);
            if answer != 0 || is_late { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        }
    }
}

pub(crate) fn number(route: Option<Route>) -> c_int {
    match route {
        None => FREEWHEEL_ROUTE_ANY,
        Some(Route::Direct) => FREEWHEEL_ROUTE_DIRECT,
        Some(Route::Multigrid) => FREEWHEEL_ROUTE_MULTIGRID,
    }
}

fn given(value: f64) -> Option<f64> {
    (value != 0.0).then_some(value)
}
