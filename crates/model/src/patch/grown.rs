//! Patches of any matrix, found by breadth-first search from a block's own rows.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{BlockId, Neighbour, Patch, Result, Slab, error::ensure, matrix::Matrix, partition::Groups};

/// The row numbers of one block's points, out to some distance.
pub(crate) struct GrownPoints {
    block: BlockId,
    pub rows: Vec<u32>,
    pub within: Vec<u32>,
}

/// A symmetric graph whose rows are shared among blocks.
#[derive(Clone, Copy)]
pub(crate) struct Partitioned<'a> {
    pub graph: &'a Matrix,
    pub blocks: &'a Groups,
}

impl Partitioned<'_> {
    /// Takes in one shell after another, for as long as `goes_on` says so of the newest. The first is the block itself.
    pub fn grow(self, block: BlockId, mut goes_on: impl FnMut(usize, &[u32]) -> bool) -> GrownPoints {
        let mut rows = self.blocks.rows(block.index()).to_vec();
        let (mut within, mut newest, mut seen) = (vec![rows.len() as u32], 0..rows.len(), FxHashSet::default());
        while goes_on(within.len() - 1, &rows[newest.clone()]) {
            for point in newest.clone() {
                for (next, _) in self.graph.row(rows[point]) {
                    if self.blocks.index_in(block.index(), next).is_none() && seen.insert(next) {
                        rows.push(next);
                    }
                }
            }
            newest = newest.end..rows.len();
            rows[newest.clone()].sort_unstable();
            within.push(rows.len() as u32);
        }
        GrownPoints { block, rows, within }
    }

    pub fn points(self, block: BlockId, overlap: u32) -> GrownPoints {
        self.grow(block, |distance, _| distance <= overlap as usize)
    }

    /// Cuts the patch from a matrix whose entries are all edges of the graph.
    pub fn patch(self, matrix: &Matrix, points: &GrownPoints) -> Result<Patch> {
        let (block, stored) = (points.block, points.stored());
        let entries: usize = stored.iter().map(|&row| matrix.entries(row as usize).len()).sum();
        ensure!(
            entries <= u32::MAX as usize,
            "block {block} would hold {entries} entries, which is too many; use more blocks"
        );

        let own = points.within[0];
        let others: FxHashMap<u32, u32> = points.rows[own as usize..].iter().copied().zip(own..).collect();
        let point_of = |row| self.blocks.index_in(block.index(), row).or_else(|| others.get(&row).copied());
        let mut starts = Vec::with_capacity(stored.len() + 1);
        let (mut columns, mut values) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        starts.push(0);
        for &row in stored {
            for (column, value) in matrix.row(row) {
                columns.push(point_of(column).expect("the search took in every neighbour of a stored row"));
                values.push(value);
            }
            starts.push(columns.len() as u32);
        }
        Ok(Patch {
            block,
            within: points.within.clone(),
            ids: points.rows.iter().map(|&row| u64::from(row)).collect(),
            starts: starts.into(),
            columns: columns.into(),
            values: values.into(),
            neighbours: self.neighbours(points, point_of),
        })
    }

    /// A neighbour's distance to our rows is found by a search from its points. No other patch is needed: a path short
    /// enough to matter never leaves ours.
    fn neighbours(self, points: &GrownPoints, point_of: impl Fn(u32) -> Option<u32>) -> Vec<Neighbour> {
        let (within, reach) = (&points.within, points.within.len() - 1);
        let mut imports = std::collections::BTreeMap::<usize, Vec<Vec<u32>>>::new();
        for (nearer, shell) in within.windows(2).enumerate() {
            for point in shell[0]..shell[1] {
                let owner = self.blocks.group_of(points.rows[point as usize]);
                imports.entry(owner).or_insert_with(|| vec![Vec::new(); reach])[nearer].push(point);
            }
        }

        let mut reached_from = vec![u32::MAX; points.rows.len()];
        let neighbour = |(owner, imports): (usize, Vec<Vec<u32>>)| {
            let mut reaches =
                |point: u32| std::mem::replace(&mut reached_from[point as usize], owner as u32) != owner as u32;
            let mut frontier: Vec<u32> = imports.iter().flatten().copied().filter(|&point| reaches(point)).collect();
            let mut exports = Vec::new();
            for steps_left in (0..reach).rev() {
                let next_to =
                    |&point: &u32| self.graph.row(points.rows[point as usize]).filter_map(|(row, _)| point_of(row));
                // From farther out, the steps that are left would not get to our own rows.
                frontier = frontier
                    .iter()
                    .flat_map(next_to)
                    .filter(|&point| point < within[steps_left] && reaches(point))
                    .collect();
                frontier.sort_unstable();
                exports.push(frontier.iter().copied().take_while(|&point| point < within[0]).collect());
            }
            Neighbour { block: BlockId(owner as u32), imports: imports.into_iter().map(Slab::from).collect(), exports }
        };
        imports.into_iter().map(neighbour).collect()
    }
}

impl GrownPoints {
    pub fn stored(&self) -> &[u32] {
        &self.rows[..self.within[self.within.len() - 2] as usize]
    }
}
