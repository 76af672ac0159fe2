//! Adding up the memory and disk that a site's workers say they have.

use std::collections::{BTreeMap, BTreeSet};

use super::{Lead, cast::Cast};
use crate::{
    Pool, TrackId, WorkerId, Workload,
    room::{FreeMemory, SiteRoom, shares},
};

impl Lead {
    /// The memory that is left beside the set-ups of the tracks that `count`, while the site has this `mix` of work.
    pub(super) fn free_memory(&self, mix: &BTreeSet<Workload>, count: impl Fn(TrackId) -> bool) -> FreeMemory {
        let mut free = FreeMemory::new(self.memory_pools());
        for (&id, member) in self.members.hosts() {
            let lessons = member.profile.room.lessons.iter().filter(|lesson| lesson.most.mix.is_subset(mix));
            lessons.for_each(|lesson| free.heed(id, lesson));
        }
        let casts = self.casts.iter().filter(|(track, _)| count(**track));
        casts.flat_map(|(_, cast)| cast.memory()).for_each(|(host, bytes)| free.charge(host, bytes));
        free
    }

    fn memory_pools(&self) -> impl Iterator<Item = (WorkerId, &[Pool])> + Clone {
        self.members.hosts().map(|(&id, member)| (id, &*member.profile.room.memory))
    }

    /// Workers that are set aside count, since they are soon tried again.
    pub(super) fn site_room(&self) -> SiteRoom {
        let usable = Vec::from_iter(self.members.usable());
        let (memories, disks) =
            (shares(self.memory_pools()), shares(usable.iter().map(|(id, it)| (*id, it.room.disk.as_slice()))));
        let (mut room, mut disk_by_machine) = (SiteRoom::default(), BTreeMap::<_, u128>::new());
        for (id, profile) in &usable {
            *disk_by_machine.entry(&profile.machine).or_default() += u128::from(disks[id]);
        }
        for (id, profile) in self.members.usable_hosts() {
            *room.memory.entry(memories[&id]).or_default() += 1;
            for (culprit, lesson) in profile.room.lessons.iter().filter_map(|it| Some((it.culprit()?, it))) {
                let taught = room.taught.entry((culprit, lesson.teacher)).or_default();
                taught.workers += 1;
                taught.at_bytes = taught.at_bytes.max(lesson.at_bytes);
                taught.most_bytes = taught.most_bytes.saturating_add(lesson.most.bytes);
            }
        }
        for (&setup, &is_too_large) in self.members.hosts().flat_map(|(_, member)| &member.profile.shed) {
            *room.shed.entry(setup).or_default() |= is_too_large;
        }
        // However large one machine's disk is, the other copies must go elsewhere.
        let (all, largest) = (disk_by_machine.values().sum::<u128>(), disk_by_machine.values().max().unwrap_or(&0));
        let disk = if self.copies > 1 { (all - largest).min(all / self.copies as u128) } else { all };
        let leaves_some_out = |cast: &Cast| {
            cast.placement.units.iter().any(|(&unit, place)| place.is_cramped && cast.host_of(unit).is_none())
        };
        SiteRoom {
            machines: disk_by_machine.len(),
            disk: disk.try_into().unwrap_or(u64::MAX),
            is_cramped: self.casts.values().any(|cast| cast.work.running && leaves_some_out(cast)),
            // One that is draining may only be rebooting.
            is_everybody_here: self.attendance.is_full(&self.members)
                && !self.members.guests.are_missed()
                && self.members.alive.values().all(|member| !member.profile.draining),
            have_all_disks_answered: self.have_all_disks_answered(),
            expects_returns: self.returns.are_expected(),
            is_anybody_aside: self.members.usable_hosts().any(|(id, _)| self.members.aside.contains_key(&id)),
            ..room
        }
    }
}
