//! What the solved cells of an [excerpt](super::excerpt) gain from all but other cells: for one of them, or for all in lanes.

use std::ops::Range;

use freewheel_groundwater::{
    Packed,
    laws::{self, Boundary, Evapotranspiration, Extent, Loss, Side, Store, Support, either},
    scan::Directory,
};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use super::{
    System,
    excerpt::{Excerpt, Layer, NOBODY, refill},
};

/// So many rows or records are gathered into lanes at once.
pub(super) const BATCH: usize = 64;

#[derive(Default)]
pub(super) struct Outlets {
    /// For each row.
    b: Vec<f64>,
    leaks: Records<1>,
    boundaries: Records<3>,
    ramps: Records<3>,
    supports: Records<2>,
    fixed_faces: Records<7>,
    wells: Records<1>,
    stores: Records<3>,
    /// Links to cells beneath that are held, with the heads of those.
    beneath: Records<2>,
    is_upstream: bool,
    /// Each run of the tile's columns that are solved, with the excerpt's number for its first.
    runs: Vec<(Range<usize>, usize)>,
}

/// One record, with its fields in their order.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Term {
    Leak([f64; 1]),
    Boundary([f64; 3]),
    Ramp([f64; 3]),
    Support([f64; 2]),
    /// Rare, and it would double the size of every term.
    FixedFace(Box<[f64; 7]>),
    Well([f64; 1]),
    Store([f64; 3]),
}

/// Those of one of the tile's lists. A row's follow each other.
struct Records<const N: usize> {
    rows: Vec<u32>,
    /// In that list.
    places: Vec<u32>,
    fields: [Vec<f64>; N],
    /// For each row, where its records end. Empty if there are none at all.
    ends: Vec<u32>,
}

impl<const N: usize> Default for Records<N> {
    fn default() -> Self {
        Self { rows: Vec::new(), places: Vec::new(), fields: [const { Vec::new() }; N], ends: Vec::new() }
    }
}

impl<const N: usize> Records<N> {
    /// Adds those that a list has for the solved cells of a layer, but for their fields.
    fn find(&mut self, listed: &[u32], directory: &Directory, runs: &[(Range<usize>, usize)], of: (&Layer, usize)) {
        let (layer, start) = of;
        let cells = start + runs[0].0.start..start + runs[runs.len() - 1].0.end;
        if listed.first().zip(listed.last()).is_none_or(|(&a, &z)| a as usize >= cells.end || cells.start > z as usize)
        {
            return;
        }
        runs.iter().for_each(|(run, _)| directory.prefetch(listed, start + run.start));
        let mut at = 0;
        for (run, number) in runs {
            let (first, row_of) = (start + run.start, &layer.row_of[*number..][..run.len()]);
            at = directory.first(listed, at, first);
            while let Some(&row) = listed.get(at).and_then(|&cell| row_of.get(cell as usize - first)) {
                if row != NOBODY {
                    self.rows.push(row);
                    self.places.push(at as u32);
                }
                at += 1;
            }
        }
    }

    fn fill(&mut self, rows: usize, fields: [&Packed; N]) {
        self.fields.iter_mut().zip(fields).for_each(|(to, from)| from.gather(&self.places, to));
        self.set_ends(rows);
    }

    fn set_ends(&mut self, rows: usize) {
        refill(&mut self.ends, std::iter::repeat_n(0, if self.rows.is_empty() { 0 } else { rows }));
        (1..).zip(&self.rows).for_each(|(end, &row)| self.ends[row as usize] = end);
    }

    fn of(&self, row: usize) -> impl Iterator<Item = [f64; N]> {
        let end = self.ends.get(row).map_or(0, |&end| end as usize);
        let count = self.rows[..end].iter().rev().take_while(|&&it| it as usize == row).count();
        (end - count..end).map(|at| across(&self.fields, at))
    }

