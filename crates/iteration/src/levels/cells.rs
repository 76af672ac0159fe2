//! A block's cells as a survey reads them.

use freewheel_model::{
    Equation, EquationCursor, Patch, Slab,
    kind::groundwater::{Extent, Term},
};

use super::{
    NEAR, Survey,
    laws::{self, Law, Link},
};

pub(super) struct Cells {
    pub survey: Survey,
    pub rhs: Slab<f64>,
    /// Of every point.
    pub heads: Vec<f64>,
}

pub(super) struct Reader<'a> {
    cells: &'a Cells,
    patch: &'a Patch,
    rows: EquationCursor<'a>,
    links: Vec<Link>,
}

#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    pub head: f64,
    pub rhs: f64,
    pub equation: Equation<'a>,
    pub links: &'a [Link],
    /// Of all its faces and boundaries, were they wet and switched on.
    pub conductance: f64,
    point: usize,
    cells: &'a Cells,
    patch: &'a Patch,
}

impl Cells {
    pub fn reader<'a>(&'a self, patch: &'a Patch) -> Reader<'a> {
        Reader { cells: self, patch, rows: patch.equations(), links: Vec::new() }
    }

    /// The two moves of a [response](Law::response).
    pub fn moves(&self, is_upwards: bool) -> [f64; 2] {
        [NEAR, self.survey.scales.reach].map(|it| if is_upwards { it } else { -it } * self.survey.scales.metre)
    }

    pub fn initial_head(&self, patch: &Patch, point: usize) -> Option<f64> {
        match &self.survey.past {
            Some(past) => Some(past[point]),
            None => patch.remedy.as_ref()?.initial_head(point),
        }
    }
}

impl Reader<'_> {
    pub fn at(&mut self, point: usize) -> Cell<'_> {
        let (cells, patch, equation) = (self.cells, self.patch, self.rows.at(point));
        laws::read(point, equation, &cells.heads, &mut self.links);
        let own = equation.columns.iter().position(|&column| column as usize == point);
        let (head, rhs, conductance) =
            (cells.heads[point], cells.rhs[point], own.map_or(0.0, |it| equation.entries[it].abs()));
        Cell { head, rhs, equation, links: &self.links, conductance, point, cells, patch }
    }
}

impl Cell<'_> {
    /// What its wells and its evapotranspiration ask.
    pub fn pumping(&self) -> f64 {
        let rates = self.links.iter().map(|it| if let Law::Ramp { rate, .. } = it.law { rate } else { 0.0 });
        rates.sum::<f64>() - self.rhs.min(0.0)
    }

    /// Under `PERCHED`, a confined cell pumps the one beneath it: it lifts water at any head.
    pub fn is_pumped(&self) -> bool {
        self.pumping() > 0.0
            || self.links.iter().any(|it| matches!(it.law, Law::Fall { is_upper: false, below: Some(_), .. }))
    }

    /// Where it would stand if it were pumped, and free to.
    pub fn wanted(&self) -> f64 {
        let full = || self.equation.nonlinear.map_or(0.0, |(kind, row)| kind.start(row));
        // An island that was stored without its initial heads has been put at its level by its pin.
        let otherwise = || if is_on_an_island(self.patch, self.point) { self.head } else { full() };
        self.cells.initial_head(self.patch, self.point).unwrap_or_else(otherwise)
    }

    /// The most that its head may be, unless the equations or some pumped cell want more.
    pub fn ceiling(&self) -> f64 {
        let initial = self.cells.initial_head(self.patch, self.point);
        initial.unwrap_or(if self.is_pumped() { self.wanted() } else { f64::INFINITY }).max(bottom(self.equation))
    }
}

pub(super) fn terms(equation: Equation<'_>) -> impl Iterator<Item = Term> {
    equation.nonlinear.into_iter().flat_map(|(_, row)| Term::all(row))
}

pub(super) fn bottom(equation: Equation) -> f64 {
    equation.nonlinear.and_then(|(_, row)| Extent::of(row)).map_or(f64::NEG_INFINITY, |own| own.bottom)
}

pub(super) fn is_on_an_island(patch: &Patch, point: usize) -> bool {
    patch.remedy.as_ref().is_some_and(|remedy| remedy.islands.get(point).is_some_and(|&island| island > 0))
}
