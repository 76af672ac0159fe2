//! The wells that edits put in inactive cells. They have no row and move no water, so only a job's record can tell of them.
//!
//! A *well* is an `add` or a `set` within one column of cells. A wider zone is an area, which is expected to hold some inactive ones.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Bounds, Change, Changes, Editor};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InactiveWells {
    pub count: u64,
    /// All that they would have withdrawn or injected.
    pub total: f64,
    /// The unknown of each of the largest, and the size of its rate.
    pub listed: Vec<(u64, f64)>,
}

impl InactiveWells {
    /// A job's record must stay small.
    pub const MOST_LISTED: usize = 1000;
}

impl Editor<'_> {
    /// The unknowns that have a well, if the model is layered and some of them may be inactive.
    pub fn wells_to_check(&self) -> BTreeSet<u64> {
        let edits = if self.layout.origin.is_some() && self.layout.has_holes() { &self.edits[..] } else { &[] };
        let wells =
            edits.iter().filter(|(at, change)| matches!(change, Change::Add(_) | Change::Set(_)) && is_column(at));
        wells.flat_map(|(at, _)| at.unknowns.clone().filter(|&unknown| at.contains(unknown))).collect()
    }

    /// Given those of them that are inactive. `None` if they ask for nothing.
    pub fn inactive_wells(&self, unknowns: impl Iterator<Item = u64>) -> Option<InactiveWells> {
        let edits = Changes::new(self.edits.iter().collect());
        let rate = |unknown| {
            edits.reaching(unknown).fold(0.0, |rate: f64, (at, change)| match *change {
                Change::Add(more) if is_column(at) => rate + more,
                Change::Set(to) if is_column(at) => to,
                Change::Set(_) => 0.0,
                Change::Scale(by) => rate * by,
                _ => rate,
            })
        };
        // JSON has no infinity.
        let wells = unknowns.map(|unknown| (unknown, rate(unknown).abs().min(f64::MAX)));
        let mut listed = Vec::from_iter(wells.filter(|&(_, rate)| rate > 0.0));
        let (count, total) = (listed.len() as u64, listed.iter().map(|(_, rate)| rate).sum::<f64>().min(f64::MAX));
        listed.sort_by(|one, other| other.1.total_cmp(&one.1));
        listed.truncate(InactiveWells::MOST_LISTED);
        (count > 0).then_some(InactiveWells { count, total, listed })
    }
}

fn is_column(Bounds { unknowns, cells }: &Bounds) -> bool {
    let layers = cells.as_ref().map(|(grid, ..)| u64::from(grid.layers));
    layers.is_some_and(|layers| unknowns.start / layers == (unknowns.end - 1) / layers)
}