    /// Of so many `rows`.
    fn push(&mut self, row: u32, rows: usize, fields: [f64; N]) {
        self.rows.push(row);
        self.fields.iter_mut().zip(fields).for_each(|(to, field)| to.push(field));
        self.ends.resize(rows, 0);
        self.ends[row as usize] = self.rows.len() as u32;
    }

    fn clear(&mut self) {
        [&mut self.rows, &mut self.places, &mut self.ends].into_iter().for_each(Vec::clear);
        self.fields.iter_mut().for_each(Vec::clear);
    }
}

/// What is shown each sort of record with its law, which takes a cell's head and extent, and a record's fields.
trait Sum {
    fn add<const N: usize>(&mut self, records: &Records<N>, law: impl Fn(f64, Extent, [f64; N]) -> Loss);
}

impl Outlets {
    /// For the `chosen` columns, and so many rows.
    pub fn begin(&mut self, chosen: &[u32], rows: usize, is_upstream: bool) {
        let mut end = 1;
        let run = |run: &[u32]| {
            end += run.len();
            (run[0] as usize..run[0] as usize + run.len(), end - run.len())
        };
        refill(&mut self.runs, chosen.chunk_by(|a, b| a + 1 == *b).map(run));
        refill(&mut self.b, std::iter::repeat_n(0.0, rows));
        [&mut self.leaks, &mut self.wells].into_iter().for_each(Records::clear);
        [&mut self.boundaries, &mut self.ramps, &mut self.stores].into_iter().for_each(Records::clear);
        [&mut self.supports, &mut self.beneath].into_iter().for_each(Records::clear);
        self.fixed_faces.clear();
        self.is_upstream = is_upstream;
    }

    /// Those of a layer that has solved cells.
    pub fn copy(&mut self, System { tile, withdrawals, window, b, .. }: &System, layer: &mut Layer) {
        let (inflows, start) = (&b[layer.number], tile.layer(layer.number).start);
        if !inflows.by_column.is_empty() {
            layer.copy(layer.free, &inflows.by_column, &mut self.b);
        }
        let free = || layer.rows.iter().zip(&layer.of_tile).take(layer.free).map(|(&row, &it)| (row, it as usize));
        if inflows.has_list() {
            free().for_each(|(row, column)| self.b[row as usize] = inflows.get(column));
        }
        let ([of_leaks, of_boundaries, of_ramps, of_supports], of_few) = (&window.directories, &Directory::default());
        let (runs, of) = (&self.runs[..], (&*layer, start));
        self.leaks.find(&tile.leaks.cell, of_leaks, runs, of);
        self.boundaries.find(&tile.boundaries.cell, of_boundaries, runs, of);
        self.ramps.find(&tile.evapotranspiration.cell, of_ramps, runs, of);
        self.supports.find(&tile.supports.cell, of_supports, runs, of);
        self.fixed_faces.find(&tile.fixed_faces.cell, of_few, runs, of);
        self.wells.find(&withdrawals.cell, of_few, runs, of);
        if let Some(stores) = &tile.storage {
            let ([elastic, pores, past], table) = (&mut self.stores.fields, tile.table(layer.number));
            self.stores.rows.extend(free().map(|it| it.0));
            elastic.extend(free().map(|it| stores.elastic[start + it.1]));
            pores.extend(free().map(|it| table.map_or(0.0, |table| table.pores[it.1])));
            past.extend(free().map(|it| stores.datum[start + it.1]));
        }
    }

    /// Once every layer has been copied.
    pub fn finish(&mut self, System { tile, withdrawals, .. }: &System) {
        let (rows, boundaries, ramps) = (self.b.len(), &tile.boundaries, &tile.evapotranspiration);
        self.leaks.fill(rows, [&tile.leaks.conductance]);
        self.boundaries.fill(rows, [&boundaries.conductance, &boundaries.stage, &boundaries.floor]);
        self.ramps.fill(rows, [&ramps.rate, &ramps.surface, &ramps.depth]);
        self.supports.fill(rows, [&tile.supports.conductance, &tile.supports.level]);
        let it = &tile.fixed_faces;
        self.fixed_faces
            .fill(rows, [&it.head, &it.bottom, &it.thickness, &it.conductance, &it.near, &it.far, &it.wall]);
        self.wells.fill(rows, [&withdrawals.rate]);
        self.stores.set_ends(rows);
    }

