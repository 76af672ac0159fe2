//! Finding blocks at other sites than their own, when that is silent or has no copy of them.

use std::{collections::BTreeMap, ops::Range, pin::pin, time::Duration};

use bytes::Bytes;
use freewheel_model::BlockId;
use freewheel_protocol::{BlobName, DatasetId, Location, Reply, Request, SiteView};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Gateway, gateway::ask};
use crate::{Error, ErrorKind, Result};

/// A site that answers sooner is the only one that is asked.
const SILENCE: Duration = Duration::from_millis(700);
/// For this long, a site that was out of reach is given no such start.
const GRUDGE: Duration = Duration::from_secs(10);

/// What the sites in reach have of a dataset. A block `is_lost` if no site that was to be asked can have it.
struct Found {
    locations: BTreeMap<BlockId, Location>,
    /// There is no other site, so the word of the one that was left out is final.
    is_alone: bool,
}

impl Gateway {
    /// Where a site's blocks can be read. If the site is out of reach, the list has those of every site.
    pub(super) async fn readable_locations(
        &self,
        site: &str,
        dataset: DatasetId,
        blocks: Option<Range<u32>>,
    ) -> Result<Vec<Location>> {
        let mut without_it = pin!(async {
            if self.silent_sites.get(site).is_none_or(|at| at.elapsed() > GRUDGE) {
                sleep(SILENCE).await;
            }
            self.locations_without(site, dataset, &blocks).await
        });
        let mut locations = tokio::select! {
            located = self.locations(site, dataset, blocks.clone()) => match located {
                Err(error) if !error.is_of_a_deletion() => {
                    // A site that is forgotten may have left spares with the others, who have yet to say.
                    let unknown = || Error::unavailable(format!("site {site} is gone, and the others have not all answered"));
                    let error = if error.kind == ErrorKind::Storage { unknown() } else { error };
                    return self.locations_without(site, dataset, &blocks).await.ok_or(error);
                }
                located => located?,
            },
            Some(locations) = &mut without_it => return Ok(locations),
        };
        if locations.iter().any(|it| it.copies.is_empty() || it.is_lost || it.is_stuck) {
            let mut found = self.find(Some(site), dataset, &blocks).await;
            for location in &mut locations {
                let elsewhere = found.as_mut().ok().and_then(|found| found.locations.remove(&location.block));
                if location.copies.is_empty() || location.is_lost || location.is_stuck {
                    location.is_lost &=
                        elsewhere.as_ref().map_or(found.as_ref().is_ok_and(|it| it.is_alone), |it| it.is_lost);
                    location.copies.extend(elsewhere.into_iter().flat_map(|it| it.copies));
                }
            }
            // This site has not been asked for its spares of the others' blocks.
            let others = found.into_iter().flat_map(|found| found.locations.into_values());
            locations.extend(others.map(|it| Location { is_lost: false, ..it }));
        }
        Ok(locations)
    }

    /// `None` unless the site is out of reach, and the others have answered.
    async fn locations_without(
        &self,
        site: &str,
        dataset: DatasetId,
        blocks: &Option<Range<u32>>,
    ) -> Option<Vec<Location>> {
        let sites = self.sites().await.ok()?;
        // A lead may be slow only because it has many readers, who must not then turn to all the other leads as well.
        sites.iter().find(|it| it.name == site && !it.reachable)?;
        let Found { locations, .. } = self.find_at(sites, Some(site), dataset, blocks).await.ok()?;
        if locations.is_empty() {
            return None;
        }
        self.silent_sites.insert(site.into(), Instant::now());
        Some(locations.into_values().collect())
    }

    async fn sites(&self) -> Result<Vec<SiteView>> {
        ask!(self, Request::Cluster, Reply::Cluster(view) => view.sites)
    }

    /// Asks every site in reach, but for one.
    async fn find(&self, except: Option<&str>, dataset: DatasetId, blocks: &Option<Range<u32>>) -> Result<Found> {
        self.find_at(self.sites().await?, except, dataset, blocks).await
    }

    async fn find_at(
        &self,
        sites: Vec<SiteView>,
        except: Option<&str>,
        dataset: DatasetId,
        blocks: &Option<Range<u32>>,
    ) -> Result<Found> {
        let ask = async |site: &SiteView| ask!(self, Request::Copies { site: site.name.clone(), dataset, blocks: blocks.clone() }, Reply::Locations(all) => all);
        let asked = Vec::from_iter(sites.iter().filter(|it| it.reachable && Some(&*it.name) != except).map(ask));
        let mut locations = BTreeMap::<_, Location>::new();
        for answer in join_all(asked).await {
            for location in answer? {
                let add = |all: &mut Location| {
                    all.copies.extend_from_slice(&location.copies);
                    all.is_lost &= location.is_lost;
                };
                locations.entry(location.block).and_modify(add).or_insert(location);
            }
        }
        let has_answered = |name: &String| sites.iter().any(|it| it.name == *name && it.reachable);
        let enrolled = self.enrolled_sites().await.unwrap_or_else(|| sites.iter().map(|it| it.name.clone()).collect());
        let have_all_answered = enrolled.iter().all(has_answered);
        locations.values_mut().for_each(|it| it.is_lost &= have_all_answered);
        let is_alone = have_all_answered && locations.is_empty();
        Ok(Found { locations, is_alone })
    }

    /// A blob from any site that has it.
    pub(super) async fn blob_from_anywhere(&self, name: BlobName) -> Result<Bytes> {
        let location = self.find(None, name.dataset, &None).await?.locations.remove(&name.block);
        let location = location.ok_or(Error::unavailable("no site in reach has a copy"))?;
        if location.is_lost { Err(self.lack_of(name).await) } else { self.blob_from(location, name).await }
    }
}
