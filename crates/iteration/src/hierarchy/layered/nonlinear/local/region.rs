//! The rows of some of a frame's columns, linear ones too, arranged for solving them together.

use std::{array::from_fn, ops::Range};

use freewheel_model::{
    Stencil,
    kind::{self, FoldedRow, FoldedRows, Kind},
};
use freewheel_numerics::{grid::Place, headroom};

use super::{System, linear::OWN};
use crate::hierarchy::layered::{
    cells::face_of,
    nonlinear::sites::{MOST_ENTRIES, Sites},
};

const NONE: u32 = u32::MAX;
/// This part of its stored diagonal keeps a row's derivatives from being singular where every switch is off.
const LEAST_SLOPE: f64 = 1e-12;

#[derive(Default)]
pub(super) struct Region {
    /// For each of the frame's columns. Empty if the region is.
    is_chosen: Vec<bool>,
    pub parts: Vec<Part>,
}

/// Columns that touch, in the order of their cells' numbers.
#[derive(Default)]
pub(super) struct Part {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
    /// For each row, the one across each face of its stencil. Where the part has none, it is the row itself.
    pub neighbours: Vec<[u32; 7]>,
}

pub(super) struct Column {
    rows: Range<u32>,
    /// Where the part has none, it is the column itself.
    pub beside: [u32; 4],
}

pub(super) struct Row {
    /// For each entry, its unknown's slot and its place in a stencil.
    slots: [u32; MOST_ENTRIES],
    faces: [u8; MOST_ENTRIES],
    entries: [f64; MOST_ENTRIES],
    length: u8,
    own: u8,
    terms: Option<FoldedRow>,
    b: f64,
}

impl Region {
    pub fn new(System { sites, cells, rhs, places }: System, is_chosen: Vec<bool>) -> Self {
        let (map, patch) = (Map::new(places), &*cells.patch);
        let (ids, mut cursor, terms) = (patch.cells(), patch.cursor(), sites.folded_rows());
        let mut points = vec![NONE; places.len() * sites.width];
        cells.placed().for_each(|(point, slot)| points[slot] = point as u32);
        let slots_of = |column| sites.slots_of(column).filter(|&slot| points[slot] != NONE);
        // Numbers within a part.
        let (mut of_columns, mut of_slots) = (vec![None; places.len()], vec![None; points.len()]);
        let mut parts = Vec::new();
        for columns in map.connected(&is_chosen) {
            headroom::expect(columns.len() * sites.width * size_of::<Row>());
            columns.iter().zip(0..).for_each(|(&column, number)| of_columns[column] = Some(number));
            let slots = columns.iter().flat_map(|&column| slots_of(column));
            slots.zip(0..).for_each(|(slot, number)| of_slots[slot] = Some(number));
            let mut part = Part::default();
            for column in columns {
                let (first, number) = (part.rows.len() as u32, part.columns.len() as u32);
                for slot in slots_of(column) {
                    let point = points[slot] as usize;
                    let (others, entries) = cursor.row(point);
                    let step = |other: u32| ids[other as usize].wrapping_sub(ids[point]) as i64;
                    let face = |&other: &u32| face_of(step(other), cells.grid.layers.into());
                    let row = Row {
                        slots: from_fn(|k| others.get(k).and_then(|&it| cells.slot_of(it)).unwrap_or(slot as u32)),
                        faces: from_fn(|k| others.get(k).map_or(OWN, face) as u8),
                        entries: from_fn(|k| entries.get(k).copied().unwrap_or(0.0)),
                        length: others.len() as u8,
                        own: others.iter().position(|&other| step(other) == 0).expect("a row has a diagonal") as u8,
                        terms: terms.find(point),
                        b: rhs[point],
                    };
                    let mut neighbours = [part.rows.len() as u32; 7];
                    for (&slot, &face) in row.slots.iter().zip(&row.faces) {
                        neighbours[usize::from(face)] = of_slots[slot as usize].unwrap_or(neighbours[OWN]);
                    }
                    part.neighbours.push(neighbours);
                    part.rows.push(row);
                }
                let beside = map.beside(column).map(|other| other.and_then(|it| of_columns[it]).unwrap_or(number));
                part.columns.push(Column { rows: first..part.rows.len() as u32, beside });
            }
            parts.push(part);
        }
        Self { is_chosen, parts }
    }

    pub fn covers(&self, column: usize) -> bool {
        self.is_chosen.get(column) == Some(&true)
    }

    pub fn part_covered(&self) -> f64 {
        self.parts.iter().map(|part| part.columns.len()).sum::<usize>() as f64 / self.is_chosen.len().max(1) as f64
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.parts.iter().flat_map(|part| &part.rows)
    }
}

impl Column {
    pub fn rows(&self) -> Range<usize> {
        self.rows.start as usize..self.rows.end as usize
    }
}

impl Row {
    #[inline]
    pub fn slot(&self) -> usize {
        self.slots[usize::from(self.own)] as usize
    }

    pub fn least_slope(&self) -> f64 {
        LEAST_SLOPE * self.entries[usize::from(self.own)].abs()
    }

