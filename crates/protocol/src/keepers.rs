//! Which two sites keep each block of a certified result.
//!
//! The first is the block's own. The second follows from the layout alone, so that it is the same night after night, and
//! whatever other sites come and go. A site's blocks are spread over the model's other sites by their shares, which uses
//! every link. When a site is gone, the next in each block's order takes its place.

use freewheel_model::{BlockId, Layout};

pub(crate) struct Keepers<'a> {
    layout: &'a Layout,
    /// The model's sites, each with its number of blocks.
    shares: Vec<(&'a str, usize)>,
    sites: &'a [String],
}

impl<'a> Keepers<'a> {
    /// `sites` are those that are not gone.
    pub fn new(layout: &'a Layout, sites: &'a [String]) -> Self {
        let shares = layout.distinct_sites().into_iter().map(|site| (site, layout.blocks_at(site).count()));
        Self { layout, shares: shares.filter(|&(_, blocks)| blocks > 0).collect(), sites }
    }

    /// The places of a block's two keepers among those sites.
    pub fn pair(&self, block: BlockId) -> [Option<u16>; 2] {
        let mut places = self.order(block).filter_map(|site| self.sites.iter().position(|it| it == site));
        [(); 2].map(|()| places.next().map(|place| place as u16))
    }

    /// All those sites, in the order in which they are to keep this block.
    pub fn order(&self, block: BlockId) -> impl Iterator<Item = &'a str> {
        let home = self.layout.site_of(block);
        let partners = || self.shares.iter().filter(move |(site, _)| *site != home);
        let mut left = scatter(block, partners().map(|(_, blocks)| blocks).sum());
        let first =
            partners().take_while(|(_, blocks)| left.checked_sub(*blocks).map(|it| left = it).is_some()).count();
        let partners = partners().skip(first).chain(partners().take(first)).map(|&(site, _)| site);
        let others = || self.sites.iter().filter(|site| self.shares.iter().all(|(its, _)| its != site));
        let first = scatter(block, others().count());
        let of_the_model = [home].into_iter().chain(partners).filter(|site| self.sites.iter().any(|it| it == site));
        of_the_model.chain(others().skip(first).chain(others().take(first)).map(String::as_str))
    }
}

/// A number under `count`, such that any run of blocks is spread evenly (Fibonacci hashing).
pub(crate) fn scatter(block: BlockId, count: usize) -> usize {
    ((u64::from(block.0.wrapping_mul(0x9E37_79B9)) * count as u64) >> 32) as usize
}

#[cfg(test)]
mod tests {
    use freewheel_model::{Gallery, SiteShare};

    use super::*;

    fn pairs(layout: &Layout, sites: &[&str]) -> Vec<String> {
        let sites = Vec::from_iter(sites.iter().map(ToString::to_string));
        let keepers = Keepers::new(layout, &sites);
        layout.block_ids().map(|block| keepers.order(block).take(2).collect()).collect()
    }

    #[test]
    fn blocks_are_spread_by_share_and_move_only_from_a_site_that_is_gone() {
        let shares = [("a", 4.0), ("b", 3.0), ("c", 1.0)].map(|(name, share)| SiteShare { name: name.into(), share });
        let layout = Gallery::basin(2000, 1).layout(&shares, Some(800)).unwrap();
        let before = pairs(&layout, &["a", "b", "c"]);
        let count = |pair: &str| before.iter().filter(|it| *it == pair).count();
        assert!(count("ab").abs_diff(300) < 10 && count("ac").abs_diff(100) < 10, "{}", count("ab"));
        assert_eq!(pairs(&layout, &["a", "b", "c", "d"]), before);
        for (was, is) in before.iter().zip(pairs(&layout, &["a", "c"])) {
            assert!(is.len() == 2 && is.starts_with(&was.replace('b', "")), "{was} became {is}");
        }
    }
}
