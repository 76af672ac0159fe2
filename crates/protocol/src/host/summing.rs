//! Adding a block's frozen values to its simulation's statistics. The tally vouches for the sums before and after.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_iteration::UnitId;
use freewheel_model::{Hash, Patch, Slab, statistics::Sums};

use super::{
    cut::Blob,
    shelf::Shelf,
    task::{Done, Work},
    troupe::Troupe,
};
use crate::{BlobName, SnapshotNumber, worker::Outputs};

pub(super) struct Addition {
    snapshot: SnapshotNumber,
    patch: Arc<Patch>,
    heads: Bytes,
    duration: f64,
    before: Option<(Hash, Bytes)>,
}

impl Troupe {
    /// That of a block which has frozen, and has the sums so far.
    pub(super) fn addition(&self, shelf: &mut Shelf, out: &mut Outputs) -> Option<(UnitId, Work)> {
        let (summing, snapshot) = self.work.run.summing.zip(self.work.snapshot.map(|order| order.number))?;
        self.residents.values().filter(|it| it.task.is_none()).find_map(|resident| {
            let cut = resident.cut.as_ref().filter(|cut| cut.snapshot == snapshot && cut.owes_sums)?;
            let before = match summing.before {
                Some(dataset) => {
                    let name = resident.duty.sums_before.filter(|name| name.dataset == dataset)?;
                    Some((name.hash, shelf.fetch(name, out)?))
                }
                None => None,
            };
            let (patch, heads) = (resident.stored.clone()?, cut.values.as_ref()?.bytes.clone());
            Some((resident.id, Work::Add(Addition { snapshot, patch, heads, duration: summing.duration, before })))
        })
    }
}

impl Addition {
    pub fn run(self) -> Done {
        let add = || {
            let before = match self.before.clone() {
                Some((_, bytes)) => Some(Sums::from_bytes(bytes)?),
                None => None,
            };
            Sums::after_step(before.as_ref(), &self.patch, &Slab::<f64>::from_bytes(self.heads.clone())?, self.duration)
        };
        let Some(sums) = add() else { return Done::Failed("the statistics so far do not fit its rows".into()) };
        let name = BlobName { dataset: self.snapshot.sums(), block: self.patch.block, hash: Hash::of(sums.bytes()) };
        Done::Added(self.snapshot, self.before.map(|(hash, _)| hash), Blob::new(name, sums.bytes().clone()))
    }
}
