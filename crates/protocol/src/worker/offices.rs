//! Following a lead, and taking and leaving office.

use std::time::Duration;

use bytes::Bytes;

use super::{
    Running,
    directory::{Directory, Holder},
    seat::Standing,
};
use crate::{
    Catalog, Outcome, Output, Term, Time, Transaction, TransactionId, WorkerId,
    coordinator::Coordinator,
    keys,
    lead::Lead,
    notice::{Heard, Notice},
};

/// Between one candidate's turn to claim a seat and the next's: time for a claim and for word of it to spread.
const TURN: Duration = Duration::from_millis(500);
/// How much longer a worker waits while an heir is there to claim the seat, and does not.
const DEFERENCE: Duration = Duration::from_secs(5);
/// A coordinator needs a round trip to most voters for every answer. If that stays this long for so long, and one site has
/// most of them, that site's lead takes the seat. A change of coordinator is not free, so a quick link is put up with.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(500);
const SLOW_FOR: Duration = Duration::from_secs(5);
const MEMBERS_PER_PATIENCE: u32 = 100;
const MOST_PATIENCE: u32 = 4;
/// However large the site, those who are next in line for a seat put up with no more silence from a holder that has been prompt.
const LONGEST_SILENCE: Duration = Duration::from_millis(3500);
const LONGEST_SILENCE_IN_A_JOB: Duration = Duration::from_millis(1500);
/// How often a site's first heir calls on the other sites' leads.
const KEEP_IN_TOUCH: Duration = Duration::from_secs(10);
/// How often a lead reads the seats, in case it has been deposed by someone who does not know of it, the lineage,
/// in case the store has been restored, and whether a worker has left the roster.
const SEAT_CHECK: Duration = Duration::from_secs(3);

impl Running {
    pub(super) fn tend_offices(&mut self, now: Time) {
        self.update_directory();
        let me = self.config.id;
        let mine = |holder: Option<Holder>| holder.filter(|holder| holder.worker == me).map(|holder| holder.term);
        self.lead.take_if(|lead| mine(self.directory.lead(&self.config.site)) != Some(lead.term()));
        // Only leads have links between sites, so only a lead can coordinate.
        let term = mine(self.directory.coordinator).filter(|_| self.lead.is_some());
        self.coordinator.take_if(|coordinator| term != Some(coordinator.term()));
        self.post.office.lead = self.lead.as_ref().map(Lead::term);
        self.post.office.coordinator = self.coordinator.as_ref().map(Coordinator::term);

        self.watch_lead(now);
        if self.lead.is_some() {
            self.watch_other_leads(now);
        } else {
            self.redirect_followers();
        }
    }

    /// A large site's lead has bursts of work, such as telling every member a new layout, and is costly to replace.
    fn patience(&self) -> u32 {
        MOST_PATIENCE.min(1 + self.site_size() / MEMBERS_PER_PATIENCE)
    }

    pub(super) fn is_an_heir(&self) -> bool {
        self.bulletin.as_ref().is_some_and(|it| it.heirs.contains(&self.config.id))
    }

    fn has_given_up_on(&self, now: Time, holder: WorkerId) -> bool {
        let longest = if self.is_in_a_job() { LONGEST_SILENCE_IN_A_JOB } else { LONGEST_SILENCE };
        match self.is_an_heir() || self.lead.is_some() {
            true => self.post.is_silent_for(now, holder, self.patience(), longest.max(self.host.stake(now))),
            false => self.post.is_silent(now, holder, self.patience()),
        }
    }

    fn update_directory(&mut self) {
        let before = self.directory.clone();
        let mut mistaken = Vec::new();
        for (worker, heard) in self.post.all_heard() {
            if let Some(bulletin) = &heard.bulletin {
                self.directory.learn_lead(&bulletin.site, Holder { term: bulletin.term, worker });
                mistaken.extend((bulletin.site != self.config.site).then_some(worker));
            }
            heard.greeting.iter().for_each(|greeting| self.directory.learn_from_peer(greeting));
        }
        // They knew an earlier worker at this address.
        mistaken.into_iter().for_each(|lead| self.post.tell(lead, Notice::Site(self.config.site.clone())));
        if self.directory != before {
            self.note_new_directory();
        }
    }

    pub(super) fn note_new_directory(&mut self) {
        self.mailboxes.reconsider_all();
        self.asked.values_mut().for_each(|asked| asked.next_try = Time::ZERO);
    }

