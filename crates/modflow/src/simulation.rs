//! A whole run: MODFLOW takes its time steps, and calls us wherever it would call its linear solver.

use std::path::Path;

use crate::{Elsewhere, Library, Report, Result, stand_in};

/// Runs the simulation in `folder`, which becomes the current one. MODFLOW needs a large stack.
///
/// If MODFLOW refuses its input, it says why on standard output and ends the process with the status 2.
pub fn run(library: &Library, folder: &Path, elsewhere: Option<Elsewhere>) -> Result<Report> {
    library.initialize_in(folder)?;
    stand_in::begin(library, elsewhere)?;
    let (mut time_steps, mut finished, mut outcome) = (0, true, Ok(()));
    while finished && outcome.is_ok() && !library.has_ended()? {
        library.call("update")?;
        (time_steps, finished, outcome) = (time_steps + 1, library.has_converged()?, stand_in::end_time_step());
    }
    let (solutions, unconverged_steps) = (stand_in::end(), library.unconverged_steps()?);
    library.call("finalize")?;
    outcome?;

    // A build that called its solver by some other way would have run without us, and then nothing is certified.
    let certified = unconverged_steps == 0 && solutions.iter().all(|it| it.solves > 0 && it.uncertified_steps == 0);
    Ok(Report { certified, library: library.path().into(), time_steps, unconverged_steps, finished, solutions })
}
