//! What the miniature's work would cost at full size.
//!
//! A block's work has a calibrated price, since a tiny tile's time is mostly overhead. The upper tiers' and the protocol's
//! is timed, since it grows with the number of blocks in ways that are the very thing to be found out. So two forecasts
//! from one seed differ a little.

use freewheel_iteration::UnitId;
use freewheel_model::Layout;
use freewheel_protocol::{Class, Effort, pieces_of};

use crate::scenario::Costs;

const PRICED_ROWS: f64 = 250e3;
/// A letter's address and stamp, which do not grow with its values.
const ENVELOPE_BYTES: usize = 24;
/// A block's share and coarse values take in this many coarse lines beyond its tile's.
const OVERLAPPING_LINES: f64 = 3.0;

pub type BytesByClass = [f64; Class::ALL.len()];

pub struct Tariff {
    pub costs: Costs,
    /// A block's size, as a multiple of the one that is priced.
    size: f64,
    /// The rest are ratios of the real thing to the miniature.
    border: f64,
    coarse_border: f64,
    coarse_patch: f64,
    /// Loading is not forecast, so its blobs cost nothing.
    pub is_loading: bool,
}

impl Tariff {
    pub fn new(costs: &Costs, real: &Layout, miniature: &Layout) -> Self {
        let side = |layout: &Layout| {
            let grid = layout.grid.expect("the basin is a grid");
            (grid.whole().area() as f64 / layout.blocks.len() as f64).sqrt()
        };
        let coarse_lines = |layout: &Layout| side(layout) / f64::from(layout.overlap);
        Self {
            costs: costs.clone(),
            size: real.unknowns as f64 / real.blocks.len() as f64 / PRICED_ROWS,
            border: side(real) / side(miniature),
            coarse_border: coarse_lines(real) / coarse_lines(miniature),
            coarse_patch: ((coarse_lines(real) + OVERLAPPING_LINES) / (coarse_lines(miniature) + OVERLAPPING_LINES))
                .powi(2),
            is_loading: true,
        }
    }

    /// In seconds of a whole core, as are the others. `timed_s` is what the miniature's took here.
    pub fn task_s(&self, unit: Option<UnitId>, effort: Effort, timed_s: f64) -> f64 {
        let Costs { sweep_ms, set_up_ms, make_ms, freeze_ms, tally_ms, timed_factor, upper_factor, .. } = self.costs;
        let priced_ms = match (unit.map_or(0, |unit| unit.tier), effort) {
            _ if self.is_loading => return timed_s,
            // The first tier holds whole tiles' coarse points. What it passes up lies mostly along borders.
            (1, _) => return timed_s * timed_factor * upper_factor * self.coarse_border.powi(2),
            (2.., _) => return timed_s * timed_factor * upper_factor * self.coarse_border,
            (0, Effort::Other) => return timed_s * timed_factor,
            (0, Effort::Make) => make_ms,
            (0, Effort::SetUp) => set_up_ms,
            (0, Effort::Sweep) => sweep_ms,
            (0, Effort::Freeze) => freeze_ms,
            (0, Effort::Tally) => tally_ms,
        };
        priced_ms * self.size / 1e3
    }

    pub fn store_s(&self) -> f64 {
        if self.is_loading { 0.0 } else { self.costs.store_ms * self.size / 1e3 }
    }

    /// Of sending a frame, or of receiving it.
    pub fn frame_s(&self, bytes: f64) -> f64 {
        self.costs.frame_us / 1e6 + self.costs.byte_ns * bytes / 1e9
    }

    /// What is not part of any message counts as control.
    pub fn frame_bytes(&self, frame: &[u8], is_far: bool) -> BytesByClass {
        let mut bytes = BytesByClass::default();
        bytes[Class::Control as usize] = frame.len() as f64;
        for (class, length) in pieces_of(frame) {
            let growth = match class {
                Class::Control => continue,
                _ if self.is_loading => 1.0,
                Class::Snapshot | Class::Rings | Class::Interim => self.border,
                Class::Setup | Class::UpperTiers if is_far => self.coarse_border,
                Class::Setup | Class::UpperTiers => self.coarse_patch,
            };
            bytes[Class::Control as usize] -= length as f64;
            bytes[class as usize] += length as f64 + (growth - 1.0) * length.saturating_sub(ENVELOPE_BYTES) as f64;
        }
        bytes
    }
}
