//! The flow through a face between two cells. Swapping the cells changes only its sign.

use super::{Extent, STEEP, either, greater, lesser};

/// Newton's steps for the peak behind a barrier. Until they are near it, each multiplies the depth by about 1.5.
const MOST_STEPS: usize = 200;

/// A cell at some head, as a face at its side sees it.
#[derive(Clone, Copy, Debug)]
pub struct Side {
    pub head: f64,
    pub extent: Extent,
    /// The [conducting](Extent::conducting) thickness, and 1 over that.
    pub wet: f64,
    pub per_wet: f64,
}

impl Side {
    #[inline(always)]
    pub fn new(extent: Extent, head: f64) -> Self {
        let wet = extent.conducting(head);
        Self { head, extent, wet, per_wet: 1.0 / wet }
    }

    /// A value that counts only while the wet thickness follows the head.
    #[inline(always)]
    fn if_thinning(self, value: f64) -> f64 {
        either(self.extent.is_thinning(self.head), value, 0.0)
    }

    #[inline(always)]
    fn or(self, is_chosen: bool, other: Self) -> Self {
        let pick = |one, other| either(is_chosen, one, other);
        Self {
            head: pick(self.head, other.head),
            extent: Extent {
                bottom: pick(self.extent.bottom, other.extent.bottom),
                thickness: pick(self.extent.thickness, other.extent.thickness),
            },
            wet: pick(self.wet, other.wet),
            per_wet: pick(self.per_wet, other.per_wet),
        }
    }
}

/// What passes from a face's first cell to its second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Flow {
    pub rate: f64,
    /// The slope that both cells share, and what each has on its diagonal besides.
    pub conductance: f64,
    pub steepness: [f64; 2],
    /// Of the rate, by each cell's head.
    pub derivatives: [f64; 2],
}

/// Between confined cells, or cells above each other.
#[inline(always)]
pub fn linear(conductance: f64, [first, second]: [f64; 2]) -> Flow {
    Flow {
        rate: conductance * (first - second),
        conductance,
        steepness: [0.0; 2],
        derivatives: [conductance, -conductance],
    }
}

/// The face is as wet as the cell with the higher head. The conductance is that with both cells full.
#[inline(always)]
pub fn upstream(full: f64, [first, second]: [Side; 2]) -> Flow {
    let (drop, is_first) = (first.head - second.head, first.head > second.head);
    let higher = first.or(is_first, second);
    let per_wet = full / higher.extent.thickness;
    let (conductance, gain) = (higher.wet * per_wet, higher.if_thinning(drop * per_wet));
    let gains = [either(is_first, gain, 0.0), either(is_first, 0.0, gain)];
    of_gains(drop, conductance, gains)
}

/// The wet parts of the two cells conduct in series, with the flow [capped] at its peak.
///
/// `halves` are the resistances of the two cells, and `wall` that of a barrier between them, all for a unit of wet thickness.
/// A face that passes nothing has an infinite half.
#[inline(always)]
pub fn standard(halves: [f64; 2], wall: f64, sides: [Side; 2]) -> Flow {
    let flow = uncapped(halves, wall, sides);
    if may_be_capped(sides) { capped(halves, wall, sides, flow) } else { flow }
}

/// The [standard] flow where it is not capped. A `wall` that is a constant 0 costs nothing.
#[inline(always)]
pub fn uncapped(halves: [f64; 2], wall: f64, [first, second]: [Side; 2]) -> Flow {
    let (near, far, drop) = (halves[0] * first.per_wet, halves[1] * second.per_wet, first.head - second.head);
    let [of_wall, by_wet] = barrier(wall, first.wet + second.wet);
    let conductance = 1.0 / ((near + far) + of_wall);
    // A closed face makes NaN of the part that a cell has in its resistance.
    let gain = |side: Side, by_wet: f64| side.if_thinning(drop * conductance * greater(by_wet * conductance, 0.0));
    let [of_first, of_second] = [near * first.per_wet, far * second.per_wet];
    let with_barrier = [gain(first, of_first + by_wet), gain(second, of_second + by_wet)];
    Flow {
        derivatives: of_gains(drop, conductance, with_barrier).derivatives,
        ..of_gains(drop, conductance, [gain(first, of_first), gain(second, of_second)])
    }
}

/// A quick test, which clears nearly all faces: the peak never lies above half the way from the bottom to the higher head.
#[inline(always)]
pub fn may_be_capped([first, second]: [Side; 2]) -> bool {
    let is_steep = |from: Side, to: Side| {
        let depth = to.head - to.extent.bottom;
        (from.head > to.extent.bottom) & (depth < to.extent.thickness) & (depth < from.head - to.head)
    };
    is_steep(first, second) | is_steep(second, first)
}

/// A quicker one, for a face that is neither capped nor has any steepness: the drop is small beside the water on either side.
#[inline(always)]
pub fn is_gentle([first, second]: [Side; 2]) -> bool {
    let depth = lesser(first.head - first.extent.bottom, second.head - second.extent.bottom);
    (first.head - second.head).abs() < 0.99 * STEEP * depth
}

