//! The role of one worker at each site: it judges who is alive, places units and copies, sums the site's tallies, and
//! relays all that crosses the slow links.
//!
//! A lead keeps nothing that its successor cannot learn from the workers. Two that both believe they lead waste effort,
//! and can do no other harm.

mod abdication;
mod archive;
mod attendance;
mod awaiting;
mod cast;
mod census;
mod copies;
mod curator;
mod deputies;
mod directing;
mod former_folders;
mod guests;
mod health;
mod hedging;
mod lateness;
mod lending;
mod losses;
mod makings;
mod march;
mod members;
mod placement;
mod placing;
mod plan;
mod planning;
mod quarantine;
mod release;
mod relief;
mod repair;
mod replicas;
mod returns;
mod room;
mod spares;
mod standbys;
mod summary;
mod views;
mod voting;
mod watch;
mod way_out;
mod witnesses;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use abdication::Abdication;
use attendance::Attendance;
use cast::Cast;
use census::Census;
use copies::LoneRack;
use curator::Curator;
use freewheel_iteration::UnitId;

use hedging::Arrivals;
use lateness::Lateness;
use losses::Losses;
use members::Members;
use placement::Placement;
use plan::Requests;
pub(crate) use quarantine::Ailment;
use quarantine::Quarantine;
use release::{Handover, Leaver};
use relief::Relief;
use returns::Returns;
use spares::Spares;
use voting::Voting;
use way_out::WayOut;

use crate::{
    BlobName, Config, DatasetId, MakingId, MakingOutcome, ModelId, RunId, Term, Time, TrackId, WorkerId,
    notice::{Bulletin, Orders, RunOrder, RunsByTrack, SiteRoutes, Storage, Work},
    post::Post,
    room::SiteRoom,
    worker::Directory,
};

/// How long a new lead waits for the last one's members to follow it, before it gives their units away.
const MUSTER: Duration = Duration::from_millis(600);
const MUSTER_PER_MEMBER: Duration = Duration::from_millis(15);
/// Planning takes time in proportion to the site's copies and units, and is spaced so that it stays a small part of the lead's.
const PAUSE_PER_COPY: Duration = Duration::from_micros(8);
/// By what factor the pause is shorter while the job's end waits for a plan.
const HASTE: u32 = 4;
/// Plans are also made anew this often while something is short of copies, and in haste if somebody waits for it.
const REVIEW: Duration = Duration::from_millis(250);

pub(crate) struct Lead {
    site: String,
    term: Term,
    /// On how many machines a blob must be, and on how many it may come to be with its spares.
    copies: usize,
    most_copies: usize,
    lone_rack: LoneRack,
    members: Members,
    /// Members of the last lead that have yet to follow this one.
    mustering: BTreeSet<WorkerId>,
    muster_ends: Time,
    census: Census,
    /// The same of the guests, whose blobs are no copies.
    caches: Census,
    placements: BTreeMap<ModelId, Placement>,
    casts: BTreeMap<TrackId, Cast>,
    setups_adopted: u64,
    /// The runs that the site was in when this lead took over.
    inherited: BTreeSet<RunId>,
    highest_runs: BTreeMap<TrackId, RunOrder>,

    /// The orders that the present plan answers.
    planned: Option<Arc<Orders>>,
    plan_is_stale: bool,
    next_plan: Time,
    /// The time steps in which the site is ready, and when one may next be due to be called.
    ready: RunsByTrack,
    next_call: Option<Time>,
    lateness: Lateness,
    relief: Relief,
    quarantine: Quarantine,
    abdication: Abdication,
    bulletin: Option<Arc<Bulletin>>,
    routes: Arc<SiteRoutes>,
    storage: Storage,
    /// The makings that have ended here.
    made: BTreeMap<MakingId, MakingOutcome>,
    room: SiteRoom,
    attendance: Attendance,
    returns: Returns,
    voting: Voting,
    /// The members that keep a replica of the catalog.
    replicating: BTreeSet<WorkerId>,
    /// A version that too few of those have, and since when.
    unreplicated: Option<(u64, Time)>,
    losses: Losses,
    curator: Curator,
    spares: Spares,
    /// When it first saw the horizon that its receipts answer, and whether one is withheld until a holder has answered.
    roll_called_at: Time,
    awaits_roll_call: bool,
    /// The members that are draining.
    leaving: BTreeMap<WorkerId, Leaver>,
    /// Those of them that have blobs of the working set still to hand over.
    handover: Handover,
    short_since: BTreeMap<BlobName, Time>,
    arrivals: BTreeMap<DatasetId, Arrivals>,
    requests: Requests,
    upsets: u64,
    latest_upset: Option<String>,
    lately_lost: Option<WorkerId>,
    silent_sites: BTreeSet<String>,
    way_out: WayOut,
}

