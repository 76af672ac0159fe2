//! One of MODFLOW's *solutions*: the system of equations of some models, which is solved once in each outer iteration.

use std::{ptr::NonNull, slice, time::Instant};

use freewheel_solver::{
    Aim, Correct, Criterion, Csr, Error, Norm, Reason, Residual, Shortfall, Solver, Tolerance, Unbalanced,
};

use crate::{
    Closure, Result, Solves,
    floods::{Floods, Outset},
    library::Variables,
    roots::{Basin, Roots},
};

/// Heads that have run away, as those of a rained-on island do, have a floor as high as you like, and would seem to have
/// converged on it. So a floor counts only if it resolves each unknown to this, or to the closure, when its neighbours are held.
const COARSEST_FLOOR: f64 = 1e-6;
/// Cells of a huge conductivity resolve each other finely, while their rounding outweighs the flows that set their common
/// level. So that rounding must also move the whole solution by no more than this, or the closure. The estimate of it is some
/// ten times too high.
const GREATEST_DRIFT: f64 = 1e-3;

/// An island that gains or loses this part of its flows has no solution, even if each cell's share is under `INNER_RCLOSE`,
/// as all flows are in metres and seconds.
const IMBALANCE: f64 = 1e-2;

/// A solve goes on until its steps are this part of what it began with, however loose the closure. One of MODFLOW's iterations
/// may gain several digits where one of our steps gains one, and what each solve leaves undone adds up over the time steps.
const LEAST_REDUCTION: f64 = 1e-4;

/// Where MODFLOW keeps a system. It allocates all of this once, before the first solve.
#[derive(Clone, Copy)]
struct Arrays {
    values: NonNull<f64>,
    rhs: NonNull<f64>,
    x: NonNull<f64>,
    /// Positive for an unknown, 0 for an inactive or dry cell, and negative for a fixed value.
    status: NonNull<i32>,
}

pub(crate) struct Solution {
    arrays: Arrays,
    /// The system as we solve it. See [`Self::read`].
    matrix: Csr,
    b: Vec<f64>,
    x: Vec<f64>,
    solver: Option<Solver>,
    pub solves: Solves,
    /// Whether the IMS file says `STRICT`. See [`Self::has_converged`].
    is_strict: bool,
    /// Whether the latest solve that we finished found the unknowns within the inner closure already.
    was_needless: bool,
    /// Whether the latest solve of this time step, if there has been one, is uncertified.
    is_in_doubt: bool,
    /// How many unknowns there were when a solve of this time step was first lost in rounding. Cells that dry on the strength
    /// of such a solve stay dry, and no later certificate makes up for that.
    unknowns_when_lost: Option<usize>,
    /// Whether a system of this time step was too stiff to solve. A later one may pass only because that solve has drained the
    /// stiff cells, or because pseudo-transient continuation holds them where it left them.
    was_too_stiff: bool,
    /// The largest rounding of a row when MODFLOW's own solver was first given a system. It may have run away since.
    rounding_when_handed_back: Option<f64>,
    floods: Floods,
    roots: Roots,
    /// That of the latest solve of this time step.
    outset: Option<Outset>,
}

