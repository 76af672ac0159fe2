//! What a lead tells clients about its site.

use super::Lead;
use crate::{DatasetId, LinkView, Location, Time, WorkerView, post::Post, worker::Directory};

impl Lead {
    pub fn workers(&self, post: &Post) -> Vec<WorkerView> {
        let view = |&id| {
            let heard = post.heard(id)?;
            let (profile, alive) = (heard.profile.as_ref()?, self.members.alive.contains_key(&id));
            Some(WorkerView {
                id,
                site: self.site.clone(),
                machine: profile.machine.clone(),
                api: profile.api.clone(),
                alive,
                draining: profile.draining,
                speed: profile.speed,
                units: profile.units.iter().filter(|_| alive).map(|&(unit, _)| unit).collect(),
                sweeps: heard.pulse.as_ref().map_or(0, |pulse| pulse.steps),
                blobs: heard.holdings.as_ref().map_or(0, |holdings| holdings.blobs.len() as u32),
                trouble: profile.trouble.clone(),
                progress: heard.pulse.iter().filter(|_| alive).flat_map(|pulse| pulse.blocks.clone()).collect(),
            })
        };
        self.members.known.iter().filter_map(view).collect()
    }

    pub fn links(&self, now: Time, directory: &Directory, post: &Post) -> Vec<LinkView> {
        let others = directory.leads.iter().filter(|(site, _)| **site != self.site);
        let whole = |(site, lead): (&String, &crate::worker::Holder)| {
            let mut sum = post.link_view(now, lead.worker, site)?;
            let theirs = post.heard(lead.worker)?.routes.iter().flat_map(|routes| routes.hosts.values());
            let pulses = self
                .members
                .known
                .iter()
                .filter(|&&id| id != post.me())
                .filter_map(|&id| post.heard(id)?.pulse.as_ref());
            let own = post.far_links(now).into_iter().filter(|(to, _)| *to != lead.worker);
            for (to, link) in own.chain(pulses.flat_map(|pulse| pulse.links.clone())) {
                if theirs.clone().any(|&host| host == to) {
                    sum.sent_bytes += link.sent_bytes;
                    sum.waiting_messages += link.waiting_messages;
                    sum.updates.replaced += link.updates.replaced;
                    sum.updates.delivered_bytes += link.updates.delivered_bytes;
                    sum.updates.ages.resize(sum.updates.ages.len().max(link.updates.ages.len()), 0);
                    sum.updates.ages.iter_mut().zip(link.updates.ages).for_each(|(sum, count)| *sum += count);
                }
            }
            Some(sum)
        };
        others.filter_map(whole).collect()
    }

    /// `None` until it has planned for this dataset.
    pub fn locate(&self, dataset: DatasetId) -> Option<Vec<Location>> {
        let placement = self.placements.get(&self.planned.as_ref()?.datasets.get(&dataset)?.model)?;
        let locations = placement.units.iter().filter_map(|(unit, place)| {
            let block = unit.block()?;
            let copies = self.census.versions(dataset, block).iter();
            let copies =
                copies.filter_map(|&(name, holder)| Some((name.hash, self.members.contact(holder)?))).collect();
            Some(Location {
                block,
                home: place.home.and_then(|home| self.members.contact(home)),
                mirror: place.mirror,
                copies,
            })
        });
        Some(locations.collect())
    }
}
