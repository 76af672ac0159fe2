//! The heads of an [`Excerpt`], with every flow and its true derivatives, which stay current as single columns move.

use freewheel_groundwater::laws::{self, Extent, Flow, NEAR_DATUM, Side, either};
use multiversion::multiversion;

use super::{
    excerpt::{Excerpt, NOBODY, refill},
    outlets::BATCH,
};

/// This part of a cell's conductances keeps its derivatives from being singular where every switch is off.
const LEAST_SLOPE: f64 = 1e-12;

#[derive(Default)]
pub(super) struct Flows {
    pub excerpt: Excerpt,
    /// All of these are for each row.
    pub heads: Vec<f64>,
    /// To the east and to the south.
    pub faces: [Faces; 2],
    /// What the cell gains in all. It means nothing on the rim.
    pub residuals: Vec<f64>,
    /// By how much its gain from all but other cells falls as its head rises.
    pub grounds: Vec<f64>,
    /// The tile's columns that have been given a head under its cell's bottom, since these were last taken.
    pub sunk: Vec<u32>,
}

/// What passes from the cell to the north or west, and by how much that grows as it rises, and as the other falls.
#[derive(Default)]
pub(super) struct Faces {
    pub rates: Vec<f64>,
    pub pulls: [Vec<f64>; 2],
}

impl Faces {
    #[inline(always)]
    fn set(&mut self, i: usize, flow: Flow) {
        (self.rates[i], self.pulls[0][i], self.pulls[1][i]) = (flow.rate, flow.derivatives[0], -flow.derivatives[1]);
    }
}

impl Flows {
    /// Takes the heads from a frame's `x`. They are yet to be [evaluated](Self::evaluate).
    pub fn read(&mut self, x: &[f64]) {
        refill(&mut self.heads, self.excerpt.slots.iter().map(|&slot| x[slot as usize]));
        self.heads[NOBODY as usize] = 0.0;
        let of_faces = self.faces.iter_mut().flat_map(|Faces { rates, pulls: [own, other] }| [rates, own, other]);
        of_faces.chain([&mut self.residuals, &mut self.grounds]).for_each(|it| it.resize(self.heads.len(), 0.0));
    }

    /// Gives the heads back.
    pub fn write(&mut self, x: &mut [f64]) {
        let Excerpt { columns, free_rows, slots, bottoms, .. } = &self.excerpt;
        for i in free_rows.clone().filter(|&i| self.heads[i].is_finite()) {
            x[slots[i] as usize] = self.heads[i];
            if self.heads[i] < bottoms[i] {
                self.sunk.push(columns[columns.partition_point(|column| column.rows().end <= i)].of_tile);
            }
        }
    }

    /// Finds every flow, and returns the sum of the sizes of the residuals.
    pub fn evaluate(&mut self) -> f64 {
        self.evaluate_faces();
        let Self { excerpt, heads, faces: [east, south], residuals, grounds, .. } = self;
        excerpt.set_gains(heads, residuals, grounds);
        let (end, [to_east, to_south, below]) = (excerpt.free_rows.end, &excerpt.conductances);
        let (east, south, residuals, mut sum) = (&east.rates[..], &south.rates[..], &mut residuals[..end], 0.0);
        let (beside, below, mut falling) = (&excerpt.beside[..end], &below[..end], 0.0);
        for i in 1..end {
            let ([north, west, ..], head) = (beside[i], heads[i]);
            let sideways = (south[north as usize] - south[i]) + (east[west as usize] - east[i]);
            let down = below[i] * (head - heads.get(i + 1).unwrap_or(&head));
            residuals[i] = residuals[i] + sideways + (falling - down);
            (falling, sum) = (down, sum + residuals[i].abs());
        }
        let (grounds, to_east, to_south) = (&mut grounds[..end], &to_east[..end], &to_south[..end]);
        for i in 1..end {
            grounds[i] += least_slope([to_east[i], to_south[i], below[i], below[i - 1]]);
        }
        sum
    }

    /// Only the flows through the cells' sides.
    pub fn evaluate_faces(&mut self) {
        for axis in 0..2 {
            let (excerpt, faces) = (&self.excerpt, &mut self.faces[axis]);
            match excerpt.is_upstream {
                true => in_lanes::<true>(excerpt, &self.heads, axis, faces),
                false => in_lanes::<false>(excerpt, &self.heads, axis, faces),
            }
        }
    }

    /// The same as [`evaluate`](Self::evaluate) for one column that has moved. The residuals beside it follow.
    pub fn evaluate_column(&mut self, column: usize) -> f64 {
        let mut sum = 0.0;
        for i in self.excerpt.columns[column].rows() {
            let ([north, west, east, south], mut sideways) = (self.excerpt.beside[i].map(|other| other as usize), 0.0);
            for (first, axis, other, sign) in
                [(north, 1, north, -1.0), (west, 0, west, -1.0), (i, 0, east, 1.0), (i, 1, south, 1.0)]
            {
                let flow = flow(&self.excerpt, &self.heads, first, axis);
                self.residuals[other] += sign * (flow.rate - self.faces[axis].rates[first]);
                self.faces[axis].set(first, flow);
                sideways -= sign * flow.rate;
            }
            let (head, [to_east, to_south, below]) = (self.heads[i], &self.excerpt.conductances);
            let ((gain, ground), under) = (self.excerpt.gain(i, head), self.heads.get(i + 1).unwrap_or(&head));
            let upright = below[i - 1] * (self.heads[i - 1] - head) - below[i] * (head - under);
            self.grounds[i] = ground + least_slope([to_east[i], to_south[i], below[i], below[i - 1]]);
            self.residuals[i] = gain + sideways + upright;
            sum += self.residuals[i].abs();
        }
        sum
    }

