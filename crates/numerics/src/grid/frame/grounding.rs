//! Carrying a change of the ground down a frame's levels, at a cost in proportion to the columns that have changed.
//!
//! Drains and rivers change only the ground, but change it by orders of magnitude. The levels are built without them. A cell
//! with *extra* ground then follows its parents only as far as its links outweigh that, so its weights are scaled down, and
//! what the extra ground draws from it is lumped onto its parents, as their own extra ground. The links stay as they are.
//!
//! A column that changes takes back from its parents the very numbers that it gave them, and gives new ones. The parents keep
//! their sums in double precision, so next to nothing is left behind when a drain switches off.

use crate::grid::{
    Shape,
    coarsening::{Interpolation, Rim},
    cycle::{Finest, Multigrid, Restricted, Stage},
    network::{
        BATCH, Column, Network, Sparse, Stencils,
        compass::{EIGHT, FOUR},
        solve_ladders,
    },
    vectorised,
};

/// Weights are scaled in place, so they must never reach zero.
const LEAST_SCALE: f32 = 1e-9;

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
    built: Sparse<N>,
    /// What its weights have been scaled by.
    scales: Vec<Column<N>>,
    /// On a coarser level, the [`Extra`] that each column has been given.
    sums: Vec<[[f64; N]; 2]>,
    /// Which columns have changed since they were last carried down.
    has_changed: Vec<bool>,
    /// On a coarser level, those columns and what they had then.
    changed: Vec<(usize, Extra<N>)>,
}

impl<const N: usize> Grounding<N> {
    pub fn new(finest: &Network<N>, coarser: &Multigrid<N>, on_border: &Rim<N>) -> Self {
        let levels = coarser.stages.iter().map(|stage| &stage.level.a).chain([&coarser.bottom.level.a]);
        let with_sums = |a: &Network<N>| Ledger { sums: vec![[[0.0; N]; 2]; a.len()], ..Ledger::new(a) };
        Self {
            finest: Ledger::new(finest),
            coarser: levels.map(with_sums).collect(),
            on_border: on_border.columns.iter().map(|own| own.ground).collect(),
        }
    }

    /// The ground that the finest level was built with.
    pub fn into_built(self) -> Vec<Column<N>> {
        (0..self.finest.built.len()).map(|i| self.finest.built.get(i)).collect()
    }

    /// To be told before the ground of one of the finest level's columns changes.
    #[inline]
    pub fn note(&mut self, finest: &Finest<N>, i: usize) {
        if !std::mem::replace(&mut self.finest.has_changed[i], true) {
            take_back(&self.finest, finest, &mut self.coarser[0], i);
        }
    }

    /// Makes the coarser levels follow the finest one's ground, and keeps the restrictions of its residual `r` true.
    /// `stays` marks the columns of each level that are on the next.
    pub fn follow(
        &mut self,
        (finest, r): (&mut Finest<N>, &[Column<N>]),
        (coarser, own_residual): (&mut Multigrid<N>, &mut [Column<N>]),
        on_border: &mut Rim<N>,
        (stays, shape): (&[Vec<bool>], &Shape),
    ) {
        let restricted = [&mut coarser.first().b[..], own_residual];
        follow_finest(&mut self.finest, finest, &stays[0], &mut self.coarser[0], (r, shape), restricted);
        for (depth, stage) in coarser.stages.iter_mut().enumerate() {
            let [ledger, below, ..] = &mut self.coarser[depth..] else { unreachable!("the bottom is no stage") };
            follow_stage(ledger, stage, &stays[depth + 1], below);
        }
        let bottom = self.coarser.last_mut().expect("there is a bottom level");
        coarser.bottom.set_ground((0..bottom.built.len()).map(|i| bottom.built.get(i) + bottom.extra(i)[0]).collect());
        for (own, &built) in on_border.columns.iter_mut().zip(&self.on_border) {
            own.ground = built + bottom.extra(own.column)[1];
        }
        bottom.take_changed();
    }
}

impl<const N: usize> Ledger<N> {
    fn new(a: &Network<N>) -> Self {
        let (scales, has_changed) = (vec![Column::ONE; a.len()], vec![false; a.len()]);
        Self { built: Sparse::of(&a.ground), scales, sums: Vec::new(), changed: Vec::new(), has_changed }
    }

    fn take_changed(&mut self) -> Vec<(usize, Extra<N>)> {
        self.has_changed.fill(false);
        std::mem::take(&mut self.changed)
    }

