//! Carrying a change of the ground down a frame's levels, at a cost in proportion to the rows that have changed.
//!
//! Drains and rivers change only the ground, but change it by orders of magnitude. The levels are built without them. A cell
//! with *extra* ground then follows its parents only as far as its links outweigh that, so its weights are scaled down, and
//! what the extra ground draws from it is lumped onto its parents, as their own extra ground. The links stay as they are.
//!
//! The parents of a column that has changed sum theirs afresh, so nothing is left behind when a drain switches off.

use std::ops::Range;

use crate::grid::{
    coarsening::Rim,
    cycle::{Finest, Level, Multigrid, Restricted, Selection, Stage, Transfer, links_of},
    network::{Column, Exceptions, Ladders, Marks, Shallow, along, fetch, fetch_bytes},
    vectorised,
};

/// A cell with no links and no extra ground follows its parents wholly, as if it had these.
const LEAST_LINKS: f32 = 1e-25;

pub(super) struct Grounding<const N: usize> {
    /// The ground that the finest level was built with.
    pub built: Shallow<N>,
    /// Which of its columns have changed since they were last carried down.
    pub has_changed: Marks,
    /// From fine to coarse.
    coarser: Vec<Ledger<N>>,
    /// The ground that was built into the tile's part of the coarsest level, on its border.
    on_border: Vec<Column<N>>,
}

/// What a coarser level keeps.
struct Ledger<const N: usize> {
    built: Exceptions<N>,
    /// Of the weights by which the finer level followed it then.
    sums: Exceptions<N>,
    /// The extra ground that comes from the overlap, and that from the tile's own cells.
    extra: [Shallow<N>; 2],
}

#[derive(Default)]
struct Room<const N: usize> {
    /// For a pair of bands.
    ladders: Ladders<N>,
    ground: Vec<Column<N>>,
    /// For a whole coarser level.
    sums: Vec<Column<N>>,
}

impl<const N: usize> Grounding<N> {
    pub fn new(built: Shallow<N>, finest: &Finest<N>, coarser: &Multigrid<N>, on_border: &Rim<N>) -> Self {
        let bottom = &coarser.bottom.a.ground;
        let of_stages = coarser.stages.iter().map(|it| (it.level.b.len() - 1, ground_of(&it.level)));
        let grounds = of_stages.chain([(bottom.len(), exceptions(bottom))]);
        let transfers = [&finest.p].into_iter().chain(coarser.stages.iter().map(|stage| &stage.p));
        let ledgers = grounds.zip(transfers).map(|((columns, built), p)| Ledger {
            extra: [(); 2].map(|()| Shallow::zero(columns, finest.ground.depth)),
            sums: p.sums(),
            built,
        });
        Self {
            has_changed: differences(&built, &finest.ground, finest.runs.len()),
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
        let room = &mut Room { sums: vec![Column::ZERO; own_residual.len()], ..Room::default() };
        let mut changed = follow_finest(self, finest, &stays[0], r, [&mut coarser.first().b[..], own_residual], room);
        for (depth, stage) in coarser.stages.iter_mut().enumerate() {
            let [ledger, below, ..] = &mut self.coarser[depth..] else { unreachable!("the bottom is no stage") };
            changed = follow_stage([ledger, below], &changed, stage, &stays[depth + 1], room);
        }
        let (bottom, mut ground) = (self.coarser.last().expect("there is a bottom level"), Vec::new());
        present_ground(bottom, 0..coarser.bottom.a.len(), &mut ground);
        coarser.bottom.set_ground(ground);
        follow_on_border(bottom, &self.on_border, on_border);
    }
}

impl<const N: usize> Ledger<N> {
    /// How far some columns of the finer level follow their parents, once the ladders have their links as inflows, and are tied by
    /// those and the extra ground.
    #[inline(always)]
    fn solve<'a>(&self, columns: Range<usize>, ladders: &'a mut Ladders<N>) -> (Range<usize>, &'a [Column<N>]) {
        ladders.solve();
        for (k, built) in self.sums.among(columns.clone()) {
            ladders.inflows[k] = ladders.inflows[k] * built;
        }
        (columns, &ladders.inflows)
    }
}

/// Sets the marked `parents` among the `sums` to what some selections give them of a vector that they `read`. The others are spoilt.
#[inline(always)]
fn sum_afresh<const N: usize>(
    (p, selections): (&Transfer<N>, &[Selection]),
    parents: &[Range<usize>],
    sums: &mut [Column<N>],
    mut read: impl FnMut(usize, &mut [Column<N>]),
) {
    parents.iter().for_each(|parents| sums[parents.clone()].fill(Column::ZERO));
    for selection in selections {
        p.restrict_some(
            selection,
            #[inline(always)]
            |first, room| read(first, room),
            sums,
        );
    }
}

