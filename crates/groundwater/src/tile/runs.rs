//! Columns in runs, within which each neighbour is a fixed number of columns away.

use std::ops::Range;

use super::Columns;

/// Columns side by side, whose neighbours to the north and to the south are consecutive too, or all absent.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Run {
    pub columns: Range<usize>,
    /// Those of the first.
    pub north: Option<usize>,
    pub south: Option<usize>,
    /// Whether the last has one to its east.
    pub goes_on: bool,
}

impl Columns {
    /// Those of some rows of the whole grid, in order.
    pub(super) fn runs(&self, rows: Range<u32>) -> impl Iterator<Item = Run> {
        let x = &*self.x;
        let unbroken = move |columns: Range<usize>| {
            count_while(columns.len(), |k| (x[columns.start + k] - x[columns.start]) as usize == k)
        };
        rows.flat_map(move |row| {
            let (mut own, mut others) = (self.of_row(row), [row.wrapping_sub(1), row + 1].map(|row| self.of_row(row)));
            std::iter::from_fn(move || {
                let first = *x[own.clone()].first()?;
                let mut length = own.len();
                let [north, south] = others.each_mut().map(|others| {
                    others.start += count_while(others.len(), |k| x[others.start + k] < first);
                    let gap = (*x[others.clone()].first()? - first) as usize;
                    length = if gap == 0 {
                        unbroken(others.start..others.end.min(others.start + length))
                    } else {
                        length.min(gap)
                    };
                    (gap == 0).then_some(others.start)
                });
                let reach = unbroken(own.start..own.end.min(own.start + length + 1));
                let columns = own.start..own.start + length.min(reach);
                own.start = columns.end;
                Some(Run { columns, north, south, goes_on: reach > length })
            })
        })
    }
}

/// For how many of the first numbers something holds, which fails for all after those. It is quick if they are few.
#[inline(always)]
pub(super) fn count_while(most: usize, holds: impl Fn(usize) -> bool) -> usize {
    let (mut count, mut step) = (0, 1);
    while count + step <= most && holds(count + step - 1) {
        (count, step) = (count + step, 2 * step);
    }
    while step > 1 {
        step /= 2;
        count += if count + step <= most && holds(count + step - 1) { step } else { 0 };
    }
    count
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tile::NO_COLUMN;

    #[test]
    fn they_give_each_column_the_neighbours_of_the_plain_table() {
        for (width, gaps) in [(1, [2, 3, 1, 7, 5]), (90, [2, 3, 1, 7, 5]), (300, [97, 500, 31, 500, 500])] {
            let rows = gaps.map(|gap| Vec::from_iter((0..width).filter(|x| (x + 1) % gap != 0 && x / 40 != gap % 7)));
            let starts = (0..=rows.len()).map(|row| rows[..row].concat().len() as u32).collect();
            let columns = Columns { starts, x: rows.concat().into(), ..Columns::default() };
            let found = columns.runs(columns.rows()).flat_map(|Run { columns, north, south, goes_on }| {
                (0..columns.len()).map(move |k| {
                    let east = (goes_on || k + 1 < columns.len()).then_some(columns.start + 1);
                    [north, east, south].map(|first| first.map_or(NO_COLUMN, |first| (first + k) as u32))
                })
            });
            let expected = columns.beside().into_iter().map(|[north, _, east, south]| [north, east, south]);
            assert_eq!(Vec::from_iter(found), Vec::from_iter(expected));
        }
    }
}
