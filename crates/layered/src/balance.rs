//! Describes one cell of a window to the assembler, which makes its equation.

use std::convert::Infallible;

use freewheel_model::{
    Result, Stencil,
    groundwater::{self, Balance, Face, Flaw, Storage, Stress},
};

use crate::{Window, window::Cell};

impl Window<'_> {
    /// Makes the equation in `balance`, and returns its row.
    #[inline]
    pub(crate) fn balance(&self, cell: Cell, balance: &mut Balance) -> Result<Stencil> {
        let own = self.ground.at(cell).expect("only active cells have rows");
        balance.begin(own);
        let stencil = balance.cross_layered(
            #[inline(always)]
            |axis, step| self.neighbour(cell, &own, axis, step),
        );
        if balance.may_need_support() {
            self.tell_of_outlets_above(cell, balance);
        }
        let made = self.meet_stresses(cell, &own, balance).and_then(|()| balance.end_layered(stencil));
        if balance.is_isolated() {
            balance.hold_if_isolated(self.initial_head(cell).unwrap_or(0.0));
        }
        made.map_err(|flaw| self.refuse(cell, &flaw))
    }

    #[inline(always)]
    fn neighbour(
        &self,
        cell: Cell,
        own: &groundwater::Cell,
        axis: usize,
        step: i32,
    ) -> Option<(Face, groundwater::Cell)> {
        let (lengths, mut place) = ([self.grid.rows, self.grid.columns, self.grid.layers], cell);
        let next = |index: u32| index.checked_add_signed(step).filter(|&index| index < lengths[axis]);
        place[axis] = next(cell[axis])?;
        while axis == 2 && self.ground.is_passed_through(place) {
            place[axis] = next(place[axis])?;
        }
        let other = self.ground.at(place)?;
        let face = match [&self.fields.barrier_y, &self.fields.barrier_x].get(axis) {
            Some(barriers) => {
                // A barrier belongs to the first of its two cells.
                let barrier = self.at(barriers, if step < 0 { place } else { cell });
                let wall = if barrier.is_nan() { 0.0 } else { 1.0 / barrier.abs() };
                Face::between_rectangles(axis, self.ground.widths(cell), self.ground.widths(place), wall)
            }
            None => Face::between_layers(step, own, &other),
        };
        Some((face, other))
    }

    fn tell_of_outlets_above(&self, [row, column, layer]: Cell, balance: &mut Balance) {
        let above = (0..layer).rev().map(|layer| [row, column, layer]).filter(|&it| !self.ground.is_passed_through(it));
        for (cell, ground) in above.map_while(|cell| Some((cell, self.ground.at(cell)?))) {
            balance.keep_support_under(ground.fixed_head.unwrap_or(f64::INFINITY));
            let Ok(()) = self.try_each_boundary::<Infallible>(cell, self.is_surface(cell), |stress| {
                balance.keep_support_under(stress.draws_down_to());
                Ok(())
            });
        }
    }

    #[inline(always)]
    fn is_surface(&self, [row, column, layer]: Cell) -> bool {
        !(0..layer).rev().any(|above| self.is_active([row, column, above]))
    }

    #[inline(always)]
    fn try_each_boundary<E>(
        &self,
        cell: Cell,
        is_surface: bool,
        mut meet: impl FnMut(Stress) -> Result<(), E>,
    ) -> Result<(), E> {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        // The first variable of each kind of stress is NaN where there is none.
        let given = |field| Some(at(field)).filter(|value| !value.is_nan());
        if let Some(rate) = given(&fields.evapotranspiration_rate).filter(|_| is_surface) {
            let (surface, depth) = (at(&fields.evapotranspiration_surface), at(&fields.evapotranspiration_depth));
            meet(Stress::Evapotranspiration { rate, surface, depth })?;
        }
        if let Some(stage) = given(&fields.river_stage) {
            let (conductance, bottom) = (at(&fields.river_conductance), at(&fields.river_bottom));
            meet(Stress::River { stage, conductance, bottom })?;
        }
        if let Some(elevation) = given(&fields.drain_elevation) {
            meet(Stress::Drain { elevation, conductance: at(&fields.drain_conductance) })?;
        }
        if let Some(head) = given(&fields.general_head) {
            meet(Stress::GeneralHead { head, conductance: at(&fields.general_head_conductance) })?;
        }
        Ok(())
    }

    #[inline]
    fn meet_stresses(&self, cell: Cell, own: &groundwater::Cell, balance: &mut Balance) -> Result<(), Flaw> {
        let (fields, at, is_surface) = (&self.fields, |field| self.at(field, cell), self.is_surface(cell));
        self.try_each_boundary(cell, is_surface, |stress| balance.meet(stress))?;
        if let Some(duration) = self.duration {
            balance.meet(Stress::Storage(Storage {
                coefficient: at(&fields.specific_storage) * own.thickness(),
                specific_yield: own.is_convertible.then(|| at(&fields.specific_yield)),
                past_head: at(&fields.initial_head),
                duration,
            }))?;
        }
        // Recharge and wells come last, which is where an `Intake` puts another night's.
        if let Some(rate) = Some(at(&fields.recharge)).filter(|rate| is_surface && !rate.is_nan()) {
            balance.meet(Stress::Recharge { rate })?;
        }
        self.wells.get(&cell).into_iter().flatten().try_for_each(|&rate| balance.meet(Stress::Well { rate }))
    }
}
