//! What a lead tells clients about its site.

use std::collections::BTreeSet;
use std::ops::Range;

use freewheel_model::{BlockId, Hash};

use super::Lead;
use crate::{
    Contact, Dataset, DatasetId, Lesson, LinkView, Location, ModelId, Teacher, Time, WorkerId, WorkerView, name_bytes,
    notice::{Orders, Profile},
    post::Post,
    worker::Directory,
};

const UNREADABLE: &str =
    "it cannot read some of its blobs, and keeps their files in case it can later; check that disk";

impl Lead {
    pub fn workers(&self, now: Time, post: &Post) -> Vec<WorkerView> {
        let profile = |&id| Some((id, &**post.heard(id)?.profile.as_ref()?, self.members.alive.contains_key(&id)));
        self.views(now, self.members.known.iter().filter_map(profile), post)
    }

    /// One that has gone is not missed, and so is not shown.
    pub fn guests(&self, now: Time, post: &Post) -> Vec<WorkerView> {
        self.views(now, self.members.guests.alive.iter().map(|(&id, guest)| (id, &*guest.profile, true)), post)
    }

    fn views<'a>(
        &self,
        now: Time,
        workers: impl Iterator<Item = (WorkerId, &'a Profile, bool)>,
        post: &Post,
    ) -> Vec<WorkerView> {
        let run = self.foremost().map(|cast| cast.work.run);
        let view = |(id, profile, alive): (WorkerId, &Profile, bool)| {
            let heard = post.heard(id)?;

            let run = run.filter(|_| alive);
            let pulse = run.and_then(|run| heard.pulse.as_ref()?.of(run.run));
            Some(WorkerView {
                id,
                site: self.site.clone(),
                machine: profile.machine.clone(),
                api: profile.api.clone(),
                alive,
                draining: profile.draining,
                speed: profile.whole_speed(),
                threads: profile.threads.get().into(),
                units: run.iter().flat_map(|run| profile.units(run.track)).collect(),
                sweeps: heard.pulse.as_ref().map_or(0, |pulse| pulse.steps),
                blobs: heard.holdings.as_ref().map_or(0, |holdings| holdings.blobs.len() as u32),
                unclaimed: profile.unclaimed,
                trouble: (self.obstacle_to_leaving(now, id, post).or_else(|| self.trouble_of(now, id, profile)))
                    .or_else(|| profile.has_unreadable_blobs.then(|| UNREADABLE.into()))
                    .or_else(|| profile.room.lessons.iter().find(|it| it.teacher == Teacher::Kills).map(killed)),
                can_store: self.trouble_of(now, id, profile).is_none(),
                aside: self.members.aside.get(&id).map(ToString::to_string),
                detours: profile.detours.iter().copied().filter(|_| alive).collect(),
                progress: pulse.iter().flat_map(|pulse| pulse.blocks.clone()).collect(),
            })
        };
        workers.filter_map(view).collect()
    }

    pub fn links(&self, now: Time, directory: &Directory, post: &Post) -> Vec<LinkView> {
        let others = directory.leads.iter().filter(|(site, _)| **site != self.site);
        others.filter_map(|(site, lead)| post.link_view(now, lead.worker, site)).collect()
    }

    /// Whether neither the orders nor the list of the archive that goes with them has this dataset, though they could.
    pub fn knows_as_deleted(&self, dataset: DatasetId) -> bool {
        let archive = &self.curator.archive;
        let omits = |orders: &Orders| orders.archive_edition == archive.edition && orders.live.omits(dataset.0);
        self.planned.as_deref().is_some_and(omits) && !archive.datasets.contains_key(&dataset)
    }

