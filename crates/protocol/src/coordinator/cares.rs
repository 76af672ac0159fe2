//! Which datasets get spare copies, and in what order.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Catalog, DatasetId, JobId, ModelId,
    notice::{Care, Rank},
};

#[derive(Default)]
pub(super) struct Cares {
    pub datasets: BTreeMap<DatasetId, Care>,
    /// The rank of the rows of each model that has a result.
    pub models: BTreeMap<ModelId, Rank>,
}

impl Cares {
    pub fn of_archive(catalog: &Catalog) -> Self {
        let (mut cares, members) = (Self::default(), members_of_series(catalog));
        for job in catalog.archive.jobs() {
            if let Some(result) = job.result {
                let is_night = is_night(catalog, job.model, members.contains(&job.id));
                cares.add_result(job.model, is_night, result, job.datasets.iter().copied());
            }
        }
        cares
    }

    /// `models` are those of the archive.
    pub fn of_working_set(catalog: &Catalog, models: &BTreeMap<ModelId, Rank>) -> Self {
        let mut cares = Self { datasets: BTreeMap::new(), models: models.clone() };
        for job in catalog.jobs.values() {
            let of_the_model = catalog.models.get(&job.model).map(|model| model.rhs);
            let own = job.datasets().filter(|&(dataset, model)| model == job.model && Some(dataset) != of_the_model);
            if let Some(result) = job.result {
                let is_night = is_night(catalog, job.model, job.member.is_some());
                cares.add_result(job.model, is_night, result.id, own.map(|(dataset, _)| dataset.id));
            } else if !job.state.has_ended() && Some(job.rhs) != of_the_model {
                let is_irreplaceable = job.rhs_gallery.is_none() && job.forcing.is_none();
                cares.add(job.rhs.id, Care { model: job.model, rank: Rank::Input, is_irreplaceable });
            }
        }
        for (&id, model) in &catalog.models {
            let has_a_store = catalog.layouts.get(&id).is_some_and(|layout| layout.origin.is_some());
            let is_irreplaceable = !has_a_store && model.gallery.is_none() && model.derivation.is_none();
            let rank = cares.models.get(&id).copied().unwrap_or(Rank::Input);
            model.datasets().for_each(|dataset| cares.add(dataset.id, Care { model: id, rank, is_irreplaceable }));
        }
        cares
    }

    fn add_result(&mut self, model: ModelId, is_night: bool, result: DatasetId, all: impl Iterator<Item = DatasetId>) {
        let of_equations = if is_night { Rank::EquationsOfNight } else { Rank::EquationsOfResult };
        for dataset in all {
            let rank = if dataset == result { of_equations.of_its_results() } else { of_equations };
            self.add(dataset, Care { model, rank, is_irreplaceable: true });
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
