//! *Spares*: the copies beyond the two that a receipt needs. Nothing waits for them, and they come after all other work.
//!
//! A lead [counts](counting) what its site has of each dataset that the coordinator [cares](Care) for. It has a third copy
//! made, in [another rack](choice), and [asks](asking) other sites for the blocks that it is to [keep](crate::keepers) and
//! lacks: theirs, or its own after a loss. It [ships](shipping) what they ask for, at a [pace] that leaves the links to
//! jobs. When a disk runs short, its spares [move to others](yielding).
//!
//! As with all copies, nobody records where they are. A new lead counts again.

mod asking;
mod choice;
mod counting;
mod lull;
mod pace;
mod shipping;
mod yielding;

use std::{
    cell::RefCell,
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use asking::Asked;
pub(super) use choice::{Disk, Disks};
use counting::{Needs, Ward};
use freewheel_model::BlockId;
use lull::Lull;
use shipping::Shipping;
use yielding::Yielding;

use super::{
    Lead,
    plan::{Plan, ROUTINE_COPY},
};
use crate::{
    BlobName, Config, DatasetId, ModelId, Time, WorkerId,
    footprint::Footprint,
    notice::{Archive, Care, Cover, Covers, Notice, Orders, Rank, Scope, Trade, differences},
    post::Post,
    worker::{Directory, Holder},
};

/// A silent worker may be back in a moment.
const GRACE: Duration = Duration::from_millis(1500);
/// While jobs run, a dataset that is not a night's waits this long. Many are deleted sooner.
const SETTLING: Duration = Duration::from_secs(10);
/// So many datasets are copied within the site at a time, and so many are asked of other sites.
const AT_ONCE: usize = 8;
/// A dataset stays in view for this long after the last work on it, so that a late copy is no surprise.
const LINGERING: Duration = Duration::from_secs(1);
/// One for which nothing can be done rests, twice as long each time, or until something changes.
const RESTS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];
/// The counts cross between sites, so the more there are, the less often they are told.
const PAUSE_PER_COVER: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Spares {
    accounts: BTreeMap<DatasetId, Account>,
    /// Every plan looks at these, and there may be very many others: all that are not complete, and perhaps some more.
    open: BTreeSet<DatasetId>,
    /// Those that have left the orders. They are remembered until the list has come that may have them.
    leaving: BTreeSet<DatasetId>,
    /// What they were drawn up from.
    cares: (BTreeMap<DatasetId, Care>, Arc<Archive>, bool),
    sites: Vec<String>,
    wards: BTreeMap<ModelId, Vec<Ward>>,
    /// How many machines and racks a block can be spread over.
    breadth: (usize, usize),
    /// The newest dataset when each was first missed by this lead. It has no later one.
    silent_disks: BTreeMap<WorkerId, Option<DatasetId>>,
    newest_on_a_silent_disk: Option<DatasetId>,
    hung_disks: usize,
    /// The disks with room, and the other leads in reach.
    means: (Vec<WorkerId>, BTreeMap<String, Holder>),
    /// Every disk of every site that keeps blocks has answered, so what they all lack is a gap.
    has_all_answers: bool,
    resumes_at: Time,
    /// The archived datasets to keep in view, and until when.
    tended: BTreeMap<DatasetId, Time>,
    /// The filed manifests that this plan needs to read.
    recalls: BTreeSet<BlobName>,
    asked: BTreeMap<(DatasetId, BlockId), Asked>,
    lull: Lull,
    shipping: Shipping,
    yielding: Yielding,
    told: Arc<Covers>,
    /// Whether there is more to tell, and when it may be told.
    has_news: bool,
    tells_at: Time,
    next_look: Option<Time>,
}

/// What is known of one dataset, even while it is out of view.
struct Account {
    care: Care,
    opened_at: Time,
    /// `None` until it is counted, and again once the site has lost anything.
    cover: Option<Cover>,
    /// How many blobs it then had, and whether any was spare.
    blobs: usize,
    has_spares: bool,
    /// Some block has another version beside the pinned one.
    has_strays: bool,
    is_complete: bool,
    /// At its last count no copy could be made within the site, and nothing has changed since.
    is_done_here: bool,
    lacks_row_lists: bool,
    rest: (Time, Duration),
    /// The sites that have said that they lack a block, since it last rested.
    refusals: BTreeSet<(BlockId, String)>,
    /// The blocks that no site could give, since anything last changed.
    gaps: BTreeSet<BlockId>,
}

