//! One worker: always a host of units, perhaps its site's lead, and then perhaps the coordinator too.

mod beat;
mod directory;
mod errands;
mod offices;
mod outputs;
mod registering;
mod replica;
mod seat;
mod visits;
mod witnessing;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use beat::BUSY_BEAT;
pub(crate) use directory::{Directory, Holder};
use errands::Asked;
pub(crate) use outputs::Outputs;
use registering::Registering;
use replica::Replica;
use seat::Seat;
use visits::Visits;
use witnessing::Awaiting;

use crate::{
    BlobName, Config, Incarnation, Input, Lineage, Output, RequestId, Time, TransactionId, WorkerId,
    coordinator::Coordinator,
    host::Host,
    keys,
    lead::Lead,
    notice::{Ballot, Bulletin, GuestList, Notice, SiteRoutes},
    post::{Errand, Letter, Mailbox, Mailboxes, Message, Post, Relays, Visit},
};

/// Its driver calls [`Worker::handle`] for everything that has happened, then [`Worker::poll`], carries out the
/// outputs, and sleeps until the next input or [`Worker::next_wake`].
pub struct Worker(Stage);

enum Stage {
    Registering(Box<Registering>),
    Running(Box<Running>),
}

struct Running {
    config: Config,
    incarnation: Incarnation,
    post: Post,
    mailboxes: Mailboxes,
    out: Outputs,

    host: Host,
    replica: Replica,
    lead: Option<Lead>,
    coordinator: Option<Coordinator>,
    /// As its driver was last told them.
    chores: Arc<[crate::Chore]>,

    directory: Directory,
    lead_seat: Seat,
    coordinator_seat: Seat,
    /// Since when this lead has had most voters at its site, and a slow link to the coordinator.
    better_placed_since: Option<Time>,
    /// What it knew of the store's history when it last claimed to coordinate. The claim must find all of that there.
    lineage_at_claim: Arc<Lineage>,
    next_seat_check: Time,
    /// The latest check, and what it knew of the store's history then.
    seat_check: Option<(TransactionId, Arc<Lineage>)>,
    /// The latest from any lead. They stand in until a new lead has issued its own.
    bulletin: Option<Arc<Bulletin>>,
    guest_list: Option<Arc<GuestList>>,
    routes: Arc<SiteRoutes>,

    visits: Visits,
    asked: BTreeMap<RequestId, Asked>,
    unanswered: Vec<(Time, Errand)>,
    awaiting_voters: BTreeMap<(WorkerId, Incarnation, RequestId), Awaiting>,
    ballot: Ballot,
    beat: Duration,
    last_beat: Time,
    /// How often it has been paused or without a lead.
    absences: u32,
    letters_due: Option<Time>,
    /// Something has happened that the roles have not yet looked at.
    stirred: bool,
}

impl Worker {
    /// `holdings` are the blobs on its disk, each checked against its hash, and the rest is what it last
    /// [remembered](Output::Remember) there.
    pub fn new(config: Config, holdings: Vec<BlobName>, lineage: Lineage) -> Self {
        let host = Host::new(&config, holdings, lineage);
        Self(Stage::Registering(Box::new(Registering::new(config, host))))
    }

    pub fn handle(&mut self, now: Time, input: Input) {
        match (&mut self.0, input) {
            (Stage::Running(running), input) => running.handle(now, input),
            (Stage::Registering(start), Input::Transacted(_, Some(outcome))) => {
                if start.handle_outcome(now, &outcome) {
                    let mut running = Running::new(now, start, Incarnation(outcome.revision));
                    running.directory.learn_from_store(&outcome.entries);
                    self.0 = Stage::Running(Box::new(running));
                }
            }
            (Stage::Registering(start), Input::Frame { from, frame })
                if start.config.is_guest() && !from.is_guest() =>
            {
                if let Some(Visit::Welcome { nonce, incarnation, lead }) = Visit::decode(&frame)
                    && nonce == start.config.nonce
                {
                    let mut running = Running::new(now, start, incarnation);
                    lead.into_iter().for_each(|lead| running.directory.learn_lead(&start.config.site, lead));
                    self.0 = Stage::Running(Box::new(running));
                }
            }
            (Stage::Registering(start), Input::Transacted(_, None)) => start.handle_failure(now),
            (Stage::Registering(start), Input::Request { id, request, patience }) => {
                start.asked.push((id, now.saturating_add(patience), *request));
            }
            (Stage::Registering(start), Input::Replicated { mark, has_failed }) => {
                start.replica.handle_written(now, mark, has_failed);
            }
            (Stage::Registering(start), input) => start.host.handle(now, input),
        }
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        match &mut self.0 {
            Stage::Registering(start) => start.poll(now),
            Stage::Running(running) => running.poll(now),
        }
    }

