//! A site's *guests*: workers that only compute, and may go at any time with their disks.
//!
//! They are kept apart from the [members](super::members). So whatever counts copies, witnesses, machines or heirs cannot
//! count one, and only what deals with units asks for all the [hosts](super::members::Members::hosts). Data stays at the
//! homes and mirrors that it would have without them. A guest is [fed](super::lending) what its blocks need, and sends
//! what they freeze to both.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{
    Lead, MUSTER_PER_MEMBER,
    members::{Member, Turnover},
    share,
};
use crate::{
    Incarnation, Term, Time, WorkerId,
    notice::{Bulletin, GuestList, Notice},
    post::Post,
};

/// An allocation's guests come one after another, and blocks are dealt out best to all at once. So newcomers wait until
/// none has come for this long, or the first has waited the longest, or a run begins.
const GATHERING: Duration = Duration::from_millis(500);
const LONGEST_GATHERING: Duration = Duration::from_secs(3);
/// Guests that have left are missed until the site has had no job for this long.
const MISSED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Guests {
    /// Those that have called on this lead or the last, until they have long been silent.
    pub known: BTreeMap<WorkerId, Incarnation>,
    pub alive: BTreeMap<WorkerId, Member>,
    /// When each of the others was given up.
    lost: BTreeMap<WorkerId, Time>,
    /// Those that are given no units yet.
    pub newcomers: BTreeSet<WorkerId>,
    /// When the first and the last of them came.
    gathering: Option<(Time, Time)>,
    /// How often newcomers have been let in.
    pub parties: u64,
    missed_until: Option<Time>,
    list: Option<Arc<GuestList>>,
}

impl Guests {
    /// Many may well go together, so that is no reason to wait longer for them, as it is for members.
    pub fn update(&mut self, now: Time, term: Term, has_jobs: bool, post: &Post, turnover: &mut Turnover) {
        let callers = post.all_heard().filter(|(_, heard)| heard.guest.is_some());
        self.known.extend(callers.filter_map(|(id, _)| Some((id, post.incarnation_of(id)?))));
        self.known.retain(|&id, incarnation| post.is_staying(now, id, *incarnation));
        self.lost.retain(|&id, at| self.known.contains_key(&id) && !post.has_answered_since(id, *at));

        let answering =
            self.known.iter().filter(|(id, _)| !post.is_silent(now, **id, 1) && !self.lost.contains_key(id));
        let alive = BTreeMap::from_iter(answering.filter_map(|(&id, &incarnation)| {
            let heard = post.heard(id)?;
            heard.holdings.as_ref().filter(|holdings| holdings.term == term)?;
            let profile = heard.guest.clone().filter(|it| it.term == term && it.speed.is_normal() && it.speed > 0.0)?;
            Some((id, Member { incarnation, profile }))
        }));
        let is_among = |all: &BTreeMap<_, Member>, id, it: &Member| {
            all.get(id).is_some_and(|same| same.incarnation == it.incarnation)
        };
        let lost = Vec::from_iter(self.alive.iter().filter(|(id, it)| !is_among(&alive, *id, it)).map(|(&id, _)| id));
        for (&id, guest) in alive.iter().filter(|(id, it)| !is_among(&self.alive, *id, it)) {
            turnover.arrived.push(id);
            if guest.profile.tracks.values().all(|hosting| hosting.units.is_empty()) {
                self.newcomers.insert(id);
                self.gathering = Some((self.gathering.map_or(now, |(first, _)| first), now));
            }
        }
        turnover.changed |= alive != self.alive;
        self.lost.extend(lost.iter().filter(|id| !alive.contains_key(id)).map(|&id| (id, now)));
        self.alive = alive;

        if !lost.is_empty() || (has_jobs && self.are_missed()) {
            self.missed_until = Some(now + MISSED_FOR);
        }
        turnover.changed |= self.missed_until.take_if(|until| now >= *until).is_some();
        turnover.lost.extend(lost);
        if self.gathering.is_some_and(|(first, last)| now >= (last + GATHERING).min(first + LONGEST_GATHERING)) {
            self.let_newcomers_in();
            turnover.changed = true;
        }
    }

    pub fn let_newcomers_in(&mut self) {
        self.parties += u64::from(self.gathering.take().is_some());
        self.newcomers.clear();
    }

    /// Whether a job that lacks memory should wait, as it would for a member that is down.
    pub fn are_missed(&self) -> bool {
        self.missed_until.is_some()
    }
}

impl Lead {
    /// They are mustered like the last lead's members, so that their units stay where they are.
    pub fn inherit_guests(&mut self, now: Time, list: &Arc<GuestList>) {
        self.mustering.extend(list.guests.keys());
        self.muster_ends += MUSTER_PER_MEMBER * list.guests.len() as u32;
        // Any may have gone with the last lead.
        let missed_until = (list.are_missed || !list.guests.is_empty()).then_some(now + MISSED_FOR);
        self.members.guests =
            Guests { known: list.guests.clone(), missed_until, list: Some(list.clone()), ..Guests::default() };
    }

    pub(super) fn tell_of_guests(
        &mut self,
        now: Time,
        beat: Option<Duration>,
        bulletin: &Arc<Bulletin>,
        post: &mut Post,
    ) {
        let guests = &mut self.members.guests;
        if guests.known.is_empty() && guests.list.is_none() {
            return;
        }
        let list = GuestList { guests: guests.known.clone(), are_missed: guests.are_missed() };
        let list = share(&mut guests.list, list);
        for &guest in guests.known.keys() {
            post.tell(guest, Notice::Bulletin(bulletin.clone()));
            beat.into_iter().for_each(|beat| post.watch(now, guest, false, beat));
        }
        self.members
            .known
            .iter()
            .chain(guests.known.keys())
            .for_each(|&it| post.tell(it, Notice::GuestList(list.clone())));
    }
}
