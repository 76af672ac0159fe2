//! A cycle over some levels. It smooths only on the way up, so that each visit to a level is a single pass.

use crate::grid::{
    coarsening::Interpolation,
    cycle::{Krylov, Level, Smoothing},
    storage::Field,
};

const AT_THE_BOTTOM: Smoothing = Smoothing { sweeps: 2, omega: 1.0 };

/// A level, and what a cycle does there.
pub(crate) struct Stage {
    pub level: Level,
    /// The interpolation from the next coarser level.
    pub p: Interpolation,
    pub smoothing: Smoothing,
    /// Whether it asks the next level for a second correction, as in a W-cycle.
    pub asks_twice: bool,
    /// If present, the cycle from here down only suggests directions to this, as in a K-cycle (Notay and Vassilevski,
    /// 2008).
    pub krylov: Option<Krylov>,
}

pub(crate) struct Multigrid {
    /// From fine to coarse.
    pub stages: Vec<Stage>,
    /// It is only smoothed: solving it is the business of the tier above.
    pub bottom: Level,
}

impl Multigrid {
    pub fn first(&mut self) -> &mut Level {
        first(&mut self.stages, &mut self.bottom)
    }

    /// Sets the first level's `x` from its `b`, which is spoilt. The bottom level's `x` is the first guess.
    pub fn solve(&mut self) {
        solve(&mut self.stages, &mut self.bottom, true);
    }

    /// Sets each level's `x` by interpolation from the bottom level's.
    pub fn interpolate(&mut self) -> &Field<f32> {
        interpolate(&mut self.stages, &self.bottom.x)
    }
}

fn first<'a>(stages: &'a mut [Stage], bottom: &'a mut Level) -> &'a mut Level {
    stages.first_mut().map_or(bottom, |stage| &mut stage.level)
}

fn interpolate<'a>(stages: &'a mut [Stage], bottom: &'a Field<f32>) -> &'a Field<f32> {
    stages.iter_mut().rfold(bottom, |coarse, Stage { level, p, .. }| {
        p.prolong_all(&mut level.x, coarse);
        &level.x
    })
}

fn solve(stages: &mut [Stage], bottom: &mut Level, has_guess: bool) {
    let Some(mut krylov) = stages.first_mut().and_then(|stage| stage.krylov.take()) else {
        return cycle(stages, bottom, has_guess);
    };
    if has_guess {
        interpolate(stages, &bottom.x);
    } else {
        stages[0].level.x.clear();
    }
    krylov.start(&mut stages[0].level, has_guess);
    loop {
        cycle(stages, bottom, false);
        if !krylov.step(&mut stages[0].level) {
            break;
        }
    }
    krylov.finish(&mut stages[0].level);
    stages[0].krylov = Some(krylov);
}

fn cycle(stages: &mut [Stage], bottom: &mut Level, has_guess: bool) {
    let Some((Stage { level, p, smoothing, asks_twice, .. }, coarser)) = stages.split_first_mut() else {
        if !has_guess {
            bottom.x.clear();
        }
        return bottom.pass(None, AT_THE_BOTTOM, None);
    };
    p.restrict_all(&mut first(coarser, bottom).b, &level.b);
    solve(coarser, bottom, has_guess);
    level.x.clear();
    if *asks_twice {
        let (Level { x, b, .. }, mut merged) = (first(coarser, bottom), p.scratch());
        b.clear();
        level.pass(Some((p, x)), *smoothing, Some(&mut |row, r| p.restrict(b, row, r, &mut merged)));
        solve(coarser, bottom, false);
    }
    level.pass(Some((p, &first(coarser, bottom).x)), *smoothing, None);
}