impl Solution {
    pub fn new(variables: &Variables, name: &str) -> Result<Self> {
        let path = |variable: &str| format!("{name}/{variable}");
        let unknowns = variables.value::<i32>(&path("NEQ"))? as usize;
        let from_zero = |variable, length| -> Result<Vec<u32>> {
            // SAFETY: MODFLOW's compressed rows have the lengths that we ask for.
            let indices = unsafe { slice::from_raw_parts(variables.pointer::<i32>(&path(variable))?.as_ptr(), length) };
            Ok(indices.iter().map(|&index| (index - 1) as u32).collect())
        };
        let starts = from_zero("IA", unknowns + 1)?;
        let columns = from_zero("JA", starts[unknowns] as usize)?;
        let matrix = Csr { width: unknowns, starts, values: vec![0.0; columns.len()], columns };
        let arrays = Arrays {
            values: variables.pointer(&path("AMAT"))?,
            rhs: variables.pointer(&path("RHS"))?,
            x: variables.pointer(&path("X"))?,
            status: variables.pointer(&path("IACTIVE"))?,
        };
        // After INNER_RCLOSE come nothing (0), STRICT (1), L2NORM_RCLOSE (2), RELATIVE_RCLOSE (3) or L2NORM_RELATIVE_RCLOSE.
        let option: i32 = variables.value(&path("IMSLINEAR/ICNVGOPT"))?;
        let closure = Closure {
            inner_rclose: variables.value(&path("IMSLINEAR/RCLOSE"))?,
            norm: if option < 2 { Norm::Max } else { Norm::Two },
            is_relative: option == 3,
            inner_dvclose: variables.value(&path("IMSLINEAR/DVCLOSE"))?,
        };
        let (b, x, solves) = (vec![0.0; unknowns], vec![0.0; unknowns], Solves::new(name, unknowns, closure));
        let (is_in_doubt, unknowns_when_lost, was_too_stiff) = (false, None, false);
        Ok(Self {
            arrays,
            matrix,
            b,
            x,
            solver: None,
            solves,
            is_strict: option == 1,
            was_needless: false,
            is_in_doubt,
            unknowns_when_lost,
            was_too_stiff,
            rounding_when_handed_back: None,
            floods: Floods::default(),
            roots: Roots::new(variables, arrays.x, unknowns),
            outset: None,
        })
    }

    /// Solves the system that MODFLOW has assembled, and returns true. Or returns false and leaves its unknowns alone.
    pub fn solve(&mut self, mut elsewhere: Option<Correct>) -> bool {
        let started = Instant::now();
        self.read();
        let start = (self.is_strict || !self.floods.is_empty()).then(|| self.x.clone());
        let mut flooded = Vec::new();
        let outset = Outset::new(&self.matrix, &self.b, &self.x);
        let basins = self.roots.basins(&self.matrix, &self.x, &outset.gains, self.status());
        let outcome = self.prepare(outset, &basins).and_then(|islands| {
            flooded = islands;
            self.certify(elsewhere.as_mut().map(|correct| &mut **correct as _))
        });
        (self.solves.solves, self.is_in_doubt) = (self.solves.solves + 1, false);
        self.solves.iterations += u64::from(match &outcome {
            Ok(solved) => solved.steps,
            Err(Error::NotCertified(shortfall)) => shortfall.steps,
            Err(Error::BadInput(_)) => 0,
        });
        // That outcome is of another right-hand side, and must not be taken for this system's.
        let has_ended = outcome
            .as_ref()
            .err()
            .is_none_or(|it| matches!(it, Error::NotCertified(it) if it.reason == Reason::Rounding));
        let is_moved = has_ended && {
            let is_flooded = self.floods.root(basins, &mut flooded, &mut self.x) || !flooded.is_empty();
            self.floods.shift(flooded, &mut self.x);
            start.as_ref().is_some_and(|start| self.floods.catch(start, &mut self.x)) || is_flooded
        };
        if is_moved {
            self.write();
            (self.solves.flooded, self.is_in_doubt, self.was_needless) = (self.solves.flooded + 1, true, false);
            self.solves.solve_s += started.elapsed().as_secs_f64();
            return true;
        }
        let (residual, count) = match &outcome {
            Ok(solved) if !self.has_run_away(solved.certificate.residual) => {
                (Some(solved.certificate.residual), &mut self.solves.certified)
            }
            Err(Error::NotCertified(it))
                if it.reason == Reason::Rounding && self.is_resolved(it.residual, elsewhere) =>
            {
                (Some(it.residual), &mut self.solves.at_rounding)
            }
            _ => (None, &mut self.solves.by_modflow),
        };
        *count += 1;
        if let Some(residual) = residual {
            self.was_needless = start.is_some_and(|start| self.meets_closure(&start));
            self.record(residual);
            self.write();
        } else {
            self.read();
            let at_start = self.solver.as_ref().and_then(|solver| solver.residual(&self.b, &self.x).ok());
            self.was_too_stiff |= self.is_too_stiff(at_start);
            self.rounding_when_handed_back = self.rounding_when_handed_back.or(at_start.map(|it| it.largest_rounding));
        }
        self.solves.solve_s += started.elapsed().as_secs_f64();
        residual.is_some()
    }

