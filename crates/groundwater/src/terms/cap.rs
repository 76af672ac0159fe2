//! The cap on a standard face's flow, which gives an aquifer one solution (docs/groundwater.md has the proofs).
//!
//! As the lower cell's head falls, the drop across the face grows and the water that conducts grows thinner. So the standard
//! flow rises, peaks, and then falls to nothing. The capped flow stays at the peak, as at a seepage face: it is the greatest
//! standard flow for any lower head between the two heads.

use super::{Extent, Flow, Rounded, STEEP, Term};

/// Newton's steps for the peak behind a barrier. Until they are near it, each multiplies the depth by about 1.5.
const MOST_STEPS: usize = 200;

impl Term {
    /// A quick test, which clears nearly all faces: the peak never lies above half the way from the bottom to the higher head.
    #[inline(always)]
    pub fn may_be_capped(self, own: Extent, head: f64, other: f64) -> bool {
        let Self::Face { extent, .. } = self else { return false };
        let is_steep = |from: f64, cell: Extent, to: f64| {
            (from > cell.bottom) & (to - cell.bottom < cell.thickness) & (to - cell.bottom < from - to)
        };
        is_steep(head, extent, other) | is_steep(other, own, head)
    }

    /// The flow through a face that [may be capped](Self::may_be_capped), given its `standard` flow. If the face is known to have
    /// no barrier, nothing branches but the bound on rounding, and a batch runs in vector instructions.
    #[inline(always)]
    pub(super) fn capped(self, own: Extent, head: f64, other: f64, standard: Flow, may_have_barrier: bool) -> Flow {
        let Some(face) = Spill::of(self, own, head, other) else { return standard };
        let face = Spill { wall: if may_have_barrier { face.wall } else { 0.0 }, ..face };
        let (depth, is_higher) = (face.depth_at_peak(), head > other);
        let (drop, resistance) =
            (Rounded::exact(face.high) - face.lower.bottom - depth, face.resistance(face.wet, depth));
        let (peak, downhill) = (drop / resistance, if is_higher { standard.out } else { -standard.out });
        let is_past_peak = depth > face.depth;
        let flow = if is_past_peak { downhill.max(peak) } else { downhill };
        let flow = Rounded::within(flow.value(), flow.error() + face.shortfall(depth));

        // The flow over the whole drop is the same from both sides, so these slopes too are symmetric.
        let (secant, conductance) = (peak.value() / (head - other).abs(), 1.0 / resistance.value());
        let thinning = if face.is_thinning { face.near / face.wet.value().powi(2) } else { 0.0 };
        let tangent = conductance * (1.0 + peak.value() * thinning) - STEEP * secant;
        let own_slope = if is_higher & (tangent > secant) { tangent } else { secant };
        let is_capped = is_past_peak & (peak.value() > downhill.value());
        Flow {
            out: if is_higher { flow } else { -flow },
            own_slope: if is_capped { own_slope } else { standard.own_slope },
            other_slope: if is_capped { -secant } else { standard.other_slope },
            ..standard
        }
    }

    /// The own head and the head beyond, with the lower of them raised to where the flow peaks.
    pub(super) fn felt_heads(self, own: Extent, head: f64, other: f64) -> [f64; 2] {
        let face = Spill::of(self, own, head, other).filter(|_| self.may_be_capped(own, head, other));
        match face.map(|face| (face, face.depth_at_peak())) {
            Some((face, depth)) if depth > face.depth => [head, other].map(|it| it.max(face.lower.bottom + depth)),
            _ => [head, other],
        }
    }
}

/// A face as the cell with the higher head sees it.
#[derive(Clone, Copy)]
struct Spill {
    /// That cell's head and wet thickness, and whether the one follows the other.
    high: f64,
    wet: Rounded,
    is_thinning: bool,
    /// The other cell, and its wet thickness.
    lower: Extent,
    depth: f64,
    near: f64,
    far: f64,
    wall: f64,
}

