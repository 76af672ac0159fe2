//! What the leads have said, and the last level of the reduction.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_model::{BlockId, Layout};

use super::move_time::SHORTEST_WAIT;
use crate::{
    Culprit, DatasetId, JobId, MakingId, MakingOutcome, Manifest, Refusal, RunId, SiteView, SnapshotNumber, Time,
    WorkerId,
    defect::Defects,
    name_blocks,
    notice::{Covers, Progress, RunOrder, SiteState, Storage, Tallied},
    post::Post,
    worker::Directory,
};

/// A site that is silent for this long is *absent*. That is several times what it takes to replace a lead.
const ABSENCE: Duration = Duration::from_secs(10);

/// A site that has had trouble with storing for this long is *stuck*. Less may be a restart, or a disk that hesitates.
const LASTING_TROUBLE: Duration = Duration::from_secs(2);

pub(super) const ADVICE: &str =
    "Bring it back, or load the model again under the same name, which puts those blocks at the other sites";

/// When a site was last in reach, and when it last had no trouble with storing. At first, when it was looked for.
pub(super) struct LastWell {
    heard_at: Time,
    stored_at: Time,
    /// When it was last absent or stuck.
    failed_at: Time,
}

pub(super) struct Sites(pub BTreeMap<String, Site>);

pub(super) struct Site {
    pub lead: WorkerId,
    /// What its present lead has said of it.
    pub state: Option<Arc<SiteState>>,
    pub reachable: bool,
    pub is_absent: bool,
    pub covers: Option<Arc<Covers>>,
    /// It is absent, or has been stuck for the least time that work waits for a site while another is well. Work on it may move.
    pub is_away: bool,
    unwell_for: Duration,
    pub well_for: Duration,
    /// Why, if it is.
    stuck: Option<String>,
    pub round_trip: Duration,
    progress: Option<Arc<[Progress]>>,
    made: Option<Arc<BTreeMap<MakingId, MakingOutcome>>>,
    /// How far its best replica of the catalog goes, if it keeps any.
    pub replicated: Option<u64>,
}

impl Sites {
    pub fn survey(
        now: Time,
        directory: &Directory,
        post: &Post,
        copies: usize,
        relocate_after: Option<Duration>,
        last_well: &mut BTreeMap<String, LastWell>,
    ) -> Self {
        let sites = directory.leads.iter().map(|(name, lead)| {
            // Its address may have passed to the lead of another site.
            let leads_elsewhere = directory.leads.values().any(|other| other.worker == lead.worker && other > lead);
            let heard = post.heard(lead.worker).filter(|_| !leads_elsewhere);
            let state = heard.and_then(|heard| heard.site_state.clone()).filter(|state| state.term == lead.term);
            let reachable = state.is_some() && !post.is_silent(now, lead.worker, 1);
            let (progress, round_trip) =
                (heard.and_then(|heard| heard.site_pulse.clone()), post.round_trip(lead.worker));
            let last =
                last_well.entry(name.clone()).or_insert(LastWell { heard_at: now, stored_at: now, failed_at: now });
            if reachable {
                last.heard_at = now;
            }
            let trouble = state.as_ref().and_then(|state| storage_trouble(name, state, copies));
            if trouble.is_none() {
                last.stored_at = now;
            }
            let (is_absent, stuck) =
                (now >= last.heard_at + ABSENCE, trouble.filter(|_| now >= last.stored_at + LASTING_TROUBLE));
            if is_absent || stuck.is_some() {
                last.failed_at = now;
            }
            let covers = heard.and_then(|heard| heard.covers.clone()).filter(|covers| covers.term == lead.term);
            let report = heard.and_then(|heard| heard.site_witnessed.as_ref());
            let (lead, replicated) = (lead.worker, report.and_then(|it| it.replicated));
            let site = Site {
                lead,
                state,
                reachable,
                is_absent,
                is_away: is_absent,
                unwell_for: now - last.heard_at.min(last.stored_at),
                well_for: now - last.failed_at,
                covers,
                stuck,
                round_trip,
                progress,
                made: heard.and_then(|heard| heard.site_made.clone()),
                replicated,
            };
            (name.clone(), site)
        });
        let mut sites = Self(sites.collect());
        if sites.has_one_that_is_well() {
            let relocate_after = relocate_after.unwrap_or(SHORTEST_WAIT);
            sites
                .0
                .values_mut()
                .for_each(|site| site.is_away |= site.stuck.is_some() && site.unwell_for >= relocate_after);
        }
        sites
    }

    pub fn has_one_that_is_well(&self) -> bool {
        self.0.values().any(|site| site.reachable && site.stuck.is_none())
    }

    /// Whether some site in reach lacks the disk space to give a new result all its copies.
    pub fn are_short_of_disk(&self) -> bool {
        self.0.values().filter(|site| site.reachable).flat_map(|site| &site.covers).any(|covers| covers.is_short)
    }

