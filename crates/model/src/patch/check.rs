//! Everything that a patch promises, checked, so that its users may index without looking.

use std::hint::select_unpredictable;

use super::TilePoints;
use crate::{Entries, Grid, Layout, Patch, Remedy, Result, Sparse, Tile, error::ensure};

impl Patch {
    /// Checks that a decoded patch is one of this valid layout's.
    pub fn fits(&self, layout: &Layout) -> Result<()> {
        let block = self.block;
        let known = |block: crate::BlockId| block.index() < layout.blocks.len();
        ensure!(known(block), "there is no block {block} among the layout's {}", layout.blocks.len());
        self.terms.iter().try_for_each(|terms| layout.specimens.check(terms.kind))?;
        let (info, own) = (layout.block(block), self.own_rows());
        let is_placed = || match &self.entries {
            Entries::Tile(rows) => {
                let points = TilePoints::of_columns(layout, block, &rows.points, self.within.clone());
                let is_full = |(grid, tile): (Grid, _)| {
                    grid.around(tile, layout.overlap + 1).area() * u64::from(grid.layers) == self.ids.len() as u64
                };
                (layout.has_holes() || layout.tile(block).is_some_and(is_full))
                    && points.is_some_and(|points| self.neighbours == points.neighbours())
            }
            _ => {
                self.ids.iter().all(|&id| id < layout.unknowns)
                    && layout.any_tile(block).is_none_or(|(grid, tile)| self.is_tile_of(layout, grid, tile))
            }
        };
        ensure!(
            self.overlap() == layout.overlap as usize
                && self.terms.is_some() == layout.nonlinear.is_some()
                && own == info.rows as usize
                && info.span.contains(&self.ids.at(0))
                && info.span.contains(&self.ids.at(own - 1))
                && self.neighbours.iter().all(|neighbour| known(neighbour.block))
                && self.cells.is_some() == layout.underlying.is_some()
                && is_placed(),
            "block {block} was cut for another layout; load the model again"
        );
        Ok(())
    }

    fn is_tile_of(&self, layout: &Layout, grid: Grid, tile: &Tile) -> bool {
        let is_full = grid.around(tile, layout.overlap + 1).area() * u64::from(grid.layers) == self.ids.len() as u64;
        let is_sound = |points: TilePoints| self.neighbours == points.neighbours() && points.has_only_faces(self);
        (is_full || layout.active() < grid.cells())
            && TilePoints::of_cells(
                layout,
                self.block,
                self.cells.clone().unwrap_or_else(|| self.ids.listed()),
                self.within.clone(),
            )
            .is_some_and(is_sound)
    }

    pub(super) fn check(&self) -> Result<()> {
        // Tiles and stencils were checked as they were opened.
        if self.tile_rows().is_none() {
            self.check_points()?;
        }
        if let Entries::Sparse(rows) = &self.entries {
            self.check_rows(rows)?;
        }
        self.check_terms()?;
        self.check_remedy()?;
        self.check_neighbours()
    }

    fn check_terms(&self) -> Result<()> {
        let Some(terms) = self.terms.as_ref().filter(|_| self.tile_rows().is_none()) else { return Ok(()) };
        terms.check_counts(self.stored_rows())?;
        let (mut equations, ids) = (self.equations(), &*self.ids);
        (0..self.stored_rows()).filter(|&point| terms.are_in(point)).try_for_each(|point| {
            equations.at(point).nonlinear.map_or(Ok(()), |(_, row)| terms.check_row(ids[point], row))
        })
    }

    pub(super) fn check_remedy(&self) -> Result<()> {
        let Some(Remedy { row_scales, column_scales, pins, levels, parts, islands, drained, initial_heads }) =
            &self.remedy
        else {
            return Ok(());
        };
        ensure!(
            [(self.stored_rows(), self.ids.len()), (0, 0)].contains(&(row_scales.len(), column_scales.len()))
                && row_scales.iter().chain(column_scales.iter()).all(|scale| scale.is_normal())
                && ascends(pins)
                && pins.last().is_none_or(|&pin| (pin as usize) < self.stored_rows())
                && [levels.len(), parts.len()].iter().all(|count| [0, pins.len()].contains(count))
                && [0, self.own_rows()].contains(&islands.len())
                && initial_heads.ends.len() == initial_heads.heads.len()
                && ascends(&initial_heads.ends)
                && drained.values().all(|part| part.level.is_finite())
                && levels.iter().all(|level| level.is_finite()),
            "its remedy does not fit it"
        );
        Ok(())
    }

