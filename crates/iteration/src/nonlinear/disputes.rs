//! Blocks that overlap must agree on which root a row is at.
//!
//! A block solves its own copy of its overlap, and hears only its ring. If a row there has several roots, the copy may settle on
//! another than the owner's. Each block is then at rest, but the flows across their border do not cancel, and the run stands still.
//!
//! So an owner tells its neighbours which of the rows that they copy are [in doubt](Roots::doubts). A block whose copy goes on
//! differing asks for the owners' values, and takes them on its whole overlap: one row alone would fall back in the next cycle.
//! Nobody waits for any of this, and nothing is said while no row is in doubt.

use std::collections::BTreeMap;

use freewheel_model::{Patch, Slab};

use crate::{
    Payload, Update,
    channels::{DOUBTS, OVERLAP, OVERLAP_WANTED},
    guess::{guess_for, is_guess},
    patches::neighbour_index,
};

/// A cell that dries does so a sweep or two later in one block than in another, which is no dispute.
const SWEEPS_TO_DISPUTE: u32 = 4;

/// The values that a block holds of its stored rows, however it finds them. A linear system's have only one root each.
pub trait Roots {
    /// The points, in order, that it [solves](Self::solves) and that may be at the
    /// [lower of several roots](freewheel_model::kind::Kind::trial_for_higher_root).
    fn doubts(&self) -> Vec<u32> {
        Vec::new()
    }

    /// Whether it finds the value of this nonlinear row for itself, and is not given it.
    fn solves(&self, _point: u32) -> bool {
        false
    }

    /// `x` on the stored rows, as it stands. It also looks at every row, in case [`doubts`](Self::doubts) has missed one.
    fn present_values(&mut self) -> Vec<f64> {
        Vec::new()
    }

    /// See [`Unit::overlap`](crate::Unit::overlap).
    fn overlap(&self) -> Vec<f64> {
        Vec::new()
    }

    /// Goes on from other such values, in the same run.
    fn move_to(&mut self, _x: &[f64]) {}
}

#[derive(Default)]
pub(crate) struct Disputes {
    peers: Vec<Peer>,
    /// The points that were in doubt at the last look.
    doubts: Vec<u32>,
    /// Whether it has asked for values, and the difference has lasted since.
    is_asking: bool,
    /// How often it has asked for values in this run.
    requests: u64,
}

#[derive(Clone, Default)]
struct Peer {
    /// Rows in doubt, by their places among those that the two share: what it was told, what it said, and what the copy has.
    told: Option<Vec<u32>>,
    said: Vec<u32>,
    copied: Vec<u32>,
    /// The places at which those two differ, and for how many sweeps in a row each has.
    differences: BTreeMap<u32, u32>,
    /// Its latest request, if that is unanswered.
    request: Option<f64>,
    /// Its values on the overlap, after the number of the request that they answer.
    answer: Option<Slab<f64>>,
}

impl Disputes {
    /// A successor does not know what its predecessor told them.
    pub fn new(patch: &Patch, is_late: bool) -> Self {
        let peer = Peer { told: (!is_late).then(Vec::new), ..Peer::default() };
        Self { peers: vec![peer; if patch.terms.is_some() { patch.neighbours.len() } else { 0 }], ..Self::default() }
    }

    pub fn receive(&mut self, patch: &Patch, update: Update) {
        let Some(i) = neighbour_index(patch, update.peer) else { return };
        let Some(peer) = self.peers.get_mut(i) else { return };
        match (update.channel, update.payload) {
            (DOUBTS, Payload::Bytes(message)) => peer.said = postcard::from_bytes(&message).unwrap_or_default(),
            (OVERLAP_WANTED, Payload::Values(number)) => peer.request = number.first().copied(),
            (OVERLAP, Payload::Values(values)) if values.len() > 1 && is_guess(patch, i, &values[1..]) => {
                peer.answer = Some(values);
            }
            _ => {}
        }
    }

    /// Whether a neighbour has asked for values, or one that it differs from has sent them.
    pub fn is_pressing(&self) -> bool {
        self.peers.iter().any(|peer| peer.request.is_some()) || self.can_settle()
    }