    /// Links a row to a cell beneath it that is held at a head. Such links are not among its [terms](Self::terms).
    pub fn hold_beneath(&mut self, row: u32, conductance: f64, head: f64) {
        self.beneath.push(row, self.b.len(), [conductance, head]);
    }

    /// A row's `b` and its records.
    pub fn terms(&self, row: usize) -> (f64, Box<[Term]>) {
        let terms = (self.leaks.of(row).map(Term::Leak))
            .chain(self.boundaries.of(row).map(Term::Boundary))
            .chain(self.ramps.of(row).map(Term::Ramp))
            .chain(self.supports.of(row).map(Term::Support))
            .chain(self.fixed_faces.of(row).map(|it| Term::FixedFace(it.into())))
            .chain(self.wells.of(row).map(Term::Well))
            .chain(self.stores.of(row).map(Term::Store));
        (self.b[row], terms.collect())
    }

    /// From the [terms](Self::terms) of the `solved` among so many `rows`.
    pub fn of_terms<'a>(solved: impl Iterator<Item = (f64, &'a [Term])>, rows: usize, is_upstream: bool) -> Self {
        let mut all = Self { b: vec![0.0; rows], is_upstream, ..Self::default() };
        for (row, (b, terms)) in (1..).zip(solved) {
            all.b[row as usize] = b;
            for term in terms {
                match *term {
                    Term::Leak(fields) => all.leaks.push(row, rows, fields),
                    Term::Boundary(fields) => all.boundaries.push(row, rows, fields),
                    Term::Ramp(fields) => all.ramps.push(row, rows, fields),
                    Term::Support(fields) => all.supports.push(row, rows, fields),
                    Term::FixedFace(ref fields) => all.fixed_faces.push(row, rows, **fields),
                    Term::Well(fields) => all.wells.push(row, rows, fields),
                    Term::Store(fields) => all.stores.push(row, rows, fields),
                }
            }
        }
        all
    }

    /// The row and the rate of each.
    pub fn wells(&self) -> Vec<(usize, f64)> {
        self.wells.rows.iter().zip(&self.wells.fields[0]).map(|(&row, &rate)| (row as usize, rate)).collect()
    }

    #[inline(always)]
    fn show_to(&self, sum: &mut impl Sum) {
        sum.add(&self.leaks, |head, _, [conductance]| laws::linear(conductance, [head, 0.0]).into());
        sum.add(&self.beneath, |head, _, [conductance, held]| laws::linear(conductance, [head, held]).into());
        sum.add(&self.boundaries, |head, _, [conductance, stage, floor]| {
            Boundary { conductance, stage, floor }.loss(head, 0.0)
        });
        sum.add(&self.ramps, |head, _, [rate, surface, depth]| Evapotranspiration { rate, surface, depth }.loss(head));
        sum.add(&self.supports, |head, extent, [conductance, level]| Support { conductance, level }.loss(extent, head));
        sum.add(&self.wells, |head, extent, [rate]| laws::well(rate, extent, head));
        sum.add(&self.stores, |head, extent, [elastic, pores, past]| {
            let (held, is_convertible) = (Store { extent, elastic, pores }.loss(head), extent.bottom.is_finite());
            let rate = either(is_convertible, held.rate - past, elastic * (head - past));
            Loss { rate, slope: 0.0, derivative: either(is_convertible, held.derivative, elastic) }
        });
        sum.add(&self.fixed_faces, |head, extent, fields| self.to_fixed_head(Side::new(extent, head), fields));
    }

    #[inline(never)]
    fn to_fixed_head(&self, own: Side, [head, bottom, thickness, conductance, near, far, wall]: [f64; 7]) -> Loss {
        let sides = [own, Side::new(Extent { bottom, thickness }, head)];
        (if self.is_upstream { laws::upstream(conductance, sides) } else { laws::standard([near, far], wall, sides) })
            .into()
    }
}

