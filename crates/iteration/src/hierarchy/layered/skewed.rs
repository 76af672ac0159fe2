//! A frame on an aquifer's adjoint, whose faces pull a little harder one way than the other wherever there is a water table.
//!
//! The frame's levels are made from the mean of the two, and every cycle ends by taking the true residuals. So it solves the true
//! equations, as Picard's slopes do for the aquifer itself.

use freewheel_groundwater::tile::Role;
use freewheel_model::{Patch, Slab, Sparse};
use freewheel_numerics::grid::Cell;

use super::{Cells, Layered, cells::NO_SLOT};
use crate::hierarchy::Hierarchy;

/// How many times harder a face may pull one way than the other.
const MOST_SKEW: f64 = 3.0;

pub(super) struct Skewed {
    even: Layered,
    /// Of each point.
    slots: Vec<u32>,
    /// For each of the tile's columns, the end of its points.
    ends: Vec<u32>,
}

/// Whether the mean can stand in for both pulls of the own rows' faces. Where thin water runs down a slope it cannot, and to find
/// that out by diverging would cost as much as the next method does.
pub(super) fn is_mild(patch: &Patch) -> bool {
    let Sparse { starts, columns, values } = patch.sparse();
    let (starts, columns, values, own) = (&**starts, &**columns, &**values, patch.own_rows() as u32);
    let entries = |point: u32| starts[point as usize] as usize..starts[point as usize + 1] as usize;
    (0..own).all(|point| {
        entries(point).filter(|&at| columns[at] < own && columns[at] != point).all(|at| {
            let back = entries(columns[at]).find(|&it| columns[it] == point).map_or(0.0, |it| values[it]);
            values[at].abs() <= MOST_SKEW * back.abs()
        })
    })
}

/// Sets what each cell of a column passes sideways from its own row. The mean is not known for a face that leads out of the patch, and
/// neighbours must agree on the cells that they share.
pub(super) fn read_sides(patch: &Patch, cells: &Cells, column: usize, stack: &mut [Cell]) {
    let active = || (0..cells.tile.layers).filter(|&layer| cells.role(layer, column) != Role::Inactive);
    let first = cells.tile.columns.first_points[column];
    let own = first..first + active().count() as u32;
    for (layer, point) in active().zip(own.clone()).filter(|&(layer, _)| cells.role(layer, column).is_free()) {
        let (columns, values) = patch.row(point as usize);
        let sides = columns.iter().zip(values).filter(|(other, _)| !own.contains(other));
        stack[layer].sideways = sides.fold(0.0, |sum, (_, value)| sum - value) as f32;
    }
}

impl Skewed {
    pub fn new(even: Layered) -> Self {
        let (slots, tile) = (even.cells.slots(even.patch.ids.len()), &even.cells.tile);
        let mut ends = tile.columns.first_points.to_vec();
        for roles in tile.roles.chunks(ends.len()) {
            ends.iter_mut().zip(roles).for_each(|(end, &role)| *end += u32::from(role != Role::Inactive as u8));
        }
        Self { even, slots, ends }
    }

    /// Takes every residual afresh, after a cycle from the coarse values `u` if those are given.
    fn take(&mut self, u: Option<&[f64]>) -> f64 {
        let (Layered { patch, frame, cells, rhs, .. }, slots, ends) = (&mut self.even, &*self.slots, &*self.ends);
        let Sparse { starts, columns, values } = patch.sparse();
        let (starts, columns, values, rhs) = (&**starts, &**columns, &**values, &**rhs);
        let firsts = &*cells.tile.columns.first_points;
        let take_row = |row: u32, x: &[f64], r: &mut [f32]| {
            // A cell that is held has no slot, and nothing but a diagonal. Beyond the ring nothing matters.
            let held = |point: usize| rhs.get(point).map_or(0.0, |b| b / values[starts[point] as usize]);
            let at =
                |&point: &u32| x.get(slots[point as usize] as usize).copied().unwrap_or_else(|| held(point as usize));
            for column in cells.window.columns(row).filter(|&column| cells.first_slots[column] != NO_SLOT) {
                for point in firsts[column] as usize..ends[column] as usize {
                    let Some(r) = r.get_mut(slots[point] as usize) else { continue };
                    let entries = starts[point] as usize..starts[point + 1] as usize;
                    let products = columns[entries.clone()].iter().map(at).zip(&values[entries]);
                    // As flows, so that rounding makes no water.
                    let own = at(&(point as u32));
                    let add =
                        |[ground, out]: [f64; 2], (x, value): (f64, &f64)| [ground + value, out + value * (x - own)];
                    let [ground, out] = products.fold([0.0; 2], add);
                    *r = (rhs[point] - ground * own - out) as f32;
                }
            }
        };
        match u {
            Some(u) => frame.sweep_afresh(u, &mut |row, x, r, _| take_row(row, x, r)),
            None => frame.take_afresh(&mut |row, x, r, _| take_row(row, x, r)),
        }
    }
}

impl Hierarchy for Skewed {
    fn begin(&mut self, rhs: Slab<f64>) {
        self.even.begin(rhs);
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        self.even.start_from(x, u);
        self.take(None);
    }

    fn import(&mut self, neighbour: usize, detail: &[f64]) {
        self.even.import(neighbour, detail);
    }

    fn relax(&mut self, u: &[f64]) -> f64 {
        self.take(Some(u))
    }

    fn disturbance(&self, from: &[f64], to: &[f64]) -> Option<f64> {
        self.even.disturbance(from, to)
    }

    fn discord(&self, u: &[f64]) -> f64 {
        self.even.discord(u)
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        self.even.export(neighbour)
    }

    fn share(&mut self) -> Vec<f64> {
        self.even.share()
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        self.even.values(u)
    }
}
