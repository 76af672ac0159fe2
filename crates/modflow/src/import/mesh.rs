//! Writes a steady model on a DISV or DISU grid as the tables of `aquifer.npz`, which docs/groundwater.md lists.

use std::collections::BTreeMap;

use super::{
    Ground, Model, Refusals, Stresses, matching,
    stresses::{Kind, barriers},
};
use crate::Result;

/// By name, each with its rows.
pub(super) type Tables = BTreeMap<&'static str, (usize, Vec<f64>)>;

/// With the heads that MODFLOW has `solved` for, faces are [matched](matching) to its flows, and the flag says whether any was.
pub(super) fn tables(
    model: Model,
    ground: &Ground,
    stresses: &Stresses,
    solved: Option<&[f64]>,
    refusals: &mut Refusals,
) -> Result<(Tables, bool)> {
    let (mut tables, mut is_matched) = (Tables::from([("faces", (7, Vec::new()))]), false);
    let mut add = |name, row: &[f64]| tables.entry(name).or_insert((row.len(), Vec::new())).1.extend(row);
    let mut cells = vec![[0.0; 10]; ground.active.len()];
    for (node, &cell) in ground.cells.iter().enumerate().filter(|&(node, _)| ground.is_wet(node)) {
        let (bottom, fixed) = (ground.bottom[cell], stresses.at(Kind::FixedHead, node).map_or(f64::NAN, |it| it[0]));
        let [thickness, area, k, k_vertical, convertible, initial] =
            [&ground.thickness, &ground.area, &ground.k, &ground.k_vertical, &ground.convertible, &ground.initial_head]
                .map(|it| it[node]);
        cells[cell] = [1.0, bottom + thickness, bottom, area, k, k, k_vertical, convertible, fixed, initial];
    }
    cells.iter().for_each(|cell| add("cells", cell));

    let indices = |name| {
        model.array::<i32>(name).map(|all| Vec::from_iter(all.into_iter().map(|it| (it as usize).wrapping_sub(1))))
    };
    let (starts, neighbours, faces) = (indices("CON/IA")?, indices("CON/JA")?, indices("CON/JAS")?);
    let [sizes, nears, fars, angles] =
        ["HWVA", "CL1", "CL2", "ANGLEX"].map(|it| model.array::<f64>(&format!("CON/{it}")));
    let (sizes, nears, fars, angles, kinds) = (sizes?, nears?, fars?, angles?, model.array::<i32>("CON/IHC")?);
    let mut walls = BTreeMap::<_, f64>::new();
    for (nodes, barrier) in barriers(model, ground, refusals)? {
        *walls.entry(nodes).or_default() += barrier.recip();
    }
    for first in (0..ground.cells.len()).filter(|&node| ground.is_wet(node)) {
        for at in
            (starts[first]..starts[first + 1]).filter(|&at| neighbours[at] > first && ground.is_wet(neighbours[at]))
        {
            let (nodes, face) = ([first, neighbours[at]], faces[at]);
            let ([one, other], wall) =
                (nodes.map(|node| ground.cells[node] as f64), walls.get(&nodes).copied().unwrap_or(0.0));
            match kinds[face] {
                0 if wall == 0.0 => {
                    let [near, far] = nodes.map(|node| ground.thickness[node] / 2.0);
                    add("faces", &[one, other, 2.0, sizes[face], near, far, 0.0]);
                }
                0 => refusals.add("a barrier between layers in HFB"),
                1 => {
                    let halves = [0, 1]
                        .map(|side| [nears[face], fars[face]][side] / ground.k_towards(nodes[side], angles[face]));
                    let thin = solved.and_then(|heads| matching::barrier(ground, heads, nodes, halves, wall.recip()));
                    is_matched |= thin.is_some();
                    // A cell has one conductivity here, so its anisotropy goes into the distances.
                    let [near, far] = [0, 1].map(|side| halves[side] * ground.k[nodes[side]]);
                    add("faces", &[one, other, 0.0, sizes[face], near, far, thin.map_or(wall, f64::recip)]);
                }
                _ => refusals.add("staggered connections (IHC 2) in DISU"),
            }
        }
    }
    for (kind, nodes) in &stresses.0 {
        let name = match kind {
            Kind::Well => "wells",
            Kind::Recharge => "recharge",
            Kind::River(_) => "rivers",
            Kind::Drain(_) => "drains",
            Kind::GeneralHead(_) => "general_heads",
            Kind::Evapotranspiration => "evapotranspiration",
            Kind::FixedHead | Kind::BarrierX | Kind::BarrierY => continue,
        };
        for (&node, &[first, second, third]) in nodes {
            add(name, &[ground.cells[node] as f64, first, second, third][..=kind.variables().len()]);
        }
    }
    Ok((tables, is_matched))
}
