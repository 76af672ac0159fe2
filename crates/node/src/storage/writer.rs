//! Group commit (DeWitt and others, 1984): small blobs that come while one is being synced share the next file.
//!
//! A file costs the disk about five writes however small it is. Nothing waits for company, so an idle disk is as prompt
//! as ever, and the busier it is the fewer files it is given.

use std::sync::{Arc, Mutex};

use freewheel_model::Packed;
use freewheel_protocol::BlobName;
use tokio::sync::{Mutex as Turn, oneshot};

use super::{disk::Disk, parcel::MOST_BLOBS};

/// Larger blobs cost the disk by their bytes, and are better written side by side.
const SMALL_BYTES: usize = 512 << 10;

type Outcome = Result<(), String>;

#[derive(Default)]
pub struct Writer {
    waiting: Mutex<Vec<Waiting>>,
    writing: Turn<()>,
}

type Waiting = ((BlobName, Packed), oneshot::Sender<Outcome>);

impl Writer {
    /// Either the blob is durable, or its name is gone and the error says why. A name is written by one caller at a time.
    pub async fn write(&self, disk: &Arc<Disk>, name: BlobName, blob: Packed) -> Outcome {
        if blob.bytes.len() > SMALL_BYTES {
            return disk.run(move |disk| disk.write(&[(name, blob)])).await;
        }
        let (tell, mut outcome) = oneshot::channel();
        self.waiting.lock().unwrap().push(((name, blob), tell));
        loop {
            let _turn = tokio::select! {
                biased;
                told = &mut outcome => return told.unwrap_or_else(|_| Err("the worker is stopping".into())),
                turn = self.writing.lock() => turn,
            };
            let parcel = self.next_parcel(name);
            disk.run(move |disk| write_parcel(disk, parcel)).await;
        }
    }

    /// A file's space is free only once all its blobs are deleted, and those of one dataset go together.
    fn next_parcel(&self, with: BlobName) -> Vec<Waiting> {
        let mut waiting = self.waiting.lock().unwrap();
        waiting.extract_if(.., |((name, _), _)| name.dataset == with.dataset).take(MOST_BLOBS).collect()
    }
}

fn write_parcel(disk: &Disk, parcel: Vec<Waiting>) {
    let (blobs, callers): (Vec<_>, Vec<_>) = parcel.into_iter().unzip();
    // Should that fail, there may still be room for some, or the file system may only lack hard links.
    let is_written = blobs.len() > 1 && disk.write(&blobs).is_ok();
    for (blob, caller) in blobs.into_iter().zip(callers) {
        caller.send(if is_written { Ok(()) } else { disk.write(&[blob]) }).ok();
    }
}
