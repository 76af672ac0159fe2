//! Islands: connected parts of the matrix whose rows, or whose columns, all sum to zero.
//!
//! This is how a job that is failing looks for them. Blocks exchange one message, and then each has only a few numbers to
//! report, however long its border is.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::parts::Forest;
use crate::{BlockId, Neighbour, Patch};

/// A sum that is this part of its diagonal entry is nothing but rounding.
const ROUNDING: f64 = 8.0 * f64::EPSILON;
/// A block reports at most this many pieces, and this many links.
const MOST_REPORTED: usize = 256;

/// An island, or one block's piece of what may be one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Island {
    pub rows: u64,
    pub first_row: u64,
    /// Then a constant may be added to its unknowns.
    pub rows_sum_to_zero: bool,
    /// Then no `x` changes the sum of its residuals, which is that of its sources.
    pub columns_sum_to_zero: bool,
    pub source: f64,
    pub source_size: f64,
}

type PieceId = (BlockId, u32);

/// What some blocks have found. A piece that is not listed is part of no island.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Islands {
    pieces: BTreeMap<PieceId, Island>,
    links: BTreeSet<(PieceId, PieceId)>,
    has_lost_links: bool,
}

/// One block's connected pieces, and what its rows put in each column.
#[derive(Clone, Debug)]
pub struct Pieces {
    patch: Arc<Patch>,
    /// For its own points and those next to them: the first own point of the piece.
    labels: Arc<[u32]>,
    column_sums: Arc<[f64]>,
    diagonals: Arc<[f64]>,
    pieces: BTreeMap<u32, Island>,
}

impl Pieces {
    pub fn new(patch: Arc<Patch>, rhs: &[f64]) -> Self {
        let points = patch.within[1] as usize;
        let (mut forest, mut column_sums) = (Forest::new(points), vec![0.0; points]);
        let (mut sums_to_zero, mut diagonals) = (Vec::new(), Vec::new());
        let mut rows = patch.cursor();
        for row in 0..patch.own_rows() {
            let (columns, entries) = rows.row(row);
            let (mut root, mut diagonal) = (forest.root(row), 0.0);
            for (&column, &entry) in columns.iter().zip(entries).filter(|&(_, &entry)| entry != 0.0) {
                root = forest.join_root(root, column as usize);
                column_sums[column as usize] += entry;
                diagonal = if column as usize == row { entry } else { diagonal };
            }
            sums_to_zero.push(is_zero(entries.iter().sum(), diagonal));
            diagonals.push(diagonal);
        }
        let (labels, mut pieces) =
            (Arc::<[u32]>::from_iter((0..points).map(|point| forest.root(point) as u32)), BTreeMap::new());
        let mut rows =
            patch.ids.iter().zip(rhs).zip(sums_to_zero).map(|((&first_row, &source), rows_sum_to_zero)| Island {
                rows: 1,
                first_row,
                rows_sum_to_zero,
                columns_sum_to_zero: true,
                source,
                source_size: source.abs(),
            });
        // Most blocks are one piece, so it is looked up once for each run of rows.
        for run in labels[..patch.own_rows()].chunk_by(u32::eq) {
            let first = rows.next().expect("a run has a row");
            let piece = pieces.entry(run[0]).and_modify(|piece: &mut Island| piece.merge(first)).or_insert(first);
            rows.by_ref().take(run.len() - 1).for_each(|row| piece.merge(row));
        }
        Self { patch, labels, column_sums: column_sums.into(), diagonals: diagonals.into(), pieces }
    }

    /// Two numbers for each of a neighbour's columns: the sum that this block puts there, and the piece that does.
    pub fn border(&self, to: BlockId) -> impl Iterator<Item = f64> {
        let points = self.neighbour(to).into_iter().flat_map(|neighbour| neighbour.imports[0].iter());
        points.flat_map(|&point| [self.column_sums[point as usize], self.labels[point as usize].into()])
    }

    pub fn islands<'a>(&self, borders: impl Iterator<Item = (BlockId, &'a [f64])>) -> Islands {
        let (patch, mut found, mut column_sums) = (&self.patch, Islands::default(), self.column_sums.to_vec());
        for (from, border) in borders {
            let points = self.neighbour(from).into_iter().flat_map(|neighbour| neighbour.exports[0].iter());
            for (&point, &[sum, label]) in points.zip(border.as_chunks().0) {
                column_sums[point as usize] += sum;
                found.has_lost_links |= found.links.len() == MOST_REPORTED;
                // Where the coupling runs only the other way, the neighbour's rows do not reach the column.
                if sum != 0.0 && !found.has_lost_links {
                    found.links.insert(((from, label as u32), (patch.block, self.labels[point as usize])));
                }
            }
        }
        let mut pieces = self.pieces.clone();
        for column in (0..patch.own_rows()).filter(|&column| !is_zero(column_sums[column], self.diagonals[column])) {
            pieces.entry(self.labels[column]).and_modify(|piece| piece.columns_sum_to_zero = false);
        }
        let closed = pieces.into_iter().filter(|(_, piece)| piece.is_closed()).take(MOST_REPORTED);
        Islands { pieces: closed.map(|(label, piece)| ((patch.block, label), piece)).collect(), ..found }
    }

    fn neighbour(&self, block: BlockId) -> Option<&Neighbour> {
        self.patch.neighbours.iter().find(|neighbour| neighbour.block == block)
    }
}

fn is_zero(sum: f64, diagonal: f64) -> bool {
    sum.abs() <= ROUNDING * diagonal.abs()
}

impl Island {
    fn is_closed(&self) -> bool {
        self.rows_sum_to_zero || self.columns_sum_to_zero
    }

    fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.first_row = self.first_row.min(other.first_row);
        self.rows_sum_to_zero &= other.rows_sum_to_zero;
        self.columns_sum_to_zero &= other.columns_sum_to_zero;
        self.source += other.source;
        self.source_size += other.source_size;
    }
}

impl Islands {
    pub fn merge(&mut self, other: &Self) {
        self.pieces.extend(&other.pieces);
        self.links.extend(&other.links);
        self.has_lost_links |= other.has_lost_links;
    }

    /// Once every block's findings are merged. It may miss some islands, but names nothing else.
    pub fn whole(&self) -> Vec<Island> {
        // All that is open counts as one piece, the first.
        let numbers: BTreeMap<_, _> = self.pieces.keys().zip(1..).collect();
        let (number, mut forest) = (|id| numbers.get(id).copied().unwrap_or(0), Forest::new(numbers.len() + 1));
        self.links.iter().for_each(|(one, other)| forest.join(number(one), number(other)));
        let mut islands = BTreeMap::new();
        for (id, &piece) in &self.pieces {
            islands
                .entry(forest.root(number(id)))
                .and_modify(|island: &mut Island| island.merge(piece))
                .or_insert(piece);
        }
        islands.remove(&0);
        islands.into_values().filter(|island| island.is_closed() && !self.has_lost_links).collect()
    }
}
