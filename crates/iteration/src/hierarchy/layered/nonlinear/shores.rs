//! Keeping the cells of a ring from following a coarse point that is in other water.
//!
//! A ring's weights are those of set-up, when every cell is wet. If a film on a slope followed the pond below it up by a centimetre,
//! it would pour a flood into that pond, which would rise further. So a cell follows a point's *news*, which is what its value differs
//! by from that of the cell's owner, only across faces where the head drops by little beside the depth of water.
//!
//! For that an owner sends its values of those points after its detail. A ring with no steep face is left as it is.

use freewheel_groundwater::laws::Extent;
use freewheel_numerics::grid::{Follower, Frame, Place};

use crate::hierarchy::layered::cells::Cells;

/// A face passes all news while the head drops across it by up to the first part of the depth, and none from the second on.
const GENTLE: f64 = 0.1;
const STEEP: f64 = 0.4;
const NONE: u32 = u32::MAX;

/// A cell of the ring that may hold a water table.
struct Cell {
    /// Its place among the side's followers.
    follower: u32,
    /// Its layer and its column in the tile.
    of_tile: [u32; 2],
    extent: Extent,
    /// For each end of its stretch: its place among the side's, and the next cell on the way there.
    ends: [u32; 2],
    towards: [u32; 2],
}

/// What passes between a frame and one neighbour.
struct Side {
    cells: Vec<Cell>,
    /// The points that the imports follow, and those that the exports do. Both are empty if no such cell has a water table.
    ends: [Vec<u32>; 2],
    /// The latest detail, and then the owner's values at the ends.
    heard: Vec<f64>,
    /// The cells whose weights are not those of set-up, with what must be added to those.
    amends: Vec<(u32, [f64; 2])>,
}

pub(super) struct Shores(Vec<Side>);

impl Shores {
    pub fn new(frame: &Frame, cells: &Cells, neighbours: usize) -> Self {
        let columns = if cells.tile.tables.is_empty() { Vec::new() } else { cells.columns_of_frame() };
        Self((0..neighbours).map(|neighbour| Side::new(frame, frame.followers(neighbour), cells, &columns)).collect())
    }

    pub fn export(&self, frame: &Frame, neighbour: usize) -> Vec<f64> {
        let mut message = frame.export(neighbour);
        message.extend(self.0[neighbour].ends[1].iter().map(|&point| frame.coarse_values()[point as usize]));
        message
    }

    pub fn import(&mut self, frame: &mut Frame, neighbour: usize, message: &[f64]) {
        let (side, followers) = (&mut self.0[neighbour], frame.followers(neighbour)[0]);
        side.amends.clear();
        let Some((detail, _)) = message.split_at_checked(followers.len()) else { return };
        if message.len() == followers.len() + side.ends[0].len() {
            message.clone_into(&mut side.heard);
            side.weigh(followers);
        }
        if side.amends.is_empty() { frame.import(neighbour, detail) } else { side.amend(frame, neighbour, None) }
    }

    /// Makes the detail that puts the ring where it should be for these coarse values, or else for the frame's present ones.
    pub fn amend(&self, frame: &mut Frame, values: Option<&[f64]>) {
        let sides = self.0.iter().enumerate().filter(|(_, side)| !side.amends.is_empty());
        sides.for_each(|(neighbour, side)| side.amend(frame, neighbour, values));
    }

    /// Of a tile whose cells have the same roles.
    pub fn take_extents(&mut self, cells: &Cells) {
        for cell in self.0.iter_mut().flat_map(|side| &mut side.cells) {
            cell.extent = extent(cells, cell.of_tile[0] as usize, cell.of_tile[1] as usize).unwrap_or(cell.extent);
        }
    }

    pub fn begin(&mut self) {
        self.0.iter_mut().for_each(|side| side.amends.clear());
    }
}

/// `None` for a cell that is confined.
fn extent(cells: &Cells, layer: usize, column: usize) -> Option<Extent> {
    let table = cells.tile.table(layer)?;
    Some(Extent { bottom: table.bottom.at(column), thickness: table.thickness.at(column) })
        .filter(|it| it.bottom.is_finite())
}

