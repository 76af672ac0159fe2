//! The workers of a site, and which of them can be relied on now.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use super::{Ailment, abdication::Comparison, guests::Guests};
use crate::{
    Contact, Incarnation, StoreDistance, Term, Time, WorkerId,
    notice::{Bulletin, Profile},
    post::Post,
};

const HEIRS: usize = 3;
/// A worker slower than this share of a brisk one should be given no post that others wait for.
pub(super) const SLUGGISH: f64 = 0.45;
/// One that holds such a post already gives it up only below this share. Sharing a core halves a worker's speed.
const CRAWL: f64 = 0.28;
/// Among so many, it is worth choosing which machine leads.
const MEMBERS_TO_CHOOSE_FROM: usize = 16;
/// A lead with so many can relay while it runs a top.
pub(super) const THREADS_FOR_A_LEAD: u16 = 4;

#[derive(Default)]
pub(super) struct Members {
    /// Every worker that has followed this lead, and those that followed the last, until it leaves the roster.
    pub known: BTreeSet<WorkerId>,
    /// Those that were not alive when the roster was last asked for. Any other may have joined after it was read.
    pub absent: BTreeSet<WorkerId>,
    pub alive: BTreeMap<WorkerId, Member>,
    /// When each of the others was given up, and in which incarnation.
    pub lost: BTreeMap<WorkerId, (Time, Incarnation)>,
    pub guests: Guests,
    /// The living members and guests that are in [quarantine](super::quarantine).
    pub aside: BTreeMap<WorkerId, Ailment>,
    /// Those whose disks have hung for so long that they may never be read again.
    pub hung: BTreeSet<WorkerId>,
}

#[derive(Clone)]
pub(super) struct Member {
    pub incarnation: Incarnation,
    pub profile: Arc<Profile>,
}

impl PartialEq for Member {
    fn eq(&self, other: &Self) -> bool {
        self.incarnation == other.incarnation
            && (Arc::ptr_eq(&self.profile, &other.profile) || self.profile == other.profile)
    }
}

pub(super) struct Turnover {
    pub changed: bool,
    pub lost: Vec<WorkerId>,
    pub arrived: Vec<WorkerId>,
}

impl Members {
    pub fn update(&mut self, now: Time, term: Term, post: &Post) -> Turnover {
        let sane = |profile: &Arc<Profile>| profile.term == term && profile.speed.is_normal() && profile.speed > 0.0;
        let followers = post.all_heard().filter(|&(id, _)| !post.has_left(id)).filter_map(|(id, heard)| {
            let profile = heard.profile.clone().filter(sane)?;
            heard.holdings.as_ref().filter(|holdings| holdings.term == term)?;
            Some((id, Member { incarnation: post.incarnation_of(id)?, profile }))
        });
        let mut alive: BTreeMap<_, _> = followers.collect();
        self.known.extend(alive.keys());

        // When many machines fall silent together, the fault is more likely here, or overload. Wait longer.
        let newly_silent = self.alive.iter().filter(|(id, _)| post.is_silent(now, **id, 1));
        let machines = newly_silent.map(|(_, member)| &member.profile.machine).collect::<BTreeSet<_>>().len() as u32;
        let patience = |id| if self.alive.contains_key(&id) { machines.clamp(1, 16) } else { 1 };
        let dark = self.dark_workers(now, &alive, post);
        alive.retain(|&id, _| !post.is_silent(now, id, patience(id)) && !dark.contains(&id));
        // Silence is measured against a timeout that may grow, and that alone brings nobody back.
        self.lost.retain(|&id, (at, was)| {
            self.known.contains(&id) && post.incarnation_of(id) == Some(*was) && !post.has_answered_since(id, *at)
        });
        alive.retain(|id, _| !self.lost.contains_key(id));
        let silenced = self.alive.iter().filter(|(id, _)| !alive.contains_key(id));
        self.lost.extend(silenced.map(|(&id, member)| (id, (now, member.incarnation))));

        let survives = |id, member: &Member| alive.get(id).is_some_and(|now| now.incarnation == member.incarnation);
        let lost = self.alive.iter().filter(|(id, member)| !survives(*id, member)).map(|(&id, _)| id).collect();
        let changed = alive != self.alive;
        let arrived = alive.keys().filter(|id| !self.alive.contains_key(id)).copied().collect();
        self.alive = alive;
        Turnover { changed, lost, arrived }
    }

