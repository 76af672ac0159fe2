//! One cell's equation: what flows through its faces and its boundaries balances what its wells and recharge bring.
//!
//! Everything but the faces between two confined cells is first written as a [`Term`]. If all of a cell's terms turn out
//! to be linear they are folded into its row, so that a confined model is a plain linear system.

use freewheel_model::{
    Result, Stencil,
    kind::{
        Row,
        groundwater::{Beyond, Extent, Term},
    },
};

use crate::{Exchange, Window, window::Cell};

const OWN: usize = 3;
const ALWAYS: f64 = f64::NEG_INFINITY;

#[derive(Default)]
pub(crate) struct Balance {
    /// With every cell wet through, and every boundary switched on.
    pub stencil: Stencil,
    /// Flows that depend on heads. Those to other free cells are no exchange.
    pub terms: Vec<(Option<Exchange>, Term)>,
    /// Flows that do not.
    pub sources: Vec<(Exchange, f64)>,
    /// The head of a cell that is fixed or inactive.
    pub given: f64,
    extent: Option<Extent>,
}

impl Balance {
    /// Appends the row's terms, unless it is linear, and returns its right-hand side.
    pub fn store(&self, numbers: &mut Vec<f64>) -> f64 {
        let sources = self.given + self.sources.iter().map(|(_, rate)| rate).sum::<f64>();
        let folded = |(_, term): &(_, Term)| match *term {
            Term::Boundary { conductance, stage, floor: ALWAYS, .. } => Some(conductance * stage),
            _ => None,
        };
        let Some(inflow) = self.terms.iter().map(folded).sum::<Option<f64>>() else {
            let extent = self.extent.map(Term::Cell);
            extent.into_iter().chain(self.terms.iter().map(|&(_, term)| term)).for_each(|term| term.write(numbers));
            return sources;
        };
        sources + inflow
    }

    /// What the cell loses at this head by a term that leads to no other free cell.
    pub fn loss(&self, term: Term, head: f64) -> f64 {
        let mut terms = Vec::new();
        self.extent.into_iter().for_each(|extent| Term::Cell(extent).write(&mut terms));
        term.flow(Row { entries: &[1.0], own: 0, terms: &terms }, &[head]).out.value()
    }

    fn meet(&mut self, exchange: Exchange, conductance: f64, stage: f64, floor: f64) {
        self.stencil[OWN] += conductance;
        self.terms.push((Some(exchange), Term::Boundary { conductance, stage, floor, label: exchange as u8 as f64 }));
    }
}