    #[inline(always)]
    fn extra_on_finest(&self, finest: &Finest<N>, i: usize) -> Extra<N> {
        let extra = (finest.a.ground[i] - self.built.get(i)).max(Column::ZERO);
        [extra, if finest.is_own[i] { extra } else { Column::ZERO }]
    }

    #[inline(always)]
    fn extra(&self, i: usize) -> Extra<N> {
        let [all, own] = &self.sums[i];
        [Column::by_layer(|k| all[k] as f32).max(Column::ZERO), Column::by_layer(|k| own[k] as f32).max(Column::ZERO)]
    }

    /// What some columns' weights must be multiplied by, now that they have this extra ground.
    #[inline(always)]
    fn rescale<const D: usize>(
        &mut self,
        a: Stencils<N, D>,
        stays: &[bool],
        batch: &[(usize, Extra<N>)],
    ) -> [Column<N>; BATCH] {
        let (mut ladders, mut factors) = ([[Column::ZERO; 3]; BATCH], [Column::ONE; BATCH]);
        for (ladder, &(i, [extra, _])) in ladders.iter_mut().zip(batch) {
            let links = a.sideways(i);
            *ladder = [links + extra, a.below[i], links];
        }
        solve_ladders(ladders[..batch.len()].as_flattened_mut(), 3);
        for (k, &(i, [extra, _])) in batch.iter().enumerate().filter(|(_, (i, _))| !stays[*i]) {
            let scale =
                if Column::ZERO.falls_below(extra) { ladders[k][2].max(Column([LEAST_SCALE; N])) } else { Column::ONE };
            factors[k] = scale / std::mem::replace(&mut self.scales[i], scale);
        }
        factors
    }

    /// Gives the parents here of a finer column its extra ground, or with a `sign` of −1 takes that back.
    #[inline(always)]
    fn give(&mut self, p: &Interpolation<N>, i: usize, extra: Extra<N>, sign: f32) {
        if !Column::ZERO.falls_below(extra[0] + extra[1]) {
            return;
        }
        let extra = [extra[0] * sign, extra[1] * sign];
        for (parent, weight) in p.row(i) {
            if !std::mem::replace(&mut self.has_changed[parent], true) {
                self.changed.push((parent, self.extra(parent)));
            }
            for (sums, extra) in self.sums[parent].iter_mut().zip(extra) {
                (weight * extra).add_to(sums);
            }
        }
    }
}

vectorised! {
    fn take_back<const N: usize>(ledger: &Ledger<N>, finest: &Finest<N>, below: &mut Ledger<N>, i: usize) {
        below.give(&finest.p, i, ledger.extra_on_finest(finest, i), -1.0);
    }

    fn follow_finest<const N: usize>(
        ledger: &mut Ledger<N>,
        finest: &mut Finest<N>,
        stays: &[bool],
        below: &mut Ledger<N>,
        (r, shape): (&[Column<N>], &Shape),
        restricted: Restricted<N>,
    ) {
        let changed = Vec::from_iter((0..stays.len()).filter(|&i| std::mem::take(&mut ledger.has_changed[i])));
        let mut batch = Vec::with_capacity(BATCH);
        for columns in changed.chunks(BATCH) {
            batch.clear();
            for &i in columns {
                batch.push((i, ledger.extra_on_finest(finest, i)));
            }
            let factors = ledger.rescale(finest.a.stencils::<FOUR>(), stays, &batch);
            for (&(i, extra), &factors) in batch.iter().zip(&factors) {
                if finest.is_own[i] || !shape.is_on_ring(finest.a.plan.places[i]) {
                    finest.p.rows().restrict(i, r[i] * factors - r[i], restricted[usize::from(finest.is_own[i])]);
                }
                finest.p.scale(i, factors);
                below.give(&finest.p, i, extra, 1.0);
            }
        }
    }

    fn follow_stage<const N: usize>(ledger: &mut Ledger<N>, stage: &mut Stage<N>, stays: &[bool], below: &mut Ledger<N>) {
        let mut changed = ledger.take_changed();
        for batch in changed.chunks_mut(BATCH) {
            for (i, extra) in &mut *batch {
                below.give(&stage.p, *i, std::mem::replace(extra, ledger.extra(*i)), -1.0);
                stage.level.a.ground[*i] = ledger.built.get(*i) + extra[0];
            }
            let factors = ledger.rescale(stage.level.a.stencils::<EIGHT>(), stays, batch);
            for (&(i, extra), &factors) in batch.iter().zip(&factors) {
                stage.p.scale(i, factors);
                below.give(&stage.p, i, extra, 1.0);
            }
        }
        stage.level.factor(changed.iter().map(|&(i, _)| i));
    }
}
