//! A drained island *at rest* needs no solving: its level is its answer, but for dry cells that a support holds above it.
//!
//! A grid's methods may carry it anywhere, and the job would start again by one that solves fewer aquifers. But no water passes between
//! it and other cells, so a block may show it at its level whatever the method has made of it. It does so until it finds, or hears
//! from a neighbour, that the island is *stirred*: its level does not solve some row, or the guess has it elsewhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use freewheel_model::{BlockId, DrainedPart, Equation, Patch};

use super::{drained_level, labels, supported};
use crate::{Payload, Readiness, Start, Step, Unit, Update, channels::STIRRED};

pub(crate) struct Resting {
    patch: Arc<Patch>,
    inner: Box<dyn Unit>,
    /// Until the own rows have been looked at.
    start: Option<Start>,
    stirred: BTreeSet<u32>,
    /// For each neighbour, the islands that lead into it and of which it has not been told.
    untold: BTreeMap<BlockId, BTreeSet<u32>>,
}

impl Resting {
    pub fn wrap(patch: Arc<Patch>, inner: Box<dyn Unit>) -> Box<dyn Unit> {
        if patch.remedy.as_ref().is_none_or(|remedy| remedy.drained.is_empty()) {
            return inner;
        }
        Box::new(Self { patch, inner, start: None, stirred: BTreeSet::new(), untold: BTreeMap::new() })
    }

    fn survey(&mut self) {
        let Some(Start { rhs, guess, .. }) = self.start.take() else { return };
        let patch = &self.patch;
        let owners = patch.neighbours.iter().flat_map(|it| it.imports[0].iter().map(|&at| (at, it.block)));
        let (owners, mut rows) = (BTreeMap::from_iter(owners), patch.cursor());
        for (point, &island) in labels(patch).iter().enumerate() {
            let Some(level) = drained_level(patch, island) else { continue };
            let beyond = rows.row(point).0.iter().filter(|&&column| column as usize >= patch.own_rows());
            for &block in beyond.filter_map(|column| owners.get(column)) {
                self.untold.entry(block).or_default().insert(island);
            }
            let is_at_rest = || {
                // A guess need not know of the supports.
                let heads = [level, supported(patch, point, level)];
                guess.as_ref().is_none_or(|it| heads.iter().any(|head| (it[point] - head).abs() <= DrainedPart::NEAR))
                    && rhs.as_ref().is_some_and(|rhs| rhs[point] == 0.0)
                    && loses_nothing(patch, point, level)
            };
            if !self.stirred.contains(&island) && !is_at_rest() {
                self.stirred.insert(island);
            }
        }
    }

    fn has_news(&self) -> bool {
        self.start.is_some() || self.untold.values().any(|islands| !islands.is_disjoint(&self.stirred))
    }
}

/// With the whole island at that level.
fn loses_nothing(patch: &Patch, point: usize, level: f64) -> bool {
    let head = |point| if point < patch.stored_rows() { supported(patch, point, level) } else { level };
    let mut equations = patch.equations();
    let Equation { columns, nonlinear, .. } = equations.at(point);
    let heads = Vec::from_iter(columns.iter().map(|&column| head(column as usize)));
    // A linear row of an island has no boundary, and so loses only to other cells.
    nonlinear.map_or_else(|| heads.iter().all(|&it| it == heads[0]), |(kind, row)| kind.is_at_rest(row, &heads))
}

impl Unit for Resting {
    fn begin(&mut self, start: Start) {
        (self.start, self.stirred, self.untold) = (Some(start.clone()), BTreeSet::new(), BTreeMap::new());
        self.inner.begin(start);
    }

    fn announce(&self, guess: Option<&[f64]>, publish: &mut Vec<Update>) {
        self.inner.announce(guess, publish);
    }

    fn receive(&mut self, update: Update) {
        match update.payload {
            Payload::Bytes(message) if update.channel == STIRRED => {
                self.stirred.extend(postcard::from_bytes::<Vec<u32>>(&message).unwrap_or_default());
            }
            _ => self.inner.receive(update),
        }
    }

    fn readiness(&self) -> Readiness {
        if self.has_news() { Readiness::Urgent } else { self.inner.readiness() }
    }

    fn disturbance(&mut self) -> Option<f64> {
        self.inner.disturbance()
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        self.survey();
        for (&block, islands) in self.untold.iter_mut().filter(|(_, islands)| !islands.is_disjoint(&self.stirred)) {
            islands.retain(|island| !self.stirred.contains(island));
            publish.push(Update { peer: block.into(), channel: STIRRED, payload: Payload::encode(&self.stirred) });
        }
        if self.inner.readiness() == Readiness::Blocked { Step::Preparing } else { self.inner.step(publish) }
    }

    fn seek_accord(&mut self, occasion: u64) -> bool {
        self.inner.seek_accord(occasion)
    }

    fn values(&mut self) -> Vec<f64> {
        self.survey();
        let mut values = self.inner.values();
        for (point, (value, island)) in values.iter_mut().zip(labels(&self.patch)).enumerate() {
            if let Some(level) = drained_level(&self.patch, *island).filter(|_| !self.stirred.contains(island)) {
                *value = supported(&self.patch, point, level);
            }
        }
        values
    }
}
