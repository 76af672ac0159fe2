//! Spreading least values across the blocks, and learning that they have spread as far as they can.
//!
//! A block tells each neighbour the values that it offers to that neighbour's cells. Values only fall, so the outcome is the same in
//! any order, and a successor comes to the very state that its predecessor did.
//!
//! To see the end, the blocks form a tree by their numbers. Each reports, for all under it, checksums of the offers that were made and of
//! those that have been acted on. Where the two are equal over all blocks, nothing is on its way (after Mattern 1987). The root then
//! sends each child's report back, and so on down. A block has finished once its report is the one that came back.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Patch, Slab, mix};
use serde::{Deserialize, Serialize};

use crate::{Channel, Payload, Update, patches::neighbour_index};

const CHILDREN: u32 = 32;
/// The places of its channels.
const OFFER: usize = 0;
const REPORT: usize = 1;
const END: usize = 2;

pub(super) struct Flood {
    pub channels: [Channel; 3],
    block: BlockId,
    blocks: u32,
    /// By neighbour: the latest offer that was made to it, and the latest that it has made.
    made: Vec<Option<Slab<f64>>>,
    heard: Vec<Option<Slab<f64>>>,
    children: BTreeMap<BlockId, Report>,
    reported: Option<Report>,
    confirmed: Option<Report>,
    pub has_news: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Report {
    blocks: u32,
    made: u64,
    heard: u64,
}

impl Flood {
    pub fn new(patch: &Patch, blocks: usize, channels: [Channel; 3]) -> Self {
        let none = vec![None; patch.neighbours.len()];
        let (block, blocks, children) = (patch.block, blocks as u32, BTreeMap::new());
        Self {
            channels,
            block,
            blocks,
            made: none.clone(),
            heard: none,
            children,
            reported: None,
            confirmed: None,
            has_news: true,
        }
    }

    pub fn receive(&mut self, patch: &Patch, Update { peer, channel, payload }: Update) -> Option<()> {
        match (self.channels.iter().position(|&it| it == channel)?, payload) {
            (OFFER, Payload::Values(offer)) => self.heard[neighbour_index(patch, peer)?] = Some(offer),
            (REPORT, Payload::Bytes(report)) => {
                self.children.insert(peer.block()?, postcard::from_bytes(&report).ok()?);
            }
            (END, Payload::Bytes(report)) => self.confirmed = Some(postcard::from_bytes(&report).ok()?),
            _ => return None,
        }
        self.has_news = true;
        Some(())
    }

    /// The neighbours' latest offers, each with the own points that it is for.
    pub fn offers<'a>(&'a self, patch: &'a Patch) -> impl Iterator<Item = (&'a [u32], &'a [f64])> {
        patch.neighbours.iter().zip(&self.heard).filter_map(|(it, offer)| Some((&*it.exports[0], offer.as_deref()?)))
    }

    /// To be called once all of those have been acted on. `offer` gives the values for some points. Returns whether the flood has ended.
    pub fn answer(&mut self, patch: &Patch, offer: impl Fn(&[u32]) -> Slab<f64>, publish: &mut Vec<Update>) -> bool {
        self.has_news = false;
        let mut report = Report { blocks: 1, made: 0, heard: 0 };
        for ((neighbour, made), heard) in patch.neighbours.iter().zip(&mut self.made).zip(&self.heard) {
            let offer = offer(&neighbour.imports[0]);
            let heard = heard.as_ref().map_or(0, |offer| checksum(neighbour.block, self.block, offer));
            report.add(Report { blocks: 0, made: checksum(self.block, neighbour.block, &offer), heard });
            if made.replace(offer.clone()).is_none_or(|last| last != offer) {
                publish.push(Update::values(neighbour.block.into(), self.channels[OFFER], offer));
            }
        }
        self.children.values().for_each(|&child| report.add(child));
        let mut tell = |to: BlockId, channel, report: &Report| {
            publish.push(Update { peer: to.into(), channel, payload: Payload::encode(report) });
        };
        let parent = parent(self.block);
        if let Some(parent) = parent.filter(|_| self.reported.replace(report) != Some(report)) {
            tell(parent, self.channels[REPORT], &report);
        }
        let has_ended = match parent {
            Some(_) => self.confirmed == Some(report),
            None => report.blocks == self.blocks && report.made == report.heard,
        };
        if has_ended {
            self.children.iter().for_each(|(&child, report)| tell(child, self.channels[END], report));
        }
        has_ended
    }
}

impl Report {
    fn add(&mut self, other: Self) {
        self.blocks = self.blocks.saturating_add(other.blocks);
        self.made = self.made.wrapping_add(other.made);
        self.heard = self.heard.wrapping_add(other.heard);
    }
}

pub(super) fn parent(block: BlockId) -> Option<BlockId> {
    block.0.checked_sub(1).map(|before| BlockId(before / CHILDREN))
}

pub(super) fn children(block: BlockId, blocks: usize) -> impl Iterator<Item = BlockId> {
    let first = u64::from(block.0) * u64::from(CHILDREN) + 1;
    (first..(first + u64::from(CHILDREN)).min(blocks as u64)).map(|child| BlockId(child as u32))
}

fn checksum(from: BlockId, to: BlockId, offer: &[f64]) -> u64 {
    // Adding 0 makes −0 into 0. They are equal, so which of them a cell gets depends on the order.
    offer.iter().fold(mix(u64::from(from.0) << 32 | u64::from(to.0)), |sum, value| mix(sum ^ (value + 0.0).to_bits()))
}
