//! Reading [`Stencils`](super::stencils::Stencils) back as sparse rows, one at a time.

use super::stencils::{BELOW, DIAGONAL, EAST, Half, SOUTH, Stack, bits};
use crate::Stencil;

pub struct StencilCursor<'a> {
    stacks: &'a [Stack],
    halves: &'a [Half],
    /// The stack that was last read, as its index, its first point and how many points it has.
    index: usize,
    first: u32,
    depth: u32,
    /// The first point of each stack beside it, and how many points from the top lie in the same layers in all five.
    beside: [u32; 4],
    level: u32,
    /// The row that was last read.
    columns: [u32; 7],
    values: Stencil,
}

impl<'a> StencilCursor<'a> {
    pub(super) fn new(stacks: &'a [Stack], halves: &'a [Half]) -> Self {
        Self {
            stacks,
            halves,
            index: 0,
            first: 0,
            depth: 0,
            beside: [0; 4],
            level: 0,
            columns: [0; 7],
            values: [0.0; 7],
        }
    }

    #[inline(always)]
    pub(super) fn row(&mut self, point: u32) -> (&[u32], &[f64]) {
        if point.wrapping_sub(self.first) >= self.depth {
            self.seek(point);
        }
        let (down, halves) = (point - self.first, self.halves);
        if down >= self.level {
            return self.any_row(point);
        }
        // Nearly every cell has all four neighbours beside it, so each entry's place is known beforehand.
        let [north, west, east, south] = self.beside.map(|first| first + down);
        let (own, to_north, to_west) =
            (halves[point as usize], halves[north as usize][SOUTH], halves[west as usize][EAST]);
        let (has_above, has_below) = (down > 0, down + 1 < self.depth);
        let to_above = if has_above { halves[point as usize - 1][BELOW] } else { 1.0 };
        let to_below = if has_below { own[BELOW] } else { 1.0 };
        let has_every_entry = ((to_north * to_west) * (to_above * to_below) * (own[EAST] * own[SOUTH])).abs() > 0.0;
        if !has_every_entry {
            return self.any_row(point);
        }
        self.columns = [north, west, point.wrapping_sub(1), point, point + 1, east, south];
        self.values = [to_north, to_west, to_above, own[DIAGONAL], to_below, own[EAST], own[SOUTH]];
        if !has_above {
            (self.columns[1], self.columns[2], self.values[1], self.values[2]) = (north, west, to_north, to_west);
        }
        if !has_below {
            (self.columns[4], self.columns[5], self.values[4], self.values[5]) = (east, south, own[EAST], own[SOUTH]);
        }
        let entries = usize::from(!has_above)..6 + usize::from(has_below);
        (&self.columns[entries.clone()], &self.values[entries])
    }

    /// The point across each face and the entry for it, which is 0 where there is none.
    pub(super) fn stencil(&mut self, point: u32) -> ([u32; 7], Stencil) {
        if point.wrapping_sub(self.first) >= self.depth {
            self.seek(point);
        }
        let (stack, down) = (&self.stacks[self.index], point - self.first);
        let bit = bits(stack.layers).nth(down as usize).expect("a stack has a layer for each point");
        let [north, west, east, south] = stack.beside.map(|index| self.stacks.get(index as usize)?.point_in(bit));
        let [above, below] = [(down > 0).then(|| point - 1), (down + 1 < self.depth).then_some(point + 1)];
        let face = |other: Option<u32>, holder: Option<u32>, slot: usize| {
            other.zip(holder).map_or((point, 0.0), |(other, holder)| (other, self.halves[holder as usize][slot]))
        };
        let own = Some(point);
        let faces = [
            face(north, north, SOUTH),
            face(west, west, EAST),
            face(above, above, BELOW),
            face(own, own, DIAGONAL),
            face(below, own, BELOW),
            face(east, own, EAST),
            face(south, own, SOUTH),
        ];
        (faces.map(|face| face.0), faces.map(|face| face.1))
    }

    #[inline(never)]
    fn any_row(&mut self, point: u32) -> (&[u32], &[f64]) {
        let ((columns, values), mut count) = (self.stencil(point), 0);
        for (column, value) in columns.into_iter().zip(values).filter(|&(_, value)| value != 0.0) {
            (self.columns[count], self.values[count]) = (column, value);
            count += 1;
        }
        (&self.columns[..count], &self.values[..count])
    }

    #[inline]
    fn seek(&mut self, point: u32) {
        let is_next = self.stacks.get(self.index + 1).is_some_and(|stack| stack.points().contains(&point));
        self.index =
            if is_next { self.index + 1 } else { self.stacks.partition_point(|stack| stack.points[1] <= point) };
        let (stack, mut differing) = (&self.stacks[self.index], 0);
        for (first, &index) in self.beside.iter_mut().zip(&stack.beside) {
            let (their_first, their_layers) =
                self.stacks.get(index as usize).map_or((0, 0), |it| (it.points[0], it.layers));
            (*first, differing) = (their_first, differing | (their_layers ^ stack.layers));
        }
        (self.first, self.depth) = (stack.points[0], stack.points[1] - stack.points[0]);
        let above_those = |differing: u64| (stack.layers & ((1 << differing.trailing_zeros()) - 1)).count_ones();
        self.level = if differing == 0 { self.depth } else { above_those(differing) };
    }
}
