//! Sharing whole things in proportion.

use serde::{Deserialize, Serialize};

use crate::{Layout, Result, error::ensure};

/// A site, and how much of a system it should hold relative to the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteShare {
    pub name: String,
    pub share: f64,
}

impl SiteShare {
    /// Sites that all hold as much.
    pub fn equal(names: impl IntoIterator<Item = impl Into<String>>) -> Vec<Self> {
        names.into_iter().map(|name| Self { name: name.into(), share: 1.0 }).collect()
    }

    /// Speeds that differ by no more than their noise count as equal, so that a fleet cuts a system the same way each time.
    pub fn by_speed(speeds: Vec<(String, f64)>) -> Vec<Self> {
        let mean = speeds.iter().map(|(_, speed)| speed).sum::<f64>() / speeds.len() as f64;
        if speeds.iter().all(|(_, speed)| (speed / mean - 1.0).abs() < 0.1) {
            return Self::equal(speeds.into_iter().map(|(name, _)| name));
        }
        speeds.into_iter().map(|(name, share)| Self { name, share }).collect()
    }
}

/// Each site's name and number of blocks. With fewer blocks than sites, the last sites are left out.
pub(crate) fn blocks_by_site(sites: &[SiteShare], blocks: u32) -> Result<(Vec<String>, Vec<u32>)> {
    ensure!(blocks > 0, "a system needs at least one block");
    ensure!(blocks <= Layout::MAX_BLOCKS, "{blocks} blocks are too many; use at most {}", Layout::MAX_BLOCKS);
    ensure!((1..=u16::MAX.into()).contains(&sites.len()), "a system cannot be shared among {} sites", sites.len());
    for SiteShare { name, share } in sites {
        ensure!(*share > 0.0 && *share < 1e30, "site {name} has a share of {share}; give it a positive number");
    }
    let sites = &sites[..sites.len().min(blocks as usize)];
    let parts: Vec<_> = sites.iter().map(|site| Part { weight: site.share, least: 1 }).collect();
    let counts = divide(blocks, &parts, 1).map(|blocks| blocks.len() as u32).collect();
    Ok((sites.iter().map(|site| site.name.clone()).collect(), counts))
}

#[derive(Clone, Copy)]
pub(super) struct Part {
    pub weight: f64,
    pub least: u32,
}

/// Cuts `0..length` in proportion to the weights, at multiples of `step` where the parts' least lengths allow.
pub(super) fn divide(length: u32, parts: &[Part], step: u32) -> impl Iterator<Item = std::ops::Range<u32>> {
    let total: f64 = parts.iter().map(|part| part.weight).sum();
    let mut reserved: u32 = parts.iter().map(|part| part.least).sum();
    let (mut start, mut weight) = (0, 0.0);
    parts.iter().map(move |part| {
        weight += part.weight;
        reserved -= part.least;
        let ideal = (weight / total * f64::from(length) / f64::from(step)).round() * f64::from(step);
        let end = if reserved == 0 { length } else { (ideal as u32).clamp(start + part.least, length - reserved) };
        std::mem::replace(&mut start, end)..end
    })
}
