//! How many layers a part's solve needs.
//!
//! A confined aquifer under an aquitard hardly feels what the solve does above it, and its own equations are linear, so the cycle is right
//! there. It is held, with all that lies beneath.

use super::System;

/// An aquifer may be held if its link to the cell above is under this part of those to the east and the south...
const FAINT: f64 = 0.05;
/// ...in all but one of so many columns.
const SAMPLE: usize = 12;

/// For some `columns`, from the top.
pub(super) fn to_solve(system @ System { tile, window, .. }: &System, columns: &[u32]) -> usize {
    // Without a water table, a part is there for the cycle's faults in any layer.
    let least = window.switching.last().filter(|_| !tile.tables.is_empty()).map_or(tile.layers, |last| last + 1);
    let is_tied = |depth: usize, column: usize| {
        let cell = |layer: usize| tile.layer(layer).start + column;
        let above = system.free_layers(column).take_while(|&layer| layer < depth).last().map(cell);
        let beneath = system.free_layers(column).find(|&layer| layer >= depth).map(cell);
        let is_tied = |(above, it)| tile.below.at(above) > FAINT * (tile.east.at(it) + tile.south.at(it));
        above.zip(beneath).is_some_and(is_tied)
    };
    let sample = || columns.iter().step_by(columns.len().div_ceil(SAMPLE).max(1));
    let may_hold = |&depth: &usize| sample().filter(|&&column| is_tied(depth, column as usize)).nth(1).is_none();
    (least..tile.layers).find(may_hold).unwrap_or(tile.layers)
}
