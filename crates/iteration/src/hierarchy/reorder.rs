//! A copy of a patch with its points in breadth-first order (Cuthill and McKee, 1969), for those that come shuffled.
//!
//! Set-up visits each row's neighbours, and theirs, many times over. If they lie anywhere in memory, waiting for them is
//! most of its time.

use freewheel_model::{Entries, Neighbour, Patch, Slab};
use freewheel_numerics::{Csr, prefetch};

use crate::patches::rows_of;

/// A patch this small stays in the cache in any order.
const FEW_ROWS: usize = 8192;
/// In a good order, consecutive rows mostly begin at columns this close.
const NEAR: u32 = 64;
const LOOKAHEAD: usize = 8;
const UNNUMBERED: u32 = u32::MAX;

pub(super) fn is_shuffled(patch: &Patch) -> bool {
    let first_column = |i: usize| patch.row(i).0[0];
    let samples = || (1..patch.own_rows()).step_by(61);
    let far = samples().filter(|&i| first_column(i).abs_diff(first_column(i - 1)) > NEAR).count();
    patch.own_rows() > FEW_ROWS && 2 * far > samples().count()
}

/// Points keep their distances from the block. Also returns where each point of the copy was before.
pub(super) fn reordered(patch: &Patch) -> (Patch, Vec<u32>) {
    let (a, points) = (rows_of(patch), patch.ids.len());
    let firsts = [&[0], &patch.within[..patch.within.len() - 1]].concat();
    let mut order =
        Order { within: &patch.within, ends: firsts, numbers: vec![UNNUMBERED; points], origins: vec![0; points] };
    let mut rows = Csr::with_capacity(points, a.height(), a.nonzeros());
    // A point that nothing has led to starts a search of its own.
    let mut unseen = 0..points;
    for i in 0..points {
        if order.ends[order.distance(i)] as usize == i {
            let start = unseen.find(|&point| order.numbers[point] == UNNUMBERED);
            order.number(start.expect("a free number leaves a point at that distance without one"));
        }
        // A row is three loads away: its place, its entries, and their points' numbers. Each is asked for in good time.
        let upcoming = |ahead| order.origins.get(i + ahead).map(|&point| point as usize).filter(|&it| it < a.height());
        upcoming(3 * LOOKAHEAD).inspect(|&point| prefetch(&a.starts[point]));
        upcoming(2 * LOOKAHEAD).inspect(|&point| a.prefetch(point));
        for &j in upcoming(LOOKAHEAD).map_or(&[][..], |point| a.row(point).0) {
            prefetch(&order.numbers[j as usize]);
        }
        if i < a.height() {
            let (columns, values) = a.row(order.origins[i] as usize);
            rows.columns.extend(columns.iter().map(|&j| order.number(j as usize)));
            rows.values.extend_from_slice(values);
            rows.end_row();
        }
    }

    let Order { numbers, origins, .. } = order;
    let renumber = |shells: &[Slab<u32>]| -> Vec<Slab<u32>> {
        shells.iter().map(|shell| shell.iter().map(|&point| numbers[point as usize]).collect()).collect()
    };
    let neighbour = |old: &Neighbour| Neighbour {
        block: old.block,
        imports: renumber(&old.imports),
        exports: renumber(&old.exports),
    };
    let copy = Patch {
        block: patch.block,
        within: patch.within.clone(),
        ids: origins.iter().map(|&point| patch.ids[point as usize]).collect(),
        entries: Entries::sparse(rows.starts, rows.columns, rows.values),
        neighbours: patch.neighbours.iter().map(neighbour).collect(),
        cells: None,
        remedy: None,
        terms: None,
    };
    (copy, origins)
}

struct Order<'a> {
    within: &'a [u32],
    /// For each distance, the next number to give.
    ends: Vec<u32>,
    numbers: Vec<u32>,
    origins: Vec<u32>,
}

impl Order<'_> {
    fn distance(&self, point: usize) -> usize {
        self.within.iter().take_while(|&&end| end as usize <= point).count()
    }

    /// A point's new number, which it gets when it is first met.
    #[inline]
    fn number(&mut self, point: usize) -> u32 {
        if self.numbers[point] == UNNUMBERED {
            let distance = self.distance(point);
            self.numbers[point] = self.ends[distance];
            self.origins[self.ends[distance] as usize] = point as u32;
            self.ends[distance] += 1;
        }
        self.numbers[point]
    }
}
