//! A W-cycle over the levels below the finest.

use super::{Bottom, Level, Transfer};
use crate::grid::network::Column;

pub(crate) struct Stage<const N: usize> {
    pub level: Level<N>,
    /// The interpolation from the next coarser level.
    pub p: Transfer<N>,
}

pub(crate) struct Multigrid<const N: usize> {
    /// From fine to coarse.
    pub stages: Vec<Stage<N>>,
    pub bottom: Bottom<N>,
}

impl<const N: usize> Multigrid<N> {
    pub fn first(&mut self) -> &mut Level<N> {
        first(&mut self.stages, &mut self.bottom)
    }

    /// Sets the first level's `x` from its `b`. The bottom level's `x` is the first guess.
    pub fn solve(&mut self) {
        cycle(&mut self.stages, &mut self.bottom, true);
    }

    /// Sets each level's `x` by interpolation from the bottom level's.
    pub fn interpolate(&mut self) -> &[Column<N>] {
        interpolate(&mut self.stages, &self.bottom.level.x)
    }

    /// Frees what either of those has set.
    pub fn release(&mut self) {
        self.stages.iter_mut().for_each(|stage| stage.level.x = Vec::new());
    }

    /// Restricts a vector from the first level to the bottom one. The `b` of every level but the first is spoilt.
    pub fn restrict_to_bottom<'a>(&'a mut self, first: &'a [Column<N>]) -> &'a [Column<N>] {
        let (mut fine, mut above) = (first, None::<&Transfer<N>>);
        let levels = self.stages.iter_mut().map(|stage| (&mut stage.level, Some(&stage.p)));
        for (level, p) in levels.chain([(&mut self.bottom.level, None)]) {
            if let Some(above) = std::mem::replace(&mut above, p) {
                above.restrict_all(&mut level.b, fine);
                fine = &level.b;
            }
        }
        fine
    }
}

fn first<'a, const N: usize>(stages: &'a mut [Stage<N>], bottom: &'a mut Bottom<N>) -> &'a mut Level<N> {
    stages.first_mut().map_or(&mut bottom.level, |stage| &mut stage.level)
}

fn interpolate<'a, const N: usize>(stages: &'a mut [Stage<N>], bottom: &'a [Column<N>]) -> &'a [Column<N>] {
    stages.iter_mut().rfold(bottom, |coarse, Stage { level, p, .. }| {
        level.x.resize(level.b.len(), Column::ZERO);
        p.prolong_all(&mut level.x, coarse);
        &level.x
    })
}

fn cycle<const N: usize>(stages: &mut [Stage<N>], bottom: &mut Bottom<N>, has_guess: bool) {
    let Some((Stage { level, p }, coarser)) = stages.split_first_mut() else {
        if !has_guess {
            bottom.level.x.fill(Column::ZERO);
        }
        return bottom.smooth();
    };
    p.restrict_all(&mut first(coarser, bottom).b, &level.b);
    cycle(coarser, bottom, has_guess);
    // Its second visit to the last stage is a V-cycle. That costs no sweeps, as it would on any finer one.
    let is_enough = !has_guess && coarser.is_empty();
    let Level { x, b, .. } = first(coarser, bottom);
    if is_enough {
        return level.begin(p, x, None);
    }
    level.begin(p, x, Some(b));
    cycle(coarser, bottom, false);
    level.finish(p, &first(coarser, bottom).x);
}
