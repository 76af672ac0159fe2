//! How a region's active cells are spread along one axis, and where a cut across that axis might fall.

use std::ops::Range;

use super::weights::Weights;
use crate::Tile;

/// Running sums over a region's rows of squares, or its columns, from the first that is occupied to the last.
pub(super) struct Profile {
    start: u32,
    /// `before[k]` is what the first `k` lines hold.
    before: Vec<Load>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    weight: f64,
    /// Squares that have an active cell. Each block needs one.
    occupied: u32,
}

/// A region's first lines, and how many of its blocks they get.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Half {
    pub lines: u32,
    pub blocks: u32,
}

impl Profile {
    /// By rows and by columns, of some squares that are not all empty.
    pub fn both(weights: &Weights, squares: &Tile) -> [Self; 2] {
        let (mut rows, mut columns) = (Vec::new(), vec![Load::default(); squares.columns.len()]);
        for line in weights.lines(squares) {
            let mut row = Load::default();
            for (&weight, column) in line.iter().zip(&mut columns) {
                let square = Load { weight: weight.into(), occupied: (weight > 0.0).into() };
                (row, *column) = (row.and(square), column.and(square));
            }
            rows.push(row);
        }
        [Self::trimmed(squares.rows.start, &rows), Self::trimmed(squares.columns.start, &columns)]
    }

    fn trimmed(start: u32, lines: &[Load]) -> Self {
        let is_occupied = |line: &Load| line.occupied > 0;
        let ends = lines.iter().position(is_occupied).zip(lines.iter().rposition(is_occupied));
        let (first, last) = ends.expect("a region has an occupied square for each block");
        let mut before = vec![Load::default(); last - first + 2];
        (first..=last).enumerate().for_each(|(at, line)| before[at + 1] = before[at].and(lines[line]));
        Self { start: start + first as u32, before }
    }

    pub fn extent(&self) -> Range<u32> {
        self.start..self.start + self.lines()
    }

    /// About how many occupied squares a cut after so many lines runs between.
    pub fn width_at(&self, lines: u32) -> u32 {
        let occupied = |line: usize| self.before[line + 1].occupied - self.before[line].occupied;
        occupied(lines as usize - 1).min(occupied(lines as usize))
    }

    /// The cut that leaves the least weight to a block of the heavier side, if the first side takes any of these shares.
    pub fn most_even(&self, shares: Range<u32>, blocks: u32) -> Option<Half> {
        let halves = (1..self.lines()).flat_map(|lines| shares.clone().map(move |blocks| Half { lines, blocks }));
        let heavier = |half: Half| {
            let first = self.before[half.lines as usize].weight;
            let second = self.all().weight - first;
            ((first / f64::from(half.blocks)).max(second / f64::from(blocks - half.blocks)), half)
        };
        let possible = halves.filter(|&half| self.has_room(half, blocks));
        possible.map(heavier).min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, half)| half)
    }

    /// A cut that is possible wherever there are two lines.
    pub fn first_line(&self, blocks: u32) -> Half {
        Half { lines: 1, blocks: blocks.saturating_sub(self.all().occupied - self.before[1].occupied).max(1) }
    }

    /// Cuts through the narrowest necks and straits, with the shares that their sides' weights suggest.
    pub fn narrows(&self, blocks: u32) -> impl Iterator<Item = Half> {
        const MOST: usize = 3;
        let width = |lines| self.width_at(lines);
        let is_neck = |&lines: &u32| width(lines) < width(lines - 1) && width(lines) <= width(lines + 1);
        let mut necks = Vec::from_iter((2..self.lines().saturating_sub(1)).filter(is_neck));
        necks.sort_by_key(|&lines| width(lines));
        necks.into_iter().take(MOST).flat_map(move |lines| {
            let share = f64::from(blocks) * self.before[lines as usize].weight / self.all().weight;
            [share.floor(), share.ceil()].map(|share| Half { lines, blocks: share as u32 })
        })
    }

    /// Those that are possible of a cut, and of the cuts one line before and after it.
    pub fn around(&self, half: Half, blocks: u32) -> impl Iterator<Item = Half> {
        let near = (half.lines - 1..half.lines + 2).map(move |lines| Half { lines, ..half });
        near.filter(move |&half| self.has_room(half, blocks))
    }

    /// Whether each side gets a block, and has an occupied square for each that it gets.
    fn has_room(&self, half: Half, blocks: u32) -> bool {
        let first = self.before[half.lines as usize].occupied;
        (1..=first.min(blocks - 1)).contains(&half.blocks) && blocks - half.blocks <= self.all().occupied - first
    }

    fn lines(&self) -> u32 {
        self.before.len() as u32 - 1
    }

    fn all(&self) -> Load {
        self.before[self.before.len() - 1]
    }
}

impl Load {
    fn and(self, other: Self) -> Self {
        Self { weight: self.weight + other.weight, occupied: self.occupied + other.occupied }
    }
}
