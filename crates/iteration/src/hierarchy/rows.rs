//! A patch's rows as multigrid wants them.

use std::sync::Arc;

use freewheel_model::{Patch, Slab};
use freewheel_numerics::{Csr, CsrView};

use super::reorder::{is_shuffled, reordered};
use crate::patches::rows_of;

/// Some rows in order, each with the strength of its tie to the ring.
pub(super) type Ties = Vec<(u32, f64)>;

/// The patch's stored rows, in an order that suits the cache, and with every diagonal made positive.
pub(super) struct Rows {
    pub patch: Arc<Patch>,
    /// Where each point was in the patch as it was given, if they have moved.
    origins: Option<Vec<u32>>,
    /// The values, if any row had to change its sign.
    flipped_values: Option<Vec<f64>>,
    flipped_rows: Vec<u32>,
}

impl Rows {
    pub fn new(given: Arc<Patch>) -> Self {
        let (copy, origins) = is_shuffled(&given).then(|| reordered(&given)).unzip();
        let patch = copy.map_or(given, Arc::new);
        let a = rows_of(&patch);
        let is_negative = |i: usize| a.entries(i).fold(false, |is, (j, value)| is | (j == i) & (value < 0.0));
        let flipped_rows: Vec<u32> = (0..a.height() as u32).filter(|&i| is_negative(i as usize)).collect();
        let mut flipped_values = None;
        for &i in &flipped_rows {
            let values = flipped_values.get_or_insert_with(|| patch.sparse().values.to_vec());
            let entries = a.starts[i as usize] as usize..a.starts[i as usize + 1] as usize;
            values[entries].iter_mut().for_each(|value| *value = -*value);
        }
        Self { patch, origins, flipped_values, flipped_rows }
    }

    pub fn view(&self) -> CsrView<'_> {
        CsrView {
            values: self.flipped_values.as_deref().unwrap_or(&self.patch.sparse().values),
            ..rows_of(&self.patch)
        }
    }

    /// The right-hand side that goes with these rows.
    pub fn rhs(&self, given: Slab<f64>) -> Slab<f64> {
        if self.flipped_rows.is_empty() && self.origins.is_none() {
            return given;
        }
        let mut rhs = self.in_this_order(&given);
        self.flipped_rows.iter().for_each(|&i| rhs[i as usize] *= -1.0);
        rhs.into()
    }

    /// For values of the own rows, or of all the stored ones.
    pub fn in_this_order(&self, given: &[f64]) -> Vec<f64> {
        let gather = |origins: &Vec<u32>| origins[..given.len()].iter().map(|&i| given[i as usize]).collect();
        self.origins.as_ref().map_or_else(|| given.to_vec(), gather)
    }

    pub fn in_given_order(&self, values: Vec<f64>) -> Vec<f64> {
        let Some(origins) = &self.origins else { return values };
        let mut given = vec![0.0; values.len()];
        origins.iter().zip(values).for_each(|(&i, value)| given[i as usize] = value);
        given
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
