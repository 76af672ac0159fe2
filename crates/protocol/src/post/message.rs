//! The three kinds of message, the slots that they wait in, and who goes first.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_iteration::{Channel, UnitId};
use serde::{Deserialize, Serialize};

use super::{Lane, Letter};
use crate::{
    Incarnation, Lineage, Refusal, Reply, Request, RequestId, TrackId, WorkerId,
    notice::{Notice, Topic},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// Between the roles.
    Notice(Notice),
    /// Between units.
    Letter(Letter),
    /// On a client's behalf.
    Errand(Box<Errand>),
    /// A notice that many are told, as it goes on the wire. It arrives as a [`Message::Notice`].
    #[serde(skip)]
    Circular(Topic, Bytes),
}

/// A request on its way to a lead or the coordinator, or the reply on its way back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Errand {
    pub asker: WorkerId,
    pub site: String,
    pub incarnation: Incarnation,
    pub id: RequestId,
    /// Ends a loop among workers that disagree about who leads.
    pub hops: u8,
    pub request: Option<Request>,
    pub reply: Option<Result<Reply, Refusal>>,
    /// The history of the catalog that the reply tells of.
    pub lineage: Option<Arc<Lineage>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Slot {
    Notice(Topic),
    Letter { track: TrackId, to: UnitId, from: UnitId, lane: Lane },
    Errand(WorkerId, RequestId),
}

/// Classes share a busy link by weight, so that the urgent go first and none starves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    Control,
    Snapshot,
    Setup,
    UpperTiers,
    Rings,
    Repeats,
    Interim,
}

impl Class {
    pub const ALL: [Class; 7] =
        [Self::Control, Self::Snapshot, Self::Setup, Self::UpperTiers, Self::Rings, Self::Repeats, Self::Interim];
    pub(super) const IRREPLACEABLE: [Class; 3] = [Self::Control, Self::Snapshot, Self::Setup];

    pub fn weight(self) -> u64 {
        match self {
            Self::Control => 256,
            Self::Snapshot | Self::Setup => 64,
            // Every block of the other site waits for a top's share, and only a few for any one ring.
            Self::UpperTiers => 24,
            Self::Rings => 8,
            Self::Repeats => 4,
            Self::Interim => 1,
        }
    }
}

impl Message {
    /// A new lead is sent every set-up letter again, for the sake of later successors. Between sites those are tens of
    /// megabytes on a cold link, which must not keep the updates off it.
    pub fn class(&self, far: bool) -> Class {
        match (self, self.slot().class()) {
            (Self::Letter(letter), Class::Setup) if far && letter.is_repeat => Class::Repeats,
            (_, class) => class,
        }
    }

    pub fn slot(&self) -> Slot {
        match self {
            Self::Notice(notice) => Slot::Notice(notice.topic()),
            Self::Circular(topic, _) => Slot::Notice(*topic),
            Self::Letter(letter) => letter.slot(),
            Self::Errand(errand) => Slot::Errand(errand.asker, errand.id),
        }
    }
}

impl Slot {
    fn class(self) -> Class {
        match self {
            Self::Notice(
                Topic::Layout(..)
                | Topic::Manifest(..)
                | Topic::Recipe { is_long: true, .. }
                | Topic::Archive
                | Topic::Delta(_)
                | Topic::Covers
                | Topic::SiteRoster
                | Topic::Recalled,
            ) => Class::Setup,
            Self::Notice(_) | Self::Errand(..) => Class::Control,
            Self::Letter { lane: Lane::Border, .. } => Class::Snapshot,
            Self::Letter { lane: Lane::Update(channel), to, .. } => match channel {
                Channel::Setup(_) | Channel::Start(_) => Class::Setup,
                Channel::Ring if to.tier == 0 => Class::Rings,
                Channel::Ring | Channel::Share | Channel::Coarse => Class::UpperTiers,
                Channel::Interim => Class::Interim,
            },
        }
    }
}
