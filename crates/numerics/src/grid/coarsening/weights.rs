//! Choosing the coarse columns and the interpolation from the matrix.
//!
//! Columns on the lines come first, and then those inside the squares. Each one adds up how hard it is *pulled* towards
//! each coarse column that it may use: directly, through neighbours that already have weights, or through one that has
//! none, as two conductances in series. Its weights are its heads when that coarse column is at 1 and the others at 0.
//!
//! The cells of a column find their weights together, by a tridiagonal solve (as in Schaffer, 1998). Layers that are
//! tied to each other then get the same weights, and a clay follows the aquifers around it.

use super::Interpolation;
use crate::grid::{
    Shape, knob,
    network::{Column, Ladder, Network, Place, Plan},
    vectorised,
};

/// A smaller sum of weights is rounding.
const NEGLIGIBLE: f32 = 1e-6;

/// The next level's columns, and how this level's follow them.
pub(crate) struct Coarsening<const N: usize> {
    pub p: Interpolation<N>,
    /// One less the sum of each cell's weights: the part of its head that follows the ground. It is found by itself, so
    /// that it is exactly zero far from any.
    pub deficits: Vec<Column<N>>,
    pub plan: Plan,
    /// For each coarse column, its number on the fine level.
    pub kept: Vec<u32>,
}

/// Which columns stay, besides those at the squares' corners.
#[derive(Clone, Copy)]
pub(crate) enum Keep<'a> {
    /// The marked ones, and any off the coarsest lines that cannot be interpolated.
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
    /// 1 for each cell that is linked to any other.
    present: &'a [Column<N>],
    status: Vec<Status>,
    /// Its parents are still numbered as fine columns.
    p: Interpolation<N>,
    deficits: Vec<Column<N>>,
    /// The present column's pulls.
    pulls: Vec<(usize, Column<N>)>,
    weights: Vec<Column<N>>,
vert: usize,    drag: f32,
    trim: f32,
    least: f32,
    across: bool,
}

vectorised! {
    pub(crate) fn coarsen<const N: usize>(a: &Network<N>, present: &[Column<N>], shape: &Shape, keep: Keep) -> Coarsening<N> {
        let (places, side) = (&a.plan.places, 2 * a.plan.spacing);
        let (Keep::AtLeast(marked) | Keep::Only(marked)) = keep;
        let lines_through = |place: Place, side: u32| place.iter().filter(|&&at| at & (side - 1) == 0).count();
        let mut chooser = Chooser::new(a, present);
        for i in 0..a.len() {
            if marked[i] || lines_through(places[i], side) == 2 {
                chooser.status[i] = Status::Coarse;
            }
        }
        for lines in [1, 0] {
            for i in 0..a.len() {
                if lines_through(places[i], side) == lines && chooser.status[i] == Status::Undecided {
                    if shape.is_on_ring(places[i]) {
                        chooser.follow_ring(i, shape);
                    } else {
                        chooser.decide(i, side, matches!(keep, Keep::AtLeast(_)));
                    }
                }
            }
        }
        chooser.finish(shape, side)
    }
}

impl<'a, const N: usize> Chooser<'a, N> {
    fn new(a: &'a Network<N>, present: &'a [Column<N>]) -> Self {
        let entries = a.len() * 5 / 2;
        let (parents, weights) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        let p = Interpolation { spans: vec![0..0; a.len()], parents, weights };
        let (status, deficits) = (vec![Status::Undecided; a.len()], vec![Column::ZERO; a.len()]);
        Self { a, present, status, p, deficits, pulls: Vec::new(), weights: Vec::new(), trim: knob("TRIM", 0.01), drag: knob("DRAG", 30.0), vert: knob("VERT", 1.0) as usize, least: knob("LEAST", 0.05), across: knob("ACROSS", 1.0) > 0.0 }
    }

