//! Telling the leads what must exist and what must run.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::Layout;

use super::{Coordinator, cares::Cares, run::Run, sites::Sites};
use crate::{
    Catalog, DatasetId, JobState, ModelId, ModelRecord, Priority, Time,
    notice::{Aim, Care, DatasetOrder, Guessing, Live, ModelOrder, Notice, Orders, Recipe, RunOrder, TrackOrder, Work},
    post::Post,
};

impl Coordinator {
    pub(super) fn give_orders(&mut self, now: Time, sites: &Sites, post: &mut Post) {
        let datasets = self.datasets();
        self.drafts.expire_makings(&datasets);
        let mut numbers = self.layouts().keys().map(|model| model.0).chain(datasets.keys().map(|it| it.0)).collect();
        self.list_archive(&numbers);
        numbers.extend(self.drafts.makings_under_way().map(|(id, ..)| id.0));
        let (layouts, archive) = (self.layouts(), &self.archiving.list);
        let orders = Arc::new(Orders {
            term: self.ledger.term,
            live: Arc::new(Live {
                horizon: self.ledger.horizon(),
                numbers,
                archived_below: archive.below,
                lineage: self.ledger.agreed.lineage.clone(),
            }),
            models: layouts.iter().map(|(&model, (order, _))| (model, *order)).collect(),
            datasets,
            makings: self.drafts.makings_under_way().map(|(id, order, _)| (id, order.clone())).collect(),
            filing: self.archiving.filing.clone(),
            refiling: self.refiling.orders(),
            doubted: self.ledger.numbering.doubts().iter().map(|doubt| doubt.version).collect(),
            archive_edition: archive.edition,
            cares: self.cares(),
            sites: sites.keeping(&self.keeping_sites),
            copies_off_site: self.copies_off_site,
            tracks: self
                .tracks
                .iter()
                .map(|track| (track.latest.track, self.track_order(track.latest, sites)))
                .collect(),
        });
        // Our own site hears of a snapshot when the others do. Frozen sooner, its values would be the worst of all.
        let mut own_orders = orders.clone();
        for run in self.runs.values().filter(|run| run.snapshot.as_ref().is_some_and(|it| now < it.heard_everywhere)) {
            Arc::make_mut(&mut own_orders).tracks.entry(run.order.track).and_modify(|it| it.work.snapshot = None);
        }
        let guesses = self.jobs().filter(|job| !job.state.has_ended()).filter_map(|job| Some((job.guess?.id, job.id)));
        let recalled_by: BTreeMap<_, _> = guesses.filter(|(guess, _)| archive.datasets.contains_key(guess)).collect();
        let since = |number: u64, model| number.max(self.resting.awake.get(&model).copied().unwrap_or(0));
        for (lead, replicated) in sites.0.values().map(|site| (site.lead, site.replicated)) {
            for delta in replicated.into_iter().flat_map(|version| self.ledger.deltas.beyond(version)) {
                // As a lead, this worker tells itself a successor's deltas, and each would replace the other for ever.
                if lead != self.me || !post.library.deltas.has_any_after(delta.term) {
                    post.tell(lead, Notice::Delta(delta.clone()));
                }
            }
            for (&model, (_, layout)) in &layouts {
                post.tell(lead, Notice::Layout { model, since: since(model.0, model), layout: Arc::clone(layout) });
            }
            for (&dataset, manifest) in orders.datasets.keys().filter_map(|id| Some((id, self.manifest(*id)?))) {
                let number = recalled_by.get(&dataset).map_or(dataset.0, |job| job.0);
                let since = since(number, orders.datasets[&dataset].model);
                post.tell(lead, Notice::Manifest { dataset, since, manifest: manifest.clone() });
            }
            for (making, _, recipe) in self.drafts.makings_under_way() {
                post.tell(lead, Notice::Recipe { making, recipe: recipe.clone() });
            }
            post.tell(lead, Notice::Archive(archive.clone()));
            post.tell(lead, Notice::Orders(if lead == self.me { &own_orders } else { &orders }.clone()));
        }
    }

    pub(super) fn cares(&self) -> BTreeMap<DatasetId, Care> {
        let catalog = &self.ledger.agreed;
        Cares::of_working_set(catalog, self.models_awake(catalog), &self.archiving.ranks).datasets
    }

