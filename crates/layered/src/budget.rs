//! The water budget of one block, from what is stored with its equations. The store is not read.
//!
//! The flows that depend on heads are in its tile. The others change from job to job, and so are in its forcing.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use freewheel_model::{
    Error, JobRows, Patch, Result, Slab, StoredRhs,
    groundwater::{Budget, Exchange, Flow, Outlets, Reservoirs},
    kind::groundwater::FaceRule,
};
use serde::{Deserialize, Serialize};

use crate::{Intake, invalid, sources::Sources};

/// The budget of some blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Account {
    pub budget: Budget,
    /// The part of each system in the flows that depend on heads. Any after the last that was met are left out.
    pub systems: BTreeMap<Exchange, Vec<Flow>>,
}

/// One block of a job, decoded.
pub(crate) struct Solved {
    pub patch: JobRows,
    /// Of its own rows.
    pub heads: Slab<f64>,
    pub rhs: StoredRhs,
    pub sources: Sources,
    /// What each own row's cell had in storage before a time step. It is empty in a steady model.
    pub held: Slab<f64>,
    /// The same after it.
    pub holds: Slab<f64>,
}

/// One block's stored data in a job.
pub struct Vectors {
    pub rows: Arc<Patch>,
    pub heads: Bytes,
    pub rhs: Bytes,
    /// In a time step, the heads before it.
    pub past: Option<Bytes>,
    /// The model's own right-hand side, if the job's does not [explain itself](Intake::explains).
    pub loaded_rhs: Option<Bytes>,
}

impl Account {
    pub fn merge(&mut self, other: Self) {
        self.budget.merge(other.budget);
        for (exchange, flows) in other.systems {
            flows.into_iter().enumerate().for_each(|(system, flow)| *self.system(exchange, system) += flow);
        }
    }

    /// Adds the flows of its systems to its budget.
    pub(crate) fn add_systems(&mut self) {
        for (&exchange, flows) in &self.systems {
            flows.iter().for_each(|&flow| *self.budget.0.entry(exchange).or_default() += flow);
        }
    }

    pub(crate) fn system(&mut self, exchange: Exchange, system: usize) -> &mut Flow {
        let flows = self.systems.entry(exchange).or_default();
        flows.resize(flows.len().max(system + 1), Flow::default());
        &mut flows[system]
    }
}

impl Vectors {
    pub(crate) fn open(self, intake: &Intake) -> Option<Solved> {
        let Self { rows, heads, rhs, past, loaded_rhs } = self;
        let own = |bytes| Slab::<f64>::from_bytes(bytes).filter(|heads| heads.len() == intake.own_rows);
        let (heads, (patch, rhs)) = (own(heads)?, JobRows::of(&rows, rhs).ok()?);
        let is_edited = loaded_rhs.is_some();
        let known = loaded_rhs.map_or(Some(rhs.clone()), |loaded| StoredRhs::decode(loaded, intake.stored_rows))?;
        let mut sources = Sources::decode(&known.annex?)?;
        if is_edited {
            intake.account_for_edits(&known.values, &rhs.values, &mut sources);
        }
        let stores = past.is_some() || !sources.held.is_empty();
        let varied = rhs.variation.as_ref().filter(|_| stores).and_then(|_| Reservoirs::of_tile(&patch));
        let stored = |heads: &[f64]| varied.as_ref().unwrap_or(&intake.reservoirs).hold(heads);
        let held = if let Some(past) = past { stored(&own(past)?)? } else { sources.held.clone().into() };
        let holds = if held.is_empty() { Slab::default() } else { stored(&heads)? };
        Some(Solved { patch, heads, rhs, sources, held, holds })
    }

    pub(crate) fn misfit() -> Error {
        invalid!("the job's vectors do not fit its model; load the model again")
    }
}

impl Intake {
    /// Whether a stored right-hand side says what it is made of. One that was edited or uploaded does not.
    pub fn explains(&self, rhs: &Bytes) -> bool {
        StoredRhs::decode(rhs.clone(), self.stored_rows).is_some_and(|rhs| rhs.annex.is_some())
    }

    /// Of the block's own cells, by the rule under which the heads were found.
    pub fn budget(&self, vectors: Vectors, rule: FaceRule) -> Result<Account> {
        vectors.open(self).and_then(|solved| self.account(solved, rule)).ok_or_else(Vectors::misfit)
    }

    /// What is withdrawn from the water tables of the block's own cells under this forcing, and so can fail.
    pub fn pump_outlets(&self, patch: &JobRows, rhs: &StoredRhs) -> Option<Outlets> {
        Outlets::of_pumps(patch, rhs.pumps.as_deref().unwrap_or(&self.pumps))
    }

    fn account(&self, Solved { patch, heads, rhs, sources, held, holds }: Solved, rule: FaceRule) -> Option<Account> {
        let mut account = Account { budget: sources.given, ..Account::default() };
        if let Some((tile, withdrawals)) = patch.stored_tile() {
            let head = |cell| heads.get(tile.point(cell) as usize).copied();
            tile.for_each_gain(withdrawals, head, |it| account.system(it.exchange, it.system.into()).include(it.rate));
            account.add_systems();
        } else {
            self.outlets.account(&heads, rule, &mut account.budget)?;
            self.pump_outlets(&patch, &rhs)?.account(&heads, rule, &mut account.budget)?;
        }
        if !held.is_empty() {
            let flow = account.budget.0.entry(Exchange::Storage).or_default();
            held.iter().zip(&*holds).for_each(|(before, now)| flow.include(before - now));
        }
        Some(account)
    }

    /// The right-hand side of a fixed head is no flow, so a change to it is none either.
    pub(crate) fn account_for_edits(&self, before: &[f64], after: &[f64], sources: &mut Sources) {
        for (point, (before, after)) in (0..).zip(before.iter().zip(after)).take(self.own_rows) {
            if after != before && self.fixed.binary_search(&point).is_err() {
                sources.edit(point, after - before);
            }
        }
    }
}
