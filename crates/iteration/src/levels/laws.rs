//! The laws of flow as the rule of free levels reads them: in any precision, and with no trickle through a dry cell.
//!
//! The stored equations let 1e-14 of a dry cell conduct, which only keeps them regular. Here it would decide levels.

use std::ops::{Add, Div, Mul, Neg, Sub};

use freewheel_model::{
    Equation,
    groundwater::Ties,
    kind::groundwater::{Beyond, Extent, NEARLY_DRY, Term, Upper},
};
use qd::Quad;
use serde::{Deserialize, Serialize};

/// Newton's steps for the peak of a face's flow behind a barrier.
const MOST_STEPS: usize = 200;

/// `f64`, or a pair of them with about 31 digits.
pub(super) trait Real:
    Copy
    + PartialOrd
    + From<f64>
    + Neg<Output = Self>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Output = Self>
    + Div<Output = Self>
{
    fn rounded(self) -> f64;
}

impl Real for f64 {
    fn rounded(self) -> f64 {
        self
    }
}

impl Real for Quad {
    fn rounded(self) -> f64 {
        self.0
    }
}

/// A cell's bottom and thickness. The bottom of a confined cell is −∞.
type Span = [f64; 2];

/// One way in which a cell loses water.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Law {
    Boundary {
        conductance: f64,
        stage: f64,
        floor: f64,
    },
    Support {
        conductance: f64,
        level: f64,
    },
    /// A well or evapotranspiration. It takes nothing at `foot`, and all its rate from `height` above that.
    Ramp {
        rate: f64,
        foot: f64,
        height: f64,
    },
    Store {
        span: Span,
        elastic: f64,
        pores: f64,
        past: f64,
    },
    Linear {
        conductance: f64,
    },
    Upstream {
        spans: [Span; 2],
        conductance: f64,
    },
    Standard {
        spans: [Span; 2],
        halves: [f64; 2],
        wall: f64,
    },
    /// `below` is the lower cell, if the upper is confined and so may lift water from it.
    Fall {
        is_upper: bool,
        conductance: f64,
        lip: f64,
        below: Option<Span>,
    },
}

/// A law of one row.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub law: Law,
    /// The point beyond it, if that is an unknown, and the head there.
    pub other: Option<u32>,
    pub beyond: f64,
}

/// Sets `links` to all the laws of a row, given the head of every point.
pub(super) fn read(point: usize, equation: Equation, heads: &[f64], links: &mut Vec<Link>) {
    let Equation { columns, entries, nonlinear } = equation;
    let link = |law, beyond| match beyond {
        Some(Beyond::Entry(entry)) => Link { law, other: Some(columns[entry]), beyond: heads[columns[entry] as usize] },
        Some(Beyond::Fixed(head)) => Link { law, other: None, beyond: head },
        None => Link { law, other: None, beyond: 0.0 },
    };
    links.clear();
    match nonlinear {
        Some((_, row)) => {
            let own = Extent::of(row).unwrap_or(Extent::CONFINED);
            links.extend(Term::all(row).filter_map(|term| Some(link(Law::of(term, own)?, term.beyond()))));
        }
        None => {
            let (conductance, floor) = (Ties::leak(entries), f64::NEG_INFINITY);
            links.extend((conductance != 0.0).then(|| link(Law::Boundary { conductance, stage: 0.0, floor }, None)));
        }
    }
    for (entry, &column) in columns.iter().enumerate() {
        if column as usize != point && entries[entry] != 0.0 && links.iter().all(|it| it.other != Some(column)) {
            links.push(link(Law::Linear { conductance: -entries[entry] }, Some(Beyond::Entry(entry))));
        }
    }
}

