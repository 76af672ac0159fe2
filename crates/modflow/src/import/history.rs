//! Leads MODFLOW through its time steps, and records the stresses of each.
//!
//! Most transient models begin with a steady period, to find their initial heads. MODFLOW solves such a *spin-up* for us, with
//! certified linear solves. Any other steady step is a step of the store.

use super::{
    Follower, Ground, Model, Refusals, Stresses, following, islands,
    matching::match_flows,
    stresses::{DoubledBarriers, Package},
};
use crate::{Error, Library, Result, stand_in};

#[derive(Default)]
pub(super) struct History {
    /// The end of each step, since the end of any spin-up. One steady state has none.
    pub times: Vec<f64>,
    pub is_transient: Vec<bool>,
    /// The last heads, if MODFLOW was followed to them.
    pub solved: Option<Vec<f64>>,
    /// The stresses, from each step at which they change.
    pub changes: Vec<(usize, Stresses)>,
    pub spin_up_until: Option<f64>,
    /// Whether some face or well was changed so as to have MODFLOW's flow.
    pub is_matched: bool,
    /// Whether MODFLOW was to be followed, and found no heads for some step.
    pub has_unsolved_step: bool,
    /// Whether the first step is steady, and has an island with no outlet whose flows balance.
    pub has_island: bool,
}

impl History {
    /// A spin-up replaces the ground's initial heads. With a `follower`, the cells that MODFLOW dries become inactive.
    pub fn read(
        library: &Library,
        model: Model,
        ground: &mut Ground,
        packages: &[Package],
        mut follower: Option<Follower>,
        refusals: &mut Refusals,
    ) -> Result<Self> {
        // Of the steady steps at the start: whether all have the first one's stresses, and whether they have the same wet cells.
        let (mut history, mut first, mut has_one_state, mut other_cells) = (Self::default(), None, true, Ok(()));
        let may_turn_transient = model.integer("INSTO") != 0 && model.variables.value::<i32>("TDIS/NPER")? > 1;
        let (mut first_heads, mut doubled) = (Vec::new(), DoubledBarriers::default());
        while !library.has_ended()? {
            library.prepare_time_step()?;
            doubled.check(model, ground, refusals)?;
            let (is_steady, time) = (model.integer("ISS") != 0, model.variables.value::<f64>("TDIS/TOTIM")?);
            if !is_steady && !history.has_storage() {
                (history.spin_up_until, history.changes) = (history.times.last().copied(), Vec::new());
                (history.times, history.is_transient, history.is_matched) = Default::default();
            }

            let is_spin_up = is_steady && may_turn_transient && !history.has_storage();
            let is_solved = match &mut follower {
                Some(follower) => follower.solve_step(ground)?,
                None if is_spin_up => solve_steady_step(library)?,
                None => library.prepare_solve().map(|()| true)?,
            };
            if is_spin_up && !is_solved {
                return Err(failed_spin_up());
            }
            history.has_unsolved_step |= !is_solved;
            let status = model.array::<i32>("IBOUND")?;
            if follower.is_some() && !history.times.is_empty() {
                let what = "cells dry or wet again after the first time step, which a store cannot say";
                let outcome = following::refuse(ground, |node| ground.is_wet(node) != (status[node] != 0), what, "");
                if history.has_storage() { outcome? } else { other_cells = other_cells.and(outcome) }
            }
            ground.keep(|node| status[node] != 0);
            let has_modflows_heads =
                is_spin_up || is_steady && !history.has_storage() && is_solved && follower.is_some();
            if has_modflows_heads {
                ground.begin_at(&model.array("X")?);
            }

            let mut stresses = Stresses::read(model, ground, packages, follower.is_none(), refusals)?;
            if is_steady && !history.has_storage() {
                has_one_state &= *first.get_or_insert_with(|| stresses.clone()) == stresses;
            }
            if let Some(Follower { solved, .. }) = follower.as_ref().filter(|_| is_solved) {
                // The remaining steps may take long to solve.
                refusals.check()?;
                if is_steady {
                    islands::refuse_if_cut_off(model, ground, &stresses, solved)?;
                }
                history.is_matched |= match_flows(ground, solved, &mut stresses);
            }
            if history.changes.last().is_none_or(|(_, last)| *last != stresses) {
                if !is_spin_up {
                    stand_in::idly(|| library.iterate())?;
                    packages.iter().try_for_each(|package| package.check_reading(model, ground))?;
                }
                history.changes.push((history.times.len(), stresses));
            }
            if is_steady && history.times.is_empty() {
                let islands = islands::balanced(model, ground, &history.changes[0].1)?;
                history.has_island = islands.iter().any(|island| !island.has_outlet);
                if !has_modflows_heads {
                    islands::level(library, model, ground, &islands)?;
                }
                first_heads.clone_from(&ground.initial_head);
            }
            // After a long spin-up, MODFLOW's clock has too few digits left for short steps.
            let since_spin_up = history.times.last().unwrap_or(&0.0) + model.variables.value::<f64>("TDIS/DELT")?;
            history.times.push(if history.spin_up_until.is_some() { since_spin_up } else { time });
            history.is_transient.push(!is_steady);
        }
        if !history.has_storage() && has_one_state {
            history.changes.drain(..history.changes.len() - 1);
            (history.times, history.is_transient, history.changes[0].0) = Default::default();
        } else if !history.has_storage() {
            other_cells?;
            // No step was a spin-up after all, so the store begins with the first.
            ground.initial_head = first_heads;
        }
        if !ground.is_layered && !history.times.is_empty() {
            refusals.add("anything but one steady state on a DISV or DISU grid");
        } else if ![0.0].iter().chain(&history.times).is_sorted_by(|a, b| a < b) {
            refusals.add("a period of no length");
        }
        match follower {
            None => ground.keep(|_| true),
            Some(follower) => history.solved = Some(follower.solved).filter(|_| !history.has_unsolved_step),
        }
        Ok(history)
    }

    /// Whether what was read gives MODFLOW's heads only as it stands.
    pub fn is_fitted(&self, ground: &Ground) -> bool {
        self.is_matched || ground.has_lost_cells()
    }

    pub fn has_storage(&self) -> bool {
        self.is_transient.contains(&true)
    }
}

/// Returns whether the step meets what `freewheel modflow` asks of one.
fn solve_steady_step(library: &Library) -> Result<bool> {
    library.call("do_time_step")?;
    stand_in::end_time_step()?;
    Ok(library.has_converged()? && stand_in::has_certified_all())
}

fn failed_spin_up() -> Error {
    let failure = match stand_in::has_certified_all() {
        true => "MODFLOW did not converge in a steady period",
        false => "the last linear solve is not certified in a steady period",
    };
    Error::Failed(format!("{failure}, which gives the initial heads; `freewheel modflow` shows more"))
}
