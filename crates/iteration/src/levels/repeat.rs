//! Repeating the survey of a stored vector, with no run and with nothing kept at the blocks.
//!
//! A block is given the newest of what was sent to it, as a successor is, and says all that it then would. The caller passes that on.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{BlockId, Patch, Slab, groundwater::Verdict};

use super::{NEAR, Round, Scales, Survey, surveying::Surveying};
use crate::{Channel, Payload, Update};

/// By the other block and the channel. The flag is set on a payload of values.
pub type Messages = BTreeMap<(BlockId, Channel), (bool, bytes::Bytes)>;

/// One block's turn. Returns what it sends, and the verdict if it has come to one.
pub fn repeat_survey(
    patch: &Patch,
    blocks: usize,
    [rhs, heads]: [Slab<f64>; 2],
    past: Option<Slab<f64>>,
    scales: Scales,
    received: Messages,
) -> (Messages, Option<Verdict>) {
    let survey = Survey { heads, past, round: Round::Keep, leeway: Some(NEAR), scales, anchors_still_cells: false };
    let (mut surveying, mut publish, mut verdict) = (Surveying::new(patch, blocks, rhs, survey), Vec::new(), None);
    for ((from, channel), (is_values, bytes)) in received {
        let payload =
            if is_values { Slab::from_bytes(bytes).map(Payload::Values) } else { Some(Payload::Bytes(bytes)) };
        payload
            .into_iter()
            .for_each(|payload| surveying.receive(patch, Update { peer: from.into(), channel, payload }));
    }
    while verdict.is_none() && !surveying.is_waiting() {
        verdict = surveying.step(patch, &mut publish).map(|it| it.verdict);
    }
    let sent = publish.into_iter().filter_map(|Update { peer, channel, payload }| {
        let payload = match payload {
            Payload::Values(values) => (true, values.bytes().clone()),
            Payload::Bytes(bytes) => (false, bytes),
        };
        Some(((peer.block()?, channel), payload))
    });
    (sent.collect(), verdict)
}

/// The caller's side.
pub struct Repetition {
    received: Vec<Messages>,
    due: BTreeSet<BlockId>,
    verdict: Option<Verdict>,
}

impl Repetition {
    pub fn new(blocks: usize) -> Self {
        Self { received: vec![Messages::new(); blocks], due: (0..blocks as u32).map(BlockId).collect(), verdict: None }
    }

    /// The blocks that have news, each with all that it has been sent. None is due once any block knows the verdict.
    pub fn due(&mut self) -> Vec<(BlockId, Messages)> {
        let due = std::mem::take(&mut self.due).into_iter().filter(|_| self.verdict.is_none());
        due.map(|block| (block, self.received[block.index()].clone())).collect()
    }

    pub fn take(&mut self, from: BlockId, (sent, verdict): (Messages, Option<Verdict>)) {
        self.verdict = self.verdict.or(verdict);
        for ((to, channel), payload) in sent {
            let Some(received) = self.received.get_mut(to.index()) else { continue };
            if received.insert((from, channel), payload.clone()) != Some(payload) {
                self.due.insert(to);
            }
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.verdict == Some(Verdict::Confirmed)
    }
}
