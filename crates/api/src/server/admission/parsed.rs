//! Counting what a request takes once its JSON has been parsed, which can be hundreds of times its length.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::SMALL_BYTES;
use crate::{Error, Result};

/// For an object or a list, with the copies that a route makes of it (journal/clients-and-memory.md).
const BYTES_PER_ITEM: usize = 2 << 10;
/// So many numbers or strings in a list take as much as one of those.
const VALUES_PER_ITEM: usize = 32;
/// Requests up to this size have a budget of their own, so that they never queue behind large ones.
const MODEST_BYTES: usize = 4 << 20;

pub(super) struct Parsed {
    modest: Arc<Semaphore>,
    large: Arc<Semaphore>,
    budget_bytes: usize,
    most_items: usize,
}

/// One request's part of a budget. A route whose answer goes on using the request takes it from the extensions.
#[derive(Clone, Default)]
pub(in crate::server) struct Share {
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl Parsed {
    /// A request that takes more than its budget, up to `most_bytes`, is served alone.
    pub fn new(budget_bytes: usize, most_bytes: usize) -> Self {
        let budget_bytes = budget_bytes.min(u32::MAX as usize);
        let [modest, large] = [(); 2].map(|()| Arc::new(Semaphore::new(budget_bytes)));
        Self { modest, large, budget_bytes, most_items: most_bytes / BYTES_PER_ITEM }
    }

    pub async fn make_room_for(&self, json: &[u8]) -> Result<Share> {
        // Brackets within strings count too, which errs on the safe side.
        let count = |marks: &[u8]| json.iter().filter(|byte| marks.contains(byte)).count();
        let (items, values, most) = (count(b"{["), count(b","), self.most_items);
        if items > most {
            return Err(Error::invalid(format!(
                "the body has {items} objects and lists, and this worker has memory for {most}; send fewer at a time"
            )));
        } else if values / VALUES_PER_ITEM > most {
            let most = most * VALUES_PER_ITEM;
            return Err(Error::invalid(format!(
                "the body has {values} values, and this worker has memory for {most}; send fewer at a time"
            )));
        }
        let bytes = items.max(values / VALUES_PER_ITEM) * BYTES_PER_ITEM;
        if bytes <= SMALL_BYTES {
            return Ok(Share::default());
        }
        let budget = if bytes <= MODEST_BYTES { &self.modest } else { &self.large };
        let permit = budget.clone().acquire_many_owned(bytes.min(self.budget_bytes) as u32).await;
        Ok(Share { _permit: permit.ok().map(Arc::new) })
    }
}
