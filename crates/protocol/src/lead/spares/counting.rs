//! Counting a site's copies of the blocks that it is to keep, and finding what they still need.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{BlockId, Layout};

use super::{Account, Scene, Spares};
use crate::{
    BlobName, Dataset, DatasetId, Manifest, RowList, WorkerId,
    footprint::Footprint,
    keepers::Keepers,
    lead::copies::Complement,
    notice::{Care, Held, Lot, Rank},
};

/// A row of a trimmed result when it is packed, and one of a right-hand side, which is mostly zeros.
const RESULT_BYTES: u64 = 5;
const FORCING_BYTES: u64 = 2;

/// A block for which this site is one of the two keepers.
pub(super) struct Ward {
    pub block: BlockId,
    pub lot: Lot,
    is_own: bool,
}

#[derive(Default)]
pub(super) struct Needs {
    /// Copies to make within the site, each with the workers that could take it.
    pub copies: Vec<(BlobName, Vec<WorkerId>)>,
    /// The blocks that must come from another site, in order.
    pub lacking: Vec<BlockId>,
    /// Copies of other versions than the pinned one, once it is archived. Without them its blocks' names make its manifest.
    pub strays: Vec<(BlobName, WorkerId)>,
}

impl Spares {
    /// Counts the datasets in view, but for those that were complete and have as many blobs as then.
    pub(super) fn count(&mut self, scene: &Scene) -> BTreeMap<DatasetId, Needs> {
        let mut needs = BTreeMap::new();
        for numbers in scene.scope.ranges().filter(|numbers| !numbers.is_empty()) {
            for (&dataset, account) in self.accounts.range_mut(DatasetId(numbers.start)..DatasetId(numbers.end)) {
                let blobs = scene.lead.census.of(dataset).len();
                let is_known = needs.contains_key(&dataset) || account.is_complete && blobs == account.blobs;
                let Some(layout) = scene.layout(account.care).filter(|_| !is_known && scene.can_count(dataset)) else {
                    continue;
                };
                if !scene.recall(dataset, &mut self.recalls) {
                    continue;
                }
                let wards = self.wards.entry(account.care.model).or_insert_with(|| scene.wards(layout));
                let before = account.cover.take();
                let may_be_more = Some(dataset) <= self.newest_on_a_silent_disk;
                needs.insert(dataset, scene.count(dataset, account, wards, may_be_more));
                account.blobs = blobs;
                self.open.insert(dataset);
                self.has_news |= account.cover != before;
            }
        }
        needs
    }
}

impl<'a> Scene<'a> {
    /// To make one takes a pass over all blocks, so it is not done for each.
    fn footprint(&self, care: Care, layout: &'a Layout) -> Footprint<'a> {
        *self.footprints.borrow_mut().entry(care.model).or_insert_with(|| Footprint::of(layout))
    }

    pub(super) fn layout(&self, care: Care) -> Option<&'a Layout> {
        self.post.library.layouts.get(&care.model).map(|layout| &**layout)
    }

    /// Orders overtake manifests.
    pub(super) fn can_count(&self, dataset: DatasetId) -> bool {
        self.sees(dataset)
            && (self.post.library.manifests.contains_key(&dataset) || !self.orders.datasets.contains_key(&dataset))
    }

    /// Has a filed manifest read, which tells a block from the versions that takeovers left beside it. Returns false while
    /// that is awaited.
    pub(super) fn recall(&self, dataset: DatasetId, recalls: &mut BTreeSet<BlobName>) -> bool {
        let filed = self.readable_versions(dataset, Dataset::MANIFEST).first().copied();
        let needed = filed.filter(|_| !self.post.library.manifests.contains_key(&dataset));
        recalls.extend(needed);
        needed.is_none() || self.manifest(dataset).is_some()
    }

    pub(super) fn manifest(&self, dataset: DatasetId) -> Option<&Manifest> {
        self.post.library.manifests.get(&dataset).or_else(|| {
            let mut filed = self.lead.census.versions(dataset, Dataset::MANIFEST).iter();
            filed.find_map(|(name, holder)| self.post.heard(*holder)?.recalled.as_ref()?.get(name))
        })
    }

    fn wards(&self, layout: &Layout) -> Vec<Ward> {
        let (keepers, here) = (Keepers::new(layout, &self.orders.sites), &self.lead.site);
        let ward = |block| {
            let is_own = layout.site_of(block) == here;
            let is_first = is_own || keepers.order(block).take(2).position(|site| site == here)? == 0;
            Some(Ward {
                block,
                lot: Lot { share: layout.block(block).site, keepers: keepers.pair(block), is_first },
                is_own,
            })
        };
        layout.block_ids().filter_map(ward).collect()
    }

    /// An estimate of a blob's size. A manifest or a list of rows takes next to nothing.
    pub(super) fn bytes(&self, care: Care, block: BlockId) -> u64 {
        let bytes = self.layout(care).filter(|layout| block.index() < layout.blocks.len()).map(|layout| {
            match (care.is_rows, care.rank) {
                (true, _) => self.footprint(care, layout).model_on_disk(block),
                (_, Rank::Night | Rank::Result) => RESULT_BYTES * u64::from(layout.block(block).rows),
                _ => FORCING_BYTES * u64::from(layout.block(block).rows),
            }
        });
        bytes.unwrap_or(0).max(1)
    }