    fn check_points(&self) -> Result<()> {
        let (within, points) = (&self.within, self.ids.len());
        ensure!(
            within[0] > 0
                && self.cells().len() == points
                && within.is_sorted()
                && within[within.len() - 1] as usize == points,
            "its points are miscounted"
        );
        for distance in 0..within.len() {
            let shell = self.shell(distance);
            ensure!(ascends(&self.ids[shell.start as usize..shell.end as usize]), "its points are out of order");
        }
        Ok(())
    }

    fn check_rows(&self, rows: &Sparse) -> Result<()> {
        let (ids, starts, columns, values) = (&*self.ids, &*rows.starts, &*rows.columns, &*rows.values);
        ensure!(
            starts.len() == self.within[self.overlap()] as usize + 1
                && starts[0] == 0
                && ascends(starts)
                && starts[starts.len() - 1] as usize == columns.len()
                && values.len() == columns.len(),
            "its entries are miscounted"
        );
        ensure!(values.iter().fold(true, |all, value| all & value.is_finite()), "an entry is not finite");
        match self.ring_before_a_run() {
            // Such a ring may be too large for the cache, and the order of its ids is known without them.
            Some(before) => self.check_columns(rows, |point| rank_about_a_run(point, self.within[0], before).into()),
            None => self.check_columns(rows, |point| ids[point as usize]),
        }
    }

    /// If there is no overlap and the own rows are a run of numbers, how many of the ring's come before it.
    fn ring_before_a_run(&self) -> Option<u32> {
        let (own, ring) = self.ids.split_at(self.own_rows());
        let (first, last) = (own[0], own[own.len() - 1]);
        let before = ring.partition_point(|&id| id < first);
        let is_run = last - first == own.len() as u64 - 1 && ring.get(before).is_none_or(|&id| id > last);
        (is_run && self.overlap() == 0).then_some(before as u32)
    }

    /// `rank` orders the points as their row numbers do.
    fn check_columns(&self, rows: &Sparse, rank: impl Fn(u32) -> u64) -> Result<()> {
        let (ids, starts, columns, values) = (&*self.ids, &*rows.starts, &*rows.columns, &*rows.values);
        for distance in 0..=self.overlap() {
            let reach = self.within[distance + 1];
            for point in self.shell(distance) {
                let entries = starts[point as usize] as usize..starts[point as usize + 1] as usize;
                let (mut previous, mut in_order, mut diagonal) = (None, true, 0);
                for (entry, &column) in columns[entries.clone()].iter().enumerate() {
                    // Out of reach is `None`, which follows nothing.
                    let id = (column < reach).then(|| rank(column));
                    in_order &= id > previous;
                    diagonal = if column == point { entries.start + entry + 1 } else { diagonal };
                    previous = id;
                }
                let row = || ids[point as usize];
                ensure!(in_order, "row {}'s columns are out of order or out of reach", row());
                ensure!(diagonal > 0 && values[diagonal - 1] != 0.0, "row {} has no diagonal", row());
            }
        }
        Ok(())
    }

    fn check_neighbours(&self) -> Result<()> {
        ensure!(self.neighbours.is_sorted_by(|a, b| a.block < b.block), "its neighbours are out of order");
        let lie_in = |points: &[u32], distance| {
            let shell = self.shell(distance);
            ascends(points) && [points.first(), points.last()].into_iter().flatten().all(|end| shell.contains(end))
        };
        let mut imported = vec![false; self.ids.len() - self.own_rows()];
        for neighbour in &self.neighbours {
            let block = neighbour.block;
            ensure!(block != self.block, "it is its own neighbour");
            ensure!(neighbour.exports.iter().all(|points| lie_in(points, 0)), "its exports to {block} are not its own");
            for (nearer, points) in neighbour.imports.iter().enumerate() {
                ensure!(lie_in(points, nearer + 1), "its imports from {block} are misplaced");
                for &point in points.iter() {
                    let again = std::mem::replace(&mut imported[point as usize - self.own_rows()], true);
                    ensure!(!again, "a point has two owners");
                }
            }
        }
        ensure!(!imported.contains(&false), "a point has no owner");
        Ok(())
    }
}

/// A point's place in order of row number, where the `own` points are a run with so many of the ring `before` it.
fn rank_about_a_run(point: u32, own: u32, before: u32) -> u32 {
    let in_ring = point.wrapping_sub(own);
    select_unpredictable(
        point < own,
        point.wrapping_add(before),
        select_unpredictable(in_ring < before, in_ring, point),
    )
}

/// Never stops early, so that it vectorises.
fn ascends<T: Ord>(numbers: &[T]) -> bool {
    numbers.iter().zip(numbers.iter().skip(1)).fold(true, |all, (a, b)| all & (a < b))
}
