//! The water budget of one block, from what is stored with its equations. The store is not read.
//!
//! The flows that depend on heads are in its tile. The others change from job to job, and so are in its forcing.

use bytes::Bytes;
use freewheel_model::{
    Patch, Result, Slab, StoredRhs,
    groundwater::{Budget, Exchange, Outlets},
    kind::groundwater::FaceRule,
};
use serde::{Deserialize, Serialize};

use crate::{Intake, invalid};

/// The parts of a right-hand side that change from job to job, over a block's own rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sources {
    /// The recharge, the wells and the edits, but for withdrawals that can fail.
    pub given: Budget,
    /// What each row's cell had in storage before a time step, if the right-hand side includes that.
    pub held: Vec<f64>,
}

/// One block's stored data in a job.
pub struct Vectors {
    pub rows: Bytes,
    pub heads: Bytes,
    pub rhs: Bytes,
    /// In a time step, the heads before it.
    pub past: Option<Bytes>,
    /// The model's own right-hand side, if the job's does not [explain itself](Intake::explains).
    pub loaded_rhs: Option<Bytes>,
}

impl Intake {
    /// Whether a stored right-hand side says what it is made of. One that was edited or uploaded does not.
    pub fn explains(&self, rhs: &Bytes) -> bool {
        StoredRhs::decode(rhs.clone(), self.stored_rows).is_some_and(|rhs| rhs.annex.is_some())
    }

    /// Of the block's own cells, by the rule under which the heads were found.
    pub fn budget(&self, vectors: Vectors, rule: FaceRule) -> Result<Budget> {
        self.account(vectors, rule)
            .ok_or_else(|| invalid!("the job's vectors do not fit its model; load the model again"))
    }

    /// What is withdrawn from the water tables of the block's own cells under this forcing, and so can fail.
    pub fn pump_outlets(&self, patch: &Patch, rhs: &StoredRhs) -> Option<Outlets> {
        Outlets::of_pumps(patch, rhs.pumps.as_deref().unwrap_or(&self.pumps))
    }

    fn account(&self, Vectors { rows, heads, rhs, past, loaded_rhs }: Vectors, rule: FaceRule) -> Option<Budget> {
        let patch = Patch::decode(rows).ok()?;
        let own = |bytes| Slab::<f64>::from_bytes(bytes).filter(|heads| heads.len() == self.own_rows);
        let (heads, rhs) = (own(heads)?, StoredRhs::decode(rhs, self.stored_rows)?);
        let known = loaded_rhs.map_or(Some(rhs.clone()), |loaded| StoredRhs::decode(loaded, self.stored_rows))?;
        let Sources { given: mut budget, held } = postcard::from_bytes(&known.annex?).ok()?;
        self.account_for_edits(&known.values, &rhs.values, &mut budget);
        Outlets::of_tile(&patch).as_ref().unwrap_or(&self.outlets).account(&heads, rule, &mut budget)?;
        self.pump_outlets(&patch, &rhs)?.account(&heads, rule, &mut budget)?;

        let held = if let Some(past) = past { self.holds(&own(past)?)? } else { held.into() };
        if !held.is_empty() {
            let (flow, holds) = (budget.0.entry(Exchange::Storage).or_default(), self.holds(&heads)?);
            held.iter().zip(&*holds).for_each(|(before, now)| flow.include(before - now));
        }
        Some(budget)
    }

    /// What each own row's cell has in storage at its head.
    pub(crate) fn holds(&self, heads: &[f64]) -> Option<Slab<f64>> {
        Some(self.reservoirs.rhs_after(&vec![0.0; self.stored_rows], heads)?.split_to(heads.len()))
    }

    /// The right-hand side of a fixed head is no flow, so a change to it is none either.
    pub(crate) fn account_for_edits(&self, before: &[f64], after: &[f64], budget: &mut Budget) {
        for (point, (before, after)) in (0..).zip(before.iter().zip(after)).take(self.own_rows) {
            if after != before && self.fixed.binary_search(&point).is_err() {
                budget.include(Exchange::Edits, after - before);
            }
        }
    }
}
