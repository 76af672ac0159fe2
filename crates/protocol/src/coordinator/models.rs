//! Requests about models. Each is evaluated again and again until it has an answer, so each is idempotent.

use std::sync::Arc;

use freewheel_model::{Gallery, Layout, StatedUnits};

use super::{
    Coordinator,
    drafts::{Load, Wait},
    relocation,
    requests::{Answer, check_name, invalid},
    sites::Sites,
};
use crate::{
    Change, DatasetId, Derivation, MAX_BLOCKS, Manifest, ModelId, ModelRecord, Reference, Refusal, Reply, SeriesState,
    Target, Time,
};

impl Coordinator {
    pub(super) fn begin_load(
        &mut self,
        now: Time,
        name: &str,
        layout: &Arc<Layout>,
        gallery: &Option<Gallery>,
        (derivation, units, twin_of): (&Option<Arc<Derivation>>, &Option<Arc<StatedUnits>>, Option<ModelId>),
        sites: &Sites,
    ) -> Answer {
        check_name("a model's name", name)?;
        let mut names = derivation.iter().flat_map(|it| it.owner.iter().chain([&it.source]));
        names.try_for_each(|name| check_name("the source or owner of a model", name))?;
        if layout.blocks.len() > MAX_BLOCKS {
            return Err(Refusal::Invalid(format!("a model may have at most {MAX_BLOCKS} blocks; ask for fewer")));
        }
        layout.validate().map_err(invalid)?;
        if let Some(gallery) = gallery {
            gallery.validate().and_then(|()| gallery.fits(layout)).map_err(invalid)?;
        }
        if let Some(site) = layout.sites.iter().find(|site| !sites.0.contains_key(*site)) {
            return Err(Refusal::Invalid(format!(
                "the layout has blocks at site {site}, which has never had a worker"
            )));
        }
        if let Some(owner) = derivation.as_ref().and_then(|it| it.series())
            && !self.series(owner).is_ok_and(|series| series.state == SeriesState::Running)
        {
            return Err(Refusal::Conflict(format!("series {owner} has ended, and needs no more models")));
        }
        derivation.iter().try_for_each(|it| self.check_reach(now, it.parent, sites))?;
        sites.check_presence(layout)?;
        let is_same = |other_layout: &Layout, other_gallery: &Option<Gallery>| {
            **layout == *other_layout && gallery == other_gallery
        };

        let drafted = self.drafts.loads.iter_mut().find(|(_, load)| load.name == name);
        if let Some((&model, load)) = drafted.filter(|(_, load)| is_same(&load.layout, &load.gallery)) {
            // A holder may have died since it gave its receipt for the load that this one joins.
            load.wait.since = self.ledger.take_number();
            return Ok(Some(Reply::Loading { model, rows: load.rows, rhs: load.rhs }));
        }
        let stored = self.newest_model_called(name).map(|model| (model, &*self.ledger.wanted.layouts[&model.id]));
        let (model, rows, rhs) = match stored {
            Some((model, stored)) if is_same(stored, &model.gallery) && !model.is_outdated(stored) => {
                (model.id, model.rows.id, model.rhs.id)
            }
            _ if twin_of.is_some() && twin_of != stored.map(|(model, _)| model.id) => {
                return Err(Refusal::Stale(format!("{name} has been rebalanced or deleted meanwhile")));
            }
            Some((model, stored))
                if twin_of.is_none()
                    && model.gallery == *gallery
                    && relocation::may_be_called_for(layout, stored, sites) =>
            {
                return Ok(None);
            }
            Some((model, stored))
                if model.gallery != *gallery
                    || !relocation::is_called_for(layout, stored, twin_of.is_some(), sites) =>
            {
                return Err(name_is_taken(name));
            }
            _ => {
                self.ledger.check_room_in_store()?;
                let is_for_a_series = derivation.as_ref().is_some_and(|it| it.owner.is_some());
                sites.check_room_for_model(layout, self.copies, is_for_a_series)?;
                let mut number = || self.ledger.take_number();
                (ModelId(number()), DatasetId(number()), DatasetId(number()))
            }
        };
        // A twin that was rebalanced from a model of format 4 is not outdated, but has no record of its units.
        let lacks_units = |catalog: &crate::Catalog| catalog.models.get(&model).is_some_and(|it| it.units.is_none());
        if units.is_some() && lacks_units(&self.ledger.agreed) {
            if lacks_units(&self.ledger.wanted) {
                self.ledger.edit().models.entry(model).and_modify(|it| Arc::make_mut(it).units.clone_from(units));
            }
            return Ok(None);
        }
        // An unfinished load of something else under this name was abandoned, or now is.
        self.drafts.loads.retain(|_, load| load.name != name);
        let (name, layout, gallery, wait) =
            (name.into(), layout.clone(), gallery.clone(), Wait::new(now, self.ledger.take_number()));
        self.drafts.ended_loads.remove(&model);
        let units = units.clone().or_else(|| self.ledger.wanted.models.get(&twin_of?)?.units.clone());
        let (derivation, manifests) = (derivation.clone(), Default::default());
        self.drafts.loads.insert(
            model,
            Load { name, owner: None, layout, gallery, derivation, units, twin_of, rows, rhs, manifests, wait },
        );
        Ok(Some(Reply::Loading { model, rows, rhs }))
    }

