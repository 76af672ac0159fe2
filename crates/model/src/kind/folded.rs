//! The terms of a tile's rows, without the numbers that they repeat.
//!
//! The rows of a grid are much alike. Their terms have the same tags and entries in the same places, and a row may give
//! one number several times. So each row names a *form*, which is stored once and says where each of its terms' numbers
//! is to be found: among a few [`CONSTANTS`], or among the row's own *values*. That needs no knowledge of the kind, and the
//! numbers that are read back are bit for bit those that were given.

use std::{collections::BTreeMap, sync::OnceLock};

use super::{
    Kind, Terms, index_below,
    terms::{Listed, Numbers},
};
use crate::{Result, Slab, error::ensure};

/// What tags, entries, flags and padding are made of. A form's code is a place here, or beyond these among a row's values.
const CONSTANTS: [f64; 12] = [0.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7.0, 8.0, 9.0, -1.0, f64::NEG_INFINITY];
/// A number is sought among so many of its row's latest values, so that folding a long row takes linear time.
const LOOK_BACK: usize = 32;
/// For each row of a tile, if one row in four has a water table.
const USUAL_VALUES: usize = 5;

#[derive(Debug)]
pub(crate) struct Folded {
    /// Row `i` has the `values` from `starts[i]` up to `starts[i + 1]`. A linear row has none. Any other has the place of
    /// its form in `forms`, and then its own values.
    pub starts: Slab<u32>,
    pub values: Slab<f64>,
    /// Each form is its number of codes, its number of values, and its codes.
    pub forms: Slab<u32>,
    pub expansion: OnceLock<Listed>,
}

/// Folded arrays, borrowed once for the reading of many rows.
#[derive(Clone, Copy)]
pub struct FoldedRows<'a> {
    starts: &'a [u32],
    values: &'a [f64],
    forms: &'a [u32],
}

/// Where a row's form and values are.
#[derive(Clone, Copy, Default)]
pub struct FoldedRow(u32);

impl Folded {
    /// Takes stored arrays, and checks that every row can be unfolded.
    pub fn open(starts: Slab<u32>, values: Slab<f64>, forms: Slab<u32>) -> Result<Self> {
        let are_counted = starts.first() == Some(&0) && starts.last().is_some_and(|&end| end as usize == values.len());
        ensure!(are_counted && starts.is_sorted(), "its folded terms are miscounted");

        // How many values the form that begins at each place takes.
        let (mut takes, mut rest) = (vec![None; forms.len()], &*forms);
        while let Some((&[length, count], after)) = rest.split_first_chunk() {
            let is_in_range = |&code: &u32| (code as usize) < CONSTANTS.len() + count as usize;
            let codes = after.get(..length as usize);
            ensure!(length > 0 && codes.is_some_and(|codes| codes.iter().all(is_in_range)), "a form is malformed");
            takes[forms.len() - rest.len()] = Some(count as usize);
            rest = &after[length as usize..];
        }
        let all = &*values;
        let fits = |ends: &[u32]| match &all[ends[0] as usize..ends[1] as usize] {
            [] => true,
            [form, own @ ..] => index_below(*form, takes.len()).is_some_and(|form| takes[form] == Some(own.len())),
        };
        ensure!(rest.is_empty() && starts.windows(2).all(fits), "a row's terms do not fit their form");
        Ok(Self { starts, values, forms, expansion: OnceLock::new() })
    }

    pub fn rows(&self) -> FoldedRows<'_> {
        FoldedRows { starts: &self.starts, values: &self.values, forms: &self.forms }
    }

    pub fn expand(&self) -> Listed {
        let (rows, mut room) = (self.rows(), Vec::new());
        Listed::tabulate(self.starts.len() - 1, |row, numbers| {
            numbers.extend_from_slice(rows.find(row).map_or(&[], |row| rows.unfold(row, &mut room)));
        })
    }
}

impl<'a> FoldedRows<'a> {
    /// `None` if the row is linear.
    #[inline(always)]
    pub fn find(self, row: usize) -> Option<FoldedRow> {
        (self.starts[row] < self.starts[row + 1]).then(|| FoldedRow(self.starts[row]))
    }

    /// A number that is the same for rows of the same form.
    #[inline(always)]
    pub fn form(self, FoldedRow(start): FoldedRow) -> u32 {
        self.values[start as usize] as u32
    }

