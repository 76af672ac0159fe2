//! Blobs: offered before they are sent, so that a repeat costs one round trip, and checked when they arrive.

use std::{
    collections::{HashMap, HashSet},
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Packed};
use freewheel_protocol::{BlobName, Refusal, WorkerId};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::{Semaphore, SemaphorePermit},
    task::yield_now,
    time::timeout,
};

use super::{
    Outbound, Transport,
    turns::Turns,
    wire::{self, Purpose, invalid, read_message, write_message},
};
use crate::storage::{MAX_BLOB_BYTES, off_thread, unpacked, verified};

/// For each peer, so that one which has stalled holds up only its own blobs.
const TRANSFERS_PER_PEER: usize = 4;
/// Further offers are dropped, and the protocol repeats them.
const MAX_OFFERS: usize = 4096;
/// The memory for blobs on their way in. A larger blob counts as this much.
const ARRIVING_BYTES: usize = 96 << 20;
/// The memory for offers that wait their turn. They keep their bytes if they can, since this worker's disk may be sick.
const QUEUED_BYTES: usize = 64 << 20;
/// Blobs being read from the disk and sent.
const MAX_DEPARTURES: usize = 8;
/// Memory is taken on a peer's word for this much of a blob, and beyond that only for as much again as has come.
pub(super) const TRUSTED_BYTES: usize = 64 << 20;
/// Frames get their turn after each.
const CHUNK_BYTES: usize = 256 << 10;
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The peer may be waiting for memory, or for its disk.
pub(super) const ANSWER_TIMEOUT: Duration = Duration::from_secs(15);
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Serialize, Deserialize)]
pub enum Ask {
    /// Answered by whether it is wanted. If so the blob follows, and is answered by [`Arrived`] and then by
    /// whether it was stored. It names the sender's site, since the address may have passed to a worker of another, whose
    /// lead would never look after the blob.
    Offer(BlobName, String),
    /// Answered by whether it is held. If so the blob follows.
    Fetch(BlobName),
    /// As an offer, but from another site, and so slow that it must hold up nothing else. It names the site that it is meant for.
    Shipment(BlobName, String),
    /// Answered by `true`. The block's [base](super::bases) with this tag follows, and is answered by [`Arrived`].
    Base(BlockId, Hash),
    /// As an offer, but what follows is the blob's difference from the base with this tag. It is not wanted if that is missing.
    Difference(BlobName, String, Hash),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Arrived;

pub struct Transfers {
    lanes: Mutex<HashMap<WorkerId, Arc<Lane>>>,
    offers: Mutex<HashSet<(WorkerId, BlobName)>>,
    /// Those of them that came with their bytes.
    fresh_offers: Mutex<HashSet<BlobName>>,
    arriving: Semaphore,
    queued: Semaphore,
    departing: Semaphore,
    /// Apart, so that a result which a job waits for does not queue behind the repair of rows.
    fresh: Turns,
    shelved: Turns,
    width: usize,
}

/// The connections for blobs to one peer.
pub(super) struct Lane {
    slots: Semaphore,
    pub idle: Mutex<Vec<(Instant, Outbound)>>,
}

impl Transfers {
    pub fn new(width: usize) -> Self {
        let (arriving, departing) =
            (Semaphore::new(width * ARRIVING_BYTES), Semaphore::new(MAX_DEPARTURES.max(2 * width)));
        Self {
            lanes: Mutex::default(),
            offers: Mutex::default(),
            fresh_offers: Mutex::default(),
            arriving,
            queued: Semaphore::new(width * QUEUED_BYTES),
            departing,
            fresh: Turns::new(width),
            shelved: Turns::new(width),
            width,
        }
    }

    pub(super) fn lane(&self, to: WorkerId) -> Arc<Lane> {
        let mut lanes = self.lanes.lock().unwrap();
        lanes.retain(|_, lane| {
            let mut idle = lane.idle.lock().unwrap();
            idle.retain(|(since, _)| since.elapsed() < IDLE_TIMEOUT);
            !idle.is_empty() || Arc::strong_count(lane) > 1
        });
        let new =
            || Arc::new(Lane { slots: Semaphore::new(TRANSFERS_PER_PEER.max(self.width)), idle: Mutex::default() });
        lanes.entry(to).or_insert_with(new).clone()
    }
}

impl Transport {
    /// Without `bytes`, the blob is read from the shelf if the peer wants it.
    pub async fn offer(&self, to: WorkerId, name: BlobName, bytes: Option<Packed>) {
        self.offer_from(to, name, bytes, None).await;
    }

