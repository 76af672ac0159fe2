//! One cell's equation, and solving it.

use std::ops::Range;

use multiversion::multiversion;
use smallvec::SmallVec;

use super::{faces::or_linear, lists::to_fixed_head};
use crate::{
    Tile,
    laws::{self, Boundary, Evapotranspiration, Extent, Loss, NEARLY_DRY, SEALED, Side, Store, Support, lesser},
};

/// Conductances are in proportion to a wet thickness, which may change by this part of itself before the cell has strayed.
const DRIFT: f64 = 0.3;
/// A stray is relaxed until its step crosses no switch, but no more than so many times.
const MOST_STEPS: usize = 12;

/// One cell's equation, with its neighbours' heads held.
pub struct Single<'a> {
    pub(super) tile: &'a Tile,
    pub extent: Extent,
    /// The conductance to the nearest active cell above and beneath, and its head.
    pub(super) upright: [[f64; 2]; 2],
    /// For each of the four sides: the full conductance, the two halves, a barrier, and the head, bottom and thickness beyond.
    pub(super) sides: [[f64; 4]; 7],
    /// Elastic, pores and the datum.
    pub(super) store: Option<[f64; 3]>,
    pub(super) weakest_link: f64,
    /// Its records, which are unpacked once for all the steps, and the rates of its wells.
    pub(super) boundaries: SmallVec<[Boundary; 3]>,
    pub(super) ramps: SmallVec<[Evapotranspiration; 1]>,
    pub(super) supports: SmallVec<[Support; 1]>,
    pub(super) wells: SmallVec<[f64; 2]>,
    pub(super) fixed_faces: Range<usize>,
}

impl Single<'_> {
    /// What it would lose at a head, had the cells above and beneath risen by so much.
    pub fn loss_after(&self, head: f64, rises: [f64; 2]) -> f64 {
        self.loss(head).rate - (self.upright[0][0] * rises[0] + self.upright[1][0] * rises[1])
    }

    pub fn loss(&self, head: f64) -> Loss {
        let (tile, extent, own) = (self.tile, self.extent, Side::new(self.extent, head));
        let mut sum = through_sides(&self.sides, own, tile.is_upstream);
        self.upright.iter().for_each(|&[conductance, other]| sum += laws::linear(conductance, [head, other]).into());
        match self.store {
            Some([elastic, pores, datum]) if extent.bottom.is_finite() => {
                let held = Store { extent, elastic, pores }.loss(head);
                sum += Loss { rate: held.rate - datum, ..held };
            }
            Some([elastic, _, datum]) => sum += laws::linear(elastic, [head, datum]).into(),
            None => {}
        }
        self.boundaries.iter().for_each(|it| sum += it.loss(head, self.weakest_link));
        self.ramps.iter().for_each(|it| sum += it.loss(head));
        self.supports.iter().for_each(|it| sum += it.loss(extent, head));
        self.fixed_faces.clone().for_each(|at| sum += to_fixed_head(tile, at, own));
        self.wells.iter().for_each(|&rate| sum += laws::well(rate, extent, head));
        sum
    }

    /// Newton's method from a head, until the cell loses about `b`. A step across a kink may overshoot, and then swing to and fro
    /// for ever, so each stays between the heads that are known to be too low and too high.
    pub fn solve(&self, mut head: f64, b: f64) -> f64 {
        // Each is a head and its residual.
        let (mut low, mut high) = ([f64::NEG_INFINITY, 0.0], [f64::INFINITY, 0.0]);
        for step in 0..MOST_STEPS {
            let loss = self.loss(head);
            let residual = b - loss.rate;
            *if residual > 0.0 { &mut low } else { &mut high } = [head, residual];
            // The inflow to a well that takes nearly all that can reach it hardly grows as its head falls. Slopes cannot say that.
            let by_derivative =
                (!self.wells.is_empty()).then(|| self.restrain(head, head + residual / loss.derivative));
            let to = by_derivative.filter(|to| to.is_finite());
            let to = match to.unwrap_or_else(|| self.restrain(head, head + residual / loss.slope)) {
                to if to == head || !to.is_finite() => break,
                to if low[0] < to && to < high[0] => to,
                // The secant alone can creep, so every other step halves the bracket.
                _ => low[0] + (high[0] - low[0]) * if step % 2 == 1 { low[1] / (low[1] - high[1]) } else { 0.5 },
            };
            if !to.is_finite() || !self.strays(std::mem::replace(&mut head, to), to) {
                break;
            }
        }
        head
    }

    pub fn restrain(&self, from: f64, to: f64) -> f64 {
        let to = self.ramps.iter().fold(to, |to, ramp| ramp.restrain(from, to));
        self.extent.restrain(from, to, || !self.supports.is_empty())
    }

    fn strays(&self, from: f64, to: f64) -> bool {
        let (Extent { bottom, thickness }, crosses) = (self.extent, |switch| crosses(switch, from, to));
        drifts(self.extent, from, to, self.store.is_some())
            || self.boundaries.iter().any(|it| crosses(it.floor))
            || !self.wells.is_empty() && crosses(bottom + NEARLY_DRY * thickness)
            || self.supports.iter().any(|it| crosses(it.level.next_up()))
            || self.ramps.iter().any(|it| crosses(it.surface) || crosses(it.surface - it.depth))
    }
}

