//! What a worker may have left on another disk than its present one.
//!
//! It cannot tell a disk that was replaced from one that is not mounted. So it is taken to hold every block that the former
//! folder could: its site's own, and the spares of any other. It stays while one of those is nowhere to be seen, if that
//! would be [reported as lost](crate::notice::Care::is_missed).

use freewheel_model::BlockId;

use super::{Lead, placement::Placement};
use crate::{
    BlobName, Dataset, DatasetId, Time,
    keepers::Keepers,
    notice::{Care, Cover, Orders, Rank},
    post::Post,
};

impl Lead {
    /// The blobs of a dataset that some worker here has, but for versions that are known not to count.
    pub(super) fn blobs_seen(&self, dataset: DatasetId, post: &Post) -> Vec<BlobName> {
        let manifest = post.library.manifests.get(&dataset);
        let counts =
            |name: &BlobName| manifest.and_then(|it| it.get(name.block.index())).is_none_or(|it| *it == name.hash);
        let mut names = Vec::from_iter(self.census.of(dataset).iter().map(|&(name, _)| name).filter(counts));
        names.dedup();
        names
    }

    /// Whether those that are `seen` here, and the sites that have answered `since`, leave none that would be missed.
    pub(super) fn is_accounted_for(
        &self,
        (dataset, placement): (DatasetId, &Placement),
        seen: &[BlobName],
        since: Time,
        orders: &Orders,
        post: &Post,
    ) -> bool {
        let Some(care) = self.care_of(dataset, orders).filter(|care| care.is_missed) else { return true };
        let versions =
            |block| seen.partition_point(|it| it.block <= block) - seen.partition_point(|it| it.block < block);
        let mut own = placement.units.keys().filter_map(|unit| unit.block());
        // A filed manifest can be made again from the names of its blocks, unless takeovers have left others beside them.
        let is_told_apart = orders.datasets.contains_key(&dataset) || versions(Dataset::MANIFEST) > 0;
        if !own.all(|block| versions(block) == 1 || is_told_apart && versions(block) > 1) {
            return false;
        }
        // Even if none cross now, some may have before.
        let has_spares_here = care.rank < Rank::Input;
        !has_spares_here || self.is_whole_with_others(dataset, care, |block| versions(block) > 0, since, orders, post)
    }

    fn is_whole_with_others(
        &self,
        dataset: DatasetId,
        care: Care,
        is_here: impl Fn(BlockId) -> bool,
        since: Time,
        orders: &Orders,
        post: &Post,
    ) -> bool {
        let Some(layout) = post.library.layouts.get(&care.model) else { return false };
        let leads = self.spares.partners().filter(|lead| post.has_answered_since(lead.worker, since));
        let covers: Vec<&Cover> = Vec::from_iter(leads.filter_map(|lead| {
            let covers = post.heard(lead.worker)?.covers.as_ref()?;
            covers.datasets.get(&dataset).filter(|_| covers.term == lead.term && covers.sites == orders.sites)
        }));
        let keepers = Keepers::new(layout, &orders.sites);
        layout.block_ids().filter(|&block| !is_here(block)).all(|block| {
            let its = (layout.block(block).site, keepers.pair(block));
            covers
                .iter()
                .copied()
                .flatten()
                .any(|(lot, held)| (lot.share, lot.keepers) == its && held.lacking_bytes == 0)
        })
    }
}
