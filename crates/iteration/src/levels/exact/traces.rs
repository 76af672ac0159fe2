//! How much rain, or loss, picks one solution of a network.
//!
//! A trace must outweigh the rounding of flows that cancel, and be lost beside every flow that does not.

use super::{
    INFLOW, ROUNDING,
    network::{Edge, Network},
    newton::EPSILON,
};
use crate::levels::{NEAR, Survey, laws::Law};

/// The trace in a cell where nothing cancels, as the head in metres that would drive it through the cell's faces.
const USUAL: f64 = 1e-20;

/// That of each body. Sources count as balanced if they cancel to this `part` of their sizes. No head can be as low as `deepest`.
///
/// There are none if some flow is too faint for the digits that the solve has.
pub(super) fn of(network: &Network, survey: &Survey, part: f64, deepest: f64) -> Option<Vec<f64>> {
    let (Network { bodies, edges }, metre) = (network, survey.scales.metre);
    let outer = || edges.iter().filter(|it| it.to.is_none() && !matches!(it.law, Law::Support { .. }));

    // Wells and roots cancel no more than can come in, however much they ask.
    let most_given = |it: &Edge| (-it.law.loss(deepest, it.base[1])[0]).max(0.0);
    let given = bodies.iter().map(|it| it.given).chain(outer().map(most_given)).sum::<f64>();
    let part = part * (4.0 * given / bodies.iter().map(|it| it.turnover).sum::<f64>()).min(1.0);

    let mut traces = Vec::from_iter(bodies.iter().map(|it| part * it.turnover));
    for edge in outer() {
        traces[edge.from] += match edge.law {
            // What a river leaks at its limit is a difference of two rounded heights.
            Law::Boundary { conductance, stage, floor } if floor < stage => ROUNDING * conductance * stage.abs(),
            law if edge.rows[1].is_some() || law.sill().is_finite() => {
                (-INFLOW * law.loss(edge.base[0], edge.base[1])[0]).clamp(0.0, survey.scales.faint)
            }
            _ => 0.0,
        };
    }

    let hold = |it: &Edge| if let Law::Boundary { conductance, .. } = it.law { conductance * metre } else { 0.0 };
    let real = || bodies.iter().map(|it| it.given).enumerate().chain(outer().map(|it| (it.from, hold(it))));
    let room = |counts: &dyn Fn(usize, f64) -> bool| {
        NEAR / 10.0 * real().filter(|&(body, flow)| counts(body, flow)).map(|it| it.1).fold(f64::INFINITY, f64::min)
    };
    let highest = bodies.iter().map(|it| it.head.abs()).fold(100.0 * metre, f64::max);
    // A flow may be given up only if it is lost among others that cancel in its own body.
    let head = [room(&|_, flow| flow > 0.0), room(&|body, flow| flow > traces[body])]
        .map(|room| (USUAL * metre).min(room / bodies.iter().map(|it| it.conductance).sum::<f64>()))
        .into_iter()
        .find(|&head| head >= 100.0 * EPSILON * highest)?;
    traces.iter_mut().zip(bodies).for_each(|(trace, body)| *trace += head * body.conductance);
    Some(traces)
}
