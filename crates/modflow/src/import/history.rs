//! Leads MODFLOW through its time steps, and records the stresses of each.
//!
//! A layered model is either one steady state or all transient. But most transient models begin with a steady period, to
//! find their initial heads. So MODFLOW solves such a *spin-up* for us, with certified linear solves.

use super::{Ground, Model, Refusals, Stresses, stresses::Package};
use crate::{Error, Library, Result, stand_in};

#[derive(Default)]
pub(super) struct History {
    /// The end of each transient step, since the end of any spin-up.
    pub times: Vec<f64>,
    /// The stresses, from each step at which they change.
    pub changes: Vec<(usize, Stresses)>,
    pub spin_up_until: Option<f64>,
}

impl History {
    /// A spin-up replaces the ground's initial heads.
    pub fn read(
        library: &Library,
        model: Model,
        ground: &mut Ground,
        packages: &[Package],
        refusals: &mut Refusals,
    ) -> Result<Self> {
        let (mut history, mut steady_until) = (Self::default(), None);
        let may_turn_transient = model.integer("INSTO") != 0 && model.variables.value::<i32>("TDIS/NPER")? > 1;
        while !library.has_ended()? {
            library.prepare_time_step()?;
            let (is_steady, time) = (model.integer("ISS") != 0, model.variables.value::<f64>("TDIS/TOTIM")?);
            if is_steady && !history.times.is_empty() {
                refusals.add("a steady period after a transient one");
                break;
            } else if is_steady {
                steady_until = Some(time);
            } else if history.times.is_empty() {
                (history.spin_up_until, history.changes) = (steady_until, Vec::new());
            }

            let is_spin_up = is_steady && may_turn_transient;
            if is_spin_up {
                solve_steady_step(library)?;
                ground.initial_head = model.array("X")?;
            } else {
                library.prepare_solve()?;
            }
            let stresses = Stresses::read(model, ground, packages, refusals)?;
            if history.changes.last().is_none_or(|(_, last)| *last != stresses) {
                if !is_spin_up {
                    stand_in::idly(|| library.iterate())?;
                    packages.iter().try_for_each(|package| package.check_reading(model, ground))?;
                }
                history.changes.push((history.times.len(), stresses));
            }
            history.times.extend((!is_steady).then(|| time - steady_until.unwrap_or(0.0)));
        }
        if history.times.is_empty() && history.changes.len() > 1 {
            refusals.add("several steady states");
        }
        Ok(history)
    }
}

/// Holds the step to what `freewheel modflow` asks of one.
fn solve_steady_step(library: &Library) -> Result<()> {
    library.call("do_time_step")?;
    stand_in::end_time_step()?;
    let failure = if !library.has_converged()? {
        "MODFLOW did not converge in a steady period"
    } else if !stand_in::has_certified_all() {
        "the last linear solve is not certified in a steady period"
    } else {
        return Ok(());
    };
    Err(Error::Failed(format!("{failure}, which gives the initial heads; `freewheel modflow` shows more")))
}
