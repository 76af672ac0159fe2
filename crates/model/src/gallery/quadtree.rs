//! One square parcel of the mesh, refined towards its well.
//!
//! Every parcel is split the same number of times, so any cell of the mesh can be numbered without counting others.

use std::collections::BinaryHeap;

/// A parcel's side, in sides of the smallest cell.
pub(super) const SIDE: u32 = 128;
pub(super) const LARGEST: u32 = 16;
pub(super) const CELLS: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Square {
    pub top: u32,
    pub left: u32,
    pub size: u32,
}

pub(super) struct Quadtree {
    pub squares: Vec<Square>,
    /// The square that covers each smallest cell.
    cover: Vec<u8>,
}

impl Quadtree {
    /// Splits, again and again, the square that looks largest from the well.
    pub fn towards(well: (u32, u32)) -> Self {
        let ranked = |square @ Square { top, left, size }: Square| {
            let away = |start: u32, at: u32| u64::from((2 * start + size).abs_diff(2 * at + 1)).pow(2);
            let apparent_area = (u64::from(size * size) << 32) / (1 + away(top, well.0) + away(left, well.1));
            (if size > 1 { apparent_area } else { 0 }, square)
        };
        let mut squares: BinaryHeap<_> = Square { top: 0, left: 0, size: SIDE }.split(LARGEST).map(ranked).collect();
        while squares.len() < CELLS {
            let (_, largest) = squares.pop().expect("a parcel has squares");
            squares.extend(largest.split(largest.size / 2).map(ranked));
        }
        let mut squares: Vec<_> = squares.into_iter().map(|(_, square)| square).collect();
        squares.sort();
        let mut cover = vec![0; (SIDE * SIDE) as usize];
        for (index, &Square { top, left, size }) in squares.iter().enumerate() {
            (top..top + size).for_each(|y| cover[(y * SIDE + left) as usize..][..size as usize].fill(index as u8));
        }
        Self { squares, cover }
    }

    pub fn square_at(&self, y: u32, x: u32) -> usize {
        self.cover[(y * SIDE + x) as usize].into()
    }
}

impl Square {
    fn split(self, size: u32) -> impl Iterator<Item = Self> {
        let steps = move |start| (start..start + self.size).step_by(size as usize);
        steps(self.top).flat_map(move |top| steps(self.left).map(move |left| Self { top, left, size }))
    }
}
