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
pub(crate) enum Held {
    Pinned {
        row: u64,
        level: f64,
        part: ClosedPart,
    },
    Drained {
        level: f64,
    },
    /// It falls until its wells fail.
    Overdrawn,
}

impl Held {
    /// The island's rows must come in order.
    pub fn pinned(row: usize, level: f64, rows: &[usize]) -> Self {
        let mut part = ClosedPart { rows_sum_to_zero: true, runs: Vec::new() };
        rows.iter().for_each(|&row| part.include(row as u64));
        part.abridge();
        Self::Pinned { row: row as u64, level, part }
    }
}

impl Levels {
    pub fn remedy(&self, patch: &Patch) -> Option<Remedy> {
        let (own, stored) = (&patch.ids[..patch.own_rows()], &patch.ids[..patch.stored_rows()]);
        let held = |island: u32| self.islands.get((island as usize).checked_sub(1)?);
        let pins = Vec::from_iter((0..).zip(stored).filter_map(|(point, id)| match held(self.labels[*id as usize])? {
            Held::Pinned { row, level, part } if row == id => Some((point, *level, part)),
            _ => None,
        }));
        let labels = Vec::from_iter(own.iter().map(|&id| self.labels[id as usize]));
        let drained = |island| if let Held::Drained { level } = held(island)? { Some(*level) } else { None };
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
