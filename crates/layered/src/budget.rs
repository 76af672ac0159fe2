//! The water budget of one block, from what is stored with its equations. Neither the store nor the rows are read.
//!
//! The flows that depend on heads are in the [`Intake`], with the rows. The others change from job to job, and so are in
//! the annex of the right-hand side.

use bytes::Bytes;
use freewheel_model::{
    Result, Slab, StoredRhs,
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

impl Sources {
    /// The stored form of a right-hand side, with this as its annex.
    pub fn stored_with(&self, rhs: &[f64]) -> Bytes {
        StoredRhs::encode(rhs, &postcard::to_stdvec(self).expect("it is plain data"))
    }
}

/// One block's stored vectors in a job.
pub struct Vectors {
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

    /// What is withdrawn from the water tables of the block's own cells, and so can fail.
    pub fn pump_outlets(&self) -> &Outlets {
        &self.pump_outlets
    }

    fn account(&self, Vectors { heads, rhs, past, loaded_rhs }: Vectors, rule: FaceRule) -> Option<Budget> {
        let own = |bytes| Slab::<f64>::from_bytes(bytes).filter(|heads| heads.len() == self.own_rows);
        let (heads, rhs) = (own(heads)?, StoredRhs::decode(rhs, self.stored_rows)?);
        let known = loaded_rhs.map_or(Some(rhs.clone()), |loaded| StoredRhs::decode(loaded, self.stored_rows))?;
        let Sources { given: mut budget, held } = postcard::from_bytes(&known.annex?).ok()?;
        self.account_for_edits(&known.values, &rhs.values, &mut budget);
        self.outlets.account(&heads, rule, &mut budget)?;
        self.pump_outlets.account(&heads, rule, &mut budget)?;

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
