//! A value from one unit to another, stamped so that any two can be told apart by age wherever they meet.

use bytes::Bytes;
use freewheel_iteration::{Channel, Payload, UnitId};
use freewheel_model::Slab;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use super::Slot;
use crate::{SetupId, notice::Tenure};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    pub to: UnitId,
    pub from: UnitId,
    pub lane: Lane,
    pub stamp: Stamp,
    #[serde(serialize_with = "write_payload", deserialize_with = "read_payload")]
    pub payload: Payload,
}

/// Frozen borders have a lane of their own, so that no update can replace one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Lane {
    Update(Channel),
    Border,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub setup: SetupId,
    /// The number of an update's run, or of a border's snapshot.
    pub occasion: u64,
    pub tenure: Tenure,
    pub sequence: u64,
}

impl Letter {
    pub fn slot(&self) -> Slot {
        Slot::Letter { to: self.to, from: self.from, lane: self.lane }
    }
}

fn write_payload<S: Serializer>(payload: &Payload, serializer: S) -> Result<S::Ok, S::Error> {
    match payload {
        Payload::Values(values) => (true, values.bytes()).serialize(serializer),
        Payload::Bytes(bytes) => (false, bytes).serialize(serializer),
    }
}

fn read_payload<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Payload, D::Error> {
    match <(bool, Bytes)>::deserialize(deserializer)? {
        (true, bytes) => Slab::from_bytes(bytes).map(Payload::Values).ok_or_else(|| D::Error::custom("a cut value")),
        (false, bytes) => Ok(Payload::Bytes(bytes)),
    }
}
