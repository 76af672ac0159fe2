//! Gives a level to the cells of a steady model that nothing holds.
//!
//! If their flows balance, any level solves their equations. MODFLOW leaves them near the mean of their initial heads, and a
//! store at the initial head of one cell (docs/free-levels.md). So their initial heads become a solution with that mean.

use std::collections::BTreeSet;

use super::{
    Ground, Model, Refusals, Stresses, following,
    stresses::{Kind, barriers},
};
use crate::{Library, Result, stand_in};

/// Gains and losses balance if they differ by no more than this part of them, which is under the usual tolerance.
const BALANCE: f64 = 1e-9;

pub(super) struct Island {
    nodes: Vec<usize>,
    has_flows: bool,
    /// A drain or evapotranspiration.
    pub has_outlet: bool,
}

/// One that does not balance finds its level at an outlet, or has no solution and is left to say so.
pub(super) fn balanced(model: Model, ground: &Ground, stresses: &Stresses) -> Result<Vec<Island>> {
    let island = |nodes: Vec<usize>| {
        let is_here = |&kind: &Kind| !kind.is_passive() && nodes.iter().any(|&node| stresses.at(kind, node).is_some());
        let boundaries = Vec::from_iter(stresses.0.keys().copied().filter(is_here));
        let is_held = boundaries.iter().any(|kind| !matches!(kind, Kind::Drain(_) | Kind::Evapotranspiration));
        let at = |kind, node| stresses.at(kind, node).map(|values| values[0]);
        let gains = |node| [at(Kind::Well, node), at(Kind::Recharge, node).map(|rate| rate * ground.area[node])];
        let flows = || nodes.iter().flat_map(|&node| gains(node)).flatten();
        let (gain, size) = (flows().sum::<f64>(), flows().map(f64::abs).sum::<f64>());
        let island = Island { nodes, has_flows: size > 0.0, has_outlet: !boundaries.is_empty() };
        (!is_held && gain.abs() <= BALANCE * size).then_some(island)
    };
    Ok(parts(model, ground)?.into_iter().filter_map(island).collect())
}

/// Sets their initial heads, in a step that MODFLOW has not solved. It does so now if they have flows, unless cells could dry.
pub(super) fn level(library: &Library, model: Model, ground: &mut Ground, islands: &[Island]) -> Result<()> {
    let mut heads = model.array::<f64>("X")?;
    for Island { nodes, .. } in islands {
        let first = ground.initial_head[nodes[0]];
        let level =
            first + nodes.iter().map(|&node| ground.initial_head[node] - first).sum::<f64>() / nodes.len() as f64;
        nodes.iter().for_each(|&node| (ground.initial_head[node], heads[node]) = (level, level));
    }
    let stirred = Vec::from_iter(islands.iter().filter(|island| island.has_flows).flat_map(|island| &island.nodes));
    if stirred.is_empty() || ground.may_lose_cells() {
        return Ok(());
    }
    model.set("X", &heads)?;
    library.prepare_solve()?;
    let mut iterations = (0..model.variables.value::<i32>("SLN_1/MXITER")?).map(|_| library.iterate());
    let has_closed = iterations.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))?;
    stand_in::end_time_step()?;
    if has_closed && stand_in::has_certified_all() {
        let solved = model.array::<f64>("X")?;
        stirred.into_iter().for_each(|&node| ground.initial_head[node] = solved[node]);
    }
    Ok(())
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