impl Law {
    fn of(term: Term, own: Extent) -> Option<Self> {
        let span = |it: Extent| [it.bottom, it.thickness];
        Some(match term {
            Term::Cell(_) | Term::Well { rate: 0.0 } | Term::Evapotranspiration { rate: 0.0, .. } => return None,
            Term::Boundary { conductance, stage, floor, .. } => Self::Boundary { conductance, stage, floor },
            Term::Support { conductance, level } => Self::Support { conductance, level },
            Term::Well { rate } => Self::Ramp { rate, foot: own.bottom, height: NEARLY_DRY * own.thickness },
            Term::Evapotranspiration { rate, surface, depth } => {
                Self::Ramp { rate, foot: surface - depth, height: depth }
            }
            Term::Store { extent, elastic, pores, past } => Self::Store { span: span(extent), elastic, pores, past },
            Term::Upstream { extent, conductance, .. } => {
                Self::Upstream { spans: [own, extent].map(span), conductance }
            }
            Term::Face { extent, near, far, wall, .. } => {
                Self::Standard { spans: [own, extent].map(span), halves: [near, far], wall }
            }
            Term::Fall { is_upper, fall, .. } => {
                let below = match fall.upper {
                    Upper::Convertible => None,
                    Upper::Confined { thickness_below: 0.0 } => Some([f64::NEG_INFINITY, 1.0]),
                    Upper::Confined { thickness_below } => Some([fall.top - thickness_below, thickness_below]),
                };
                Self::Fall { is_upper, conductance: fall.conductance, lip: fall.lip, below }
            }
        })
    }

    /// The level that water must stand above on both sides, for a face to be under it.
    pub fn sill(self) -> f64 {
        match self {
            Self::Upstream { spans, .. } | Self::Standard { spans, .. } => spans[0][0].max(spans[1][0]),
            Self::Fall { lip, .. } => lip,
            _ => f64::NEG_INFINITY,
        }
    }

    /// The head beyond a face under which nothing comes from there. It is infinite if there is none.
    pub fn gives_above(self) -> f64 {
        let head = if let Self::Upstream { spans: [_, [bottom, _]], .. } = self { bottom } else { self.sill() };
        if head.is_finite() { head } else { f64::INFINITY }
    }

    /// The head at which it begins to act. That may be −∞.
    pub fn level(self) -> f64 {
        match self {
            Self::Boundary { stage: level, .. } | Self::Support { level, .. } | Self::Ramp { foot: level, .. } => level,
            Self::Store { span: [bottom, _], .. } => bottom,
            _ => self.sill(),
        }
    }

    /// What the cell loses, and the derivatives of that by its own head and by the head beyond.
    #[inline(always)]
    pub fn loss<R: Real>(self, head: R, beyond: R) -> [R; 3] {
        let (zero, of) = (R::from(0.0), R::from);
        let reversed = |[flow, by_first, by_second]: [R; 3]| [-flow, -by_second, -by_first];
        match self {
            Self::Boundary { conductance, stage, floor } if head < of(floor) => {
                [(of(floor) - of(stage)) * of(conductance), zero, zero]
            }
            Self::Support { level, .. } if head > of(level) => [zero; 3],
            Self::Boundary { conductance, stage: level, .. } | Self::Support { conductance, level } => {
                [(head - of(level)) * of(conductance), of(conductance), zero]
            }
            Self::Ramp { rate, foot, height } => {
                let (wet, rise) = wet([foot, height], head);
                if rise {
                    [wet * of(rate) / of(height), of(rate / height), zero]
                } else {
                    [of(wet.rounded() / height * rate), zero, zero]
                }
            }
            Self::Store { span: span @ [bottom, thickness], elastic, pores, past } => {
                let (wet, rise) = wet(span, head);
                let elastic = wet * of(elastic) / of(thickness);
                let volume = elastic * (head - of(bottom) - wet * of(0.5)) + wet * of(pores);
                [volume - of(past), elastic + of(if rise { pores } else { 0.0 }), zero]
            }
            Self::Linear { conductance } => [(head - beyond) * of(conductance), of(conductance), of(-conductance)],
            Self::Upstream { spans: [own, _], conductance } if head > beyond => {
                upstream(own, conductance, head, beyond)
            }
            Self::Upstream { spans: [_, other], conductance } => reversed(upstream(other, conductance, beyond, head)),
            Self::Standard { spans, halves, wall } if head > beyond => standard(spans, halves, wall, head, beyond),
            Self::Standard { spans: [own, other], halves: [near, far], wall } => {
                reversed(standard([other, own], [far, near], wall, beyond, head))
            }
            Self::Fall { is_upper: true, conductance, lip, below } => fall(conductance, lip, below, head, beyond),
            Self::Fall { conductance, lip, below, .. } => reversed(fall(conductance, lip, below, beyond, head)),
        }
    }