impl Spill {
    #[inline(always)]
    fn of(term: Term, own: Extent, head: f64, other: f64) -> Option<Self> {
        let Term::Face { extent, near, far, wall, .. } = term else { return None };
        let of_higher = |here: f64, there: f64| if head > other { here } else { there };
        let cell = |here: Extent, there: Extent| {
            Extent::new(of_higher(here.bottom, there.bottom), of_higher(here.thickness, there.thickness))
        };
        let (higher, lower, high) = (cell(own, extent), cell(extent, own), of_higher(head, other));
        Some(Self {
            high,
            wet: higher.conducting(high),
            is_thinning: higher.is_thinning(high),
            lower,
            depth: lower.conducting(of_higher(other, head)).value(),
            near: of_higher(near, far),
            far: of_higher(far, near),
            wall,
        })
    }

    #[inline(always)]
    fn resistance(self, wet: Rounded, depth: f64) -> Rounded {
        super::resistance([self.near, self.far, self.wall], wet, Rounded::exact(depth))
    }

    /// The lower cell's wet thickness at which most would flow, from the present one up to the whole cell.
    #[inline(always)]
    fn depth_at_peak(self) -> f64 {
        let (Self { near, far, wall, .. }, wet, height) = (self, self.wet.value(), self.high - self.lower.bottom);
        // Exact with no barrier. With one it is too small, and from there Newton's steps rise without overshooting.
        let least = height / (1.0 + (1.0 + (near + 2.0 * wall) / far * (height / wet)).sqrt());
        let mut depth = if least > self.depth { least } else { self.depth };
        if wall != 0.0 {
            for _ in 0..MOST_STEPS {
                let (of_cell, of_wall, both) = (far / depth, 2.0 * wall / (wet + depth), wet + depth);
                let gain = (height - depth) * (of_cell / depth + of_wall / both) - (near / wet + of_cell + of_wall);
                let next = depth + gain / (2.0 * (height - depth) * (of_cell / depth / depth + of_wall / both / both));
                if !(gain > 0.0 && next > depth) {
                    break;
                }
                depth = next;
            }
        }
        if depth < self.lower.thickness { depth } else { self.lower.thickness }
    }

    /// The most by which the flow at this depth can differ from the true peak. The flow is concave in the depth, and so lies
    /// under its tangent there. Nothing is assumed of how the depth was found.
    #[inline(always)]
    fn shortfall(self, depth: f64) -> f64 {
        // Each of these is one operation on given numbers.
        let once_rounded = |value: f64| Rounded::within(value, f64::EPSILON * value);
        let (wet, height) = (once_rounded(self.wet.value()), once_rounded(self.high - self.lower.bottom));
        let (resistance, both, drop) = (self.resistance(wet, depth), wet + depth, height - depth);
        let gain = drop / depth * self.far / depth + drop / both * (2.0 * self.wall) / both;
        let slope = (gain / resistance - 1.0) / resistance;
        let room_above = self.lower.thickness.min(height.value() + height.error()) - depth;
        let room_below = depth - self.depth + f64::EPSILON * depth;
        // Written so that a NaN gets through.
        let over = |slope: f64, room: f64| if slope <= 0.0 { 0.0 } else { 2.0 * slope * room.max(0.0) };
        over(slope.value() + slope.error(), room_above) + over(-slope.least(), room_below)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shortfall_covers_a_peak_that_was_sought_in_the_wrong_place() {
        for (step, wall) in [(0.0, 0.0), (0.0, 30.0), (50.0, 0.0), (50.0, 0.3), (900.0, 0.0)] {
            let (own, extent) = (Extent::new(step, 20.0), Extent::new(0.0, 20.0));
            let term = Term::Face { beyond: super::super::Beyond::Entry(1), extent, near: 0.2, far: 0.7, wall };
            let face = Spill::of(term, own, step + 10.0, 0.01).unwrap();
            let flow = |depth: f64| (face.high - depth) / face.resistance(face.wet, depth).value();
            for depth in (1..1000).map(|it| f64::from(it) / 100.0) {
                assert!((0.0..=face.shortfall(depth)).contains(&(flow(face.depth_at_peak()) - flow(depth))));
            }
        }
    }
}
