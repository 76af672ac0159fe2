//! Which datasets get spare copies, and in what order.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::resting::Resting;
use crate::{
    Catalog, DatasetId, JobId, ModelId, ModelRecord,
    notice::{Care, Rank},
};

#[derive(Default)]
pub(super) struct Cares {
    pub datasets: BTreeMap<DatasetId, Care>,
    /// The rank of the rows of each model that has a result.
    pub models: BTreeMap<ModelId, Rank>,
}

impl Cares {
    pub fn of_archive(catalog: &Catalog, resting: &Resting) -> Self {
        let (mut cares, members) = (Self::default(), members_of_series(catalog));
        for job in catalog.archive.jobs() {
            let filed = catalog.models.get(&job.model).filter(|model| job.datasets.contains(&model.rows.id));
            if let Some(result) = job.result {
                let is_night = is_night(catalog, job.model, members.contains(&job.id));
                let is_own = |id: &DatasetId| filed.is_none_or(|model| model.datasets().all(|it| it.id != *id));
                cares.add_result(job.model, is_night, result, job.datasets.iter().copied().filter(is_own));
            }
            filed.into_iter().for_each(|model| cares.add_model(catalog, model, None));
        }
        cares.datasets.values_mut().for_each(|care| care.model = resting.stand_in(care.model));
        cares
    }

    /// The `ranks` are those that the archive gives.
    pub fn of_working_set<'a>(
        catalog: &Catalog,
        models: impl Iterator<Item = &'a Arc<ModelRecord>>,
        ranks: &BTreeMap<ModelId, Rank>,
    ) -> Self {
        let mut cares = Self::default();
        for job in catalog.jobs.values() {
            let of_the_model = catalog.models.get(&job.model).map(|model| model.rhs);
            let own = job.datasets().filter(|&(dataset, model)| model == job.model && Some(dataset) != of_the_model);
            if let Some(result) = job.result {
                let is_night = is_night(catalog, job.model, job.member.is_some());
                cares.add_result(job.model, is_night, result.id, own.map(|(dataset, _)| dataset.id));
            } else if !job.state.has_ended() && Some(job.rhs) != of_the_model {
                let is_irreplaceable = job.rhs_gallery.is_none() && job.forcing.is_none();
                cares.add(job.rhs.id, Care { model: job.model, rank: Rank::Input, is_irreplaceable, is_rows: false });
            }
        }
        models.for_each(|model| cares.add_model(catalog, model, ranks.get(&model.id)));
        cares
    }

    fn add_model(&mut self, catalog: &Catalog, model: &ModelRecord, in_archive: Option<&Rank>) {
        let has_a_store = || catalog.layouts.get(&model.id).is_some_and(|layout| layout.origin.is_some());
        let is_irreplaceable = model.gallery.is_none() && model.derivation.is_none() && !has_a_store();
        let rank = self.models.get(&model.id).into_iter().chain(in_archive).min().copied().unwrap_or(Rank::Input);
        for dataset in model.datasets() {
            self.add(dataset.id, Care { model: model.id, rank, is_irreplaceable, is_rows: dataset == model.rows });
        }
    }

    fn add_result(&mut self, model: ModelId, is_night: bool, result: DatasetId, all: impl Iterator<Item = DatasetId>) {
        let of_equations = if is_night { Rank::EquationsOfNight } else { Rank::EquationsOfResult };
        for dataset in all {
            let rank = if dataset == result { of_equations.of_its_results() } else { of_equations };
            self.add(dataset, Care { model, rank, is_irreplaceable: true, is_rows: false });
        }
        self.models.entry(model).and_modify(|rank| *rank = of_equations.min(*rank)).or_insert(of_equations);
    }

    /// One step's result is part of the next one's equations.
    fn add(&mut self, dataset: DatasetId, care: Care) {
        if self.datasets.get(&dataset).is_none_or(|other| care.rank < other.rank) {
            self.datasets.insert(dataset, care);
        }
    }
}

pub(super) fn members_of_series(catalog: &Catalog) -> BTreeSet<JobId> {
    catalog.series.values().flat_map(|series| series.members.iter().flatten()).map(|member| member.job).collect()
}

/// A *night* is a job of its own on a model that a user loaded: no scenario, and no step of a simulation.
pub(super) fn is_night(catalog: &Catalog, model: ModelId, is_a_member: bool) -> bool {
    let derivation = catalog.models.get(&model).and_then(|model| model.derivation.as_ref());
    !is_a_member && derivation.is_none_or(|it| it.stands_in_for().is_some())
}
