//! Giving a layout's blocks to other sites. The blocks stay as they were cut, and so keep their bytes.

use crate::{BlockInfo, Cutting, Hash, Layout, Result, SiteShare, partition::sited};

impl Layout {
    /// Shares that make the same blocks again, since a cut depends on them only through their numbers of blocks.
    /// Each is named after the site that now has its first block.
    pub fn shares(&self) -> Vec<SiteShare> {
        let mut first = 0;
        let share = |count: u32| {
            let block = &self.blocks[first.min(self.blocks.len() - 1)];
            first += count as usize;
            SiteShare { name: self.sites[usize::from(block.site)].clone(), share: count.into() }
        };
        self.blocks_as_cut().into_iter().map(share).collect()
    }

    /// The same blocks in the same order, divided among these sites.
    pub fn reshared(&self, shares: &[SiteShare]) -> Result<Self> {
        let (sites, site_of_block) = sited(shares, self.blocks.len() as u32)?;
        let blocks = self.blocks.iter().zip(site_of_block).map(|(block, site)| BlockInfo { site, ..block.clone() });
        let (layout, cut) = (Self { sites, blocks: blocks.collect(), ..self.clone() }, self.blocks_as_cut());
        Ok(Self { cut: if cut == layout.blocks_by_share() { Vec::new() } else { cut }, ..layout })
    }

    /// Whether this is the other layout with some blocks at other sites.
    pub fn is_relocation_of(&self, other: &Self) -> bool {
        self != other && *self == other.clone().sited_like(self)
    }

    /// Whether the blocks are as large, wherever they lie.
    pub fn has_blocks_like(&self, other: &Self) -> bool {
        let unsited = |block: &BlockInfo| BlockInfo { site: 0, ..block.clone() };
        self.blocks.iter().map(unsited).eq(other.blocks.iter().map(unsited))
    }

    /// What tells where the cells of a layered model lie.
    pub fn coordinates(&self) -> Option<(Hash, &[f64])> {
        self.origin.as_ref().map(|origin| (origin.plan, &origin.layers[..]))
    }

    fn sited_like(mut self, other: &Self) -> Self {
        self.blocks.iter_mut().zip(&other.blocks).for_each(|(block, theirs)| block.site = theirs.site);
        Self { sites: other.sites.clone(), cut: other.cut.clone(), ..self }
    }

    fn blocks_as_cut(&self) -> Vec<u32> {
        if self.cut.is_empty() { self.blocks_by_share() } else { self.cut.clone() }
    }

    fn blocks_by_share(&self) -> Vec<u32> {
        let blocks = |share| self.blocks.iter().filter(|block| usize::from(block.site) == share).count() as u32;
        (0..self.sites.len()).map(blocks).collect()
    }
}

impl Cutting {
    /// Puts the blocks of a model that has been cut again where the stored model has them.
    pub fn place(&self, layout: Layout) -> Layout {
        match &self.stored {
            Some(stored) if stored.blocks.len() == layout.blocks.len() => layout.sited_like(stored),
            _ => layout,
        }
    }
}