    /// The same, where the `bytes` may be a difference from the `base` with some tag.
    pub(super) async fn offer_from(&self, to: WorkerId, name: BlobName, bytes: Option<Packed>, base: Option<Hash>) {
        let offers = || self.transfers.offers.lock().unwrap();
        if offers().len() >= MAX_OFFERS || !offers().insert((to, name)) {
            return;
        }
        // The lead asks for a late copy to go elsewhere too. If it is late since this worker has much to send, that would
        // only add to it.
        let is_rivalled = || self.transfers.fresh_offers.lock().unwrap().contains(&name);
        let is_fresh = bytes.is_some() && self.transfers.fresh_offers.lock().unwrap().insert(name);
        if bytes.is_none() && is_rivalled() {
            self.transfers.fresh.let_others_go().await;
            if !is_rivalled() {
                offers().remove(&(to, name));
                return;
            }
        }
        let lane = self.transfers.lane(to);
        // Beyond that limit an offer that must queue lets go of its bytes, so a stalled peer cannot fill the memory.
        let room = bytes.as_ref().and_then(|blob| self.transfers.queued.try_acquire_many(blob.bytes.len() as u32).ok());
        let bytes = bytes.filter(|_| room.is_some() || lane.slots.available_permits() > 0);
        let _slot = lane.slots.acquire().await;
        drop(room);
        let push = async {
            let mut bytes = bytes;
            if let Some((base, difference)) = base.and_then(|base| Some((base, bytes.take()?)))
                && self.push(to, &lane, Ask::Difference(name, self.site.clone(), base), name, Some(difference)).await?
            {
                return Ok(true);
            }
            self.push(to, &lane, Ask::Offer(name, self.site.clone()), name, bytes).await
        };
        if let Err(error) = push.await {
            tracing::debug!("cannot copy {name:?} to {to}: {error}");
        }
        offers().remove(&(to, name));
        if is_fresh {
            self.transfers.fresh_offers.lock().unwrap().remove(&name);
        }
    }

    pub(super) async fn hand_over_base(&self, to: WorkerId, ask: Ask, base: &Packed) -> io::Result<()> {
        let lane = self.transfers.lane(to);
        let (mut stream, _) = self.ask(to, &lane, ask).await?;
        deliver(&mut stream, base).await?;
        lane.idle.lock().unwrap().push((Instant::now(), stream));
        Ok(())
    }

    /// Returns whether it was wanted.
    async fn push(
        &self,
        to: WorkerId,
        lane: &Lane,
        ask: Ask,
        name: BlobName,
        bytes: Option<Packed>,
    ) -> io::Result<bool> {
        let (mut stream, wanted) = self.ask(to, lane, ask).await?;
        if wanted {
            match bytes {
                Some(blob) => self.transfers.fresh.take(blob.bytes.len(), deliver(&mut stream, &blob)).await?,
                None => {
                    let _departure = self.transfers.departing.acquire().await;
                    let blob = self.shelf.load_packed(name).await.map_err(io::Error::other)?;
                    self.transfers.shelved.take(blob.bytes.len(), deliver(&mut stream, &blob)).await?;
                }
            }
            let _stored: bool = timeout(ANSWER_TIMEOUT, read_message(&mut stream)).await??;
        }
        lane.idle.lock().unwrap().push((Instant::now(), stream));
        Ok(wanted)
    }

    pub async fn fetch(&self, from: WorkerId, name: BlobName) -> Result<Bytes, Refusal> {
        let lane = self.transfers.lane(from);
        let _slot = lane.slots.acquire().await;
        let pull = async {
            let (mut stream, held) = self.ask(from, &lane, Ask::Fetch(name)).await?;
            let blob = if held { Some(unpacked(self.read_blob(&mut stream, name).await?.0).await) } else { None };
            lane.idle.lock().unwrap().push((Instant::now(), stream));
            io::Result::Ok(blob)
        };
        let missing = || format!("{from} has no sound copy of block {} of dataset {}", name.block, name.dataset);
        pull.await.map_err(|_| Refusal::Unavailable)?.ok_or_else(|| Refusal::NotFound(missing()))
    }

    /// Tries a warm connection first. It may have died unnoticed, and then a fresh one takes its place.
    pub(super) async fn ask(&self, to: WorkerId, lane: &Lane, ask: Ask) -> io::Result<(Outbound, bool)> {
        let warm = lane.idle.lock().unwrap().pop();
        if let Some((_, mut stream)) = warm {
            let answer = async {
                write_message(&mut stream, &ask).await?;
                read_message(&mut stream).await
            };
            if let Ok(Ok(answer)) = timeout(STALL_TIMEOUT, answer).await {
                return Ok((stream, answer));
            }
        }
        let mut stream = self.connect(to, Purpose::Blobs).await?;
        let answer = async {
            write_message(&mut stream, &ask).await?;
            wire::read_welcome(&mut stream).await?;
            read_message(&mut stream).await
        };
        let answer = timeout(ANSWER_TIMEOUT, answer).await??;
        Ok((stream, answer))
    }