/// What one plan goes by.
struct Scene<'a> {
    now: Time,
    lead: &'a Lead,
    orders: &'a Orders,
    post: &'a Post,
    scope: Scope,
    disks: Disks<'a>,
    /// The other sites' leads that are in reach.
    partners: BTreeMap<String, Holder>,
    has_jobs: bool,
    footprints: RefCell<BTreeMap<ModelId, Footprint<'a>>>,
}

impl Scene<'_> {
    /// Whether the census of a dataset is complete.
    fn sees(&self, dataset: DatasetId) -> bool {
        self.scope.covers(dataset) && self.lead.have_all_told_of(dataset, self.post)
    }
}

impl Lead {
    pub(super) fn tend_spares(
        &mut self,
        now: Time,
        orders: &Orders,
        directory: &Directory,
        post: &mut Post,
        plan: &mut Plan,
    ) {
        let others = || directory.leads.iter().filter(|(site, lead)| **site != self.site && lead.worker != post.me());
        let in_reach = others().filter(|(_, lead)| !post.is_silent(now, lead.worker, 1));
        let partners = in_reach.map(|(site, &lead)| (site.clone(), lead)).collect();
        let blank = Trade { term: self.term, is_final: self.have_all_disks_answered(), ..Trade::default() };
        let mut trades = BTreeMap::from_iter(others().map(|(site, _)| (site.as_str(), blank.clone())));

        let mut spares = std::mem::take(&mut self.spares);
        let (scope, reserve) = (Scope::new(&orders.live, &self.curator.review), self.disk_reserve(orders, post));
        let (disks, has_jobs) = (self.disks(reserve), orders.works().any(|work| work.running));
        let scene =
            Scene { now, lead: self, orders, post, scope, disks, partners, has_jobs, footprints: RefCell::default() };
        spares.open_accounts(&scene);
        spares.note_changes(&scene);
        spares.make(&scene, plan);
        spares.ship(&scene, &mut trades, plan);
        spares.ask(&scene, &mut trades);
        spares.give_way(&scene, reserve, plan);
        spares.draw_up_covers(&scene, reserve);
        let awaited =
            Vec::from_iter(spares.recalls.iter().map(|it| it.dataset).filter(|&it| scene.manifest(it).is_none()));

        for (site, trade) in trades {
            post.tell(directory.leads[site].worker, Notice::Trade(Arc::new(trade)));
        }
        directory.leads.values().for_each(|lead| post.tell(lead.worker, Notice::Covers(spares.told.clone())));
        spares.tended.retain(|_, until| now < *until);
        let recalls = std::mem::take(&mut spares.recalls);
        for &manifest in &recalls {
            self.sources(manifest).into_iter().for_each(|holder| plan.of(holder).recalls.push(manifest));
        }
        let tended = spares.tended.keys().copied().chain(awaited);
        self.plan_is_stale |= self.curator.tend(tended.filter(|it| !orders.datasets.contains_key(it)).collect());
        self.spares = spares;
    }

    /// A disk takes spares only while it has twice the `reserve` free, so that they do not come and go.
    pub(super) fn disks(&self, reserve: u64) -> Disks<'_> {
        self.disks_of(reserve, |id| self.members.well_profile(id).is_some())
    }

    /// Only workers that are set aside for their processors have room. Spares can wait for those, but a leaver's cannot.
    pub(super) fn disks_of_last_resort(&self) -> Disks<'_> {
        let is_only_slow = |id| {
            self.members.is_unfit_to_host(id) && self.members.keeper_profile(id).is_some_and(|it| it.trouble.is_none())
        };
        self.disks_of(0, is_only_slow)
    }

    fn disks_of(&self, reserve: u64, may_take: impl Fn(WorkerId) -> bool) -> Disks<'_> {
        let disk = |&id: &WorkerId| {
            let profile = self.members.keeper_profile(id)?;
            let has_room = may_take(id) && profile.room.disk.is_none_or(|disk| disk.bytes / 2 >= reserve);
            Some(Disk { id, machine: &profile.machine, rack: &profile.rack, has_room })
        };
        Disks::new(self.members.alive.keys().filter_map(disk))
    }
}

impl Spares {
    pub fn new(config: &Config) -> Self {
        Self { shipping: Shipping::new(config.off_site_bytes_per_s), ..Self::default() }
    }

    pub fn needs_attention(&self, now: Time) -> bool {
        self.next_look.is_some_and(|at| now >= at)
            || self.has_news
            || !(self.tended.is_empty() && self.asked.is_empty())
            || self.shipping.is_busy()
            || self.yielding.is_busy()
    }

    /// The other sites' leads that were in reach at the last plan.
    pub fn partners(&self) -> impl Iterator<Item = Holder> {
        self.means.1.values().copied()
    }