    /// What to tell MODFLOW of a solve that we have finished. Under `STRICT` its outer iteration may end only once the inner
    /// closure is met by the first inner iteration. Ours are not its own, so we ask that of the whole solve.
    pub fn has_converged(&self) -> bool {
        !self.is_strict || self.was_needless
    }

    /// Judges what MODFLOW's own solver has made of a system that [`Self::solve`] could not finish.
    pub fn judge(&mut self) {
        self.read();
        let solver =
            self.solver.as_mut().and_then(|solver| solver.set_values(&self.matrix.values).is_ok().then_some(solver));
        let residual = solver.and_then(|solver| solver.residual(&self.b, &self.x).ok());
        let residual =
            residual.filter(|&it| self.is_fine(it) && self.unbalanced_islands(it.largest_rounding).is_empty());
        let certificate = residual.and_then(|residual| Criterion::from(self.tolerance()).certify(residual));
        self.is_in_doubt = certificate.is_none();
        if let Some(certificate) = certificate {
            self.solves.certified += 1;
            self.record(certificate.residual);
        }
    }

    pub fn end_time_step(&mut self) {
        self.outset = None;
        let has_dried = self.unknowns_when_lost.take().is_some_and(|then| self.unknowns() < then);
        let has_dried = std::mem::take(&mut self.floods).has_lost_one(self.status()) || has_dried;
        let is_in_doubt = std::mem::take(&mut self.is_in_doubt) | std::mem::take(&mut self.was_too_stiff);
        self.solves.uncertified_steps += u64::from(is_in_doubt || has_dried);
    }

    /// Gives the solver the system. Islands that gain water while all their outlets are off leave it with no solution, so
    /// their gains are taken out, and they are returned. So are those that lose water since they were raised, or only to their roots.
    fn prepare(&mut self, outset: Outset, basins: &[Basin]) -> std::result::Result<Vec<Unbalanced>, Error> {
        let last_outset = self.outset.replace(outset);
        match &mut self.solver {
            Some(solver) => solver.set_values(&self.matrix.values)?,
            None => self.solver = Some(Solver::new(self.matrix.clone())?),
        }
        let Some(solver) = self.solver.as_ref().filter(|_| !self.unbalanced_islands(0.0).is_empty()) else {
            return Ok(Vec::new());
        };
        let residual = solver.residual(&self.b, &self.x)?;
        let islands = self.unbalanced_islands(residual.largest_rounding);
        if let Some(outset) = last_outset.filter(|_| !self.has_run_away(residual)) {
            self.floods.adopt(&islands, &outset, &self.x);
        }
        let falls = |island: &Unbalanced| {
            island.gain < 0.0 && !self.floods.has(island) && basins.iter().all(|basin| basin.rows != island.rows)
        };
        // Only MODFLOW can say which cells a falling level would dry, and heads that have run away are beyond any flood.
        if islands.iter().any(|island| falls(island) || !island.floats || self.has_run_away(residual)) {
            return Err(Error::NotCertified(Box::new(Shortfall {
                reason: Reason::Stalled,
                residual,
                route: None,
                steps: 0,
            })));
        }
        for Unbalanced { rows, gain, .. } in &islands {
            rows.iter().for_each(|&row| self.b[row] -= gain / rows.len() as f64);
        }
        Ok(islands)
    }

