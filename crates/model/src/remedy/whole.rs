//! The islands and the initial heads of an aquifer that one process has assembled whole, from which each block gets its [`Remedy`].

use super::{ClosedPart, DrainedPart, InitialHeads, Remedy};
use crate::Patch;

#[derive(Clone, Debug, Default)]
pub(crate) struct Levels {
    /// For each row. Empty if the aquifer is linear.
    pub initial_heads: Vec<f64>,
    /// For each row, its island or 0. They are numbered from 1.
    pub labels: Vec<u32>,
    pub islands: Vec<Held>,
}

/// How an island is held.
#[derive(Clone, Debug)]
pub(crate) struct Held {
    level: f64,
    is_drained: bool,
    /// It has one if its flows balance.
    pin: Option<(u64, ClosedPart)>,
}

impl Held {
    /// The island's rows must come in order.
    pub fn new(level: f64, is_drained: bool, pin: Option<usize>, rows: &[usize]) -> Self {
        let mut part = ClosedPart { rows_sum_to_zero: true, runs: Vec::new() };
        rows.iter().for_each(|&row| part.include(row as u64));
        part.abridge();
        Self { level, is_drained, pin: pin.map(|row| (row as u64, part)) }
    }
}

impl Levels {
    pub fn remedy(&self, patch: &Patch) -> Option<Remedy> {
        let (own, stored) = (&patch.ids[..patch.own_rows()], &patch.ids[..patch.stored_rows()]);
        let held = |island: u32| self.islands.get((island as usize).checked_sub(1)?);
        let pins = Vec::from_iter((0..).zip(stored).filter_map(|(point, id)| {
            let Held { level, pin, .. } = held(self.labels[*id as usize])?;
            pin.as_ref().filter(|(row, _)| row == id).map(|(_, part)| (point, *level, part))
        }));
        let labels = Vec::from_iter(own.iter().map(|&id| self.labels[id as usize]));
        let drained = |island| held(island).filter(|it| it.is_drained).map(|it| it.level);
        let remedy = Remedy {
            pins: pins.iter().map(|pin| pin.0).collect(),
            levels: pins.iter().map(|pin| pin.1).collect(),
            parts: pins.iter().map(|pin| pin.2.clone()).collect(),
            drained: DrainedPart::all(&labels, drained),
            islands: if labels.iter().any(|&island| island > 0) { labels } else { Vec::new() }.into(),
            initial_heads: InitialHeads::new(own.iter().filter_map(|&id| self.initial_heads.get(id as usize).copied())),
            ..Remedy::default()
        };
        remedy.if_needed()
    }
}
