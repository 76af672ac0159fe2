//! A block's statistics through time: of each of its heads, and in an aquifer of each column's water table.
//!
//! The sums after a step follow from those before it and from its heads alone. So they are stored with that step, as its heads
//! are. A step's values are those at its end, and count by its duration. The updates are West's (1979), which lose no digits to
//! a high datum.

use bytes::Bytes;
use freewheel_groundwater::laws::LEAST_WET;

use crate::{Patch, Slab};

/// Before the values come the time so far, the mean of the steps' ends, and the sum of their squared distances from that.
const HEAD: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Statistic {
    Mean,
    Lowest,
    Highest,
    /// The slope of the line of least squares. It is NaN after one step.
    Trend,
}

/// They have four numbers for each value: its mean, its lowest, its highest, and its sum of products with the time.
pub struct Sums(Slab<f64>);

impl Sums {
    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        Slab::from_bytes(bytes).filter(|all| all.len() % 4 == HEAD).map(Self)
    }

    pub fn bytes(&self) -> &Bytes {
        self.0.bytes()
    }

    /// Those of an interval that goes on by this step, or begins with it. `None` if they are of another block.
    pub fn after_step(before: Option<&Self>, patch: &Patch, heads: &[f64], duration: f64) -> Option<Self> {
        Self::with(before, &[heads, &water_table(patch, heads)], duration)
    }

    fn with(before: Option<&Self>, values: &[&[f64]], duration: f64) -> Option<Self> {
        let count = values.iter().map(|part| part.len()).sum::<usize>();
        let mut all = Vec::with_capacity(HEAD + 4 * count);
        let values = values.iter().flat_map(|part| part.iter().copied());
        let Some(Self(before)) = before else {
            all.extend([duration, duration, 0.0]);
            values.for_each(|value| all.extend([value, value, value, 0.0]));
            return Some(Self(all.into()));
        };
        let (&[elapsed, mean_time, spread], before) =
            before.split_first_chunk().filter(|it| it.1.len() == 4 * count)?;
        let end = elapsed + duration;
        let (share, lateness) = (duration / end, end - mean_time);
        let weight = elapsed * share * lateness;
        all.extend([end, mean_time + share * lateness, spread + weight * lateness]);
        values.zip(before.as_chunks().0).for_each(|(value, &[mean, lowest, highest, products])| {
            let rise = value - mean;
            all.extend([mean + share * rise, value.min(lowest), value.max(highest), products + weight * rise]);
        });
        Some(Self(all.into()))
    }

    /// For each head, and then for each column.
    pub fn of(&self, statistic: Statistic) -> Vec<f64> {
        let divisor = if statistic == Statistic::Trend { self.0[HEAD - 1] } else { 1.0 };
        self.0[HEAD..].as_chunks::<4>().0.iter().map(|sums| sums[statistic as usize] / divisor).collect()
    }
}

/// For each of a tile's own columns, the head in its highest cell that is not dry, or else in its lowest.
fn water_table(patch: &Patch, heads: &[f64]) -> Vec<f64> {
    let Some((tile, _)) = patch.stored_tile() else { return Vec::new() };
    let tables = Vec::from_iter((0..tile.layers).map(|layer| tile.table(layer)));
    let mut levels = vec![None; tile.columns.len()];
    tile.for_each_active(|layer, column, point| {
        if let (Some(&head), None | Some((_, true))) = (heads.get(point), levels[column]) {
            let is_dry =
                tables[layer].is_some_and(|it| head <= it.bottom.at(column) + LEAST_WET * it.thickness.at(column));
            levels[column] = Some((head, is_dry));
        }
    });
    levels.into_iter().flatten().map(|(head, _)| head).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uneven_steps_on_a_high_datum_give_the_weighted_mean_and_the_slope_of_their_line() {
        let (mut sums, mut time) = (None, 0.0);
        for duration in [1.0, 3.0, 0.5, 3.5] {
            time += duration;
            sums = Sums::with(sums.as_ref(), &[&[1e9 - 0.25 * time], &[7.0]], duration);
        }
        let sums = Sums::from_bytes(sums.unwrap().bytes().clone()).unwrap();
        let mean_time = (1.0 + 3.0 * 4.0 + 0.5 * 4.5 + 3.5 * 8.0) / 8.0;
        assert!((sums.of(Statistic::Mean)[0] - (1e9 - 0.25 * mean_time)).abs() < 1e-6);
        assert!((sums.of(Statistic::Trend)[0] + 0.25).abs() < 1e-7 && sums.of(Statistic::Trend)[1] == 0.0);
        assert_eq!([sums.of(Statistic::Lowest), sums.of(Statistic::Highest)], [[1e9 - 2.0, 7.0], [1e9 - 0.25, 7.0]]);
        assert!(Sums::with(Some(&sums), &[&[1.0]], 1.0).is_none());
    }
}