vectorised! {
    across:
    fn ground_of<const N: usize>(level: &Level<N>) -> Exceptions<N> {
        let mut ground = Vec::with_capacity(level.b.len());
        for i in 0..level.b.len() - 1 {
            ground.push(level.upright(i)[1]);
        }
        exceptions(&ground)
    }

    /// The columns that are not zero.
    fn exceptions<const N: usize>(ground: &[Column<N>]) -> Exceptions<N> {
        let mut found = Vec::new();
        for (i, &ground) in (0..).zip(ground) {
            if Column::ZERO.falls_below(ground) {
                found.push((i, ground));
            }
        }
        found.shrink_to_fit();
        Exceptions(found)
    }

    fn differences<const N: usize>(then: &Shallow<N>, now: &Shallow<N>, columns: usize) -> Marks {
        let (then, now, mut marks) = (then.view(), now.view(), Marks::none(columns));
        for (i, mark) in marks.0[..columns].iter_mut().enumerate() {
            *mark = u8::from(then.get(i).falls_below(now.get(i)));
        }
        marks
    }

    fn present_ground<const N: usize>(ledger: &Ledger<N>, columns: Range<usize>, ground: &mut Vec<Column<N>>) {
        let (others, own, first) = (ledger.extra[0].view(), ledger.extra[1].view(), columns.start);
        ground.resize(columns.len(), Column::ZERO);
        along!(columns.len(), |at| at.set(ground, others.of(at.after(first)) + own.of(at.after(first))));
        for (k, built) in ledger.built.among(columns) {
            ground[k] += built;
        }
    }

    fn follow_on_border<const N: usize>(bottom: &Ledger<N>, built: &[Column<N>], on_border: &mut Rim<N>) {
        for (own, &built) in on_border.columns.iter_mut().zip(built) {
            own.ground = built + bottom.extra[1].view().get(own.column);
        }
    }

    /// Returns the columns of the next level that have changed.
    fn follow_finest<const N: usize>(
        grounding: &mut Grounding<N>,
        finest: &mut Finest<N>,
        stays: &[bool],
        r: &[Column<N>],
        restricted: Restricted<N>,
        room: &mut Room<N>,
    ) -> Marks {
        let (Grounding { built, has_changed, coarser, .. }, Room { ladders, sums, .. }) = (grounding, room);
        let (ground, built, ledger) = (finest.ground.view(), built.view(), &mut coarser[0]);
        let mut changed = Marks::none(finest.p.coarse);
        for pair in (0..finest.p.bands()).filter(|&pair| has_changed.any(finest.runs.columns_of(pair))) {
            let columns = finest.runs.columns_of(pair);
            ladders.resize(columns.len());
            ladders.below[..columns.len()].copy_from_slice(&finest.below[columns.clone()]);
            for run in finest.runs.of(2 * pair, 0..3).iter().chain(finest.runs.of(2 * pair + 1, 0..3)) {
                let (edges, Range { start, end }) = (finest.edges_of(run), run.columns());
                let within = start - columns.start..end - columns.start;
                let (tied, inflows) = (&mut ladders.tied[within.clone()], &mut ladders.inflows[within]);
                along!(end - start, |at| {
                    fetch_bytes(edges[0].as_ptr().wrapping_add(at.first() + columns.len()), 2 * size_of_val(&at.all(0.0)));
                    fetch(&finest.below, start + at.first() + columns.len());
                    let [east, west, south, north] = links_of(at, edges);
                    let links = ((east + west) + (south + north)).max(at.all(LEAST_LINKS));
                    at.set(tied, links + (ground.of(at.after(start)) - built.of(at.after(start))).max(Column::ZERO));
                    at.set(inflows, links);
                });
            }
            finest.p.set_sums(pair, ledger.solve(columns, ladders), stays, has_changed, &mut changed);
        }
        has_changed.0.fill(0);

        let (selections, parents) = (finest.p.select(&changed, false), Vec::from_iter(changed.stretches(0..finest.p.coarse)));
        for ((selection, extra), restricted) in std::hint::black_box(&selections[..]).chunks(1).zip(&mut ledger.extra).zip(restricted) {
            sum_afresh((&finest.p, selection), &parents, sums, #[inline(always)] |first, room| {
                along!(room.len(), |at| at.set(room, (ground.of(at.after(first)) - built.of(at.after(first))).max(Column::ZERO)));
            });
            parents.iter().for_each(|parents| extra.set_all(parents.start, &sums[parents.clone()]));
            sum_afresh((&finest.p, selection), &parents, sums, #[inline(always)] |first, room| {
                let r = &r[first..][..room.len()];
                along!(room.len(), |at| {
                    fetch(r, at.first() + 2 * finest.runs.widest);
                    at.set(room, at.get(r));
                });
            });
            parents.iter().for_each(|parents| restricted[parents.clone()].copy_from_slice(&sums[parents.clone()]));
        }
        changed
    }

    /// The same for a level that `has_changed`. The ledgers are its own and the next's.
    fn follow_stage<const N: usize>(
        ledgers: [&mut Ledger<N>; 2],
        has_changed: &Marks,
        stage: &mut Stage<N>,
        stays: &[bool],
        room: &mut Room<N>,
    ) -> Marks {
        let (Stage { level, p }, [ledger, below], Room { ladders, ground, sums }) = (stage, ledgers, room);
        let (extra, mut changed) = ([ledger.extra[0].view(), ledger.extra[1].view()], Marks::none(p.coarse));
        for pair in 0..p.bands() {
            let columns @ Range { start, end } = level.columns_of(pair);
            if !has_changed.any(columns.clone()) {
                continue;
            }
            present_ground(ledger, columns.clone(), ground);
            level.set_ground(pair, ground, ladders);
            let (tied, inflows) = (&mut ladders.tied[..end - start], &mut ladders.inflows[..end - start]);
            along!(end - start, |at| {
                let links = at.get(inflows).max(at.all(LEAST_LINKS));
                at.set(tied, links + (extra[0].of(at.after(start)) + extra[1].of(at.after(start))));
                at.set(inflows, links);
            });
            p.set_sums(pair, below.solve(columns, ladders), stays, has_changed, &mut changed);
        }
        let (selections, parents) = (p.select(&changed, false), Vec::from_iter(changed.stretches(0..p.coarse)));
        for (extra, below) in std::hint::black_box(&extra[..]).iter().zip(&mut below.extra) {
            sum_afresh((p, &selections), &parents, sums, #[inline(always)] |first, room| extra.copy_to::<LANES>(first, room));
            parents.iter().for_each(|parents| below.set_all(parents.start, &sums[parents.clone()]));
        }
        changed
    }
}