impl Window<'_> {
    /// Overwrites `balance`, which only saves allocating one.
    pub(crate) fn balance(&self, cell: Cell, point: usize, balance: &mut Balance) -> Result<()> {
        balance.terms.clear();
        balance.sources.clear();
        (balance.stencil, balance.given, balance.extent) = ([0.0; 7], 0.0, None);
        let fixed_head = if self.is_active(cell) { self.at(&self.fields.fixed_head, cell) } else { 0.0 };
        if !fixed_head.is_nan() {
            (balance.stencil[OWN], balance.given) = (1.0, fixed_head);
            return Ok(());
        }
        self.cross_faces(cell, balance);
        self.meet_boundaries(cell, balance)?;
        self.duration.map_or(Ok(()), |duration| self.store_water(cell, point, duration, balance))?;
        if balance.stencil[OWN] == 0.0 {
            balance.stencil[OWN] = 1.0;
            if balance.sources.iter().any(|&(_, rate)| rate != 0.0) {
                return Err(self.refuse(cell, "gets or loses water, but is joined to nothing; make it inactive"));
            }
            balance.terms.clear();
        }
        Ok(())
    }

    fn cross_faces(&self, cell: Cell, balance: &mut Balance) {
        let (fields, lengths) = (&self.fields, [self.grid.rows, self.grid.columns, self.grid.layers]);
        for slot in (0..7).filter(|&slot| slot != OWN) {
            // A stencil runs north, west, above, itself, below, east, south.
            let (axis, mut other) = (slot.min(6 - slot), cell);
            other[axis] = if slot < OWN { cell[axis].wrapping_sub(1) } else { cell[axis] + 1 };
            if other[axis] >= lengths[axis] || !self.is_active(other) {
                continue;
            }
            let (near, far, wall) =
                (self.resistance(cell, axis), self.resistance(other, axis), self.wall(cell.min(other), axis));
            let [height, other_height] = [cell, other].map(|cell| if axis == 2 { 1.0 } else { self.thickness(cell) });
            let conductance = 1.0 / (near / height + far / other_height + 2.0 * wall / (height + other_height));
            if conductance == 0.0 {
                continue;
            }
            let fixed_head = Some(self.at(&fields.fixed_head, other)).filter(|head| !head.is_nan());
            let is_linear = axis == 2 || !(self.is_convertible(cell) || self.is_convertible(other));
            if let (Some(head), true) = (fixed_head, is_linear) {
                balance.meet(Exchange::FixedHeads, conductance, head, ALWAYS);
                continue;
            } else if !is_linear {
                let entry = (0..slot).filter(|&before| before == OWN || balance.stencil[before] != 0.0).count();
                let (beyond, extent) = (fixed_head.map_or(Beyond::Entry(entry), Beyond::Fixed), self.extent(other));
                let exchange = fixed_head.map(|_| Exchange::FixedHeads);
                balance.terms.push((exchange, Term::Face { beyond, extent, near, far, wall }));
                balance.extent = Some(self.extent(cell));
            }
            balance.stencil[OWN] += conductance;
            balance.stencil[slot] = if fixed_head.is_some() { 0.0 } else { -conductance };
        }
    }

    fn meet_boundaries(&self, cell @ [row, column, layer]: Cell, balance: &mut Balance) -> Result<()> {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        let recharge = at(&fields.recharge) * self.area(cell);
        if !recharge.is_nan() && !(0..layer).any(|above| self.is_active([row, column, above])) {
            balance.sources.push((Exchange::Recharge, recharge));
        }
        for &rate in self.wells.get(&cell).into_iter().flatten() {
            if rate < 0.0 && rate.is_finite() && self.is_convertible(cell) {
                balance.terms.push((Some(Exchange::Wells), Term::Well { rate: -rate }));
                balance.extent = Some(self.extent(cell));
            } else {
                balance.sources.push((Exchange::Wells, rate));
            }
        }
        let mut wrong = balance.sources.iter().find(|(_, rate)| !rate.is_finite()).map(|&(exchange, _)| exchange);
        for (exchange, stage, conductance, floor) in [
            (Exchange::Rivers, at(&fields.river_stage), at(&fields.river_conductance), at(&fields.river_bottom)),
            (Exchange::Drains, at(&fields.drain_elevation), at(&fields.drain_conductance), at(&fields.drain_elevation)),
            (Exchange::GeneralHeads, at(&fields.general_head), at(&fields.general_head_conductance), ALWAYS),
        ] {
            if (stage + conductance).is_finite() && conductance >= 0.0 && floor <= stage {
                balance.meet(exchange, conductance, stage, floor);
            } else if !stage.is_nan() {
                wrong = Some(exchange);
            }
        }
        let advice = "each value must be finite, no conductance negative, and no river's bottom above its stage";
        wrong.map_or(Ok(()), |kind| Err(self.refuse(cell, &format!("has wrong values for its {kind}: {advice}"))))
    }

    fn store_water(&self, cell: Cell, point: usize, duration: f64, balance: &mut Balance) -> Result<()> {
        let (rate, past_head) = (self.area(cell) / duration, self.past_head(cell, point));
        let elastic = rate * self.at(&self.fields.specific_storage, cell) * self.thickness(cell);
        let pores = if self.is_convertible(cell) { rate * self.at(&self.fields.specific_yield, cell) } else { 0.0 };
        if !past_head.is_finite() {
            return Err(self.refuse(cell, "must have an initial_head"));
        } else if !(elastic >= 0.0 && pores >= 0.0 && (elastic + pores).is_finite()) {
            return Err(
                self.refuse(cell, "must have a specific_storage and, if convertible, a specific_yield of 0 or more")
            );
        } else if !self.is_convertible(cell) {
            balance.meet(Exchange::Storage, elastic, past_head, ALWAYS);
            return Ok(());
        }
        let store = |past| Term::Store { extent: self.extent(cell), elastic, pores, past };
        balance.terms.push((Some(Exchange::Storage), store(balance.loss(store(0.0), past_head))));
        balance.stencil[OWN] += elastic + pores;
        Ok(())
    }

    /// The resistance from a cell's centre to a face across an axis. Sideways it is for each unit of the cell's wet thickness.
    fn resistance(&self, cell: Cell, axis: usize) -> f64 {
        let (widths, k) = (self.widths(cell), self.at(&self.fields.k, cell));
        match axis {
            2 => self.thickness(cell) / (2.0 * self.at(&self.fields.k_vertical, cell) * self.area(cell)),
            _ => widths[axis] / (2.0 * k * widths[1 - axis]),
        }
    }

    /// The resistance of any barrier between a cell and the next along an axis, for each unit of its height.
    fn wall(&self, cell: Cell, axis: usize) -> f64 {
        let barrier = [&self.fields.barrier_y, &self.fields.barrier_x].get(axis).map(|field| self.at(field, cell));
        barrier.filter(|it| !it.is_nan()).map_or(0.0, |barrier| 1.0 / (barrier.abs() * self.widths(cell)[1 - axis]))
    }

    fn widths(&self, [row, column, _]: Cell) -> [f64; 2] {
        [self.aquifer.y.widths[row as usize], self.aquifer.x.widths[column as usize]]
    }

    fn area(&self, cell: Cell) -> f64 {
        self.widths(cell).iter().product()
    }

    fn extent(&self, cell: Cell) -> Extent {
        let bottom = if self.is_convertible(cell) { self.at(&self.fields.bottom, cell) } else { f64::NEG_INFINITY };
        Extent { bottom, thickness: self.thickness(cell) }
    }
}