    #[inline(always)]
    fn decide(&mut self, i: usize, side: u32, may_stay: bool) {
        let a = self.a;
        let (mut grounded, mut all) = (a.ground[i], a.ground[i]);
        // The column's own side of a square if it is on a line, and otherwise its square.
        let [(top, height), (left, width)] =
            a.plan.places[i].map(|at| (at & !(side - 1), if at & (side - 1) == 0 { 0 } else { side }));
        let is_usable = |j: usize| {
            let [row, column] = a.plan.places[j];
            (row.wrapping_sub(top) <= height) & (column.wrapping_sub(left) <= width)
        };
        self.pulls.clear();
        for (k, conductance) in a.links(i) {
            all += conductance;
            match self.status[k] {
                Status::Coarse if is_usable(k) => pull(&mut self.pulls, k, conductance),
                Status::Fine if is_usable(k) => {
                    for (parent, weight) in self.p.row(k) {
                        pull(&mut self.pulls, parent, conductance * weight);
                    }
                    grounded += conductance * self.deficits[k];
                }
                _ if a.plan.spacing == 1 && (height == 0 || width == 0) => {}
                _ if !self.across && (height == 0 && a.plan.places[k][1] == a.plan.places[i][1] || width == 0 && a.plan.places[k][0] == a.plan.places[i][0]) => {}
                _ => self.pull_through(k, conductance, is_usable),
            }
        }

        let mut tied = grounded;
        for &(_, pull) in &self.pulls {
            tied += pull;
        }
        let ladder = Ladder::new(tied, a.below[i]);
        let (deficit, mut sum, mut is_complete) = (ladder.heads(grounded), Column::ZERO, true);
        self.weights.clear();
        for &(parent, pull) in &self.pulls {
            let weight = ladder.heads(pull);
            self.weights.push(weight);
            sum += weight;
            is_complete &= !self.present[parent].falls_below(self.present[i]);
        }
        let usable = if is_complete { sum } else { self.confine(i, tied) };
        let trimmed = self.trim(usable);
        if may_stay && (usable.falls_below(sum * self.least) || self.is_adrift(i, tied, all) || self.would_drag(all)) {
            self.status[i] = Status::Coarse;
        } else {
            self.record(i, deficit, trimmed);
        }
    }

    /// A column on the ring follows only its neighbours there, and only layer by layer, much as it does when its detail
    /// is taken. Each has a coarse column on one side or both, or it would have been marked.
    fn follow_ring(&mut self, i: usize, shape: &Shape) {
        let Self { a, status, pulls, weights, .. } = self;
        let (places, mut sum) = (&a.plan.places, Column::ZERO);
        let is_beside = |k: usize| shape.is_on_ring(places[k]) && (0..2).any(|axis| places[k][axis] == places[i][axis]);
        pulls.clear();
        pulls.extend(a.links(i).filter(|&(k, _)| status[k] == Status::Coarse && is_beside(k)));
        pulls.iter().for_each(|&(_, pull)| sum += pull);
        weights.clear();
        weights.extend(pulls.iter().map(|&(_, pull)| pull / sum.nonzero()));
        self.record(i, Column::ZERO, sum / sum.nonzero());
    }

    /// A parent may lack a layer that the column has. Its weight is then held at zero in that layer, which lowers it in
    /// the layers that are tied to that one too. Returns the sum of the weights.
    #[cold]
    fn confine(&mut self, i: usize, tied: Column<N>) -> Column<N> {
        let (below, mut sum) = (self.a.below[i], Column::ZERO);
        for (&(parent, pull), weight) in self.pulls.iter().zip(&mut self.weights) {
            let present = self.present[parent];
            let within = below * present * present.raised(1);
            let to_held = (below - within) + (below - within).lowered(1);
            *weight = Ladder::new(tied + to_held, within).heads(pull * present);
            sum += *weight;
        }
        sum
    }

    /// Takes a little off every weight, which removes the smallest. A gravel that followed a clay by a thousandth would
    /// make a pair of large conductances to it, of opposite signs, and dropping the negative one would tie the two.
    #[inline(always)]
    fn trim(&mut self, sum: Column<N>) -> Column<N> {
        let mut left = Column::ZERO;
        for weight in &mut self.weights {
            *weight = (*weight - sum * self.trim).max(Column::ZERO);
            left += *weight;
        }
        left
    }

