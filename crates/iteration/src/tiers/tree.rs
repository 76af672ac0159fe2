//! Who is whose parent. Each site has a tree of its own, so that the slow link is never between a unit and its parent.

use freewheel_model::{BlockId, Layout};

use crate::{Role, UnitId};

/// What a parent costs, as a part of what its children do. A cycle over 32 blocks of a grid takes about as long as one
/// of their sweeps, and a parent makes three or four cycles a sweep.
const COST_OVER_BLOCKS: f64 = 0.12;
const COST_OVER_MIDDLES: f64 = 0.3;

/// A block, after the corner of its tile if it has one.
type Placed = ([u32; 2], BlockId);

/// The most children of one parent. Jobs use the default. A rehearsal narrows it, to give a small model a tall tree.
#[derive(Clone, Copy, Debug)]
pub struct Fan {
    pub blocks: usize,
    /// At least 2.
    pub middles: usize,
}

impl Default for Fan {
    /// A parent of blocks then holds some tens of thousands of coarse points, and passes up about a fifth of them.
    fn default() -> Self {
        Self { blocks: 64, middles: 8 }
    }
}

impl Fan {
    /// The most blocks under a unit of a tier.
    fn capacity(self, tier: usize) -> usize {
        self.blocks * self.middles.pow(tier as u32 - 1)
    }

    /// The same under a top. A large site's takes a few more children, or a slight excess would add a tier at every site.
    fn capacity_of_top(self, tier: usize) -> usize {
        self.capacity(tier) + if tier > 2 { self.middles / 4 * self.capacity(tier - 1) } else { 0 }
    }
}

pub(crate) struct Tree {
    /// For each tier above the blocks, its units. The last tier holds the tops.
    tiers: Vec<Vec<Branch>>,
    /// For each tier below the tops, the index of each unit's parent.
    parents: Vec<Vec<u32>>,
}

struct Branch {
    site: u16,
    children: Vec<UnitId>,
}

impl Tree {
    pub(crate) fn new(layout: &Layout, fan: Fan) -> Self {
        let blocks: Vec<BlockId> = layout.block_ids().collect();
        let sites = || blocks.chunk_by(|&a, &b| layout.block(a).site == layout.block(b).site);
        let largest = sites().map(<[BlockId]>::len).max().unwrap_or(0);
        let height = (1..).find(|&tier| fan.capacity_of_top(tier) >= largest).expect("capacity grows without bound");
        let mut tree = Self { tiers: (0..height).map(|_| Vec::new()).collect(), parents: vec![Vec::new(); height] };
        let corner = |block| layout.block(block).tile.as_ref().map_or([0; 2], |t| [t.rows.start, t.columns.start]);
        for site in sites() {
            tree.grow(layout, fan, &mut Vec::from_iter(site.iter().map(|&block| (corner(block), block))), height);
        }
        tree
    }

    fn grow(&mut self, layout: &Layout, fan: Fan, blocks: &mut [Placed], tier: usize) -> UnitId {
        let mut children: Vec<UnitId> = if tier == 1 {
            blocks.iter().map(|&(_, block)| block.into()).collect()
        } else {
            let groups = compact_groups(blocks, blocks.len().div_ceil(fan.capacity(tier - 1)));
            groups.into_iter().map(|group| self.grow(layout, fan, group, tier - 1)).collect()
        };
        children.sort();
        let (branches, parents) = (&mut self.tiers[tier - 1], &mut self.parents[tier - 1]);
        let index = branches.len() as u32;
        for child in children.iter().map(|child| child.index as usize) {
            parents.resize(parents.len().max(child + 1), 0);
            parents[child] = index;
        }
        branches.push(Branch { site: layout.block(blocks[0].1).site, children });
        UnitId { tier: tier as u8, index }
    }

    /// `None` for a top.
    pub(crate) fn parent(&self, unit: UnitId) -> Option<UnitId> {
        let parents = self.parents.get(usize::from(unit.tier))?;
        Some(UnitId { tier: unit.tier + 1, index: parents[unit.index as usize] })
    }

    pub(crate) fn children(&self, unit: UnitId) -> &[UnitId] {
        &self.tiers[usize::from(unit.tier) - 1][unit.index as usize].children
    }

    /// Who gets a unit's share: its parent, or the other tops.
    pub(crate) fn above(&self, unit: UnitId) -> Vec<UnitId> {
        let other_tops = || self.units_of(self.tiers.len()).filter(|&top| top != unit).collect();
        self.parent(unit).map_or_else(other_tops, |parent| vec![parent])
    }

