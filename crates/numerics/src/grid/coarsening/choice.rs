//! Going through a level's columns, and giving each one weights or keeping it.
//!
//! Columns on the lines come first, and then those inside the squares. Each is pulled towards the coarse columns that it
//! may use: directly, through neighbours that already have weights, or through one that has none, as two conductances in
//! series.
//!
//! Most columns are *regular*: one on a line follows just the two corners at its ends, and one in the middle of a square
//! whose four sides are regular follows just its four corners. Their sums are written out, with no search. A side may have listed
//! links and still be regular, if they all leave its line.

use super::{
    Interpolation,
    weights::{Parent, Weights},
};
use crate::grid::{
    Shape,
    network::{
        BATCH, Band, Column, Layers, Link, Network, Place, Plan, Sparse, Stencils, compass::*, solve_ladder,
        solve_ladders,
    },
    vectorised, written_out,
};

/// The next level's columns, and how this level's follow them.
pub(crate) struct Coarsening<const N: usize> {
    pub p: Interpolation<N>,
    /// One less the sum of each cell's weights.
    pub deficits: Sparse<N>,
    pub plan: Plan,
    /// For each coarse column, its number on the fine level.
    pub kept: Vec<u32>,
    /// Of each fine column, and of the void.
    pub status: Vec<Status>,
}

