//! A whole run: MODFLOW takes its time steps, and calls us wherever it would call its linear solver.

use std::{cell::RefCell, env, ffi::c_void, path::Path, ptr::NonNull};

use freewheel_solver::CsrView;

use crate::{Error, Library, Report, Result, redirect::redirect, solution::Solution};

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

struct Simulation {
    /// Each with the address of its flag of convergence, by which MODFLOW's call tells us which is to be solved.
    solutions: Vec<(NonNull<i32>, Solution)>,
    their_solver: LinearSolver,
    /// Whether the solution that is iterating has been given to that solver yet.
    has_handed_back: bool,
    elsewhere: Option<Elsewhere>,
    failure: Option<Error>,
}

thread_local! {
    static SIMULATION: RefCell<Option<Simulation>> = const { RefCell::new(None) };
}

/// Runs the simulation in `folder`, which becomes the current one. MODFLOW needs a large stack.
///
/// If MODFLOW refuses its input, it says why on standard output and ends the process with the status 2.
pub fn run(library: &Library, folder: &Path, elsewhere: Option<Elsewhere>) -> Result<Report> {
    if !folder.join("mfsim.nam").is_file() {
        return Err(Error::BadInput(format!("{} has no mfsim.nam", folder.display())));
    }
    let their_solver = take_over(library)?;
    let [is_over, has_converged, failures] = [
        library.member("tdismodule", "endofsimulation")?,
        library.member("simvariablesmodule", "isimcnvg")?,
        library.member("simvariablesmodule", "numnoconverge")?,
    ];
    // SAFETY: the first is a pointer to a logical, which `initialize` allocates, and the others are integers.
    let is_over = || unsafe { is_over.cast::<*const i32>().read().read() != 0 };
    // SAFETY: as above.
    let integer = |address: NonNull<c_void>| unsafe { address.cast::<i32>().read() };

    env::set_current_dir(folder)
        .map_err(|error| Error::BadInput(format!("cannot enter {}: {error}", folder.display())))?;
    library.print_to_screen();
    library.call("initialize")?;
    let solutions = solutions(library)?;
    SIMULATION.set(Some(Simulation { solutions, their_solver, has_handed_back: false, elsewhere, failure: None }));
    let (mut time_steps, mut may_go_on) = (0, true);
    while may_go_on && !is_over() {
        library.call("update")?;
        time_steps += 1;
        let has_failed = with_simulation(Simulation::end_time_step);
        may_go_on = integer(has_converged) != 0 && !has_failed;
    }
    let (Simulation { solutions, failure, .. }, unconverged_steps) =
        (SIMULATION.take().expect("it was set"), integer(failures) as u64);
    library.call("finalize")?;
    failure.map_or(Ok(()), Err)?;

    let solutions = Vec::from_iter(solutions.into_iter().map(|(_, solution)| solution.solves));
    // A build that called its solver by some other way would have run without us, and then nothing is certified.
    let certified = unconverged_steps == 0 && solutions.iter().all(|it| it.solves > 0 && it.uncertified_steps == 0);
    Ok(Report {
        certified,
        library: library.path().into(),
        time_steps,
        unconverged_steps,
        finished: may_go_on,
        solutions,
    })
}

/// Has MODFLOW call [`linear_solver`] in place of its own, which is returned.
fn take_over(library: &Library) -> Result<LinearSolver> {
    if !cfg!(target_arch = "x86_64") {
        return Err(Error::BadInput(
            "MODFLOW can be driven only on x86-64, whose way of passing arguments we rely on".into(),
        ));
    }
    let theirs = library.member("imslinearmodule", "imslinear_ap")?.as_ptr();
    // SAFETY: MODFLOW has not begun, and that routine has had these first arguments in every version.
    match unsafe { redirect(theirs, linear_solver as LinearSolver as *const c_void) } {
        Ok(0) => Err(library.lacks("call of imslinear_ap")),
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

fn with_simulation<T>(work: impl FnOnce(&mut Simulation) -> T) -> T {
    SIMULATION.with_borrow_mut(|simulation| work(simulation.as_mut().expect("MODFLOW solves only within `run`")))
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
    // SAFETY: MODFLOW passes its arguments by reference.
    let iteration = unsafe { outer_iteration.read() };
    let Some((their_solver, is_first)) = with_simulation(|it| it.solve(has_converged, iteration)) else {
        // SAFETY: as above. MODFLOW has a record for each of its own inner iterations, and it has made none.
        return unsafe {
            has_converged.write(1);
            inner_iterations.write(0);
        };
    };
    // Its solver clears those records in the first outer iteration, and would overrun them if it never saw a first.
    let iteration = if is_first { 1 } else { iteration };
    // SAFETY: these are the arguments that MODFLOW meant it to have.
    unsafe { their_solver(this, has_converged, time_step, &iteration, inner_iterations, sixth, others) };
    with_simulation(|it| find(&mut it.solutions, has_converged).judge());
}

impl Simulation {
    /// Solves, or else returns MODFLOW's solver and whether that is to be its first call of this outer loop.
    fn solve(&mut self, flag: *mut i32, outer_iteration: i32) -> Option<(LinearSolver, bool)> {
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

    /// Returns whether the run must end.
    fn end_time_step(&mut self) -> bool {
        self.solutions.iter_mut().for_each(|(_, solution)| solution.end_time_step());
        self.failure.is_some()
    }
}

fn find(solutions: &mut [(NonNull<i32>, Solution)], flag: *mut i32) -> &mut Solution {
    &mut solutions.iter_mut().find(|(its_flag, _)| its_flag.as_ptr() == flag).expect("every solution is known").1
}
