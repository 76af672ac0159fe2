//! Ways in for the fuzzer, to the parsers that otherwise sit behind TLS or in a data folder.

mod files;

use std::sync::{Arc, LazyLock};

pub use files::{catalog_file, label_names_its_cluster, parcel};
use freewheel_model::Hash;
use freewheel_protocol::WorkerId;
use tokio::sync::mpsc;

pub use crate::gateways::forwarder::fuzzing::Gateway;
use crate::{
    Credentials, etcd,
    storage::Shelf,
    transport::{
        Transport,
        wire::{self, Hello, Purpose},
    },
};

/// The identity that a hello must carry.
const CLUSTER: Hash = Hash([0; 32]);

/// What a sound peer of this build sends first, which the fuzzer would be slow to find.
pub fn hello(for_blobs: bool) -> Vec<u8> {
    let (purpose, mut bytes) = (if for_blobs { Purpose::Blobs } else { Purpose::Frames }, Vec::new());
    let hello = Hello { cluster: CLUSTER, from: WorkerId::at(([127, 0, 0, 1], 80).into()), purpose };
    wire::append_packet(&mut bytes, &hello.packet());
    bytes
}

/// Serves a connection on which a certified peer sends these bytes. Returns how many frames and blobs were taken in.
pub fn connection(bytes: &[u8]) -> usize {
    static CREDENTIALS: LazyLock<Credentials> = LazyLock::new(|| {
        let folder = std::env::temp_dir().join(format!("freewheel-fuzzing-{}", std::process::id()));
        let credentials = Credentials::create(&folder, &[]).expect("the temporary folder can be written");
        std::fs::remove_dir_all(folder).ok();
        credentials
    });
    let (worker, frames) = mpsc::channel(bytes.len() + 1);
    let shelf = Arc::new(Shelf::in_memory(mpsc::unbounded_channel().0));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime can start");
    let carriers = crate::transport::Carriers { runtime: runtime.handle().clone(), width: 1 };
    let transport =
        Transport::new(WorkerId::at(([0; 4], 0).into()), "", CLUSTER, &CREDENTIALS, shelf.clone(), worker, carriers);
    runtime.block_on(transport.serve_unencrypted(tokio::io::join(bytes, tokio::io::sink()))).ok();
    frames.len() + shelf.holdings().len()
}

/// Reads these bytes as each kind of answer from etcd.
pub fn etcd_answer(bytes: &[u8]) {
    use etcd::messages::{MemberList, Status, TxnResponse};
    serde_json::from_slice::<TxnResponse>(bytes).map(|response| response.entries("/").count()).ok();
    serde_json::from_slice::<Status>(bytes).ok();
    serde_json::from_slice::<MemberList>(bytes).ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fuzzers_hello_is_welcomed() {
        let an_empty_frame = [0; 4];
        assert_eq!(connection(&[&hello(false)[..], &an_empty_frame].concat()), 1);
    }
}
