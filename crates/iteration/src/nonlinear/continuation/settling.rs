//! A patch under continuation, as [disputes](crate::nonlinear::disputes) with its neighbours see it.

use freewheel_model::Patch;

use super::{Continuation, FIRST_INERTIA};
use crate::nonlinear::disputes::Roots;

/// The inertia of a dry row that takes its owner's wet value. The owner may be able to feed it only because this block does not.
/// So it must stay wet for some sweeps, until this block has been drawn down and the owner has heard of that.
const WHEN_WETTED: f64 = 1e9;

pub(crate) struct Settling<'a> {
    pub patch: &'a Patch,
    /// A value for each point of the patch.
    pub x: &'a mut [f64],
    pub continuation: &'a mut Continuation,
}

impl Roots for Settling<'_> {
    fn doubts(&self) -> Vec<u32> {
        let mut near = Vec::new();
        let is_in_doubt = |&point: &usize| {
            let Some((kind, row)) = self.patch.nonlinear_row(point) else { return false };
            near.clear();
            near.extend(self.patch.row(point).0.iter().map(|&column| self.x[column as usize]));
            kind.trial_for_higher_root(row, &near).is_some()
        };
        (0..self.patch.stored_rows()).filter(is_in_doubt).map(|point| point as u32).collect()
    }

    fn solves(&self, point: u32) -> bool {
        (point as usize) < self.patch.stored_rows()
    }

    fn present_values(&mut self) -> Vec<f64> {
        self.x[..self.patch.stored_rows()].to_vec()
    }

    fn move_to(&mut self, x: &[f64]) {
        let were_in_doubt = self.doubts();
        self.x[..x.len()].copy_from_slice(x);
        let (are_in_doubt, mut inertia) = (self.doubts(), vec![FIRST_INERTIA; x.len()]);
        let wetted = were_in_doubt.into_iter().filter(|point| are_in_doubt.binary_search(point).is_err());
        wetted.for_each(|point| inertia[point as usize] = WHEN_WETTED);
        (self.continuation.inertia, self.continuation.since_leap) = (inertia, 0);
        self.continuation.handle_move();
    }
}