    /// Takes the place of a poll if the only input since the last was [`Input::Computed`]. It only hands out tasks and
    /// posts their letters, so it is quick, and judges nobody by what may not have been read yet.
    pub fn poll_tasks(&mut self, now: Time) -> Vec<Output> {
        let Stage::Running(running) = &mut self.0 else { return Vec::new() };
        running.host.poll_tasks(now, &running.post, &mut running.mailboxes, &mut running.out);
        running.dispatch_letters(now);
        running.post.flush(now, false, running.is_busy(), &mut running.out.list);
        std::mem::take(&mut running.out.list)
    }

    pub fn next_wake(&self) -> Time {
        match &self.0 {
            Stage::Registering(start) => start.next_attempt,
            Stage::Running(running) => running.next_wake(),
        }
    }

    /// The jobs that have a run, acknowledged or not, if this worker is the coordinator.
    pub fn jobs_with_runs(&self) -> Vec<crate::JobRecord> {
        let Stage::Running(running) = &self.0 else { return Vec::new() };
        running.coordinator.as_ref().map_or_else(Vec::new, Coordinator::jobs_with_runs)
    }

    /// Its present work, and how much memory its lead expects that to take.
    pub fn load(&self) -> crate::Load {
        let Stage::Running(running) = &self.0 else { return crate::Load::default() };
        running.host.load()
    }

    /// Those to which it keeps a link.
    pub fn peers(&self) -> Vec<WorkerId> {
        if let Stage::Running(running) = &self.0 {
            running.post.all_heard().map(|(id, _)| id).collect()
        } else {
            Vec::new()
        }
    }

    /// Just the second part of its [load](Self::load).
    pub fn load_bytes(&self) -> u64 {
        let Stage::Running(running) = &self.0 else { return 0 };
        running.host.load_bytes()
    }

    /// How many workers its site has, and how often it has come back from an absence in which it may have been forgotten.
    pub fn site_size_and_absences(&self) -> (u32, u32) {
        let Stage::Running(running) = &self.0 else { return (0, 0) };
        (running.site_size(), running.absences)
    }

    /// Whether [`Input::Outgrown`] could make it give back any memory.
    pub fn has_something_to_shed(&self) -> bool {
        matches!(&self.0, Stage::Running(running) if running.host.has_something_to_shed(&running.mailboxes))
    }
}

impl Running {
    fn new(now: Time, start: &mut Registering, incarnation: Incarnation) -> Self {
        let config = start.config.clone();
        let ask = |(id, deadline, request): (_, Time, _)| (id, Asked::new(now, request, deadline.saturating_sub(now)));
        Self {
            incarnation,
            post: Post::new(config.id, incarnation),
            mailboxes: Mailboxes::default(),
            out: std::mem::take(&mut start.out),
            host: std::mem::replace(&mut start.host, Host::new(&config, Vec::new(), Lineage::default())),
            replica: std::mem::take(&mut start.replica),
            lead: None,
            coordinator: None,
            chores: Arc::default(),
            directory: Directory::default(),
            lead_seat: Seat::new(keys::lead_seat(&config.site)),
            coordinator_seat: Seat::new(keys::COORDINATOR_SEAT.into()),
            lineage_at_claim: Arc::default(),
            next_seat_check: now,
            seat_check: None,
            bulletin: None,
            guest_list: None,
            visits: Visits::default(),
            routes: Arc::default(),
            asked: start.asked.drain(..).map(ask).collect(),
            unanswered: Vec::new(),
            awaiting_voters: BTreeMap::new(),
            ballot: Ballot::default(),
            better_placed_since: None,
            beat: BUSY_BEAT,
            last_beat: now,
            absences: 0,
            letters_due: None,
            stirred: true,
            config,
        }
    }