    #[inline]
    pub fn imbalance(&self, column: usize) -> f64 {
        match &self.residuals[self.excerpt.columns[column].rows()] {
            [only] => only.abs(),
            residuals => residuals.iter().map(|residual| residual.abs()).sum(),
        }
    }

    /// The most that any one cell loses to anything but other cells.
    pub fn largest_loss(&self) -> f64 {
        let loss = |i: usize| -self.excerpt.gain(i, self.heads[i]).0;
        self.excerpt.free_rows.clone().map(loss).fold(f64::MIN_POSITIVE, f64::max)
    }

    /// By how much a cell's losses grow as it rises, but for those to the cells above and below.
    #[inline(always)]
    pub fn sideways_slope(&self, i: usize) -> f64 {
        let ([north, west, ..], [east, south]) = (self.excerpt.beside[i], &self.faces);
        let before = south.pulls[1][north as usize] + east.pulls[1][west as usize];
        self.grounds[i] + before + (east.pulls[0][i] + south.pulls[0][i])
    }

    /// The length by which a cell's flows are rounded: its head, or the depth of its water, from which its storage is found.
    #[inline(always)]
    pub fn height(&self, i: usize) -> f64 {
        let depth = self.heads[i] - self.excerpt.bottoms[i];
        laws::greater(self.heads[i].abs(), laws::greater(either(depth < f64::INFINITY, depth, 0.0), NEAR_DATUM))
    }

    /// The conductance from a row to the next.
    #[inline(always)]
    pub fn below(&self, i: usize) -> f64 {
        self.excerpt.conductances[2][i]
    }
}

#[inline(always)]
fn least_slope([a, b, c, d]: [f64; 4]) -> f64 {
    LEAST_SLOPE * ((a + b) + (c + d)) + f64::MIN_POSITIVE
}

/// Whether a face is closed, or both its cells are full.
#[inline(always)]
fn is_linear(full: f64, [first, second]: [Side; 2]) -> bool {
    let is_full = |side: Side| side.head - side.extent.bottom >= side.extent.thickness;
    is_full(first) & is_full(second) | (full == 0.0)
}

/// From a row to the east (axis 0) or to the south.
#[inline(always)]
fn flow(excerpt: &Excerpt, heads: &[f64], i: usize, axis: usize) -> Flow {
    let (j, full) = (excerpt.beside[i][2 + axis] as usize, excerpt.conductances[axis][i]);
    let sides = [Side::new(excerpt.extent(i), heads[i]), Side::new(excerpt.extent(j), heads[j])];
    if excerpt.is_upstream {
        laws::upstream(full, sides)
    } else if is_linear(full, sides) {
        laws::linear(full, [heads[i], heads[j]])
    } else {
        laws::standard([excerpt.halves[axis][i], excerpt.halves[axis][j]], excerpt.walls[axis][i], sides)
    }
}

/// All the faces along an axis. Those that have a barrier or may be capped are then taken again, one at a time.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn in_lanes<const IS_UPSTREAM: bool>(excerpt: &Excerpt, heads: &[f64], axis: usize, faces: &mut Faces) {
    let (count, halves) = (heads.len(), if IS_UPSTREAM { heads } else { &excerpt.halves[axis] });
    let given = [heads, &excerpt.bottoms[..count], &excerpt.thicknesses[..count], &halves[..count]];
    let (mut others, mut found, mut are_odd) = ([[0.0; BATCH]; 4], [[0.0; BATCH]; 3], [false; BATCH]);
    for (first, beside) in (0..).step_by(BATCH).zip(excerpt.beside.chunks(BATCH)) {
        let n = beside.len().min(BATCH);
        for (k, j) in (0..n).zip(beside.iter().map(|beside| beside[2 + axis] as usize)) {
            (0..4).for_each(|which| others[which][k] = given[which][j]);
        }
        let walls = if IS_UPSTREAM { heads } else { &excerpt.walls[axis] };
        let (full, walls) = (&excerpt.conductances[axis][first..][..n], &walls[first..][..n]);
        let own = [&given[0][first..][..n], &given[1][first..][..n], &given[2][first..][..n], &given[3][first..][..n]];
        for k in 0..n {
            let sides = [
                Side::new(Extent { bottom: own[1][k], thickness: own[2][k] }, own[0][k]),
                Side::new(Extent { bottom: others[1][k], thickness: others[2][k] }, others[0][k]),
            ];
            let (flow, is_linear) = match IS_UPSTREAM {
                true => (laws::upstream(full[k], sides), false),
                false => (laws::uncapped([own[3][k], others[3][k]], 0.0, sides), is_linear(full[k], sides)),
            };
            found[0][k] = either(is_linear, full[k] * (own[0][k] - others[0][k]), flow.rate);
            found[1][k] = either(is_linear, full[k], flow.derivatives[0]);
            found[2][k] = either(is_linear, full[k], -flow.derivatives[1]);
            are_odd[k] = !IS_UPSTREAM & !is_linear & (laws::may_be_capped(sides) | (walls[k] != 0.0));
        }
        let Faces { rates, pulls: [own, other] } = faces;
        for (to, found) in [rates, own, other].into_iter().zip(&found) {
            to[first..][..n].copy_from_slice(&found[..n]);
        }
        for i in (first..first + n).filter(|i| !IS_UPSTREAM && are_odd[i - first]) {
            faces.set(i, flow(excerpt, heads, i, axis));
        }
    }
}
