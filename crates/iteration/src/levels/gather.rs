//! Bringing a part from every block to the first, and its conclusion back to all, through the same tree as a [flood](super::flood)'s.
//!
//! Each message follows from the surveyed vector alone, so a successor sends the very ones that its predecessor did.

use std::collections::BTreeMap;

use freewheel_model::BlockId;
use serde::{Serialize, de::DeserializeOwned};

use super::flood::{children, parent};
use crate::{Channel, Payload, Update};

pub(super) struct Gather<Part, Conclusion> {
    /// Upwards, and downwards.
    pub channels: [Channel; 2],
    block: BlockId,
    children: Vec<BlockId>,
    heard: BTreeMap<BlockId, Part>,
    has_spoken: bool,
    conclusion: Option<Conclusion>,
}

impl<Part: Serialize + DeserializeOwned, Conclusion: Serialize + DeserializeOwned> Gather<Part, Conclusion> {
    pub fn new(block: BlockId, blocks: usize, channels: [Channel; 2]) -> Self {
        let children = children(block, blocks).collect();
        Self { channels, block, children, heard: BTreeMap::new(), has_spoken: false, conclusion: None }
    }

    pub fn receive(&mut self, Update { peer, channel, payload }: Update) -> Option<()> {
        let Payload::Bytes(bytes) = payload else { return None };
        if channel == self.channels[1] {
            self.conclusion = Some(postcard::from_bytes(&bytes).ok()?);
        } else if !self.has_spoken {
            let child = peer.block().filter(|it| self.children.contains(it))?;
            self.heard.insert(child, postcard::from_bytes(&bytes).ok()?);
        }
        Some(())
    }

    pub fn is_waiting(&self) -> bool {
        if self.has_spoken { self.conclusion.is_none() } else { self.heard.len() < self.children.len() }
    }

    /// To be called while it is not waiting, until it returns the conclusion.
    pub fn step(
        &mut self,
        own: impl FnOnce() -> Part,
        join: impl FnMut(Part, Part) -> Part,
        conclude: impl FnOnce(Part) -> Conclusion,
        publish: &mut Vec<Update>,
    ) -> Option<Conclusion> {
        let mut tell = |to: BlockId, channel, payload| publish.push(Update { peer: to.into(), channel, payload });
        if !std::mem::replace(&mut self.has_spoken, true) {
            let all = std::mem::take(&mut self.heard).into_values().fold(own(), join);
            match parent(self.block) {
                Some(parent) => tell(parent, self.channels[0], Payload::encode(&all)),
                None => self.conclusion = Some(conclude(all)),
            }
        }
        let conclusion = self.conclusion.take()?;
        let payload = Payload::encode(&conclusion);
        self.children.iter().for_each(|&child| tell(child, self.channels[1], payload.clone()));
        Some(conclusion)
    }
}
