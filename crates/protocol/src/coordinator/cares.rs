//! The inventory: which datasets must outlive a machine, which spare copies they get, and in what order.
//!
//! Any other has two copies too, but costs only time if it is lost: a checkpoint, a guess, or what a job has left that
//! ended without a result.

use std::{collections::BTreeMap, sync::Arc};

use super::resting::Resting;
use crate::{
    Catalog, DatasetId, JobKind, ModelId, ModelRecord,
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
        let (mut cares, nights) = (Self::default(), catalog.nights());
        for job in catalog.archive.jobs() {
            let filed = catalog.models.get(&job.model).filter(|model| job.datasets.contains(&model.rows.id));
            if let Some(result) = job.result {
                let is_night = nights.contains(&job.id);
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
                let is_night = catalog.kind_of(job) == JobKind::Night;
                cares.add_result(job.model, is_night, result.id, own.map(|(dataset, _)| dataset.id));
            } else if !job.state.has_ended() {
                let input = |is_irreplaceable| Care {
                    model: job.model,
                    rank: Rank::Input,
                    is_irreplaceable,
                    is_rows: false,
                    is_missed: true,
                };
                if Some(job.rhs) != of_the_model {
                    let travels = catalog.models.get(&job.model).is_some_and(|model| job.must_carry_its_rhs(model));
                    let rank = if travels { Rank::EquationsOfResult } else { Rank::Input };
                    cares.add(job.rhs.id, Care { rank, ..input(job.rhs_gallery.is_none() && job.forcing.is_none()) });
                }
                if let Some(start) = job.guess.filter(|_| job.is_time_step() || job.needs_its_guess()) {
                    let rank = if job.must_carry_its_guess() { Rank::EquationsOfResult } else { Rank::Input };
                    cares.add(start.id, Care { rank, ..input(false) });
                }
            }
        }
        // A twin takes over the next jobs of the model that it was made from, and so must cross as that has.
        let mut of_twins = BTreeMap::new();
        for model in models {
            let mut rank = cares.models.get(&model.id).into_iter().chain(ranks.get(&model.id)).min().copied();
            if model.derivation.is_none() {
                let earlier: &mut Option<Rank> = of_twins.entry((&model.name, model.rows.hash)).or_default();
                *earlier = rank.into_iter().chain(*earlier).min();
                rank = *earlier;
            }
            cares.add_model(catalog, model, rank.as_ref());
        }
        cares
    }

    fn add_model(&mut self, catalog: &Catalog, model: &ModelRecord, elsewhere: Option<&Rank>) {
        let has_a_store = || catalog.layouts.get(&model.id).is_some_and(|layout| layout.origin.is_some());
        let was_sent = model.gallery.is_none() && model.derivation.is_none() && !has_a_store();
        let rank = self.models.get(&model.id).into_iter().chain(elsewhere).min().copied().unwrap_or(Rank::Input);
        // A result cannot be read without its model, whose store may have changed since.
        let is_irreplaceable = was_sent || rank < Rank::Input;
        for dataset in model.datasets() {
            // The bounds that a witness has proved stay true without it.
            let (is_rows, is_missed) = (dataset == model.rows, [model.rows, model.rhs].contains(&dataset));
            self.add(dataset.id, Care { model: model.id, rank, is_irreplaceable, is_rows, is_missed });
        }
    }

    fn add_result(&mut self, model: ModelId, is_night: bool, result: DatasetId, all: impl Iterator<Item = DatasetId>) {
        let of_equations = if is_night { Rank::EquationsOfNight } else { Rank::EquationsOfResult };
        for dataset in all {
            let rank = if dataset == result { of_equations.of_its_results() } else { of_equations };
            self.add(dataset, Care { model, rank, is_irreplaceable: true, is_rows: false, is_missed: true });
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
