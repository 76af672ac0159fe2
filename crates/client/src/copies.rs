//! Making sure that every site's copy of a Zarr store is the same, before its workers make their blocks from it.

use std::collections::BTreeSet;

use freewheel_layered::{Contents, Inventory, Seals};
use freewheel_model::{Cutting, Layout, Origin, Tile};
use futures::future::try_join_all;

use super::{Call, Client, Layered, ReadBy};
use crate::{
    Error, ErrorKind, Result, blocking,
    json::{TakeInventory, Worker},
};

/// How many of a site's workers share the hashing of a copy that is not sealed.
const MOST_PARTS: usize = 64;

type Parts = Vec<(String, Inventory)>;

/// How closely a store is looked at.
#[derive(Clone, Copy)]
pub struct Survey {
    seals: Seals,
    /// The copy that a user means is that at the site which they ask, though a small model's blocks may all lie at another.
    with_asked_site: bool,
}

impl Survey {
    /// For a store whose hashes have been acknowledged.
    pub const PLAIN: Self = Self { seals: Seals::Trusted, with_asked_site: false };
    /// For one that a user has just named, and of which not all may be read.
    pub const THOROUGH: Self = Self { seals: Seals::Checked, with_asked_site: true };
}

impl Client {
    /// Cuts a model, compares the copies of its store, and notes in the layout what they hold. It may be `stored` already.
    pub(super) async fn cut_and_compare(
        &self,
        model: Layered,
        cutting: Cutting,
        seals: Seals,
        stored: Option<&Origin>,
    ) -> Result<Layout> {
        let mut origin = model.origin.clone();
        let (layout, contents) = if model.read_by == ReadBy::Client || self.is_embedded() {
            let layout = self.cut_layered(model, cutting).await?;
            let contents = self.contents_here(&layout, &origin.store, seals).await?;
            (layout, contents)
        } else {
            self.cut_and_compare_sites(model, cutting, Survey { seals, with_asked_site: true }).await?
        };
        let is_other = |(name, hash): &(&String, &Option<_>)| {
            contents.variables.get(*name).is_none_or(|found| hash.is_some_and(|hash| hash != *found))
        };
        if let Some((name, _)) = origin.variables.iter().find(is_other) {
            let store = &origin.store;
            return Err(Error::invalid(format!(
                "the {name} of {store} changed while it was being loaded; load it again"
            )));
        }
        // A store that has only been sealed since it was loaded is still that model's.
        origin.is_sealed &= !stored.is_some_and(|it| !it.is_sealed && contents.are_those_of(it));
        let hashes = contents.as_known_to(stored.filter(|_| !origin.is_sealed).unwrap_or(&origin));
        origin.variables = hashes.into_iter().map(|(name, hash)| (name, Some(hash))).collect();
        Ok(Layout { origin: Some(origin), ..layout })
    }

    async fn cut_and_compare_sites(
        &self,
        model: Layered,
        cutting: Cutting,
        survey: Survey,
    ) -> Result<(Layout, Contents)> {
        let shares = || cutting.sites.iter().map(|site| site.name.clone()).collect();
        let (store, sites) =
            (model.origin.store.clone(), cutting.stored.as_ref().map_or_else(shares, |it| it.sites.clone()));
        let has_steps_ahead = model.origin.step.is_some() && survey.seals == Seals::Trusted;
        // Which chunks a site needs matters only if it lacks some. Usually it has all, and nothing need wait for the cut.
        let early = async {
            let sites = BTreeSet::from_iter(sites.iter().map(String::as_str));
            let parts = self.inventories(&store, &sites, |_| Vec::new(), survey).await.ok()?;
            self.agree(Some(parts).filter(|parts| Inventory::are_complete(parts))?, &sites).await.ok()
        };
        let early = async { if survey.seals == Seals::Trusted { early.await } else { None } };
        let (layout, early) = tokio::join!(self.cut_layered(model, cutting), early);
        let layout = layout?;
        let contents = match early {
            Some(contents) => contents,
            None => match self.compare_copies(&layout, &store, survey).await {
                // If the copies agree, whoever reads the bad file will meet it, and a simulation is to stop at that step.
                Err(fault) if has_steps_ahead && fault.kind == ErrorKind::Invalid => {
                    let survey = Survey { seals: Seals::Ignored, ..survey };
                    let outcome = self.compare_copies(&layout, &store, survey).await;
                    outcome.map_err(|it| {
                        if it == fault { it } else { Error::new(it.kind, format!("{it}. Also, {fault}")) }
                    })?
                }
                outcome => outcome?,
            },
        };
        Ok((layout, contents))
    }

