//! The closed part that a pin holds. A block knows nothing of distant rows, so this is how it tells whether an edit may open the part.

use std::ops::Range;

use crate::{Bounds, Change};

/// Beyond this the narrowest gaps between runs are filled, so that a part whose rows are scattered takes a megabyte at most.
const MOST_RUNS: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq)]
pub struct ClosedPart {
    /// Otherwise only its columns do.
    pub rows_sum_to_zero: bool,
    /// Ranges of unknowns, in order, which hold all of its own and perhaps others.
    pub runs: Vec<Range<u64>>,
}

impl ClosedPart {
    /// Its unknowns must come in order.
    pub(super) fn include(&mut self, unknown: u64) {
        match self.runs.last_mut() {
            Some(run) if run.end == unknown => run.end += 1,
            _ => self.runs.push(unknown..unknown + 1),
        }
    }

    pub(super) fn abridge(&mut self) {
        let mut gap = 1;
        while self.runs.len() > MOST_RUNS {
            self.runs.dedup_by(|next, run| {
                let is_near = next.start - run.end <= gap;
                run.end = if is_near { next.end } else { run.end };
                is_near
            });
            gap *= 2;
        }
    }

    /// Whether it is sure to be singular still.
    pub(crate) fn survives(&self, bounds: &Bounds, change: Change) -> bool {
        let would_open = match change {
            Change::AddDiagonal(by) => by != 0.0,
            Change::ScaleCouplings(_) => !self.rows_sum_to_zero,
            Change::Add(_) | Change::Scale(_) | Change::Set(_) => false,
        };
        let Range { start, end } = bounds.unknowns;
        let later = &self.runs[self.runs.partition_point(|run| run.end <= start)..];
        let mut shared =
            later.iter().take_while(|run| run.start < end).flat_map(|run| run.start.max(start)..run.end.min(end));
        !would_open || !shared.any(|unknown| bounds.contains(unknown))
    }

    /// Each is its flag, the number of its runs, and their ends.
    pub(crate) fn encode(parts: &[Self]) -> Vec<u64> {
        let mut numbers = Vec::new();
        for Self { rows_sum_to_zero, runs } in parts {
            numbers.extend([u64::from(*rows_sum_to_zero), runs.len() as u64]);
            numbers.extend(runs.iter().flat_map(|run| [run.start, run.end]));
        }
        numbers
    }

    pub(crate) fn decode(numbers: &[u64]) -> Option<Vec<Self>> {
        let (mut pairs, []) = numbers.as_chunks() else { return None };
        let mut parts = Vec::new();
        while let Some(&[flag, count]) = pairs.split_off_first() {
            let runs = pairs.split_off(..usize::try_from(count).ok()?).filter(|it| it.as_flattened().is_sorted())?;
            let runs = runs.iter().map(|&[start, end]| start..end).collect();
            parts.push((flag <= 1).then_some(Self { rows_sum_to_zero: flag == 1, runs })?);
        }
        Some(parts)
    }
}
