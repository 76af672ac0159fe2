//! The initial heads of a block's own cells, which decide the levels that no equation holds.

use crate::Slab;

/// They are stored as runs of rows with one value, since a column's cells mostly share theirs.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct InitialHeads {
    /// The row after each run.
    pub(crate) ends: Slab<u32>,
    /// Infinite where there is none.
    pub(crate) heads: Slab<f64>,
}

impl InitialHeads {
    /// From one for each own row. One that is not finite counts as none.
    pub fn new(heads: impl IntoIterator<Item = f64>) -> Self {
        let mut runs = Vec::<(u32, f64)>::new();
        for (end, head) in (1..).zip(heads) {
            let head = if head.is_finite() { head } else { f64::INFINITY };
            runs.pop_if(|(_, last)| *last == head);
            runs.push((end, head));
        }
        runs.pop_if(|(_, last)| last.is_infinite());
        Self { ends: runs.iter().map(|run| run.0).collect(), heads: runs.iter().map(|run| run.1).collect() }
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    pub(super) fn at(&self, row: usize) -> Option<f64> {
        let run = self.ends.partition_point(|&end| end as usize <= row);
        self.heads.get(run).copied().filter(|head| head.is_finite())
    }
}
