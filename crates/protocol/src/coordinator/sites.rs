//! What the leads have said, and the last level of the reduction.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_model::{BlockId, Layout};

use crate::{
    DatasetId, Manifest, RunId, SiteView, SnapshotNumber, Time, WorkerId,
    notice::{Progress, RunOrder, SiteState, Tallied},
    post::Post,
    worker::Directory,
};

pub(super) struct Sites(pub BTreeMap<String, Site>);

pub(super) struct Site {
    pub lead: WorkerId,
    /// What its present lead has said of it.
    pub state: Option<Arc<SiteState>>,
    pub reachable: bool,
    pub round_trip: Duration,
    progress: Option<Progress>,
}

impl Sites {
    pub fn survey(now: Time, directory: &Directory, post: &Post) -> Self {
        let sites = directory.leads.iter().map(|(name, lead)| {
            let heard = post.heard(lead.worker);
            let state = heard.and_then(|heard| heard.site_state.clone()).filter(|state| state.term == lead.term);
            let reachable = state.is_some() && !post.is_silent(now, lead.worker, 1);
            let (progress, round_trip) = (heard.and_then(|heard| heard.site_pulse), post.round_trip(lead.worker));
            (name.clone(), Site { lead: lead.worker, state, reachable, round_trip, progress })
        });
        Self(sites.collect())
    }

    pub fn state(&self, site: &str) -> Option<&SiteState> {
        self.0.get(site)?.state.as_deref()
    }

    fn states<'a>(&'a self, layout: &'a Layout) -> impl Iterator<Item = (&'a str, &'a SiteState)> {
        layout.sites.iter().filter_map(|site| Some((site.as_str(), self.state(site)?)))
    }

    pub fn highest_run(&self) -> Option<RunOrder> {
        self.0.values().filter_map(|site| site.state.as_ref()?.run).max_by_key(RunOrder::rank)
    }

    pub fn unreachable<'a>(&self, layout: &'a Layout) -> Option<&'a str> {
        layout.sites.iter().find(|site| !self.0.get(*site).is_some_and(|site| site.reachable)).map(String::as_str)
    }

    pub fn longest_round_trip(&self, layout: &Layout) -> Duration {
        // The only round trip timed so far may have included a pause, and a snapshot is held back by half of it.
        const BELIEVABLE: Duration = Duration::from_secs(2);
        let round_trips = layout.sites.iter().filter_map(|site| self.0.get(site)).map(|site| site.round_trip);
        round_trips.max().unwrap_or_default().min(BELIEVABLE)
    }

    pub fn progress(&self, run: RunId) -> Progress {
        let mut progress = Progress::of(run);
        self.0.values().filter_map(|site| site.progress.as_ref()).for_each(|site| progress.include(site));
        progress
    }

    /// The sum over sites, once each has a tally. If two of them counted the same block, it is left incomplete.
    pub fn tally(&self, layout: &Layout, snapshot: SnapshotNumber) -> Option<Tallied> {
        let of = |site: &String| self.state(site)?.tallied.as_ref().filter(|tallied| tallied.snapshot == snapshot);
        let tallies: Vec<_> = layout.sites.iter().map(of).collect::<Option<_>>()?;
        let mut sum = Tallied::new(snapshot);
        let merged = tallies.iter().try_for_each(|tallied| sum.merge(&tallied.tally, &tallied.islands));
        Some(merged.map_or(Tallied::new(snapshot), |()| sum))
    }

    /// The hashes under which every block is synced on enough machines, by receipts given after `since` was given out.
    pub fn stored(&self, layout: &Layout, dataset: DatasetId, since: u64) -> Option<Manifest> {
        let receipts = |site: &String| {
            let storage = &self.state(site)?.storage;
            Some(storage.stored.get(&dataset).filter(|_| storage.horizon > since)?.iter())
        };
        let mut receipts: Vec<_> = layout.sites.iter().map(receipts).collect::<Option<_>>()?;
        layout.blocks.iter().map(|block| receipts[usize::from(block.site)].next().copied()).collect()
    }

    pub fn missing(&self, layout: &Layout, datasets: &[DatasetId]) -> Vec<BlockId> {
        let lists =
            self.states(layout).flat_map(|(_, state)| datasets.iter().filter_map(|id| state.storage.missing.get(id)));
        lists.flatten().copied().collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    /// Why some site may be unable to store anything.
    pub fn storage_trouble(&self, layout: &Layout, copies: usize) -> Option<String> {
        self.states(layout).find_map(|(site, state)| {
            let few = || format!("site {site} has {} usable machines, and data must be on {copies}", state.machines);
            ((state.machines as usize) < copies).then(few).or_else(|| state.trouble.clone())
        })
    }

    pub fn views(&self) -> Vec<SiteView> {
        let view = |(name, site): (&String, &Site)| {
            let state = site.state.clone().unwrap_or_default();
            let SiteState { workers, machines, speed, .. } = *state;
            let (lead, reachable, short_of_copies) = (site.lead, site.reachable, state.storage.short_of_copies);
            SiteView { name: name.clone(), lead, reachable, workers, machines, speed, short_of_copies }
        };
        self.0.iter().map(view).collect()
    }
}

/// "block 3", or "blocks 3, 7 and 12 others".
pub(super) fn name_blocks(blocks: &[BlockId]) -> String {
    const NAMED: usize = 12;
    let named = blocks.iter().take(NAMED).map(BlockId::to_string).collect::<Vec<_>>().join(", ");
    match blocks.len() {
        1 => format!("block {named}"),
        ..=NAMED => format!("blocks {named}"),
        all => format!("blocks {named} and {} others", all - NAMED),
    }
}
