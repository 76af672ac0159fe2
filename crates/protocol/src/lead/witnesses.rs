//! How much of the store's history is on the disks of a site's workers, each of which would refuse a backup with less.
//!
//! A sick disk is not waited for, and after a restart its worker cannot tell what it has missed. So two rules meet: a
//! client is told only what enough machines have synced, and after a stop of the whole cluster the coordinator
//! [trusts](crate::coordinator) the store only once one of any such machines must have started, and so accepted it.
//! A backup from before the roster [grew](super::growth) needs fewer machines, so a disk from that time is waited for,
//! until its worker has the version [elsewhere](crate::Input::RememberedElsewhere).
//!
//! The version must also be in the site's [replicas](super::replicas). A site that has been unable to meet all this for a
//! while is passed over, just as one that is out of reach is, as long as another site meets it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::Lead;
use crate::{
    Time, WorkerId,
    notice::{Notice, SiteSynced, SiteWitnessed, Veterans, Witnessed, Witnessing},
    post::Post,
    worker::Directory,
};

/// A disk that has lately kept its worker waiting for so long is not waited for.
const SLOW_DISK_S: f64 = 1.0;
/// A site is *overdue* once a version has waited for it this long.
const OVERDUE: Duration = Duration::from_secs(2);
/// A machine is a witness although so many of its workers are not. So more must have started for it to count as present.
const SPARED_WORKERS: usize = 1;

/// Whether every site has said that it has so many confirmations. To do without a site is for the coordinator to decide.
pub(crate) fn have_all_witnessed(count: u64, directory: &Directory, post: &Post) -> bool {
    let leads = BTreeSet::from_iter(directory.leads.values().map(|lead| lead.worker));
    let report_of = |&lead: &WorkerId| {
        let report = post.heard(lead).and_then(|heard| heard.site_synced.as_ref());
        report.filter(|it| it.sites.iter().eq(directory.leads.keys())).map(|it| it.count).unwrap_or_default()
    };
    // An address may have passed to the lead of another site.
    leads.len() == directory.leads.len() && Witnessing::by_all(leads.iter().map(report_of)) >= count.max(1)
}

impl Lead {
    pub(super) fn report_witnesses(
        &mut self,
        now: Time,
        coordinator: WorkerId,
        directory: &Directory,
        post: &mut Post,
    ) {
        let is_only_site = directory.has_one_site();
        let Some(heard) = self.witnesses(post).map(|it| it.heard).max() else { return };
        let vouches = heard > 0 || (self.has_enough_machines(is_only_site) && !self.attendance.is_a_bystander());
        let mut synced = Witnessing::default();
        if self.mustering.is_empty() {
            self.direct_replicas(post);
            synced = self.witnessing(now, heard, is_only_site, post);
        }
        let report = SiteWitnessed {
            synced,
            replicated: self.best_replica(post),
            heard,
            vouches,
            grown_at: self.growth.grown_at(),
            roster: self.growth.roster().cloned(),
            workers: self.enrolled(post),
            veterans: self.veterans(post),
        };
        post.tell(coordinator, Notice::SiteWitnessed(report));
        let is_trusted = directory.orders(post).is_some_and(|orders| orders.live.is_trusted());
        let count = if is_trusted { synced } else { Witnessing::default() };
        let report = SiteSynced { count, sites: directory.leads.keys().cloned().collect() };
        directory.leads.values().for_each(|lead| post.tell(lead.worker, Notice::SiteSynced(report.clone())));
    }

    fn witnessing(&mut self, now: Time, heard: u64, is_only_site: bool, post: &Post) -> Witnessing {
        let lineages = self.synced_enough(is_only_site, post);
        let (once, twice) = self.reach_of_replicas(post).map_or((u64::MAX, u64::MAX), |it| (it.once, it.twice));
        let in_full = lineages.secured.min(twice);
        self.unwitnessed.take_if(|&mut (version, _)| in_full >= version);
        self.unwitnessed = self.unwitnessed.or((in_full < heard).then_some((heard, now)));
        if self.attendance.is_a_bystander() && lineages.awaited == u64::MAX {
            // Its sick disk is passed over only for versions at which it is known to have been a bystander.
            if self.growth.is_newly_outdated(heard) {
                self.attendance.ask_again();
            }
            return Witnessing {
                awaited: self.growth.read_at().max(lineages.secured),
                secured: lineages.secured.min(once),
            };
        }
        match self.unwitnessed.is_some_and(|(_, since)| now >= since + OVERDUE) {
            true => Witnessing { secured: lineages.secured.min(once), ..lineages },
            false => Witnessing { awaited: in_full, secured: in_full },
        }
    }

    pub(super) fn has_a_prompt_disk(&self, id: WorkerId, post: &Post) -> bool {
        let pulse = post.heard(id).and_then(|heard| heard.pulse.as_ref());
        !self.members.aside.contains_key(&id) && pulse.is_none_or(|pulse| pulse.disk_lately_s < SLOW_DISK_S)
    }

