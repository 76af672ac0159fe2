//! Carrying a change of the ground down a frame's levels, at a cost in proportion to the columns that have changed.
//!
//! Drains and rivers change only the ground, but change it by orders of magnitude. The levels are built without them. A cell
//! with *extra* ground then follows its parents only as far as its links outweigh that, so its weights are scaled down, and
//! what the extra ground draws from it is lumped onto its parents, as their own extra ground. The links stay as they are.
//!
//! A column that changes takes back from its parents the very numbers that it gave them, and gives new ones. The parents keep
//! their sums in double precision, so next to nothing is left behind when a drain switches off.

use std::array::from_fn;

use crate::grid::{
    Shape,
    coarsening::Interpolation,
    cycle::{Finest, Multigrid, Restricted, Stage},
    network::{Column, Ladder, Network},
    vectorised,
};

/// Weights are scaled in place, so they must never reach zero.
const LEAST_SCALE: f32 = 1e-9;
/// A list of changed columns that grows beyond this is given room for them all.
const FEW: usize = 4096;

pub(super) struct Grounding<const N: usize> {
    finest: Ledger<N>,
    /// From fine to coarse.
    coarser: Vec<Ledger<N>>,
    /// The ground that was built into the tile's part of the coarsest level, on its border.
    on_border: Vec<Column<N>>,
}

/// A column's extra ground: all of it, and the part that comes from the tile's own cells.
type Extra<const N: usize> = [Column<N>; 2];

/// What one level keeps.
struct Ledger<const N: usize> {
    /// The ground that it was built with.
    built: Vec<Column<N>>,
    /// What its weights have been scaled by.
    scales: Vec<Column<N>>,
    /// On a coarser level, the [`Extra`] that each column has been given.
    sums: Vec<[[f64; N]; 2]>,
    /// The columns that have changed since they were last carried down, and what they had then.
    changed: Vec<(usize, Extra<N>)>,
    has_changed: Vec<bool>,
}

impl<const N: usize> Grounding<N> {
    pub fn new(finest: &Network<N>, coarser: &Multigrid<N>, on_border: &Network<N>) -> Self {
        let levels = coarser.stages.iter().map(|stage| stage.level.a()).chain([coarser.bottom.level.a()]);
        let with_sums = |a: &Network<N>| Ledger { sums: vec![[[0.0; N]; 2]; a.len()], ..Ledger::new(a) };
        Self {
            finest: Ledger::new(finest),
            coarser: levels.map(with_sums).collect(),
            on_border: on_border.ground.clone(),
        }
    }

    /// The ground that the finest level was built with.
    pub fn into_built(self) -> Vec<Column<N>> {
        self.finest.built
    }

    /// To be told before the ground of one of the finest level's columns changes.
    #[inline]
    pub fn note(&mut self, finest: &Finest<N>, i: usize) {
        self.finest.note(i, |ledger| ledger.extra_on_finest(finest, i));
    }

    /// Makes the coarser levels follow the finest one's ground, and keeps the restrictions of its residual `r` true.
    /// `stays` marks the columns of each level that are on the next.
    pub fn follow(
        &mut self,
        (finest, r): (&mut Finest<N>, &[Column<N>]),
        (coarser, own_residual): (&mut Multigrid<N>, &mut [Column<N>]),
        on_border: &mut Network<N>,
        (stays, shape): (&[Vec<bool>], &Shape),
    ) {
        let restricted = [&mut coarser.first().b[..], own_residual];
        follow_finest(&mut self.finest, finest, &stays[0], &mut self.coarser[0], (r, shape), restricted);
        for (depth, stage) in coarser.stages.iter_mut().enumerate() {
            let [ledger, below, ..] = &mut self.coarser[depth..] else { unreachable!("the bottom is no stage") };
            follow_stage(ledger, stage, &stays[depth + 1], below);
        }
        let bottom = self.coarser.last_mut().expect("there is a bottom level");
        let added = |built: &[Column<N>], part: usize| {
            built.iter().enumerate().map(|(i, &built)| built + bottom.extra(i)[part]).collect()
        };
        coarser.bottom.set_ground(added(&bottom.built, 0));
        on_border.ground = added(&self.on_border, 1);
        bottom.take_changed();
    }
}

