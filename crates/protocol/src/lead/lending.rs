//! Running units on [guests](super::guests). A cast that is *lent* has a placement of its own over all the hosts, while
//! its model's says where the data is.

use std::collections::BTreeSet;

use freewheel_iteration::UnitId;

use super::{
    Lead,
    cast::Cast,
    placement::Place,
    placing::{candidates, holders},
    plan::{Plan, URGENT_COPY},
};
use crate::{
    BlobName, DatasetId, ModelId, TrackId, WorkerId,
    notice::{Mirror, Orders},
};

impl Lead {
    /// Gives a model's blocks their homes and mirrors among the members. That takes none of their memory.
    pub(super) fn place_data(&mut self, model: ModelId, rows: DatasetId, has_work: bool, me: WorkerId) {
        let mut keepers = candidates(&self.members, me);
        keepers.retain(|it| !self.members.is_guest(it.id));
        let (placement, holders) =
            (self.placements.get_mut(&model).expect("it has been placed"), holders(&self.census, rows));
        placement.settle(&keepers, holders);
        // A member that has come, or come back, takes its share of what the jobs store.
        if has_work
            && placement.even_out(&BTreeSet::new(), |worker| self.quarantine.is_doubted(worker), &keepers, holders)
        {
            placement.settle(&keepers, holders);
        }
    }

    /// Places one track's units on members and guests alike.
    pub(super) fn lend(&mut self, orders: &Orders, track: TrackId, placed: &[TrackId], former: &[Cast], me: WorkerId) {
        let (cast, parties) = (&self.casts[&track], self.members.guests.parties);
        let mut own = cast.placement.clone();
        // A scenario has most of its blobs in common with the last, which the guests have already.
        let is_alike = |other: &&Cast| other.lent_to.is_some() && other.layout.is_cut_like(&cast.layout);
        if cast.parts.is_empty()
            && let Some(other) = former.iter().chain(self.casts.values()).find(is_alike)
        {
            own.follow(&other.placement);
        }
        let (candidates, rows) = (candidates(&self.members, me), cast.work.run.rows);
        let holders = |unit| [&self.caches, &self.census].into_iter().flat_map(|it| holders(it, rows)(unit)).collect();
        let is_upheaval = own.deal(&candidates, cast.lent_to != Some(parties), holders);
        own.even_out(&self.lateness.stragglers, |worker| self.quarantine.is_doubted(worker), &candidates, holders);
        own.respect_memory(
            self.memory_left_for(orders, Some(track), placed),
            &candidates,
            &self.members.slow_hosts(),
            |it| cast.host_of(it),
            holders,
        );
        let cast = self.casts.get_mut(&track).expect("it has been cast");
        let is_away = |(&unit, place): (_, &Place)| cast.host_of(unit).is_some_and(|host| Some(host) != place.home);
        cast.is_in_upheaval = (cast.is_in_upheaval || is_upheaval) && own.units.iter().any(is_away);
        (cast.placement, cast.lent_to) = (own, Some(parties));
    }

    /// Whether a host has a blob, as a copy or in its cache.
    pub(super) fn has(&self, host: WorkerId, name: BlobName) -> bool {
        self.census.holders(name).chain(self.caches.holders(name)).any(|holder| holder == host)
    }

    /// Has a blob sent to a host whose unit needs it.
    pub(super) fn provide(&self, host: WorkerId, name: BlobName, are_rows: bool, plan: &mut Plan) {
        let mut sources = self.sources(name);
        if !self.members.is_guest(host) {
            return plan.copy(name, &sources, &[host], URGENT_COPY);
        }
        // A few members feed many guests, so all that are well take a share.
        let is_well = |it: &&WorkerId| !self.members.aside.contains_key(it) && !self.members.is_guest(**it);
        let well = sources.iter().take_while(is_well).count();
        sources[..well].rotate_left(name.block.index().checked_rem(well).unwrap_or(0));
        plan.feed(name, &sources, host, are_rows);
    }

    pub(super) fn place_of_data(&self, cast: &Cast, unit: UnitId) -> Place {
        self.placements.get(&cast.work.run.model).and_then(|it| it.units.get(&unit)).copied().unwrap_or_default()
    }

    /// Where the host of a unit that is lent stores what it freezes, so that this is on two machines and in two racks.
    pub(super) fn mirror_for(&self, host: WorkerId, cast: &Cast, unit: UnitId) -> Mirror {
        let Place { home, mirror, .. } = self.place_of_data(cast, unit);
        let keepers = home.into_iter().chain(mirror);
        let Some(own) = self.members.alive.get(&host).map(|it| &it.profile) else { return Mirror::among(keepers) };
        let nearness =
            |id: &WorkerId| self.members.usable_profile(*id).map(|it| (it.machine == own.machine, it.rack == own.rack));
        Mirror::among(keepers.filter(|&it| it != host).min_by_key(nearness))
    }
}
