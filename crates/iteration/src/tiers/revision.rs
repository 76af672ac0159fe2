//! Keeping each share of a nonlinear system with the links that it was taken on.
//!
//! At the answer any matrix would do. Far from it, a large residual that meets a softer matrix than its own overshoots
//! many times. Shares and revised matrices travel on different channels, and on a slow link either may be far behind the
//! other. So a *revision* carries a share of its own, and every later share is marked with that revision's checksum.

use std::hash::{DefaultHasher, Hasher};

use bytes::Bytes;
use freewheel_model::Slab;
use serde::Serialize;

use super::sketch::SketchedMatrix;
use crate::{Payload, UnitId, hierarchy::Entries};

/// A unit's revised part of the coarser matrix, ready to be sent.
#[derive(Clone)]
pub(super) struct Revision {
    checksum: u32,
    matrix: Bytes,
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
    /// As in set-up, a block gives its [`Entries`], and any other unit a [`SketchedMatrix`].
    pub fn new(matrix: &impl Serialize) -> Self {
        let (matrix, mut hasher) =
            (postcard::to_stdvec(matrix).expect("it can be written to memory"), DefaultHasher::new());
        hasher.write(&matrix);
        Self { checksum: hasher.finish() as u32, matrix: matrix.into() }
    }
}

impl Revisions {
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
        let mut marked = vec![0.0; Payload::GROUP];
        marked[0] = checksum.into();
        marked.extend_from_slice(&share);
        (revision, marked.into())
    }

    pub fn receive_revision(&mut self, message: Bytes) {
        self.unread = Some(message);
    }

    pub fn has_unread(&self) -> bool {
        self.unread.is_some()
    }

    /// Returns the share in a message, unless it must wait for its revision.
    pub fn receive_share(&mut self, marked: &[f64]) -> Option<Slab<f64>> {
        let (mark, share) = marked.split_at_checked(Payload::GROUP)?;
        self.early = Some((mark[0].round() as u32, share.to_vec().into()));
        self.take_early()
    }

    /// Offers any new matrix to `adopt`. If that takes it, returns the newest share to go with it.
    pub fn read(&mut self, sender: UnitId, length: usize, adopt: impl FnOnce(Entries) -> bool) -> Option<Slab<f64>> {
        let (checksum, share, matrix): (u32, Bytes, Bytes) = postcard::from_bytes(&self.unread.take()?).ok()?;
        let share = Slab::from_bytes(share).filter(|share| share.len() == length && self.checksum != Some(checksum))?;
        let entries = match sender.block() {
            Some(_) => postcard::from_bytes(&matrix).ok()?,
            None => postcard::from_bytes::<SketchedMatrix>(&matrix).ok()?.entries(),
        };
        adopt(entries).then_some(())?;
        self.checksum = Some(checksum);
        self.take_early().filter(|early| early.len() == length).or(Some(share))
    }

    fn take_early(&mut self) -> Option<Slab<f64>> {
        self.early.take_if(|(mark, _)| Some(*mark) == self.checksum).map(|(_, share)| share)
    }
}