impl Excerpt {
    /// What a cell gains, and by how much that falls as its head rises.
    #[inline(always)]
    pub fn gain(&self, row: usize, head: f64) -> (f64, f64) {
        let mut cell = OfOne { row, head, extent: self.extent(row), loss: Loss::default() };
        self.outlets.show_to(&mut cell);
        (self.outlets.b[row] - cell.loss.rate, cell.loss.derivative)
    }

    /// Both for every row.
    pub fn set_gains(&self, heads: &[f64], gains: &mut [f64], grounds: &mut [f64]) {
        gains.copy_from_slice(&self.outlets.b);
        grounds.fill(0.0);
        self.outlets.show_to(&mut OfAll { given: [heads, &self.bottoms, &self.thicknesses], gains, grounds });
    }
}

struct OfOne {
    row: usize,
    head: f64,
    extent: Extent,
    loss: Loss,
}

impl Sum for OfOne {
    #[inline(always)]
    fn add<const N: usize>(&mut self, records: &Records<N>, law: impl Fn(f64, Extent, [f64; N]) -> Loss) {
        let mut end = records.ends.get(self.row).map_or(0, |&end| end as usize);
        while end > 0 && records.rows[end - 1] as usize == self.row {
            end -= 1;
            self.loss += law(self.head, self.extent, across(&records.fields, end));
        }
    }
}

struct OfAll<'a> {
    /// The heads, the bottoms and the thicknesses.
    given: [&'a [f64]; 3],
    gains: &'a mut [f64],
    grounds: &'a mut [f64],
}

impl Sum for OfAll<'_> {
    #[inline(always)]
    fn add<const N: usize>(&mut self, records: &Records<N>, law: impl Fn(f64, Extent, [f64; N]) -> Loss) {
        if !records.rows.is_empty() {
            in_lanes(self, records, law);
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn in_lanes<const N: usize, Law: Fn(f64, Extent, [f64; N]) -> Loss>(
    all: &mut OfAll<'_>,
    records: &Records<N>,
    law: Law,
) {
    let count = all.gains.len();
    let (given, gains, grounds) = (all.given.map(|it| &it[..count]), &mut *all.gains, &mut all.grounds[..count]);
    let (mut cells, mut rates, mut derivatives) = ([[0.0; BATCH]; 3], [0.0; BATCH], [0.0; BATCH]);
    for (first, rows) in (0..).step_by(BATCH).zip(records.rows.chunks(BATCH)) {
        let (n, mut fields) = (rows.len().min(BATCH), [&[][..]; N]);
        (0..N).for_each(|which| fields[which] = &records.fields[which][first..][..n]);
        for (k, &row) in (0..n).zip(rows) {
            (0..3).for_each(|which| cells[which][k] = given[which][row as usize]);
        }
        for k in 0..n {
            let loss = law(cells[0][k], Extent { bottom: cells[1][k], thickness: cells[2][k] }, across(&fields, k));
            (rates[k], derivatives[k]) = (loss.rate, loss.derivative);
        }
        for (k, row) in (0..n).zip(rows.iter().map(|&row| row as usize)) {
            (gains[row], grounds[row]) = (gains[row] - rates[k], grounds[row] + derivatives[k]);
        }
    }
}

#[inline(always)]
fn across<const N: usize>(arrays: &[impl AsRef<[f64]>; N], at: usize) -> [f64; N] {
    let mut numbers = [0.0; N];
    for which in 0..N {
        numbers[which] = arrays[which].as_ref()[at];
    }
    numbers
}
