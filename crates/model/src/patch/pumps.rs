//! A patch under a job's own withdrawals from its water tables. Those can fail, so they are terms, and no part of `b`.

use std::sync::Arc;

use freewheel_groundwater::{
    Exchange,
    terms::{Extent, Groundwater, Term},
};

use crate::{
    Patch, Pump, Result,
    error::invalid,
    kind::{Folding, Kind, Numbers, Terms},
};

impl Patch {
    /// Those that it is [under](Self::under), unless they are the ones that it was stored with.
    pub fn other_pumps(&self) -> Option<&Arc<[Pump]>> {
        Some(&self.terms.as_ref()?.forced.as_ref()?.1)
    }

    /// All that it has, in order of points. A matrix's terms do not say what each is for, so all count as wells.
    pub fn pumps(&self) -> Vec<Pump> {
        match (self.other_pumps(), &self.terms) {
            (Some(pumps), _) => pumps.to_vec(),
            (_, Some(Terms { numbers: Numbers::Tile(rows), .. })) => rows.pumps(),
            (_, Some(terms)) if terms.kind.name() == Groundwater.name() => {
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

    /// The same patch with these withdrawals, which come in order of points, or with none given those that it was stored with.
    pub fn under(self: &Arc<Self>, pumps: Option<&Arc<[Pump]>>) -> Result<Arc<Self>> {
        let misfit =
            || invalid!("a withdrawal is not from a water table of block {}; load the model again", self.block);
        let Some(terms) = self.terms.as_ref().filter(|_| self.other_pumps() != pumps) else {
            return (self.terms.is_some() || pumps.is_none_or(|it| it.is_empty()))
                .then(|| self.clone())
                .ok_or_else(misfit);
        };
        let stored = match terms.forced.clone() {
            Some((numbers, _)) => self.with_terms(Terms { kind: terms.kind, numbers, forced: None }).into(),
            None => self.clone(),
        };
        let Some(pumps) = pumps.filter(|pumps| ***pumps != *stored.pumps()) else { return Ok(stored) };
        let before = stored.terms.as_ref().expect("it has terms").numbers.clone();
        let numbers = match &before {
            _ if terms.kind.name() != Groundwater.name() => None,
            Numbers::Tile(rows) => rows.with_pumps(pumps).map(|rows| Numbers::Tile(rows.into())),
            _ => stored.terms_with(pumps),
        };
        let (numbers, forced) = (numbers.ok_or_else(misfit)?, Some((before, pumps.clone())));
        Ok(self.with_terms(Terms { kind: terms.kind, numbers, forced }).into())
    }

    /// The same patch, to be stored with these as its own.
    pub fn loaded_with(self: &Arc<Self>, pumps: &[Pump]) -> Result<Self> {
        let patch = Self::clone(&*self.under(Some(&pumps.into()))?);
        Ok(Self { terms: patch.terms.clone().map(|terms| Terms { forced: None, ..terms }), ..patch })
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