    /// One that finds its model in place can only restore lost blocks.
    pub(super) fn check_load_not_late(
        &self,
        name: &str,
        gallery: &Option<Gallery>,
        follows: Option<u64>,
    ) -> Result<(), Refusal> {
        let new = gallery.as_ref().filter(|_| self.newest_model_called(name).is_none());
        new.map_or(Ok(()), |it| self.ledger.wanted.check_follows(Change::GalleryModelDeleted(name, it), follows))
    }

    pub(super) fn finish_load(
        &mut self,
        now: Time,
        id: ModelId,
        uploaded: &Option<(Manifest, Manifest)>,
        sites: &Sites,
    ) -> Answer {
        match self.drafts.ended_loads.get(&id) {
            Some((outcome, _)) => outcome.clone()?,
            None if self.drafts.loads.contains_key(&id) => {}
            None => return Err(Refusal::UploadExpired),
        }
        if !self.ledger.wanted.models.contains_key(&id) {
            self.ledger.check_room_in_store()?;
        }
        let (name, datasets, blocks) = match (self.drafts.loads.get(&id), self.ledger.wanted.models.get(&id)) {
            (Some(load), _) => (load.name.clone(), [load.rows, load.rhs], load.layout.blocks.len()),
            (None, Some(model)) => (model.name.clone(), [model.rows.id, model.rhs.id], model.blocks as usize),
            (None, None) => return Err(Refusal::UploadExpired),
        };
        let sent = uploaded.iter().flat_map(|(rows, rhs)| datasets.into_iter().zip([rows.clone(), rhs.clone()]));
        // A twin must have the very bytes of the model whose name it shares, if this build can make those.
        let namesake =
            self.newest_model_called(&name).filter(|it| !it.is_outdated(&self.ledger.wanted.layouts[&it.id]));
        let namesakes = namesake.map_or(datasets, |model| [model.rows.id, model.rhs.id]);
        for ((_, manifest), dataset) in sent.clone().zip(namesakes) {
            if manifest.len() != blocks {
                return Err(Refusal::Invalid(format!("{} hashes were given for {blocks} blocks", manifest.len())));
            } else if self.manifest(dataset).is_some_and(|pinned| *pinned != manifest) {
                return Err(has_other_bytes(&name));
            }
        }
        let Some(load) = self.drafts.loads.get_mut(&id) else {
            return Ok(self.ledger.agreed.models.get(&id).cloned().map(Reply::Model));
        };
        sites.check_presence(&load.layout)?;
        load.manifests.extend(sent);
        let verdict = load.wait.check(now, sites, &load.layout, &datasets, self.copies);
        if verdict.is_err() {
            self.drafts.loads.remove(&id);
            self.drafts.ended_loads.insert(id, (verdict.clone(), now));
        }
        verdict.map(|()| None)
    }

    pub(super) fn delete_model(&mut self, id: ModelId) -> Answer {
        self.ledger.wanted.check_unneeded(Target::Model(id))?;
        if let Some((&job, _)) =
            self.drafts.jobs.iter().find(|(_, it)| it.unsubmitted.is_none() && it.record.model == id)
        {
            return Err(Reference::Equations(job, id).into());
        }
        self.drafts.give_up(|draft| draft.unsubmitted.is_some() && draft.record.model == id);
        for series in Vec::from_iter(self.ledger.wanted.series.values().filter(|it| it.spec.model == id).cloned()) {
            // There may be more of them than one write can delete.
            if !(self.drop_extracts(series.id, |_| true) && self.ledger.has_room()) {
                return Ok(None);
            }
            self.ledger.delete_series(series.id);
        }
        self.drafts.loads.retain(|&model, load| model != id && load.twin_of != Some(id));
        self.drafts.uploads.retain(|_, uploads| uploads.model != id);
        if let Ok(model) = self.model(id) {
            // Users give no derived model its name, and a batch may delete thousands.
            if model.derivation.is_none() {
                self.note_change(Change::ModelDeleted(&model.name));
            }
            if let Some(gallery) = &model.gallery {
                self.note_change(Change::GalleryModelDeleted(&model.name, gallery));
            }
            self.ledger.edit().models.remove(&id);
            self.ledger.edit().layouts.remove(&id);
            if model.derivation.is_none() {
                self.forgo_return(&model);
            }
        }
        Ok((!self.ledger.agreed.models.contains_key(&id)).then_some(Reply::Done))
    }

    pub(super) fn newest_model_called(&self, name: &str) -> Option<&ModelRecord> {
        self.ledger.wanted.models.values().rfind(|model| model.name == name).map(|model| &**model)
    }

    pub(super) fn model(&self, id: ModelId) -> Result<Arc<ModelRecord>, Refusal> {
        self.ledger.wanted.models.get(&id).cloned().ok_or_else(|| Refusal::NotFound(format!("there is no model {id}")))
    }
}

fn name_is_taken(name: &str) -> Refusal {
    Refusal::Conflict(format!(
        "the model called {name} has other data, or is cut differently; delete it, or choose another name"
    ))
}

/// Only hashes are known here, and they do not tell other data from the same data that another version has assembled.
fn has_other_bytes(name: &str) -> Refusal {
    Refusal::Conflict(format!(
        "the model called {name} has other data, or else an earlier version stored it, and made other rows of its \
         islands or closed parts. Load this under another name, and submit unfinished jobs there: the old model keeps its results"
    ))
}