    fn watch_lead(&mut self, now: Time) {
        let (me, holder) = (self.config.id, self.directory.lead(&self.config.site));
        let mut in_office = false;
        if let Some(Holder { term, worker }) = holder {
            self.post.watch(now, worker, false, self.beat);
            in_office = self.post.office_of(worker).lead == Some(term) && !self.has_given_up_on(now, worker);
            let bulletin = self.post.heard(worker).and_then(|heard| heard.bulletin.clone());
            self.bulletin = bulletin.filter(|bulletin| bulletin.term == term).or(self.bulletin.take());
        }
        if self.config.is_guest() {
            return self.keep_in_touch(now, in_office);
        }
        let bulletin =
            self.bulletin.as_ref().filter(|bulletin| Some(bulletin.term) == holder.map(|holder| holder.term));
        let rank = bulletin.and_then(|bulletin| bulletin.heirs.iter().position(|&heir| heir == me));
        let standing = match in_office {
            _ if rank == Some(0) && bulletin.is_some_and(|bulletin| bulletin.abdicating) => Standing::Abdicating,
            true => Standing::InOffice,
            false => Standing::Absent,
        };
        // Opening a connection between sites takes four crossings, for which a new lead's site would be cut off.
        for lead in self.directory.leads.values().filter(|&&lead| rank == Some(0) && Some(lead) != holder) {
            self.post.watch(now, lead.worker, true, KEEP_IN_TOUCH);
        }
        let heirs =
            bulletin.filter(|_| rank.is_none() && !in_office).map_or(Vec::new(), |bulletin| bulletin.heirs.clone());
        // Among hundreds of workers, some one always has a bad path to the lead. It leaves the judgement to any heir that
        // it can reach.
        heirs.iter().for_each(|&heir| self.post.watch(now, heir, false, TURN));
        let defers = heirs.iter().any(|&heir| !self.post.is_silent(now, heir, self.patience()));
        // The rest come after the heirs, spread out so that they do not all ask the store at once.
        // Those that have not been told the members come last, since they could not call the muster.
        let first_turn = if bulletin.is_some_and(|it| it.members.is_empty()) { 6.0 } else { 2.0 };
        let turns = rank.map_or(first_turn + (self.incarnation.0 % 64) as f64 / 16.0, |rank| rank as f64);
        let delay =
            (TURN * self.patience()).mul_f64(turns) + if defers { DEFERENCE * self.patience() } else { Duration::ZERO };
        self.absences += u32::from(standing == Standing::InOffice && self.lead_seat.is_vacant());
        if !self.lead_seat.is_due(now, me, holder, standing, delay) {
            return;
        }
        if self.lead_seat.doubts_the_store() {
            // The site waits for its heirs. All the others together ask about once a turn.
            let askers = if rank.is_some() { 1 } else { self.site_size().max(1) };
            let jitter = 0.5 + (self.incarnation.0 % 64) as f64 / 128.0;
            self.out.transact(|id| self.lead_seat.probe(id, TURN * askers, jitter));
        } else {
            holder.inspect(|it| tracing::info!(?standing, "claiming the lead's seat from {}", it.worker));
            self.out.transact(|id| self.lead_seat.claim(id, me));
        }
    }

    /// A worker that joined just as this one left office is unknown to the new lead, and would wait for its own turn to
    /// claim the seat before it heard of the change. At a large site that takes half a minute.
    fn redirect_followers(&mut self) {
        let Some(lead) = self.directory.lead(&self.config.site) else { return };
        let is_astray = |heard: &Heard| heard.profile.as_ref().is_some_and(|profile| profile.term < lead.term);
        let strays = self.post.all_heard().filter(|&(id, heard)| id != self.config.id && is_astray(heard));
        for stray in Vec::from_iter(strays.map(|(id, _)| id)) {
            self.post.tell(stray, Notice::Greeting(Directory::of_site(&self.config.site, lead)));
        }
    }

