//! A cycle over some levels. It smooths only on the way up, so that each visit to a level is a single pass.

use super::{
    field::Field,
    interpolation::Interpolation,
    kernels::Number,
    krylov::Krylov,
    level::{Level, Smoothing},
};

pub(super) fn knob(name: &str, default: usize) -> usize {
    static ALL: std::sync::LazyLock<Vec<(String, usize)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("G_")?.to_owned(), v.parse().ok()?))).collect()
    });
    ALL.iter().find(|(k, _)| k == name).map_or(default, |&(_, v)| v)
}

/// A level, and what a cycle does there.
pub(super) struct Stage<T> {
    pub level: Level<T>,
    /// From the next coarser level.
    pub p: Interpolation,
    pub smoothing: Smoothing,
    /// Whether it asks the next level for a second correction, as in a W-cycle.
    pub asks_twice: bool,
    /// If present, the cycle from here down only suggests directions to this, as in a K-cycle (Notay and Vassilevski, 2008).
    pub krylov: Option<Krylov<T>>,
}

pub(super) struct Multigrid<T> {
    /// From fine to coarse.
    pub stages: Vec<Stage<T>>,
    pub bottom: Level<T>,
}

/// Sets the bottom level's `x` from its `b`, starting from the `x` that it has.
pub(super) type SolveBottom<'a, T> = &'a mut dyn FnMut(&mut Level<T>);

impl<T: Number> Multigrid<T> {
    pub fn first(&mut self) -> &mut Level<T> {
        first(&mut self.stages, &mut self.bottom)
    }

    /// Sets the first level's `x` from its `b`, which is spoilt. The bottom level's `x` is the first guess.
    pub fn solve(&mut self, solve_bottom: SolveBottom<T>) {
        solve(&mut self.stages, &mut self.bottom, true, solve_bottom);
    }

    /// Sets each level's `x` by interpolation from the bottom level's.
    pub fn interpolate(&mut self) -> &Field<T> {
        interpolate(&mut self.stages, &self.bottom.x)
    }
}

fn first<'a, T>(stages: &'a mut [Stage<T>], bottom: &'a mut Level<T>) -> &'a mut Level<T> {
    stages.first_mut().map_or(bottom, |stage| &mut stage.level)
}

fn interpolate<'a, T: Number>(stages: &'a mut [Stage<T>], bottom: &'a Field<T>) -> &'a Field<T> {
    stages.iter_mut().rfold(bottom, |coarse, Stage { level, p, .. }| {
        p.prolong_all(&mut level.x, coarse);
        &level.x
    })
}

fn solve<T: Number>(stages: &mut [Stage<T>], bottom: &mut Level<T>, has_guess: bool, solve_bottom: SolveBottom<T>) {
    let Some(mut krylov) = stages.first_mut().and_then(|stage| stage.krylov.take()) else {
        return cycle(stages, bottom, has_guess, solve_bottom);
    };
    if has_guess {
        interpolate(stages, &bottom.x);
    } else {
        stages[0].level.x.clear();
    }
    krylov.start(&mut stages[0].level, has_guess);
    loop {
        cycle(stages, bottom, false, solve_bottom);
        if !krylov.step(&mut stages[0].level) {
            break;
        }
    }
    krylov.finish(&mut stages[0].level);
    stages[0].krylov = Some(krylov);
}

fn cycle<T: Number>(stages: &mut [Stage<T>], bottom: &mut Level<T>, has_guess: bool, solve_bottom: SolveBottom<T>) {
    let Some((Stage { level, p, smoothing, asks_twice, .. }, coarser)) = stages.split_first_mut() else {
        if !has_guess {
            bottom.x.clear();
        }
        return solve_bottom(bottom);
    };
    p.restrict_all(&mut first(coarser, bottom).b, &level.b);
    solve(coarser, bottom, has_guess, solve_bottom);
    level.x.clear();
    if *asks_twice {
        let (Level { x, b, .. }, mut merged) = (first(coarser, bottom), p.scratch());
        b.clear();
        level.pass(Some((p, x)), *smoothing, Some(&mut |row, r| p.restrict(b, row, r, &mut merged)));
        solve(coarser, bottom, false, solve_bottom);
    }
    level.pass(Some((p, &first(coarser, bottom).x)), *smoothing, None);
}
