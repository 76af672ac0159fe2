//! Gives a level to the cells of a steady model that nothing holds.
//!
//! If their flows balance, any level solves their equations. MODFLOW leaves them near their initial heads, but a steady
//! store has no way to ask for that, so one cell of each such island gets a fixed head. No water passes through it.

use std::collections::BTreeSet;

use super::{
    Ground, Model, Refusals, Stresses, following,
    stresses::{Kind, barriers},
};
use crate::Result;

/// Gains and losses balance if they differ by no more than this part of them, which is under the usual tolerance.
const BALANCE: f64 = 1e-9;

/// Returns whether there was any such island. One that does not balance has no solution, and is left to say so.
pub(super) fn anchor(model: Model, ground: &Ground, stresses: &mut Stresses) -> Result<bool> {
    let mut anchors = Vec::new();
    for part in parts(model, ground)? {
        let at = |kind, node| stresses.at(kind, node).map(|values| values[0]);
        let is_passive = |kind| matches!(kind, Kind::Well | Kind::Recharge | Kind::BarrierX | Kind::BarrierY);
        let mut holders = stresses.0.iter().filter(|&(&kind, _)| !is_passive(kind));
        let is_held = holders.any(|(_, nodes)| part.iter().any(|node| nodes.contains_key(node)));
        let gains = |node| [at(Kind::Well, node), at(Kind::Recharge, node).map(|rate| rate * ground.area[node])];
        let flows = || part.iter().flat_map(|&node| gains(node)).flatten();
        if is_held || flows().sum::<f64>().abs() > BALANCE * flows().map(f64::abs).sum::<f64>() {
            continue;
        }
        let level = part.iter().map(|&node| ground.initial_head[node]).sum::<f64>() / part.len() as f64;
        // A fixed head would take the place of a cell's own flows in the budget, and must not leave the cell dry.
        let rank = |node| (gains(node) != [None; 2], ground.bottom[ground.cells[node]]);
        let best = part.iter().min_by(|&&a, &&b| rank(a).partial_cmp(&rank(b)).unwrap_or(std::cmp::Ordering::Equal));
        let is_wet = |&&node: &&usize| ground.convertible[node] == 0.0 || level > ground.bottom[ground.cells[node]];
        anchors.extend(best.filter(is_wet).map(|&node| (node, [level, 0.0, 0.0])));
    }
    if !anchors.is_empty() {
        stresses.0.entry(Kind::FixedHead).or_default().extend(anchors.iter().copied());
    }
    Ok(!anchors.is_empty())
}

/// Refuses a steady state in which dry cells have cut off an island. MODFLOW leaves that wherever its solver happens to.
pub(super) fn refuse_if_cut_off(model: Model, ground: &Ground, stresses: &Stresses, heads: &[f64]) -> Result<()> {
    let (starts, neighbours) = (model.array::<i32>("CON/IA")?, model.array::<i32>("CON/JA")?);
    let mut is_adrift = vec![false; heads.len()];
    for part in parts(model, ground)? {
        if part.len() > 1 && !part.iter().any(|&node| stresses.hold(node, heads[node])) {
            part.into_iter().for_each(|node| is_adrift[node] = true);
        }
    }
    let is_cut_off = |node: usize| {
        let row = &neighbours[starts[node] as usize - 1..starts[node + 1] as usize - 1];
        is_adrift[node] && row.iter().any(|&other| !ground.is_wet(other as usize - 1))
    };
    following::refuse(ground, is_cut_off, following::NO_ONE_OUTCOME, "")
}

/// The sets of wet nodes that are joined to each other, by MODFLOW's own connections.
fn parts(model: Model, ground: &Ground) -> Result<Vec<Vec<usize>>> {
    let (starts, neighbours) = (model.array::<i32>("CON/IA")?, model.array::<i32>("CON/JA")?);
    let sealed = barriers(model, ground, &mut Refusals::default())?.into_iter().filter(|&(_, barrier)| barrier == 0.0);
    let sealed = BTreeSet::from_iter(sealed.map(|(nodes, _)| nodes));
    let (mut is_seen, mut parts) =
        (Vec::from_iter((0..ground.cells.len()).map(|node| !ground.is_wet(node))), Vec::new());
    for first in 0..is_seen.len() {
        if std::mem::replace(&mut is_seen[first], true) {
            continue;
        }
        let (mut part, mut done) = (vec![first], 0);
        while let Some(&node) = part.get(done) {
            let row = &neighbours[starts[node] as usize - 1..starts[node + 1] as usize - 1];
            for other in row.iter().map(|&other| other as usize - 1) {
                if !is_seen[other] && !sealed.contains(&[node.min(other), node.max(other)]) {
                    is_seen[other] = true;
                    part.push(other);
                }
            }
            done += 1;
        }
        parts.push(part);
    }
    Ok(parts)
}
