//! The parts of a unit's matrix as last revised, for a nonlinear system.
//!
//! A share is `ρ + C û`: a restricted residual, and the sender's part of the matrix times its coarse values. The iteration
//! stops only at a residual of zero whatever `C` is, provided that the `C` in the share is the `C` in the receiver's matrix.
//! Where `C` keeps changing, the sender gives the two *halves* `ρ` and `û`, and the receiver joins them with the very `C` that
//! it holds. The halves do not jump when `C` does, so a slow link can still send them as small differences.

use std::ops::Deref;

use freewheel_model::Slab;
use freewheel_numerics::Csr;

use super::union::Union;
use crate::hierarchy::Entries;

/// The sum of several units' parts of a coarse problem.
pub(super) struct Parts {
    pub union: Union,
    /// Each unit's latest revision in this run. Empty if the system is linear.
    revised: Vec<Option<Part>>,
}

struct Part {
    entries: Entries,
    /// The sum of each row.
    leaks: Vec<f64>,
}

impl Parts {
    pub fn new(union: Union, is_nonlinear: bool) -> Self {
        Self { revised: (0..if is_nonlinear { union.parts() } else { 0 }).map(|_| None).collect(), union }
    }

    pub fn begin(&mut self) {
        self.revised.fill_with(|| None);
    }

    pub fn is_nonlinear(&self) -> bool {
        !self.revised.is_empty()
    }

    /// How many values the `k`-th unit's share has.
    pub fn share_length(&self, k: usize) -> usize {
        self.union.len_of(k) * if self.is_nonlinear() { 2 } else { 1 }
    }

    /// Whether every unit has given a part that its shares can be joined with.
    pub fn are_complete(&self) -> bool {
        self.revised.iter().all(Option::is_some)
    }

    /// Takes the `k`-th unit's revision unless it is malformed, and returns whether it did.
    pub fn revise(&mut self, k: usize, entries: Entries) -> bool {
        let mut leaks = vec![0.0; self.union.len_of(k)];
        let is_sound = |&(i, j, value): &(u32, u32, f64)| (i.max(j) as usize) < leaks.len() && value.is_finite();
        let Some(part) = self.revised.get_mut(k).filter(|_| entries.iter().all(is_sound)) else { return false };
        entries.iter().for_each(|&(i, _, value)| leaks[i as usize] += value);
        *part = Some(Part { entries, leaks });
        true
    }

    /// The sum of the revisions, once they are complete.
    pub fn matrix(&self) -> Csr {
        self.union.matrix(self.revised.iter().flatten().map(|part| &part.entries), |_| false)
    }

    /// The sum of a share from each unit, in order.
    pub fn sum<V: Deref<Target = [f64]>>(&self, shares: impl IntoIterator<Item = V>) -> Vec<f64> {
        if !self.is_nonlinear() {
            return self.union.sum(shares);
        }
        self.union.sum(self.revised.iter().flatten().zip(shares).map(|(part, halves)| part.join(&halves)))
    }

    /// The mean of the coarse values in the halves of a share from each unit.
    pub fn mean_values(&self, shares: &[Slab<f64>]) -> Vec<f64> {
        self.union.mean(shares.iter().map(|halves| &halves[halves.len() / 2..]))
    }
}

impl Part {
    /// Like a [`Balance`](super::balance::Balance), this rounds in proportion to the flows and not to the heads.
    fn join(&self, halves: &[f64]) -> Vec<f64> {
        let (residual, u) = halves.split_at(self.leaks.len());
        let mut share = Vec::from_iter(residual.iter().zip(&self.leaks).zip(u).map(|((r, leak), u)| r + leak * u));
        for &(i, j, value) in &self.entries {
            share[i as usize] += value * (u[j as usize] - u[i as usize]);
        }
        share
    }
}
