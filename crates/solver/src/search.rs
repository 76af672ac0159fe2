//! The search for a vector that can be certified.
//!
//! It goes in *passes*, as iterative refinement does. A pass finds a correction by conjugate residuals, whose own residual
//! is only a running estimate. The corrected vector is then judged from the matrix, by the certificate's code, and its true
//! residual starts the next pass. Usually the first pass is the only one.

use std::ops::ControlFlow;

use freewheel_certificate::{Certificate, Criterion, Residual, Size, WholeMatrix};
use freewheel_numerics::{ConjugateResiduals, dot};

use crate::{Aim, Progress, Reason, closed::ClosedParts, room::STEP};

/// A pass aims this far below the tolerance, so that it seldom falls just short.
const MARGIN: f64 = 0.5;
/// The old directions are forgotten once the residual has fallen this far, since under a good preconditioner they cost more
/// than they save. Under a poor one up to `MOST_DIRECTIONS` are kept.
const RESTART: f64 = 1e-2;
const MOST_DIRECTIONS: usize = 30;
/// That many directions, or a whole pass, must shrink the residual to this part. Otherwise the search has stalled.
const PROGRESS: f64 = 0.6;
/// The bound on rounding is for the worst case. The nearest vector in float64 has a residual well under this part of it.
const FLOOR: f64 = 0.25;
/// Rows whose weights differ by less than this factor converge together, and are not weighted.
const UNEVEN: f64 = 100.0;

/// Where a search gets its directions.
pub(crate) trait Guide {
    /// Writes a guess at `A⁻¹ r` into `z`, which holds zeros.
    fn correct(&mut self, r: &[f64], z: &mut [f64]);

    /// Hears how many digits a step has gained, and about how many more are needed.
    fn is_worth_keeping_after(&mut self, _digits: f64, _needed: f64) -> bool {
        true
    }
}

impl<F: FnMut(&[f64], &mut [f64])> Guide for F {
    fn correct(&mut self, r: &[f64], z: &mut [f64]) {
        self(r, z);
    }
}

/// Vectors that are kept from one solve to the next.
#[derive(Default)]
pub(crate) struct Workspace {
    krylov: ConjugateResiduals,
    /// How many directions that has had at once, and so has the memory for.
    most_directions: usize,
    r: Vec<f64>,
    trial: Vec<f64>,
    /// What a pass multiplies each row by, so that it minimises both residuals that are certified. Empty if all are 1.
    weights: Vec<f64>,
    unweighted: Vec<f64>,
}

pub(crate) struct Search<'a, 'm> {
    matrix: &'a WholeMatrix,
    pub closed: &'a mut ClosedParts,
    b: &'a [f64],
    x: &'a mut [f64],
    aim: Aim<'m>,
    pub criterion: Criterion,
    workspace: &'a mut Workspace,
    /// That of `x`.
    pub residual: Residual,
    /// An estimate of how far `x` still has to move, from its last step.
    change: f64,
    pub steps: u32,
}

impl<'a, 'm> Search<'a, 'm> {
    pub fn new(
        matrix: &'a WholeMatrix,
        closed: &'a mut ClosedParts,
        b: &'a [f64],
        x: &'a mut [f64],
        aim: Aim<'m>,
        workspace: &'a mut Workspace,
    ) -> Self {
        workspace.r.resize(x.len(), 0.0);
        workspace.trial.resize(x.len(), 0.0);
        let residual = judge(matrix, b, x, &mut workspace.r);
        closed.hold(matrix.rows(), b, x, &workspace.r);
        let start = (aim.tolerance.reduction > 0.0).then(|| residual.at_least(aim.tolerance.norm));
        let criterion = Criterion { start, ..aim.tolerance.into() };
        Self { matrix, closed, b, x, aim, criterion, workspace, residual, change: f64::INFINITY, steps: 0 }
    }

