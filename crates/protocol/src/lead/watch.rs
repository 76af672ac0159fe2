//! Keeping watch: which members have come or gone, what they are told of each other, and which sites are silent.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use super::{Ailment, Lead, deputies::Deputies, members::Turnover, share};
use crate::{
    Time, WorkerId,
    notice::{Bulletin, Hosting, Notice},
    post::Post,
    worker::Directory,
};

const MOST_TOLD_THE_MEMBERS: usize = 64;
/// Relaying for so many takes half a core, so a lead that is merely slow cannot keep up.
const MEMBERS_FOR_A_CORE: usize = 32;

impl Lead {
    pub(super) fn keep_watch(&mut self, now: Time, beat: Option<Duration>, directory: &Directory, post: &mut Post) {
        self.members.forget_strangers(&self.site, post);
        let mut turnover = self.members.update(now, self.term, post);
        let has_jobs = self.casts.values().any(|cast| cast.work.running);
        self.members.guests.update(now, self.term, has_jobs, post, &mut turnover);
        let Turnover { changed, lost, arrived } = turnover;
        for worker in lost {
            if self.members.guests.known.contains_key(&worker) {
                tracing::info!("guest {worker} has gone");
            } else {
                tracing::warn!("lost worker {worker}");
            }
            self.casts.values_mut().for_each(|cast| cast.lose(worker));
            self.lately_lost = Some(worker);
        }
        if changed {
            self.set_aside(now);
        }
        for worker in arrived {
            self.reinstate(worker, post);
        }
        if beat.is_some() {
            self.plan_is_stale |= self.examine(now, post) | self.relieve(now, post).is_some();
            self.plan_is_stale |= self.has_a_standby_caught_up(post);
            self.note_what_is_awaited(now, post);
            self.watch_replicas(now, post);
        }
        self.muster(now, post);
        self.plan_is_stale |= changed;

        for Hosting { run, .. } in self.members.hosts().flat_map(|(_, member)| member.profile.tracks.values()) {
            if self.highest_runs.get(&run.track).is_none_or(|highest| highest.rank() < run.rank()) {
                self.highest_runs.insert(run.track, *run);
            }
        }
        if self.planned.is_none() {
            self.inherited = self.highest_runs.values().map(|run| run.run).collect();
        }

        self.watch_sites(now, directory, post);
        let way_out = self.seek_way_out(now, directory, post);
        self.issue_bulletin(now, beat, way_out, post);
    }

    /// Stops waiting for those of the last lead's members that have reported, or fallen silent, or had long enough.
    fn muster(&mut self, now: Time, post: &Post) {
        let was_mustering = !self.mustering.is_empty();
        let has_reported = |id: &WorkerId| match self.members.guests.known.contains_key(id) {
            true => self.members.is_guest(*id),
            false => self.members.alive.contains_key(id) || !self.members.known.contains(id),
        };
        self.mustering.retain(|id| now < self.muster_ends && !has_reported(id) && !post.is_silent(now, *id, 1));
        if was_mustering && self.mustering.is_empty() {
            tracing::debug!(target: "timeline", "mustered");
            self.plan_is_stale = true;
        }
    }

    fn issue_bulletin(&mut self, now: Time, beat: Option<Duration>, way_out: Option<WorkerId>, post: &mut Post) {
        if !self.placements.is_empty() {
            self.abdication.settle_in();
        }
        let has = |ailment| self.quarantine.has(now, post.me(), ailment);
        let is_too_slow =
            has(Ailment::Crawling) || has(Ailment::Slow) && self.members.alive.len() >= MEMBERS_FOR_A_CORE;
        let crawls = is_too_slow && self.lateness.is_still_slow(post.me());
        let is_idle =
            !self.is_busy() && self.silent_sites.is_empty() && self.casts.values().all(|cast| !cast.work.running);
        let should_go = |comparison| self.abdication.is_due(now, comparison, is_idle, crawls || way_out.is_some());
        let bulletin = self.members.bulletin(&self.site, self.term, post.me(), way_out, should_go);
        let bulletin = share(&mut self.bulletin, bulletin);
        let short = Arc::new(Bulletin { members: Vec::new(), ..Bulletin::clone(&bulletin) });
        let deputies = Deputies::among(&self.members, post.me());
        let is_large = self.members.known.len() > MOST_TOLD_THE_MEMBERS;
        for &worker in &self.members.known {
            let may_lead_next = bulletin.heirs.contains(&worker) || deputies.include(worker);
            post.tell(worker, Notice::Bulletin(if is_large && !may_lead_next { &short } else { &bulletin }.clone()));
            beat.into_iter().for_each(|beat| post.watch(now, worker, false, beat));
        }
        self.tell_of_guests(now, beat, &bulletin, post);
    }

    fn watch_sites(&mut self, now: Time, directory: &Directory, post: &Post) {
        let silent = directory.leads.iter().filter(|(_, lead)| post.is_silent(now, lead.worker, 1));
        let silent: BTreeSet<_> = silent.map(|(site, _)| site.clone()).collect();
        if let Some(site) = silent.symmetric_difference(&self.silent_sites).next() {
            let change = if silent.contains(site) { "lost touch with" } else { "is in touch again with" };
            self.upset(format!("site {} {change} site {site}", self.site));
        }
        self.silent_sites = silent;
    }
}
