//! Sending most of a result before it is frozen (journal/the-critical-path.md).
//!
//! A block that is nearly done sends its mirror a *base*: the leading bits of its values. The frozen values then travel as
//! their difference from that, in under half of the bytes. The mirror adds the two, and checks and syncs the whole blob like any other.
//! So a base is never trusted, and one that is lost or stale costs only time.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Packed};
use freewheel_protocol::{BlobName, WorkerId};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{OwnedSemaphorePermit, Semaphore},
};

use super::{
    Transport,
    blobs::{Arrived, Ask},
    turns::Turns,
    wire::{invalid, write_message},
};
use crate::storage::off_thread;

/// A base has 30 bits of each value's fraction. The later ones are still changing when it is taken.
const KEPT_BITS: u64 = u64::MAX << 22;
/// Added to each difference, so that those of either sign are near each other and pack well.
const BIAS: u64 = 1 << 63;
/// The memory for bases, sent and received, for each core.
const BYTES: usize = 128 << 20;
/// Its job may have been cancelled.
const LIFETIME: Duration = Duration::from_secs(120);

pub(super) struct Bases {
    /// By the mirror, and by the sender.
    sent: Kept,
    received: Kept,
    room: Arc<Semaphore>,
    /// They are few, since the iteration's letters share the network.
    turns: Turns,
}

type Key = (WorkerId, BlockId);

#[derive(Clone, Default)]
struct Kept(Arc<Mutex<HashMap<Key, Base>>>);

pub(super) struct Base {
    /// The hash of its packed bytes.
    tag: Hash,
    blob: Packed,
    has_arrived: bool,
    _room: OwnedSemaphorePermit,
}

impl Kept {
    fn has(&self, key: Key, tag: Hash) -> bool {
        self.0.lock().unwrap().get(&key).is_some_and(|base| base.tag == tag)
    }

    fn take(&self, key: Key) -> Option<Base> {
        self.0.lock().unwrap().remove(&key)
    }
}

impl Bases {
    pub fn new(width: usize) -> Self {
        let (room, turns) = (Semaphore::new(width * BYTES).into(), Turns::new(width.div_ceil(4)));
        Self { sent: Kept::default(), received: Kept::default(), room, turns }
    }

    /// `None` if there is no room for it.
    fn keep(&self, among: &Kept, key: Key, tag: Hash, blob: Packed) -> Option<()> {
        let _room = self.room.clone().try_acquire_many_owned(blob.bytes.len().try_into().ok()?).ok()?;
        among.0.lock().unwrap().insert(key, Base { tag, blob, has_arrived: false, _room });
        let among = among.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LIFETIME).await;
            among.has(key, tag).then(|| among.take(key))
        });
        Some(())
    }

    pub fn take_received(&self, from: WorkerId, block: BlockId, tag: Hash) -> Option<Base> {
        self.received.take((from, block)).filter(|base| base.tag == tag)
    }
}

impl Base {
    /// The blob that differs so from it, if that is what its name says.
    pub async fn add(self, name: BlobName, difference: Packed) -> io::Result<Packed> {
        let sum = off_thread(move || {
            let (sum, hash) =
                self.blob.combined(&difference, true, |base, difference| base.wrapping_add(difference ^ BIAS))?;
            (hash == Some(name.hash)).then_some(sum)
        });
        sum.await.ok_or_else(|| invalid("a difference does not fit its base"))
    }
}

impl Transport {
    /// Best effort. It is given up if the block's frozen values come first.
    pub async fn send_base(&self, to: WorkerId, block: BlockId, values: Bytes) {
        if self.me.is_guest() {
            return;
        }
        let pack = off_thread(move || {
            let mut base = Vec::from(values);
            for word in base.as_chunks_mut().0 {
                *word = (u64::from_le_bytes(*word) & KEPT_BITS).to_le_bytes();
            }
            let blob = Packed::new(base.into());
            (Hash::of(&blob.bytes), blob)
        });
        let ((tag, blob), bases) = (pack.await, &self.bases);
        let send = async {
            if bases.sent.has((to, block), tag) {
                self.hand_over_base(to, Ask::Base(block, tag), &blob).await?;
                bases.sent.0.lock().unwrap().entry((to, block)).and_modify(|base| base.has_arrived = base.tag == tag);
            }
            io::Result::Ok(())
        };
        if bases.keep(&bases.sent, (to, block), tag, blob.clone()).is_some()
            && let Err(error) = bases.turns.take(blob.bytes.len(), send).await
        {
            tracing::debug!("cannot send the base of block {block} to {to}: {error}");
        }
    }

