//! What each certified result would survive now, from the leads' [counts](crate::notice::Covers).
//!
//! A site tells only the fewest copies that any block of a lot has, so this may say too little, and never too much.

use std::collections::{BTreeMap, BTreeSet};

use super::{Coordinator, sites::Sites};
use crate::{
    Catalog, DatasetId, JobId, ModelId, RowList, Safety, SafetyOfResult, Survival,
    keepers::Keepers,
    notice::{Held, Lot, Rank},
};

/// A certified result, with all the datasets of its job.
pub(super) struct Certified {
    pub job: JobId,
    pub model: ModelId,
    pub result: DatasetId,
    pub datasets: Vec<DatasetId>,
}

/// The oldest first.
pub(super) fn results(catalog: &Catalog) -> impl DoubleEndedIterator<Item = Certified> {
    let archived = catalog.archive.jobs().filter_map(|it| {
        Some(Certified { job: it.id, model: it.model, result: it.result?, datasets: it.datasets.clone() })
    });
    archived.chain(catalog.jobs.values().filter_map(|it| {
        let datasets = it.datasets().filter(|&(_, model)| model == it.model).map(|(dataset, _)| dataset.id);
        Some(Certified { job: it.id, model: it.model, result: it.result?.id, datasets: datasets.collect() })
    }))
}

/// The fewest places that any block of a dataset is in.
#[derive(Clone, Copy)]
struct Spread {
    machines: u32,
    racks: u32,
    sites: u32,
    /// The same, where a list of rows does not count.
    sites_with_all: u32,
}

pub(super) struct Reckoning<'a> {
    catalog: &'a Catalog,
    sites: &'a Sites,
    keeping: Vec<String>,
    /// The sites that keep blocks of each lot of a model.
    lots: BTreeMap<ModelId, BTreeMap<Lot, BTreeSet<String>>>,
}

impl<'a> Reckoning<'a> {
    pub fn new(coordinator: &'a Coordinator, sites: &'a Sites) -> Self {
        let keeping = sites.keeping(&coordinator.keeping_sites);
        Self { catalog: &coordinator.ledger.agreed, sites, keeping, lots: BTreeMap::new() }
    }

    /// `None` while some site in reach has yet to count its copies.
    pub fn survival(&mut self, Certified { model, result, datasets, .. }: &Certified) -> Option<Survival> {
        let (record, layout) = (self.catalog.models.get(model)?, self.catalog.layouts.get(model)?);
        let mut spreads = Vec::new();
        for &dataset in [*result, record.rows.id, record.rhs.id].iter().chain(datasets) {
            spreads.push(self.spread(*model, dataset)?);
        }
        let sites_with_all = spreads.iter().map(|it| it.sites_with_all).min()?;
        let to_read = if RowList::is_enough_for(layout) { &spreads[..2] } else { &spreads };
        let least = |of: fn(&Spread) -> u32| to_read.iter().map(of).min().unwrap_or(0);
        Some(Survival {
            is_readable: least(|it| it.sites) > 0,
            machines: least(|it| it.machines).saturating_sub(1),
            rack: least(|it| it.racks) > 1,
            site: least(|it| it.sites) > 1,
            site_with_equations: sites_with_all > 1,
        })
    }

    /// Whether every block of these datasets is at some site in reach. `None` while one has yet to count its copies.
    pub fn are_whole(&mut self, model: ModelId, datasets: &[DatasetId]) -> Option<bool> {
        datasets.iter().try_fold(true, |all, &dataset| Some(self.spread(model, dataset)?.sites_with_all > 0 && all))
    }

    /// Whether all disks of the sites that are not absent lack one block of these datasets. Too few copies of a lot do not
    /// show that, since its two keepers may lack different blocks.
    pub fn has_a_gap(&self, datasets: &[DatasetId]) -> bool {
        let covers = self.sites.0.values().filter(|site| site.reachable).flat_map(|site| &site.covers);
        let covers = covers.filter(|covers| covers.sites == self.keeping);
        let mut lots = covers.flat_map(|covers| datasets.iter().filter_map(|it| covers.datasets.get(it))).flatten();
        lots.any(|(_, held)| held.has_a_gap)
    }