    /// Those that leave the system with no solution, by more than this `rounding` in each row.
    fn unbalanced_islands(&self, rounding: f64) -> Vec<Unbalanced> {
        let slack = self.tolerance().absolute;
        let rounding = rounding.min(self.rounding_when_handed_back.unwrap_or(rounding));
        let counts = |Unbalanced { rows, gain, .. }: &Unbalanced| {
            slack > 0.0 && gain.abs() > (slack + rounding) * rows.len() as f64
                || gain.abs() > IMBALANCE * rows.iter().map(|&row| self.b[row].abs()).sum::<f64>()
        };
        self.solver.iter().flat_map(|solver| solver.unbalanced_parts(&self.b, rounding)).filter(counts).collect()
    }

    /// Rounding then hides what the cells gain, and a loose closure is met by any heads.
    fn has_run_away(&self, residual: Residual) -> bool {
        self.rounding_when_handed_back.is_some() && !self.is_fine(residual)
    }

    fn certify(&mut self, mut elsewhere: Option<Correct>) -> std::result::Result<freewheel_solver::Solved, Error> {
        let (tolerance, solver) = (self.tolerance(), self.solver.as_mut().expect("it has been prepared"));
        let reduced = LEAST_REDUCTION * solver.residual(&self.b, &self.x)?.scaled.computed;
        let (closure, start) = (self.solves.closure.inner_dvclose, self.x.clone());
        let mut solve_to = |max_change, x: &mut [f64]| {
            let aim = Aim { max_change: Some(max_change), ..tolerance.into() };
            match &mut elsewhere {
                Some(correct) => solver.solve_by(&self.b, x, aim, correct),
                None => solver.solve(&self.b, x, aim),
            }
        };
        match solve_to(closure.min(reduced), &mut self.x) {
            // No solve removes an island's imbalance, which the closure may allow.
            Err(Error::NotCertified(it)) if it.reason == Reason::Stalled && reduced < closure => {
                self.x = start;
                solve_to(closure, &mut self.x)
            }
            outcome => outcome,
        }
    }

    /// Whether the unknowns with which a solve began had the residual that is asked for, and have moved by no more than is allowed.
    fn meets_closure(&self, start: &[f64]) -> bool {
        let Some(Ok(residual)) = self.solver.as_ref().map(|it| it.residual(&self.b, start)) else { return false };
        let Closure { inner_rclose, inner_dvclose, norm, .. } = self.solves.closure;
        let size = residual.size(norm);
        let has_stayed = start.iter().zip(&self.x).all(|(before, after)| (after - before).abs() <= inner_dvclose);
        // A whole solve magnifies rounding far more than one iteration does, so such a move would never die away.
        let is_rounding = residual.scaled.computed <= residual.scaled.rounding;
        size.computed <= inner_rclose.max(size.rounding) && (has_stayed || is_rounding)
    }

    /// Whether a floor that the residual has reached is low enough to mean that the unknowns are right.
    fn is_resolved(&mut self, residual: Residual, elsewhere: Option<Correct>) -> bool {
        let (slack, closure) = (self.tolerance().absolute, self.solves.closure.inner_dvclose);
        let is_fine = self.is_fine(residual);
        let Some(solver) = self.solver.as_mut().filter(|_| is_fine) else { return false };
        let is_resolved = solver.drift(&self.b, &self.x, slack, elsewhere) <= closure.max(GREATEST_DRIFT);
        if !is_resolved && self.unknowns_when_lost.is_none() {
            self.unknowns_when_lost = Some(self.unknowns());
        }
        is_resolved
    }

    fn is_fine(&self, residual: Residual) -> bool {
        residual.scaled.rounding <= self.solves.closure.inner_dvclose.max(COARSEST_FLOOR)
    }

