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
const SMALL: u64 = 250_000;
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
                    let layout = self.layout(model.id).await?;
                    let sites = self.shares_in_reach(&layout).await?;
                    return Ok((Cutting { sites, ..as_before(&layout) }, false));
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

    /// A stored model's shares, with those of absent sites given to others. A site that has just fallen silent is waited for.
    async fn shares_in_reach(&self, layout: &Layout) -> Result<Vec<SiteShare>> {
        let mut patience = self.patience();
        loop {
            match reassign(layout.shares(), &self.cluster().await?.sites) {
                Err(error) => patience.endure(error).await?,
                shares => return shares,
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
    async fn shares(&self, is_small: bool) -> Result<(Vec<SiteShare>, usize)> {
        let (mut patience, mut awaited, began) = (self.patience(), BTreeSet::new(), Instant::now());
        loop {
            let Cluster { mut sites, coordinator, .. } = self.cluster().await?;
            awaited.extend(sites.iter().filter(|site| !site.reachable).map(|site| site.name.clone()));
            // A lead may report before its members have followed it.
            let is_coming = |site: &Site| awaited.contains(&site.name) && !site.absent && !can_store(site);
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

/// Each share of an absent site goes, whole, to the site that then has the least to do for its speed.
fn reassign(mut shares: Vec<SiteShare>, sites: &[Site]) -> Result<Vec<SiteShare>> {
    for at in 0..shares.len() {
        // A site whose workers have all been forgotten is no longer listed.
        let (name, listed) = (&shares[at].name, sites.iter().find(|site| site.name == shares[at].name));
        if listed.is_some_and(|site| site.reachable) {
            continue;
        }
        let burden = |site: &Site| {
            let held: f64 = shares.iter().filter(|share| share.name == site.name).map(|share| share.share).sum();
            (held + shares[at].share) / site.speed
        };
        let heir = sites.iter().filter(|site| can_store(site)).min_by(|a, b| burden(a).total_cmp(&burden(b)));
        let out_of_reach = || Error::unavailable(format!("site {name}, which has part of the model, does not answer"));
        shares[at].name = heir.filter(|_| listed.is_none_or(|site| site.absent)).ok_or_else(out_of_reach)?.name.clone();
    }
    Ok(shares)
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
                let input = system.cut(&cutting).unwrap();
                assert_eq!(system.cut(&as_before(input.layout())).unwrap().layout(), input.layout(), "{name}");
            }
        }
    }
}
