//! Having the blocks sent that other sites ask for.
//!
//! Only the pinned version of a block ever leaves its site, so a site can trust whichever version it has of another's. For
//! an archived dataset that takes its manifest, which a worker *recalls* from its disk.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::BlockId;

use super::{Scene, Spares, asking::turn, pace::Pace};
use crate::{
    BlobName, DatasetId, RowList, Shipment, Time,
    lead::plan::{Plan, ROUTINE_COPY},
    notice::Trade,
};

#[derive(Default)]
pub(super) struct Shipping {
    most_bytes_per_s: f64,
    paces: BTreeMap<String, Pace>,
    /// When each site first asked for each block that is being sent.
    since: BTreeMap<(String, DatasetId, BlockId), Time>,
}

enum Stock {
    Unknown,
    None,
    Has(BlobName),
}

impl Shipping {
    pub fn new(most_bytes_per_s: f64) -> Self {
        Self { most_bytes_per_s, ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        !self.since.is_empty()
    }
}

impl Spares {
    pub(super) fn ship(&mut self, scene: &Scene, trades: &mut BTreeMap<&str, Trade>, plan: &mut Plan) {
        let (now, earlier) = (scene.now, std::mem::take(&mut self.shipping.since));
        for (&site, answer) in trades {
            let mut cargo = Vec::new();
            for (&(dataset, block), &to) in scene.trade_of(site).iter().flat_map(|trade| &trade.wants) {
                // The other lead may have newer orders than this one, or older.
                if !self.accounts.contains_key(&dataset) {
                    continue;
                }
                self.keep_in_view(now, dataset);
                let stock = match (scene.stock(dataset, block, &mut self.recalls), RowList::listed_by(block)) {
                    _ if self.shipping.most_bytes_per_s == 0.0 => Stock::None,
                    (Stock::None, Some(listed)) => scene.stock(dataset, listed, &mut self.recalls),
                    (stock, _) => stock,
                };
                let origin = scene.trade_of(site).and_then(|trade| trade.origins.get(&(dataset, block)));
                match (stock, origin.filter(|_| self.shipping.most_bytes_per_s > 0.0)) {
                    (Stock::Unknown, _) => {}
                    (Stock::None, Some(origin)) => self.fetch_to_pass_on(scene, (dataset, block), origin),
                    (Stock::None, None) => drop(answer.lacks.insert((dataset, block))),
                    (Stock::Has(name), _) => cargo.push((name, block, to)),
                }
            }
            let Some(lead) = scene.partners.get(site).filter(|_| !cargo.is_empty()) else { continue };
            let pace = self.shipping.paces.entry(site.into()).or_insert(Pace::new(self.shipping.most_bytes_per_s));
            pace.observe(now, scene.post.queueing(lead.worker));
            let bytes_per_s = (pace.bytes_per_s(scene.has_jobs) / cargo.len() as f64).ceil() as u64;
            for (name, block, to) in cargo {
                let key = (site.to_owned(), name.dataset, block);
                let since = *self.shipping.since.entry(key).or_insert_with_key(|key| *earlier.get(key).unwrap_or(&now));
                let (sources, is_row_list) = (scene.lead.sources(name), name.block != block);
                let (mut sender, exit) = (sources[turn(now, since) % sources.len()], scene.exit_towards(site));
                if scene.trade_of(site).is_some_and(|trade| trade.diverted.contains(&(name.dataset, block))) {
                    if sources.contains(&exit) {
                        sender = exit;
                    } else if scene.disks.has_room(exit) {
                        plan.copy(name, &sources, &[exit], ROUTINE_COPY);
                    }
                }
                if scene.lead.members.alive.get(&sender).is_some_and(|it| it.profile.unreached.contains(&to)) {
                    answer.blocked.insert((name.dataset, block));
                }
                plan.of(sender).shipments.push(Shipment { name, is_row_list, to, site: site.into(), bytes_per_s });
            }
        }
    }
}

impl Scene<'_> {
    fn stock(&self, dataset: DatasetId, block: BlockId, recalls: &mut BTreeSet<BlobName>) -> Stock {
        if !(self.can_count(dataset) && self.recall(dataset, recalls)) {
            return Stock::Unknown;
        }
        // The version that counts may be on a disk that is silent, and the only one to be seen a takeover's.
        let care = self.lead.care_of(dataset, self.orders);
        let placement = care.and_then(|care| self.lead.placements.get(&care.model));
        let is_in_doubt = self.manifest(dataset).is_none()
            && placement.is_some_and(|it| it.units.contains_key(&block.into()))
            && !self.lead.have_all_disks_answered();
        match self.versions(dataset, block)[..] {
            [name] if self.is_readable(name) && !is_in_doubt => Stock::Has(name),
            _ => Stock::None,
        }
    }
}