    fn track_order(&self, latest: RunOrder, sites: &Sites) -> TrackOrder {
        let run = self.runs.get(&latest.job).filter(|run| run.order == latest);
        // A job that cannot end, or whose end is being committed, goes on iterating, but not at the others' expense.
        let job = self.job(latest.job).filter(|job| job.state != JobState::Paused && !job.state.has_ended());
        let work = Work {
            run: latest,
            // Until a job's end is committed it may be undone, and the workers would have stood still for nothing.
            running: run.is_some() || self.is_recorded_as_running(&latest),
            priority: job.and_then(|job| self.claim(job, sites)).unwrap_or(Priority::Low),
            snapshot: run.and_then(|run| run.snapshot.as_ref()).map(|snapshot| snapshot.order),
            ample: run.map(|run| run.timing.ample).unwrap_or_default(),
        };
        let guessing = run.map_or(Guessing::Loose { checkpoint: None }, Run::guessing);
        let step = self.job(latest.job).filter(|job| self.ledger.wanted.is_step_from_its_guess(job));
        let is_for_heads = latest.guess.is_some() && latest.aim == Aim::Solution;
        let last_resort = step.and_then(|job| job.guess).filter(|_| is_for_heads).map(|past| past.id);
        let underway = run.is_some_and(Run::is_underway);
        let march = run.and_then(|run| run.march.as_ref()).map(|march| march.order.clone());
        TrackOrder { work, underway, guessing, last_resort, march }
    }

    /// Every model that is or may come to be in the catalog, unless it is [resting](super::resting).
    fn layouts(&self) -> BTreeMap<ModelId, (ModelOrder, &Arc<Layout>)> {
        let recorded = self.ledger.possible_catalogs().flat_map(|catalog| {
            self.models_awake(catalog).filter_map(|model| {
                Some((
                    model.id,
                    (ModelOrder { rows: model.rows.id, rhs: model.rhs.id }, catalog.layouts.get(&model.id)?),
                ))
            })
        });
        recorded
            .chain(
                self.drafts
                    .loads
                    .iter()
                    .map(|(&model, load)| (model, (ModelOrder { rows: load.rows, rhs: load.rhs }, &load.layout))),
            )
            .collect()
    }

    pub(super) fn models_awake<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Arc<ModelRecord>> {
        self.resting.awake.keys().filter_map(|model| catalog.models.get(model))
    }

    /// Every dataset that is or may come to be needed, outside the archive.
    pub(super) fn datasets(&self) -> BTreeMap<DatasetId, DatasetOrder> {
        self.datasets_with(self.ledger.possible_catalogs())
    }

    /// Those of the drafts, the runs and these catalogs.
    pub(super) fn datasets_with<'a>(
        &self,
        catalogs: impl IntoIterator<Item = &'a Catalog>,
    ) -> BTreeMap<DatasetId, DatasetOrder> {
        let mut datasets = BTreeMap::new();
        let mut need = |dataset, model, awaited, recipe: Option<Recipe>| {
            let pinned = self.manifest(dataset).is_some();
            let order = datasets.entry(dataset).or_insert(DatasetOrder { model, pinned, awaited, recipe: None });
            (order.awaited, order.recipe) = (order.awaited || awaited, order.recipe.take().or(recipe));
        };
        for catalog in catalogs {
            let of_models = self.models_awake(catalog).flat_map(|model| model.datasets().map(|it| (it, model.id)));
            let all = of_models.chain(catalog.jobs.values().flat_map(|job| job.datasets()));
            all.for_each(|(dataset, model)| need(dataset.id, model, false, None));
        }
        for (&model, load) in &self.drafts.loads {
            need(load.rows, model, true, load.gallery.clone().map(Recipe::Rows));
            need(load.rhs, model, true, load.gallery.clone().map(Recipe::Rhs));
        }
        for uploads in self.drafts.uploads.values() {
            [uploads.rhs, uploads.guess].into_iter().for_each(|dataset| need(dataset, uploads.model, false, None));
        }
        for draft in self.drafts.jobs.values() {
            draft.record.datasets().for_each(|(dataset, model)| need(dataset.id, model, false, None));
            draft.needs.iter().for_each(|&dataset| need(dataset, draft.record.model, true, None));
        }
        for draft in self.drafts.moves.values() {
            draft.needs.iter().for_each(|&dataset| need(dataset, draft.record.model, true, None));
        }
        // A job that has moved may be cancelled before its new sites have made their blocks.
        for job in self.jobs().filter(|job| job.result.is_none()) {
            need(job.rhs.id, job.model, false, job.rhs_gallery.clone().map(Recipe::Rhs));
        }
        // Even one that is not being kept, since it will be if it passes, and a dead number cannot come back to life.
        for (run, snapshot) in self.runs.values().filter_map(|run| Some((run, run.snapshot.as_ref()?))) {
            need(snapshot.order.number.into(), run.order.model, snapshot.order.keep, None);
            run.order
                .summing
                .inspect(|_| need(snapshot.order.number.sums(), run.order.model, snapshot.order.keep, None));
        }
        for (run, march) in self.runs.values().filter_map(|run| Some((run, run.march.as_ref()?))) {
            for step in &march.order.steps {
                need(step.snapshot.into(), run.order.model, step.keep, None);
                step.summing.inspect(|_| need(step.snapshot.sums(), run.order.model, step.ends_a_group, None));
            }
        }
        datasets
    }
}