    /// How the search ends at the present `x`, if it does.
    pub fn verdict(&self) -> Option<Result<Certificate, Reason>> {
        let is_settled = self.is_small(self.change.max(self.residual.scaled.computed));
        match self.criterion.certify(self.residual) {
            Some(certificate) if is_settled || self.is_at_floor() => Some(Ok(certificate)),
            _ => self.is_at_floor().then_some(Err(Reason::Rounding)),
        }
    }

    /// Goes on until there is a verdict, or the guide is of no more use.
    pub fn follow(&mut self, guide: &mut impl Guide) -> Result<Certificate, Reason> {
        let (mut is_first, mut best) = (true, self.measures());
        loop {
            let ended = self.pass(guide, std::mem::take(&mut is_first));
            self.take_trial();
            let has_let_go = self.closed.hold(self.matrix.rows(), self.b, self.x, &self.workspace.r);
            if let Some(verdict) = self.verdict() {
                return verdict;
            }
            // A pass that stalled on a level which it had to hold says nothing against the guide.
            ended.or_else(|reason| if has_let_go && reason == Reason::Stalled { Ok(()) } else { Err(reason) })?;
            // Each measure is held to its best so far. Held to the pass before, two could fall by turns for ever.
            let mut has_gained = false;
            for (best, now) in best.iter_mut().zip(self.measures()) {
                if now < PROGRESS * *best {
                    (*best, has_gained) = (now, true);
                }
            }
            if !has_gained {
                return Err(Reason::Stalled);
            }
        }
    }

    /// Counts a step, and asks the caller whether to go on.
    pub fn count_step(&mut self, residual: f64) -> ControlFlow<()> {
        self.steps += 1;
        let progress = Progress { steps: self.steps, residual };
        self.aim.monitor.as_mut().map_or(ControlFlow::Continue(()), |monitor| monitor(progress))
    }

    /// The ways in which a pass may have gained.
    fn measures(&self) -> [f64; 4] {
        let equilibrated = self.residual.equilibrated.unwrap_or_default().two.residual.computed;
        [self.residual.norm, equilibrated, self.residual.scaled.computed, self.change]
    }

    /// Weights the rows of the workspace's residual, and returns about the size that it then has.
    fn weigh_rows(&mut self) -> Size {
        let (weight, Workspace { r, weights, .. }) =
            (self.criterion.weight_of_equilibrated(&self.residual), &mut *self.workspace);
        weights.clear();
        if weight == 0.0 || self.matrix.largest_entries().all(|largest| weight < UNEVEN * largest) {
            return self.residual.weighted(0.0);
        }
        weights.extend(self.matrix.largest_entries().map(|largest| (weight / largest).clamp(1.0, f64::MAX)));
        r.iter_mut().zip(weights).for_each(|(r, weight)| *r *= *weight);
        self.residual.weighted(weight)
    }

