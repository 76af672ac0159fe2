//! Deciding how a model is cut: as it was before, or else to suit the sites' speeds.

use std::{collections::BTreeSet, time::Duration};

use freewheel_model::{Cutting, Layout, SiteShare};
use freewheel_protocol::MAX_BLOCKS;
use tokio::time::{Instant, sleep};

use super::{Client, Transport};
use crate::{
    Error, ErrorKind, Result,
    json::{Cluster, Site},
};

/// One site sweeps a model of so many unknowns several times while a message crosses a slow link once.
pub(super) const SMALL: u64 = 250_000;
/// For a silent site. It would be absent by then, unless the coordinator has changed.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

/// How the user wants a model cut. What is `None` is chosen to suit the system and the cluster.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cut {
    pub blocks: Option<u32>,
    pub overlap: Option<u32>,
}

impl Client {
    /// How to cut, and whether that was chosen afresh because the cluster had no model of this name.
    pub(super) async fn cutting(
        &self,
        name: &str,
        unknowns: u64,
        Cut { blocks, overlap }: Cut,
    ) -> Result<(Cutting, bool)> {
        let (sites, workers) = match &self.shared.transport {
            Transport::Embedded { threads, .. } => (Cutting::default().sites, *threads),
            Transport::Tls { .. } => match self.model(name).await {
                Ok(model) => {
                    return Ok((as_before(&self.within_reach(&*self.layout(model.id).await?).await?), false));
                }
                Err(error) if error.kind == ErrorKind::NotFound => {
                    self.shares(blocks.is_none() && unknowns <= SMALL).await?
                }
                Err(error) => return Err(error),
            },
        };
        let is_new = matches!(self.shared.transport, Transport::Tls { .. });
        Ok((Cutting { sites, blocks, most_blocks: MAX_BLOCKS as u32, overlap, workers, ..Cutting::default() }, is_new))
    }

    /// A stored layout, shared out anew if one of its sites is absent. One that has just fallen silent is waited for.
    async fn within_reach(&self, layout: &Layout) -> Result<Layout> {
        let mut patience = self.patience();
        loop {
            // A site whose workers have all been forgotten is no longer listed.
            let mut sites = self.cluster().await?.sites;
            sites.retain(|site| layout.sites.contains(&site.name) && !site.absent);
            match sites.iter().find(|site| !site.reachable) {
                Some(Site { name, .. }) => {
                    let silence = format!("site {name}, which has part of the model, does not answer");
                    patience.endure(Error::unavailable(silence)).await?
                }
                None if sites.len() == layout.distinct_sites().len() => return Ok(layout.clone()),
                None => return self.reshared(layout).await,
            }
        }
    }

    /// Whether one of these sites can no longer store anything, while some other can.
    pub(super) async fn has_sickened(&self, shares: &[SiteShare]) -> Result<bool> {
        let (sick, well): (Vec<_>, Vec<_>) =
            self.cluster().await?.sites.into_iter().partition(|it| it.trouble.is_some());
        Ok(well.iter().any(can_store) && sick.iter().any(|site| shares.iter().any(|share| share.name == site.name)))
    }

    /// The sites that can keep two copies, each with a share that matches its speed, and how many threads they have.
    /// A small model gets one site: the coordinator's, if it can, where its snapshots need no crossing either.
    ///
    /// A share is for good, so a site that has just fallen silent is waited for: it may only be changing its lead.
    pub(super) async fn shares(&self, is_small: bool) -> Result<(Vec<SiteShare>, usize)> {
        let (mut patience, mut awaited, began) = (self.patience(), BTreeSet::new(), Instant::now());
        loop {
            let Cluster { mut sites, coordinator, workers, .. } = self.cluster().await?;
            awaited.extend(sites.iter().filter(|site| !site.reachable).map(|site| site.name.clone()));
            // A lead may report before its members have followed it.
            awaited.extend(workers.into_iter().filter(|worker| !worker.alive).map(|worker| worker.site));
            let is_given_up = |site: &Site| site.absent || self.has_waited_for_sites && site.trouble.is_some();
            let is_coming = |site: &Site| awaited.contains(&site.name) && !is_given_up(site) && !can_store(site);
            if !is_small && sites.iter().any(is_coming) && began.elapsed() < LONGEST_WAIT.min(self.patience) {
                tracing::debug!("waiting for {awaited:?}");
                sleep(PAUSE).await;
                continue;
            }
            sites.retain(can_store);
            // If all have trouble, the load is refused with what that is.
            if sites.iter().any(|site| site.trouble.is_none()) {
                sites.retain(|site| site.trouble.is_none());
            }
            if is_small {
                sites.sort_by_key(|site| site.lead != coordinator);
                sites.truncate(1);
            }
            if !sites.is_empty() {
                let workers = sites.iter().map(|site| site.threads as usize).sum();
                let speeds = sites.into_iter().map(|site| (site.name, site.speed));
                return Ok((SiteShare::by_speed(speeds.collect()), workers));
            }
            patience
                .endure(Error::unavailable("no site has the two machines that two copies need; start more workers"))
                .await?;
        }
    }
}

fn can_store(site: &Site) -> bool {
    site.reachable && site.machines >= 2 && site.speed > 0.0
}

fn as_before(layout: &Layout) -> Cutting {
    let (blocks, overlap) = (Some(layout.blocks.len() as u32), Some(layout.overlap));
    Cutting { sites: layout.shares(), blocks, overlap, stored: Some(layout.clone().into()), ..Cutting::default() }
}

#[cfg(test)]
mod tests {
    use freewheel_model::Gallery;

    use super::*;

    #[test]
    fn a_recorded_layout_is_enough_to_make_the_same_cut_again() {
        let sites = [("north", 1.37), ("east", 0.41), ("south", 2.9)];
        let sites = sites.map(|(name, share)| SiteShare { name: name.into(), share }).to_vec();
        for name in Gallery::NAMES {
            let gallery: Gallery = format!("{name}:side=32").parse().unwrap();
            let system = gallery.system(1).unwrap();
            for blocks in [None, Some(2), Some(7), Some(23)] {
                let cutting = Cutting { sites: sites.clone(), blocks, workers: 5, ..Cutting::default() };
                let layout = gallery.cut(&cutting).unwrap();
                assert_eq!(gallery.cut(&as_before(&layout)).unwrap(), layout, "{name}");
                let moved = layout.reshared(&SiteShare::equal(["west", "north"])).unwrap();
                assert!(moved.is_relocation_of(&layout) && gallery.fits(&moved).is_ok(), "{name}");
                assert_eq!(gallery.cut(&as_before(&moved)).unwrap(), moved, "{name}");
                let rows =
                    |layout: &Layout| Vec::from_iter(layout.block_ids().map(|it| gallery.patch(layout, it).encode()));
                assert!(rows(&moved) == rows(&layout), "{name}");
                let input = system.cut(&cutting).unwrap();
                let moved = input.layout().reshared(&SiteShare::equal(["west", "north"])).unwrap();
                assert_eq!(*system.cut(&as_before(&moved)).unwrap().layout(), moved, "{name}");
                assert_eq!(system.cut(&as_before(input.layout())).unwrap().layout(), input.layout(), "{name}");
            }
        }
    }
}