/// The four sides fill four lanes.
#[multiversion(targets("x86_64+avx2"))]
fn through_sides(
    [full, near, far, wall, heads, bottom, thickness]: &[[f64; 4]; 7],
    own: Side,
    is_upstream: bool,
) -> Loss {
    let (mut found, mut is_plain) = ([[0.0; 4]; 3], true);
    macro_rules! by {
        (|$k:ident, $sides:ident| $law:expr) => {
            for $k in 0..4 {
                let $sides = [own, Side::new(Extent { bottom: bottom[$k], thickness: thickness[$k] }, heads[$k])];
                let loss = Loss::from(or_linear($law, full[$k], $sides));
                (found[0][$k], found[1][$k], found[2][$k]) = (loss.rate, loss.slope, loss.derivative);
                is_plain &= (wall[$k] == 0.0) & !laws::may_be_capped($sides);
            }
        };
    }
    if is_upstream {
        by!(|k, sides| laws::upstream(full[k], sides));
    } else {
        by!(|k, sides| laws::uncapped([near[k], far[k]], 0.0, sides));
    }
    if !is_upstream && !is_plain {
        by!(|k, sides| laws::standard([near[k], far[k]], wall[k], sides));
        let _ = is_plain;
    }
    let [rate, slope, derivative] = found.map(|[north, west, east, south]| (north + west) + (east + south));
    Loss { rate, slope, derivative }
}

#[inline(always)]
pub(super) fn ramp(tile: &Tile, at: usize) -> Evapotranspiration {
    let ramps = &tile.evapotranspiration;
    Evapotranspiration { rate: ramps.rate.at(at), surface: ramps.surface.at(at), depth: ramps.depth.at(at) }
}

#[inline(always)]
pub(super) fn crosses(switch: f64, from: f64, to: f64) -> bool {
    (from < switch) != (to < switch)
}

/// A quick test that clears most cells with no storage: the move is small beside the way to where the cell seals.
#[inline(always)]
pub(super) fn may_drift(Extent { bottom, thickness }: Extent, from: f64, to: f64) -> bool {
    (to - from).abs() >= 0.99 * DRIFT * (from - bottom - SEALED * thickness).abs()
}

/// Whether a move changes a cell's wet thickness much, or what it stores for each unit of head.
#[inline(always)]
pub(super) fn drifts(Extent { bottom, thickness }: Extent, from: f64, to: f64, stores: bool) -> bool {
    let (height, next, dry) = (from - bottom, to - bottom, SEALED * thickness);
    let is_thinner = next < (1.0 - DRIFT) * lesser(height, thickness);
    let is_thicker = (height < thickness) & (next > (1.0 + DRIFT) * height);
    let turns = crosses(dry, height, next) | (stores & (crosses(0.0, height, next) | crosses(thickness, height, next)));
    turns | ((height >= dry) & (is_thinner | is_thicker))
}
