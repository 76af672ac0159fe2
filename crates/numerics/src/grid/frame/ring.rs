//! The boundary values around a frame.
//!
//! The ring lies on coarse lines, and its cells follow the coarse values on those lines by weights that the frame and
//! the cells' owner both know. What they differ by is their *detail*, which the owner sends. So a frame can move its
//! ring to newer coarse values than the owner had.

/// A cell on a coarse line, and the two coarse points that it follows.
#[derive(Clone, Copy)]
pub struct Follower {
    pub slot: u32,
    /// An end may be no point, as where the head is fixed, and is then past the last. A frame may even have none at all.
    pub points: [u32; 2],
    pub weights: [f32; 2],
    /// About that to each of its neighbours.
    pub(super) conductance: f32,
}

impl Follower {
    #[inline]
    fn interpolate(&self, coarse: &[f64]) -> f64 {
        let [first, second] = self.points.map(|point| coarse.get(point as usize).copied().unwrap_or(0.0));
        f64::from(self.weights[0]) * first + f64::from(self.weights[1]) * second
    }
}

/// What a frame exchanges with one neighbour. Both list their cells by row, then column, then layer.
struct Side {
    /// The neighbour's cells on the frame's ring, and the frame's own on the neighbour's.
    imports: Vec<Follower>,
    exports: Vec<Follower>,
    /// The imports' latest detail, and what it was when the ring was last set.
    detail: Vec<f64>,
    applied: Vec<f64>,
}

pub(super) struct Ring {
    sides: Vec<Side>,
}

impl Ring {
    /// From each neighbour's imports and exports.
    pub fn new(sides: impl Iterator<Item = [Vec<Follower>; 2]>) -> Self {
        let side = |[imports, exports]: [Vec<Follower>; 2]| {
            let detail = vec![0.0; imports.len()];
            Side { imports, exports, applied: detail.clone(), detail }
        };
        Self { sides: sides.map(side).collect() }
    }

    pub fn followers(&self, neighbour: usize) -> [&[Follower]; 2] {
        [&self.sides[neighbour].imports, &self.sides[neighbour].exports]
    }

    pub fn clear(&mut self) {
        self.sides.iter_mut().for_each(|side| side.detail.fill(0.0));
    }

    /// Sets the detail of some slots to that of their values in `x`.
    pub fn keep(&mut self, coarse: &[f64], x: &[f64], is_kept: impl Fn(u32) -> bool) {
        for side in &mut self.sides {
            for (cell, detail) in side.imports.iter().zip(&mut side.detail).filter(|it| is_kept(it.0.slot)) {
                *detail = x[cell.slot as usize] - cell.interpolate(coarse);
            }
        }
    }

    pub fn import(&mut self, neighbour: usize, detail: &[f64]) {
        let side = &mut self.sides[neighbour];
        if detail.len() == side.detail.len() {
            side.detail.copy_from_slice(detail);
        }
    }

    pub fn export(&self, neighbour: usize, x: &[f64], coarse: &[f64]) -> Vec<f64> {
        self.sides[neighbour].exports.iter().map(|cell| x[cell.slot as usize] - cell.interpolate(coarse)).collect()
    }

    /// The sum of the squared inflows that setting it would cause.
    pub fn pending_squared(&self) -> f64 {
        let cells = self.sides.iter().flat_map(|side| side.imports.iter().zip(&side.detail).zip(&side.applied));
        cells.map(|((cell, new), old)| (f64::from(cell.conductance) * (new - old)).powi(2)).sum()
    }

    /// Gives the ring its latest detail, and notes in `rises` how far that moves each of its cells.
    pub fn set(&mut self, coarse: &[f64], x: &mut [f64], rises: &mut [f32]) {
        for side in &mut self.sides {
            side.applied.copy_from_slice(&side.detail);
            for (cell, detail) in side.imports.iter().zip(&side.detail) {
                let new = cell.interpolate(coarse) + detail;
                rises[cell.slot as usize] = (new - std::mem::replace(&mut x[cell.slot as usize], new)) as f32;
            }
        }
    }
}