    /// Whether one row's rounding would move the head of an ordinary cell, at the heads with which this solve began. Heads
    /// that have run away say nothing of the model, and MODFLOW often comes back from them.
    fn is_too_stiff(&self, residual: Option<Residual>) -> bool {
        let Some(residual) = residual.filter(|&it| self.is_fine(it)) else { return false };
        let a = self.matrix.view();
        let joined = (0..a.width).filter(|&i| a.entries(i).any(|(j, value)| j != i && value != 0.0));
        let mut diagonals =
            Vec::from_iter(joined.flat_map(|i| a.entries(i).find(|&(j, _)| j == i)).map(|it| it.1.abs()));
        diagonals.sort_unstable_by(f64::total_cmp);
        let Closure { inner_rclose, inner_dvclose, .. } = self.solves.closure;
        let allowed = |ordinary: &f64| inner_rclose.max(ordinary * inner_dvclose.max(GREATEST_DRIFT));
        diagonals.get(diagonals.len() / 2).is_some_and(|median| residual.largest_rounding > allowed(median))
    }

    fn status(&self) -> &[i32] {
        // SAFETY: the array has this length, and MODFLOW is waiting for us.
        unsafe { slice::from_raw_parts(self.arrays.status.as_ptr(), self.x.len()) }
    }

    fn unknowns(&self) -> usize {
        self.status().iter().filter(|&&status| status > 0).count()
    }

    fn tolerance(&self) -> Tolerance {
        let Closure { inner_rclose, norm, is_relative, .. } = self.solves.closure;
        let limit = inner_rclose.clamp(f64::MIN_POSITIVE, f64::MAX);
        let (absolute, reduction) = if is_relative { (0.0, limit.min(0.5)) } else { (limit, 0.0) };
        Tolerance { absolute, reduction, norm, ..Tolerance::default() }
    }

    fn record(&mut self, residual: Residual) {
        let bound = residual.at_most(residual.size(self.solves.closure.norm));
        self.solves.largest_residual = self.solves.largest_residual.max(bound);
    }

    /// Copies MODFLOW's system, with its sign changed so that the diagonal is positive.
    ///
    /// A cell that is not an unknown gets the equation `x = 0`, and its value goes to its neighbours' right-hand sides.
    /// That keeps the pattern, keeps a symmetric matrix so, and keeps the 1e30 that marks such a cell out of every norm.
    fn read(&mut self) {
        let (Csr { width, starts, columns, values }, arrays) = (&mut self.matrix, &self.arrays);
        // SAFETY: the arrays have these lengths, and MODFLOW is waiting for us.
        let (theirs, rhs, x, status) = unsafe {
            let all = |first: NonNull<f64>, length| slice::from_raw_parts(first.as_ptr(), length);
            let status = slice::from_raw_parts(arrays.status.as_ptr(), *width);
            (all(arrays.values, values.len()), all(arrays.rhs, *width), all(arrays.x, *width), status)
        };
        for (i, ends) in starts.windows(2).enumerate() {
            let is_unknown = status[i] > 0;
            (self.b[i], self.x[i]) = if is_unknown { (-rhs[i], x[i]) } else { (0.0, 0.0) };
            for at in ends[0] as usize..ends[1] as usize {
                let j = columns[at] as usize;
                values[at] = if !is_unknown {
                    f64::from(j == i)
                } else if status[j] > 0 {
                    -theirs[at]
                } else {
                    self.b[i] += theirs[at] * x[j];
                    0.0
                };
            }
        }
    }

    fn write(&self) {
        let (Arrays { x, status, .. }, length) = (self.arrays, self.x.len());
        // SAFETY: the arrays have this length, and MODFLOW is waiting for us.
        let (x, status) =
            unsafe { (slice::from_raw_parts_mut(x.as_ptr(), length), slice::from_raw_parts(status.as_ptr(), length)) };
        (0..length).filter(|&i| status[i] > 0).for_each(|i| x[i] = self.x[i]);
    }
}
