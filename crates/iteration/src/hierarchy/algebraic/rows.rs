//! A patch's rows as multigrid wants them.

use std::sync::Arc;

use freewheel_model::{Patch, Slab};
use freewheel_numerics::{Csr, CsrView};

use crate::plain::rows_of;

/// Some rows in order, each with the strength of its tie to the ring.
pub(super) type Ties = Vec<(u32, f64)>;

/// The patch's stored rows, with every diagonal made positive.
pub(super) struct Rows {
    pub patch: Arc<Patch>,
    /// The values, if any row had to change its sign.
    flipped_values: Option<Vec<f64>>,
    flipped_rows: Vec<u32>,
}

impl Rows {
    pub fn new(patch: Arc<Patch>) -> Self {
        let a = rows_of(&patch);
        let is_negative = |i: usize| a.entries(i).fold(false, |is, (j, value)| is | (j == i) & (value < 0.0));
        let flipped_rows: Vec<u32> = (0..a.height() as u32).filter(|&i| is_negative(i as usize)).collect();
        let mut flipped_values = None;
        for &i in &flipped_rows {
            let values = flipped_values.get_or_insert_with(|| patch.values.to_vec());
            let entries = a.starts[i as usize] as usize..a.starts[i as usize + 1] as usize;
            values[entries].iter_mut().for_each(|value| *value = -*value);
        }
        Self { patch, flipped_values, flipped_rows }
    }

    pub fn view(&self) -> CsrView<'_> {
        CsrView { values: self.flipped_values.as_deref().unwrap_or(&self.patch.values), ..rows_of(&self.patch) }
    }

    /// The right-hand side that goes with these rows.
    pub fn signed(&self, rhs: Slab<f64>) -> Slab<f64> {
        if self.flipped_rows.is_empty() {
            return rhs;
        }
        let mut flipped = rhs.to_vec();
        self.flipped_rows.iter().for_each(|&i| flipped[i as usize] = -rhs[i as usize]);
        flipped.into()
    }

    /// The rows that may be next to the ring, in order.
    fn edge(&self) -> Vec<u32> {
        let (within, stored) = (&self.patch.within, self.patch.stored_rows() as u32);
        self.patch.overlap().checked_sub(1).map_or_else(|| self.border(), |inside| (within[inside]..stored).collect())
    }

    /// How firmly rows are tied to the ring: minus the sum of their entries there.
    pub fn ties(&self) -> Ties {
        let a = self.view();
        let tie = |i: u32| a.entries(i as usize).filter(|&(j, _)| j >= a.height()).map(|(_, value)| -value).sum();
        self.edge().into_iter().map(|i| (i, tie(i))).filter(|&(_, tie)| tie != 0.0).collect()
    }

    /// The same for `Aᵀ`. The ring's rows are not stored, so whatever a column on the edge lacks is put down to them.
    pub fn column_ties(&self) -> Ties {
        let a = self.view();
        let mut sums = vec![0.0; a.width];
        a.columns.iter().zip(a.values).for_each(|(&j, value)| sums[j as usize] += value);
        self.edge().into_iter().map(|i| (i, sums[i as usize])).filter(|&(_, tie)| tie > 0.0).collect()
    }

    /// The patch's matrix, less the couplings between own rows, and with some `ties` taken off its diagonal.
    pub fn outer(&self, ties: &[(u32, f64)]) -> Csr {
        let (a, own) = (self.view(), self.patch.own_rows());
        let mut outer = Csr::with_capacity(a.height(), a.height(), a.nonzeros() - a.top(own).nonzeros());
        let (mut ties, mut border) = (ties.iter().peekable(), self.border().into_iter().peekable());
        for i in 0..a.height() {
            let tie = ties.next_if(|&&(row, _)| row as usize == i).map_or(0.0, |&(_, tie)| tie);
            if i >= own {
                let entry = |(j, value)| (j as u32, if j == i { value - tie } else { value }, j < a.height());
                outer.push_wanted(a.row(i).0.len(), a.entries(i).map(entry));
            } else if border.next_if_eq(&(i as u32)).is_some() {
                let outward = a.entries(i).filter(|(j, _)| (own..a.height()).contains(j));
                outward.chain((tie != 0.0).then_some((i, -tie))).for_each(|(j, value)| outer.push(j as u32, value));
            }
            outer.end_row();
        }
        outer
    }

    /// The couplings between own rows.
    pub fn inner(&self) -> CsrView<'_> {
        self.view().top(self.patch.own_rows())
    }

    /// The own rows that are next to another block's, in order.
    pub fn border(&self) -> Vec<u32> {
        let mut border: Vec<u32> = self.patch.neighbours.iter().flat_map(|to| to.exports[0].iter().copied()).collect();
        border.sort_unstable();
        border.dedup();
        border
    }
}