impl<const N: usize> Ledger<N> {
    fn new(a: &Network<N>) -> Self {
        let (scales, has_changed) = (vec![Column::ONE; a.len()], vec![false; a.len()]);
        Self { built: a.ground.clone(), scales, sums: Vec::new(), changed: Vec::new(), has_changed }
    }

    #[inline(always)]
    fn note(&mut self, i: usize, extra: impl FnOnce(&Self) -> Extra<N>) {
        if !std::mem::replace(&mut self.has_changed[i], true) {
            // Early in a run nearly every column changes, and growing by steps would copy the list again and again.
            self.changed.reserve(if self.changed.len() == FEW { self.built.len() - FEW } else { 0 });
            self.changed.push((i, extra(self)));
        }
    }

    fn take_changed(&mut self) -> Vec<(usize, Extra<N>)> {
        self.has_changed.fill(false);
        std::mem::take(&mut self.changed)
    }

    #[inline(always)]
    fn extra_on_finest(&self, finest: &Finest<N>, i: usize) -> Extra<N> {
        let extra = (finest.smoother.a.ground[i] - self.built[i]).max(Column::ZERO);
        [extra, if finest.is_own[i] { extra } else { Column::ZERO }]
    }

    #[inline(always)]
    fn extra(&self, i: usize) -> Extra<N> {
        from_fn(|part| Column::by_layer(|layer| self.sums[i][part][layer] as f32).max(Column::ZERO))
    }

    /// What column `i`'s weights must be multiplied by, now that it has this `extra` ground.
    #[inline(always)]
    fn rescale(&mut self, a: &Network<N>, i: usize, extra: Column<N>) -> Column<N> {
        let mut links = Column::ZERO;
        for (_, conductance) in a.links(i) {
            links += conductance;
        }
        let scale = Ladder::new(links + extra, a.below[i]).heads(links).max(Column([LEAST_SCALE; N]));
        scale / std::mem::replace(&mut self.scales[i], scale)
    }

    /// Multiplies the weights of a finer column by `factors`, and gives its parents here its `new` extra ground for its `old`.
    #[inline(always)]
    fn exchange(&mut self, p: &mut Interpolation<N>, i: usize, factors: Column<N>, old: Extra<N>, new: Extra<N>) {
        for (parent, weight) in p.row(i) {
            self.note(parent, |ledger| ledger.extra(parent));
            for (part, sums) in self.sums[parent].iter_mut().enumerate() {
                let (taken, given) = (weight * old[part], weight * factors * new[part]);
                *sums = from_fn(|layer| sums[layer] - f64::from(taken.0[layer]) + f64::from(given.0[layer]));
            }
        }
        p.scale(i, factors);
    }
}

vectorised! {
    fn follow_finest<const N: usize>(
        ledger: &mut Ledger<N>,
        finest: &mut Finest<N>,
        stays: &[bool],
        below: &mut Ledger<N>,
        (r, shape): (&[Column<N>], &Shape),
        restricted: Restricted<N>,
    ) {
        for (i, old) in ledger.take_changed() {
            let new = ledger.extra_on_finest(finest, i);
            let factors = if stays[i] { Column::ONE } else { ledger.rescale(&finest.smoother.a, i, new[0]) };
            if finest.is_own[i] || !shape.is_on_ring(finest.smoother.a.plan.places[i]) {
                finest.p.restrict(i, r[i] * factors - r[i], restricted[usize::from(finest.is_own[i])]);
            }
            below.exchange(&mut finest.p, i, factors, old, new);
        }
    }

    fn follow_stage<const N: usize>(ledger: &mut Ledger<N>, stage: &mut Stage<N>, stays: &[bool], below: &mut Ledger<N>) {
        for (i, old) in ledger.take_changed() {
            let new = ledger.extra(i);
            stage.level.smoother.set_ground_of(i, ledger.built[i] + new[0]);
            let factors = if stays[i] { Column::ONE } else { ledger.rescale(stage.level.a(), i, new[0]) };
            below.exchange(&mut stage.p, i, factors, old, new);
        }
    }
}
