//! Makes MODFLOW's heads the solution of our equations, in wet cells whose water is too thin for the two to agree.
//!
//! We cap a face's flow at its peak, and fail a well in a cell that is nearly dry. MODFLOW does neither. So such a face gets
//! a barrier, and such a well asks for more, until each has MODFLOW's flow at MODFLOW's heads. The store's equations stay
//! monotone, so every method finds those heads from any guess.

use freewheel_model::kind::{
    Row,
    groundwater::{Beyond, Extent, NEARLY_DRY, Term},
};

use super::{Ground, Stresses, stresses::Kind};

/// Returns whether anything had to change.
pub(super) fn match_flows(ground: &Ground, heads: &[f64], stresses: &mut Stresses) -> bool {
    let mut has_changed = false;
    for (axis, kind) in [Kind::BarrierY, Kind::BarrierX].into_iter().enumerate().filter(|_| ground.is_layered) {
        for first in (0..heads.len()).filter(|&node| ground.is_wet(node)) {
            let Some(second) = ground.next(first, axis).filter(|&node| ground.is_wet(node)) else { continue };
            let given = stresses.at(kind, first).map_or(f64::INFINITY, |values| values[0]);
            let halves = [first, second].map(|node| ground.widths(node)[axis] / 2.0 / ground.k_along(node, axis));
            if let Some(barrier) = barrier(ground, heads, [first, second], halves, given) {
                stresses.0.entry(kind).or_default().insert(first, [barrier, 0.0, 0.0]);
                has_changed = true;
            }
        }
    }
    let sources = stresses.0.iter_mut().filter(|(kind, _)| matches!(kind, Kind::Well | Kind::Recharge));
    for (&node, [rate, ..]) in sources.flat_map(|(_, nodes)| nodes) {
        let Extent { bottom, thickness, .. } = ground.extent(node);
        let part = (heads[node] - bottom) / (NEARLY_DRY * thickness);
        if *rate < 0.0 && part < 1.0 {
            (*rate, has_changed) = (*rate / part, true);
        }
    }
    has_changed
}

/// The conductivity over thickness that a face needs in place of the `given` one, if it is past its peak.
/// `near` and `far` are the distances to it over the conductivities.
pub(super) fn barrier(
    ground: &Ground,
    heads: &[f64],
    nodes: [usize; 2],
    [near, far]: [f64; 2],
    given: f64,
) -> Option<f64> {
    let (levels, extents) = (nodes.map(|node| heads[node]), nodes.map(|node| ground.extent(node)));
    let [one, other] = [0, 1].map(|side| (levels[side] - extents[side].bottom).min(extents[side].thickness));
    let drop = (levels[0] - levels[1]).abs();
    // A rise can thicken the water by more than it lessens the drop only if the drop exceeds that thickness.
    if drop <= one.min(other) || given == 0.0 {
        return None;
    }
    let modflows = drop / (near / one + far / other + 2.0 / given / (one + other));
    let mut terms = Vec::new();
    Term::Cell(extents[0]).write(&mut terms);
    let ours = |wall| {
        let face = Term::Face { beyond: Beyond::Fixed(levels[1]), extent: extents[1], near, far, wall };
        face.flow(Row { entries: &[1.0], own: 0, terms: &terms }, &levels[..1]).out.value().abs()
    };
    if ours(given.recip()) <= modflows * (1.0 + 1e-9) {
        return None;
    }
    // The upper bound would by itself pass too little, even between full cells.
    let (mut low, mut high) = (given.recip(), drop / modflows * (extents[0].thickness + extents[1].thickness));
    for _ in 0..80 {
        let middle = low.midpoint(high);
        *(if ours(middle) > modflows { &mut low } else { &mut high }) = middle;
    }
    Some(high.recip())
}
