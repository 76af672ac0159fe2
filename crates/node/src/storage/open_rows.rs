//! The rows that this worker's host holds, checked. Whoever else wants them need not read them from the disk again.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
};

use freewheel_model::{Hash, Patch};

/// It keeps none of them in memory.
#[derive(Default)]
pub struct OpenRows(Mutex<HashMap<Hash, Weak<Patch>>>);

impl OpenRows {
    pub fn note(&self, hash: Hash, rows: &Arc<Patch>) {
        let mut open = self.0.lock().expect("no holder panics");
        if open.len() == open.capacity() {
            open.retain(|_, rows| rows.strong_count() > 0);
        }
        open.insert(hash, Arc::downgrade(rows));
    }

    pub fn get(&self, hash: Hash) -> Option<Arc<Patch>> {
        self.0.lock().expect("no holder panics").get(&hash)?.upgrade()
    }
}