    /// A row's numbers as they were given. They are written in `room`, which must be empty at first and serve for nothing else.
    #[inline(always)]
    pub fn unfold(self, row: FoldedRow, room: &mut Vec<f64>) -> &[f64] {
        let (codes, count) = self.codes(row);
        let known = CONSTANTS.len() + count;
        if room.len() < known + codes.len() {
            *room = [&CONSTANTS[..], &vec![0.0; count + codes.len()]].concat();
        }
        let (known, numbers) = room[..known + codes.len()].split_at_mut(known);
        known[CONSTANTS.len()..].copy_from_slice(self.own_values(row, count));
        numbers.iter_mut().zip(codes).for_each(|(number, &code)| *number = known[code as usize]);
        numbers
    }

    /// Those of a row's form, and how many values it takes.
    #[inline(always)]
    fn codes(self, row: FoldedRow) -> (&'a [u32], usize) {
        let form = &self.forms[self.form(row) as usize..];
        (&form[2..][..form[0] as usize], form[1] as usize)
    }

    #[inline(always)]
    fn own_values(self, FoldedRow(start): FoldedRow, count: usize) -> &'a [f64] {
        &self.values[start as usize + 1..][..count]
    }
}

/// Folds the terms of one row after another, so that they are never all held in full.
pub struct Folding {
    kind: &'static dyn Kind,
    starts: Vec<u32>,
    values: Vec<f64>,
    forms: Vec<u32>,
    /// The place of each form, by its codes.
    places: BTreeMap<Vec<u32>, u32>,
    /// The last row that had terms: its numbers, its codes and the place of its form.
    numbers: Vec<f64>,
    codes: Vec<u32>,
    place: u32,
}

impl Folding {
    /// For about so many rows.
    pub fn new(kind: &'static dyn Kind, rows: usize) -> Self {
        let (mut starts, (values, forms, places, numbers, codes)) = (Vec::with_capacity(rows + 1), Default::default());
        starts.push(0);
        Self { kind, starts, values, forms, places, numbers, codes, place: 0 }
    }

    /// Adds the next row, with whatever numbers `write` appends.
    #[inline]
    pub fn push<T>(&mut self, write: impl FnOnce(&mut Vec<f64>) -> T) -> T {
        self.numbers.clear();
        let written = write(&mut self.numbers);
        if !self.numbers.is_empty() {
            self.fold();
        }
        self.starts.push(u32::try_from(self.values.len()).expect("a tile has fewer numbers than that"));
        written
    }

    /// Whether no row so far has terms.
    pub fn is_linear(&self) -> bool {
        self.values.is_empty()
    }

    pub fn finish(self) -> Terms {
        let (starts, values, forms) = (self.starts.into(), self.values.into(), self.forms.into());
        let folded = Folded { starts, values, forms, expansion: OnceLock::new() };
        Terms { kind: self.kind, numbers: Numbers::Folded(folded.into()) }
    }

    fn fold(&mut self) {
        let Self { starts, values, forms, places, numbers, codes, place, .. } = self;
        if values.is_empty() {
            // Room that is never touched costs nothing, but every array that is outgrown stays resident for a while.
            values.reserve(USUAL_VALUES * starts.capacity());
        }
        let first = values.len() + 1;
        values.push(0.0);
        codes.clear();
        for &number in numbers.iter() {
            // Bits are compared, so that −0 is not taken for 0.
            let is_it = |other: &f64| other.to_bits() == number.to_bits();
            let latest = first.max(values.len().saturating_sub(LOOK_BACK));
            let code = CONSTANTS.iter().position(is_it).unwrap_or_else(|| {
                let at = values[latest..].iter().position(is_it).map_or(values.len(), |at| latest + at);
                values.extend((at == values.len()).then_some(number));
                CONSTANTS.len() + at - first
            });
            codes.push(code as u32);
        }
        let last_codes = forms.get(*place as usize).map(|&length| &forms[*place as usize + 2..][..length as usize]);
        if last_codes != Some(codes) {
            *place = places.get(codes).copied().unwrap_or_else(|| {
                let place = forms.len() as u32;
                forms.extend([codes.len() as u32, (values.len() - first) as u32].iter().chain(&*codes));
                places.insert(codes.clone(), place);
                place
            });
        }
        values[first - 1] = f64::from(*place);
    }
}
