//! Frames: sent at once or not at all.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use bytes::Bytes;
use freewheel_protocol::{Input, MAX_FRAME_BYTES, WorkerId};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    sync::Notify,
    time::{sleep, timeout},
};

use super::{
    Transport,
    wire::{self, Purpose},
};

/// The limit for each peer. Beyond it the oldest frames are dropped.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// What a frame costs besides its bytes, so that tiny ones are bounded too.
const FRAME_OVERHEAD_BYTES: usize = 64;
/// By then the protocol has sent a frame's contents again, or something newer.
const MAX_AGE: Duration = Duration::from_secs(1);
const WRITE_BYTES: usize = 48 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const REDIAL_GAP: Duration = Duration::from_millis(100);
/// A peer that refused us will do so again until someone mends it.
const REFUSED_GAP: Duration = Duration::from_secs(2);

/// A frame that has its place in the queue. Dropping this wakes the thread that writes it.
pub struct Queued(Arc<Outbox>);

impl Drop for Queued {
    fn drop(&mut self) {
        self.0.filled.notify_one();
    }
}

impl Transport {
    pub fn send(self: &Arc<Self>, to: WorkerId, frame: Bytes) -> Queued {
        let mut outboxes = self.outboxes.lock().unwrap();
        let outbox = outboxes.entry(to).or_insert_with(|| {
            let outbox = Arc::<Outbox>::default();
            tokio::spawn(self.clone().deliver(to, outbox.clone()));
            outbox
        });
        outbox.queue.lock().unwrap().push(Instant::now(), frame);
        Queued(outbox.clone())
    }

    /// Lives until the connection ends, and a little longer to keep the next one from following too soon.
    async fn deliver(self: Arc<Self>, to: WorkerId, outbox: Arc<Outbox>) {
        loop {
            if let Err(error) = self.send_frames(to, &outbox).await {
                tracing::debug!("the connection to {to} has ended: {error}");
                // Silence is for the protocol to judge. The hint is for a process that is known to be gone, which a
                // broken tunnel does not show.
                let is_gone = match self.connector.routes.direct(to.0) {
                    Some(_) => error.kind() != ErrorKind::TimedOut,
                    None => error.kind() == ErrorKind::ConnectionRefused,
                };
                if is_gone {
                    self.worker.send(Input::Disconnected(to)).await.ok();
                }
                if error.kind() == ErrorKind::InvalidData {
                    tracing::warn!("cannot talk to {to}: {error}");
                    sleep(REFUSED_GAP).await;
                }
                sleep(REDIAL_GAP).await;
            }
            let mut outboxes = self.outboxes.lock().unwrap();
            if outbox.queue.lock().unwrap().is_empty(Instant::now()) {
                outboxes.remove(&to);
                return;
            }
        }
    }

    async fn send_frames(&self, to: WorkerId, outbox: &Outbox) -> io::Result<()> {
        let stream = self.connect(to, Purpose::Frames).await?;
        let (mut reader, mut writer) = tokio::io::split(stream);
        // Nothing follows the welcome, so reading on is only to hear at once when the peer dies.
        let broken = async {
            wire::read_welcome(&mut reader).await?;
            reader.read_u8().await?;
            Err(wire::invalid("it wrote out of turn"))
        };
        tokio::select! {
            biased;
            broken = broken => broken,
            idle = outbox.drain_into(&mut writer) => idle,
        }
    }

    pub(super) async fn receive_frames(&self, from: WorkerId, mut stream: impl AsyncRead + Unpin) -> io::Result<()> {
        loop {
            let frame = wire::read_packet(&mut stream, MAX_FRAME_BYTES).await?.into();
            if self.worker.send(Input::Frame { from, frame }).await.is_err() {
                return Ok(());
            }
        }
    }
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
}

impl Outbox {
    /// Returns once there has long been nothing to send.
    async fn drain_into(&self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        loop {
            let batch = self.queue.lock().unwrap().take_batch(Instant::now());
            if batch.is_empty() {
                stream.flush().await?;
                if timeout(IDLE_TIMEOUT, self.filled.notified()).await.is_err() {
                    return Ok(());
                }
            }
            stream.write_all(&batch).await?;
        }
    }
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<(Instant, Bytes)>,
    bytes: usize,
}

impl Queue {
    fn push(&mut self, now: Instant, frame: Bytes) {
        self.bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        self.frames.push_back((now, frame));
        while self.bytes > MAX_QUEUED_BYTES {
            self.pop();
        }
    }

    fn pop(&mut self) -> Option<Bytes> {
        let (_, frame) = self.frames.pop_front()?;
        self.bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
        Some(frame)
    }

    /// Drops the frames that are too old to be worth sending, and says whether that leaves none.
    fn is_empty(&mut self, now: Instant) -> bool {
        while self.frames.front().is_some_and(|&(queued, _)| now > queued + MAX_AGE) {
            self.pop();
        }
        self.frames.is_empty()
    }

    /// As many packets as make one write.
    fn take_batch(&mut self, now: Instant) -> Vec<u8> {
        let mut batch = Vec::new();
        while batch.len() < WRITE_BYTES && !self.is_empty(now) {
            wire::append_packet(&mut batch, &self.pop().expect("the queue is not empty"));
        }
        batch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_drops_its_oldest_frames() {
        let (mut queue, now) = (Queue::default(), Instant::now());
        for number in 0..=255 {
            queue.push(now, vec![number; MAX_FRAME_BYTES].into());
        }
        let kept: Vec<_> = std::iter::from_fn(|| queue.pop()).map(|frame| frame[0]).collect();
        assert!(kept.len() * MAX_FRAME_BYTES <= MAX_QUEUED_BYTES);
        assert_eq!(kept.last(), Some(&255));
    }

    #[test]
    fn frames_that_waited_out_a_partition_are_not_sent() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        queue.push(start, Bytes::from_static(b"stale"));
        queue.push(start + 5 * MAX_AGE, Bytes::from_static(b"fresh"));
        assert_eq!(queue.take_batch(start + 5 * MAX_AGE), b"\x05\0\0\0fresh");
    }
}
