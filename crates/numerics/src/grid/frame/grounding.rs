//! Carrying a change of the ground down a frame's levels, for a small part of the cost of building them again.
//!
//! Drains and rivers change only the ground, but change it by orders of magnitude. The levels are built without them. A cell
//! with *extra* ground then follows its parents only as far as its links outweigh that, so its weights are scaled down, and
//! what the extra ground draws from it is lumped onto its parents, as their own extra ground. The links stay as they are.

use crate::grid::{
    coarsening::Interpolation,
    cycle::{Finest, Multigrid},
    network::{Column, Ladder, Network},
    vectorised,
};

/// Weights are scaled in place, so they must never reach zero.
const LEAST_SCALE: f32 = 1e-9;

pub(super) struct Grounding<const N: usize> {
    /// For each level from the finest, the ground that it was built with.
    pub built: Vec<Vec<Column<N>>>,
    /// That of the part of the coarsest that comes from the tile's rim.
    on_rim: Vec<Column<N>>,
    /// For each level but the coarsest, what its weights have been scaled by.
    scales: Vec<Vec<Column<N>>>,
}

/// The extra ground on a level: all of it, and the part that comes from the tile's own cells.
type Extra<const N: usize> = Vec<[Column<N>; 2]>;

impl<const N: usize> Grounding<N> {
    pub fn new(finest: &Network<N>, coarser: &Multigrid<N>, on_rim: &Network<N>) -> Self {
        let upper = || [finest].into_iter().chain(coarser.stages.iter().map(|stage| stage.level.a()));
        Self {
            built: upper().chain([coarser.bottom.level.a()]).map(|a| a.ground.clone()).collect(),
            on_rim: on_rim.ground.clone(),
            scales: upper().map(|a| vec![Column::ONE; a.len()]).collect(),
        }
    }

    /// Makes the coarser levels follow the finest one's ground. `stays` marks the columns of each level that are on the next.
    pub fn follow(
        &mut self,
        finest: &mut Finest<N>,
        coarser: &mut Multigrid<N>,
        on_rim: &mut Network<N>,
        stays: &[Vec<bool>],
    ) {
        let Self { built, scales, .. } = self;
        let extra = |((&now, &built), &is_own): ((&Column<N>, &Column<N>), &bool)| {
            let extra = (now - built).max(Column::ZERO);
            [extra, if is_own { extra } else { Column::ZERO }]
        };
        let extra: Extra<N> = finest.smoother.a.ground.iter().zip(&built[0]).zip(&finest.is_own).map(extra).collect();
        let mut pass_down = |depth: usize, a: &Network<N>, p: &mut Interpolation<N>, extra: &Extra<N>| {
            let mut below = vec![[Column::ZERO; 2]; built[depth + 1].len()];
            pass_down(a, p, &stays[depth], &mut scales[depth], extra, &mut below);
            below
        };
        let added = |built: &[Column<N>], extra: &Extra<N>, part: usize| {
            built.iter().zip(extra).map(|(&built, extra)| built + extra[part]).collect()
        };
        let mut extra = pass_down(0, &finest.smoother.a, &mut finest.p, &extra);
        for (depth, stage) in (1..).zip(&mut coarser.stages) {
            stage.level.smoother.set_ground(added(&built[depth], &extra, 0));
            extra = pass_down(depth, stage.level.a(), &mut stage.p, &extra);
        }
        coarser.bottom.set_ground(added(&built[built.len() - 1], &extra, 0));
        on_rim.ground = added(&self.on_rim, &extra, 1);
    }
}

vectorised! {
    fn pass_down<const N: usize>(
        a: &Network<N>,
        p: &mut Interpolation<N>,
        stays: &[bool],
        scales: &mut [Column<N>],
        extra: &[[Column<N>; 2]],
        below: &mut [[Column<N>; 2]],
    ) {
        for (i, &[all, own]) in extra.iter().enumerate() {
            if !stays[i] {
                let mut links = Column::ZERO;
                for (_, conductance) in a.links(i) {
                    links += conductance;
                }
                let scale = Ladder::new(links + all, a.below[i]).heads(links).max(Column([LEAST_SCALE; N]));
                p.scale(i, scale / std::mem::replace(&mut scales[i], scale));
            }
            for (parent, weight) in p.row(i) {
                below[parent][0] += weight * all;
                below[parent][1] += weight * own;
            }
        }
    }
}
