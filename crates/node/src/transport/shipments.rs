//! Blobs for other sites. Each goes in small pieces at the pace that the protocol sets, which may change while it is sent.
//!
//! They take none of the turns and none of the memory that a job's copies wait for. The leads bound how many there are.

use std::{
    collections::{HashMap, HashSet},
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use freewheel_model::Packed;
use freewheel_protocol::{BlobName, Input, RowList, Shipment, WorkerId};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Semaphore,
    task::yield_now,
    time::{sleep_until, timeout},
};

use super::{
    Outbound, Transport,
    blobs::{ANSWER_TIMEOUT, Ask, TRUSTED_BYTES, read_length},
    wire::{invalid, read_message, write_message},
};
use crate::storage::{off_thread, verified};

/// A piece is what the pace allows in this time, within these sizes.
const PIECE_S: f64 = 0.02;
const PIECE_BYTES: [usize; 2] = [1 << 10, 256 << 10];
/// At a lower pace the peer would give up between two pieces.
const LEAST_BYTES_PER_S: u64 = 200;

/// A block's rows are decoded to be listed, so that is done for one at a time.
static LISTING: Semaphore = Semaphore::const_new(1);

type Key = (WorkerId, BlobName, bool);

#[derive(Default)]
pub struct Shipments {
    bytes_per_s: HashMap<Key, u64>,
    under_way: HashSet<Key>,
}

fn key(shipment: &Shipment) -> Key {
    (shipment.to, shipment.name, shipment.is_row_list)
}

impl Transport {
    /// See [`Output::Ship`](freewheel_protocol::Output::Ship).
    pub fn ship(self: &Arc<Self>, all: &[Shipment]) {
        let Shipments { bytes_per_s, under_way } = &mut *self.shipments.lock().unwrap();
        *bytes_per_s = all.iter().map(|it| (key(it), it.bytes_per_s.max(LEAST_BYTES_PER_S))).collect();
        for shipment in all.iter().filter(|it| under_way.insert(key(it))).cloned() {
            let transport = self.clone();
            self.carriers.spawn(async move {
                if let Err(error) = transport.send_shipment(&shipment).await {
                    tracing::debug!("cannot ship {:?} to {}: {error}", shipment.name, shipment.to);
                }
                transport.shipments.lock().unwrap().under_way.remove(&key(&shipment));
            });
        }
    }

    async fn send_shipment(&self, shipment: &Shipment) -> io::Result<()> {
        let list = if shipment.is_row_list { Some(self.list(shipment.name).await?) } else { None };
        let (name, lane) = (list.as_ref().map_or(shipment.name, |(name, _)| *name), self.transfers.lane(shipment.to));
        let answer = self.ask(shipment.to, &lane, Ask::Shipment(name, shipment.site.clone())).await;
        if answer.is_err() {
            self.worker.send(Input::Unreached(shipment.to)).await.ok();
        }
        let (mut stream, wanted) = answer?;
        if wanted {
            let blob = match list {
                Some((_, list)) => list,
                None => self.shelf.load_packed(name).await.map_err(io::Error::other)?,
            };
            self.trickle(&mut stream, key(shipment), blob).await?;
            let _stored: bool = timeout(4 * ANSWER_TIMEOUT, read_message(&mut stream)).await??;
        }
        lane.idle.lock().unwrap().push((Instant::now(), stream));
        Ok(())
    }

    async fn list(&self, rows: BlobName) -> io::Result<(BlobName, Packed)> {
        let _turn = LISTING.acquire().await;
        let bytes = self.shelf.load(rows).await.map_err(io::Error::other)?;
        let (name, list) =
            off_thread(move || RowList::blob_of(rows, bytes)).await.ok_or(invalid("they are no rows"))?;
        Ok((name, list.into()))
    }

    async fn trickle(
        &self,
        stream: &mut Outbound,
        key: Key,
        Packed { mut bytes, plain_length }: Packed,
    ) -> io::Result<()> {
        let lengths = [bytes.len(), plain_length].map(|length| (length as u32).to_le_bytes());
        timeout(ANSWER_TIMEOUT, stream.write_all(lengths.as_flattened())).await??;
        let mut due = Instant::now();
        loop {
            let pace = self.shipments.lock().unwrap().bytes_per_s.get(&key).copied();
            let pace = pace.ok_or_else(|| io::Error::other("it is no longer wanted"))? as f64;
            let piece = ((pace * PIECE_S) as usize).clamp(PIECE_BYTES[0], PIECE_BYTES[1]);
            let piece = bytes.split_to(piece.min(bytes.len()));
            timeout(ANSWER_TIMEOUT, stream.write_all(&piece)).await??;
            timeout(ANSWER_TIMEOUT, stream.flush()).await??;
            if bytes.is_empty() {
                return Ok(());
            }
            // Time that was lost is not made up in a burst.
            due = (due + Duration::from_secs_f64(piece.len() as f64 / pace)).max(Instant::now());
            sleep_until(due.into()).await;
        }
    }

    pub(super) async fn take_shipment(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        name: BlobName,
        site: &str,
    ) -> io::Result<()> {
        let wanted = site == self.site && !self.shelf.confirm(name).await;
        write_message(stream, &wanted).await?;
        if !wanted {
            return Ok(());
        }
        let (length, plain_length) = (read_length(stream).await?, read_length(stream).await?);
        let (mut bytes, mut rest) = (Vec::with_capacity(length.min(TRUSTED_BYTES)), (&mut *stream).take(length as u64));
        while bytes.len() < length {
            if timeout(ANSWER_TIMEOUT, rest.read_buf(&mut bytes)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            yield_now().await;
        }
        let blob = verified(name, Packed { bytes: bytes.into(), plain_length }).await.map_err(invalid)?;
        write_message(stream, &self.shelf.save(name, blob).await.is_ok()).await
    }
}
