//! Names and numbers that must not be mixed up.

use std::{
    fmt,
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    time::Duration,
};

use freewheel_model::{BlockId, Hash};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Time since the worker started, on a clock that never goes back. Never compared between workers.
pub type Time = Duration;

/// A worker is known by the address at which the others reach it, and by whether it is a guest.
///
/// The transport holds the second against each peer's certificate. So a guest has no worker's name, even at its address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct WorkerId(pub SocketAddr, bool);

impl WorkerId {
    pub fn at(address: SocketAddr) -> Self {
        Self(address, false)
    }

    pub fn guest_at(address: SocketAddr) -> Self {
        Self(address, true)
    }

    pub fn is_guest(self) -> bool {
        self.1
    }
}

/// Its form between workers. As text it is just the address, since no record names a guest.
#[derive(Serialize, Deserialize)]
enum WireId {
    V4(SocketAddrV4),
    V6(SocketAddrV6),
    GuestV4(SocketAddrV4),
    GuestV6(SocketAddrV6),
}

impl Serialize for WorkerId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let id = match *self {
            _ if serializer.is_human_readable() => return self.0.serialize(serializer),
            Self(SocketAddr::V4(address), false) => WireId::V4(address),
            Self(SocketAddr::V6(address), false) => WireId::V6(address),
            Self(SocketAddr::V4(address), true) => WireId::GuestV4(address),
            Self(SocketAddr::V6(address), true) => WireId::GuestV6(address),
        };
        id.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for WorkerId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return SocketAddr::deserialize(deserializer).map(Self::at);
        }
        Ok(match WireId::deserialize(deserializer)? {
            WireId::V4(address) => Self::at(address.into()),
            WireId::V6(address) => Self::at(address.into()),
            WireId::GuestV4(address) => Self::guest_at(address.into()),
            WireId::GuestV6(address) => Self::guest_at(address.into()),
        })
    }
}

/// The order of addresses, without their call to `memcmp`. A lead does little else than look workers up.
impl Ord for WorkerId {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let number = |it: &std::net::SocketAddrV4| u64::from(it.ip().to_bits()) << 16 | u64::from(it.port());
        let by_address = match (&self.0, &other.0) {
            (SocketAddr::V4(one), SocketAddr::V4(other)) => number(one).cmp(&number(other)),
            (SocketAddr::V6(one), SocketAddr::V6(other)) => {
                one.ip().to_bits().cmp(&other.ip().to_bits()).then_with(|| one.cmp(other))
            }
            (one, other) => one.cmp(other),
        };
        by_address.then(self.1.cmp(&other.1))
    }
}

impl PartialOrd for WorkerId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for WorkerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

macro_rules! numbers {
    ($($(#[$doc:meta])* $name:ident,)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    )*};
}

numbers! {
    /// Orders the starts of a worker: the revision at which it registered in the store.
    Incarnation,
    /// Orders the holders of a seat: the revision at which one claimed it.
    Term,
    /// This number and the seven below it come from one sequence that only rises, whoever the coordinator is.
    ModelId,
    JobId,
    SeriesId,
    MakingId,
    /// Something stored with a blob for each block of a model: its rows, or a vector.
    DatasetId,
    /// A snapshot that is kept is stored as the dataset of the same number.
    SnapshotNumber,
    /// One attempt at a job, by one method from one starting guess.
    RunId,
    /// The units of one method on one model, which keep their set-up from run to run.
    SetupId,
    /// One of the few places in which runs follow each other. Jobs that run at the same time are on different tracks.
    TrackId,
    /// Chosen by the driver, to match a reply with its request.
    RequestId,
    /// Chosen by the worker, to match an outcome with its transaction.
    TransactionId,
}

impl SnapshotNumber {
    /// Where the statistics through its values go. A snapshot that has any is given two numbers.
    pub(crate) fn sums(self) -> DatasetId {
        DatasetId(self.0 + 1)
    }
}

impl From<SnapshotNumber> for DatasetId {
    fn from(snapshot: SnapshotNumber) -> Self {
        Self(snapshot.0)
    }
}

/// One block of one dataset. The name includes the hash of the bytes, so a copy is either right or no copy at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobName {
    pub dataset: DatasetId,
    pub block: BlockId,
    pub hash: Hash,
}
