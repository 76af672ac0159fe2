//! Going through a level's columns, and giving each one weights or keeping it.
//!
//! Columns on the lines come first, and then those inside the squares. Each is pulled towards the coarse columns that it
//! may use: directly, through neighbours that already have weights, or through one that has none, as two conductances in
//! series.

use super::{Interpolation, weights::Weights};
use crate::grid::{
    Shape,
    network::{Column, Network, Place, Plan, streamed},
    vectorised,
};

/// The next level's columns, and how this level's follow them.
pub(crate) struct Coarsening<const N: usize> {
    pub p: Interpolation<N>,
    /// One less the sum of each cell's weights.
    pub deficits: Vec<Column<N>>,
    pub plan: Plan,
    /// For each coarse column, its number on the fine level.
    pub kept: Vec<u32>,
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
enum Status {
    Undecided,
    Fine,
    Coarse,
}

struct Chooser<'a, const N: usize> {
    a: &'a Network<N>,
    present: &'a [Column<N>],
    /// The spacing of the coarser level.
    side: u32,
    status: Vec<Status>,
    /// Its parents are still numbered as fine columns.
    p: Interpolation<N>,
    deficits: Vec<Column<N>>,
    weights: Weights<N>,
}

vectorised! {
    /// `present` is 1 for each cell that is linked to any other.
    pub(crate) fn coarsen<const N: usize>(
        a: &Network<N>,
        present: &[Column<N>],
        shape: &Shape,
        keep: Keep,
    ) -> Coarsening<N> {
        let (places, side) = (&a.plan.places, 2 * a.plan.spacing);
        let lines_through = |place: Place| place.iter().filter(|&&at| at & (side - 1) == 0).count();
        let (Keep::AtLeast(marked) | Keep::Only(marked)) = keep;
        let status = |(&place, &is_marked): (&Place, &bool)| match is_marked || lines_through(place) == 2 {
            true => Status::Coarse,
            false => Status::Undecided,
        };
        let mut chooser = Chooser {
            status: places.iter().zip(marked).map(status).collect(),
            p: Interpolation::for_columns(a.len()),
            deficits: vec![Column::ZERO; a.len()],
            weights: Weights::new(),
            a,
            present,
            side,
        };
        for lines in [1, 0] {
            for band in &a.plan.bands {
                for i in band.all() {
                    if lines_through(places[i]) == lines && chooser.status[i] == Status::Undecided {
                        let is_on_ring = band.ring().contains(&i);
                        chooser.decide(i, is_on_ring, matches!(keep, Keep::AtLeast(_)) && !is_on_ring);
                    }
                }
            }
        }
        chooser.finish(shape)
    }
}

impl<const N: usize> Chooser<'_, N> {
    #[inline(always)]
    fn decide(&mut self, i: usize, is_on_ring: bool, may_stay: bool) {
        // The column's own side of a square if it is on a line, and otherwise its square.
        let (a, within) = (self.a, self.side - 1);
        let [(top, height), (left, width)] =
            a.plan.places[i].map(|at| (at & !within, if at & within == 0 { 0 } else { self.side }));
        let is_usable = |j: usize| {
            let [row, column] = a.plan.places[j];
            (row.wrapping_sub(top) <= height) & (column.wrapping_sub(left) <= width)
        };
        if is_on_ring {
            self.gather_along_ring(i, is_usable);
        } else {
            self.gather(i, is_usable);
        }
        let Self { weights, present, p, deficits, status, .. } = self;
        weights.solve(*streamed(&present[i]), present);
        if may_stay && (weights.is_adrift(present[i]) || weights.drags(&a.below)) {
            status[i] = Status::Coarse;
        } else {
            p.set_row(i, weights.parents.iter().map(|parent| (parent.column, parent.weight)));
            (deficits[i], status[i]) = (weights.deficit, Status::Fine);
        }
    }

    #[inline(always)]
    fn gather(&mut self, i: usize, is_usable: impl Fn(usize) -> bool) {
        let Self { a, status, p, deficits, weights, .. } = self;
        let is_parent = |j: usize| status[j] == Status::Coarse && is_usable(j);
        weights.begin(*streamed(&a.ground[i]), *streamed(&a.below[i]));
        for (k, conductance) in a.links(i) {
            weights.link(conductance);
            if is_parent(k) {
                weights.pull(k, conductance);
            } else if status[k] == Status::Fine && is_usable(k) {
                for (parent, weight) in p.row(k) {
                    weights.pull(parent, conductance * weight);
                }
                weights.ground(conductance * deficits[k]);
            } else if a.plan.spacing > 1 {
                // A neighbour without weights stands in for the coarse columns beside it only as far as it is tied to
                // them. Plain collapsing of the stencil would interpolate across a thin oblique barrier. On the finest
                // level no neighbour of a neighbour is on the same line.
                let mut onward = Column::ZERO;
                for (_, conductance) in a.links(k).filter(|&(j, _)| is_parent(j)) {
                    onward += conductance;
                }
                let part = conductance / onward.max((conductance + onward) * 0.5).nonzero();
                for (j, conductance) in a.links(k).filter(|&(j, _)| is_parent(j)) {
                    weights.pull(j, part * conductance);
                }
            }
        }
    }

    /// A column on the ring follows only its neighbours there, and each layer by itself, much as when its detail is taken.
    fn gather_along_ring(&mut self, i: usize, is_usable: impl Fn(usize) -> bool) {
        self.weights.begin(Column::ZERO, Column::ZERO);
        for (k, conductance) in self.a.links(i).filter(|&(k, _)| self.status[k] == Status::Coarse && is_usable(k)) {
            self.weights.pull(k, conductance);
        }
    }

    fn finish(self, shape: &Shape) -> Coarsening<N> {
        let Self { a, present, side, status, mut p, deficits, .. } = self;
        let unordered = Vec::from_iter((0..a.len()).filter(|&i| status[i] == Status::Coarse));
        let (plan, numbers) = Plan::ordered(shape, &Vec::from_iter(unordered.iter().map(|&i| a.plan.places[i])), side);
        let (mut kept, mut renumbered) = (vec![0; unordered.len()], vec![0; a.len()]);
        for (i, number) in unordered.into_iter().zip(numbers) {
            (kept[number as usize], renumbered[i]) = (i as u32, number);
            p.set_row(i, [(i, present[i])].into_iter());
        }
        p.renumber(&renumbered);
        Coarsening { p, deficits, plan, kept }
    }
}
