//! Has MODFLOW solve each step of a water table under its standard formulation, to learn which cells it takes out.
//!
//! It takes out any cell that one of its iterations leaves dry, so nothing short of those iterations can tell
//! (journal/following-modflow.md).

use super::{Ground, Model};
use crate::{Error, Library, Result, stand_in};

/// Where MODFLOW stops short of this closure, we go on to it, to see that a solution lies there.
const FINE_CLOSURE: f64 = 1e-7;
/// Looser linear solves would dry other cells.
const INNER_CLOSURE: f64 = 1e-8;
/// A solution is MODFLOW's if it is within so many times `OUTER_DVCLOSE` of where MODFLOW stops, or within this length.
const CLOSURES: f64 = 20.0;
const LEAST_GAP: f64 = 1e-3;
const MOST_REFINEMENTS: i32 = 300;

const OUTER_DVCLOSE: &str = "SLN_1/DVCLOSE";

pub(super) struct Follower<'a> {
    library: &'a Library,
    model: Model<'a>,
    /// As the input has `OUTER_DVCLOSE`, `OUTER_MAXIMUM` and `REWET`.
    closure: f64,
    most_iterations: i32,
    rewets: i32,
    /// The heads at which MODFLOW ended the last step, and the solution that they are near.
    stopped: Vec<f64>,
    pub solved: Vec<f64>,
}

impl<'a> Follower<'a> {
    /// It must be made before we take the place of MODFLOW's linear solver.
    pub fn new(library: &'a Library, model: Model<'a>) -> Result<Self> {
        let (variables, heads) = (model.variables, model.array("X")?);
        // Under STRICT the inner closure also ends the outer iterations, and has to stay as it is.
        if variables.value::<i32>("SLN_1/IMSLINEAR/ICNVGOPT")? != 1 {
            let name = "SLN_1/IMSLINEAR/DVCLOSE";
            variables.set(name, &[variables.value::<f64>(name)?.min(INNER_CLOSURE)])?;
        }
        let (closure, most_iterations) = (variables.value(OUTER_DVCLOSE)?, variables.value("SLN_1/MXITER")?);
        let rewets = model.integer("NPF/IREWET");
        Ok(Self { library, model, closure, most_iterations, rewets, stopped: heads.clone(), solved: heads })
    }

    /// Returns whether MODFLOW found a solution. If it found none and dried no cell, there is nothing to follow.
    pub fn solve_step(&mut self, ground: &Ground) -> Result<bool> {
        let model = self.model;
        self.set_rules(self.closure, self.rewets)?;
        model.set("X", &self.stopped)?;
        self.library.prepare_solve()?;
        let has_stopped = self.iterate()?;
        self.stopped = model.array("X")?;
        let status = model.array::<i32>("IBOUND")?;
        let is_dry = |node: usize| status[node] == 0;
        refuse(ground, |node| is_dry(node) && !has_stopped, "cells dry, and MODFLOW does not converge", "")?;

        self.set_rules(self.closure.min(FINE_CLOSURE), 0)?;
        let has_settled = has_stopped && self.closure <= FINE_CLOSURE || self.refine()?;
        self.solved = model.array("X")?;
        if !has_stopped {
            self.stopped.clone_from(&self.solved);
        }
        stand_in::end_time_step()?;
        // This starts the count of iterations again, which has to leave room for the one that checks our reading.
        self.library.prepare_solve()?;

        let is_in_doubt = !(stand_in::has_solved_all() && stand_in::has_certified_all());
        let dries_later = |node| !is_dry(node) && ground.is_dry_at(node, self.solved[node]);
        refuse(ground, |node| is_in_doubt && (is_dry(node) || dries_later(node)), NO_ONE_OUTCOME, "")?;
        let tighten = "lower OUTER_DVCLOSE and raise OUTER_MAXIMUM, ";
        refuse(ground, dries_later, "MODFLOW stops while cells are still drying", tighten)?;
        let largest_gap = (CLOSURES * self.closure).max(LEAST_GAP);
        let is_far = |node: usize| (self.solved[node] - self.stopped[node]).abs() > largest_gap;
        refuse(ground, is_far, "MODFLOW stops far from a solution", tighten)?;
        Ok((has_stopped || has_settled) && stand_in::has_certified_all())
    }

    fn set_rules(&self, closure: f64, rewets: i32) -> Result<()> {
        self.model.variables.set(OUTER_DVCLOSE, &[closure])?;
        self.model.set("NPF/IREWET", &[rewets])
    }

    /// Returns whether the iterations closed.
    fn iterate(&self) -> Result<bool> {
        for _ in 0..self.most_iterations {
            if self.library.iterate()? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Goes on from MODFLOW's heads, in the step that begins at the last step's solution.
    fn refine(&self) -> Result<bool> {
        for _ in 0..=MOST_REFINEMENTS / self.most_iterations {
            let heads = self.model.array::<f64>("X")?;
            self.model.set("X", &self.solved)?;
            self.library.prepare_solve()?;
            self.model.set("X", &heads)?;
            if self.iterate()? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub(super) const NO_ONE_OUTCOME: &str =
    "cells dry where nothing holds the water's level, so MODFLOW's heads depend on its version and rounding";

/// Fails if any node `is_so`. A `cure` ends with a comma and a space.
pub(super) fn refuse(ground: &Ground, is_so: impl Fn(usize) -> bool, what: &str, cure: &str) -> Result<()> {
    let mut nodes = (0..ground.cells.len()).filter(|&node| is_so(node));
    let Some(first) = nodes.next() else { return Ok(()) };
    let (count, [layer, row, column]) = (1 + nodes.count(), ground.place(first).map(|index| index + 1));
    Err(Error::BadInput(format!(
        "{what} ({count}, the first at layer {layer}, row {row}, column {column}). To solve this model, {cure}run it in \
         MODFLOW itself with `freewheel modflow`, or put NEWTON in its name file. With `--own-equations` it is imported \
         all the same, and its heads may not be MODFLOW's"
    )))
}