/// The flow through a face that [may be capped](may_be_capped), given its [uncapped] one. Only a barrier makes this branch.
///
/// As the lower cell's head falls, the drop across the face grows and the water that conducts grows thinner. So the uncapped
/// flow rises, peaks, and then falls to nothing. The capped flow stays at the peak, as at a seepage face (docs/one-solution.md).
#[inline(always)]
pub fn capped(halves: [f64; 2], wall: f64, [first, second]: [Side; 2], uncapped: Flow) -> Flow {
    let is_first = first.head > second.head;
    let (higher, lower) = (first.or(is_first, second), second.or(is_first, first));
    let (near, far) = (either(is_first, halves[0], halves[1]), either(is_first, halves[1], halves[0]));
    let (near, height) = (near * higher.per_wet, higher.head - lower.extent.bottom);
    let depth = lesser(depth_at_peak([near, far, wall], higher, height, lower.wet), lower.extent.thickness);
    let [of_wall, by_wet] = barrier(wall, higher.wet + depth);
    let conductance = 1.0 / ((near + far / depth) + of_wall);
    let peak = (height - depth) * conductance;
    let is_capped = (depth > lower.wet) & (peak > uncapped.rate.abs());

    // The flow over the whole drop is the same from both sides, so these slopes too are symmetric.
    let secant = peak / (higher.head - lower.head);
    let by_cell = conductance * (1.0 + higher.if_thinning(peak * near * higher.per_wet));
    let tangent = by_cell + higher.if_thinning(conductance * peak * by_wet);
    let steepness = greater(by_cell - (1.0 + STEEP) * secant, 0.0);
    let pick =
        |of_first: f64, of_second: f64, plain: f64| either(is_capped, either(is_first, of_first, of_second), plain);
    Flow {
        rate: pick(peak, -peak, uncapped.rate),
        conductance: either(is_capped, secant, uncapped.conductance),
        steepness: [pick(steepness, 0.0, uncapped.steepness[0]), pick(0.0, steepness, uncapped.steepness[1])],
        derivatives: [pick(tangent, 0.0, uncapped.derivatives[0]), pick(0.0, -tangent, uncapped.derivatives[1])],
    }
}

/// The wet thicknesses through which the [standard] flow passes: the cells' own, or if it is capped the lower one's at the peak.
#[inline]
pub fn felt_thicknesses(halves: [f64; 2], wall: f64, sides: [Side; 2]) -> [f64; 2] {
    let (mut wet, low) = (sides.map(|side| side.wet), usize::from(sides[0].head > sides[1].head));
    if may_be_capped(sides) {
        let (higher, lower) = (sides[1 - low], sides[low]);
        let resistances = [halves[1 - low] * higher.per_wet, halves[low], wall];
        let depth = depth_at_peak(resistances, higher, higher.head - lower.extent.bottom, lower.wet);
        wet[low] = lesser(depth, lower.extent.thickness);
    }
    wet
}

/// The lower cell's wet thickness at which most would flow, from the `present` one up. `near` is for the higher cell's wet thickness.
#[inline(always)]
fn depth_at_peak([near, far, wall]: [f64; 3], higher: Side, height: f64, present: f64) -> f64 {
    // Exact with no barrier. With one it is too small, and from there Newton's steps rise without overshooting.
    let before = if wall == 0.0 { near } else { near + 2.0 * wall * higher.per_wet };
    let mut depth = greater(height / (1.0 + (1.0 + before / far * height).sqrt()), present);
    if wall != 0.0 {
        for _ in 0..MOST_STEPS {
            let (of_cell, both) = (far / depth, higher.wet + depth);
            let of_wall = 2.0 * wall / both;
            let gain = (height - depth) * (of_cell / depth + of_wall / both) - (near + of_cell + of_wall);
            let next = depth + gain / (2.0 * (height - depth) * (of_cell / depth / depth + of_wall / both / both));
            if !(gain > 0.0 && next > depth) {
                break;
            }
            depth = next;
        }
    }
    depth
}

/// The resistance of a barrier between cells whose wet thicknesses sum to `both`, and by how much it falls as either grows.
#[inline(always)]
fn barrier(wall: f64, both: f64) -> [f64; 2] {
    // Adding −0 changes no number, so the compiler leaves that sum out.
    if wall == 0.0 { [-0.0; 2] } else { [2.0 * wall / both, 2.0 * wall / both / both] }
}

/// `gains` are what the rate gains, as each head rises, by the conductance's growing.
#[inline(always)]
fn of_gains(drop: f64, conductance: f64, gains: [f64; 2]) -> Flow {
    let steepness = |gain: f64| greater(gain - STEEP * conductance, 0.0);
    Flow {
        rate: conductance * drop,
        conductance,
        steepness: [steepness(gains[0]), steepness(-gains[1])],
        derivatives: [gains[0] + conductance, gains[1] - conductance],
    }
}
