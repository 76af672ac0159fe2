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
    let unconverged_steps = library.unconverged_steps()?;
    let (certified, solutions) = (unconverged_steps == 0 && stand_in::has_certified_all(), stand_in::end());
    library.call("finalize")?;
    outcome?;
    Ok(Report { certified, library: library.path().into(), time_steps, unconverged_steps, finished, solutions })
}