    fn spread(&mut self, model: ModelId, dataset: DatasetId) -> Option<Spread> {
        let layout = self.catalog.layouts.get(&model)?;
        let lots = self.lots.entry(model).or_insert_with(|| {
            let (keepers, mut all) = (Keepers::new(layout, &self.keeping), BTreeSet::new());
            for block in layout.block_ids() {
                let pair = keepers.pair(block);
                let lots =
                    [true, false].map(|is_first| Lot { share: layout.block(block).site, keepers: pair, is_first });
                all.extend(lots.into_iter().zip(keepers.order(block)));
            }
            let mut lots = BTreeMap::<_, BTreeSet<_>>::new();
            all.into_iter().for_each(|(lot, site)| _ = lots.entry(lot).or_default().insert(site.to_owned()));
            lots
        });
        let mut shares = BTreeMap::<_, [u32; 4]>::new();
        for (lot, sites) in lots {
            let mut held = Held::NO_BLOCKS;
            for site in sites.iter().map(|site| &self.sites.0[site]) {
                let covers = site.covers.as_ref().filter(|covers| covers.sites == self.keeping);
                held.include(match site.reachable {
                    true => covers?.datasets.get(&dataset)?.iter().find(|(its, _)| its == lot)?.1,
                    false => Held::OUT_OF_REACH,
                });
            }
            let counts = [held.machines, held.racks, held.machines.min(1), u8::from(held.lacking_bytes == 0)];
            shares
                .entry((lot.share, lot.keepers))
                .or_default()
                .iter_mut()
                .zip(counts)
                .for_each(|(sum, it)| *sum += u32::from(it));
        }
        let [machines, racks, sites, sites_with_all] =
            std::array::from_fn(|at| shares.values().map(|counts| counts[at]).min().unwrap_or(0));
        Some(Spread { machines, racks, sites, sites_with_all })
    }
}

impl Coordinator {
    pub(super) fn safety(&self, sites: &Sites, job: Option<JobId>) -> Safety {
        let catalog = &self.ledger.agreed;
        let (mut reckoning, nights) = (Reckoning::new(self, sites), catalog.nights());
        let safety = |result: Certified| SafetyOfResult {
            job: result.job,
            model: result.model,
            is_night: nights.contains(&result.job),
            awaits_replacement: [&self.expiry.outstaying, &self.conductor.outstaying]
                .iter()
                .any(|it| it.contains(&result.job)),
            survival: reckoning.survival(&result),
        };
        let results = results(catalog).filter(|result| job.is_none_or(|job| job == result.job)).map(safety).collect();
        let in_reach = || sites.0.iter().filter(|(_, site)| site.reachable);
        let covers = || in_reach().filter_map(|(name, site)| Some((name, &**site.covers.as_ref()?)));
        let (working, archived) = (self.cares(), &self.archiving.list.cares);
        let travels = |id| working.get(id).or(archived.get(id)).is_some_and(|care| care.rank < Rank::Input);
        let lacking = covers().flat_map(|(_, covers)| &covers.datasets).filter(|&(id, _)| travels(id));
        let lacking_bytes =
            lacking.flat_map(|(_, cover)| cover).map(|(_, held)| held.lacking_bytes).fold(0, u64::saturating_add);
        Safety {
            results,
            copies_off_site: self.copies_off_site && reckoning.keeping.len() > 1,
            backlog_bytes: if self.copies_off_site { lacking_bytes } else { 0 },
            sites_without_room: covers().filter(|(_, it)| !it.has_room).map(|(name, _)| name.clone()).collect(),
        }
    }
}
