//! What only some cells lose.

use std::ops::Range;

use super::{Line, Window};
use crate::{
    Tile,
    laws::{self, Boundary, Evapotranspiration, Extent, Loss, Side, Support},
    tile::{FixedFace, Withdrawals},
};

pub(super) struct Lists<'a> {
    tile: &'a Tile,
    withdrawals: &'a Withdrawals,
    weakest_links: &'a [f32],
    /// The cells of each list, and for each layer how far each has been read.
    cells: [&'a [u32]; 6],
    read: Vec<[usize; 6]>,
}

impl<'a> Lists<'a> {
    pub fn new(tile: &'a Tile, window: &'a Window, withdrawals: &'a Withdrawals) -> Self {
        let Tile { leaks, boundaries, evapotranspiration, supports, fixed_faces, .. } = tile;
        let cells: [&[u32]; 6] = [
            &leaks.cell,
            &boundaries.cell,
            &evapotranspiration.cell,
            &supports.cell,
            &fixed_faces.cell,
            &withdrawals.cell,
        ];
        let starts =
            |layer| cells.map(|cells| cells.partition_point(|&cell| (cell as usize) < tile.layer(layer).start));
        Self {
            tile,
            withdrawals,
            weakest_links: &window.weakest_links,
            cells,
            read: (0..tile.layers).map(starts).collect(),
        }
    }

    /// Adds those of some `cells` of a layer, which must follow any that it was given before.
    pub fn add(&mut self, layer: usize, cells: Range<usize>, Line { heads, losses, ground, .. }: &mut Line) {
        let (tile, table) = (self.tile, self.tile.table(layer));
        let [leaks, boundaries, ramps, supports, fixed_faces, wells] = std::array::from_fn(|list| {
            let (listed, read) = (self.cells[list], &mut self.read[layer][list]);
            let mut skip_to = |end: usize| {
                *read += listed[*read..].iter().take_while(|&&cell| (cell as usize) < end).count();
                *read
            };
            let found = skip_to(cells.start)..skip_to(cells.end);
            found.clone().zip(&listed[found]).map(|(at, &cell)| (at, cell as usize - cells.start))
        });
        let conductances = &*tile.leaks.conductance;
        leaks.for_each(|(at, k)| losses[k] += conductances[at] * heads[k]);

        let mut lose = |k: usize, loss: Loss| (losses[k], ground[k]) = (losses[k] + loss.rate, ground[k] + loss.slope);
        let (conductance, stage, floor) =
            (&*tile.boundaries.conductance, &*tile.boundaries.stage, &*tile.boundaries.floor);
        for (at, k) in boundaries {
            let boundary = Boundary { conductance: conductance[at], stage: stage[at], floor: floor[at] };
            lose(k, boundary.loss(heads[k], self.weakest_links[at].into()));
        }
        let of_ramps = &tile.evapotranspiration;
        let (rate, surface, depth) = (&*of_ramps.rate, &*of_ramps.surface, &*of_ramps.depth);
        for (at, k) in ramps {
            lose(k, Evapotranspiration { rate: rate[at], surface: surface[at], depth: depth[at] }.loss(heads[k]));
        }

        // The rest are only in layers with a water table.
        let (Some(table), first) = (table, cells.start.saturating_sub(tile.layer(layer).start)) else { return };
        let (bottom, thickness) = (&table.bottom[first..], &table.thickness[first..]);
        let extent = |k: usize| Extent { bottom: bottom[k], thickness: thickness[k] };
        let (conductance, level) = (&*tile.supports.conductance, &*tile.supports.level);
        for (at, k) in supports {
            lose(k, Support { conductance: conductance[at], level: level[at] }.loss(extent(k), heads[k]));
        }
        for (at, k) in fixed_faces {
            let FixedFace { head, bottom, thickness, conductance, near, far, wall, .. } = tile.fixed_faces.get(at);
            let sides = [Side::new(extent(k), heads[k]), Side::new(Extent { bottom, thickness }, head)];
            let flow = if tile.is_upstream {
                laws::upstream(conductance, sides)
            } else {
                laws::standard([near, far], wall, sides)
            };
            lose(
                k,
                Loss { rate: flow.rate, slope: flow.conductance + flow.steepness[0], derivative: flow.derivatives[0] },
            );
        }
        let rate = &*self.withdrawals.rate;
        wells.for_each(|(at, k)| lose(k, laws::well(rate[at], extent(k), heads[k])));
    }
}