    /// Every block of a dataset, whichever site's it is, with the copies that are here. Then any other blobs that are.
    pub fn copies_of(
        &mut self,
        now: Time,
        dataset: DatasetId,
        wanted: Option<&Range<u32>>,
        post: &Post,
    ) -> Option<Vec<Location>> {
        let layout = post.library.layouts.get(&self.bring_into_view(now, dataset)?)?;
        let held = self.census.of(dataset).iter().map(|(name, _)| name.block);
        let is_stored = self.planned.as_ref()?.datasets.get(&dataset).is_none_or(|it| it.pinned && it.recipe.is_none());
        let is_counted =
            self.members.alive.keys().all(|&id| self.census.includes(id)) && self.have_all_told_of(dataset, post);
        let is_final = is_stored && is_counted && self.have_all_disks_answered();
        let location = |block: BlockId| {
            let pinned = post.library.manifests.get(&dataset).and_then(|manifest| manifest.get(block.index()));
            let copies = self.contacts(dataset, block);
            let is_lost = is_final && copies.iter().all(|(hash, _)| pinned.is_some_and(|pinned| pinned != hash));
            Location { block, home: None, mirror: None, copies, is_lost, is_stuck: false }
        };
        let blocks = layout.block_ids().chain(held).filter(|&block| is_among(wanted, block));
        Some(BTreeSet::from_iter(blocks).into_iter().map(location).collect())
    }

    /// Returns its model, once it has planned for this dataset.
    fn bring_into_view(&mut self, now: Time, dataset: DatasetId) -> Option<ModelId> {
        if let Some(order) = self.planned.as_ref()?.datasets.get(&dataset) {
            return Some(order.model);
        }
        let model = *self.curator.archive.datasets.get(&dataset)?;
        self.plan_is_stale |= self.curator.want(now, dataset);
        self.curator.has_seen(dataset).then_some(model)
    }

    /// Those who are set aside come last. They must be named, since the others may be the next to fall sick.
    fn contacts(&self, dataset: DatasetId, block: BlockId) -> Vec<(Hash, Contact)> {
        let mut copies = self.census.versions(dataset, block).to_vec();
        copies.sort_by_key(|(_, holder)| self.members.aside.contains_key(holder));
        copies.into_iter().filter_map(|(name, holder)| Some((name.hash, self.members.contact(holder)?))).collect()
    }

    /// `None` until it has planned for this dataset. An archived one is first brought into view, and has its manifest
    /// as a last block.
    pub fn locate(
        &mut self,
        now: Time,
        dataset: DatasetId,
        wanted: Option<&Range<u32>>,
        post: &Post,
    ) -> Option<Vec<Location>> {
        let working = self.planned.as_ref()?.datasets.get(&dataset).map(|order| order.model);
        let model = self.bring_into_view(now, dataset)?;
        let is_lost = |block| match working {
            Some(_) => self.storage.lost.contains(&(dataset, block)),
            None => self.is_lost((dataset, block, None), post),
        };
        let blocks = self.placements.get(&model)?.units.iter().filter_map(|(unit, it)| Some((unit.block()?, *it)));
        let is_filed = working.is_none() || !self.census.versions(dataset, Dataset::MANIFEST).is_empty();
        let manifest = is_filed.then(|| (Dataset::MANIFEST, Default::default()));
        let locations = blocks.chain(manifest).filter(|&(block, _)| is_among(wanted, block)).map(|(block, place)| {
            let copies = self.contacts(dataset, block);
            let is_stuck = self.members.are_all_on_sick_disks(copies.iter().map(|(_, holder)| holder.worker));
            // A worker that its peers cannot all reach may be out of a client's reach too.
            let has_detours = |worker| self.members.usable_profile(worker).is_some_and(|it| !it.detours.is_empty());
            let goes_round = place.home.is_some_and(has_detours) && place.mirror.is_some_and(|it| !has_detours(it));
            let (home, mirror) = if goes_round { (place.mirror, place.home) } else { (place.home, place.mirror) };
            Location {
                block,
                home: home.and_then(|home| self.members.contact(home)),
                mirror,
                copies,
                is_lost: is_lost(block),
                is_stuck,
            }
        });
        Some(locations.collect())
    }
}

/// The list of a block's rows goes with the block.
fn is_among(wanted: Option<&Range<u32>>, block: BlockId) -> bool {
    wanted.is_none_or(|wanted| wanted.contains(&crate::RowList::listed_by(block).unwrap_or(block).0))
}

fn killed(lesson: &Lesson) -> String {
    format!(
        "it was killed several times in a row as its memory reached {}, and now takes less of that work",
        name_bytes(lesson.at_bytes)
    )
}