    /// See [`Shifting::shift_slot`](super::Shifting::shift_slot).
    pub fn couplings(&self, sign: f64) -> impl Iterator<Item = (usize, f64)> {
        self.slots.iter().zip(self.entries()).map(move |(&slot, entry)| (slot as usize, sign * entry))
    }

    #[inline]
    fn entries(&self) -> &[f64] {
        &self.entries[..self.length.into()]
    }
}

/// Evaluates rows at a frame's `x`, with the sign that makes their diagonals positive.
pub(super) struct Evaluator<'a> {
    kind: &'static dyn Kind,
    terms: FoldedRows<'a>,
    sign: f64,
    room: Vec<f64>,
}

impl<'a> Evaluator<'a> {
    pub fn new(sites: &'a Sites) -> Self {
        Self { kind: sites.terms.kind, terms: sites.folded_rows(), sign: sites.sign, room: Vec::new() }
    }

    #[inline]
    pub fn residual(&mut self, row: &Row, x: &[f64]) -> f64 {
        let (kind, near, length) = (self.kind, row.slots.map(|slot| x[slot as usize]), row.length.into());
        let value = match self.unfold(row) {
            Some(equation) => kind.linearise(equation, &near[..length], &mut [0.0; MOST_ENTRIES][..length]),
            // As a water balance, so that rounding makes no water.
            None => {
                let (here, leak) = (x[row.slot()], row.entries.iter().sum::<f64>());
                row.entries.iter().zip(near).fold(leak * here, |sum, (entry, there)| sum + entry * (there - here))
            }
        };
        self.sign * (row.b - value)
    }

    pub fn slopes(&mut self, row: &Row, x: &[f64]) -> Stencil {
        self.stencil(row, x, <dyn Kind>::slopes)
    }

    #[inline]
    pub fn derivatives(&mut self, row: &Row, x: &[f64]) -> Stencil {
        let mut derivatives = self.stencil(row, x, <dyn Kind>::derivatives);
        derivatives[OWN] += row.least_slope();
        derivatives
    }

    #[inline]
    fn stencil(&mut self, row: &Row, x: &[f64], find: fn(&'static dyn Kind, kind::Row, &[f64], &mut [f64])) -> Stencil {
        let (kind, length, mut of_entries, mut stencil) = (self.kind, row.length.into(), row.entries, [0.0; 7]);
        if let Some(equation) = self.unfold(row) {
            of_entries.fill(0.0);
            find(kind, equation, &row.slots.map(|slot| x[slot as usize])[..length], &mut of_entries[..length]);
        }
        row.faces.iter().zip(of_entries).for_each(|(&face, value)| stencil[usize::from(face)] += self.sign * value);
        stencil
    }

    #[inline]
    fn unfold<'b>(&'b mut self, row: &'b Row) -> Option<kind::Row<'b>> {
        let terms = self.terms.unfold(row.terms?, &mut self.room);
        Some(kind::Row { entries: row.entries(), own: row.own.into(), terms })
    }
}

/// Finds a frame's columns by their places.
pub(super) struct Map<'a> {
    places: &'a [Option<Place>],
    corner: Place,
    width: usize,
    /// Row by row, with a margin of one.
    columns: Vec<Option<u32>>,
}

impl<'a> Map<'a> {
    pub fn new(places: &'a [Option<Place>]) -> Self {
        let along = |axis: usize| places.iter().flatten().map(move |place| place[axis]);
        let corner = from_fn(|axis| along(axis).min().unwrap_or(0));
        let [height, width] = from_fn(|axis| (along(axis).max().unwrap_or(0) - corner[axis]) as usize + 3);
        let mut map = Self { places, corner, width, columns: vec![None; height * width] };
        for column in (0..places.len()).filter(|&column| places[column].is_some()) {
            let at = map.index(column);
            map.columns[at] = Some(column as u32);
        }
        map
    }

    /// Row by row, each with those beside it.
    pub fn columns(&self) -> impl DoubleEndedIterator<Item = (usize, [Option<usize>; 4])> {
        self.columns.iter().flatten().map(|&column| (column as usize, self.beside(column as usize)))
    }

    fn index(&self, column: usize) -> usize {
        let [row, across] = self.places[column].expect("the column is on the map");
        (row - self.corner[0] + 1) as usize * self.width + (across - self.corner[1] + 1) as usize
    }

    fn beside(&self, column: usize) -> [Option<usize>; 4] {
        let at = self.index(column);
        [at - self.width, at - 1, at + 1, at + self.width].map(|at| self.columns[at].map(|other| other as usize))
    }

    /// The groups of chosen columns that touch, each row by row.
    fn connected(&self, is_chosen: &[bool]) -> Vec<Vec<usize>> {
        let (mut is_left, mut groups) = (is_chosen.to_vec(), Vec::new());
        for first in 0..is_left.len() {
            let (mut group, mut searched) = (Vec::from_iter(std::mem::take(&mut is_left[first]).then_some(first)), 0);
            while let Some(&column) = group.get(searched) {
                group.extend(self.beside(column).into_iter().flatten().filter(|&it| std::mem::take(&mut is_left[it])));
                searched += 1;
            }
            group.sort_unstable_by_key(|&column| self.places[column]);
            groups.extend((searched > 0).then_some(group));
        }
        groups
    }
}
