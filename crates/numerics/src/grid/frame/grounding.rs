//! Carrying a change of the ground down a frame's levels, at a cost in proportion to the columns that have changed.
//!
//! Drains and rivers change only the ground, but change it by orders of magnitude. The levels are built without them. A cell
//! with *extra* ground then follows its parents only as far as its links outweigh that, so its weights are scaled down, and
//! what the extra ground draws from it is lumped onto its parents, as their own extra ground. The links stay as they are.
//!
//! The parents of a column that has changed sum theirs afresh, so nothing is left behind when a drain switches off.

use crate::grid::{
    coarsening::Rim,
    cycle::{Finest, Level, Multigrid, Reach, Restricted, Stage},
    network::{BATCH, Column, Shallow, Sparse, fetch, solve_batch},
    vectorised,
};

pub(super) struct Grounding<const N: usize> {
    /// The ground that the finest level was built with.
    pub built: Shallow<N>,
    /// Which of its columns have changed since they were last carried down.
    pub has_changed: Vec<bool>,
    /// From fine to coarse.
    coarser: Vec<Ledger<N>>,
    /// The ground that was built into the tile's part of the coarsest level, on its border.
    on_border: Vec<Column<N>>,
}

/// What a coarser level keeps.
struct Ledger<const N: usize> {
    built: Sparse<N>,
    /// Of the weights by which the finer level followed it then.
    shortfalls: Sparse<N>,
    /// The extra ground that comes from the overlap, and that from the tile's own cells.
    extra: [Shallow<N>; 2],
}

/// How far some columns follow their parents, as that is found a batch at a time.
struct Scales<const N: usize> {
    /// Where each of the level's columns is among them, counting from 1. It is 0 for the others, and for the void.
    numbers: Vec<u32>,
    found: Vec<Column<N>>,
    /// The ladders that wait, and how many they are.
    ladders: [[Column<N>; BATCH]; 3],
    waiting: usize,
}

impl<const N: usize> Grounding<N> {
    pub fn new(built: Shallow<N>, finest: &Finest<N>, coarser: &Multigrid<N>, on_border: &Rim<N>) -> Self {
        let grounds =
            coarser.stages.iter().map(|it| ground_of(&it.level)).chain([Sparse::of(&coarser.bottom.a.ground)]);
        let transfers = [&finest.p].into_iter().chain(coarser.stages.iter().map(|stage| &stage.p));
        let ledgers = grounds.zip(transfers).map(|(ground, p)| Ledger {
            extra: [(); 2].map(|()| Shallow::zero(ground.len(), built.depth)),
            shortfalls: p.shortfalls(),
            built: ground,
        });
        let columns = built.values.chunks(built.depth).zip(finest.ground.values.chunks(built.depth));
        Self {
            has_changed: columns.take(finest.runs.len()).map(|(then, now)| then.iter().ne(now)).collect(),
            coarser: ledgers.collect(),
            on_border: on_border.columns.iter().map(|own| own.ground).collect(),
            built,
        }
    }

    /// Makes the coarser levels follow the finest one's ground, and keeps the restrictions of its residual `r` true.
    /// `stays` marks the columns of each level that are on the next.
    pub fn follow(
        &mut self,
        (finest, r): (&mut Finest<N>, &[Column<N>]),
        (coarser, own_residual): (&mut Multigrid<N>, &mut [Column<N>]),
        on_border: &mut Rim<N>,
        stays: &[Vec<bool>],
    ) {
        let mut reach = follow_finest(self, finest, &stays[0], r, [&mut coarser.first().b[..], own_residual]);
        for (depth, stage) in coarser.stages.iter_mut().enumerate() {
            let [ledger, below, ..] = &mut self.coarser[depth..] else { unreachable!("the bottom is no stage") };
            reach = follow_stage(ledger, &reach, stage, &stays[depth + 1], below);
        }
        let bottom = self.coarser.last().expect("there is a bottom level");
        coarser.bottom.set_ground(present_ground(bottom, &Vec::from_iter(0..bottom.built.len())));
        follow_on_border(bottom, &self.on_border, on_border);
    }
}

impl<const N: usize> Ledger<N> {
    /// The `sums` are numbered as the reach has them.
    #[inline(always)]
    fn set_extra(&mut self, reach: &Reach, sums: &[[Column<N>; 2]]) {
        for (&i, sums) in reach.columns.iter().zip(&sums[1..]) {
            self.extra[0].set(i, sums[0]);
            self.extra[1].set(i, sums[1]);
        }
    }
}

impl<const N: usize> Scales<N> {
    fn new(columns: usize, most: usize) -> Self {
        let (numbers, found) = (vec![0; columns + 1], Vec::with_capacity(most + BATCH));
        Self { numbers, found, ladders: [[Column::ZERO; BATCH]; 3], waiting: 0 }
    }

    #[inline(always)]
    fn add(&mut self, i: usize, links: Column<N>, extra: Column<N>, below: Column<N>) {
        // With no extra ground it follows wholly, even if it has no links.
        let links = if Column::ZERO.falls_below(extra) { links } else { Column::ONE };
        let k = self.waiting % BATCH;
        (self.ladders[0][k], self.ladders[1][k], self.ladders[2][k]) = (links + extra, below, links);
        (self.numbers[i], self.waiting) = ((self.found.len() + k + 1) as u32, k + 1);
        if self.waiting == BATCH {
            find_scales(self);
        }
    }
}