    /// Some worker has come, or has gone or lost a blob.
    pub fn handle_turnover(&mut self, now: Time, has_lost_none: bool) {
        self.accounts.values_mut().for_each(Account::wake);
        if !has_lost_none {
            self.forget_counts();
            if now >= self.resumes_at + GRACE {
                self.resumes_at = now + GRACE;
            }
        }
    }

    fn forget_counts(&mut self) {
        self.accounts.values_mut().for_each(|account| (account.cover, account.is_complete) = (None, false));
        self.open.extend(self.accounts.keys());
        (self.has_news, self.tells_at) = (true, Time::ZERO);
    }

    fn keep_in_view(&mut self, now: Time, dataset: DatasetId) {
        self.tended.insert(dataset, now + LINGERING);
    }

    fn open_accounts(&mut self, Scene { now, lead, orders, .. }: &Scene) {
        let archive = &lead.curator.archive;
        let is_in_step = archive.edition >= orders.archive_edition;
        if Arc::ptr_eq(archive, &self.cares.1) && (&orders.cares, is_in_step) == (&self.cares.0, self.cares.2) {
            return;
        }
        let (ordered, listed, _) =
            std::mem::replace(&mut self.cares, (orders.cares.clone(), archive.clone(), is_in_step));
        let mut changed = std::mem::take(&mut self.leaving);
        changed
            .extend(differences(&ordered, &orders.cares).into_iter().chain(differences(&listed.cares, &archive.cares)));
        self.wards.retain(|model, _| orders.models.contains_key(model));
        for dataset in changed {
            let Some(care) = lead.care_of(dataset, orders) else {
                if !is_in_step {
                    self.leaving.insert(dataset);
                } else {
                    self.has_news |= self.accounts.remove(&dataset).is_some();
                }
                continue;
            };
            self.open.insert(dataset);
            let account = self.accounts.entry(dataset).or_insert_with(|| Account::new(*now, care));
            // More may now be asked of it, and other sites' blocks count only once a result depends on them.
            // Once it is archived, a site that has none of its model's blocks must ask for its manifest.
            let is_filed = !orders.cares.contains_key(&dataset);
            let lacks_manifest = is_filed && lead.placements.get(&care.model).is_none_or(|it| it.blocks() == 0);
            if std::mem::replace(&mut account.care, care) != care || lacks_manifest || is_filed && account.has_strays {
                account.is_complete = false;
                account.wake();
            }
        }
    }

    /// Returns the newest dataset that any of them may have.
    fn note_silent_disks(&mut self, lead: &Lead) -> Option<DatasetId> {
        let newest = self.accounts.keys().next_back().copied();
        let Some(listed) = lead.attendance.listed() else { return newest };
        let silent = listed.filter(|&id| !lead.has_its_disk_answered(id));
        self.silent_disks = silent.map(|id| (id, self.silent_disks.get(&id).copied().unwrap_or(newest))).collect();
        self.silent_disks.values().copied().max()?
    }

    fn note_changes(&mut self, scene: &Scene) {
        let means = (scene.disks.with_room().collect(), scene.partners.clone());
        let breadth = (scene.disks.machines.min(scene.lead.most_copies), scene.disks.racks.min(2));
        let has_all_answers = scene.orders.sites.iter().all(|site| match *site == scene.lead.site {
            true => scene.lead.have_all_disks_answered(),
            false => scene.trade_of(site).is_some_and(|trade| trade.is_final),
        });
        let has_other_answers = std::mem::replace(&mut self.has_all_answers, has_all_answers) != has_all_answers;
        if has_other_answers || (&means, breadth, &scene.orders.sites) != (&self.means, self.breadth, &self.sites) {
            self.accounts.values_mut().for_each(Account::wake);
            self.yielding.search_again();
        }
        if self.sites != scene.orders.sites {
            (self.sites, self.wards) = (scene.orders.sites.clone(), BTreeMap::new());
            self.forget_counts();
        }
        let hung_disks = scene.lead.members.hung.len();
        if std::mem::replace(&mut self.hung_disks, hung_disks) != hung_disks {
            self.forget_counts();
        }
        let newest = self.note_silent_disks(scene.lead);
        if std::mem::replace(&mut self.newest_on_a_silent_disk, newest) != newest || breadth != self.breadth {
            self.accounts.values_mut().for_each(|account| account.is_complete = false);
            self.open.extend(self.accounts.keys());
        }
        (self.means, self.breadth) = (means, breadth);
    }

