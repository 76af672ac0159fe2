//! The heads of an [`Excerpt`], with every flow and its true derivatives, which stay current as single columns move.

use freewheel_groundwater::laws::{self, NEAR_DATUM, Side};

use super::excerpt::{Excerpt, NOBODY, Row};

/// This part of a cell's conductances keeps its derivatives from being singular where every switch is off.
const LEAST_SLOPE: f64 = 1e-12;

#[derive(Default)]
pub(super) struct Flows {
    pub excerpt: Excerpt,
    /// All of these are for each row.
    pub heads: Vec<f64>,
    /// To the east and to the south.
    pub faces: Vec<[Face; 2]>,
    /// What the cell gains in all. It means nothing on the rim.
    pub residuals: Vec<f64>,
    /// By how much its gain from all but other cells falls as its head rises.
    pub grounds: Vec<f64>,
}

/// What passes from the cell to the north or west, and by how much that grows as it rises, and as the other falls.
#[derive(Clone, Copy, Default)]
pub(super) struct Face {
    pub rate: f64,
    pub pulls: [f64; 2],
}

impl Flows {
    /// Takes the heads from a frame's `x`. They are yet to be [evaluated](Self::evaluate).
    pub fn read(&mut self, x: &[f64]) {
        let rows = &self.excerpt.rows;
        self.heads.clear();
        self.heads.extend(rows.iter().map(|row| x[row.slot as usize]));
        self.heads[NOBODY as usize] = 0.0;
        self.faces.resize(rows.len(), Default::default());
        self.residuals.resize(rows.len(), 0.0);
        self.grounds.resize(rows.len(), 0.0);
    }

    /// Gives the heads back.
    pub fn write(&self, x: &mut [f64]) {
        for i in self.excerpt.free_rows.clone().filter(|&i| self.heads[i].is_finite()) {
            x[self.excerpt.rows[i].slot as usize] = self.heads[i];
        }
    }

    /// Finds every flow, and returns the sum of the sizes of the residuals.
    pub fn evaluate(&mut self) -> f64 {
        let (rows, mut sum) = (self.excerpt.free_rows.clone(), 0.0);
        for i in rows.end..self.heads.len() {
            self.faces[i] = [self.face(i, 0), self.face(i, 1)];
        }
        for i in rows {
            self.faces[i] = [self.face(i, 0), self.face(i, 1)];
            sum += self.balance(i).abs();
        }
        sum
    }

    /// The same for one column that has moved. The residuals beside it follow.
    pub fn evaluate_column(&mut self, column: usize) -> f64 {
        let mut sum = 0.0;
        for i in self.excerpt.columns[column].rows() {
            let [north, west, east, south] = self.excerpt.beside[i].map(|other| other as usize);
            for (first, axis, other, sign) in
                [(north, 1, north, -1.0), (west, 0, west, -1.0), (i, 0, east, 1.0), (i, 1, south, 1.0)]
            {
                let face = self.face(first, axis);
                self.residuals[other] += sign * (face.rate - self.faces[first][axis].rate);
                self.faces[first][axis] = face;
            }
            sum += self.balance(i).abs();
        }
        sum
    }

    #[inline]
    pub fn imbalance(&self, column: usize) -> f64 {
        self.residuals[self.excerpt.columns[column].rows()].iter().map(|residual| residual.abs()).sum()
    }

    /// The most that any one cell loses to anything but other cells.
    pub fn largest_loss(&self) -> f64 {
        let loss = |i: usize| -self.excerpt.gain(&self.excerpt.rows[i], self.heads[i]).0;
        self.excerpt.free_rows.clone().map(loss).fold(f64::MIN_POSITIVE, f64::max)
    }

    /// By how much a cell's losses grow as it rises, but for those to the cells above and below.
    #[inline(always)]
    pub fn sideways_slope(&self, i: usize) -> f64 {
        let ([north, west, ..], [east, south]) = (self.excerpt.beside[i], &self.faces[i]);
        let before = self.faces[north as usize][1].pulls[1] + self.faces[west as usize][0].pulls[1];
        self.grounds[i] + before + (east.pulls[0] + south.pulls[0])
    }

    /// The length by which a cell's flows are rounded: its head, or the depth of its water, from which its storage is found.
    #[inline(always)]
    pub fn height(&self, i: usize) -> f64 {
        let depth = self.heads[i] - self.excerpt.rows[i].extent.bottom;
        self.heads[i].abs().max(if depth.is_finite() { depth } else { 0.0 }).max(NEAR_DATUM)
    }

    /// The conductance from a row to the next.
    #[inline(always)]
    pub fn below(&self, i: usize) -> f64 {
        self.excerpt.rows[i].conductances[2]
    }

    #[inline(always)]
    fn face(&self, i: usize, axis: usize) -> Face {
        let flow = self.flow(i, axis);
        Face { rate: flow.rate, pulls: [flow.derivatives[0], -flow.derivatives[1]] }
    }

    #[inline(always)]
    pub fn flow(&self, i: usize, axis: usize) -> laws::Flow {
        let (rows, j) = (&self.excerpt.rows, self.excerpt.beside[i][2 + axis] as usize);
        let (first, second, heads) = (&rows[i], &rows[j], [self.heads[i], self.heads[j]]);
        let is_full = |row: &Row, head: f64| head - row.extent.bottom >= row.extent.thickness;
        let conductance = first.conductances[axis];
        if is_full(first, heads[0]) & is_full(second, heads[1]) | (conductance == 0.0) {
            return laws::linear(conductance, heads);
        }
        let sides = [Side::new(first.extent, heads[0]), Side::new(second.extent, heads[1])];
        match self.excerpt.is_upstream {
            true => laws::upstream(conductance, sides),
            false => laws::standard([first.halves[axis], second.halves[axis]], first.walls[axis], sides),
        }
    }

    /// Sums a cell's flows, once those through its sides are known.
    #[inline(always)]
    fn balance(&mut self, i: usize) -> f64 {
        let (row, head, [north, west, ..]) = (&self.excerpt.rows[i], self.heads[i], self.excerpt.beside[i]);
        let ((gain, ground), [east, south]) = (self.excerpt.gain(row, head), &self.faces[i]);
        let sideways =
            (self.faces[north as usize][1].rate - south.rate) + (self.faces[west as usize][0].rate - east.rate);
        let under = self.heads.get(i + 1).unwrap_or(&head);
        let upright = self.below(i - 1) * (self.heads[i - 1] - head) - row.conductances[2] * (head - under);
        self.grounds[i] =
            ground + LEAST_SLOPE * (row.conductances.iter().sum::<f64>() + self.below(i - 1)) + f64::MIN_POSITIVE;
        self.residuals[i] = gain + sideways + upright;
        self.residuals[i]
    }
}
