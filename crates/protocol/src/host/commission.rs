//! Having the driver make this worker's blocks of each [making](crate::making).
//!
//! A block is tried once here in each making. A commission goes on until its making has ended, though the lead may have
//! given its blocks to another worker too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::Host;
use crate::{
    BlobName, Commission, CommissionId, Made, Output, Refusal, Time,
    notice::{CommissionState, Library},
    worker::Outputs,
};

#[derive(Default)]
pub(super) struct Commissions {
    begun: BTreeMap<CommissionId, Commission>,
    /// As the lead is told them.
    pub states: Arc<BTreeMap<CommissionId, CommissionState>>,
    /// Its briefing has blocks of a making whose recipe has yet to come.
    pub awaits_a_recipe: bool,
}

impl Commissions {
    pub fn handle_made(&mut self, id: CommissionId, outcome: Result<Made, Refusal>) {
        if let Some(state @ CommissionState::UnderWay(_)) = Arc::make_mut(&mut self.states).get_mut(&id) {
            *state = outcome.map_or_else(CommissionState::Failed, |made| CommissionState::Made(made.into()));
        }
    }
}

impl Host {
    /// Returns whether any has begun or been dropped.
    pub(super) fn tend_commissions(&mut self, library: &Library, out: &mut Outputs) -> bool {
        let Commissions { begun, states, awaits_a_recipe } = &mut self.commissions;
        let mut has_changed = begun.extract_if(.., |id, _| self.briefing.live.omits(id.0.0)).count() > 0;
        if has_changed {
            Arc::make_mut(states).retain(|id, _| begun.contains_key(id));
        }
        *awaits_a_recipe = false;
        for (&making, wanted) in &self.briefing.makings {
            let Some(recipe) = library.recipes.get(&making).cloned() else {
                *awaits_a_recipe = true;
                continue;
            };
            let earlier = begun.range(CommissionId(making, 0)..=CommissionId(making, u32::MAX));
            let id = CommissionId(making, earlier.clone().count() as u32);
            let tried = BTreeSet::from_iter(earlier.flat_map(|(_, it)| &it.blocks).map(|&(block, _)| block));
            let blocks = Vec::from_iter(wanted.blocks.iter().copied().filter(|(block, _)| !tried.contains(block)));
            if !blocks.is_empty() {
                Arc::make_mut(states).insert(id, CommissionState::UnderWay(blocks.iter().map(|it| it.0).collect()));
                begun.insert(id, Commission { id, recipe, datasets: wanted.datasets.clone(), blocks });
                has_changed = true;
            }
        }
        if has_changed {
            let is_under_way = |it: &&Commission| matches!(states[&it.id], CommissionState::UnderWay(_));
            out.push(Output::Commissions(begun.values().filter(is_under_way).cloned().collect()));
        }
        has_changed
    }

    /// A block of a run's right-hand side can be used as soon as it is made, before it is saved or the rest of its commission is made.
    pub(super) fn note_commissioned(&mut self, now: Time, name: BlobName) {
        let is_its_own =
            |it: &Commission| it.datasets == [name.dataset] && it.blocks.iter().any(|it| it.0 == name.block);
        if self.running().any(|troupe| troupe.work.run.rhs == name.dataset)
            && self.commissions.begun.values().any(is_its_own)
        {
            self.made.insert((name.dataset, name.block), (Some(name), now));
        }
    }
}