    fn handle(&mut self, now: Time, input: Input) {
        match input {
            Input::Frame { from, frame } => {
                for message in self.post.handle_packet(now, from, &frame, &mut self.out.list) {
                    match message {
                        Message::Letter(letter) => self.mailboxes.receive(letter),
                        Message::Errand(errand) => {
                            self.pass_on(now, *errand);
                            self.stirred = true;
                        }
                        Message::Notice(_) | Message::Circular(..) => unreachable!("the post files notices itself"),
                    }
                }
                self.handle_visits();
                return;
            }
            Input::Computed(computed) => return self.host.handle_computed(now, computed, &mut self.mailboxes),
            Input::Vitals(vitals) => return self.host.handle_vitals(now, vitals),
            Input::Outgrown { at_bytes, is_for_a_request } => {
                self.host.handle_outgrown(now, at_bytes, is_for_a_request, &mut self.mailboxes);
            }
            Input::Replicated { mark, has_failed } => self.replica.handle_written(now, mark, has_failed),
            Input::Disconnected(peer) => self.post.handle_disconnection(peer),
            Input::Transacted(id, outcome) => self.handle_outcome(now, id, outcome),
            Input::Request { id, request, patience } => {
                drop(self.asked.insert(id, Asked::new(now, *request, patience)))
            }
            other => self.host.handle(now, other),
        }
        self.stirred = true;
    }

    fn poll(&mut self, now: Time) -> Vec<Output> {
        let beat = self.take_beat(now);
        // What one role tells another on this same worker is acted on at once.
        let mut first = true;
        loop {
            let (news, beat) = (self.post.take_news(), beat && first);
            if news.restart {
                self.mailboxes.reconsider_all();
            }
            let lead_is_due = first && self.lead.as_ref().and_then(Lead::next_wake).is_some_and(|wake| now >= wake);
            if std::mem::take(&mut self.stirred) | news.notices | beat | lead_is_due {
                self.poll_roles(now, beat, news.plans);
            } else if !first {
                break;
            }
            let lead = self.directory.lead(&self.config.site);
            self.host.poll(now, beat, lead, &mut self.post, &mut self.mailboxes, &mut self.out);
            lead.into_iter().for_each(|lead| self.tend_replica(now, lead));
            first = false;
        }
        self.dispatch_letters(now);
        self.set_beat(now);
        if beat {
            self.post.relays = self.relays();
            let members = self.bulletin.as_ref().map_or(&[][..], |bulletin| &bulletin.members);
            self.post.follow_guest_list(now, members, self.guest_list.as_deref());
        }
        self.post.flush(now, beat, self.is_busy(), &mut self.out.list);
        std::mem::take(&mut self.out.list)
    }

    fn poll_roles(&mut self, now: Time, beat: bool, plans: bool) {
        self.tend_offices(now);
        self.follow_lead();
        if let Some(lead) = &mut self.lead {
            let setups = lead.setups_adopted();
            lead.poll(now, beat.then_some(self.beat), plans, &self.directory, &mut self.post);
            if lead.setups_adopted() != setups {
                self.mailboxes.reconsider_all();
            }
        }
        self.retry_unanswered(now);
        self.run_errands(now);
        self.answer_for_voters(now);
        if let Some(coordinator) = &mut self.coordinator {
            for errand in coordinator.poll(now, &self.directory, &mut self.post, &mut self.out) {
                self.pass_on(now, errand);
            }
        }
        if let Some(lead) = &mut self.lead {
            lead.report_ballots(now, &self.directory, &mut self.post);
        }
        let chores = self.coordinator.iter().flat_map(Coordinator::chores);
        if !chores.clone().map(|chore| chore.id).eq(self.chores.iter().map(|chore| chore.id)) {
            self.chores = chores.cloned().collect();
            self.out.push(Output::Chores(self.chores.clone()));
        }
    }

    fn tend_replica(&mut self, now: Time, lead: Holder) {
        let is_chosen = self.post.heard(lead.worker).is_some_and(|heard| heard.replicate == Some(lead.term));
        let is_wanted = is_chosen && self.host.has_had_trusted_orders();
        self.replica.scrub(now, self.config.scrub_interval, &mut self.out);
        self.replica.poll(now, is_wanted, self.host.lineage(), &self.post.library.deltas, &mut self.out);
        self.replica.state(now).into_iter().for_each(|state| self.post.tell(lead.worker, Notice::Replicated(state)));
        self.cast_ballot(lead);
    }

