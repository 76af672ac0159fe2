//! Keeping each share of a nonlinear system with the links that it was taken on.
//!
//! At the answer any matrix would do. Far from it, a large residual that meets a softer matrix than its own overshoots
//! many times. Shares and revised matrices travel on different channels, and on a slow link either may be far behind the
//! other. So a *revision* carries a share of its own, and every later share is marked with that revision's checksum.
//!
//! The receiver keeps the links from run to run, and begins with those of set-up, so a run's first share seldom has to wait.

use std::hash::{DefaultHasher, Hasher};

use bytes::Bytes;
use freewheel_model::Slab;
use freewheel_numerics::algebraic::stiffening::Link;

use super::sketch::SketchedMatrix;
use crate::{Payload, UnitId, hierarchy::Entries};

/// In place of a checksum, for the links of set-up.
const SET_UP: u32 = 0;

/// A unit's revised part of the coarser matrix, ready to be sent.
#[derive(Clone)]
pub(super) struct Revision {
    checksum: u32,
    matrix: Bytes,
}

/// What a revision says.
#[derive(Default)]
pub(super) struct Links {
    /// `None` for those of set-up.
    pub entries: Option<Entries>,
    pub added: Vec<Link>,
    /// How many tiers are urged to build their levels on them. A block does not say.
    pub urgency: Option<u8>,
}

/// One direction of the shares between two units.
#[derive(Default)]
pub(super) struct Revisions {
    /// That of the revision in force.
    checksum: Option<u32>,
    /// The sender's, until it goes with a share.
    unsent: Option<Revision>,
    /// The receiver's, until it has time for it.
    unread: Option<Bytes>,
    /// The latest share, and its mark, if that is not of the revision in force.
    early: Option<(u32, Slab<f64>)>,
}

impl Revision {
    pub fn of_block(entries: &Entries) -> Self {
        Self::new(Payload::encoded(entries))
    }

    /// Links that are added to an encoded [`SketchedMatrix`], or to that of set-up.
    pub fn of_sketch(sketch: Option<&Bytes>, added: &[Link], urgency: u8) -> Self {
        Self::new(Payload::encoded(&(sketch, added, urgency)))
    }

    /// What a revision [of a sketch](Self::of_sketch) says, unless it is malformed.
    pub fn links(&self) -> Option<Links> {
        let (sketch, added, urgency): (Option<&[u8]>, _, u8) = postcard::from_bytes(&self.matrix).ok()?;
        let sketch: Option<SketchedMatrix> = sketch.map(postcard::from_bytes).transpose().ok()?;
        Some(Links { entries: sketch.map(|sketch| sketch.entries()), added, urgency: Some(urgency) })
    }

    fn new(matrix: Bytes) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(&matrix);
        Self { checksum: (hasher.finish() as u32).max(SET_UP + 1), matrix }
    }

    /// The receiver has those links already. It must still be told, since it may have had others from a predecessor.
    pub fn of_set_up() -> Self {
        Self { checksum: SET_UP, matrix: Bytes::new() }
    }

    /// The revision of set-up, if this has the links that an encoded `part` ends with.
    pub fn unless_in(self, part: &[u8]) -> Self {
        if part.ends_with(&self.matrix) { Self::of_set_up() } else { self }
    }
}

impl Revisions {
    /// The receiver's, for another run.
    pub fn kept(&self) -> Self {
        Self { checksum: self.checksum, ..Self::default() }
    }

    fn in_force(&self) -> u32 {
        self.checksum.unwrap_or(SET_UP)
    }

    pub fn revise(&mut self, revision: Revision) {
        (self.checksum, self.unsent) = (Some(revision.checksum), Some(revision));
    }

    pub fn has_unsent(&self) -> bool {
        self.unsent.is_some()
    }

    /// The message for any revision that is yet to be sent, and then that for the share.
    pub fn send(&mut self, share: Slab<f64>) -> (Option<Payload>, Slab<f64>) {
        let Some(checksum) = self.checksum else { return (None, share) };
        let revision = self.unsent.take().map(|revision| Payload::encode(&(checksum, share.bytes(), revision.matrix)));
        // The mark has a group to itself, so that a link rounds neither it nor the share by the other's scale.
        let mut marked = Vec::with_capacity(Payload::GROUP + share.len());
        marked.resize(Payload::GROUP, 0.0);
        marked[0] = checksum.into();
        marked.extend_from_slice(&share);
        (revision, marked.into())
    }

    pub fn receive_revision(&mut self, message: Bytes) {
        let is_new =
            postcard::take_from_bytes(&message).is_ok_and(|(checksum, _): (u32, _)| checksum != self.in_force());
        self.unread = is_new.then_some(message);
    }

    pub fn has_unread(&self) -> bool {
        self.unread.is_some()
    }

    /// Returns the share in a message, unless it must wait for its revision.
    pub fn receive_share(&mut self, mut marked: Slab<f64>) -> Option<Slab<f64>> {
        let mark = (marked.len() >= Payload::GROUP).then(|| marked.split_to(Payload::GROUP))?;
        self.early = Some((mark[0].round() as u32, marked));
        self.take_early()
    }

    /// Offers any new links to `adopt`. If that takes it, returns the newest share to go with it.
    pub fn read(&mut self, sender: UnitId, length: usize, adopt: impl FnOnce(Links) -> bool) -> Option<Slab<f64>> {
        let (checksum, share, matrix): (u32, Bytes, Bytes) = postcard::from_bytes(&self.unread.take()?).ok()?;
        let share = Slab::from_bytes(share).filter(|share| share.len() == length)?;
        let links = match sender.block() {
            _ if checksum == SET_UP => Links::default(),
            Some(_) => Links { entries: Some(postcard::from_bytes(&matrix).ok()?), ..Links::default() },
            None => Revision { checksum, matrix }.links()?,
        };
        adopt(links).then_some(())?;
        self.checksum = Some(checksum);
        self.take_early().filter(|early| early.len() == length).or(Some(share))
    }

    fn take_early(&mut self) -> Option<Slab<f64>> {
        let in_force = self.in_force();
        self.early.take_if(|(mark, _)| *mark == in_force).map(|(_, share)| share)
    }
}