    /// Leaves a correction in the workspace's `trial`.
    fn pass(&mut self, guide: &mut impl Guide, is_first: bool) -> Result<(), Reason> {
        let weighted = self.weigh_rows();
        // The first pass looks up as soon as it may be at the floor, which spares exact factors a second step.
        let floor = FLOOR * weighted.rounding / weighted.computed;
        let (enough, first_look) =
            (self.needed_reduction().max(0.1 * floor.min(1.0)), if is_first { floor } else { 0.0 });
        // The pass works on a residual of size 1, so that no square overflows or underflows.
        let unit = weighted.computed.max(f64::MIN_POSITIVE);
        self.workspace.r.iter_mut().for_each(|r| *r /= unit);
        self.workspace.trial.fill(0.0);
        let (mut size, mut size_at_restart, mut directions) = (1.0, 1.0, 0);
        let ended = loop {
            let Workspace { krylov, r, trial, weights, unweighted, most_directions } = &mut *self.workspace;
            if (directions == 0 || directions == *most_directions) && !STEP.fits(self.matrix.rows()) {
                break Err(Reason::NoMemory);
            }
            *most_directions = (directions + 1).max(*most_directions);
            let correct = |r: &[f64], z: &mut [f64]| {
                unweighted.clear();
                unweighted.extend(r.iter().zip(&*weights).map(|(r, weight)| r / weight));
                self.closed.correct(if weights.is_empty() { r } else { unweighted }, z, |r, z| guide.correct(r, z))
            };
            let step = krylov.step(self.matrix.rows(), weights, (trial, r), directions, correct);
            let Some((length, direction)) = step else { break Err(Reason::Stalled) };
            let shrinkage = dot(r, r).sqrt() / size;
            (size, directions) = (size * shrinkage, directions + 1);
            let mut unsettled = 1.0;
            if let Some(limit) = self.aim.max_change {
                // The sum of this step and all that would follow it, were they to shrink as the residual did.
                let largest = direction.iter().fold(0.0, |most: f64, z| if z.abs() > most { z.abs() } else { most });
                self.change = unit * length.abs() * largest / (1.0 - shrinkage).max(0.0);
                unsettled = (unit * length.abs() * largest / limit).clamp(1.0, 1.0 / f64::EPSILON);
            }
            let needed = (size / enough).max(unsettled).log10();
            let is_guide_of_use = guide.is_worth_keeping_after(-shrinkage.max(f64::EPSILON).log10(), needed);
            if self.count_step(self.residual.norm * size).is_break() {
                break Err(Reason::Stopped);
            }
            if size <= enough && self.is_small(self.change) || size <= first_look.max(f64::EPSILON) {
                break Ok(());
            }
            if !is_guide_of_use || directions == MOST_DIRECTIONS && !(size < PROGRESS * size_at_restart) {
                break Err(Reason::Stalled);
            }
            if directions == MOST_DIRECTIONS || size < RESTART * size_at_restart {
                (directions, size_at_restart) = (0, size);
            }
        };
        self.workspace.trial.iter_mut().for_each(|value| *value *= unit);
        ended
    }

    /// Adds the correction to `x`, unless that is clearly for the worse, as when a singular matrix has sent it far away.
    fn take_trial(&mut self) {
        let Workspace { r, trial, .. } = &mut *self.workspace;
        // A pass that stalls adds up directions that nearly cancel, and with them their rounding along a level.
        self.closed.keep_levels(trial);
        trial.iter_mut().zip(&*self.x).for_each(|(trial, x)| *trial += x);
        let residual = judge(self.matrix, self.b, trial, r);
        let weight = self.criterion.weight_of_equilibrated(&self.residual);
        let at_worst = |residual: &Residual| residual.weighted(weight).computed + residual.weighted(weight).rounding;
        if residual.is_finite() && at_worst(&residual) <= 2.0 * at_worst(&self.residual) {
            self.x.copy_from_slice(trial);
            self.residual = residual;
        } else {
            judge(self.matrix, self.b, self.x, r);
            self.change = f64::INFINITY;
        }
    }

    /// The part to which the residual must shrink, if all its norms shrink alike.
    fn needed_reduction(&self) -> f64 {
        let demands = self.criterion.demands(&self.residual);
        let parts = demands.map(|demand| (demand.limit - demand.size.rounding) / demand.size.computed);
        MARGIN * parts.fold(1.0, f64::min)
    }

    /// Whether `x` is as good as float64 allows. The rounding of a few huge rows must not excuse the others, so each row is
    /// also measured against its own diagonal.
    fn is_at_floor(&self) -> bool {
        let Residual { norm, rounding_bound, scaled, .. } = self.residual;
        self.residual.is_finite() && norm <= FLOOR * rounding_bound && scaled.computed <= 2.0 * FLOOR * scaled.rounding
    }

    /// Whether a change is within the aim, or too small for the largest unknown to show.
    fn is_small(&self, change: f64) -> bool {
        let largest = self.residual.least_value.abs().max(self.residual.greatest_value.abs());
        self.aim.max_change.is_none_or(|limit| change <= limit.max(8.0 * f64::EPSILON * largest))
    }
}

/// The residual of `x`, whose rows go into `r`.
fn judge(matrix: &WholeMatrix, b: &[f64], x: &[f64], r: &mut [f64]) -> Residual {
    matrix.residual(b, x, |row, residual| r[row] = residual)
}
