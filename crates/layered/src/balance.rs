//! Describes one cell of a window to the assembler, which makes its equation.

use freewheel_model::{
    Result, Stencil,
    groundwater::{self, Balance, Face, Flaw, Storage, Stress},
};

use crate::{Window, window::Cell};

impl Window<'_> {
    /// Makes the equation in `balance`, and returns its row. `point` is the cell's place among the stored rows.
    pub(crate) fn balance(&self, cell: Cell, point: usize, balance: &mut Balance) -> Result<Stencil> {
        let own = self.ground(cell);
        balance.begin(own);
        let stencil = balance.cross_layered(|axis, step| self.neighbour(cell, &own, axis, step));
        let made = self.meet_stresses(cell, &own, point, balance).and_then(|()| balance.end_layered(stencil));
        made.map_err(|flaw| self.refuse(cell, &flaw))
    }

    #[inline]
    pub(crate) fn ground(&self, cell @ [row, column, layer]: Cell) -> groundwater::Cell {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        let ([height, width], k) = (self.widths(cell), at(&fields.k));
        groundwater::Cell {
            top: if layer == 0 { at(&fields.top) } else { self.at(&fields.bottom, [row, column, layer - 1]) },
            bottom: at(&fields.bottom),
            area: height * width,
            k: [k, k, at(&fields.k_vertical)],
            is_convertible: at(&fields.convertible) > 0.0,
            fixed_head: Some(at(&fields.fixed_head)).filter(|head| !head.is_nan()),
        }
    }

    #[inline]
    fn neighbour(
        &self,
        cell: Cell,
        own: &groundwater::Cell,
        axis: usize,
        step: i32,
    ) -> Option<(Face, groundwater::Cell)> {
        let (lengths, mut place) = ([self.grid.rows, self.grid.columns, self.grid.layers], cell);
        place[axis] = cell[axis].checked_add_signed(step).filter(|&index| index < lengths[axis])?;
        let other = self.is_active(place).then(|| self.ground(place))?;
        let face = match [&self.fields.barrier_y, &self.fields.barrier_x].get(axis) {
            Some(barriers) => {
                // A barrier belongs to the first of its two cells.
                let barrier = self.at(barriers, cell.min(place));
                let wall = if barrier.is_nan() { 0.0 } else { 1.0 / barrier.abs() };
                Face::between_rectangles(axis, self.widths(cell), self.widths(place), wall)
            }
            None => Face::between_layers(step, own, &other),
        };
        Some((face, other))
    }

    fn meet_stresses(
        &self,
        cell: Cell,
        own: &groundwater::Cell,
        point: usize,
        balance: &mut Balance,
    ) -> Result<(), Flaw> {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        // The first variable of each kind of stress is NaN where there is none.
        let given = |field| Some(at(field)).filter(|value| !value.is_nan());
        let [row, column, layer] = cell;
        let is_surface = !(0..layer).any(|above| self.is_active([row, column, above]));
        if let Some(rate) = given(&fields.evapotranspiration_rate).filter(|_| is_surface) {
            let (surface, depth) = (at(&fields.evapotranspiration_surface), at(&fields.evapotranspiration_depth));
            balance.meet(Stress::Evapotranspiration { rate, surface, depth })?;
        }
        if let Some(stage) = given(&fields.river_stage) {
            let (conductance, bottom) = (at(&fields.river_conductance), at(&fields.river_bottom));
            balance.meet(Stress::River { stage, conductance, bottom })?;
        }
        if let Some(elevation) = given(&fields.drain_elevation) {
            balance.meet(Stress::Drain { elevation, conductance: at(&fields.drain_conductance) })?;
        }
        if let Some(head) = given(&fields.general_head) {
            balance.meet(Stress::GeneralHead { head, conductance: at(&fields.general_head_conductance) })?;
        }
        if let Some(duration) = self.duration {
            balance.meet(Stress::Storage(Storage {
                coefficient: at(&fields.specific_storage) * own.thickness(),
                specific_yield: own.is_convertible.then(|| at(&fields.specific_yield)),
                past_head: self.past_head(cell, point),
                duration,
            }))?;
        }
        // Recharge and wells come last, which is where an `Intake` puts another night's.
        if let Some(rate) = given(&fields.recharge).filter(|_| is_surface) {
            balance.meet(Stress::Recharge { rate })?;
        }
        self.wells.get(&cell).into_iter().flatten().try_for_each(|&rate| balance.meet(Stress::Well { rate }))
    }

    fn widths(&self, [row, column, _]: Cell) -> [f64; 2] {
        [self.aquifer.y.widths[row as usize], self.aquifer.x.widths[column as usize]]
    }
}
