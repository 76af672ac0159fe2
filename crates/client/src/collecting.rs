//! Telling the cluster which members of a series a command has yet to read, so that no other command's `--discard` takes them.

use std::{
    fs, io,
    os::{
        linux::net::SocketAddrExt,
        unix::net::{SocketAddr, UnixDatagram},
    },
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use freewheel_model::Hash;
use tokio::{task::JoinSet, time::timeout};

use super::{Call, Client};
use crate::{
    Error, ErrorKind, Result,
    json::{Collecting, Members, MembersWanted},
};

const REPEAT_EVERY: Duration = Duration::from_secs(1);
/// A command that has failed may have lost its cluster.
const TIME_TO_LEAVE: Duration = Duration::from_secs(2);
/// The cluster deletes by itself whatever is left after this, as when a step has yet to cross to another site.
const TIME_TO_TIDY: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(50);
/// Of one series, on one machine.
const MOST_READERS: u32 = 64;

/// How far one reader has come.
#[derive(Clone, Default)]
pub(super) struct Bookmark {
    reader: Option<u64>,
    unread: Arc<AtomicU32>,
}

impl Bookmark {
    /// It needs no member before this one any more.
    pub fn move_to(&self, index: u32) {
        self.unread.fetch_max(index, Ordering::Relaxed);
    }

    /// Its reader, if that has done with all members up to this one.
    pub fn reader_past(&self, index: u32) -> Option<u64> {
        self.reader.filter(|_| index < self.unread.load(Ordering::Relaxed))
    }
}

/// A number that no other reader has while the socket is open. That only holds a name, which the kernel frees when its
/// process dies. So the next reader on this machine takes the place of one that was killed, and need not wait for its silence.
fn take_number(series: u64) -> io::Result<(u64, UnixDatagram)> {
    let hold = |(number, name)| Some((number, UnixDatagram::bind_addr(&name).ok()?));
    numbers(series)?.find_map(hold).ok_or(io::ErrorKind::AddrInUse.into())
}

/// All that a reader on this machine can have, each with the name that holds it.
fn numbers(series: u64) -> io::Result<impl Iterator<Item = (u64, SocketAddr)>> {
    let (boot, space) = (fs::read_to_string("/proc/sys/kernel/random/boot_id")?, fs::read_link("/proc/self/ns/net")?);
    Ok((0..MOST_READERS).filter_map(move |place| {
        let name = format!("freewheel reader {place} of series {series}");
        let hash = Hash::of(format!("{boot} {space:?} {name}").as_bytes());
        Some((u64::from_le_bytes(hash.0.as_chunks().0[0]), SocketAddr::from_abstract_name(&name).ok()?))
    }))
}

/// Whether a reader that has joined a series ran on this machine, and no longer holds its name.
fn has_died(series: u64, reader: u64) -> bool {
    let mut numbers = numbers(series).into_iter().flatten();
    numbers.any(|(number, name)| number as u32 == reader as u32 && UnixDatagram::bind_addr(&name).is_ok())
}

impl Client {
    /// Does some `work` as a reader of a series.
    pub(super) async fn collecting<T, E: From<Error>>(
        &self,
        series: u64,
        discards: bool,
        work: impl AsyncFnOnce(Bookmark) -> Result<T, E>,
    ) -> Result<T, E> {
        // Nobody else can reach an embedded worker.
        if self.is_embedded() {
            return work(Bookmark::default()).await;
        }
        let own = getrandom::u64().expect("the system has random numbers");
        let (reader, _name) = match take_number(series) {
            // The upper half tells it from a dead reader whose place it takes, and whose hanging up may still be under way.
            Ok((number, name)) => (own << 32 | u64::from(number as u32), Some(name)),
            Err(_) => (own, None),
        };
        let bookmark = Bookmark { reader: Some(reader), ..Bookmark::default() };
        let (client, place) = (self.clone(), bookmark.unread.clone());
        let mut repeating = JoinSet::from_iter([client.clone().linger(series, reader, place.clone())]);
        match self.say_collecting(series, reader, Some(0)).await {
            // Anybody may read a series, but nobody else may make its owner keep it.
            Err(Error { kind: ErrorKind::Forbidden, .. }) => {
                drop(repeating);
                return work(Bookmark::default()).await;
            }
            joined => joined?,
        }
        repeating.spawn(async move {
            loop {
                tokio::time::sleep(REPEAT_EVERY).await;
                _ = client.say_collecting(series, reader, Some(place.load(Ordering::Relaxed))).await;
            }
        });
        let outcome = work(bookmark).await;
        repeating.shutdown().await;
        let leave = async {
            self.say_collecting(series, reader, None).await?;
            let members = Call::get(format!("/v1/series/{series}/members"));
            let members = members.query(MembersWanted { attempt: 0, from: u32::MAX });
            if !discards {
                return Ok::<_, Error>(());
            }
            loop {
                let Members { is_tidying, readers, .. } = self.ask(members.clone()).await?;
                match readers.into_iter().find(|&other| has_died(series, other)) {
                    Some(dead) => self.say_collecting(series, dead, None).await?,
                    None if is_tidying => tokio::time::sleep(PAUSE).await,
                    None => return Ok(()),
                }
            }
        };
        _ = timeout(if outcome.is_ok() { TIME_TO_TIDY } else { TIME_TO_LEAVE }, leave).await;
        outcome
    }

    /// Keeps a request open at a worker, which then sees at once if this process dies. So it never gives one up.
    async fn linger(self, series: u64, reader: u64, place: Arc<AtomicU32>) {
        loop {
            let collecting = Collecting { reader, from: Some(place.load(Ordering::Relaxed)), lingers: true };
            let call = Call::post(format!("/v1/series/{series}/collecting"), &collecting);
            if self.wait_out(&call).await.is_err() {
                tokio::time::sleep(4 * PAUSE).await;
            }
        }
    }

    async fn say_collecting(&self, series: u64, reader: u64, from: Option<u32>) -> Result<()> {
        let collecting = Collecting { reader, from, lingers: false };
        self.ask(Call::post(format!("/v1/series/{series}/collecting"), &collecting)).await
    }
}