    /// How much more or less the cell would lose if one head moved by `far`: its own for `end` 0, and otherwise that beyond.
    /// A flow counts only in as far as it answers to a move by `near` already, and not at all beyond where it ends.
    pub fn response<R: Real>(self, heads: [R; 2], end: usize, [near, far]: [f64; 2]) -> f64 {
        let loss = |by: f64| {
            let mut heads = heads;
            heads[end] = heads[end] + R::from(by);
            self.loss(heads[0], heads[1])[0]
        };
        let now = loss(0.0);
        let first = (loss(near) - now).rounded().abs();
        if first == 0.0 { 0.0 } else { (first * far / near).min((loss(far) - now).rounded().abs()) }
    }
}

/// A cell's wet thickness, and whether that follows the head.
#[inline(always)]
fn wet<R: Real>([bottom, thickness]: Span, head: R) -> (R, bool) {
    if bottom == f64::NEG_INFINITY {
        return (thickness.into(), false);
    }
    match head - R::from(bottom) {
        depth if depth < R::from(0.0) => (0.0.into(), false),
        depth if depth > R::from(thickness) => (thickness.into(), false),
        depth => (depth, true),
    }
}

#[inline(always)]
fn upstream<R: Real>(span: Span, conductance: f64, high: R, low: R) -> [R; 3] {
    let ((wet, rise), drop, by_depth) = (wet(span, high), high - low, R::from(conductance / span[1]));
    let conductance = wet * by_depth;
    [conductance * drop, if rise { conductance + by_depth * drop } else { conductance }, -conductance]
}

/// With its cap. The higher cell comes first.
#[inline(always)]
fn standard<R: Real>([higher, lower]: [Span; 2], [near, far]: [f64; 2], wall: f64, high: R, low: R) -> [R; 3] {
    let (zero, of) = (R::from(0.0), R::from);
    let ((above, rise), (mut depth, mut rise_below), mut drop) = (wet(higher, high), wet(lower, low), high - low);
    if !(above > zero && high > of(lower[0])) {
        return [zero; 3];
    }
    let mut is_capped = false;
    if lower[0].is_finite() && depth < drop && depth < of(lower[1]) {
        // The flow is level at its peak, so 16 digits of the place give 32 of the flow.
        let height = high - of(lower[0]);
        let peak = of(peak([near, far, wall], above.rounded(), height.rounded()).min(lower[1]));
        if depth < peak {
            (depth, drop, rise_below, is_capped) = (peak, height - peak, false, true);
        }
    }
    let (of_higher, of_lower) = (of(near) / above, of(far) / depth);
    let of_wall = if wall == 0.0 { zero } else { of(2.0 * wall) / (above + depth) };
    let conductance = of(1.0) / (of_higher + of_lower + of_wall);
    let flow = conductance * drop;
    let thickening = |rises: bool, resistance: R, wet: R| {
        let by_wall = of_wall.rounded() / (above + depth).rounded();
        of(if rises {
            flow.rounded() * conductance.rounded() * (resistance.rounded() / wet.rounded() + by_wall)
        } else {
            0.0
        })
    };
    let by_low = thickening(rise_below, of_lower, depth) - conductance;
    [flow, conductance + thickening(rise, of_higher, above), if is_capped || by_low > zero { zero } else { by_low }]
}