    /// Offers a blob that has just been made, as a difference if the peer has been sent a base and that is shorter.
    pub async fn offer_fresh(&self, to: WorkerId, name: BlobName, plain: Bytes, whole: Packed) {
        let base =
            self.bases.sent.take((to, name.block)).filter(|it| it.has_arrived && it.blob.plain_length == plain.len());
        let Some(Base { tag, blob, .. }) = base else {
            drop(plain);
            return self.offer(to, name, Some(whole)).await;
        };
        let subtract = move || blob.combined(&plain.into(), false, |base, value| value.wrapping_sub(base) ^ BIAS);
        match off_thread(subtract).await.map(|(it, _)| it).filter(|it| it.bytes.len() < whole.bytes.len()) {
            Some(difference) => {
                let (whole_bytes, bytes) = ({ whole }.bytes.len(), difference.bytes.len());
                tracing::debug!(target: "timeline", seconds = 0, whole_bytes, bytes, "offered a difference");
                self.offer_from(to, name, Some(difference), Some(tag)).await;
            }
            None => self.offer(to, name, Some(whole)).await,
        }
    }

    pub(super) async fn take_base(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
        key: Key,
        tag: Hash,
    ) -> io::Result<()> {
        write_message(stream, &true).await?;
        let (blob, _room) = self.read_unchecked(stream).await?;
        self.bases.keep(&self.bases.received, key, tag, blob);
        write_message(stream, &Arrived).await
    }
}

#[cfg(test)]
mod tests {
    use freewheel_protocol::DatasetId;

    use super::{super::tests::Peer, *};

    /// Heads that are trimmed as a result's are, and that are out by up to `error`.
    fn heads(count: u32, error: f64) -> Bytes {
        let head = |at: f64| 150.0 + 20.0 * (at / 50.0).sin() + error * at.cos();
        (0..count).flat_map(|at| ((head(at.into()) + 1e5) - 1e5).to_le_bytes()).collect()
    }

    #[tokio::test]
    async fn frozen_values_arrive_whole_whatever_became_of_their_base() {
        let (frozen, near) = (heads(10_001, 0.0), heads(10_001, 1e-7));
        let name = BlobName { dataset: DatasetId(1), block: BlockId(3), hash: Hash::of(&frozen) };
        for (base, is_lost) in [(&near, false), (&near, true), (&heads(10_001, 1e9), false), (&heads(77, 0.0), false)] {
            let (host, mirror) = (Peer::new(), Peer::new());
            host.transport.send_base(mirror.id, name.block, base.clone()).await;
            let received = &mirror.transport.bases.received;
            assert_eq!(received.0.lock().unwrap().len(), 1);
            is_lost.then(|| received.take((host.id, name.block)));
            // If the difference is to serve, there is nothing to fall back on.
            let is_enough = *base == near && !is_lost;
            let whole = Packed::new(frozen.clone());
            if !is_enough {
                host.transport.shelf.save(name, whole.clone()).await.unwrap();
            }
            host.transport.offer_fresh(mirror.id, name, frozen.clone(), whole).await;
            assert_eq!(mirror.transport.shelf.load(name).await.unwrap(), frozen);
            assert_eq!(received.0.lock().unwrap().is_empty(), *base == near);
        }
    }

    #[tokio::test]
    async fn a_difference_from_another_base_is_not_stored() {
        let (host, mirror, frozen) = (Peer::new(), Peer::new(), heads(10_000, 0.0));
        let name = BlobName { dataset: DatasetId(1), block: BlockId(3), hash: Hash::of(&frozen) };
        host.transport.send_base(mirror.id, name.block, heads(10_000, 1e-7)).await;
        for base in mirror.transport.bases.received.0.lock().unwrap().values_mut() {
            base.blob = Packed::new(heads(10_000, 1e-3));
        }
        host.transport.offer_fresh(mirror.id, name, frozen.clone(), Packed::new(frozen)).await;
        assert!(!mirror.transport.shelf.holds(&name));
    }
}
