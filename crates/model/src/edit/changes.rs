//! Finding the edits that reach an unknown, without trying each of a hundred thousand wells.

use std::collections::BTreeMap;

use super::{Bounds, Change};

/// Unknowns are looked up in buckets of so many.
const BUCKET: u64 = 64;
/// An edit that reaches more buckets is tried on every unknown instead.
const MOST_BUCKETS: usize = 256;

/// Some edits, in their order.
pub struct Changes<'a> {
    edits: Vec<&'a (Bounds, Change)>,
    /// Positions among those, in order.
    by_bucket: BTreeMap<u64, Vec<usize>>,
    wide: Vec<usize>,
}

impl<'a> Changes<'a> {
    pub(super) fn new(edits: Vec<&'a (Bounds, Change)>) -> Self {
        let (mut by_bucket, mut wide) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (position, (bounds, _)) in edits.iter().enumerate() {
            let mut buckets = Vec::from_iter(buckets(bounds).take(MOST_BUCKETS + 1));
            if buckets.len() > MOST_BUCKETS {
                wide.push(position);
                continue;
            }
            buckets.dedup();
            buckets.into_iter().for_each(|bucket| by_bucket.entry(bucket).or_default().push(position));
        }
        Self { edits, by_bucket, wide }
    }

    pub fn is_empty(&self) -> bool {
        self.edits.is_empty()
    }

    /// Those that reach this unknown, in order.
    pub fn at(&self, unknown: u64) -> impl Iterator<Item = Change> {
        self.reaching(unknown).map(|&(_, change)| change)
    }

    pub(super) fn reaching(&self, unknown: u64) -> impl Iterator<Item = &'a (Bounds, Change)> {
        let narrow = self.by_bucket.get(&(unknown / BUCKET)).map_or(&[][..], Vec::as_slice);
        let (mut narrow, mut wide) = (narrow.iter().peekable(), self.wide.iter().peekable());
        let merged = std::iter::from_fn(move || {
            let first_wide = wide.peek().copied();
            narrow.next_if(|&next| first_wide.is_none_or(|wide| next < wide)).or_else(|| wide.next())
        });
        merged.map(|&position| self.edits[position]).filter(move |(bounds, _)| bounds.contains(unknown))
    }
}

/// Those that may hold its unknowns, in order, and perhaps repeated.
fn buckets(Bounds { unknowns, cells }: &Bounds) -> Box<dyn Iterator<Item = u64> + '_> {
    let within = move |start: u64, end: u64| {
        let (start, end) = (start.max(unknowns.start), end.min(unknowns.end));
        if start < end { start / BUCKET..end.div_ceil(BUCKET) } else { 0..0 }
    };
    let Some((grid, tile, _)) = cells.as_ref().filter(|_| unknowns.end > unknowns.start + BUCKET) else {
        return Box::new(within(unknowns.start, unknowns.end));
    };
    let width = tile.columns.len() as u64 * u64::from(grid.layers);
    let starts = tile.rows.clone().map(|row| grid.top(row, tile.columns.start));
    Box::new(starts.flat_map(move |start| within(start, start + width)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Grid, Tile};

    #[test]
    fn it_finds_the_edits_that_trying_each_would_and_in_their_order() {
        let grid = Grid { rows: 300, columns: 23, layers: 3 };
        let edit = |k: u32| {
            let (row, column, height) = (k * 37 % 11, k * 5 % 19, [1, 1, 7, 289][k as usize % 4]);
            let tile = Tile { rows: row..row + height, columns: column..column + 1 + k % 5 };
            let span = grid.span(&tile);
            let unknowns = span.start + u64::from(k % 3)..span.end;
            (
                Bounds { unknowns, cells: (!k.is_multiple_of(7)).then_some((grid, tile, k % 2..3)) },
                Change::Add(k.into()),
            )
        };
        let edits = Vec::from_iter((0..200).map(edit));
        let changes = Changes::new(edits.iter().collect());
        assert!((1..100).contains(&changes.wide.len()));
        for unknown in 0..300 * 23 * 3 {
            let tried = edits.iter().filter(|(bounds, _)| bounds.contains(unknown)).map(|&(_, change)| change);
            assert!(changes.at(unknown).eq(tried), "at {unknown}");
        }
    }
}
