//! The numbers that make some rows of a system, or of a patch, nonlinear.

use std::{fmt, sync::Arc};

use super::{
    Folding, Kind, Row,
    folded::{Folded, FoldedRows},
};
use crate::{
    Result, Slab,
    error::ensure,
    error::invalid,
    patch::{TileCursor, TileRows},
};

#[derive(Clone)]
pub struct Terms {
    pub kind: &'static dyn Kind,
    pub(crate) numbers: Numbers,
}

#[derive(Clone)]
pub(crate) enum Numbers {
    Listed(Listed),
    /// For a tile of a grid, in about a third of the bytes.
    Folded(Arc<Folded>),
    /// Those of a layered aquifer, which are made as they are read.
    Tile(Arc<TileRows>),
}

/// Every row's numbers in full.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    /// Row `i` has the numbers from `starts[i]` up to `starts[i + 1]`.
    pub starts: Slab<u64>,
    pub numbers: Slab<f64>,
}

/// Reads rows' numbers without ever expanding them all.
pub(crate) enum TermsCursor<'a> {
    Listed { starts: &'a [u64], numbers: &'a [f64] },
    Folded { rows: FoldedRows<'a>, room: Vec<f64> },
    Tile(Box<TileCursor<'a>>),
}

impl Listed {
    pub(super) fn tabulate(rows: usize, mut write: impl FnMut(usize, &mut Vec<f64>)) -> Self {
        let (mut starts, mut numbers) = (Vec::with_capacity(rows + 1), Vec::new());
        starts.push(0);
        for row in 0..rows {
            write(row, &mut numbers);
            starts.push(numbers.len() as u64);
        }
        Self { starts: starts.into(), numbers: numbers.into() }
    }
}

impl Terms {
    /// Row `i` has the numbers from `starts[i]` up to `starts[i + 1]`. A tile's terms are better made by [`Folding`].
    pub fn new(kind: &'static dyn Kind, starts: impl Into<Slab<u64>>, numbers: impl Into<Slab<f64>>) -> Self {
        Self { kind, numbers: Numbers::Listed(Listed { starts: starts.into(), numbers: numbers.into() }) }
    }

    /// Has `write` append each row's numbers in turn.
    pub fn tabulate(kind: &'static dyn Kind, rows: usize, write: impl FnMut(usize, &mut Vec<f64>)) -> Self {
        Self { kind, numbers: Numbers::Listed(Listed::tabulate(rows, write)) }
    }

    /// All the numbers in full. Folded ones are expanded once, which quadruples the memory that they take.
    #[inline]
    pub fn listed(&self) -> &Listed {
        match &self.numbers {
            Numbers::Listed(listed) => listed,
            Numbers::Tile(tile) => tile.listed.get_or_init(|| {
                let mut cursor = self.cursor();
                Listed::tabulate(tile.points.rows as usize, |row, numbers| numbers.extend_from_slice(cursor.of(row)))
            }),
            Numbers::Folded(folded) => folded.expansion.get_or_init(|| folded.expand()),
        }
    }

    /// Whether the numbers are held in full, as they are from the first time that they are [asked for](Self::listed).
    pub fn is_expanded(&self) -> bool {
        match &self.numbers {
            Numbers::Listed(_) => true,
            Numbers::Tile(tile) => tile.listed.get().is_some(),
            Numbers::Folded(folded) => folded.expansion.get().is_some(),
        }
    }

    /// One row of the [`listed`](Self::listed) numbers.
    #[inline]
    pub fn of(&self, row: usize) -> &[f64] {
        let Listed { starts, numbers } = self.listed();
        &numbers[starts[row] as usize..starts[row + 1] as usize]
    }

    /// Whether a row has any. It expands nothing.
    #[inline]
    pub fn are_in(&self, row: usize) -> bool {
        match &self.numbers {
            Numbers::Listed(Listed { starts, .. }) => starts[row] < starts[row + 1],
            Numbers::Tile(tile) => tile.has_terms(row),
            Numbers::Folded(folded) => folded.starts[row] < folded.starts[row + 1],
        }
    }

    /// The same numbers, folded if they are not yet.
    pub fn folded(&self) -> Self {
        let rows = match &self.numbers {
            Numbers::Listed(listed) => listed.starts.len() - 1,
            Numbers::Tile(tile) => tile.points.rows as usize,
            Numbers::Folded(_) => return self.clone(),
        };
        let (mut folding, mut cursor) = (Folding::new(self.kind, rows), self.cursor());
        (0..rows).for_each(|row| {
            folding.push(|numbers| numbers.extend_from_slice(if self.are_in(row) { cursor.of(row) } else { &[] }))
        });
        folding.finish()
    }

    pub(crate) fn cursor(&self) -> TermsCursor<'_> {
        match &self.numbers {
            Numbers::Listed(Listed { starts, numbers }) => TermsCursor::Listed { starts, numbers },
            Numbers::Tile(tile) => TermsCursor::Tile(tile.cursor().into()),
            Numbers::Folded(folded) => TermsCursor::Folded { rows: folded.rows(), room: Vec::new() },
        }
    }

    /// The terms of some of the rows.
    pub(crate) fn gather(&self, rows: &[u64]) -> Self {
        Self::tabulate(self.kind, rows.len(), |at, numbers| numbers.extend_from_slice(self.of(rows[at] as usize)))
    }

    pub(crate) fn check_counts(&self, rows: usize) -> Result<()> {
        match &self.numbers {
            Numbers::Listed(Listed { starts, numbers }) => {
                let count = numbers.len() as u64;
                ensure!(
                    starts.len() == rows + 1 && starts[0] == 0 && starts.is_sorted() && starts[rows] == count,
                    "the terms' starts must be {} numbers that rise from 0 to {count}",
                    rows + 1
                );
            }
            Numbers::Tile(_) => {}
            // The rest was checked as they were opened.
            Numbers::Folded(folded) => ensure!(folded.starts.len() == rows + 1, "its folded terms are miscounted"),
        }
        Ok(())
    }

    pub(crate) fn check_row(&self, id: u64, row: Row) -> Result<()> {
        let has_nan = row.terms.iter().fold(false, |any, number| any | number.is_nan());
        ensure!(!has_nan, "row {id} (counting from 0) has a term that is NaN");
        self.kind.check(row).map_err(|flaw| invalid!("row {id} (counting from 0): {flaw}"))
    }
}

impl TermsCursor<'_> {
    #[inline(always)]
    pub fn of(&mut self, row: usize) -> &[f64] {
        match self {
            Self::Listed { starts, numbers } => &numbers[starts[row] as usize..starts[row + 1] as usize],
            Self::Tile(cursor) => cursor.row_with_terms(row as u32).2,
            Self::Folded { rows, room } => rows.find(row).map_or(&[], |row| rows.unfold(row, room)),
        }
    }
}

impl PartialEq for Terms {
    fn eq(&self, other: &Self) -> bool {
        (self.kind.name(), self.listed()) == (other.kind.name(), other.listed())
    }
}

impl fmt::Debug for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.numbers {
            Numbers::Listed(listed) => write!(f, "{} {:?}", self.kind.name(), listed.numbers),
            Numbers::Tile(_) => write!(f, "{} of a tile", self.kind.name()),
            Numbers::Folded(folded) => write!(f, "{} folded {:?}", self.kind.name(), folded.values),
        }
    }
}
