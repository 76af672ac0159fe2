//! Which columns on the coarsest level's lines stay to the end in every frame that holds them.
//!
//! A frame's ring lies on those lines and follows their coarse values. So the frame must know the points there, though
//! it sees nothing beyond them. The choice therefore reads only the cells on the stretch itself. That is known to be
//! enough: a coarse space is robust to contrast if it has a function for each conductive body that crosses an edge
//! (Gander, Loneland and Rahman, 2015).
//!
//! The test holds the coarse columns at 1, and lets each cell leak in proportion to its own sideways conductance. Even
//! ground stays near 1. A body that is cut off from the coarse columns, or is far more conductive than its ties to them,
//! sags, and gets a coarse column of its own.

use crate::grid::{
    Shape,
    network::{Column, Place, Survey, compass},
    vectorised,
};

/// A cell sags if its head is below this. Even ground stays above 0.65, and a channel three cells wide and fifty times as
/// conductive as its banks comes to about this.
const SAGGING: f32 = 0.3;

/// A place on a stretch of line.
#[derive(Clone, Copy)]
struct Stop<const N: usize> {
    column: Option<usize>,
    is_coarse: bool,
    /// The conductance to the next stop.
    onward: Column<N>,
    leak: Column<N>,
    /// What holds the cell up besides the line: the ground, and more conductive layers above and below.
    support: Column<N>,
    present: Column<N>,
}

/// What a cell sees in one direction along the line, as two conductances, to heads of 1 and of 0.
#[derive(Clone, Copy)]
struct View<const N: usize> {
    to_one: Column<N>,
    to_zero: Column<N>,
    /// The resistance as far as the next coarse column, and 1 if it is reached at all.
    resistance: Column<N>,
    is_joined: Column<N>,
}

/// A column on a line, as a blend of the two nearest coarse columns there, as if water flowed only along the line.
pub(crate) struct Between<const N: usize> {
    pub column: usize,
    pub ends: [usize; 2],
    pub weights: [Column<N>; 2],
}

vectorised! {
    /// Marks the columns that stay, and places each column on the ring, or on that of a neighbour, between two of those.
    pub(crate) fn choose<const N: usize>(
        survey: &Survey<N>,
        find: &dyn Fn(Place) -> Option<usize>,
        shape: &Shape,
        neighbours: &[Shape],
    ) -> (Vec<bool>, Vec<Between<N>>) {
        let (mut stays, mut betweens, mut stops) = (vec![false; survey.a.len()], Vec::new(), Vec::new());
        let (mut behind, mut ahead) = (Vec::new(), Vec::new());
        for (start, axis) in shape.stretches() {
            stops.clear();
            for step in 0..=shape.spacing {
                let mut place = start;
                place[axis] += step;
                stops.push(survey.stop(find(place), place, axis, shape.spacing));
            }
            loop {
                look_along(&stops, &mut behind, &mut ahead);
                let Some(sagging) = most_conductive_that_sags(&stops, &behind, &ahead) else { break };
                stops[sagging].is_coarse = true;
            }
            let mut second = start;
            second[axis] += 1;
            let is_on_a_ring = neighbours.iter().chain([shape]).any(|frame| frame.is_on_ring(second));
            for (k, stop) in stops.iter().enumerate() {
                let Some(column) = stop.column else { continue };
                stays[column] |= stop.is_coarse;
                if !is_on_a_ring {
                    continue;
                }
                let nearest = |stop: Option<&Stop<N>>| stop.and_then(|stop| stop.column).unwrap_or(column);
                let ends = [stops[..=k].iter().rfind(|it| it.is_coarse), stops[k..].iter().find(|it| it.is_coarse)];
                let (before, after) = (behind[k].conductance(), ahead[k].conductance());
                let weights = match stop.is_coarse {
                    true => [Column::ONE, Column::ZERO],
                    false => [before / (before + after).nonzero(), after / (before + after).nonzero()],
                };
                betweens.push(Between { column, ends: ends.map(nearest), weights });
            }
        }
        (stays, betweens)
    }
}

