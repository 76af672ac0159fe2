//! A host's part in keeping [spares](crate::notice::Care): sending them to other sites, and deleting those that must give way.

use std::{collections::BTreeMap, time::Duration};

use super::{Host, shelf::RETRY};
use crate::{BlobName, Dataset, Manifest, Output, Shipment, Time, WorkerId, notice::Briefing, worker::Outputs};

/// So that each of the blobs that follow need not find the cut anew.
const CUT_IS_REMEMBERED: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Dock {
    /// What the driver was last told, and when.
    shipments: (Vec<Shipment>, Time),
    /// The workers of other sites to which it has lately failed to offer one, and when.
    pub unreached: BTreeMap<WorkerId, Time>,
    /// The filed manifests that its lead has asked for.
    pub recalled: BTreeMap<BlobName, Manifest>,
}

impl Host {
    pub fn keeping_sites(&self) -> Vec<String> {
        self.briefing.sites.clone()
    }

    /// It comes before the inventory, so that no lead is told of a blob that is to go.
    pub(super) fn tend_spares(&mut self, now: Time, out: &mut Outputs) {
        let Briefing { term, shipments, recalls, surplus, .. } = &*self.briefing;
        let Dock { shipments: (told, told_at), unreached, recalled } = &mut self.dock;
        unreached.retain(|_, at| now < *at + CUT_IS_REMEMBERED);
        let held = Vec::from_iter(shipments.iter().filter(|it| self.shelf.on_disk().contains(&it.name)).cloned());
        if held != *told || (!held.is_empty() && now >= *told_at + RETRY) {
            out.push(Output::Ship(held.clone()));
            (*told, *told_at) = (held, now);
        }

        recalled.retain(|name, _| recalls.contains(name));
        for &name in recalls {
            if !recalled.contains_key(&name)
                && let Some(bytes) = self.shelf.fetch(name, out)
            {
                let manifest = Dataset { id: name.dataset, hash: name.hash }.decode_manifest(&bytes);
                recalled.extend(manifest.map(|manifest| (name, manifest)));
            }
        }

        // A later lead may have counted on the blob.
        if self.reported_to.is_some_and(|lead| lead.term == *term) {
            surplus.iter().filter(|(_, until)| now < *until).for_each(|&(name, _)| self.shelf.give_up(name, out));
        }
    }
}