vectorised! {
    fn ground_of<const N: usize>(level: &Level<N>) -> Sparse<N> {
        let mut ground = Sparse::zero(level.b.len() - 1);
        for i in 0..ground.len() {
            ground.set(i, level.upright(i)[1]);
        }
        ground.shrink_to_fit();
        ground
    }

    fn present_ground<const N: usize>(ledger: &Ledger<N>, columns: &[usize]) -> Vec<Column<N>> {
        let (others, own, mut ground) = (ledger.extra[0].view(), ledger.extra[1].view(), Vec::with_capacity(columns.len()));
        for &i in columns {
            ground.push(ledger.built.get(i) + (others.get(i) + own.get(i)));
        }
        ground
    }

    fn follow_on_border<const N: usize>(bottom: &Ledger<N>, built: &[Column<N>], on_border: &mut Rim<N>) {
        for (own, &built) in on_border.columns.iter_mut().zip(built) {
            own.ground = built + bottom.extra[1].view().get(own.column);
        }
    }

    fn find_scales<const N: usize>(scales: &mut Scales<N>) {
        let [tied, below, links] = &mut scales.ladders;
        solve_batch(tied, below, links, |_| ());
        scales.found.extend_from_slice(&links[..std::mem::take(&mut scales.waiting)]);
    }

    fn follow_finest<const N: usize>(
        grounding: &mut Grounding<N>,
        finest: &mut Finest<N>,
        stays: &[bool],
        r: &[Column<N>],
        restricted: Restricted<N>,
    ) -> Reach {
        let Grounding { built, has_changed, coarser, .. } = grounding;
        let (ground, built, ahead) = (finest.ground.view(), built.view(), 2 * finest.runs.widest);
        let mut scales = Scales::new(stays.len(), has_changed.iter().filter(|&&it| it).count());
        for run in finest.runs.all().iter().filter(|run| has_changed[run.columns()].iter().fold(false, |any, &it| any | it)) {
            let [held, of_west, of_north] = finest.edges_of(run);
            for (k, i) in run.columns().enumerate().filter(|&(_, i)| has_changed[i]) {
                fetch(held, k + ahead);
                fetch(&finest.below, i + ahead);
                if !stays[i] {
                    let links = (held[k][0] + of_west[k][0]) + (held[k][1] + of_north[k][1]);
                    scales.add(i, links, (ground.get(i) - built.get(i)).max(Column::ZERO), finest.below[i]);
                }
            }
        }
        find_scales(&mut scales);
        let reach = finest.p.reach(&Vec::from_iter(has_changed.iter().map(|&it| u32::from(it)).chain([0])));
        has_changed.fill(false);
        finest.p.scale(&reach.selection, &coarser[0].shortfalls, &scales.numbers, &scales.found);

        let (numbers, mut sums) = (&reach.numbers[..], vec![[Column::ZERO; 2]; reach.columns.len() + 1]);
        finest.p.restrict_some(
            &reach.selection,
            #[inline(always)] |i| (ground.get(i) - built.get(i)).max(Column::ZERO),
            #[inline(always)] |i, part, share| sums[numbers[i] as usize][part] += share,
        );
        coarser[0].set_extra(&reach, &sums);
        for &i in &reach.columns {
            (restricted[0][i], restricted[1][i]) = (Column::ZERO, Column::ZERO);
        }
        finest.p.restrict_some(
            &reach.selection,
            #[inline(always)] |i| { fetch(r, i + ahead); r[i.min(r.len() - 1)] },
            #[inline(always)] |i, part, share| restricted[part][if numbers[i] == 0 { numbers.len() - 1 } else { i }] += share,
        );
        reach
    }

    fn follow_stage<const N: usize>(ledger: &Ledger<N>, changed: &Reach, stage: &mut Stage<N>, stays: &[bool], below: &mut Ledger<N>) -> Reach {
        let (Stage { level, p }, extra) = (stage, [ledger.extra[0].view(), ledger.extra[1].view()]);
        let links = level.set_ground(&changed.columns, &present_ground(ledger, &changed.columns));
        let mut scales = Scales::new(stays.len(), links.len());
        for (&i, &links) in changed.columns.iter().zip(&links).filter(|&(&i, _)| !stays[i]) {
            scales.add(i, links, extra[0].get(i) + extra[1].get(i), level.upright(i)[0]);
        }
        find_scales(&mut scales);
        let reach = p.reach(&changed.numbers);
        p.scale(&reach.selection, &below.shortfalls, &scales.numbers, &scales.found);
        let mut sums = vec![[Column::ZERO; 2]; reach.columns.len() + 1];
        for (part, extra) in std::hint::black_box(&extra[..]).iter().enumerate() {
            p.restrict_some(
                &reach.selection,
                #[inline(always)] |i| extra.get(i),
                #[inline(always)] |i, _, share| sums[reach.numbers[i] as usize][part] += share,
            );
        }
        below.set_extra(&reach, &sums);
        reach
    }
}