    pub(super) async fn serve_blobs(
        &self,
        from: WorkerId,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> io::Result<()> {
        loop {
            match timeout(2 * IDLE_TIMEOUT, read_message(&mut stream)).await?? {
                Ask::Offer(name, site) => {
                    let wanted = site == self.site && !self.shelf.confirm(name).await;
                    write_message(&mut stream, &wanted).await?;
                    if wanted {
                        let (blob, _room) = self.read_blob(&mut stream, name).await?;
                        write_message(&mut stream, &Arrived).await?;
                        write_message(&mut stream, &self.shelf.save(name, blob).await.is_ok()).await?;
                    }
                }
                _ if from.is_guest() => return Err(invalid("a guest may only offer")),
                Ask::Base(block, tag) => self.take_base(&mut stream, (from, block), tag).await?,
                Ask::Difference(name, site, tag) => {
                    let base = self.bases.take_received(from, name.block, tag);
                    let base = base.filter(|_| site == self.site && !self.shelf.holds(&name));
                    write_message(&mut stream, &base.is_some()).await?;
                    if let Some(base) = base {
                        let (difference, _room) = self.read_unchecked(&mut stream).await?;
                        write_message(&mut stream, &Arrived).await?;
                        let blob = base.add(name, difference).await?;
                        write_message(&mut stream, &self.shelf.save(name, blob).await.is_ok()).await?;
                    }
                }
                Ask::Shipment(name, site) => self.take_shipment(&mut stream, name, &site).await?,
                Ask::Fetch(name) => {
                    let _departure = self.transfers.departing.acquire().await;
                    let bytes = self.shelf.load_packed(name).await;
                    timeout(STALL_TIMEOUT, write_message(&mut stream, &bytes.is_ok())).await??;
                    if let Ok(bytes) = bytes {
                        write_blob(&mut stream, &bytes).await?;
                    }
                }
            }
        }
    }

    /// Also returns the blob's claim on the memory for arrivals.
    async fn read_blob(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
        name: BlobName,
    ) -> io::Result<(Packed, SemaphorePermit<'_>)> {
        let (blob, room) = self.read_unchecked(stream).await?;
        Ok((verified(name, blob).await.map_err(invalid)?, room))
    }

    pub(super) async fn read_unchecked(
        &self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<(Packed, SemaphorePermit<'_>)> {
        let (length, plain_length) = (read_length(stream).await?, read_length(stream).await?);
        let room = self.transfers.arriving.acquire_many(length.min(ARRIVING_BYTES) as u32).await.map_err(invalid)?;
        let mut bytes = Vec::with_capacity(length.min(TRUSTED_BYTES));
        while bytes.len() < length {
            let (done, more) = (bytes.len(), (length - bytes.len()).min(bytes.len().max(TRUSTED_BYTES)));
            // Filled, so that its page faults, at times tens of milliseconds each, do not silence the protocol.
            bytes = off_thread(move || {
                bytes.reserve_exact(more);
                bytes.resize(done + more, u8::MAX);
                bytes
            })
            .await;
            for chunk in bytes[done..].chunks_mut(CHUNK_BYTES) {
                timeout(STALL_TIMEOUT, stream.read_exact(chunk)).await??;
                yield_now().await;
            }
        }
        Ok((Packed { bytes: bytes.into(), plain_length }, room))
    }
}

pub(super) async fn read_length(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
    match timeout(ANSWER_TIMEOUT, stream.read_u32_le()).await?? as usize {
        length if length > MAX_BLOB_BYTES => Err(invalid(format!("a blob of {length} bytes is over the limit"))),
        length => Ok(length),
    }
}

async fn deliver(stream: &mut Outbound, blob: &Packed) -> io::Result<()> {
    write_blob(stream, blob).await?;
    timeout(ANSWER_TIMEOUT, read_message(stream)).await?.map(|Arrived| ())
}

async fn write_blob(stream: &mut (impl AsyncWrite + Unpin), Packed { bytes, plain_length }: &Packed) -> io::Result<()> {
    let lengths = [bytes.len(), *plain_length].map(|length| (length as u32).to_le_bytes());
    for chunk in [lengths.as_flattened()].into_iter().chain(bytes.chunks(CHUNK_BYTES)) {
        timeout(ANSWER_TIMEOUT, stream.write_all(chunk)).await??;
        yield_now().await;
    }
    timeout(ANSWER_TIMEOUT, stream.flush()).await?
}
