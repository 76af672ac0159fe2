//! Reading any number of entries, in answers of bounded size.
//!
//! etcd builds a whole answer before it sends any of it, so a large one is never in time. A transaction therefore reads
//! only the first few entries of each range. The rest are read afterwards at that transaction's revision, which gives
//! just what one answer would have held.

use freewheel_protocol::Page;

use super::{
    gateway::{Failure, Gateway, Repeat},
    messages::{Base64, Operation, Range, Txn, TxnResponse},
};

impl Gateway {
    pub async fn transact_in_pages(&self, txn: &Txn, repeat: Repeat) -> Result<TxnResponse, Failure> {
        let mut response: TxnResponse = self.call("kv/txn", txn, repeat).await?;
        let operations = if response.succeeded { &txn.success } else { &txn.failure };
        for (operation, answer) in operations.iter().zip(&mut response.responses) {
            if let Operation::Range { range_end, keys_only, revision, reads_on: true, .. } = operation {
                let revision = if *revision > 0 { *revision } else { response.header.revision };
                self.read_on(&mut answer.response_range, range_end, *keys_only, revision).await?;
            }
        }
        Ok(response)
    }

    async fn read_on(&self, read: &mut Range, end: &Base64, keys_only: bool, revision: u64) -> Result<(), Failure> {
        let mut limit = next_limit(read);
        while let Some(last) = read.kvs.last().filter(|_| read.more) {
            // What a revision holds never changes, so any member that has it can answer alone.
            let request = serde_json::json!({
                "key": last.key.successor(),
                "range_end": end,
                "revision": revision.to_string(),
                "limit": limit,
                "keys_only": keys_only,
                "serializable": true,
            });
            match self.call::<Range>("kv/range", &request, Repeat::Harmless).await {
                Ok(page) => {
                    (limit, read.more) = (next_limit(&page), page.more);
                    read.kvs.extend(page.kvs);
                }
                // Large entries may follow small ones.
                Err(_) if limit > 1 => limit = limit.div_ceil(Page::GROWTH),
                Err(failure) => return Err(failure),
            }
        }
        Ok(())
    }
}

fn next_limit(page: &Range) -> u32 {
    Page::next_limit(page.kvs.iter().map(|pair| pair.value.0.len()))
}