    /// The versions of a block that are here and may be the right one. Without a manifest, any may.
    pub(super) fn versions(&self, dataset: DatasetId, block: BlockId) -> Vec<BlobName> {
        let pinned = self.manifest(dataset).and_then(|manifest| manifest.get(block.index()));
        let names = self.lead.census.versions(dataset, block).chunk_by(|one, other| one.0 == other.0);
        names.map(|copies| copies[0].0).filter(|name| pinned.is_none_or(|hash| name.hash == *hash)).collect()
    }

    pub(super) fn readable_versions(&self, dataset: DatasetId, block: BlockId) -> Vec<BlobName> {
        self.versions(dataset, block).into_iter().filter(|&name| self.is_readable(name)).collect()
    }

    pub(super) fn is_readable(&self, name: BlobName) -> bool {
        let hung = &self.lead.members.hung;
        hung.is_empty() || self.lead.census.holders(name).any(|it| !hung.contains(&it))
    }

    fn count(&self, dataset: DatasetId, account: &mut Account, wards: &[Ward], may_be_more: bool) -> Needs {
        let (care, least, most) = (account.care, self.lead.copies, self.lead.most_copies);
        // The first copies of its own blocks are for repair to make.
        let is_repaired = |name| self.lead.are_enough(self.lead.census.holders(name));
        let travels = care.rank < Rank::Input && self.orders.copies_off_site;
        let is_listed = care.is_rows && self.layout(care).is_some_and(RowList::is_enough_for);
        let (mut needs, mut unlisted, mut cover) = (Needs::default(), Vec::new(), BTreeMap::new());
        (account.is_complete, account.has_spares, account.has_strays) = (true, false, false);
        let is_filed = !wards.is_empty() && !self.orders.datasets.contains_key(&dataset);
        for &Ward { block, lot, is_own } in wards {
            let (bytes, mut names) = (self.bytes(care, block), self.versions(dataset, block));
            if let [pinned] = names[..] {
                let strays = self.lead.census.versions(dataset, block).iter().filter(|(name, _)| *name != pinned);
                for &stray in strays.filter(|(_, holder)| self.lead.members.well_profile(*holder).is_some()) {
                    (account.has_strays, account.is_complete) = (true, account.is_complete && !is_filed);
                    needs.strays.extend((is_filed && is_repaired(pinned)).then_some(stray));
                }
            }
            names.retain(|&name| self.is_readable(name));
            let mut held = Held::NO_BLOCKS;
            if names.is_empty() {
                (held.lacking_bytes, held.has_a_gap) = (bytes, account.gaps.contains(&block));
                held.may_be_more = may_be_more;
                needs.lacking.push(block);
                if is_listed {
                    names = self.readable_versions(dataset, RowList::block_for(block));
                    unlisted.extend((names.is_empty() && !is_own).then(|| RowList::block_for(block)));
                }
            }
            if names.is_empty() {
                (held.machines, held.racks) = (0, 0);
            }
            let Complement { machines, racks } = self.lead.complement(care, lot.is_first);
            for name in names {
                let spread = self.disks.spread(self.lead.census.holders(name));
                let (on_machines, on_racks) = (spread.machines.len(), spread.racks.len());
                // Any further copy may give way, and so is not shown.
                let shown = (on_machines.min(machines) as u8, on_racks.min(racks) as u8);
                held.include(Held { machines: shown.0, racks: shown.1, ..Held::NO_BLOCKS });
                account.has_spares |= name.block == block && (on_machines > least || !lot.is_first);
                let lacks_a_machine = on_machines < machines.min(self.disks.machines);
                if lacks_a_machine || on_racks < racks.min(self.disks.racks) {
                    account.is_complete = false;
                    let takers = self.disks.takers(block, &spread, lacks_a_machine);
                    let is_ours = !takers.is_empty() && (!is_own || is_repaired(name));
                    needs.copies.extend(is_ours.then_some((name, takers)));
                }
            }
            cover.entry(lot).or_insert(Held::NO_BLOCKS).include(held);
        }
        account.cover = Some(cover.into_iter().collect());
        // A filed manifest says which version of each block counts, so it is spread as widely as they are.
        let keeps_first = wards.iter().any(|ward| ward.lot.is_first);
        for name in self.versions(dataset, Dataset::MANIFEST).into_iter().filter(|_| keeps_first) {
            let spread = self.disks.spread(self.lead.census.holders(name));
            let lacks_a_machine = spread.machines.len() < most.min(self.disks.machines);
            if lacks_a_machine || spread.racks.len() < self.disks.racks.min(2) {
                account.is_complete = false;
                let takers = self.disks.takers(BlockId(dataset.0 as u32), &spread, lacks_a_machine);
                needs.copies.extend((!takers.is_empty() && is_repaired(name)).then_some((name, takers)));
            }
        }
        account.is_done_here = needs.copies.is_empty();
        if !travels {
            // Another site may have its own blocks all the same, for the sake of a result that has been deleted.
            let is_own = |block| self.layout(care).is_some_and(|layout| layout.site_of(block) == self.lead.site);
            needs.lacking.retain(|&block| is_own(block));
            account.is_complete &= needs.lacking.is_empty();
            return needs;
        }
        // A list that no site can give must not hold back the rows that some can.
        unlisted.retain(|&block| self.orders.sites.iter().any(|site| self.may_have(account, block, site)));
        account.lacks_row_lists = !unlisted.is_empty();
        if account.lacks_row_lists {
            needs.lacking = unlisted;
        }
        if is_filed && self.readable_versions(dataset, Dataset::MANIFEST).is_empty() {
            needs.lacking.push(Dataset::MANIFEST);
        }
        account.is_complete &= needs.lacking.is_empty();
        needs
    }
}