    pub fn note_absentees(&mut self) {
        self.absent = self.known.iter().copied().filter(|id| !self.alive.contains_key(id)).collect();
    }

    /// Forgets the absentees that have retired or been written off. Returns whether there were any.
    pub fn forget_departed(&mut self, roster: &BTreeSet<WorkerId>, post: &mut Post) -> bool {
        let before = self.known.len();
        for id in std::mem::take(&mut self.absent).difference(roster).filter(|id| !self.alive.contains_key(id)) {
            self.known.remove(id);
            post.note_departure(*id);
        }
        self.known.len() < before
    }

    /// Forgets the addresses that have passed to workers of other sites.
    pub fn forget_strangers(&mut self, site: &str, post: &Post) {
        self.known.retain(|&id| post.heard(id).and_then(|heard| heard.site.as_deref()).is_none_or(|its| its == site));
    }

    /// Among hundreds of workers some one is always late, but seldom all those of one machine. So that is believed sooner,
    /// unless other machines have just done the same.
    fn dark_workers(&self, now: Time, followers: &BTreeMap<WorkerId, Member>, post: &Post) -> BTreeSet<WorkerId> {
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        followers.iter().for_each(|(&id, member)| machines.entry(&member.profile.machine).or_default().push(id));
        let dark = machines.into_values().filter(|workers| post.are_silent_in_unison(now, workers));
        let (newly, already): (Vec<_>, Vec<_>) =
            dark.partition(|workers| workers.iter().any(|worker| self.alive.contains_key(worker)));
        let is_alone = newly.len() == 1;
        already.into_iter().chain(newly.into_iter().filter(|_| is_alone)).flatten().collect()
    }

    /// The members that are here to stay.
    pub fn usable(&self) -> impl Iterator<Item = (WorkerId, &Profile)> {
        self.alive.iter().map(|(&id, member)| (id, &*member.profile)).filter(|(_, profile)| !profile.draining)
    }

    /// Those of them that should be given work and copies.
    pub fn fit(&self) -> impl Iterator<Item = (WorkerId, &Profile)> {
        self.usable().filter(|(id, _)| !self.aside.contains_key(id))
    }

    /// All that may be running units: the members that are alive, and then the guests.
    pub fn hosts(&self) -> impl Iterator<Item = (&WorkerId, &Member)> + Clone {
        self.alive.iter().chain(&self.guests.alive)
    }

    /// Those of them that are not draining.
    pub fn usable_hosts(&self) -> impl Iterator<Item = (WorkerId, &Profile)> {
        self.hosts().map(|(&id, member)| (id, &*member.profile)).filter(|(_, profile)| !profile.draining)
    }

    pub fn usable_host(&self, id: WorkerId) -> Option<&Profile> {
        self.usable_profile(id).or_else(|| Some(&self.guests.alive.get(&id)?.profile))
    }

    pub fn is_guest(&self, id: WorkerId) -> bool {
        self.guests.alive.contains_key(&id)
    }

    pub fn has_guests(&self) -> bool {
        !self.guests.alive.is_empty()
    }

    /// Whether it is set aside for its processor, so that the units that it still has are better given to others.
    pub fn is_unfit_to_host(&self, id: WorkerId) -> bool {
        self.aside.get(&id).is_some_and(|ailment| !ailment.is_of_the_disk())
    }

    /// Those that are set aside so, and are here to stay.
    pub fn slow_hosts(&self) -> Vec<WorkerId> {
        self.aside.keys().copied().filter(|&id| self.is_unfit_to_host(id) && self.usable_host(id).is_some()).collect()
    }

    /// Whether a blob has holders, and all of them are set aside for their disks, so that none may be able to copy it.
    pub fn are_all_on_sick_disks(&self, holders: impl Iterator<Item = WorkerId>) -> bool {
        let is_sick = |id| self.aside.get(&id).is_some_and(|ailment| ailment.is_of_the_disk());
        holders.map(is_sick).reduce(|all, next| all && next).unwrap_or(false)
    }

    pub fn usable_profile(&self, id: WorkerId) -> Option<&Profile> {
        self.alive.get(&id).map(|member| &*member.profile).filter(|profile| !profile.draining)
    }

    pub fn machine_of(&self, id: WorkerId) -> Option<&str> {
        self.alive.get(&id).or_else(|| self.guests.alive.get(&id)).map(|member| member.profile.machine.as_str())
    }

