//! Each column's neighbours in four bytes, for whoever keeps them as long as the tile.

use crate::tile::{Columns, NO_COLUMN};

#[derive(Debug)]
pub struct Beside {
    /// The lower bits of two numbers for each column. One is twice the way back to the north, plus 1 if there is a column to the
    /// west. The other is the same for the south and the east. A way of 0 leads to none.
    lower: Vec<[u16; 2]>,
    /// It ends after the last that is not zero, so only a very wide tile has any.
    upper: Vec<[u16; 2]>,
}

impl Beside {
    pub fn new(columns: &Columns) -> Self {
        let (x, mut beside) = (&*columns.x, Self { lower: Vec::with_capacity(columns.len()), upper: Vec::new() });
        for row in columns.rows() {
            let (own, mut others) =
                (columns.of_row(row), [row.wrapping_sub(1), row + 1].map(|row| columns.of_row(row)));
            for column in own.clone() {
                let has_west = column > own.start && x[column - 1] + 1 == x[column];
                let mut numbers = [has_west, column + 1 < own.end && x[column] + 1 == x[column + 1]].map(u32::from);
                for (number, others) in numbers.iter_mut().zip(&mut others) {
                    while others.start < others.end && x[others.start] <= x[column] {
                        *number +=
                            if x[others.start] == x[column] { 2 * others.start.abs_diff(column) as u32 } else { 0 };
                        others.start += 1;
                    }
                }
                if (numbers[0] | numbers[1]) >> 16 != 0 {
                    beside.upper.resize(column, [0; 2]);
                    beside.upper.push(numbers.map(|number| (number >> 16) as u16));
                }
                beside.lower.push(numbers.map(|number| number as u16));
            }
        }
        beside
    }

    /// How many columns there are.
    #[inline(always)]
    pub fn count(&self) -> usize {
        self.lower.len()
    }

    /// As [`Columns::beside`] has them.
    #[inline(always)]
    pub fn of(&self, column: usize) -> [u32; 4] {
        let (lower, upper, own) = (self.lower[column], self.upper.get(column).unwrap_or(&[0; 2]), column as u32);
        let [back, on] = [0, 1].map(|k| u32::from(lower[k]) | u32::from(upper[k]) << 16);
        [own - back / 2, own - back % 2, own + on % 2, own + on / 2].map(|it| if it == own { NO_COLUMN } else { it })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn they_are_those_of_the_plain_table_however_wide_the_rows() {
        for width in [1, 9, 70_000] {
            let rows = [2, 3, 1, 7, 5].map(|gap| Vec::from_iter((0..width).filter(|x| (x + 1) % gap != 0)));
            let starts = (0..=rows.len()).map(|row| rows[..row].concat().len() as u32).collect();
            let columns = Columns { starts, x: rows.concat().into(), ..Columns::default() };
            let beside = Beside::new(&columns);
            assert_eq!(Vec::from_iter((0..beside.count()).map(|column| beside.of(column))), columns.beside());
        }
    }
}