    fn follow_lead(&mut self) {
        let Some(lead) = self.directory.lead(&self.config.site) else { return };
        let Some(heard) = self.post.heard(lead.worker) else { return };
        let told = self.post.all_heard().filter_map(|(_, heard)| heard.routes.as_ref());
        let newest = told.filter(|it| it.edition.0 == lead.term).max_by_key(|it| it.edition);
        if let Some(routes) = newest.filter(|routes| routes.edition > self.routes.edition) {
            for (&track, _) in routes.tracks.iter().filter(|(track, it)| self.routes.tracks.get(track) != Some(it)) {
                self.mailboxes.of(track).reconsider_all();
            }
            self.routes = routes.clone();
        }
        match (&heard.guest_list, &mut self.guest_list) {
            (Some(list), own) => *own = Some(list.clone()),
            // This lead has started since, and never knew them.
            (None, Some(own)) if heard.briefing.is_some() && !own.guests.is_empty() => *own = Arc::default(),
            (None, _) => {}
        }
        // A briefing that was meant for an earlier start of this worker has tenures that are used up. One from an earlier
        // term of the same lead may be of any age.
        if let Some(briefing) =
            heard.briefing.clone().filter(|it| it.incarnation == self.incarnation && it.term >= lead.term)
        {
            self.host.brief(briefing.clone(), &mut self.post, &mut self.mailboxes);
            self.deputise(&briefing.hearers);
        }
        self.post
            .heard(lead.worker)
            .and_then(|heard| heard.called.as_ref())
            .inspect(|calls| self.host.hear_calls(calls));
    }

    fn deputise(&mut self, hearers: &[WorkerId]) {
        if hearers.is_empty() {
            return;
        }
        let layouts = self.post.library.layouts.keys().filter_map(|&model| self.post.library.notice_of(model));
        for notice in Vec::from_iter(layouts.chain([Notice::Routes(self.routes.clone())])) {
            hearers.iter().for_each(|&hearer| self.post.tell(hearer, notice.clone()));
        }
    }

    fn dispatch_letters(&mut self, now: Time) {
        let own_lead = self.directory.lead(&self.config.site).map(|lead| lead.worker);
        let next_hop = |letter: &Letter, is_written_here: bool| {
            let routes = self.routes.tracks.get(&letter.track).filter(|routes| routes.setup == letter.stamp.setup)?;
            let host = routes.host_of(letter.to);
            if host == Some(self.config.id) {
                return self.host.standby_for(letter);
            }
            // Only the lead relays the letters of other workers.
            (is_written_here || self.lead.is_some()).then_some(())?;
            host.or_else(|| match &self.lead {
                Some(lead) => Some(self.directory.lead(lead.site_of(letter.track, letter.to)?)?.worker),
                None => own_lead,
            })
        };
        let gap = |letter: &Letter| {
            let Some(routes) = self.routes.tracks.get(&letter.track) else { return Duration::ZERO };
            let gap = letter.relay_gap(routes.units);
            if !gap.is_zero() && routes.host_of(letter.to).is_none() { gap } else { Duration::ZERO }
        };
        let dispatch = |mailbox: &mut Mailbox| mailbox.dispatch(now, &mut self.post, next_hop, gap);
        self.letters_due = self.mailboxes.each().filter_map(dispatch).min();
    }

    /// Heirs come first, since they are brisk and keep connections to the other sites open.
    fn relays(&self) -> Relays {
        let (own, others): (Vec<_>, Vec<_>) =
            self.directory.leads.iter().partition(|(site, _)| **site == self.config.site);
        let leads = |leads: Vec<(_, &Holder)>| Vec::from_iter(leads.into_iter().map(|(_, lead)| lead.worker));
        let heirs = self.bulletin.iter().flat_map(|bulletin| bulletin.heirs.iter().copied());
        let (near, far) = (Vec::from_iter(heirs.chain(leads(own))), leads(others));
        let is_another = |worker: &WorkerId| !near.contains(worker) && !far.contains(worker);
        // Most workers of a large site are not told its members. They learn of a way when their lead finds it.
        let others = self.bulletin.iter().flat_map(|it| it.members.iter().copied()).filter(is_another).collect();
        let proven = self.post.relays_within_the_site().into_iter().filter(is_another).collect();
        Relays { near, far, others, proven }
    }

    /// How many workers and guests its site has, as far as it has heard.
    fn site_size(&self) -> u32 {
        let guests = self.guest_list.as_ref().map_or(0, |list| list.guests.len() as u32);
        guests + self.bulletin.as_ref().map_or(0, |bulletin| bulletin.size)
    }

    fn next_wake(&self) -> Time {
        let roles = [
            self.post.next_wake,
            self.letters_due,
            self.host.next_wake(),
            self.lead.as_ref().and_then(Lead::next_wake),
        ];
        roles.into_iter().flatten().fold(self.last_beat + self.beat, Time::min)
    }
}
