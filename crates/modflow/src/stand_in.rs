//! What MODFLOW calls in place of its own linear solver.

use std::{cell::RefCell, ffi::c_void, ptr::NonNull};

use freewheel_solver::CsrView;

use crate::{Error, Library, Result, Solves, interruption, redirect::redirect, solution::Solution};

/// Solves `A z = r` somewhere else, to a few digits at least, or finds that it cannot. An error ends the run.
pub type Elsewhere = Box<dyn FnMut(CsrView, &[f64]) -> Result<Option<Vec<f64>>> + Send>;

/// The arguments of MODFLOW's `imslinear_ap` after the first five. Their number depends on its version, and we only pass
/// them on. These are the words on the stack, where the seventh and later ones are, and more than any version has.
#[repr(C)]
struct Others([usize; 16]);

type LinearSolver = unsafe extern "C" fn(
    this: *mut c_void,
    has_converged: *mut i32,
    time_step: *const i32,
    outer_iteration: *const i32,
    inner_iterations: *mut i32,
    sixth: usize,
    others: Others,
);

struct StandIn {
    /// Each with the address of its flag of convergence, by which MODFLOW's call tells us which is to be solved.
    solutions: Vec<(NonNull<i32>, Solution)>,
    their_solver: LinearSolver,
    /// Whether the solution that is iterating has been given to that solver yet.
    has_handed_back: bool,
    is_idle: bool,
    elsewhere: Option<Elsewhere>,
    failure: Option<Error>,
}

thread_local! {
    static STAND_IN: RefCell<Option<StandIn>> = const { RefCell::new(None) };
}

/// Takes the place of an initialised MODFLOW's linear solver, on this thread.
pub(crate) fn begin(library: &Library, elsewhere: Option<Elsewhere>) -> Result<()> {
    let (their_solver, solutions) = (take_over(library)?, solutions(library)?);
    let stand_in =
        StandIn { solutions, their_solver, has_handed_back: false, is_idle: false, elsewhere, failure: None };
    STAND_IN.set(Some(stand_in));
    Ok(())
}

/// Has MODFLOW do some `work` in which nothing is solved, so that it only assembles its equations.
pub(crate) fn idly<T>(work: impl FnOnce() -> T) -> T {
    with_stand_in(|it| it.is_idle = true);
    let outcome = work();
    with_stand_in(|it| it.is_idle = false);
    outcome
}

/// Fails if a solve elsewhere has failed, after which the run should not go on.
pub(crate) fn end_time_step() -> Result<()> {
    with_stand_in(|it| {
        it.solutions.iter_mut().for_each(|(_, solution)| solution.end_time_step());
        it.failure.take().map_or(Ok(()), Err)
    })
}

/// Whether the last solve of every time step that has ended is certified, or at rounding.
pub(crate) fn has_certified_all() -> bool {
    // A build that called its solver by some other way would have run without us, and then nothing is certified.
    with_stand_in(|it| it.solutions.iter().all(|(_, it)| it.solves.solves > 0 && it.solves.uncertified_steps == 0))
}

/// Whether no solve has been left to MODFLOW, or has lacked a solution.
pub(crate) fn has_solved_all() -> bool {
    with_stand_in(|it| it.solutions.iter().all(|(_, it)| it.solves.by_modflow + it.solves.flooded == 0))
}

pub(crate) fn end() -> Vec<Solves> {
    STAND_IN.take().into_iter().flat_map(|it| it.solutions).map(|(_, solution)| solution.solves).collect()
}

/// Has MODFLOW call [`linear_solver`] in place of its own, which is returned.
fn take_over(library: &Library) -> Result<LinearSolver> {
    if !cfg!(target_arch = "x86_64") {
        return Err(Error::BadInput(
            "MODFLOW can be driven only on x86-64, whose way of passing arguments we rely on".into(),
        ));
    }
    let theirs = library.linear_solver()?.as_ptr();
    // SAFETY: MODFLOW is not running, and that routine has had these first arguments in every version.
    match unsafe { redirect(theirs, linear_solver as LinearSolver as *const c_void) } {
        Ok(places) if places.is_empty() => Err(library.lacks("call of imslinear_ap")),
        // SAFETY: as above.
        Ok(_) => Ok(unsafe { std::mem::transmute::<*mut c_void, LinearSolver>(theirs) }),
        Err(error) => Err(Error::Failed(format!("cannot take the place of MODFLOW's linear solver: {error}"))),
    }
}

/// Those that have a linear solver. One that tracks particles has none.
fn solutions(library: &Library) -> Result<Vec<(NonNull<i32>, Solution)>> {
    let variables = library.variables()?;
    let names = variables.owners_of("/XTEMP").filter(|name| name.starts_with("SLN_"));
    names.map(|name| Ok((variables.pointer(&format!("{name}/ICNVG"))?, Solution::new(&variables, name)?))).collect()
}

fn with_stand_in<T>(work: impl FnOnce(&mut StandIn) -> T) -> T {
    STAND_IN.with_borrow_mut(|it| work(it.as_mut().expect("MODFLOW solves only between `begin` and `end`")))
}

unsafe extern "C" fn linear_solver(
    this: *mut c_void,
    has_converged: *mut i32,
    time_step: *const i32,
    outer_iteration: *const i32,
    inner_iterations: *mut i32,
    sixth: usize,
    others: Others,
) {
    interruption::stop_if_asked();
    // SAFETY: MODFLOW passes its arguments by reference.
    let iteration = unsafe { outer_iteration.read() };
    let Some((their_solver, is_first)) = with_stand_in(|it| it.solve(has_converged, iteration)) else {
        let is_closed = with_stand_in(|it| it.is_idle || find(&mut it.solutions, has_converged).has_converged());
        // SAFETY: as above. MODFLOW has a record for each of its own inner iterations, and it has made none.
        return unsafe {
            has_converged.write(is_closed.into());
            inner_iterations.write(0);
        };
    };
    // Its solver clears those records in the first outer iteration, and would overrun them if it never saw a first.
    let iteration = if is_first { 1 } else { iteration };
    // SAFETY: these are the arguments that MODFLOW meant it to have.
    unsafe { their_solver(this, has_converged, time_step, &iteration, inner_iterations, sixth, others) };
    with_stand_in(|it| find(&mut it.solutions, has_converged).judge());
}

impl StandIn {
    /// Solves, or else returns MODFLOW's solver and whether that is to be its first call of this outer loop.
    fn solve(&mut self, flag: *mut i32, outer_iteration: i32) -> Option<(LinearSolver, bool)> {
        if self.is_idle {
            return None;
        }
        let Self { solutions, elsewhere, failure, has_handed_back, .. } = self;
        *has_handed_back &= outer_iteration > 1;
        let mut correct = elsewhere.as_mut().map(|solve| {
            move |a: CsrView, r: &[f64], z: &mut [f64]| match failure.is_none().then(|| solve(a, r)) {
                Some(Ok(Some(solution))) => z.copy_from_slice(&solution),
                Some(Err(error)) => *failure = Some(error),
                _ => {}
            }
        });
        let is_solved = find(solutions, flag).solve(correct.as_mut().map(|correct| correct as _));
        (!is_solved).then(|| (self.their_solver, !std::mem::replace(has_handed_back, true)))
    }
}

fn find(solutions: &mut [(NonNull<i32>, Solution)], flag: *mut i32) -> &mut Solution {
    &mut solutions.iter_mut().find(|(its_flag, _)| its_flag.as_ptr() == flag).expect("every solution is known").1
}
