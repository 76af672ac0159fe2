//! Asking other sites for blocks. What is asked for at a time is the window of each link.
//!
//! A blob takes no detour. So where a link is cut, a third site is asked as well, and fetches a copy of its own to pass on.
//! Where only some of its paths are, the blob is *diverted*: it crosses between the two workers that the leads' frames do.

use std::{collections::BTreeMap, time::Duration};

use freewheel_model::BlockId;

use super::{Account, Scene, Spares, choice::Spread};
use crate::{DatasetId, RowList, Time, WorkerId, keepers::Keepers, notice::Trade};

/// Enough to fill a long link although each blob begins with several round trips. A larger blob goes alone.
const WINDOW_BYTES: u64 = 64 << 20;
const WINDOW_BLOBS: usize = 64;
/// A blob that takes longer than this goes another way, and is then given twice as long.
pub(super) const SLOW_SHIPMENT: Duration = Duration::from_secs(30);

pub(super) struct Asked {
    site: String,
    to: WorkerId,
    bytes: u64,
    since: Time,
    turn: usize,
    is_diverted: bool,
}

impl Asked {
    fn new(now: Time, site: &str, to: WorkerId, bytes: u64) -> Self {
        Self { site: site.into(), to, bytes, since: now, turn: 0, is_diverted: false }
    }
}

/// How many times a shipment has been late.
pub(super) fn turn(now: Time, since: Time) -> usize {
    (1 + (now - since).as_millis() / SLOW_SHIPMENT.as_millis()).ilog2() as usize
}

impl Scene<'_> {
    pub(super) fn trade_of(&self, site: &str) -> Option<&Trade> {
        let lead = self.partners.get(site)?;
        self.post.heard(lead.worker)?.trade.as_deref().filter(|trade| trade.term == lead.term)
    }

    /// Whether a site is in reach, and has not said that it lacks the block.
    pub(super) fn may_have(&self, account: &Account, block: BlockId, site: &str) -> bool {
        self.partners.contains_key(site)
            && (account.refusals.is_empty() || !account.refusals.contains(&(block, site.to_owned())))
    }

    /// The third site through which a blob can come, if the link to its own seems to be cut.
    fn way_round(&self, asked: &Asked) -> Option<&str> {
        let relay = self.post.relay_to(self.partners.get(&asked.site)?.worker);
        let others = self.partners.iter().filter(|(site, _)| **site != asked.site);
        let thirds = others.filter(|(_, lead)| self.post.relay_to(lead.worker).is_none());
        let (site, _) = match asked.turn {
            0 => thirds.clone().find(|(_, lead)| Some(lead.worker) == relay),
            _ if relay.is_none() && !asked.is_diverted => None,
            turn => thirds.cycle().nth(turn),
        }?;
        Some(site)
    }

    /// The worker by which this lead's frames for another site leave this one.
    pub(super) fn exit_towards(&self, site: &str) -> WorkerId {
        let relay = self.partners.get(site).and_then(|lead| self.post.relay_to(lead.worker));
        relay.filter(|relay| self.lead.members.alive.contains_key(relay)).unwrap_or(self.post.me())
    }

    fn taker(&self, block: BlockId, turn: usize) -> Option<WorkerId> {
        let takers = self.disks.takers(RowList::listed_by(block).unwrap_or(block), &Spread::default(), true);
        takers.get(turn.checked_rem(takers.len())?).copied()
    }
}

impl Spares {
    /// Ends the requests that have been met, or that cannot be.
    pub(super) fn close_requests(&mut self, scene: &Scene) {
        self.asked.retain(|&(dataset, block), asked| {
            let Some(account) = self.accounts.get_mut(&dataset) else { return false };
            if scene.trade_of(&asked.site).is_some_and(|trade| trade.lacks.contains(&(dataset, block))) {
                account.refusals.insert((block, asked.site.clone()));
                return false;
            }
            let turn = turn(scene.now, asked.since);
            if std::mem::replace(&mut asked.turn, turn) != turn || !scene.disks.has_room(asked.to) {
                let Some(taker) = scene.taker(block, turn) else { return false };
                asked.to = taker;
            }
            asked.is_diverted |= scene.trade_of(&asked.site).is_some_and(|it| it.blocked.contains(&(dataset, block)));
            let exit = scene.exit_towards(&asked.site);
            if asked.is_diverted && scene.disks.has_room(exit) {
                asked.to = exit;
            }
            scene.partners.contains_key(&asked.site) && scene.readable_versions(dataset, block).is_empty()
        });
    }

    /// Asks for as many of these blocks as the windows have room for. Returns whether any can be had.
    pub(super) fn open_requests(&mut self, scene: &Scene, dataset: DatasetId, lacking: &[BlockId]) -> bool {
        let Some(account) = self.accounts.get_mut(&dataset) else { return false };
        let Some(layout) = scene.layout(account.care).filter(|_| !lacking.is_empty()) else { return false };
        let (keepers, mut can_be_had) = (Keepers::new(layout, &scene.orders.sites), false);
        let mut windows = BTreeMap::from_iter(scene.partners.keys().map(|site| (site.as_str(), (0, 0))));
        for asked in self.asked.values() {
            windows.get_mut(&*asked.site).into_iter().for_each(|it| *it = (it.0 + 1, it.1 + asked.bytes));
        }
        for &block in lacking {
            let of_the_layout = RowList::listed_by(block).unwrap_or(block).min(BlockId(layout.blocks.len() as u32 - 1));
            let source = keepers.order(of_the_layout).find(|site| scene.may_have(account, block, site));
            account.gaps.extend((source.is_none() && self.has_all_answers).then_some(block));
            let Some((site, (blobs, all_bytes))) = source.and_then(|site| Some((site, windows.get_mut(site)?))) else {
                continue;
            };
            if *blobs < WINDOW_BLOBS && *all_bytes < WINDOW_BYTES && !self.asked.contains_key(&(dataset, block)) {
                let Some(to) = scene.taker(block, 0) else { return false };
                let bytes = scene.bytes(account.care, block);
                (*blobs, *all_bytes) = (*blobs + 1, *all_bytes + bytes);
                self.asked.insert((dataset, block), Asked::new(scene.now, site, to, bytes));
            }
            can_be_had = true;
        }
        can_be_had
    }

    /// For another site, whose window bounds how many these are.
    pub(super) fn fetch_to_pass_on(
        &mut self,
        scene: &Scene,
        blob @ (dataset, block): (DatasetId, BlockId),
        site: &str,
    ) {
        if let Some(to) = scene.taker(block, 0).filter(|_| scene.partners.contains_key(site)) {
            let bytes = scene.bytes(self.accounts[&dataset].care, block);
            self.asked.entry(blob).or_insert(Asked::new(scene.now, site, to, bytes));
        }
    }

    pub(super) fn ask(&mut self, scene: &Scene, trades: &mut BTreeMap<&str, Trade>) {
        for (&blob, asked) in &self.asked {
            if let Some(trade) = trades.get_mut(&*asked.site) {
                trade.wants.insert(blob, asked.to);
                trade.diverted.extend(asked.is_diverted.then_some(blob));
            }
            if let Some(trade) = scene.way_round(asked).and_then(|site| trades.get_mut(site)) {
                trade.wants.insert(blob, asked.to);
                trade.origins.insert(blob, asked.site.clone());
            }
        }
        for dataset in Vec::from_iter(self.asked.keys().map(|&(dataset, _)| dataset)) {
            self.keep_in_view(scene.now, dataset);
        }
    }
}