impl Side {
    /// `columns` has the tile's number for each of the frame's.
    fn new(frame: &Frame, followers: [&[Follower]; 2], cells: &Cells, columns: &[u32]) -> Self {
        let column = |slot: u32| columns[slot as usize / cells.width] as usize;
        let layer = |slot: u32| slot as usize % cells.width;
        // The columns are known only if there is a water table.
        let extent = |it: &Follower| {
            cells.tile.table(layer(it.slot)).and_then(|_| extent(cells, layer(it.slot), column(it.slot)))
        };
        let place = |slot: u32| cells.tile.columns.place(column(slot));
        let ends = followers.map(|followers| {
            let points = followers.iter().filter(|it| extent(it).is_some()).flat_map(|it| it.points);
            let slot = |point: u32| Some((*frame.coarse_points().get(point as usize)?, point));
            let mut ends = Vec::from_iter(points.filter_map(slot));
            ends.dedup();
            ends.sort_by_cached_key(|it| (place(it.0), layer(it.0)));
            ends.dedup();
            Vec::from_iter(ends.into_iter().map(|it| it.1))
        });
        let wet = Vec::from_iter((0..).zip(followers[0]).filter_map(|(k, it)| Some((k, it, extent(it)?))));
        let keys = Vec::from_iter(wet.iter().map(|it| (place(it.1.slot), layer(it.1.slot))));
        let of_ends = Vec::from_iter(ends[0].iter().map(|&point| frame.coarse_points()[point as usize]));
        let of_ends = Vec::from_iter(of_ends.into_iter().map(|slot| (place(slot), layer(slot))));
        let cell = |(&(follower, it, extent), &(own, in_layer)): (&(u32, &Follower, Extent), &(Place, usize))| {
            let end = |point: u32| frame.coarse_points().get(point as usize).map(|&slot| (place(slot), layer(slot)));
            let ends = it.points.map(end);
            let next = |(end, _): (Place, usize)| {
                let next = [0, 1].map(|axis| own[axis].wrapping_add_signed(end[axis].cmp(&own[axis]) as i32));
                keys.binary_search(&(next, in_layer)).ok().filter(|_| next != own)
            };
            let number = |found: Option<usize>| found.map_or(NONE, |it| it as u32);
            Cell {
                follower,
                of_tile: [in_layer as u32, column(it.slot) as u32],
                extent,
                ends: ends.map(|end| number(end.and_then(|end| of_ends.binary_search(&end).ok()))),
                towards: ends.map(|end| number(end.and_then(next))),
            }
        };
        Self { cells: wet.iter().zip(&keys).map(cell).collect(), ends, heard: Vec::new(), amends: Vec::new() }
    }

    fn weigh(&mut self, followers: &[Follower]) {
        let (cells, (detail, theirs)) = (&self.cells, self.heard.split_at(followers.len()));
        let weights = |cell: &Cell| followers[cell.follower as usize].weights.map(f64::from);
        let head = |cell: &Cell| {
            let of_end = |end: usize| theirs.get(cell.ends[end] as usize).map_or(0.0, |it| weights(cell)[end] * it);
            detail[cell.follower as usize] + of_end(0) + of_end(1)
        };
        let heads = Vec::from_iter(cells.iter().map(head));
        let passed = |k: usize, other: usize| {
            let depth = |k: usize| heads[k] - cells[k].extent.bottom;
            let depth = |k: usize| if depth(k) < cells[k].extent.thickness { depth(k) } else { f64::INFINITY };
            let steepness = (heads[k] - heads[other]).abs() / depth(k).min(depth(other));
            if steepness >= 0.0 { ((STEEP - steepness) / (STEEP - GENTLE)).clamp(0.0, 1.0) } else { 0.0 }
        };
        // How much of each end's news gets to each cell. The cells are in order, and the first end is the earlier.
        let mut reach = vec![[1.0; 2]; cells.len()];
        let ways = (0..cells.len()).map(|k| (k, 0)).chain((0..cells.len()).rev().map(|k| (k, 1)));
        for (k, end) in ways.filter(|&(k, end)| cells[k].towards[end] != NONE) {
            let next = cells[k].towards[end] as usize;
            reach[k][end] = reach[next][end] * passed(k, next);
        }
        for (k, [a, b]) in (0..).zip(reach).filter(|it| it.1 != [1.0; 2]) {
            let [first, second] = weights(&cells[k as usize]);
            // What one end loses goes to the other, as far as that reaches.
            let joined = [first, second].map(|it| f64::from(it > 0.0));
            let new = [joined[0] * a * (first + second * (1.0 - b)), joined[1] * b * (second + first * (1.0 - a))];
            self.amends.push((k, [new[0] - first, new[1] - second]));
        }
    }

    fn amend(&self, frame: &mut Frame, neighbour: usize, values: Option<&[f64]>) {
        let (detail, theirs) = self.heard.split_at(self.heard.len() - self.ends[0].len());
        let (mut detail, own) = (detail.to_vec(), values.unwrap_or(frame.coarse_values()));
        let news = |end: u32| self.ends[0].get(end as usize).map_or(0.0, |&it| own[it as usize] - theirs[end as usize]);
        for &(k, [first, second]) in &self.amends {
            let Cell { follower, ends, .. } = self.cells[k as usize];
            detail[follower as usize] += first * news(ends[0]) + second * news(ends[1]);
        }
        frame.import(neighbour, &detail);
    }
}
