//! Balances every body of a network, each of which is also drawn very weakly to one far level.
//!
//! That pull makes the solution unique. It begins stronger than any face, and is weakened step by step, with Newton's method at each.

use qd::Quad;

use super::{
    elimination::Elimination,
    network::{Edge, Network},
};

/// The rounding of a double-double number.
pub(super) const EPSILON: f64 = 1e-31;
/// In metres. A body that only the pull holds is solved to this.
const ACCURACY: f64 = 1e-9;
/// The decades by which the pull is weakened at a time, at most. Three took seven times the work.
const LONGEST_STRIDE: f64 = 1.0;
const MOST_STRIDES: usize = 300;
const MOST_HALVINGS: usize = 48;

pub(super) struct Solver<'a> {
    pub network: &'a Network,
    pub elimination: &'a Elimination,
    /// The floors or the ceilings.
    pub obstacles: Vec<Edge>,
    /// The level that all are drawn to, and how strongly each is in the end, as a conductance.
    pub centre: f64,
    pub pulls: &'a [f64],
    pub metre: f64,
    /// How many more flows and products may be computed. Every machine counts the same.
    pub work_left: &'a mut usize,
}

impl Solver<'_> {
    /// How far each body's heads shift. `from` is such an answer, with the decades by which the pull is now to differ.
    pub fn solve(mut self, from: Option<(&[Quad], f64)>) -> Option<Vec<Quad>> {
        let bodies = &self.network.bodies;
        let weakest = bodies.iter().zip(self.pulls).map(|(it, pull)| it.conductance / pull).fold(1.0, f64::max);
        let mut kept = Vec::from_iter(bodies.iter().map(|it| Quad::from(self.centre - it.head)));
        let (mut done, mut stride, mut next) = (None, LONGEST_STRIDE, weakest.log10().ceil() + 1.0);
        let end = from.map_or(0.0, |(_, end)| end);
        if let Some((shifts, _)) = from {
            (kept, done, next) = (shifts.to_vec(), Some(0.0), end);
        }
        for tries in 0..MOST_STRIDES {
            let mut shifts = kept.clone();
            if self.newton(Quad::from(next * std::f64::consts::LN_10).exp().0, &mut shifts)? {
                (kept, done, stride) = (shifts, Some(next), LONGEST_STRIDE.min(2.0 * stride));
            } else if done.is_some() {
                // A very short stride that fails has met a cycle of switches, which a long one may clear.
                stride = if stride < 1e-4 { 1.0 + (tries % 7) as f64 / 3.0 } else { stride / 4.0 };
            }
            match done {
                Some(done) if done == end => return Some(kept),
                Some(done) => next = (done - stride).max(end),
                None => next += 2.0,
            }
        }
        None
    }

    /// Returns whether it has converged, or `None` if the work has run out.
    ///
    /// A step is cut just past the point where the next, by the same slopes, would be longer (after Katzenelson 1965 and Deuflhard 2004).
    /// Whole steps cycle on over a third of the harder networks.
    fn newton(&mut self, strength: f64, shifts: &mut Vec<Quad>) -> Option<bool> {
        let mut slopes = vec![Quad::ZERO; self.elimination.entries];
        for _ in 0..60 + 4 * shifts.len() {
            let (mut step, is_solved) = self.gains(strength, shifts, Some(&mut slopes))?;
            if is_solved {
                return Some(true);
            }
            *self.work_left = self.work_left.checked_sub(self.elimination.work / 8)?;
            self.elimination.factor(&mut slopes);
            let length = self.elimination.solve(&slopes, &mut step);
            if !length.is_finite() {
                break;
            }
            let moved =
                |part: f64| Vec::from_iter(shifts.iter().zip(&step).map(|(&it, &step)| it + step * Quad::from(part)));
            let (mut short, mut past, mut part) = (0.0, 1.0, 1.0);
            for _ in 0..MOST_HALVINGS {
                let left = self.elimination.solve(&slopes, &mut self.gains(strength, &moved(part), None)?.0);
                *if left <= length { &mut short } else { &mut past } = part;
                if short == past || left > length && left <= 4.0 * length {
                    break;
                }
                // A step may be 1e12 times as long as the way to the next switch.
                part = match past / short {
                    f64::INFINITY => past / 16.0,
                    ratio if ratio > 4.0 => short * ratio.sqrt(),
                    _ => f64::midpoint(short, past),
                };
            }
            *shifts = moved(past);
        }
        Some(false)
    }

    /// What each body gains, and whether all of that is mere rounding.
    fn gains(&mut self, strength: f64, shifts: &[Quad], mut slopes: Option<&mut [Quad]>) -> Option<(Vec<Quad>, bool)> {
        let Network { bodies, edges } = self.network;
        *self.work_left = self.work_left.checked_sub(edges.len() + bodies.len())?;
        let (mut gains, mut noise) = (Vec::with_capacity(bodies.len()), Vec::with_capacity(bodies.len()));
        slopes.iter_mut().for_each(|slopes| slopes.fill(Quad::ZERO));
        for (at, (body, pull)) in bodies.iter().zip(self.pulls).enumerate() {
            let pull = strength * pull;
            gains.push(body.source() - (shifts[at] + Quad::from(body.head - self.centre)) * Quad::from(pull));
            noise.push(pull * ACCURACY * self.metre);
            slopes.iter_mut().for_each(|slopes| slopes[at] = pull.into());
        }
        for edge in edges.iter().chain(&self.obstacles) {
            let [head, beyond] = edge.heads(shifts);
            let [loss, by_own, by_other] = edge.law.loss(head, beyond);
            if loss.0 == 0.0 && by_own.0 == 0.0 && by_other.0 == 0.0 {
                continue;
            }
            gains[edge.from] -= loss;
            edge.to.inspect(|&to| gains[to] += loss);
            let Some(slopes) = &mut slopes else { continue };
            let size = head.0.abs() + beyond.0.abs() + shifts[edge.from].0.abs() + 10.0 * self.metre;
            let rounding = EPSILON * ((by_own.0 - by_other.0) * size + loss.0.abs());
            slopes[edge.from] += by_own;
            noise[edge.from] += rounding;
            if let Some(to) = edge.to {
                slopes[to] -= by_other;
                slopes[edge.places[0]] += by_other;
                slopes[edge.places[1]] -= by_own;
                noise[to] += rounding;
            }
        }
        let is_solved = gains.iter().zip(noise).all(|(gain, noise)| gain.0.abs() <= 4.0 * noise);
        Some((gains, is_solved))
    }
}