    fn watch_other_leads(&mut self, now: Time) {
        let (me, holder) = (self.config.id, self.directory.coordinator);
        for lead in self.directory.leads.values().filter(|lead| lead.worker != me) {
            self.post.watch(now, lead.worker, true, self.beat);
            self.post.tell(lead.worker, Notice::Greeting(self.directory.clone()));
        }
        if let Some(&heir) = self.bulletin.as_ref().and_then(|bulletin| bulletin.heirs.first()) {
            self.post.tell(heir, Notice::Greeting(self.directory.clone()));
        }
        let in_office = holder.is_some_and(|Holder { term, worker }| {
            // A coordinator that no longer leads its site has lost this seat too, however long it takes to find that out.
            let still_leads = self.directory.leads.values().any(|lead| lead.worker == worker);
            still_leads && self.post.office_of(worker).coordinator == Some(term) && !self.has_given_up_on(now, worker)
        });
        let candidates = self.directory.leads.values().filter(|lead| !self.post.is_silent(now, lead.worker, 1));
        let rank = candidates.take_while(|lead| lead.worker != me).count() as u32;
        let slow_round_trip =
            holder.map(|it| self.post.latest_round_trip(it.worker)).filter(|&it| it >= SLOW_ROUND_TRIP);
        let is_better_placed = slow_round_trip.is_some() && self.has_most_voters_at_its_site(now);
        self.better_placed_since = is_better_placed.then(|| self.better_placed_since.unwrap_or(now));
        let standing = match in_office {
            true if self.better_placed_since.is_some_and(|since| now >= since + SLOW_FOR) => Standing::Misplaced,
            true => Standing::InOffice,
            false => Standing::Absent,
        };
        // The store may name a new holder long before that one's own word has crossed a slow link.
        let answers = holder.is_some_and(|it| !self.post.is_silent(now, it.worker, 1));
        let time_for_word = slow_round_trip.filter(|_| answers).unwrap_or_default();
        let delay = if standing == Standing::Misplaced { Duration::ZERO } else { TURN * rank + time_for_word };
        if self.coordinator_seat.is_due(now, me, holder, standing, delay) {
            self.lineage_at_claim = self.host.lineage().clone();
            self.out.transact(|id| {
                let mut claim = self.coordinator_seat.claim(id, me);
                claim.writes.push((keys::RESERVATION.into(), Some(Bytes::new())));
                claim.reads.extend(keys::CLAIMED.map(String::from));
                claim
            });
        }
        let is_due = now >= self.next_seat_check;
        let wants_the_roster = self.lead.as_mut().is_some_and(|lead| lead.wants_the_roster(is_due));
        if is_due || wants_the_roster {
            self.next_seat_check = now + SEAT_CHECK;
            let roster = if wants_the_roster { &keys::ROSTER[..] } else { &[keys::DEPARTURE] };
            let reads = [keys::SEATS, keys::LINEAGE].iter().chain(roster).copied().map(String::from).collect();
            let writes = self.lead.as_mut().map(|lead| lead.give_up_on_returns(now)).unwrap_or_default();
            let check = Transaction { writes, reads, ..Transaction::default() };
            self.seat_check = Some((self.out.transact(|_| check), self.host.lineage().clone()));
        }
    }

    fn has_most_voters_at_its_site(&self, now: Time) -> bool {
        let count = self.lead.as_ref().and_then(|lead| lead.count(now, &self.directory, &self.post));
        count.is_some_and(|(count, _)| count.is_accepted_within(&self.config.site))
    }

    pub(super) fn handle_outcome(&mut self, now: Time, id: TransactionId, outcome: Option<Outcome>) {
        if let Some(((_, known), outcome)) = self.seat_check.take_if(|(check, _)| *check == id).zip(outcome.as_ref())
            && known.is_ahead_of(outcome, None)
        {
            return self.out.push(Output::StoreRolledBack);
        }
        if self.replica.handle_outcome(now, id, outcome.as_ref(), &mut self.out)
            || self.welcome_guests(id, outcome.as_ref())
        {
            return;
        }
        let before = self.directory.clone();
        outcome.iter().for_each(|outcome| self.directory.learn_from_store(&outcome.entries));
        if self.directory != before {
            self.note_new_directory();
        }
        if let Some((lead, outcome)) = self.lead.as_mut().zip(outcome.as_ref()) {
            lead.learn_from_store(now, outcome, &mut self.post);
        }
        let held = outcome.as_ref().filter(|outcome| outcome.held);
        if self.lead_seat.settle(now, id, outcome.is_some()) {
            if let Some(outcome) = held {
                tracing::info!(term = outcome.revision, "leading site {}", self.config.site);
                let former = before.lead(&self.config.site).map(|lead| lead.worker);
                let (term, bulletin) = (Term(outcome.revision), self.bulletin.as_deref());
                let lead = self.lead.insert(Lead::new(now, &self.config, term, bulletin, former));
                self.guest_list.iter().for_each(|list| lead.inherit_guests(now, list));
                if let Some(former) = former.filter(|&it| self.host.is_busy() && self.post.is_unresponsive(now, it)) {
                    lead.distrust(now, former);
                }
                self.next_seat_check = now + SEAT_CHECK;
            }
        } else if self.coordinator_seat.settle(now, id, outcome.is_some()) {
            match held.map(|outcome| (Term(outcome.revision), Catalog::decode(&outcome.entries))) {
                Some((_, Ok(catalog))) if !catalog.lineage.includes(&self.lineage_at_claim) => {
                    self.out.push(Output::StoreRolledBack);
                }
                Some((term, Ok(catalog))) => {
                    tracing::info!(%term, "coordinating");
                    let coordinator = self.coordinator.insert(Coordinator::new(now, &self.config, term, catalog));
                    coordinator.keeping_sites = self.host.keeping_sites();
                }
                Some((_, Err(entry))) => self.out.push(Output::StoreUnreadable(entry)),
                None => {}
            }
        } else if self.coordinator.take_if(|coordinator| !coordinator.survives(id, held)).is_some() {
            tracing::warn!("no longer coordinating: a write was refused, or its outcome is unknown");
        }
    }
}