    /// That of a worker whose copies count: it is here to stay, and nothing speaks against its disk.
    pub fn keeper_profile(&self, id: WorkerId) -> Option<&Profile> {
        self.usable_profile(id).filter(|profile| !profile.doubts_its_disk && !self.hung.contains(&id))
    }

    /// That of one which is also fit to be sent more.
    pub fn well_profile(&self, id: WorkerId) -> Option<&Profile> {
        self.keeper_profile(id).filter(|profile| profile.trouble.is_none() && !self.aside.contains_key(&id))
    }

    /// The machines of those of these workers whose copies count.
    pub fn machines(&self, workers: impl Iterator<Item = WorkerId>) -> BTreeSet<&str> {
        workers.filter_map(|id| self.keeper_profile(id)).map(|profile| profile.machine.as_str()).collect()
    }

    /// Whether those are at least so many. It is asked of every block in every plan, and so builds no set.
    pub fn have_machines(&self, count: usize, workers: impl Iterator<Item = WorkerId>) -> bool {
        if count != 2 {
            return self.machines(workers).len() >= count;
        }
        let mut machines = workers.filter_map(|id| self.keeper_profile(id)).map(|profile| &profile.machine);
        machines.next().is_some_and(|first| machines.any(|other| other != first))
    }

    /// The upper quartile: on a large site, some worker always seems far faster than the rest.
    pub fn brisk_speed(&self) -> f64 {
        let mut speeds: Vec<_> = self.usable().map(|(_, profile)| profile.speed).collect();
        speeds.sort_by(f64::total_cmp);
        speeds.get(speeds.len() * 3 / 4).copied().unwrap_or_default()
    }

    pub fn contact(&self, worker: WorkerId) -> Option<Contact> {
        let profile = &self.alive.get(&worker)?.profile;
        Some(Contact { worker, machine: profile.machine.clone(), api: profile.api.clone() })
    }

    /// Heirs are well and brisk, and on other machines than the lead if there are any. If the lead has no route out of the
    /// site, the member that is its `way_out` goes before the others that are well. A large site's have threads enough, and
    /// no member of etcd: that follows the coordinator with its leadership, so one fault would take both.
    pub fn bulletin(
        &self,
        site: &str,
        term: Term,
        lead: WorkerId,
        way_out: Option<WorkerId>,
        should_go: impl FnOnce(Comparison) -> bool,
    ) -> Bulletin {
        let brisk = self.brisk_speed();
        let is_sluggish = |profile: &Profile| profile.speed < SLUGGISH * brisk;
        let is_large = self.alive.len() >= MEMBERS_TO_CHOOSE_FROM;
        let handicap = |profile: &Profile| {
            let threads = profile.threads.get().min(THREADS_FOR_A_LEAD);
            is_large.then_some((Reverse(threads), profile.store_distance == StoreDistance::OnItsMachine))
        };

        let mut heirs: Vec<_> = self.usable().filter(|&(id, _)| id != lead).collect();
        heirs.sort_by_cached_key(|(id, profile)| {
            let is_beside_the_lead = Some(profile.machine.as_str()) == self.machine_of(lead);
            (
                self.aside.contains_key(id),
                Some(*id) != way_out,
                is_sluggish(profile),
                is_beside_the_lead,
                handicap(profile),
            )
        });
        let abdicating = heirs.first().is_some_and(|(id, heir)| match self.usable_profile(lead) {
            Some(own) => {
                // One that needs detours may have no way out, and would only hand the seat back.
                let is_outclassed = handicap(heir) < handicap(own) && !is_sluggish(heir) && heir.detours.is_empty();
                should_go(Comparison { is_sluggish: own.speed < CRAWL * brisk.min(heir.speed), is_outclassed })
                    && !self.aside.contains_key(id)
            }
            None => self.alive.contains_key(&lead),
        });
        let heirs = heirs.iter().take(HEIRS).map(|&(id, _)| id).collect();
        // Or every member would have to hear of every newcomer.
        let size = self.known.len() as u32;
        let dropped_bits = size.max(1).ilog2().saturating_sub(4);
        Bulletin {
            site: site.into(),
            term,
            size: size >> dropped_bits << dropped_bits,
            members: self.known.iter().copied().collect(),
            heirs,
            abdicating,
            aside: self.aside.clone(),
        }
    }
}
