//! Holding one cell of an island at its level. If the island's flows balance, no water is needed for that.
//!
//! A patch that encloses an island has nothing else to hold it, so its pin is firm. So then is every other block's copy, or they would
//! settle at other levels. In a wider island a firm pin would make the last digits crawl. So its owner lets it float, and takes hold
//! for a while if it drifts too far.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::Patch;

use super::{Census, labels, pinned_rows};

const SWEEPS_TO_HOLD: u32 = 32;

/// By their rows.
#[derive(Default)]
pub(crate) struct Pins(BTreeMap<usize, Pin>);

struct Pin {
    island: u32,
    is_own: bool,
    needs_to_be_firm: bool,
    /// For how many more sweeps it is held.
    sweeps: u32,
}

impl Pins {
    /// A block that only `relaxes` single rows lets no level drift, and needs a pin only to agree with another's copy.
    pub fn new(patch: &Patch, relaxes: bool) -> Self {
        let pin = |row| {
            let points = joined_to(patch, row);
            let (&first, &last) = points.first().zip(points.last())?;
            let needs_to_be_firm = last < patch.stored_rows() && !(relaxes && last < patch.own_rows());
            let (island, is_own) = (*labels(patch).get(first)?, row < patch.own_rows());
            Some((row, Pin { island, is_own, needs_to_be_firm, sweeps: 0 }))
        };
        Self(pinned_rows(patch).filter_map(pin).collect())
    }

    pub(super) fn islands_to_hold_firm(&self) -> BTreeSet<u32> {
        self.0.values().filter(|pin| pin.needs_to_be_firm).map(|pin| pin.island).collect()
    }

    pub fn holds(&self, row: usize) -> bool {
        self.0.get(&row).is_some_and(|pin| pin.sweeps > 0)
    }

    pub fn free(&self, rows: impl Iterator<Item = usize>) -> impl Iterator<Item = usize> {
        rows.filter(|&row| !self.holds(row))
    }

    /// To be called between sweeps. Returns whether it has moved a pin, taken hold of one or let go.
    pub fn regulate(&mut self, census: &Census, x: &mut [f64]) -> bool {
        let mut has_changed = false;
        for (&row, pin) in &mut self.0 {
            let before = (x[row].to_bits(), pin.sweeps > 0);
            match census.level(pin.island) {
                None => pin.sweeps = pin.is_own.into(),
                Some(None) => pin.sweeps = 0,
                Some(Some(level)) if level.is_firm || pin.is_own && !((x[row] - level.head).abs() <= level.slack) => {
                    (x[row], pin.sweeps) = (level.head, SWEEPS_TO_HOLD);
                }
                Some(Some(_)) => pin.sweeps = pin.sweeps.saturating_sub(1),
            }
            has_changed |= before != (x[row].to_bits(), pin.sweeps > 0);
        }
        has_changed
    }
}

/// The points that a path through stored rows joins to this one.
fn joined_to(patch: &Patch, row: usize) -> BTreeSet<usize> {
    let (mut seen, mut ahead) = (BTreeSet::from([row]), vec![row]);
    while let Some(point) = ahead.pop() {
        let others = patch.row(point).0.iter().map(|&other| other as usize);
        ahead.extend(others.filter(|&other| seen.insert(other) && other < patch.stored_rows()));
    }
    seen
}
