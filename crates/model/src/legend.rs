//! What a layered model's cells and systems are called, and how bulky its ground is, so that messages, budgets and admission need no store.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Hash, Layout, groundwater::Exchange};

/// A layout goes to etcd and to every worker, so an axis that needs more runs than this is not kept.
const MOST_RUNS: usize = 2048;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Legend {
    systems: BTreeMap<Exchange, Vec<String>>,
    /// Along y and along x.
    centres: [Vec<Run>; 2],
    /// How many times it was loaded with, and a hash of those. A store that has others by now cannot date its steps.
    #[serde(default)]
    pub times: Option<(usize, Hash)>,
    #[serde(default)]
    pub bulk: Bulk,
}

/// What makes some ground take more memory than its number of cells shows.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Bulk {
    /// How many layers are said to be convertible as a whole.
    pub tables: u32,
    /// See [`Census::ragged_part`](crate::Census::ragged_part).
    pub ragged_part: f32,
}

/// What the tiles of a model from a store hold, and how. It is apart from [`Bulk`] since a stored layout can grow only at its end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Contents {
    /// Whether their arrays are [packed](crate::groundwater::Packed). A model is known by the hashes of its blocks, so one that was stored
    /// up to format 11 is always made plain again, and so is one from the gallery.
    pub are_packed: bool,
    /// See [`Census::absent_part`](crate::Census::absent_part).
    pub absent_part: f32,
    /// How many rivers, drains, general heads and plants a column has, in a sample. A small model is not sampled.
    pub boundaries: Option<f32>,
}

/// The rest follows from the store, as a legend does.
impl PartialEq for Contents {
    fn eq(&self, other: &Self) -> bool {
        self.are_packed == other.are_packed
    }
}

/// Evenly spaced centres.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    first: f64,
    step: f64,
    count: u32,
}

impl Legend {
    pub fn new(systems: BTreeMap<Exchange, Vec<String>>, [y, x]: [&[f64]; 2]) -> Self {
        Self { systems, centres: [y, x].map(runs), times: None, bulk: Bulk::default() }
    }

    /// As all are that [`Self::new`] makes.
    pub fn is_short(&self) -> bool {
        self.centres.iter().all(|runs| runs.len() <= MOST_RUNS)
    }

    /// The names of the systems of rivers, drains or general heads. It is empty if the model has no such dimension.
    pub fn systems(&self, exchange: Exchange) -> &[String] {
        self.systems.get(&exchange).map_or(&[], Vec::as_slice)
    }

    /// The y and x of the middle of a column, to twelve digits.
    pub fn centre(&self, place: [u32; 2]) -> Option<[f64; 2]> {
        let along = |axis: usize| {
            let mut at = place[axis];
            let run =
                self.centres[axis].iter().find(|run| at.checked_sub(run.count).map(|rest| at = rest).is_none())?;
            format!("{:.11e}", run.first + run.step * f64::from(at)).parse().ok()
        };
        Some([along(0)?, along(1)?])
    }
}

/// It follows from the variables that an origin has the hashes of. So a model that was stored without one is still the same.
impl PartialEq for Legend {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn runs(mut centres: &[f64]) -> Vec<Run> {
    let mut runs = Vec::new();
    while let Some(&first) = centres.first() {
        let mean_step = |count: usize| (centres[count - 1] - first) / (count - 1).max(1) as f64;
        let strays = |&at: &usize| (first + mean_step(at) * at as f64 - centres[at]).abs() > 1e-8 * mean_step(at).abs();
        let count = (2..centres.len()).find(strays).unwrap_or(centres.len());
        runs.push(Run { first, step: mean_step(count), count: count as u32 });
        centres = &centres[count..];
    }
    if runs.len() <= MOST_RUNS { runs } else { Vec::new() }
}

impl Layout {
    /// A row, a column and a layer in the model's own terms: `layer 2, y 450.0, x 50.0`.
    pub fn describe(&self, [row, column, layer]: [u32; 3]) -> String {
        let number = self.origin.as_ref().and_then(|origin| origin.layers.get(layer as usize));
        let layer = number.map_or_else(|| format!("layer[{layer}]"), |number| format!("layer {number}"));
        match self.legend.centre([row, column]) {
            Some([y, x]) => format!("{layer}, y {y:?}, x {x:?}"),
            None => format!("{layer}, y[{row}], x[{column}]"),
        }
    }

    /// Where an unknown of a layered model lies.
    pub fn place_of(&self, unknown: u64) -> Option<String> {
        let grid = self.grid.filter(|grid| self.origin.is_some() && unknown < grid.cells())?;
        Some(self.describe(grid.cell(unknown).into()))
    }

    /// What a message calls an unknown: `the cell at layer 2, y 450.0, x 50.0`, or else `row 17`.
    pub fn name_of(&self, unknown: u64) -> String {
        self.place_of(unknown).map_or_else(|| format!("row {unknown}"), |place| format!("the cell at {place}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn centres_come_back_from_their_runs() {
        let y = Vec::from_iter((0..21_600).map(|row| 90.0 - (f64::from(row) + 0.5) / 120.0));
        let x = [200.0, 600.0, 1000.0, 1300.0, 1450.0, 1550.0, 1650.0, 1800.0];
        let legend = Legend::new(BTreeMap::new(), [&y, &x]);
        assert_eq!(legend.centres.each_ref().map(Vec::len), [1, 4]);
        for (column, x) in (0..).zip(x) {
            assert_eq!(legend.centre([10_801, column]), Some([-0.0125, x]));
        }
        assert_eq!(legend.centre([0, 8]), None);
    }

    #[test]
    fn a_layout_that_was_stored_with_no_legend_opens() {
        let legend = Legend::new([(Exchange::Rivers, vec!["main".into()])].into(), [&[1.0], &[2.0]]);
        let stored = postcard::to_stdvec(&Layout { legend: legend.clone(), overlap: 3, ..Layout::default() }).unwrap();
        let older = &stored[..stored.len() - postcard::to_stdvec(&legend).unwrap().len()];
        for (bytes, systems) in
            [(&stored[..], 1), (older, 0), (&[older, &[0]].concat(), 0), (&[older, &[1]].concat(), 0)]
        {
            let layout: Layout = postcard::from_bytes(bytes).unwrap();
            assert_eq!((layout.overlap, layout.legend.systems(Exchange::Rivers).len()), (3, systems));
        }
    }
}