    /// The unit of a tier that a block is under. `None` if there is no such block.
    pub(crate) fn ancestor(&self, block: BlockId, tier: u8) -> Option<UnitId> {
        let mut parents = self.parents[..usize::from(tier)].iter();
        let index = parents.try_fold(block.0, |index, parents| parents.get(index as usize).copied())?;
        Some(UnitId { tier, index })
    }

    /// The middle blocks and the tops, in order of id.
    pub(crate) fn roles(&self, layout: &Layout) -> Vec<Role> {
        let role = |unit: UnitId| {
            let site = self.tiers[usize::from(unit.tier) - 1][unit.index as usize].site;
            Role { unit, site, weight: self.weight(layout, unit), parent: self.parent(unit) }
        };
        (1..=self.tiers.len()).flat_map(|tier| self.units_of(tier)).map(role).collect()
    }

    fn units_of(&self, tier: usize) -> impl Iterator<Item = UnitId> + use<> {
        (0..self.tiers[tier - 1].len() as u32).map(move |index| UnitId { tier: tier as u8, index })
    }

    fn weight(&self, layout: &Layout, unit: UnitId) -> f64 {
        if let Some(block) = unit.block() {
            return layout.block(block).cost.into();
        }
        let below: f64 = self.children(unit).iter().map(|&child| self.weight(layout, child)).sum();
        below * if unit.tier == 1 { COST_OVER_BLOCKS } else { COST_OVER_MIDDLES }
    }
}

/// Cuts blocks into groups of even size with short borders: by recursive bisection of their tiles if they have any, and
/// otherwise by id. Every block does this to find its parent.
fn compact_groups(blocks: &mut [Placed], count: usize) -> Vec<&mut [Placed]> {
    if count == 1 {
        return vec![blocks];
    }
    let extent = |axis: usize| {
        let places = || blocks.iter().map(|(corner, _)| corner[axis]);
        places().max().unwrap_or(0) - places().min().unwrap_or(0)
    };
    let axis = usize::from(extent(1) > extent(0));
    let cut = blocks.len() * (count / 2) / count;
    blocks.select_nth_unstable_by_key(cut, |&(corner, block)| (corner[axis], block));
    let (first, second) = blocks.split_at_mut(cut);
    let mut groups = compact_groups(first, count / 2);
    groups.extend(compact_groups(second, count - count / 2));
    groups
}

#[cfg(test)]
mod tests {
    use freewheel_model::{Gallery, SiteShare};

    use super::*;

    #[test]
    fn the_most_blocks_that_a_model_may_have_need_no_further_tier_at_uneven_sites() {
        let sites = [("a", 1.2), ("b", 1.0), ("c", 0.8)].map(|(name, share)| SiteShare { name: name.into(), share });
        let layout = Gallery::basin(35_355, 1).layout(&sites, Some(12_000)).unwrap();
        assert_eq!(Tree::new(&layout, Fan::default()).tiers.len(), 3);
    }

    #[test]
    fn at_full_size_no_unit_hears_from_many_and_no_parent_is_at_another_site() {
        let layout = Gallery::basin(15_812, 1).layout(&SiteShare::equal(["a", "b", "c"]), Some(8000)).unwrap();
        let (tree, mut blocks) = (Tree::new(&layout, Fan::default()), 0);
        let roles = tree.roles(&layout);
        let site_of = |unit: UnitId| match unit.block() {
            Some(block) => layout.block(block).site,
            None => roles.iter().find(|role| role.unit == unit).unwrap().site,
        };
        for role in &roles {
            let children = tree.children(role.unit);
            assert!(children.len() + tree.above(role.unit).len() <= Fan::default().blocks + 1);
            assert!(children.iter().all(|&child| tree.parent(child) == Some(role.unit) && site_of(child) == role.site));
            // A compact group has a short border, and so passes few points up.
            let tiles: Vec<_> = children.iter().filter_map(|child| layout.block(child.block()?).tile.clone()).collect();
            let widths = tiles.iter().flat_map(|a| tiles.iter().map(|b| a.columns.end.abs_diff(b.columns.start)));
            assert!(widths.max().unwrap_or(0) < 15_812 / 4);
            blocks += tiles.len();
        }
        assert_eq!(blocks, layout.blocks.len());
    }
}
