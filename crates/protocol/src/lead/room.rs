//! Adding up the memory and disk that a site's workers say they have.

use std::collections::BTreeMap;

use super::{Lead, cast::Cast};
use crate::{
    Pool, TrackId, WorkerId,
    room::{FreeMemory, SiteRoom, shares},
};

impl Lead {
    /// The memory that is left beside the set-ups of the tracks that `count`.
    pub(super) fn free_memory(&self, count: impl Fn(TrackId) -> bool) -> FreeMemory {
        let mut free = FreeMemory::new(self.memory_pools());
        let casts = self.casts.iter().filter(|(track, _)| count(**track));
        casts.flat_map(|(_, cast)| cast.memory()).for_each(|(host, bytes)| free.charge(host, bytes));
        free
    }

    fn memory_pools(&self) -> impl Iterator<Item = (WorkerId, &[Pool])> + Clone {
        self.members.alive.iter().map(|(&id, member)| (id, &*member.profile.room.memory))
    }

    /// Workers that are set aside count, since they are soon tried again.
    pub(super) fn site_room(&self) -> SiteRoom {
        let usable = Vec::from_iter(self.members.usable());
        let (memories, disks) =
            (shares(self.memory_pools()), shares(usable.iter().map(|(id, it)| (*id, it.room.disk.as_slice()))));
        let (mut room, mut disk_by_machine) = (SiteRoom::default(), BTreeMap::<_, u128>::new());
        for (id, profile) in &usable {
            *room.memory.entry(memories[id]).or_default() += 1;
            *disk_by_machine.entry(&profile.machine).or_default() += u128::from(disks[id]);
            if let Some(bytes) = profile.room.killed_at_bytes {
                room.killed = (room.killed.0 + 1, room.killed.1.max(bytes));
            }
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
            is_everybody_here: self.attendance.is_full(&self.members),
            ..room
        }
    }
}
