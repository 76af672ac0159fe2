//! A cycle over some levels. It smooths only on the way up, so that each visit to a level is a single pass.

use super::{interpolation::Interpolation, kernels::Number, level::Level};

pub(super) fn knob(name: &str, default: usize) -> usize {
    static ALL: std::sync::LazyLock<Vec<(String, usize)>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter_map(|(k, v)| Some((k.strip_prefix("G_")?.to_owned(), v.parse().ok()?))).collect()
    });
    ALL.iter().find(|(k, _)| k == name).map_or(default, |&(_, v)| v)
}

pub(super) struct Multigrid<T> {
    /// From fine to coarse.
    pub levels: Vec<Level<T>>,
    /// From each level but the first to the one before it.
    pub interpolations: Vec<Interpolation>,
    pub smoothings: usize,
    /// So many levels, from the first, ask the next for a second correction, as in a W-cycle.
    pub twice: usize,
}

impl<T: Number> Multigrid<T> {
    /// Sets the first level's `x` from its `b`. `bottom` does the same for the last level, once or more.
    pub fn cycle(&mut self, bottom: &mut dyn FnMut(&mut Level<T>)) {
        cycle(&mut self.levels, &self.interpolations, self.smoothings, self.twice, bottom);
    }
}

fn cycle<T: Number>(
    levels: &mut [Level<T>],
    interpolations: &[Interpolation],
    smoothings: usize,
    twice: usize,
    bottom: &mut dyn FnMut(&mut Level<T>),
) {
    let (level, coarser) = levels.split_first_mut().expect("a cycle has a level");
    let Some((p, interpolations)) = interpolations.split_first() else { return bottom(level) };
    p.restrict_all(&mut coarser[0].b, &level.b);
    cycle(coarser, interpolations, smoothings, twice.saturating_sub(1), bottom);
    level.x.clear();
    if twice > 0 {
        let (Level { x, b, .. }, mut merged) = (&mut coarser[0], p.scratch());
        b.clear();
        level.pass(Some((p, x)), smoothings, Some(&mut |row, r| p.restrict(b, row, r, &mut merged)));
        cycle(coarser, interpolations, smoothings, twice - 1, bottom);
    }
    level.pass(Some((p, &coarser[0].x)), smoothings, None);
}
