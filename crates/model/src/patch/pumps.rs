//! A patch under a job's own withdrawals from its water tables. Those can fail, so they are terms, and no part of `b`.

use std::{ops::Deref, sync::Arc};

use bytes::Bytes;
use freewheel_groundwater::{
    Exchange,
    terms::{Extent, Groundwater, Term},
};

use crate::{
    Patch, Pump, Result, StoredRhs,
    error::invalid,
    kind::{Folding, Kind, Numbers, Terms},
};

/// A block's rows as one job has them. Whatever tells of a result takes these, and so cannot be given the model's own.
#[derive(Clone)]
pub struct JobRows(Arc<Patch>);

impl JobRows {
    /// From the model's stored `rows` and the job's stored right-hand side, which is returned too.
    pub fn open(rows: Bytes, rhs: Bytes) -> Result<(Self, StoredRhs)> {
        Self::of(&Arc::new(Patch::decode(rows)?), rhs)
    }

    /// The same, of rows that are open already.
    pub fn of(patch: &Arc<Patch>, rhs: Bytes) -> Result<(Self, StoredRhs)> {
        let rhs = StoredRhs::decode(rhs, patch.stored_rows());
        let rhs = rhs.ok_or_else(|| invalid!("a vector does not fit the rows of block {}", patch.block))?;
        Ok((Self(patch.under(&rhs)?), rhs))
    }
}

impl Deref for JobRows {
    type Target = Patch;

    fn deref(&self) -> &Patch {
        &self.0
    }
}

impl Patch {
    /// Where the cell of a stored row lies, if the patch is stored as a tile and the cell is convertible.
    pub(crate) fn extent_in_tile(&self, point: u32) -> Option<Extent> {
        let rows = self.tile_rows()?;
        let (layer, column) = rows.points.locate(point);
        Some(rows.tile.table(layer)?.extent(column)).filter(|extent| extent.bottom.is_finite())
    }

    /// All that it has, in order of points. A matrix's terms do not say what each is for, so all count as wells.
    pub fn pumps(&self) -> Vec<Pump> {
        match &self.terms {
            Some(Terms { numbers: Numbers::Tile(rows), .. }) => rows.pumps(),
            Some(terms) if terms.kind.name() == Groundwater.name() => {
                let (mut equations, mut pumps) = (self.equations(), Vec::new());
                for point in (0..self.stored_rows()).filter(|&point| terms.are_in(point)) {
                    for term in equations.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row)) {
                        pumps.extend(if let Term::Well { rate } = term {
                            Some((point as u32, Exchange::Wells, rate))
                        } else {
                            None
                        });
                    }
                }
                pumps
            }
            _ => Vec::new(),
        }
    }

    /// A stored patch as the job with this forcing has it: with that job's boundaries, properties, islands and withdrawals.
    pub fn under(self: &Arc<Self>, forcing: &StoredRhs) -> Result<Arc<Self>> {
        let varied = forcing.variation.as_ref().map(|it| self.varied(it)).transpose()?;
        let varied = varied.map_or_else(|| self.clone(), Arc::new);
        match forcing.pumps.as_deref().filter(|pumps| **pumps != *varied.pumps()) {
            Some(pumps) => varied.loaded_with(pumps).map(Arc::new),
            None => Ok(varied),
        }
    }

    /// The same patch with these withdrawals, which come in order of points.
    pub fn loaded_with(&self, pumps: &[Pump]) -> Result<Self> {
        let misfit =
            || invalid!("a withdrawal is not from a water table of block {}; load the model again", self.block);
        let Some(Terms { kind, numbers }) = &self.terms else {
            return pumps.is_empty().then(|| self.clone()).ok_or_else(misfit);
        };
        let numbers = match numbers {
            _ if kind.name() != Groundwater.name() => None,
            Numbers::Tile(rows) => rows.with_pumps(pumps).map(|rows| Numbers::Tile(rows.into())),
            _ => self.terms_with(pumps),
        };
        Ok(self.with_terms(Terms { kind: *kind, numbers: numbers.ok_or_else(misfit)? }))
    }

    /// A tile's entries do not depend on its withdrawals, but are read together with its terms.
    fn with_terms(&self, terms: Terms) -> Self {
        let entries = match (self.stored_tile(), &terms.numbers) {
            (Some(_), Numbers::Tile(rows)) => crate::Entries::Tile(rows.clone()),
            _ => self.entries.clone(),
        };
        Self { entries, terms: Some(terms), ..self.clone() }
    }

    fn terms_with(&self, pumps: &[Pump]) -> Option<Numbers> {
        let (mut equations, mut terms) = (self.equations(), Folding::new(&Groundwater, self.stored_rows()));
        let mut pumps = pumps.iter().peekable();
        for point in 0..self.stored_rows() {
            let row = equations.at(point).nonlinear.map(|(_, row)| row);
            terms.push(|numbers| {
                let others = row.into_iter().flat_map(|row| Term::all(row).zip(row.terms.chunks(Term::WIDTH)));
                others.filter(|(term, _)| !matches!(term, Term::Well { .. })).for_each(|(_, it)| numbers.extend(it));
                while let Some(&(.., rate)) = pumps.next_if(|pump| pump.0 as usize == point) {
                    Extent::of(row?).filter(|_| Term::Well { rate }.is_physical())?;
                    Term::Well { rate }.write(numbers);
                }
                Some(())
            })?;
        }
        pumps.next().is_none().then(|| terms.finish().numbers)
    }
}