    /// What a store that fits this layout holds, unless its copies differ.
    pub async fn compare_copies(&self, layout: &Layout, store: &str, survey: Survey) -> Result<Contents> {
        let sites = layout.distinct_sites();
        let needs = |site: &str| windows(layout, Some(site));
        let mut patience = self.patience();
        loop {
            match self.inventories(store, &sites, needs, survey).await {
                Err(error) => patience.endure(error).await?,
                Ok(parts) => return self.agree(parts, &sites).await,
            }
        }
    }

    /// The same for the one copy that this process reads.
    pub(super) async fn contents_here(&self, layout: &Layout, store: &str, seals: Seals) -> Result<Contents> {
        let parts = std::thread::available_parallelism().map_or(1, usize::from).min(8) as u32;
        let take = |part| {
            let (store, tiles) =
                (store.to_owned(), if seals == Seals::Checked { windows(layout, None) } else { Vec::new() });
            blocking(move || Ok((String::new(), Inventory::take(&store, &tiles, [part, parts], seals, false)?)))
        };
        self.agree(try_join_all(Vec::from_iter((0..parts).map(take))).await?, &[""].into()).await
    }

    /// All the parts must agree. Only those of these sites count in the hashes, which must not depend on who is asked.
    async fn agree(&self, mut parts: Parts, sites: &BTreeSet<&str>) -> Result<Contents> {
        let sites = BTreeSet::from_iter(sites.iter().map(ToString::to_string));
        let compare = move || {
            if parts.iter().any(|(site, _)| !sites.contains(site)) {
                Inventory::compare(&parts)?;
                parts.retain(|(site, _)| sites.contains(site));
            }
            Ok(Inventory::compare(&parts)?)
        };
        blocking(compare).await.inspect(|contents| self.shared.file_lists.remember(&contents.lists))
    }

    async fn inventories(
        &self,
        store: &str,
        sites: &BTreeSet<&str>,
        needs: impl Fn(&str) -> Vec<Tile>,
        Survey { seals, with_asked_site }: Survey,
    ) -> Result<Parts> {
        let (cluster, mut parts) = (self.cluster().await?, Vec::new());
        let asked = Some(cluster.asked_site.as_str()).filter(|site| with_asked_site && !sites.contains(site));
        for site in sites.iter().copied().chain(asked) {
            let (workers, tiles) = (quick(cluster.workers.iter().filter(|worker| worker.site == site)), needs(site));
            if workers.is_empty() {
                return Err(Error::unavailable(format!("no worker at {site} can read the store")));
            }
            // The chunks that other sites read are checked only in their copies, which the user may not have changed.
            let is_meant = with_asked_site && site == cluster.asked_site && sites.iter().any(|&other| other != site);
            let seals = if is_meant && seals == Seals::Trusted { Seals::Checked } else { seals };
            for (part, worker) in workers.iter().enumerate() {
                let (part, may_be_absent) = ([part as u32, workers.len() as u32], Some(site) == asked);
                let take =
                    TakeInventory { path: store.into(), tiles: tiles.clone(), part, seals, may_be_absent, is_meant };
                let (call, api) = (Call::post("/v1/inventories", &take).slow(), &worker.api);
                parts.push(async move {
                    let inventory: Option<Inventory> = self.json_from(api, &call).await?;
                    Ok::<_, Error>(inventory.map(|inventory| (site.to_owned(), inventory)))
                });
            }
        }
        Ok(try_join_all(parts).await?.into_iter().flatten().collect())
    }
}

/// What is read for the blocks at a site, or for all.
fn windows(layout: &Layout, site: Option<&str>) -> Vec<Tile> {
    let blocks = layout.block_ids().filter(|&block| site.is_none_or(|site| layout.site_of(block) == site));
    blocks.filter_map(|block| layout.tile(block)).map(|(grid, tile)| grid.around(tile, layout.overlap + 1)).collect()
}

/// Those that can take equal shares of some work without holding it up.
pub(super) fn quick<'a>(workers: impl Iterator<Item = &'a Worker>) -> Vec<&'a Worker> {
    let mut workers = Vec::from_iter(workers.filter(|worker| worker.alive));
    workers.sort_by(|a, b| (a.set_aside.is_some().cmp(&b.set_aside.is_some())).then(b.speed.total_cmp(&a.speed)));
    let Some(&best) = workers.first() else { return workers };
    workers.retain(|worker| 2.0 * worker.speed >= best.speed && worker.set_aside.is_some() == best.set_aside.is_some());
    workers.truncate(MOST_PARTS);
    workers
}
