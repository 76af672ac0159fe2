//! A column of numbers for each of a level's columns, where most are often zero.

use std::ops::Range;

use super::Column;

pub(crate) struct Sparse<const N: usize> {
    /// Where each is among the values. The first of those is zero. This is empty while all are.
    places: Vec<u32>,
    values: Vec<Column<N>>,
    columns: usize,
}

impl<const N: usize> Sparse<N> {
    pub fn zero(columns: usize) -> Self {
        Self { places: Vec::new(), columns, values: vec![Column::ZERO] }
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.columns
    }

    #[inline(always)]
    pub fn get(&self, i: usize) -> Column<N> {
        self.values[self.places.get(i).map_or(0, |&place| place as usize)]
    }

    /// Each may be set once, and must not be negative.
    #[inline(always)]
    pub fn set(&mut self, i: usize, value: Column<N>) {
        if Column::ZERO.falls_below(value) {
            self.places.resize(self.columns, 0);
            self.places[i] = self.values.len() as u32;
            self.values.push(value);
        }
    }
}

/// The same as a list, for what is only read in order.
#[derive(Default)]
pub(crate) struct Exceptions<const N: usize>(pub Vec<(u32, Column<N>)>);

impl<const N: usize> Exceptions<N> {
    /// Those among some columns, counting from the first of these.
    #[inline(always)]
    pub fn among(&self, columns: Range<usize>) -> impl Iterator<Item = (usize, Column<N>)> {
        let later = &self.0[self.0.partition_point(|it| (it.0 as usize) < columns.start)..];
        later
            .iter()
            .map(move |&(i, value)| (i as usize - columns.start, value))
            .take_while(move |it| it.0 < columns.end - columns.start)
    }
}