    /// A worker is counted before it has orders, or it could later stand in for another that knew more.
    fn enrolled(&self, post: &Post) -> u32 {
        let read_at = self.growth.roster().map_or(0, |roster| roster.revision);
        let has_joined_since = |id: &&WorkerId| {
            self.attendance.roster().is_none_or(|roster| !roster.contains_key(id))
                && (self.members.alive.contains_key(id) || post.incarnation_of(**id).is_some_and(|it| it.0 > read_at))
        };
        let listed = self.attendance.disks(&self.members).map_or(0, Iterator::count);
        (listed + self.members.known.iter().filter(has_joined_since).count()) as u32
    }

    fn veterans(&self, post: &Post) -> BTreeMap<u64, Veterans> {
        let mut veterans = BTreeMap::<_, Veterans>::new();
        let Some(orders) = self.planned.as_ref().filter(|orders| !orders.doubted.is_empty()) else { return veterans };
        for witness in self.witnesses(post) {
            for &version in orders.doubted.iter().filter(|it| (witness.first_known..witness.heard).contains(it)) {
                let count = veterans.entry(version).or_default();
                count.with_their_disks += 1;
                count.never_stopped += u32::from(witness.first_heard <= version);
            }
        }
        veterans
    }

    fn witnesses(&self, post: &Post) -> impl Iterator<Item = Witnessed> {
        self.members.alive.keys().filter_map(|&id| post.heard(id)?.witnessed)
    }

    /// How many confirmations are in the lineage of every disk that is well, and of so many that no restart can miss them all.
    fn synced_enough(&self, is_only_site: bool, post: &Post) -> Witnessing {
        let (mut machines, mut on_well_disks) = (BTreeMap::<_, Vec<_>>::new(), u64::MAX);
        let (mut not_blank, mut remembered_by_all) = (BTreeMap::<_, Vec<_>>::new(), u64::MAX);
        for (&id, member) in &self.members.alive {
            let witnessed = post.heard(id).and_then(|heard| heard.witnessed);
            let (synced, remembered) = witnessed.map_or((0, 0), |it| (it.synced, it.remembered));
            remembered_by_all = remembered_by_all.min(remembered);
            let is_needed = self.growth.could_pass_for_its_machine(id, remembered);
            machines.entry(&member.profile.machine).or_default().push((synced, is_needed));
            // On a backup from before an empty disk came, its worker would join again, and be no majority.
            let unless_blank = if synced == 0 { u64::MAX } else { remembered };
            not_blank.entry(&member.profile.machine).or_default().push((unless_blank, is_needed));
            if member.profile.trouble.is_none() && self.has_a_prompt_disk(id, post) {
                on_well_disks = on_well_disks.min(synced);
            }
        }
        let of_machine = |mut counts: Vec<(u64, bool)>| {
            counts.sort_unstable();
            let spared = counts.iter().take(SPARED_WORKERS).take_while(|(_, is_needed)| !is_needed).count();
            counts[spared.min(counts.len() - 1)].0
        };
        let mut counts = Vec::from_iter(machines.into_values().map(of_machine));
        counts.sort_by_key(|&count| Reverse(count));
        let not_blank = not_blank.into_values().map(of_machine).filter(|&count| count < u64::MAX).collect();
        let on_awaited_disks = on_well_disks.min(self.growth.limit(&self.members, not_blank).unwrap_or(u64::MAX));
        if self.attendance.is_a_bystander() {
            // Even a sick disk will do once it has caught up, since there may be no other in reach.
            let secured = if on_awaited_disks < u64::MAX { on_awaited_disks } else { counts[0] };
            return Witnessing { awaited: on_awaited_disks, secured };
        }
        let enrolled = self.attendance.roster().map_or(0, |roster| BTreeSet::from_iter(roster.values()).len());
        let on_enough = match counts.len() {
            // One sick machine is not waited for, however many are down.
            up @ 3.. => counts[enrolled.max(up).div_ceil(2).min(up - 1) - 1],
            // Either of a pair may start alone, so one disk will do only if both machines remember.
            up if is_only_site => counts[up - 1].max(counts[0].min(remembered_by_all)),
            // Of a pair one will do where there are other sites, since the other may not then start alone.
            _ => counts[0],
        };
        // A lone machine may be a bystander already, and not have read the roster that says so.
        let awaited = if enrolled > 1 { on_well_disks } else { on_awaited_disks };
        Witnessing { awaited, secured: on_awaited_disks.min(on_enough) }
    }

    /// Whether most of the machines on the roster are present, or one of a pair if there is no other site.
    fn has_enough_machines(&self, is_only_site: bool) -> bool {
        let Some(disks) = self.attendance.disks(&self.members) else { return false };
        let mut machines = BTreeMap::<_, (usize, usize)>::new();
        for (machine, is_alive) in disks {
            let (started, enrolled) = machines.entry(machine).or_default();
            (*started, *enrolled) = (*started + usize::from(is_alive), *enrolled + 1);
        }
        let is_present = |&&(started, enrolled): &&_| started > SPARED_WORKERS || started == enrolled;
        let (present, all) = (machines.values().filter(is_present).count(), machines.len());
        let is_only_site = is_only_site && !self.attendance.knows_of_another_site();
        2 * present > all || (present > 0 && all - present <= usize::from(is_only_site))
    }
}
