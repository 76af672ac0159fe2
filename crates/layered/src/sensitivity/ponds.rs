//! Water that has no way out, whether it is still or its wells balance. Any rain would fill it until it ran over, so there is no derivative by its recharge.

use std::collections::HashMap;

use freewheel_model::{groundwater::tile::Adjoint, inspection::Forest};
use serde::{Deserialize, Serialize};

use super::Forward;

/// Joined cells of one block in which no well or boundary answers to the head. They are a pond unless they lead to one in another block.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pool {
    first: u64,
    /// Its unknowns on the tile's rim, and those beyond that it leads to.
    rim: Vec<u64>,
    beyond: Vec<u64>,
}

impl Pool {
    /// From every block's: the first unknown of each that is part of a larger pond, in order.
    pub fn of_shared_ponds(all: &[Self]) -> Vec<u64> {
        let owners: HashMap<u64, usize> =
            all.iter().enumerate().flat_map(|(at, pool)| pool.rim.iter().map(move |&id| (id, at))).collect();
        let (mut feeders, mut drained) = (vec![Vec::new(); all.len()], Vec::new());
        for (at, pool) in all.iter().enumerate() {
            for id in &pool.beyond {
                owners.get(id).map_or(&mut drained, |&owner| &mut feeders[owner]).push(at);
            }
        }
        let mut firsts = Vec::from_iter(all.iter().map(|pool| (!pool.beyond.is_empty()).then_some(pool.first)));
        while let Some(at) = drained.pop() {
            firsts[at] = None;
            drained.append(&mut feeders[at]);
        }
        let mut firsts = Vec::from_iter(firsts.into_iter().flatten());
        firsts.sort_unstable();
        firsts
    }
}

impl Forward {
    /// Those that reach the tile's rim, given the own heads and those just outside.
    pub fn pools_at_the_rim(&self, own: &[f64], around: &[(u64, f64)]) -> Vec<Pool> {
        let ((tile, withdrawals), heads) = (self.tile(), self.by_cell((own, around)));
        let (_, pools) = self.pools(&Adjoint::new(tile, withdrawals, &heads), &heads);
        pools.into_iter().flatten().filter(|pool| !pool.rim.is_empty()).collect()
    }

    /// Whether each own row is in a pond. `shared` is from [`Pool::of_shared_ponds`].
    pub(super) fn ponds(&self, adjoint: &Adjoint, heads: &[f64], shared: &[u64]) -> Vec<bool> {
        let (labels, pools) = self.pools(adjoint, heads);
        let is_pond = |pool: &Pool| pool.beyond.is_empty() || shared.binary_search(&pool.first).is_ok();
        labels.iter().map(|&label| pools[label as usize].as_ref().is_some_and(is_pond)).collect()
    }

    /// Each own row's place among the groups of joined cells, and each of those that is a pool.
    fn pools(&self, adjoint: &Adjoint, heads: &[f64]) -> (Vec<u32>, Vec<Option<Pool>>) {
        let ((tile, withdrawals), own, ids) = (self.tile(), self.patch.own_rows(), &self.patch.ids);
        let mut points = vec![usize::MAX; tile.cells()];
        tile.for_each_point(|cell, point| points[cell] = point);
        // Rain on a pinned island could never reach anything else, unless it has an outlet.
        let pins = self.patch.remedy.iter().flat_map(|remedy| {
            let is_drained =
                |pin: u32| remedy.islands.get(pin as usize).is_some_and(|it| remedy.drained.contains_key(it));
            remedy.pins.iter().filter(move |&&pin| !is_drained(pin))
        });
        let (mut stirred, mut forest, mut exits) =
            (Vec::from_iter(pins.map(|&it| it as usize)), Forest::new(own), Vec::new());
        tile.for_each_gain(
            withdrawals,
            |cell| Some(heads[cell]),
            |gain| stirred.extend((gain.derivative != 0.0).then_some(points[gain.cell])),
        );
        for (cell, &point) in points.iter().enumerate().filter(|it| *it.1 < own) {
            stirred.extend((!tile.role(cell).is_free()).then_some(point));
            for other in adjoint.ways_out(cell) {
                if points[other] >= own {
                    exits.push((point, ids.at(points[other])));
                } else if adjoint.is_held(other) == adjoint.is_held(cell) {
                    forest.join(point, points[other]);
                }
            }
        }
        let (labels, count) = forest.labels();
        let mut pools = vec![Some(Pool::default()); count];
        stirred.iter().filter_map(|&point| labels.get(point)).for_each(|&label| pools[label as usize] = None);
        let (grid, window) = self.layout.tile(self.patch.block).expect("it was checked to be one");
        for (point, &label) in labels.iter().enumerate().rev() {
            let Some(pool) = &mut pools[label as usize] else { continue };
            pool.first = ids.at(point);
            let (row, column, _) = grid.cell(pool.first);
            if [(row, &window.rows), (column, &window.columns)]
                .iter()
                .any(|&(at, all)| at == all.start || at + 1 == all.end)
            {
                pool.rim.push(pool.first);
            }
        }
        for (point, id) in exits {
            pools[labels[point] as usize].iter_mut().for_each(|pool| pool.beyond.push(id));
        }
        (labels, pools)
    }
}