impl Lead {
    /// It carries on from the last `bulletin` that it had, and from the `former` lead.
    pub fn new(now: Time, config: &Config, term: Term, bulletin: Option<&Bulletin>, former: Option<WorkerId>) -> Self {
        let known: BTreeSet<_> = bulletin.iter().flat_map(|it| it.members.iter().copied()).chain(former).collect();
        let mut quarantine = Quarantine::default();
        bulletin.iter().flat_map(|it| &it.aside).for_each(|(&worker, &ailment)| quarantine.note(now, worker, ailment));
        Self {
            site: config.site.clone(),
            term,
            copies: config.copies,
            most_copies: config.copies + usize::from(config.makes_third_copies),
            lone_rack: LoneRack::default(),
            mustering: known.clone(),
            muster_ends: now + MUSTER + MUSTER_PER_MEMBER * known.len() as u32,
            members: Members { known, ..Members::default() },
            census: Census::default(),
            caches: Census::default(),
            placements: BTreeMap::new(),
            casts: BTreeMap::new(),
            setups_adopted: 0,
            inherited: BTreeSet::new(),
            highest_runs: BTreeMap::new(),
            planned: None,
            plan_is_stale: true,
            next_plan: now,
            ready: RunsByTrack::new(),
            next_call: None,
            lateness: Lateness::default(),
            relief: Relief::default(),
            quarantine,
            abdication: Abdication::new(former.is_none()),
            bulletin: None,
            routes: Arc::new(SiteRoutes { edition: (term, 0), ..SiteRoutes::default() }),
            storage: Storage::default(),
            made: BTreeMap::new(),
            room: SiteRoom::default(),
            attendance: Attendance::default(),
            returns: Returns::default(),
            voting: Voting::new(now, config.nonce),
            replicating: BTreeSet::new(),
            unreplicated: None,
            losses: Losses::default(),
            curator: Curator::default(),
            spares: Spares::new(config),
            roll_called_at: now,
            awaits_roll_call: false,
            leaving: BTreeMap::new(),
            handover: Handover::default(),
            short_since: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            requests: Requests::new(),

            upsets: 0,
            latest_upset: None,
            lately_lost: former,
            silent_sites: BTreeSet::new(),
            way_out: WayOut::default(),
        }
    }

    pub fn term(&self) -> Term {
        self.term
    }

    pub fn is_busy(&self) -> bool {
        let awaited = |orders: &Arc<Orders>| orders.datasets.values().any(|dataset| dataset.awaited);
        !self.mustering.is_empty() || self.planned.as_ref().is_some_and(awaited)
    }

    pub fn next_wake(&self) -> Option<Time> {
        self.plan_is_stale.then_some(self.next_plan).into_iter().chain(self.next_call).min()
    }

    /// Rises whenever it may have found a way for letters that had none.
    pub fn setups_adopted(&self) -> u64 {
        self.setups_adopted
    }

    pub fn site_of(&self, track: TrackId, unit: UnitId) -> Option<&str> {
        self.casts.get(&track)?.site_of(unit)
    }

