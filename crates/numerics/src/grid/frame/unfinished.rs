//! Sweeps that work only where a frame is unfinished, and the rule for when they take the place of a cycle.
//!
//! A square is *finished* once its residual is under its part of what is ample for the tile. Those that are not are
//! [relaxed](crate::grid::cycle::Lattice), if the ground holds the frame well enough for that to be quick. The true equations are then taken
//! only where much has been mended. The coarse values move the ring alone, since inside it they would only be a first guess.

use std::ops::Range;

use super::{Frame, drift::Drift};
use crate::grid::{
    Slopes,
    cycle::{Lattice, SIDE},
};

/// Some rows of the whole grid, and some of its columns.
pub type Area = [Range<u32>; 2];

/// Takes the true equations of an area and of the columns next to it, or else of the whole frame. It sets their slots of `r`, and may
/// change their slopes and the area's `x`.
pub type TakeArea<'a> = &'a mut dyn FnMut(Option<&Area>, &mut [f64], &mut [f32], Slopes);

/// A sweep seeks to leave a squared residual on the tile that is `ample`, or the `depth` times the one that it meets if that is more.
#[derive(Clone, Copy)]
pub struct Aim {
    pub ample: f64,
    pub depth: f64,
}

/// A frame is held well enough if so many relaxations make an error fall by e.
const MOST_SLOWNESS: f32 = 4.0;
/// Slopes are right to a few parts in a hundred. So what they say of a square is believed until it has mended this many times what is ample.
const BELIEVED: f64 = 100.0;
/// A row of an area costs about twice what its columns do in a whole row, so all is taken once this part of the squares must be.
const MOST_IN_AREAS: f64 = 0.5;
/// A sweep has failed if it leaves this part of the squared residual, or this part when its relaxations have run out. Cycles follow:
/// twice as many after each failure, up to so many.
const FAILURE: f64 = 0.25;
const DEAR_FAILURE: f64 = 1e-4;
const MOST_CYCLES: u32 = 16;

#[derive(Default)]
pub(super) struct Unfinished {
    /// For each square, the squared residual that it has mended since its equations were taken.
    mended: Vec<f64>,
    /// How many cycles are to come before the next try, and how many came after the last failure.
    cycles_due: u32,
    cycles: u32,
}

impl Frame {
    /// What went before says nothing of another right-hand side.
    pub fn forget_sweeps(&mut self) {
        self.unfinished = Unfinished::default();
    }

    /// A sweep from the coarse values `u`. Returns the squared residual that it leaves on the tile, or `None` if a cycle must be made instead.
    pub fn sweep_unfinished(&mut self, u: &[f64], Aim { ample, depth }: Aim, take: TakeArea) -> Option<f64> {
        if let Some(fewer) = self.unfinished.cycles_due.checked_sub(1) {
            self.unfinished.cycles_due = fewer;
            return None;
        } else if !(self.levels.slowness() <= MOST_SLOWNESS) {
            self.unfinished.leave_to_cycles();
            return None;
        }
        let lattice = Lattice::new(&self.shape);
        self.unfinished.mended.resize(lattice.len(), 0.0);
        self.ring.set(u, &mut self.x, &mut self.r);
        self.levels.follow_ring(&mut self.r);
        let mut has_changed = self.drift.is_too_large();
        if has_changed {
            self.levels.take(None, &mut self.x, &mut self.r, take);
        }

        let residuals = self.levels.residuals_of_squares(lattice, &self.r, self.drift.latest_squared());
        let (before, count) = (residuals.iter().sum::<f64>(), residuals.iter().filter(|&&it| it > 0.0).count());
        let each = ample.max(depth * before) / count as f64;
        let mut is_finished = (each.is_normal() && before.is_finite()).then_some(true);
        if is_finished.is_some() && residuals.iter().any(|&residual| residual > each) {
            let (vectors, mended) = ((&mut self.x[..], &mut self.r[..]), &mut self.unfinished.mended);
            (is_finished, has_changed) =
                (self.levels.relax_squares((lattice, &residuals), vectors, each, mended), true);
        }
        for area in self.unfinished.areas(lattice, BELIEVED * each, count) {
            self.levels.take(area.as_ref(), &mut self.x, &mut self.r, take);
            has_changed = true;
        }

        let left = if has_changed { self.levels.restrict(&self.r) } else { self.levels.squared(&self.r) };
        (self.coarse, self.drift) = (self.points.values(&self.x), Drift::default());
        self.drift.note_sweep(left);
        if !is_finished.is_some_and(|it| left <= ample.max(before * if it { FAILURE } else { DEAR_FAILURE })) {
            self.unfinished.leave_to_cycles();
        }
        is_finished.and(Some(left))
    }
}

impl Unfinished {
    fn leave_to_cycles(&mut self) {
        self.cycles = (2 * self.cycles).clamp(1, MOST_CYCLES);
        self.cycles_due = self.cycles;
        self.mended.clear();
    }

    /// Those whose equations must be taken, since their squares have mended more than is `believed`. `None` stands for all, of
    /// which so many have any residual.
    fn areas(&mut self, lattice: Lattice, believed: f64, count: usize) -> Vec<Option<Area>> {
        let is_due = |mended: &f64| *mended > believed;
        if self.mended.iter().filter(|it| is_due(it)).count() as f64 > MOST_IN_AREAS * count as f64 {
            self.mended.fill(0.0);
            return vec![None];
        }
        let mut areas = Vec::new();
        for squares in (0..lattice.down).map(|row| lattice.row(row)) {
            let [row, mut x] = lattice.corner(squares.start);
            for alike in self.mended[squares].chunk_by_mut(|a, b| is_due(a) == is_due(b)) {
                let across = x..x + (alike.len() * SIDE) as u32;
                x = across.end;
                if is_due(&alike[0]) {
                    alike.fill(0.0);
                    areas.push(Some([row..row + SIDE as u32, across]));
                }
            }
        }
        areas
    }
}
