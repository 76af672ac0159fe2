//! What a shelf holds, in an order that puts *twins* side by side: the same block with the same bytes in other datasets.
//!
//! Every save looks for a twin, so that must not take longer with each job that has been kept.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Hash};
use freewheel_protocol::{BlobName, DatasetId};

type Key = (BlockId, Hash, DatasetId);

/// For each blob, the `Place` where it is.
pub(super) struct Contents<Place>(BTreeMap<Key, Place>);

impl<Place> Contents<Place> {
    pub fn get(&self, name: &BlobName) -> Option<&Place> {
        self.0.get(&key_of(*name))
    }

    pub fn insert(&mut self, name: BlobName, place: Place) {
        self.0.insert(key_of(name), place);
    }

    pub fn remove(&mut self, name: &BlobName) -> Option<Place> {
        self.0.remove(&key_of(*name))
    }

    pub fn names(&self) -> impl Iterator<Item = BlobName> {
        self.0.keys().copied().map(name_of)
    }

    pub fn any_version(&self, dataset: DatasetId, block: BlockId) -> Option<BlobName> {
        let later = self.0.range((block, Hash([0; 32]), DatasetId(0))..).map(|(&key, _)| name_of(key));
        later.take_while(|name| name.block == block).find(|name| name.dataset == dataset)
    }

    pub fn twin_of(&self, BlobName { block, hash, .. }: BlobName) -> Option<(BlobName, &Place)> {
        let mut twins = self.0.range((block, hash, DatasetId(0))..=(block, hash, DatasetId(u64::MAX)));
        twins.next().map(|(&key, place)| (name_of(key), place))
    }
}

impl<Place> FromIterator<(BlobName, Place)> for Contents<Place> {
    fn from_iter<I: IntoIterator<Item = (BlobName, Place)>>(blobs: I) -> Self {
        Self(blobs.into_iter().map(|(name, place)| (key_of(name), place)).collect())
    }
}

fn key_of(BlobName { dataset, block, hash }: BlobName) -> Key {
    (block, hash, dataset)
}

fn name_of((block, hash, dataset): Key) -> BlobName {
    BlobName { dataset, block, hash }
}