    pub fn away<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        layout.sites.iter().map(String::as_str).find(|site| self.0.get(*site).is_some_and(|site| site.is_away))
    }

    /// The longest that any of a layout's sites has been away.
    pub fn time_away(&self, layout: &Layout) -> Duration {
        let away = layout.sites.iter().filter_map(|site| self.0.get(site)).filter(|site| site.is_away);
        away.map(|site| site.unwell_for).max().unwrap_or_default()
    }

    /// Which site of a layout's is away, in words.
    pub fn why_away(&self, layout: &Layout) -> Option<String> {
        let name = self.away(layout)?;
        let (site, blocks) = (&self.0[name], name_blocks(&Vec::from_iter(layout.blocks_at(name))));
        Some(match site.stuck.as_ref().filter(|_| !site.is_absent) {
            Some(trouble) => format!("site {name} has {blocks} of the model, and cannot store anything ({trouble})"),
            None => format!("site {name} is out of reach, and has {blocks} of the model"),
        })
    }

    pub fn state(&self, site: &str) -> Option<&SiteState> {
        self.0.get(site)?.state.as_deref()
    }

    pub fn states<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = (&'a str, &'a SiteState)> {
        layout.distinct_sites().into_iter().filter_map(|site| Some((site, self.state(site)?)))
    }

    /// The highest-ranking run that each site has seen on each track.
    pub fn runs(&self) -> impl Iterator<Item = RunOrder> {
        self.0.values().flat_map(|site| &site.state).flat_map(|state| state.runs.values().copied())
    }

    /// Why the workers have given this work up, if they have.
    pub fn defect(&self, culprit: impl Into<Culprit>) -> Option<String> {
        let states = self.0.values().flat_map(|site| &site.state);
        Defects::sum(states.map(|state| &state.defects)).verdict(culprit).map(Into::into)
    }

    pub fn unreachable<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        layout.sites.iter().find(|site| !self.0.get(*site).is_some_and(|site| site.reachable)).map(String::as_str)
    }

    /// Those that keep results, given those that did `before`, if that is known. One that has been absent stays out until
    /// it is heard again, although each new coordinator begins the count of its silence afresh.
    pub fn keeping(&self, before: &[String]) -> Vec<String> {
        let did = |name| before.is_empty() || before.contains(name);
        let sites = self.0.iter().filter(|(name, site)| site.reachable || !site.is_absent && did(name));
        sites.map(|(name, _)| name.clone()).collect()
    }

    pub fn is_absent(&self, site: &str) -> bool {
        self.0.get(site).is_some_and(|site| site.is_absent)
    }

    pub fn absent<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        layout.sites.iter().map(String::as_str).find(|site| self.is_absent(site))
    }

    /// The blocks at absent sites, or at any that is silent.
    pub fn blocks_out_of_reach(&self, layout: &Layout, however_briefly: bool) -> Vec<BlockId> {
        let counts = |site: &Site| site.is_absent || (however_briefly && !site.reachable);
        let silent = layout.distinct_sites().into_iter().filter(|site| self.0.get(*site).is_some_and(counts));
        silent.flat_map(|site| layout.blocks_at(site)).collect()
    }

    /// Refuses new work on a layout that has blocks at an absent site.
    pub fn check_presence(&self, layout: &Layout) -> Result<(), Refusal> {
        self.absent(layout)
            .and(self.why_away(layout))
            .map_or(Ok(()), |why| Err(Refusal::OutOfReach(format!("{why}. {ADVICE}"))))
    }

    pub fn longest_round_trip(&self, layout: &Layout) -> Duration {
        // The only round trip timed so far may have included a pause, and a snapshot is held back by half of it.
        const BELIEVABLE: Duration = Duration::from_secs(2);
        let round_trips = layout.sites.iter().filter_map(|site| self.0.get(site)).map(|site| site.round_trip);
        round_trips.max().unwrap_or_default().min(BELIEVABLE)
    }

    pub fn progress(&self, run: RunId) -> Progress {
        let mut progress = Progress::of(run);
        self.0.values().filter_map(|site| site.progress.as_deref()).flatten().for_each(|site| progress.include(site));
        progress
    }

    /// The sum over sites, once each has a tally. If two of them counted the same block, it is left incomplete.
    pub fn tally(&self, layout: &Layout, snapshot: SnapshotNumber) -> Option<Tallied> {
        let of = |site| self.state(site)?.tallied.iter().find(|tallied| tallied.snapshot == snapshot);
        let tallies: Vec<_> = layout.distinct_sites().into_iter().map(of).collect::<Option<_>>()?;
        let mut sum = Tallied::new(snapshot);
        let merged = tallies.iter().try_for_each(|tallied| sum.merge(tallied));
        Some(merged.map_or(Tallied::new(snapshot), |()| sum))
    }

    /// How a making has ended, once it has failed at one site or been finished at all.
    pub fn made(&self, layout: &Layout, making: MakingId) -> Option<MakingOutcome> {
        let outcomes = Vec::from_iter(
            layout.distinct_sites().into_iter().map(|site| self.0.get(site)?.made.as_ref()?.get(&making)),
        );
        if let Some(&failure) = outcomes.iter().flatten().find(|outcome| outcome.is_err()) {
            return Some(failure.clone());
        }
        let made: Vec<_> = outcomes.into_iter().map(|outcome| outcome?.as_deref().ok()).collect::<Option<_>>()?;
        Some(Ok(made.concat()))
    }

    /// The hashes under which every block is synced on enough machines, by receipts given after `since` was given out.
    pub fn stored(&self, layout: &Layout, dataset: DatasetId, since: u64) -> Option<Manifest> {
        let receipts = |site| {
            let storage = &self.state(site)?.storage;
            Some((site, storage.stored.get(&dataset).filter(|_| storage.horizon > since)?.iter()))
        };
        let mut receipts: BTreeMap<_, _> = layout.distinct_sites().into_iter().map(receipts).collect::<Option<_>>()?;
        layout.block_ids().map(|block| receipts.get_mut(layout.site_of(block))?.next().copied()).collect()
    }

    /// Whether there are receipts for these very hashes of what a snapshot has made.
    pub fn have_stored(&self, layout: &Layout, dataset: DatasetId, hashes: &Manifest) -> bool {
        self.stored(layout, dataset, dataset.0).is_some_and(|receipts| receipts == *hashes)
    }

    /// Whether every site has the manifests of these datasets on enough machines.
    pub fn have_filed(&self, layout: &Layout, datasets: &[DatasetId]) -> bool {
        let has_filed = |site: &String, dataset| self.state(site).is_some_and(|it| it.storage.filed.contains(dataset));
        layout.sites.iter().all(|site| datasets.iter().all(|dataset| has_filed(site, dataset)))
    }

    pub fn missing(&self, layout: &Layout, datasets: &[DatasetId]) -> Vec<BlockId> {
        let lists =
            self.states(layout).flat_map(|(_, state)| datasets.iter().filter_map(|id| state.storage.missing.get(id)));
        lists.flatten().copied().collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    /// Whether some block of these datasets has no copy left, even on the workers that are down.
    pub fn has_lost(&self, layout: &Layout, datasets: &[DatasetId]) -> bool {
        let mut lost = self.states(layout).flat_map(|(_, state)| &state.storage.lost);
        lost.any(|(dataset, _)| datasets.contains(dataset))
    }

    /// What a job has been waiting for at some site, and from whom.
    pub fn awaited(&self, job: JobId, layout: &Layout) -> Option<String> {
        self.states(layout)
            .find_map(|(site, state)| Some(format!("waiting at {site} for {}", state.awaited.get(&job)?)))
    }

    /// Why some site may be unable to store anything.
    pub fn storage_trouble(&self, layout: &Layout, copies: usize) -> Option<String> {
        self.states(layout).find_map(|(site, state)| storage_trouble(site, state, copies))
    }

    /// Whether such trouble has lasted, so that no job on this layout can end as things stand.
    pub fn are_stuck(&self, layout: &Layout) -> bool {
        layout.sites.iter().any(|site| self.0.get(site).is_some_and(|site| site.stuck.is_some()))
    }

    /// A block that is lost for good counts as short of copies once for each loss that it is `told_as`.
    pub fn views(&self, told_as: impl Fn(DatasetId) -> Vec<DatasetId>) -> Vec<SiteView> {
        let view = |(name, site): (&String, &Site)| {
            let state = site.state.clone().unwrap_or_default();
            let SiteState { workers, threads, machines, speed, .. } = *state;
            let Storage { missing, lost, .. } = &state.storage;
            let missing = missing.iter().flat_map(|(&dataset, blocks)| blocks.iter().map(move |&it| (dataset, it)));
            let named = missing.flat_map(|blob @ (dataset, block)| {
                let names = if lost.contains(&blob) { told_as(dataset) } else { vec![dataset] };
                names.into_iter().map(move |name| (name, block))
            });
            let without_a_copy = std::collections::BTreeSet::from_iter(named).len();
            let short_of_copies = state.storage.short_of_copies.saturating_add(without_a_copy as u32);
            let (lead, reachable) = (site.lead, site.reachable);
            let limit = |bytes: u64| Some(bytes).filter(|&bytes| bytes < u64::MAX / 2);
            SiteView {
                memory_bytes: limit(state.room.total_memory()),
                free_disk_bytes: limit(state.room.disk),
                name: name.clone(),
                lead,
                reachable,
                absent: site.is_absent,
                trouble: site.stuck.clone(),
                workers,
                threads,
                machines,
                speed,
                short_of_copies,
            }
        };
        self.0.iter().map(view).collect()
    }
}

fn storage_trouble(site: &str, state: &SiteState, copies: usize) -> Option<String> {
    let few = || format!("site {site} has {} usable machines, and data must be on {copies}", state.machines);
    ((state.machines as usize) < copies).then(few).or_else(|| state.trouble.clone())
}
