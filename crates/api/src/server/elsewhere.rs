//! Finding blocks at other sites than their own, when that is silent or has no copy of them.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use bytes::Bytes;
use freewheel_model::BlockId;
use freewheel_protocol::{BlobName, DatasetId, Location, Reply, Request, SiteView};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Gateway, gateway::ask};
use crate::{Error, Result};

/// A site that answers sooner is the only one that is asked.
const SILENCE: Duration = Duration::from_millis(700);
/// For this long, a site that was out of reach is given no such start.
const GRUDGE: Duration = Duration::from_secs(10);

/// What the sites in reach have of a dataset.
struct Found {
    locations: BTreeMap<BlockId, Location>,
    out_of_reach: Vec<String>,
}

impl Gateway {
    /// Where a site's blocks can be read. If the site is out of reach, the list has every block of the dataset.
    pub(super) async fn readable_locations(&self, site: &str, dataset: DatasetId) -> Result<Vec<Location>> {
        let mut without_it = pin!(async {
            if self.silent_sites.get(site).is_none_or(|at| at.elapsed() > GRUDGE) {
                sleep(SILENCE).await;
            }
            self.locations_without(site, dataset).await
        });
        let mut locations = tokio::select! {
            located = self.locations(site, dataset) => match located {
                Err(error) if !error.is_of_a_deletion() => return self.locations_without(site, dataset).await.ok_or(error),
                located => located?,
            },
            Some(locations) = &mut without_it => return Ok(locations),
        };
        if locations.iter().any(|it| it.copies.is_empty() || it.is_lost || it.is_stuck) {
            let mut found = self.find(Some(site), dataset).await;
            for location in &mut locations {
                let copies = found.as_mut().ok().and_then(|found| found.locations.remove(&location.block));
                let copies = copies.map(|it| it.copies).unwrap_or_default();
                if location.copies.is_empty() || location.is_lost || location.is_stuck {
                    location.is_lost &= copies.is_empty() && found.is_ok();
                    location.copies.extend(copies);
                }
            }
            locations.extend(found.into_iter().flat_map(|found| found.locations.into_values()));
        }
        Ok(locations)
    }

    /// `None` unless the site is out of reach, and the others have answered.
    async fn locations_without(&self, site: &str, dataset: DatasetId) -> Option<Vec<Location>> {
        let Found { locations, out_of_reach } = self.find(Some(site), dataset).await.ok()?;
        if locations.is_empty() || !out_of_reach.iter().any(|it| it == site) {
            return None;
        }
        self.silent_sites.insert(site.into(), Instant::now());
        let enrolled = self.enrolled_sites().await;
        let is_all = enrolled.is_some_and(|enrolled| out_of_reach.iter().all(|site| !enrolled.contains(site)));
        Some(locations.into_values().map(|it| Location { is_lost: is_all && it.copies.is_empty(), ..it }).collect())
    }

    /// Asks every site in reach, but for one.
    async fn find(&self, except: Option<&str>, dataset: DatasetId) -> Result<Found> {
        let sites = ask!(self, Request::Cluster, Reply::Cluster(view) => view.sites)?;
        let ask = async |site: &SiteView| ask!(self, Request::Copies { site: site.name.clone(), dataset }, Reply::Locations(all) => all);
        let asked = Vec::from_iter(sites.iter().filter(|it| it.reachable && Some(&*it.name) != except).map(ask));
        let mut locations = BTreeMap::<_, Location>::new();
        for answer in join_all(asked).await {
            for location in answer? {
                let copies = location.copies.clone();
                locations.entry(location.block).and_modify(|all| all.copies.extend(copies)).or_insert(location);
            }
        }
        let out_of_reach = sites.into_iter().filter(|site| !site.reachable).map(|site| site.name).collect();
        Ok(Found { locations, out_of_reach })
    }

    /// A blob from any site that has it.
    pub(super) async fn blob_from_anywhere(&self, name: BlobName) -> Result<Bytes> {
        let location = self.find(None, name.dataset).await?.locations.remove(&name.block);
        self.blob_from(location.ok_or(Error::unavailable("no site in reach has a copy"))?, name).await
    }
}
