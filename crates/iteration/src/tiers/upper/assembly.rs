//! The set-up of a middle block or a top.
//!
//! A unit may coarsen only the points that nobody else uses. So *claims* on others' points first go up the tree, across
//! between the tops, and down to the owners. Then each unit condenses its children's parts and passes a sketch on. That
//! makes two crossings of the slow link, however tall the tree. On a grid the claims follow from the layout, which saves the
//! first crossing, and lets each middle block start as soon as its own blocks are ready.

use std::collections::BTreeSet;

use bytes::Bytes;
use freewheel_model::Layout;
use freewheel_numerics::{Csr, algebraic::thinned};

use super::{
    condensation::Condensation,
    parts::Parts,
    solver::Solver,
    summit::Summit,
    union::{Piece, Union, summed},
};
use crate::{
    Channel, Payload, UnitId, Update,
    hierarchy::{CoarsePoint, layered::Territory, network},
    tiers::{CLAIMS, PART, Tree, sketch::Sketch},
};

pub(super) struct Assembly {
    id: UnitId,
    tree: Tree,
    /// Present if the blocks are frames.
    territory: Option<Territory>,
    is_symmetric: bool,
    is_nonlinear: bool,
    /// Whether the blocks' shares need a [dead band](super::dead_band).
    is_noisy: bool,
    /// The children, and then the parent or the other tops.
    contacts: Vec<Source>,
    children: usize,
    /// Messages that are yet to be read.
    post: Vec<(usize, Channel, Bytes)>,
    stage: Stage,
}

struct Source {
    unit: UnitId,
    claims: Option<Vec<CoarsePoint>>,
    part: Option<Piece>,
}

enum Stage {
    Claiming,
    Answering,
    /// Holds the ids of the unit's own points that others use.
    Condensing(BTreeSet<u64>),
    /// The sketch has gone, and the unit makes what only it needs while others work on that.
    Finishing(Box<Condensed>),
    /// Holds the unit's own sketch.
    Summing(Piece),
    Done,
    /// The blocks have too many coarse points.
    Unsuited,
}

struct Condensed {
    children: Union,
    pieces: Vec<Piece>,
    condensation: Condensation,
    /// On the kept points, before it was thinned. It is the whole if there are no levels.
    coarse: Csr,
    sketch: Sketch,
}

pub(super) enum Built {
    Nothing,
    Solver(Box<Solver>),
    Summit(Box<Summit>),
}

impl Assembly {
    pub fn new(
        id: UnitId,
        tree: Tree,
        contacts: impl Iterator<Item = UnitId>,
        layout: &Layout,
        is_nonlinear: bool,
        has_frames: bool,
    ) -> Self {
        let is_within = |block| tree.ancestor(block, id.tier) == Some(id);
        let territory = has_frames.then(|| Territory::new(layout, is_within)).flatten();
        let needs_claims = !territory.as_ref().is_some_and(Territory::foresees_claims);
        let contacts = contacts.map(|unit| Source { unit, claims: None, part: None }).collect();
        let children = tree.children(id).len();
        let takes_balances = network::suits(layout) || has_frames && layout.is_adjoint;
        let (is_symmetric, is_noisy) =
            (layout.symmetric || has_frames, !is_nonlinear && (layout.nonlinear.is_some() || !takes_balances));
        Self {
            id,
            tree,
            territory,
            is_symmetric,
            is_nonlinear,
            is_noisy,
            contacts,
            children,
            post: Vec::new(),
            stage: if needs_claims { Stage::Claiming } else { Stage::Condensing(BTreeSet::new()) },
        }
    }

