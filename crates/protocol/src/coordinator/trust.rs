//! A coordinator does not trust the store until most of the [voters](crate::Voters) have accepted it.
//!
//! Until then it writes nothing, so it has no numbers, and its orders call nothing dead. It tells clients only of the
//! workers and of what is missing, so that they can see whom it waits for.

use std::time::Duration;

use super::{Coordinator, requests::Answer, sites::Sites};
use crate::{
    Refusal, Reply, SiteRecord, Time,
    notice::{RosterCount, SiteWitnessed},
    post::{Errand, Post},
    worker::{Directory, Holder},
};

/// The workers of a cluster seldom start further apart than this.
const STARTING: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Trust {
    Awaited,
    /// And it has said so.
    Overdue,
    Given,
}

impl Coordinator {
    pub(super) fn seek_trust(&mut self, now: Time, is_accepted: bool) -> bool {
        if self.trust != Trust::Given && is_accepted {
            (self.trust, self.took_office) = (Trust::Given, now);
        }
        self.trust == Trust::Given
    }

    /// A worker that had heard of a later version would have refused this store. So nothing was confirmed after a doubt if
    /// all the workers of its time have accepted the store with the disks they had, or half of them have never stopped.
    pub(super) fn dispel_doubts(&mut self, directory: &Directory, post: &Post) {
        self.note_roster(directory, post);
        self.ledger.numbering.dispel(|doubt| {
            let of_sites = || witnesses(directory, post).filter_map(|site| site.veterans.get(&doubt.version));
            let running: u32 = of_sites().map(|it| it.never_stopped).sum();
            let present: u32 = of_sites().map(|it| it.with_their_disks).sum();
            doubt.workers.is_some_and(|workers| present >= workers || 2 * running >= workers)
        });
    }

    fn note_roster(&mut self, directory: &Directory, post: &Post) {
        let Some(roster) = latest_roster(directory, post) else { return };
        if self.ledger.wanted.folders != roster.folders {
            self.ledger.wanted.folders = roster.folders.clone();
            self.ledger.outdate_backups();
        }
        let of_site = |site: &String| {
            let told = directory.lead(site).and_then(|lead| post.heard(lead.worker)?.site_roster.as_ref());
            Some((site.clone(), told.or(self.ledger.wanted.rosters.get(site))?.clone()))
        };
        let rosters = std::sync::Arc::new(roster.machines.keys().filter_map(of_site).collect());
        if std::mem::replace(&mut self.ledger.wanted.rosters, rosters) != self.ledger.wanted.rosters {
            self.ledger.touch();
        }
        let numbering = &mut self.ledger.numbering;
        // A lead also counts those that have joined since it read the roster. A silent one counts those forgotten since.
        let enrolled = |(name, lead): (&String, &Holder)| {
            let site = post.heard(lead.worker)?.site_witnessed.as_ref()?;
            let [then, now] = [site.roster.as_ref(), Some(roster)]
                .map(|roster| roster.and_then(|it| it.workers_by_site.get(name)).copied().unwrap_or(0));
            let is_forgotten = then > 0 && now == 0;
            (!is_forgotten).then(|| site.workers.saturating_sub(then.saturating_sub(now)))
        };
        let has_other_workers =
            numbering.note_roster(roster.workers.max(directory.leads.iter().filter_map(enrolled).sum()));
        let record = |(name, lead): (&String, &Holder)| {
            (name.clone(), SiteRecord { lead: lead.worker, machines: roster.machines.get(name).copied().unwrap_or(0) })
        };
        // Only a confirmation reaches the replicas, by which a restore knows whom to wait for.
        if numbering.note_sites(directory.leads.iter().map(record).collect()) || has_other_workers {
            self.ledger.outdate_backups();
        }
    }

    pub(super) fn delete_unclaimed(&mut self, follows: u64) -> Answer {
        if !(self.first_version + 1..=self.ledger.wanted.version()).contains(&follows) {
            return Err(Refusal::Stale(
                "the coordinator has changed, and other files may be unclaimed; ask again".into(),
            ));
        }
        self.ledger.numbering.write_off_the_past();
        Ok(Some(Reply::Done))
    }

    pub(super) fn stand_by(&mut self, now: Time, directory: &Directory, post: &mut Post) -> Vec<Errand> {
        if self.trust == Trust::Given || !self.ledger.has_been_read() || now < self.took_office + STARTING {
            return Vec::new();
        }
        if std::mem::replace(&mut self.trust, Trust::Overdue) == Trust::Awaited {
            tracing::warn!(
                "waiting for more machines to start, since only most of the voters know whether etcd is up to date; start the \
                 silent ones in `freewheel workers`, or `freewheel forget` those that are gone for good"
            );
        }
        let sites = Sites::survey(now, directory, post, self.copies, self.relocate_after, &mut self.sites_last_well);
        self.give_orders(now, &sites, post);
        self.answer_monitors(now, &sites)
    }
}

pub(super) fn latest_roster<'a>(directory: &'a Directory, post: &'a Post) -> Option<&'a RosterCount> {
    witnesses(directory, post).filter_map(|site| site.roster.as_ref()).max_by_key(|roster| roster.revision)
}

fn witnesses<'a>(directory: &'a Directory, post: &'a Post) -> impl Iterator<Item = &'a SiteWitnessed> {
    directory.leads.values().filter_map(|lead| post.heard(lead.worker)?.site_witnessed.as_ref())
}
