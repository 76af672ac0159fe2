//! Patches of any matrix, found by breadth-first search from a block's own rows.

use std::{collections::BTreeMap, convert::identity, mem::replace};

use rustc_hash::{FxHashMap, FxHashSet};

use crate::{BlockId, Entries, Neighbour, Patch, Result, Slab, error::ensure, matrix::Matrix, partition::Groups};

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
            let mut shell = Vec::new();
            for row in self.graph.fetching(&rows[newest.clone()], identity) {
                let outside = self
                    .graph
                    .row(row)
                    .map(|(next, _)| next)
                    .filter(|&next| self.blocks.index_in(block.index(), next).is_none());
                shell.extend(outside.filter(|&next| seen.insert(next)));
            }
            shell.sort_unstable();
            newest = rows.len()..rows.len() + shell.len();
            rows.extend(shell);
            within.push(rows.len() as u32);
        }
        GrownPoints { block, rows, within }
    }

    pub fn points(self, block: BlockId, overlap: u32) -> GrownPoints {
        self.grow(block, |distance, _| distance <= overlap as usize)
    }

    /// Cuts the patch from a matrix whose entries are all edges of the graph.
    pub fn patch(self, matrix: &Matrix, points: &GrownPoints) -> Result<Patch> {
        let patch = self.rows_of(matrix, points)?;
        let neighbours = match matrix.is(self.graph) {
            true => self.neighbours(&patch),
            false => self.neighbours(&self.rows_of(self.graph, points)?),
        };
        Ok(Patch { neighbours, ..patch })
    }

    /// A patch that lacks only its neighbours.
    fn rows_of(self, matrix: &Matrix, points: &GrownPoints) -> Result<Patch> {
        let (block, stored, own) = (points.block, points.stored(), points.within[0]);
        let entries: usize = stored.iter().map(|&row| matrix.entries(row as usize).len()).sum();
        ensure!(entries <= u32::MAX as usize, "block {block} would hold {entries} entries; use more blocks");

        let others: FxHashMap<u32, u32> = points.rows[own as usize..].iter().copied().zip(own..).collect();
        let mut starts = Vec::with_capacity(stored.len() + 1);
        let (mut columns, mut values) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        starts.push(0);
        for row in matrix.fetching(stored, identity) {
            for (column, value) in matrix.row(row) {
                columns.push(column);
                values.push(value);
            }
            starts.push(columns.len() as u32);
        }
        for column in &mut columns {
            *column = self.blocks.index_in(block.index(), *column).unwrap_or_else(|| others[column]);
        }
        Ok(Patch {
            block,
            within: points.within.clone(),
            ids: points.rows.iter().map(|&row| u64::from(row)).collect(),
            entries: Entries::sparse(starts, columns, values),
            neighbours: Vec::new(),
            cells: None,
            remedy: None,
            terms: None,
        })
    }

    /// A neighbour's distance to our rows is found by a search outwards from its border. Our own patch of the graph is
    /// enough for that: a path short enough to matter never leaves it.
    fn neighbours(self, graph: &Patch) -> Vec<Neighbour> {
        let (within, overlap, own) = (&graph.within, graph.overlap(), graph.own_rows());
        let mut owners = vec![graph.block.index(); own];
        owners.extend(graph.ids[own..].iter().map(|&row| self.blocks.group_of(row as u32)));

        let mut imports = BTreeMap::<usize, Vec<Vec<u32>>>::new();
        for distance in 1..=overlap + 1 {
            for point in graph.shell(distance) {
                imports.entry(owners[point as usize]).or_insert_with(|| vec![Vec::new(); overlap + 1])[distance - 1]
                    .push(point);
            }
        }
        let mut next_to = FxHashMap::<usize, Vec<u32>>::default();
        for point in 0..graph.stored_rows() {
            for &other in graph.row(point).0.iter().filter(|&&other| other as usize >= own) {
                if owners[other as usize] != owners[point] {
                    next_to.entry(owners[other as usize]).or_default().push(point as u32);
                }
            }
        }

        let mut reached_by = vec![usize::MAX; graph.stored_rows()];
        let neighbour = |(owner, imports): (usize, Vec<Vec<u32>>)| {
            let mut frontier = next_to.remove(&owner).unwrap_or_default();
            let mut exports = Vec::new();
            for steps_left in (0..=overlap).rev() {
                frontier.retain(|&point| {
                    // From farther out, the steps that are left would not get to our own rows.
                    point < within[steps_left]
                        && owners[point as usize] != owner
                        && replace(&mut reached_by[point as usize], owner) != owner
                });
                frontier.sort_unstable();
                exports.push(frontier.iter().copied().take_while(|&point| point < within[0]).collect());
                if steps_left > 0 {
                    frontier = frontier.iter().flat_map(|&point| graph.row(point as usize).0).copied().collect();
                }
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
