//! The places of a window that have an active cell.

use std::ops::Range;

use freewheel_numerics::Slab;

pub const NO_COLUMN: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Columns {
    /// The window's first row in the whole grid.
    pub first_row: u32,
    /// The first column of each of its rows, and then the number of columns.
    pub starts: Slab<u32>,
    /// Where each lies along x in the whole grid. That rises within a row.
    pub x: Slab<u32>,
    /// The point of each one's highest active cell. Those beneath follow it.
    pub first_points: Slab<u32>,
}

impl Columns {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.x.len()
    }

    pub fn is_empty(&self) -> bool {
        self.x.is_empty()
    }

    /// The window's rows in the whole grid.
    pub fn rows(&self) -> Range<u32> {
        self.first_row..self.first_row + (self.starts.len() - 1) as u32
    }

    /// The columns in a row of the whole grid.
    #[inline]
    pub fn of_row(&self, row: u32) -> Range<usize> {
        let ends = self.starts.get(row.wrapping_sub(self.first_row) as usize..).and_then(<[u32]>::first_chunk);
        ends.map_or(0..0, |&[start, end]| start as usize..end as usize)
    }

    /// The column at a row and an x of the whole grid.
    pub fn at(&self, [row, x]: [u32; 2]) -> Option<usize> {
        let columns = self.of_row(row);
        Some(columns.start + self.x[columns].binary_search(&x).ok()?)
    }

    /// The row and the x of each in turn.
    pub fn places(&self) -> impl Iterator<Item = [u32; 2]> {
        self.rows().flat_map(|row| self.x[self.of_row(row)].iter().map(move |&x| [row, x]))
    }

    pub fn place(&self, column: usize) -> [u32; 2] {
        [self.first_row + self.starts[1..].partition_point(|&end| end as usize <= column) as u32, self.x[column]]
    }

    /// For each, the columns to its north, west, east and south, or [`NO_COLUMN`].
    pub fn beside(&self) -> Vec<[u32; 4]> {
        let (x, mut beside) = (&*self.x, vec![[NO_COLUMN; 4]; self.len()]);
        for row in self.rows() {
            let (columns, mut under) = (self.of_row(row), self.of_row(row + 1).peekable());
            for column in columns.clone() {
                if column + 1 < columns.end && x[column] + 1 == x[column + 1] {
                    (beside[column][2], beside[column + 1][1]) = (column as u32 + 1, column as u32);
                }
                while under.next_if(|&south| x[south] < x[column]).is_some() {}
                if let Some(south) = under.next_if(|&south| x[south] == x[column]) {
                    (beside[column][3], beside[south][0]) = (south as u32, column as u32);
                }
            }
        }
        beside
    }
}