    fn can_settle(&self) -> bool {
        let has_answered = |peer: &Peer| peer.answer.as_ref().is_some_and(|answer| answer[0] == self.requests as f64);
        self.is_asking && self.peers.iter().any(|peer| peer.is_in_dispute() && has_answered(peer))
    }

    /// Answers requests, and takes the owners' values if they have come. Returns whether it did the latter.
    pub fn attend(&mut self, patch: &Patch, roots: &mut dyn Roots, publish: &mut Vec<Update>) -> bool {
        let (can_settle, mut x) = (self.can_settle(), roots.present_values());
        for (i, peer) in self.peers.iter_mut().enumerate() {
            if let Some(number) = peer.request.take() {
                let answer = [vec![number], guess_for(patch, i, Some(&x))].concat();
                publish.push(Update::values(patch.neighbours[i].block.into(), OVERLAP, answer));
            }
            if let Some(answer) = peer.answer.take_if(|_| can_settle) {
                let stored = points(&patch.neighbours[i].imports[..patch.overlap()]);
                stored.zip(&answer[1..]).for_each(|(point, &value)| x[point as usize] = value);
            }
        }
        if can_settle {
            roots.move_to(&x);
            self.is_asking = false;
            self.peers.iter_mut().for_each(|peer| peer.differences.clear());
        }
        can_settle
    }

    /// To be called after each sweep of a block that is under way.
    pub fn compare(&mut self, patch: &Patch, roots: &dyn Roots, publish: &mut Vec<Update>) {
        if self.peers.is_empty() {
            return;
        }
        let doubts = roots.doubts();
        for (peer, neighbour) in self.peers.iter_mut().zip(&patch.neighbours) {
            let (imports, exports) = (&neighbour.imports[..patch.overlap()], &neighbour.exports[..patch.overlap()]);
            if doubts != self.doubts || peer.told.is_none() {
                peer.copied = places(imports, &doubts);
                let own = places(exports, &doubts);
                if peer.told.as_ref() != Some(&own) {
                    let payload = Payload::encode(peer.told.insert(own));
                    publish.push(Update { peer: neighbour.block.into(), channel: DOUBTS, payload });
                }
            }
            let is_solved_here = |&&place: &&u32| point_at(imports, place).is_some_and(|point| roots.solves(point));
            let only_said = peer.said.iter().filter(|it| peer.copied.binary_search(it).is_err()).filter(is_solved_here);
            let only_copied = peer.copied.iter().filter(|it| peer.said.binary_search(it).is_err());
            let lasted = |&place| (place, peer.differences.get(&place).map_or(1, |sweeps| sweeps.saturating_add(1)));
            peer.differences = only_said.chain(only_copied).map(lasted).collect();
        }
        self.doubts = doubts;
        if !self.peers.iter().any(Peer::is_in_dispute) {
            self.is_asking = false;
            self.peers.iter_mut().for_each(|peer| peer.answer = None);
        } else if !std::mem::replace(&mut self.is_asking, true) {
            self.requests += 1;
            let request = |to| Update::values(to, OVERLAP_WANTED, vec![self.requests as f64]);
            publish.extend(patch.neighbours.iter().map(|neighbour| request(neighbour.block.into())));
        }
    }
}

impl Peer {
    fn is_in_dispute(&self) -> bool {
        self.differences.values().any(|&sweeps| sweeps >= SWEEPS_TO_DISPUTE)
    }
}

fn points(shared: &[Slab<u32>]) -> impl Iterator<Item = u32> {
    shared.iter().flat_map(|points| points.iter().copied())
}

/// Where some points, which are in order, come among those that are shared.
fn places(shared: &[Slab<u32>], wanted: &[u32]) -> Vec<u32> {
    (0..).zip(points(shared)).filter(|(_, point)| wanted.binary_search(point).is_ok()).map(|(place, _)| place).collect()
}

fn point_at(shared: &[Slab<u32>], place: u32) -> Option<u32> {
    let mut place = place as usize;
    shared.iter().find_map(|points| {
        let point = points.get(place).copied();
        place = place.saturating_sub(points.len());
        point
    })
}
