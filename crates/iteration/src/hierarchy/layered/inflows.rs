//! The right-hand side of the free cells in one layer. Under the top, a steady model has next to none but its wells.

use std::ops::Range;

use freewheel_groundwater::Packed;

/// They are listed, until more than this part of the columns have one.
const MOST_LISTED: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Inflows {
    /// One of these is empty.
    pub by_column: Packed,
    listed: Vec<(usize, f64)>,
}

/// The same, while they are given.
#[derive(Clone, Default)]
pub(super) struct Filling {
    by_column: Vec<f64>,
    listed: Vec<(usize, f64)>,
}

impl Filling {
    pub fn finish(self) -> Inflows {
        Inflows { by_column: self.by_column.into(), listed: self.listed }
    }

    /// The tile has so many `columns`, and they must come in order.
    #[inline(always)]
    pub fn set(&mut self, column: usize, inflow: f64, columns: usize) {
        match self.by_column.get_mut(column) {
            Some(place) => *place = inflow,
            None => self.list(column, inflow, columns),
        }
    }

    #[cold]
    fn list(&mut self, column: usize, inflow: f64, columns: usize) {
        self.listed.push((column, inflow));
        if self.listed.len() > columns / MOST_LISTED {
            self.by_column.resize(columns, 0.0);
            std::mem::take(&mut self.listed).into_iter().for_each(|(column, inflow)| self.by_column[column] = inflow);
        }
    }
}

impl Inflows {
    pub fn has_list(&self) -> bool {
        !self.listed.is_empty()
    }

    #[inline(always)]
    pub fn get(&self, column: usize) -> f64 {
        let listed = || self.listed.binary_search_by_key(&column, |it| it.0).map_or(0.0, |at| self.listed[at].1);
        self.by_column.get(column).unwrap_or_else(listed)
    }

    /// Takes them from the losses of some columns.
    pub fn take_from(&self, losses: &mut [f64], columns: &Range<usize>) {
        if !self.by_column.is_empty() {
            self.by_column.take_from(losses, columns.clone());
        }
        let [from, to] = [columns.start, columns.end].map(|end| self.listed.partition_point(|it| it.0 < end));
        self.listed[from..to].iter().for_each(|&(column, b)| losses[column - columns.start] -= b);
    }
}