    pub fn poll(&mut self, now: Time, beat: Option<Duration>, news: bool, directory: &Directory, post: &mut Post) {
        let needs_review = self.storage.short_of_copies > 0
            || !self.requests.is_empty()
            || self.curator.needs_attention()
            || self.spares.needs_attention(now)
            || !self.leaving.is_empty();
        let review = if self.arrivals.is_empty() { REVIEW } else { REVIEW / HASTE };
        self.plan_is_stale |= news || (needs_review && now >= self.next_plan + review);
        self.plan_is_stale |= self.awaits_roll_call && beat.is_some();
        // Orders may come before the news that their sender is the coordinator.
        let (newest, planned) = (self.orders(directory, post), self.planned.as_ref().map(Arc::as_ptr));
        self.plan_is_stale |= self.mustering.is_empty() && newest.as_ref().map(Arc::as_ptr) != planned;
        // The whole job waits for new work to be passed on, and its client for a confirmation to be witnessed. So neither
        // waits for the pause between plans.
        let confirmations = |orders: &Option<Arc<Orders>>| orders.as_ref().map(|it| it.live.lineage.confirmations());
        let last_making = |orders: &Option<Arc<Orders>>| orders.as_ref()?.makings.keys().next_back().copied();
        if newest.iter().flat_map(|it| it.works()).ne(self.planned.iter().flat_map(|it| it.works()))
            || self.mustering.is_empty() && last_making(&newest) > last_making(&self.planned)
            || self.mustering.is_empty() && confirmations(&newest) > confirmations(&self.planned)
        {
            self.next_plan = self.next_plan.min(now);
        }
        let plan_is_due = self.plan_is_stale && now >= self.next_plan;
        if beat.is_some() || plan_is_due {
            self.keep_watch(now, beat, directory, post);
        }
        self.follow_electorate(now, directory, post);
        if let Some(coordinator) = directory.coordinator {
            if self.mustering.is_empty() {
                self.direct_replicas(post);
            }
            self.report_witnesses(coordinator.worker, post);
        }
        let has_summed = self.reduce(post);
        if has_summed && self.casts.values().any(|cast| cast.work.snapshot.is_some()) {
            (self.plan_is_stale, self.next_plan) = (true, now);
        }
        let plans_now = self.plan_is_stale && now >= self.next_plan;
        if plans_now {
            self.plan_is_stale = false;
            self.plan(now, directory, post);
            let units: usize = self.placements.values().map(|placement| placement.units.len()).sum();
            let haste = if self.is_pressed() { HASTE } else { 1 };
            self.next_plan = now + PAUSE_PER_COPY * (self.census.len() + self.caches.len() + 2 * units) as u32 / haste;
        }
        let has_become_ready = self.call_steps(now, directory, post);
        let Some(coordinator) = directory.coordinator.filter(|_| self.mustering.is_empty()) else { return };
        self.report_makings(coordinator.worker, post);
        if plans_now || beat.is_some() || has_summed {
            self.report_state(now, coordinator.worker, post);
        }
        if plans_now || beat.is_some() || has_become_ready {
            self.report_progress(coordinator.worker, post);
        }
    }

    /// Whether a job's end may be waiting for nothing but this site's receipts.
    fn is_pressed(&self) -> bool {
        self.casts.values().any(|cast| !cast.tallied.is_empty() && cast.work.snapshot.is_some_and(|it| it.is_pressing))
    }

    /// The cast that matters most here: of the running jobs, the largest of the highest priority, or else the last to run.
    fn foremost(&self) -> Option<&Cast> {
        self.casts.values().filter(|cast| !cast.parts.is_empty()).max_by_key(|cast| {
            let Work { run, running, priority, .. } = cast.work;
            (running.then_some((priority, cast.layout.active(), Reverse(run.job))), run.run)
        })
    }

    fn upset(&mut self, what: String) {
        tracing::info!("{what}");
        (self.upsets, self.latest_upset) = (self.upsets + 1, Some(what));
    }
}

/// Keeps the old allocation if nothing has changed, so that telling it to every member again compares only pointers.
fn share<T: PartialEq>(kept: &mut Option<Arc<T>>, new: T) -> Arc<T> {
    kept.take_if(|kept| **kept != new);
    kept.get_or_insert_with(|| Arc::new(new)).clone()
}
