//! Reading a patch's sparse rows as the cells of a frame.
//!
//! A frame takes conductances, so the signs of MODFLOW's negative definite matrices are turned here. A row with nothing
//! but a diagonal, such as a fixed head's, is left out of the frame and solved here.

use std::sync::Arc;

use freewheel_model::{Cursor, Grid, Patch};
use freewheel_numerics::grid::{Cell, Frame, Plan, Shape};

const NONE: u32 = u32::MAX;
/// A row's sum may be negative by this part of its diagonal, and be taken for a rounded zero.
const ROUNDING: f64 = 1e-12;
/// A cell that water only passes through is tied to the one above it by this many times the conductance of the passage.
const TIED: f64 = 16.0;

pub(super) struct Cells {
    pub patch: Arc<Patch>,
    pub grid: Grid,
    /// The frame's slot for each stored row, if it has one.
    slots: Vec<u32>,
    /// That of the diagonals.
    pub sign: f64,
}

/// What only set-up needs: the row in each of the frame's slots.
pub(super) struct Reader<'a> {
    cells: &'a Cells,
    cursor: Cursor<'a>,
    rows: Vec<u32>,
    width: usize,
    /// Whether all that was read had positive conductances.
    pub is_network: bool,
}

impl Cells {
    /// Also returns the frame's columns, and how many layers they need.
    pub fn new(patch: Arc<Patch>, grid: Grid, shape: &Shape) -> (Self, Plan, usize) {
        // Each row's place in the shape's order, and its layer, to begin with.
        let (mut slots, mut has_cells, mut layers) =
            (Vec::with_capacity(patch.stored_rows()), vec![false; shape.area()], 1);
        let (mut column, mut index, mut sign) = (0..0, None, 0.0);
        let mut rows = patch.cursor();
        for (point, &id) in patch.cells()[..patch.stored_rows()].iter().enumerate() {
            if !column.contains(&id) {
                let (row, across, layer) = grid.cell(id);
                column = id - u64::from(layer)..id - u64::from(layer) + u64::from(grid.layers);
                index = shape.index([row, across]);
            }
            let Some(index) = index.filter(|_| rows.row(point).0.len() > 1 || has_terms(&patch, point)) else {
                slots.push(NONE);
                continue;
            };
            if sign == 0.0 {
                sign = patch.diagonal(point).signum();
            }
            let layer = (id - column.start) as usize;
            (has_cells[index], layers) = (true, layers.max(layer + 1));
            slots.push((index * Frame::MOST_LAYERS + layer) as u32);
        }
        let plan = Plan::new(shape, |place| shape.index(place).is_some_and(|index| has_cells[index]));
        let (mut first_slots, width) = (vec![0; shape.area()], Frame::width(layers) as u32);
        for (number, &place) in (0..).zip(&plan.places) {
            first_slots[shape.index(place).expect("the plan is of the shape")] = number * width;
        }
        for slot in slots.iter_mut().filter(|slot| **slot != NONE) {
            *slot = first_slots[*slot as usize / Frame::MOST_LAYERS] + *slot % Frame::MOST_LAYERS as u32;
        }
        (Self { patch, grid, slots, sign }, plan, layers)
    }