/// Which columns stay, besides those at the squares' corners.
#[derive(Clone, Copy)]
pub(crate) enum Keep<'a> {
    /// The marked ones, and any off the ring that cannot be interpolated.
    AtLeast(&'a [bool]),
    /// Just the marked ones, as when a matrix has changed and its coarse points must not.
    Only(&'a [bool]),
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Status {
    Undecided,
    /// Its parents come row by row.
    Regular,
    Fine,
    Coarse,
}

/// The sides of a square, as seen from its middle, and the corners at their ends.
pub(super) const SIDES: [(usize, [usize; 2]); 4] = [(NORTH, [0, 1]), (WEST, [0, 2]), (EAST, [1, 3]), (SOUTH, [2, 3])];
pub(super) const CORNERS: [usize; 4] = [NORTH_WEST, NORTH_EAST, SOUTH_WEST, SOUTH_EAST];

struct Chooser<'a, const N: usize> {
    a: &'a Network<N>,
    present: &'a [Layers],
    /// The spacing of the coarser level.
    side: u32,
    status: Vec<Status>,
    /// Its parents are still numbered as fine columns.
    p: Interpolation<N>,
    deficits: Sparse<N>,
    /// Room for any number of parents.
    parents: Vec<Parent<N>>,
    ladder: Vec<Column<N>>,
    onward: Vec<(usize, Column<N>)>,
}

/// Regular columns with `P` parents, which wait to be solved together. None of them depends on another.
#[derive(Default)]
struct Batch<const N: usize, const P: usize> {
    /// With whether each is on the ring.
    columns: Vec<(usize, bool)>,
    weights: Vec<Weights<N, [Parent<N>; P]>>,
    ladders: Vec<Column<N>>,
}

/// `present` are the cells that are linked to any other.
pub(crate) fn coarsen<const N: usize>(a: &Network<N>, present: &[Layers], shape: &Shape, keep: Keep) -> Coarsening<N> {
    let (side, Keep::AtLeast(marked) | Keep::Only(marked)) = (2 * a.plan.spacing, keep);
    let status = |(&[row, column], &is_marked): (&Place, &bool)| match is_marked | ((row | column) & (side - 1) == 0) {
        true => Status::Coarse,
        false => Status::Undecided,
    };
    let mut chooser = Chooser {
        status: a.plan.places.iter().zip(marked).map(status).chain([Status::Undecided]).collect(),
        p: Interpolation::for_columns(a.len()),
        deficits: Sparse::zero(a.len()),
        parents: Vec::new(),
        ladder: Vec::new(),
        onward: Vec::new(),
        a,
        present,
        side,
    };
    let decide_all = if a.is_finest() { decide_all::<N, FOUR> } else { decide_all::<N, EIGHT> };
    decide_all(&mut chooser, matches!(keep, Keep::AtLeast(_)));
    chooser.finish(shape)
}

vectorised! {
    fn decide_all<const N: usize, const D: usize>(chooser: &mut Chooser<N>, may_stay: bool) {
        let (plan, a, within) = (&chooser.a.plan, chooser.a.stencils::<D>(), chooser.side - 1);
        let (mut sides, mut middles) = (Batch::<N, 2>::default(), Batch::<N, 4>::default());
        // The last side of a square is two bands after its first.
        for front in 0..plan.bands.len() + 2 {
            let (band, ahead) = (plan.band(front), plan.band(front + 2).all().start);
            for (i, ahead) in extra_first(band).chain(band.ring()).zip(ahead..) {
                a.fetch_links(ahead);
                a.fetch_upright(ahead);
                let ([row, column], is_on_ring) = (plan.places[i], i >= band.ring().start);
                if (row & within != 0) & (column & within != 0) {
                } else if chooser.status[i] == Status::Coarse {
                    chooser.keep(i);
                } else if !chooser.gather_on_side(&mut sides, a, i, row & within == 0, is_on_ring) {
                    settle_all(chooser, &mut sides, may_stay);
                    decide(chooser, i, is_on_ring, may_stay && !is_on_ring);
                } else if sides.columns.len() == BATCH {
                    settle_all(chooser, &mut sides, may_stay);
                }
            }
            settle_all(chooser, &mut sides, may_stay);
            for i in extra_first(plan.band(front.wrapping_sub(2))) {
                let [row, column] = plan.places[i];
                if (row & within == 0) | (column & within == 0) {
                } else if chooser.status[i] == Status::Coarse {
                    chooser.keep(i);
                } else if !chooser.gather_in_middle(&mut middles, a, i) {
                    settle_all(chooser, &mut middles, may_stay);
                    decide(chooser, i, false, may_stay);
                } else if middles.columns.len() == BATCH {
                    settle_all(chooser, &mut middles, may_stay);
                }
            }
            settle_all(chooser, &mut middles, may_stay);
        }
    }

    fn settle_all<const N: usize, const P: usize>(chooser: &mut Chooser<N>, batch: &mut Batch<N, P>, may_stay: bool) {
        solve_ladders(&mut batch.ladders, P + 3);
        for ((&(i, is_on_ring), weights), ladder) in batch.columns.iter().zip(&mut batch.weights).zip(batch.ladders.chunks_exact(P + 3)) {
            chooser.settle(i, weights, ladder, may_stay && !is_on_ring, Status::Regular);
        }
        batch.ladders.clear();
        batch.columns.clear();
        batch.weights.clear();
    }

    /// For any column.
    fn decide<const N: usize>(chooser: &mut Chooser<N>, i: usize, is_on_ring: bool, may_stay: bool) {
        // The column's own side of a square if it is on a line, and otherwise its square.
        let (a, within) = (chooser.a, chooser.side - 1);
        let [(top, height), (left, width)] =
            a.plan.places[i].map(|at| (at & !within, if at & within == 0 { 0 } else { chooser.side }));
        let is_usable = |j: usize| {
            let [row, column] = a.plan.places[j];
            (row.wrapping_sub(top) <= height) & (column.wrapping_sub(left) <= width)
        };
        let [ground, below] = if is_on_ring { [Column::ZERO; 2] } else { [a.ground[i], a.below[i]] };
        let mut weights = Weights::new(std::mem::take(&mut chooser.parents), ground, below);
        if is_on_ring {
            // It follows only its neighbours there, and each layer by itself, much as when its detail is taken.
            for (k, conductance) in a.links(i).filter(|&(k, _)| chooser.status[k] == Status::Coarse && is_usable(k)) {
                weights.pull(k, conductance);
            }
        } else {
            chooser.gather(i, &mut weights, is_usable);
        }
        let mut ladder = std::mem::take(&mut chooser.ladder);
        ladder.clear();
        weights.add_ladder(&mut ladder);
        solve_ladder(&mut ladder);
        chooser.settle(i, &mut weights, &ladder, may_stay, Status::Fine);
        chooser.ladder = ladder;
        chooser.parents = weights.parents;
        chooser.parents.clear();
    }
}

/// A band's free columns. With the extra ones last, ground that has many takes a tenth more sweeps (journal/lean-frames.md).
#[inline(always)]
fn extra_first(band: Band) -> impl Iterator<Item = usize> {
    band.extra().chain(band.free().start..band.extra().start)
}

/// A neighbour without weights stands in for the coarse columns beside it only as far as it is tied to them, by `onward` in all.
/// Plain collapsing of the stencil would interpolate across a thin oblique barrier. This is the part of those ties that pulls.
#[inline(always)]
fn standing_in<const N: usize>(conductance: Column<N>, onward: Column<N>) -> Column<N> {
    conductance / onward.max((conductance + onward) * 0.5).nonzero()
}

impl<const N: usize> Chooser<'_, N> {
    #[inline(always)]
    fn keep(&mut self, i: usize) {
        self.p.set_row(i, [(i, self.present[i].ones())].into_iter());
        self.status[i] = Status::Coarse;
    }

    #[inline(always)]
    fn settle<P>(&mut self, i: usize, weights: &mut Weights<N, P>, ladder: &[Column<N>], may_stay: bool, status: Status)
    where
        P: AsRef<[Parent<N>]> + AsMut<[Parent<N>]>,
    {
        weights.finish(ladder, self.present[i], self.present);
        if may_stay && (weights.is_adrift(self.present[i], status == Status::Regular) || weights.drags(&self.a.below)) {
            self.keep(i);
        } else {
            // One with no weight at all keeps its parents, since interpolation sets only the columns that have some.
            let keeps_all = status == Status::Regular || !weights.deficit.falls_below(Column::ONE);
            let is_used = |parent: &&Parent<N>| keeps_all || Column::ZERO.falls_below(parent.weight);
            self.p.set_row(
                i,
                weights.parents.as_ref().iter().filter(is_used).map(|parent| (parent.column, parent.weight)),
            );
            self.deficits.set(i, weights.deficit);
            self.status[i] = status;
        }
    }

    /// Returns false, having done nothing, unless the column is regular.
    #[inline(always)]
    fn gather_on_side<const D: usize>(
        &self,
        batch: &mut Batch<N, 2>,
        a: Stencils<N, D>,
        i: usize,
        is_level: bool,
        is_on_ring: bool,
    ) -> bool {
        let ends = if is_level { [WEST, EAST] } else { [NORTH, SOUTH] };
        let [first, last] = [a.beside(i)[ends[0]] as usize, a.beside(i)[ends[1]] as usize];
        let (axis, places) = (usize::from(!is_level), &self.a.plan.places);
        let is_on_line = |link: &Link| places[link.to as usize][axis] == places[i][axis];
        if first.max(last) == self.a.len() || a.listed(i).iter().any(is_on_line) {
            return false;
        }
        let (mut to_first, mut to_last, mut sideways) = (a.towards(i, ends[0]), a.towards(i, ends[1]), a.sideways(i));
        // On the finest level no neighbour of a neighbour is on the same line.
        if D == EIGHT && !is_on_ring {
            // For each flank: the way across, and the slanting ways back and on.
            let flanks = match is_level {
                true => [[NORTH, NORTH_WEST, NORTH_EAST], [SOUTH, SOUTH_WEST, SOUTH_EAST]],
                false => [[WEST, NORTH_WEST, SOUTH_WEST], [EAST, NORTH_EAST, SOUTH_EAST]],
            };
            written_out!([flanks[0], flanks[1]], |[across, back, on]| {
                let [before, after] = [a.towards(first, on), a.towards(last, back)];
                let part = standing_in(a.towards(i, across), before + after);
                let [off_first, off_last] = [a.towards(first, across), a.towards(last, across)];
                to_first += part * before + standing_in(a.towards(i, back), off_first) * off_first;
                to_last += part * after + standing_in(a.towards(i, on), off_last) * off_last;
            });
            for link in a.listed(i) {
                let [mut before, mut after] = [Column::ZERO; 2];
                for onward in a.listed(link.to as usize) {
                    before += self.a.edges[onward.edge as usize] * f32::from(onward.to as usize == first);
                    after += self.a.edges[onward.edge as usize] * f32::from(onward.to as usize == last);
                }
                let part = standing_in(self.a.edges[link.edge as usize], before + after);
                (to_first, to_last) = (to_first + part * before, to_last + part * after);
                sideways += self.a.edges[link.edge as usize];
            }
        }
        let parents = [Parent::new(first, to_first), Parent::new(last, to_last)];
        let [ground, below] = if is_on_ring { [Column::ZERO; 2] } else { [a.ground[i], a.below[i]] };
        let mut weights = Weights::new(parents, ground, below);
        weights.link(sideways);
        weights.add_ladder(&mut batch.ladders);
        batch.weights.push(weights);
        batch.columns.push((i, is_on_ring));
        true
    }

    /// The same for one in the middle of a square.
    #[inline(always)]
    fn gather_in_middle<const D: usize>(&self, batch: &mut Batch<N, 4>, a: Stencils<N, D>, i: usize) -> bool {
        if !a.listed(i).is_empty() || a.beside(i)[..FOUR].iter().any(|&k| self.status[k as usize] != Status::Regular) {
            return false;
        }
        let mut weights = Weights::new([Parent::new(0, Column([-0.0; N])); 4], a.ground[i], a.below[i]);
        if D == EIGHT {
            written_out!([0, 1, 2, 3], |k| weights.parents[k].pull = a.towards(i, CORNERS[k]));
        }
        written_out!([SIDES[0], SIDES[1], SIDES[2], SIDES[3]], |(direction, ends)| {
            let (k, conductance) = (a.beside(i)[direction] as usize, a.towards(i, direction));
            let (parents, theirs) = self.p.entries(k);
            for end in 0..2 {
                weights.parents[ends[end]].column = parents[end] as usize;
                weights.parents[ends[end]].pull += conductance * theirs[end];
            }
            weights.ground(conductance * self.deficits.get(k));
        });
        weights.link(a.sideways(i));
        weights.add_ladder(&mut batch.ladders);
        batch.weights.push(weights);
        batch.columns.push((i, false));
        true
    }

    #[inline(always)]
    fn gather(&mut self, i: usize, weights: &mut Weights<N, Vec<Parent<N>>>, is_usable: impl Fn(usize) -> bool) {
        let Self { a, status, p, deficits, onward, .. } = self;
        let is_parent = |j: usize| status[j] == Status::Coarse && is_usable(j);
        for (k, conductance) in a.links(i) {
            weights.link(conductance);
            if is_parent(k) {
                weights.pull(k, conductance);
            } else if status[k] != Status::Undecided && is_usable(k) {
                for (parent, weight) in p.row(k) {
                    weights.pull(parent, conductance * weight);
                }
                weights.ground(conductance * deficits.get(k));
            } else if !a.is_finest() {
                let mut sum = Column::ZERO;
                onward.clear();
                for (j, edge) in a.edges_of(k) {
                    if is_parent(j) {
                        sum += a.edges[edge];
                        onward.push((j, a.edges[edge]));
                    }
                }
                let part = standing_in(conductance, sum);
                for &(j, conductance) in &*onward {
                    weights.pull(j, part * conductance);
                }
            }
        }
    }

    fn finish(self, shape: &Shape) -> Coarsening<N> {
        let Self { a, side, status, mut p, deficits, .. } = self;
        let unordered = Vec::from_iter((0..a.len()).filter(|&i| status[i] == Status::Coarse));
        let (plan, numbers) = Plan::ordered(shape, &Vec::from_iter(unordered.iter().map(|&i| a.plan.places[i])), side);
        let (mut kept, mut renumbered) = (vec![0; unordered.len()], vec![0; a.len()]);
        for (i, number) in unordered.into_iter().zip(numbers) {
            (kept[number as usize], renumbered[i]) = (i as u32, number);
        }
        p.renumber(&renumbered);
        Coarsening { p, deficits, plan, kept, status }
    }
}