/// The lower cell's wet thickness at which most would flow, where the higher head is this far above its bottom.
fn peak([near, far, wall]: [f64; 3], above: f64, height: f64) -> f64 {
    let mut depth = (height / (1.0 + (1.0 + (near + 2.0 * wall) / far * (height / above)).sqrt())).max(1e-100);
    for _ in 0..if wall == 0.0 { 0 } else { MOST_STEPS } {
        let (of_cell, of_wall, both) = (far / depth, 2.0 * wall / (above + depth), above + depth);
        let gain = (height - depth) * (of_cell / depth + of_wall / both) - (near / above + of_cell + of_wall);
        let next = depth + gain / (2.0 * (height - depth) * (of_cell / depth / depth + of_wall / both / both));
        if !(gain > 0.0 && next > depth) {
            break;
        }
        depth = next;
    }
    depth
}

fn fall<R: Real>(conductance: f64, lip: f64, below: Option<Span>, upper: R, lower: R) -> [R; 3] {
    let (zero, conductance, lip) = (R::from(0.0), R::from(conductance), R::from(lip));
    match (below, upper < lip, lower < lip) {
        (None, true, false) => [(lip - lower) * conductance, zero, -conductance],
        (_, _, false) => [(upper - lower) * conductance, conductance, -conductance],
        (None, true, true) => [zero; 3],
        (Some([foot, thickness]), true, true) => {
            let [part, rise, _] = Law::Ramp { rate: 1.0, foot, height: NEARLY_DRY * thickness }.loss(lower, zero);
            let lifted = (upper - lip) * conductance;
            [lifted * part, conductance * part, lifted * rise]
        }
        (_, false, true) => [(upper - lip) * conductance, conductance, zero],
    }
}

#[cfg(test)]
mod tests {
    use freewheel_model::kind::groundwater::Fall;

    use super::*;

    #[test]
    fn each_law_gives_the_stored_flow_and_its_own_derivatives() {
        let (own, extent) = (Extent::new(2.0, 9.0), Extent::new(5.0, 4.0));
        let heads = || (0..40).map(|step| 0.003 + 0.3331 * f64::from(step));
        for (head, other) in heads().chain([2.004]).flat_map(|head| heads().map(move |other| (head, other + 0.01))) {
            let beyond = Beyond::Fixed(other);
            let face = |extent, wall| Term::Face { beyond, extent, near: 0.2, far: 0.7, wall };
            let fall = |is_upper, upper| Term::Fall {
                beyond,
                is_upper,
                fall: Fall { conductance: 3.0, top: 6.0, lip: 7.0, upper },
            };
            let lid = Upper::Confined { thickness_below: 4.0 };
            for term in [
                face(extent, 0.0),
                face(extent, 5.0),
                face(Extent::CONFINED, 0.0),
                Term::Upstream { beyond, extent, conductance: 3.0 },
                fall(true, Upper::Convertible),
                fall(false, Upper::Convertible),
                fall(true, lid),
                fall(false, lid),
                Term::Boundary { conductance: 3.0, stage: 6.0, floor: 4.0, label: 0.0 },
                Term::Store { extent: own, elastic: 0.1, pores: 3.0, past: 1.0 },
                Term::Well { rate: 3.0 },
                Term::Evapotranspiration { rate: 3.0, surface: 8.0, depth: 2.0 },
                Term::Support { conductance: 3.0, level: 1.5 },
            ] {
                let law = Law::of(term, own).unwrap();
                let at = |by: [f64; 2]| {
                    law.loss(Quad::from(head) + Quad::from(by[0]), Quad::from(other) + Quad::from(by[1]))
                };
                let [loss, by_own, by_other] = at([0.0; 2]);
                assert!((loss.0 - term.outer_loss(own, head).value()).abs() < 1e-10, "{term:?} at {head}");
                for (derivative, by) in [(by_own, [1e-12, 0.0]), (by_other, [0.0, 1e-12])] {
                    let secant = (at(by)[0] - loss).0 / 1e-12;
                    assert!((secant - derivative.0).abs() <= 1e-6 * (1.0 + secant.abs()), "{term:?} at {head}");
                }
            }
        }
    }
}
