//! Finding a dataset's manifest: in etcd, or on the workers' disks once its job has been archived.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{BlockId, Hash, Layout};
use freewheel_protocol::{BlobName, Dataset, Manifest, ModelId, keys};

use super::Gateway;
use crate::{Error, Result, blocking, hedge, json::Pinned};

/// The search for a manifest among its blocks' versions reads at most so many hashes.
const MOST_HASHED: usize = 1 << 24;

impl Gateway {
    pub(super) async fn pinned(&self, dataset: Dataset, model: ModelId) -> Result<Pinned> {
        Ok(Pinned { dataset: dataset.id.0, blocks: self.manifest(dataset, model).await?.to_vec() })
    }

    pub(super) async fn manifest(&self, dataset: Dataset, model: ModelId) -> Result<Manifest> {
        let read = async {
            let in_etcd =
                self.read_immutable(keys::manifest(dataset.id), |mut it| it.manifests.remove(&dataset.id)).await?;
            match in_etcd.filter(|manifest| Hash::of_list(&**manifest) == dataset.hash) {
                Some(manifest) => Ok(manifest),
                None => self.filed_manifest(dataset, model).await,
            }
        };
        self.manifests.get_or_insert_async(&dataset.hash, read).await
    }

    /// Each site of the model has it. Our own is asked first.
    async fn filed_manifest(&self, dataset: Dataset, model: ModelId) -> Result<Manifest> {
        let layout = self.layout(model).await?;
        let mut sites = Vec::from_iter(layout.distinct_sites());
        sites.sort_by_key(|&site| site != self.handle.config().site);
        let fetches = sites.into_iter().map(|site| self.blob_at(site, dataset.manifest_blob()));
        let fetched = match hedge::first_success(fetches.collect()).await {
            Err(error) if !error.is_of_a_deletion() => Box::pin(self.blob_from_anywhere(dataset.manifest_blob())).await,
            fetched => fetched,
        };
        let bytes = match fetched {
            Ok(bytes) => bytes,
            Err(error) => return self.manifest_from_names(dataset, &layout).await?.ok_or(error),
        };
        dataset.decode_manifest(&bytes).ok_or_else(|| Error::unavailable("a worker gave the wrong manifest"))
    }

    /// Its copies need not lie with any block's, so they may be lost alone. But each block's name has its hash, and
    /// the record has the hash of them all.
    async fn manifest_from_names(&self, dataset: Dataset, layout: &Layout) -> Result<Option<Manifest>> {
        let mut hashes = BTreeMap::new();
        for site in layout.distinct_sites() {
            let is_its = |block: BlockId| block.index() < layout.blocks.len() && layout.site_of(block) == site;
            let locations = Box::pin(self.readable_locations(site, dataset.id, None)).await?;
            for location in locations.into_iter().filter(|location| is_its(location.block)) {
                if location.is_lost {
                    let hash = Hash::default();
                    return Err(self.lack_of(BlobName { dataset: dataset.id, block: location.block, hash }).await);
                }
                let versions = BTreeSet::from_iter(location.copies.iter().map(|&(hash, _)| hash));
                hashes.insert(location.block, Vec::from_iter(versions));
            }
        }
        let versions = Vec::from_iter(layout.block_ids().map(|block| hashes.remove(&block).unwrap_or_default()));
        blocking(move || Ok(dataset.manifest_among(&versions, MOST_HASHED))).await
    }
}
