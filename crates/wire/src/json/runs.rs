//! A block's row numbers as they are sent to a client, which would otherwise take as many bytes as its values.

use freewheel_model::{Layout, Slab};
use serde::{Deserialize, Serialize};

/// For each run of consecutive numbers, how far it starts from the end of the one before, and its length.
#[derive(Serialize, Deserialize)]
pub struct Runs(Vec<(i64, u32)>);

impl Runs {
    pub fn of(ids: &[u64]) -> Self {
        let mut end = 0;
        let run = |run: &[u64]| {
            let gap = run[0].wrapping_sub(std::mem::replace(&mut end, run[0].wrapping_add(run.len() as u64)));
            (gap as i64, run.len() as u32)
        };
        Self(ids.chunk_by(|&a, &b| b == a.wrapping_add(1)).map(run).collect())
    }

    /// `None` if they are more than any block has, or not all less than `unknowns`.
    pub fn ids(&self, unknowns: u64) -> Option<Slab<u64>> {
        let count: u64 = self.0.iter().map(|&(_, length)| u64::from(length)).sum();
        let (mut ids, mut end) = ((count <= Layout::MAX_POINTS).then(|| Vec::with_capacity(count as usize))?, 0_u64);
        for &(gap, length) in &self.0 {
            let start = end.checked_add_signed(gap)?;
            end = start.checked_add(length.into()).filter(|&end| end <= unknowns)?;
            ids.extend(start..end);
        }
        Some(ids.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_come_back_in_any_order_unless_one_is_out_of_range() {
        let ids = [7, 8, 9, 40, 2, 3, 0];
        assert_eq!(Runs::of(&ids).ids(41).as_deref(), Some(&ids[..]));
        assert!(Runs::of(&ids).ids(40).is_none());
    }
}