    /// Scales the weights so that they and the deficit add up to 1.
    #[inline(always)]
    fn record(&mut self, i: usize, deficit: Column<N>, sum: Column<N>) {
        let follows = Column([NEGLIGIBLE; N]).less_than(sum);
        let deficit = deficit * follows + (Column::ONE - follows);
        let (scale, start) = ((Column::ONE - deficit) / sum.nonzero(), self.p.parents.len() as u32);
        for (&(parent, _), &weight) in self.pulls.iter().zip(&self.weights) {
            self.p.parents.push(parent as u32);
            self.p.weights.push(weight * scale);
        }
        (self.p.spans[i], self.deficits[i]) = (start..self.p.parents.len() as u32, deficit);
        self.status[i] = Status::Fine;
    }

    /// A neighbour without weights stands in for the coarse columns beside it only as far as it is tied to them. Plain
    /// collapsing of the stencil would interpolate across a thin oblique barrier.
    #[inline(always)]
    fn pull_through(&mut self, k: usize, conductance: Column<N>, is_usable: impl Fn(usize) -> bool) {
        let Self { a, status, pulls, .. } = self;
        let mut onward = Column::ZERO;
        for (j, conductance) in a.links(k) {
            if status[j] == Status::Coarse && is_usable(j) {
                onward += conductance;
            }
        }
        let part = conductance / onward.max((conductance + onward) * 0.5).nonzero();
        for (j, conductance) in a.links(k) {
            if status[j] == Status::Coarse && is_usable(j) {
                pull(pulls, j, part * conductance);
            }
        }
    }

    /// Whether some cell would hardly follow its parents, were its other neighbours held at zero.
    #[inline(always)]
    fn is_adrift(&self, i: usize, tied: Column<N>, all: Column<N>) -> bool {
        let least = self.present[i] * self.least;
        // Most cells are tied well enough within their own layers, which is quick to see.
        tied.falls_below(all.nonzero() * least) && Ladder::new(all, self.a.below[i]).heads(tied).falls_below(least)
    }

    /// Whether some cell would follow a parent that is far less conductive than itself, and so drag that along.
    #[inline(always)]
    fn would_drag(&self, all: Column<N>) -> bool {
        let mut drags = false;
        for (&(parent, pull), &weight) in self.pulls.iter().zip(&self.weights) {
            let below = self.a.below[parent];
            let (mut up, mut down) = (pull, pull);
            for _ in 0..self.vert {
                down = pull + below.in_series(down.raised(1));
                up = pull + below.in_series(up).lowered(1);
            }
            drags |= (up.max(down) * self.drag).falls_below(weight * weight * all);
        }
        drags
    }

    fn finish(self, shape: &Shape, side: u32) -> Coarsening<N> {
        let Self { a, present, status, mut p, deficits, .. } = self;
        let unordered = Vec::from_iter((0..a.len()).filter(|&i| status[i] == Status::Coarse));
        let (plan, numbers) = Plan::ordered(shape, &Vec::from_iter(unordered.iter().map(|&i| a.plan.places[i])), side);
        let (mut kept, mut renumbered) = (vec![0; unordered.len()], vec![0; a.len()]);
        for (i, number) in unordered.into_iter().zip(numbers) {
            (kept[number as usize], renumbered[i]) = (i as u32, number);
            p.spans[i] = p.parents.len() as u32..p.parents.len() as u32 + 1;
            p.parents.push(i as u32);
            p.weights.push(present[i]);
        }
        p.parents.iter_mut().for_each(|parent| *parent = renumbered[*parent as usize]);
        Coarsening { p, deficits, plan, kept }
    }
}

#[inline(always)]
fn pull<const N: usize>(pulls: &mut Vec<(usize, Column<N>)>, parent: usize, conductance: Column<N>) {
    match pulls.iter_mut().find(|(known, _)| *known == parent) {
        Some((_, pull)) => *pull += conductance,
        None => pulls.push((parent, conductance)),
    }
}
