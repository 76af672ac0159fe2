//! A column of numbers for each of a level's columns, where most are often zero.

use super::Column;
use crate::grid::vectorised;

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

    pub fn of(dense: &[Column<N>]) -> Self {
        let mut sparse = Self::zero(dense.len());
        set_all(&mut sparse, dense);
        sparse
    }

    pub fn len(&self) -> usize {
        self.columns
    }

    pub fn shrink_to_fit(&mut self) {
        self.values.shrink_to_fit();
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

vectorised! {
    fn set_all<const N: usize>(sparse: &mut Sparse<N>, dense: &[Column<N>]) {
        for (i, &value) in dense.iter().enumerate() {
            sparse.set(i, value);
        }
    }
}