impl<const N: usize> Survey<N> {
    #[inline(always)]
    fn stop(&self, column: Option<usize>, place: Place, axis: usize, spacing: u32) -> Stop<N> {
        let (zero, is_coarse) = (Column::ZERO, place[axis] & (spacing - 1) == 0);
        let Some(i) = column else {
            return Stop { column, is_coarse, onward: zero, leak: zero, support: zero, present: zero };
        };
        let (leak, below) = (self.sideways(i) * (0.25 / spacing.pow(2) as f32), self.a.below[i]);
        // Only the excess counts, or two lenses on top of each other would hold each other up.
        let from_below = below.in_series((leak.raised(1) - leak).max(zero));
        let support = self.a.ground[i] + from_below + below.lowered(1).in_series((leak.lowered(1) - leak).max(zero));
        let onward = self.a.edges[self.a.edge(i, [compass::SOUTH, compass::EAST][axis])];
        Stop { column, is_coarse, onward, leak, support, present: self.present[i].ones() }
    }
}

impl<const N: usize> View<N> {
    const NOTHING: Self =
        Self { to_one: Column::ZERO, to_zero: Column::ZERO, resistance: Column::ZERO, is_joined: Column::ZERO };

    #[inline(always)]
    fn conductance(&self) -> Column<N> {
        self.is_joined / self.resistance.nonzero()
    }

    /// The view from one stop further back, given this view from `stop` and the conductance between the two.
    #[inline(always)]
    fn through(self, stop: &Stop<N>, conductance: Column<N>) -> Self {
        let (is_joined, resistance) = (Column::ZERO.less_than(conductance), Column::ONE / conductance.nonzero());
        if stop.is_coarse {
            return Self { to_one: conductance, to_zero: Column::ZERO, resistance, is_joined };
        }
        let (to_one, to_zero) = (self.to_one + stop.support, self.to_zero + stop.leak);
        let part = conductance / (conductance + to_one + to_zero).nonzero();
        let (resistance, is_joined) = (self.resistance + resistance, self.is_joined * is_joined);
        Self { to_one: to_one * part, to_zero: to_zero * part, resistance, is_joined }
    }
}

#[inline(always)]
fn look_along<const N: usize>(stops: &[Stop<N>], behind: &mut Vec<View<N>>, ahead: &mut Vec<View<N>>) {
    let last = stops.len() - 1;
    behind.resize(stops.len(), View::NOTHING);
    ahead.resize(stops.len(), View::NOTHING);
    for k in 0..last {
        behind[k + 1] = behind[k].through(&stops[k], stops[k].onward);
        ahead[last - k - 1] = ahead[last - k].through(&stops[last - k], stops[last - k - 1].onward);
    }
}

#[inline(always)]
fn most_conductive_that_sags<const N: usize>(
    stops: &[Stop<N>],
    behind: &[View<N>],
    ahead: &[View<N>],
) -> Option<usize> {
    let mut worst = None;
    for (k, ((stop, behind), ahead)) in stops.iter().zip(behind).zip(ahead).enumerate() {
        let (up, down) = (behind.to_one + ahead.to_one + stop.support, behind.to_zero + ahead.to_zero + stop.leak);
        // However well it is held, a cell can follow only coarse cells of its own layer.
        let is_cut_off = stop.present * (Column::ONE - behind.is_joined.max(ahead.is_joined));
        let sags = up.less_than((up + down) * SAGGING).max(is_cut_off * Column::ZERO.less_than(stop.leak));
        if !stop.is_coarse && Column::ZERO.falls_below(sags) {
            let leak = (sags * stop.leak).0.into_iter().fold(0.0, f32::max);
            worst = worst.filter(|&(_, most)| most >= leak).or(Some((k, leak)));
        }
    }
    worst.map(|(k, _)| k)
}
