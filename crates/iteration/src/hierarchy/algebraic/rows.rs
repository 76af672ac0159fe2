//! A patch's rows as multigrid wants them.

use std::sync::Arc;

use freewheel_model::{Patch, Slab};
use freewheel_numerics::{Csr, CsrView};

use crate::plain::rows_of;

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

    /// How firmly each row of the patch's outermost shell is tied to the ring: minus the sum of its entries there.
    pub fn ties(&self) -> impl Iterator<Item = (usize, f64)> {
        let (a, inside) = (self.view(), self.patch.overlap().checked_sub(1));
        let to_ring = move |i| a.entries(i).filter(|&(j, _)| j >= a.height()).map(|(_, value)| -value).sum();
        (inside.map_or(0, |inside| self.patch.within[inside] as usize)..a.height()).map(move |i| (i, to_ring(i)))
    }

    /// The patch's matrix, less the couplings between own rows. If it is `sealed`, ties leave the diagonal with the
    /// ring, so that no water crosses the patch's edge.
    pub fn outer(&self, sealed: bool) -> Csr {
        let (a, own) = (self.view(), self.patch.own_rows());
        let mut outer = Csr::with_capacity(a.height(), a.height(), a.nonzeros() - a.top(own).nonzeros());
        let mut ties = self.ties().filter(|&(_, tie)| sealed && tie != 0.0).peekable();
        let mut border = self.border().into_iter().peekable();
        for i in 0..a.height() {
            let tie = ties.next_if(|&(row, _)| row == i).map_or(0.0, |(_, tie)| tie);
            if i >= own {
                let inside = a.entries(i).filter(|&(j, _)| j < a.height());
                inside.for_each(|(j, value)| outer.push(j as u32, if j == i { value - tie } else { value }));
            } else if border.next_if_eq(&(i as u32)).is_some() {
                let outward = a.entries(i).filter(|(j, _)| (own..a.height()).contains(j));
                outward.chain((tie != 0.0).then_some((i, -tie))).for_each(|(j, value)| outer.push(j as u32, value));
            }
            outer.end_row();
        }
        outer
    }

    /// The own rows that are next to another block's, in order.
    pub fn border(&self) -> Vec<u32> {
        let mut border: Vec<u32> = self.patch.neighbours.iter().flat_map(|to| to.exports[0].iter().copied()).collect();
        border.sort_unstable();
        border.dedup();
        border
    }
}