    pub fn receive(&mut self, contact: usize, channel: Channel, message: Bytes) {
        self.post.retain(|old| (old.0, old.1) != (contact, channel));
        self.post.push((contact, channel, message));
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    pub fn is_unsuited(&self) -> bool {
        matches!(self.stage, Stage::Unsuited)
    }

    pub fn can_advance(&self) -> bool {
        !self.post.is_empty() || self.has_inputs()
    }

    fn has_inputs(&self) -> bool {
        let (children, others) = self.contacts.split_at(self.children);
        match self.stage {
            Stage::Claiming => children.iter().all(|child| child.claims.is_some()),
            Stage::Answering => others.iter().all(|other| other.claims.is_some()),
            Stage::Condensing(_) => children.iter().all(|child| child.part.is_some()),
            Stage::Finishing(_) => true,
            Stage::Summing(_) => others.iter().all(|other| other.part.is_some()),
            Stage::Done | Stage::Unsuited => false,
        }
    }

    pub fn advance(&mut self, publish: &mut Vec<Update>) -> Built {
        std::mem::take(&mut self.post)
            .into_iter()
            .for_each(|(from, channel, message)| self.read(from, channel, &message));
        if !self.has_inputs() {
            return Built::Nothing;
        }
        match std::mem::replace(&mut self.stage, Stage::Done) {
            Stage::Claiming => self.claim(publish),
            Stage::Answering => self.answer(publish),
            Stage::Condensing(claimed) => self.condense(&claimed, publish),
            Stage::Finishing(condensed) => return self.finish(*condensed),
            Stage::Summing(own) => {
                let others = self.contacts[self.children..].iter_mut().filter_map(|other| other.part.take());
                return Built::Summit(Summit::new(self.id.index as usize, own, others, self.is_nonlinear).into());
            }
            Stage::Done | Stage::Unsuited => {}
        }
        Built::Nothing
    }

    fn read(&mut self, from: usize, channel: Channel, message: &[u8]) {
        let source = &mut self.contacts[from];
        if channel == CLAIMS && source.claims.is_none() {
            source.claims = postcard::from_bytes(message).ok();
        } else if channel == PART && source.part.is_none() {
            let part = match source.unit.block() {
                Some(_) => postcard::from_bytes(message).ok(),
                None => postcard::from_bytes(message).ok().map(|sketch: Sketch| sketch.expand()),
            };
            source.part = part.and_then(Piece::new);
            // A block makes its claims with its part.
            if let (Some(block), Some(part), None) = (source.unit.block(), &source.part, &source.claims) {
                source.claims = Some(part.points.iter().filter(|point| point.owner != block).copied().collect());
            }
        }
    }

    fn is_under(&self, point: &CoarsePoint, unit: UnitId) -> bool {
        self.tree.ancestor(point.owner, unit.tier) == Some(unit)
    }

    /// The points that some contacts claim, of those that are `wanted`.
    fn claims(&self, claimants: &[Source], wanted: impl Fn(&CoarsePoint) -> bool) -> BTreeSet<CoarsePoint> {
        claimants.iter().flat_map(|source| source.claims.iter().flatten()).copied().filter(wanted).collect()
    }

    fn claim(&mut self, publish: &mut Vec<Update>) {
        let (children, others) = self.contacts.split_at(self.children);
        for &Source { unit: peer, .. } in others {
            let is_parent = peer.tier > self.id.tier;
            let concerns =
                |point: &_| if is_parent { !self.is_under(point, self.id) } else { self.is_under(point, peer) };
            publish.push(Update { peer, channel: CLAIMS, payload: Payload::encode(&self.claims(children, concerns)) });
        }
        self.stage = Stage::Answering;
    }

    fn answer(&mut self, publish: &mut Vec<Update>) {
        let (children, others) = self.contacts.split_at(self.children);
        for &Source { unit: peer, .. } in children.iter().filter(|child| child.unit.tier > 0) {
            let claims = self.claims(&self.contacts, |point| self.is_under(point, peer));
            publish.push(Update { peer, channel: CLAIMS, payload: Payload::encode(&claims) });
        }
        self.stage = Stage::Condensing(self.claims(others, |_| true).iter().map(|point| point.id).collect());
    }

    fn condense(&mut self, claimed: &BTreeSet<u64>, publish: &mut Vec<Update>) {
        let parts: Vec<_> = self.contacts[..self.children].iter_mut().filter_map(|child| child.part.take()).collect();
        let (territory, points) = (self.territory.as_ref(), parts.iter().map(|part| part.points.len()).sum::<usize>());
        if territory.is_some_and(|territory| points > territory.most_points) {
            self.stage = Stage::Unsuited;
            return;
        }
        let children = Union::of(&parts);
        let is_claimed =
            |point: &CoarsePoint| claimed.contains(&point.id) || territory.is_some_and(|it| it.is_visited(point));
        let is_pinned = |point: &CoarsePoint| !self.is_under(point, self.id) || is_claimed(point);
        let is_pinned: Vec<bool> = children.points.iter().map(is_pinned).collect();
        let mut a = children.matrix(&Vec::from_iter(parts.iter().map(|part| &*part.matrix)));
        // Only frames and sketches are sure to be symmetric by themselves.
        if self.is_symmetric && self.id.tier == 1 && territory.is_none() {
            a = mirrored(&a, &is_pinned);
        }
        let (condensation, coarse) = Condensation::new(a, is_pinned, self.is_symmetric);
        let thin = self.is_symmetric.then(|| thinned(coarse.view()));
        let kept: Vec<_> = condensation.kept().iter().map(|&i| children.points[i as usize]).collect();
        let sketch = Sketch::new(&kept, thin.as_ref().unwrap_or(&coarse), self.is_symmetric);
        let payload = Payload::encode(&sketch);
        let others = self.contacts[self.children..].iter();
        publish.extend(others.map(|other| Update { peer: other.unit, channel: PART, payload: payload.clone() }));
        self.stage = Stage::Finishing(Condensed { children, pieces: parts, condensation, coarse, sketch }.into());
    }

    fn finish(&mut self, Condensed { children, pieces, condensation, coarse, sketch }: Condensed) -> Built {
        let a = condensation.matrix().unwrap_or(&coarse);
        let diagonal = |i| a.entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value);
        let diagonals = self.is_noisy.then(|| (0..a.height()).map(diagonal).collect());
        let children = Parts::new(children, pieces, a, self.is_nonlinear);
        let (sketch, is_top) = (Piece::new(sketch.expand()).expect("it is sound"), self.tree.parent(self.id).is_none());
        let solver = Solver::new(children, condensation, &sketch.matrix, is_top, diagonals);
        if is_top {
            self.stage = Stage::Summing(sketch);
        }
        Built::Solver(solver.into())
    }
}

/// A part of a symmetric matrix need not be symmetric where it is incomplete, but can be made so: each entry between pinned
/// points is shared evenly with its mirror image.
fn mirrored(a: &Csr, is_pinned: &[bool]) -> Csr {
    let rows = (0..a.height()).filter(|&i| is_pinned[i]);
    let shared = rows.flat_map(|i| a.entries(i).map(move |(j, value)| (i, j, value)));
    let halves =
        shared.filter(|&(i, j, _)| i != j && is_pinned[j]).map(|(i, j, value)| (i as u32, j as u32, value / 2.0));
    let moves = Vec::from_iter(halves.flat_map(|(i, j, half)| [(i, j, -half), (j, i, half)]));
    a.view().sum(summed(a.height(), moves.iter().copied()).view())
}