    /// Counts what is in view, and then works on the datasets that come first: by rank, and then the newest.
    ///
    /// Copies within the site have turns of their own, so that they never wait for a link.
    fn make(&mut self, scene: &Scene, plan: &mut Plan) {
        self.close_requests(scene);
        let (now, mut needs) = (scene.now, self.count(scene));
        let is_held_back = self.lull.holds_back(now, scene.orders);
        let due_at = |account: &Account| {
            let settles = scene.has_jobs && account.care.rank > Rank::EquationsOfNight;
            account.rest.0.max(self.resumes_at).max(if settles { account.opened_at + SETTLING } else { Time::ZERO })
        };
        self.open.retain(|dataset| self.accounts.get(dataset).is_some_and(|account| !account.is_complete));
        let open = || self.open.iter().map(|dataset| (dataset, &self.accounts[dataset]));
        self.next_look = open().map(|(_, account)| due_at(account)).min();
        let due = open().filter(|(_, account)| now >= due_at(account));
        let mut agenda = Vec::from_iter(due.map(|(&dataset, account)| (account.rank(), Reverse(dataset))));
        agenda.sort_unstable();
        let (mut busy, mut turns_here, mut turns_on_links) = (BTreeSet::new(), AT_ONCE, AT_ONCE);
        for (_, Reverse(dataset)) in agenda {
            let (may_copy, may_ask) = (turns_here > 0 && !self.accounts[&dataset].is_done_here, turns_on_links > 0);
            if !may_copy && !may_ask {
                continue;
            }
            // One more count takes in the gaps that are found now.
            self.keep_in_view(now, dataset);
            turns_here -= usize::from(may_copy);
            let Some(Needs { copies, lacking, strays }) = needs.remove(&dataset) else {
                turns_on_links -= usize::from(may_ask);
                continue;
            };
            strays.into_iter().for_each(|stray| self.yielding.order_deletion(scene, stray));
            for (name, takers) in copies.iter().filter(|_| may_copy && !is_held_back) {
                let mut sources = scene.lead.sources(*name);
                // While jobs run, a worker sends one spare at a time.
                if let Some(first) = sources.iter().position(|&source| !scene.has_jobs || busy.insert(source)) {
                    sources.rotate_left(first);
                    plan.copy(*name, &sources, takers, ROUTINE_COPY);
                }
            }
            if may_ask && self.open_requests(scene, dataset, &lacking) {
                turns_on_links -= 1;
            } else if may_ask && copies.is_empty() {
                self.accounts.entry(dataset).and_modify(|account| account.take_a_rest(now));
            }
        }
    }

    fn draw_up_covers(&mut self, scene: &Scene, reserve: u64) {
        let has_room = scene.disks.with_room().next().is_some();
        let are_too_few = |disks: &Disks| disks.spread(disks.with_room()).machines.len() < self.breadth.0;
        // A worker that is only set aside will take its spares later.
        let is_short = are_too_few(&scene.disks) && are_too_few(&scene.lead.disks_of(reserve, |_| true));
        self.has_news |=
            (scene.lead.term, has_room, is_short) != (self.told.term, self.told.has_room, self.told.is_short);
        if self.has_news && scene.now >= self.tells_at {
            let counted = self.accounts.iter().filter_map(|(&dataset, it)| Some((dataset, it.cover.clone()?)));
            let (term, sites, datasets) = (scene.lead.term, self.sites.clone(), BTreeMap::from_iter(counted));
            (self.has_news, self.tells_at) = (false, scene.now + PAUSE_PER_COVER * datasets.len() as u32);
            self.told = Arc::new(Covers { term, sites, datasets, has_room, is_short });
        }
    }
}

impl Account {
    fn new(now: Time, care: Care) -> Self {
        Self {
            care,
            opened_at: now,
            cover: None,
            blobs: 0,
            has_spares: false,
            has_strays: false,
            is_complete: false,
            is_done_here: false,
            lacks_row_lists: false,
            rest: Default::default(),
            refusals: BTreeSet::new(),
            gaps: BTreeSet::new(),
        }
    }

    /// No result can be read without the lists of its rows.
    fn rank(&self) -> Rank {
        if self.lacks_row_lists { self.care.rank.of_its_results() } else { self.care.rank }
    }

    fn take_a_rest(&mut self, now: Time) {
        let length = (2 * self.rest.1).clamp(RESTS[0], RESTS[1]);
        self.rest = (now + length, length);
        self.refusals.clear();
    }

    fn wake(&mut self) {
        (self.rest, self.is_done_here) = Default::default();
        self.refusals.clear();
        self.gaps.clear();
    }
}
