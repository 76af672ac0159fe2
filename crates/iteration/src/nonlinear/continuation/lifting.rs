//! Giving a row that has fallen to a lower root, as a cell that has dried, some chances to be at the higher.
//!
//! A well that has failed for good reason looks the same, once its neighbours have recovered. So the chances are few.

use std::collections::BTreeMap;

use freewheel_model::{Patch, kind::HigherRoot};

const CHANCES: u32 = 3;
/// A row's next chance waits until the residual is this part of what it was, or all would be spent while the values still swing.
const CALMER: f64 = 1e-2;

/// For each row that has been lifted: how often, and at what residual of the patch it last was.
#[derive(Default)]
pub(super) struct Lifting(BTreeMap<usize, (u32, f64)>);

impl Lifting {
    /// Those of these rows that are to be lifted now, each with the value of its highest neighbour.
    pub fn choose(
        &mut self,
        patch: &Patch,
        b: &[f64],
        x: &[f64],
        rows: impl Iterator<Item = usize>,
        residual: f64,
    ) -> Vec<(usize, f64)> {
        let mut near = Vec::new();
        let lift = |point| {
            let (kind, row) = patch.nonlinear_row(point)?;
            near.clear();
            near.extend(patch.row(point).0.iter().map(|&column| x[column as usize]));
            let (trial, highest) = (kind.trial_for_higher_root(row, &near)?, near.iter().copied().reduce(f64::max)?);
            let can_rise_alone = kind.under_higher_root(row, b[point], &mut near).is_some();
            near[row.own] = x[point];
            (can_rise_alone || kind.higher_root(row, b[point], &mut near) == HigherRoot::Likely).then_some(())?;
            let (times, last) = self.0.entry(point).or_insert((0, f64::INFINITY));
            (*times < CHANCES && residual < CALMER * *last).then(|| {
                (*times, *last) = (*times + 1, residual);
                (point, highest.max(trial))
            })
        };
        rows.filter_map(lift).collect()
    }
}
