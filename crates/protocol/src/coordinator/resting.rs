//! Keeping out of the orders the derived models that only archived jobs use, so that thousands of them slow nobody.
//!
//! A job on such a model takes the model's datasets along into the archive. The leads look after those as they do after the
//! job's own, and need only know how they are cut. So all are listed under one *stand-in*: the oldest model that was derived
//! from the same parent in the same way. The model's record stays in the catalog, so it is never taken for deleted, and
//! anything that is begun on it wakes it.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
};

use super::Coordinator;
use crate::{ArchiveIndex, Catalog, ModelId, catalog::in_step_with};

#[derive(Default)]
pub(super) struct Resting {
    /// For each model that may rest. It follows from the committed index alone, which is kept beside it.
    stand_ins: BTreeMap<ModelId, ModelId>,
    index: ArchiveIndex,
    /// The other recorded models, as of this [edition](super::ledger::Ledger::edition).
    restless: BTreeSet<ModelId>,
    edition: Option<(u64, u64, usize)>,
    /// The models that the orders have, each with the number since which they have had it.
    pub awake: BTreeMap<ModelId, u64>,
}

impl Resting {
    /// The model under which the archive lists this one's datasets, and those of its jobs.
    pub fn stand_in(&self, model: ModelId) -> ModelId {
        self.stand_ins.get(&model).copied().unwrap_or(model)
    }

    fn choose_stand_ins(&mut self, catalog: &Catalog) {
        let filed = catalog.archive.jobs().filter_map(|job| {
            let model = catalog.models.get(&job.model)?;
            let derivation = model.derivation.as_ref()?;
            model.datasets().all(|it| job.datasets.contains(&it.id)).then_some((model.id, derivation))
        });
        let (former, mut elders) = (std::mem::take(&mut self.stand_ins), BTreeMap::<_, Vec<_>>::new());
        let stand_ins = BTreeMap::from_iter(filed).into_iter().filter_map(|(model, derivation)| {
            let (elders, way) = (elders.entry(derivation.parent).or_default(), discriminant(&derivation.difference));
            let is_alike = |elder| {
                former.get(&model) == Some(&elder) || catalog.layouts[&model].is_cut_like(&catalog.layouts[&elder])
            };
            let elder = elders.iter().find(|&&(elder, its_way)| its_way == way && is_alike(elder)).map(|it| it.0);
            elders.extend(elder.is_none().then_some((model, way)));
            Some((model, elder?))
        });
        (self.stand_ins, self.index) = (stand_ins.collect(), catalog.archive.clone());
    }
}

impl Coordinator {
    /// To be called after the last change of a step, and before anything is written or ordered.
    pub(super) fn wake_models(&mut self) {
        let (ledger, resting) = (&self.ledger, &mut self.resting);
        if resting.edition.replace(ledger.edition()) != Some(ledger.edition()) {
            if resting.index != ledger.agreed.archive {
                resting.choose_stand_ins(&ledger.agreed);
                self.archiving.cared_for = None;
            }
            let restless = ledger.possible_catalogs().flat_map(|catalog| {
                let mut may_rest = in_step_with(resting.stand_ins.keys());
                catalog.models.keys().filter(move |&model| !may_rest(model))
            });
            resting.restless = restless.copied().collect();
        }
        let recorded = ledger.possible_catalogs().flat_map(|catalog| catalog.jobs.values().map(|job| &**job));
        let drafted = self.drafts.jobs.values().chain(self.drafts.moves.values()).map(|draft| &draft.record);
        let in_use = (recorded.chain(drafted))
            .flat_map(|job| job.former_models.iter().map(|former| former.model).chain([job.model]))
            .chain(self.drafts.loads.keys().copied())
            .chain(self.drafts.uploads.values().map(|uploads| uploads.model))
            .chain(self.tracks.iter().filter(|track| !track.latest.is_vacant).map(|track| track.latest.model));
        // A list from when it rested, perhaps an earlier coordinator's, must not have a worker forget what it is told now.
        let since = |model: ModelId| {
            let may_have_rested = ledger.agreed.models.get(&model).is_some_and(|it| it.derivation.is_some());
            if may_have_rested { ledger.horizon() } else { 0 }
        };
        let awake = resting.restless.iter().copied().chain(in_use);
        resting.awake = awake.map(|it| (it, resting.awake.get(&it).copied().unwrap_or_else(|| since(it)))).collect();
    }
}
