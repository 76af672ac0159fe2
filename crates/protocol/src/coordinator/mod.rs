//! The role of one lead in the cluster: it admits models and jobs, runs them side by side, calls snapshots, and is the only
//! writer of the catalog.
//!
//! What to do after each snapshot is for the job's [strategy](freewheel_strategy) to say.
//!
//! It hears from the leads alone, and the iteration does not wait for it. Its successor reads the catalog, asks the
//! leads what is running, and carries on.

mod admission;
mod archiving;
mod calling;
mod cares;
mod conclusion;
mod drafts;
mod election;
mod expiry;
mod fit;
mod jobs;
mod ledger;
mod losses;
mod makings;
mod march;
mod models;
mod move_time;
mod numbering;
mod orders;
mod ownership;
mod queue;
mod refiling;
mod relocation;
mod replacement;
mod requests;
mod rescue;
mod resting;
mod run;
mod series;
mod sites;
mod snapshot;
mod survival;
mod timing;
mod tombstones;
mod tracks;
mod trust;
mod vigil;

use std::{collections::BTreeMap, time::Duration};

use archiving::Archiving;
use drafts::Drafts;
use election::Election;
use expiry::Expiry;
use ledger::Ledger;
use queue::Crowding;
use refiling::Refiling;
use requests::Waiting;
use rescue::Rescues;
use resting::Resting;
use run::Run;
use series::Conductor;
use sites::{LastWell, Sites};
use tombstones::Burials;
use tracks::Tracks;
use trust::Trust;

use crate::{
    Catalog, Config, Incarnation, JobId, Outcome, Refusal, Reply, RequestId, Term, Time, TransactionId, WorkerId,
    notice::{Count, Electorate, Notice},
    post::{Errand, Post},
    worker::{Directory, Outputs},
};

type ErrandKey = (WorkerId, Incarnation, RequestId);

pub(crate) struct Coordinator {
    me: WorkerId,
    copies: usize,
    copies_off_site: bool,
    /// See [`Orders::sites`](crate::notice::Orders::sites). At first they are its predecessor's.
    pub keeping_sites: Vec<String>,
    checkpoint_interval: Duration,
    relocate_after: Option<Duration>,
    recent_jobs: usize,
    one_job_at_a_time: bool,
    took_office: Time,
    trust: Trust,
    election: Election,
    /// Lower numbers were given out by earlier coordinators.
    first_number: u64,
    /// The version of the catalog that it found.
    first_version: u64,
    ledger: Ledger,
    drafts: Drafts,
    archiving: Archiving,
    refiling: Refiling,
    resting: Resting,
    burials: Burials,
    sites_last_well: BTreeMap<String, LastWell>,
    waiting: BTreeMap<ErrandKey, Waiting>,
    replies: BTreeMap<ErrandKey, (Time, Result<Reply, Refusal>)>,
    replies_swept_at: Time,
    runs: BTreeMap<JobId, Run>,
    tracks: Tracks,
    crowding: Crowding,
    expiry: Expiry,
    conductor: Conductor,
    rescues: Rescues,
}

impl Coordinator {
    pub fn new(now: Time, config: &Config, term: Term, catalog: Catalog) -> Self {
        let ledger = Ledger::new(term, config.nonce, config.started_at.saturating_add(now), catalog);
        Self {
            me: config.id,
            copies: config.copies,
            copies_off_site: config.off_site_bytes_per_s > 0.0,
            keeping_sites: Vec::new(),
            checkpoint_interval: config.checkpoint_interval,
            relocate_after: config.relocate_after,
            recent_jobs: config.recent_jobs,
            one_job_at_a_time: config.one_job_at_a_time,
            took_office: now,
            trust: Trust::Awaited,
            election: Election::default(),
            first_number: ledger.numbering.first,
            first_version: ledger.agreed.version(),
            ledger,
            drafts: Drafts::default(),
            archiving: Archiving::default(),
            refiling: Refiling::default(),
            resting: Resting::default(),
            burials: Burials::default(),
            sites_last_well: BTreeMap::new(),
            waiting: BTreeMap::new(),
            replies: BTreeMap::new(),
            replies_swept_at: now,
            runs: BTreeMap::new(),
            tracks: Tracks::default(),
            crowding: Crowding::default(),
            expiry: Expiry::default(),
            conductor: Conductor::default(),
            rescues: Rescues::default(),
        }
    }

    pub fn term(&self) -> Term {
        self.ledger.term
    }

    /// Whether it may stay in office, given a transaction's outcome if that is known to have held.
    pub fn survives(&mut self, id: TransactionId, held: Option<&Outcome>) -> bool {
        self.election.handle_outcome(id, held);
        self.ledger.handle_outcome(id, held)
    }

    /// Returns the errands that it has answered.
    pub fn poll(&mut self, now: Time, directory: &Directory, post: &mut Post, out: &mut Outputs) -> Vec<Errand> {
        let (lineage, voters) = (self.ledger.agreed.lineage.clone(), self.ledger.agreed.voters.clone());
        let electorate = Electorate { term: self.term(), lineage: lineage.clone(), voters: voters.clone() };
        directory.leads.values().for_each(|lead| post.tell(lead.worker, Notice::Electorate(electorate.clone())));
        let count = Count::new(now, &lineage, &voters, directory, post);
        let has_new_voters = self.tend_voters(now, &count, trust::latest_roster(directory, post), out);
        let may_write = self.seek_trust(now, has_new_voters || count.is_accepted());
        if !self.ledger.open(may_write, out) {
            return self.stand_by(now, directory, post);
        }
        let sites = Sites::survey(now, directory, post, self.copies, self.relocate_after, &mut self.sites_last_well);
        self.keeping_sites = sites.keeping(&self.keeping_sites);
        self.tend_makings(now, &sites);
        let answered = self.answer_requests(now, &sites, &count);
        self.admit_drafts(now, &sites);
        self.relocate_jobs(&sites);
        self.relocate_series(&sites);
        self.rescue(now, &sites);
        self.tend_runs(now, &sites);
        if self.tend_series() {
            self.tend_runs(now, &sites);
            self.tend_series();
        }
        self.conduct_series(now);
        self.delete_released_members(now, &sites);
        self.expire_results(now, &sites);
        self.forget_spent_batches();
        self.sweep_tombstones(now);
        self.archive_old_jobs(now, &sites);
        self.seek_lost_manifests(now, &sites);
        self.dispel_doubts(directory, post);
        self.wake_models();
        if self.ledger.is_write_due() {
            self.ledger.write(&self.datasets_with([&self.ledger.wanted]).into_keys().collect(), out);
        }
        self.give_orders(now, &sites, post);
        answered
    }
}