    pub fn reader(&self, plan: &Plan, layers: usize) -> Reader<'_> {
        let width = Frame::width(layers);
        let mut rows = vec![NONE; plan.places.len() * width];
        self.placed().for_each(|(point, slot)| rows[slot] = point as u32);
        Reader { cells: self, cursor: self.patch.cursor(), rows, width, is_network: true }
    }

    /// The rows that are in the frame, and their slots.
    pub fn placed(&self) -> impl Iterator<Item = (usize, usize)> {
        self.slots.iter().enumerate().filter(|&(_, &slot)| slot != NONE).map(|(point, &slot)| (point, slot as usize))
    }

    pub fn slot_of(&self, point: u32) -> Option<u32> {
        self.slots.get(point as usize).copied().filter(|&slot| slot != NONE)
    }

    /// The own rows' slots. A row that has none gets one that is past the end.
    pub fn own_slots(&self) -> impl Iterator<Item = usize> {
        self.slots[..self.patch.own_rows()].iter().map(|&slot| slot as usize)
    }

    /// Copies a value for each stored row into the slots.
    pub fn place(&self, values: &[f64], slots: &mut [f64]) {
        self.placed().for_each(|(point, slot)| slots[slot] = values[point]);
    }

    /// The residual of zero.
    pub fn place_rhs(&self, b: &[f64], r: &mut [f32]) {
        self.placed().for_each(|(point, slot)| r[slot] = (self.sign * b[point]) as f32);
    }

    /// `r = b − A x` in double precision, for vectors in the frame's slots. A ring's rows reach beyond those.
    pub fn residual(&self, b: &[f64], x: &[f64], r: &mut [f32]) {
        let value = |j: u32| self.slots.get(j as usize).and_then(|&slot| x.get(slot as usize)).copied().unwrap_or(0.0);
        let mut rows = self.patch.cursor();
        for (point, (&b, &slot)) in b.iter().zip(&self.slots).enumerate() {
            if let Some(r) = r.get_mut(slot as usize) {
                let (columns, entries) = rows.row(point);
                *r = (self.sign * columns.iter().zip(entries).fold(b, |r, (&j, entry)| r - entry * value(j))) as f32;
            }
        }
    }

    /// Sets the own rows that are not in the frame.
    pub fn solve_uncoupled(&self, b: &[f64], own: &mut [f64]) {
        for (point, x) in own.iter_mut().enumerate().filter(|&(point, _)| self.slots[point] == NONE) {
            *x = b[point] / self.patch.diagonal(point);
        }
    }
}

impl Reader<'_> {
    pub fn row_of(&self, slot: u32) -> usize {
        self.rows[slot as usize] as usize
    }

    /// Sets the cells of one of the plan's columns.
    pub fn read(&mut self, column: usize, cells: &mut [Cell]) {
        let Cells { patch, grid, sign, .. } = self.cells;
        let (ids, layers) = (&**patch.cells(), i64::from(grid.layers));
        for (layer, &point) in self.rows[column * self.width..][..self.width].iter().enumerate() {
            if point == NONE {
                continue;
            }
            let (columns, entries) = self.cursor.row(point as usize);
            let (id, mut sum, mut sideways, mut least) = (ids[point as usize], 0.0, 0.0, 0.0_f64);
            let (mut diagonal, mut below, mut east, mut south, mut drop) = (0.0, 0.0, 0.0, 0.0, 1);
            for (&j, &entry) in columns.iter().zip(entries) {
                let (step, conductance) = (ids[j as usize].wrapping_sub(id) as i64, -sign * entry);
                sum -= conductance;
                if step == 0 {
                    diagonal = -conductance;
                    continue;
                }
                least = least.min(conductance);
                match step {
                    _ if step > layers => (south, sideways) = (conductance, sideways + conductance),
                    _ if step == layers => (east, sideways) = (conductance, sideways + conductance),
                    1.. => (below, drop) = (conductance, step as usize),
                    _ if step <= -layers => sideways += conductance,
                    _ => {}
                }
            }
            // The coarse points must not depend on which switches are on.
            sum = if has_terms(patch, point as usize) { 0.0 } else { sum };
            self.is_network &= least >= 0.0 && sum >= -ROUNDING * diagonal;
            let [ground, below_32, east, south, sideways] =
                [sum.max(0.0), below, east, south, sideways].map(|it| it as f32);
            cells[layer] = Cell { ground, below: below_32, east, south, sideways, is_unknown: true };
            if drop > 1 {
                cells[layer..].iter_mut().zip(passage(below, drop)).for_each(|(cell, below)| cell.below = below);
            }
        }
    }
}

fn has_terms(patch: &Patch, point: usize) -> bool {
    patch.terms.as_ref().is_some_and(|terms| !terms.of(point).is_empty())
}

/// The conductances, one after the other, that make up one to a cell so many layers further down.
pub(super) fn passage(conductance: f64, layers: usize) -> impl Iterator<Item = f32> {
    let (tie, last) = ((layers - 1) as f64 * TIED, if layers > 1 { 1.0 / (1.0 - 1.0 / TIED) } else { 1.0 });
    std::iter::repeat_n(tie, layers - 1).chain([last]).map(move |factor| (factor * conductance) as f32)
}
