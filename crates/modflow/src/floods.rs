//! Moving an island, whose system has no solution, to a level at which its outlets can balance it.

use freewheel_solver::{Csr, Unbalanced};

use crate::roots::Basin;

/// How far an island that can only gain water is raised, so that its outlets are on in the next outer iteration. MODFLOW's own
/// solver runs away there, and spends all its inner iterations on the whole model meanwhile (journal/routes.md).
const RISE: f64 = 1e4;
/// A gain that is this part of an island's later loss may be only rounding.
const TRACE: f64 = 1e-6;

/// The heads with which a solve began, and what each cell then gained from anything but other cells.
pub(crate) struct Outset {
    heads: Vec<f64>,
    pub gains: Vec<f64>,
}

impl Outset {
    pub fn new(matrix: &Csr, b: &[f64], x: &[f64]) -> Self {
        let mut gains = b.to_vec();
        for (&column, value) in matrix.columns.iter().zip(&matrix.values) {
            gains[column as usize] -= value * x[column as usize];
        }
        Self { heads: x.to_vec(), gains }
    }
}

/// The islands that have been raised in one time step.
#[derive(Default)]
pub(crate) struct Floods(Vec<Flood>);

/// Evapotranspiration has a greatest rate, so an island may lose water at any level above its roots, as it gains at any beneath them.
struct Flood {
    rows: Vec<usize>,
    /// Its mean head when it last gained water, and when it last lost some.
    low: f64,
    high: Option<f64>,
}

impl Floods {
    pub fn has(&self, island: &Unbalanced) -> bool {
        self.0.iter().any(|flood| flood.rows == island.rows)
    }

    /// Takes in each island that loses water at `x`, and gained some at a lower `outset`. The solve between them overshot its roots.
    pub fn adopt(&mut self, islands: &[Unbalanced], outset: &Outset, x: &[f64]) {
        for island @ Unbalanced { rows, gain, .. } in islands.iter().filter(|it| it.floats && it.gain < 0.0) {
            let (low, gained) = (mean(rows, &outset.heads), rows.iter().map(|&row| outset.gains[row]).sum::<f64>());
            if gained > -gain * TRACE && low < mean(rows, x) && !self.has(island) {
                self.0.push(Flood { rows: rows.clone(), low, high: None });
            }
        }
    }

    /// Takes in each new basin that a solve has left above all its roots, as one of the `flooded`, or has taken beneath them all,
    /// where it might dry. It is put midway among them. Returns whether there was one.
    pub fn root(&mut self, basins: Vec<Basin>, flooded: &mut Vec<Unbalanced>, x: &mut [f64]) -> bool {
        let before = self.0.len();
        for basin in basins {
            let ([least, most], rows) = (basin.rises(x), basin.rows);
            let floats = flooded.iter().any(|island| island.rows == rows);
            if (floats || least > 0.0) && self.0.iter().all(|flood| flood.rows != rows) {
                flooded.retain(|island| island.rows != rows);
                let level = mean(&rows, x);
                let mut flood = Flood { rows, low: level + least, high: None };
                flood.go_on_from(level + most, false, x);
                self.0.push(flood);
            }
        }
        self.0.len() > before
    }

    /// Moves these islands up if they gain water, and else back down.
    pub fn shift(&mut self, islands: Vec<Unbalanced>, x: &mut [f64]) {
        for Unbalanced { rows, gain, .. } in islands {
            let level = mean(&rows, x);
            let at = self.0.iter().position(|flood| flood.rows == rows).unwrap_or_else(|| {
                self.0.push(Flood { rows, low: level, high: None });
                self.0.len() - 1
            });
            self.0[at].go_on_from(level, gain > 0.0, x);
        }
    }

    /// With few of its cells among their roots, a solve from `start` may take an island far below where it gained water, and
    /// dry it. Brings back each such island, and returns whether there was one.
    pub fn catch(&mut self, start: &[f64], x: &mut [f64]) -> bool {
        let mut has_caught = false;
        for flood in self.0.iter_mut().filter(|flood| flood.high.is_some()) {
            if mean(&flood.rows, x) < flood.low {
                flood.go_on_from(mean(&flood.rows, start), false, x);
                has_caught = true;
            }
        }
        has_caught
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// No island that gains water while its outlets are off can rightly end with all its cells dry.
    pub fn has_lost_one(&self, status: &[i32]) -> bool {
        self.0.iter().any(|flood| flood.rows.iter().all(|&row| status[row] == 0))
    }
}

impl Flood {
    fn go_on_from(&mut self, level: f64, gains: bool, x: &mut [f64]) {
        if gains {
            (self.low, self.high) = (level, self.high.filter(|&high| high > level));
        } else {
            self.high = Some(level);
        }
        // Roots are far nearer to where it began than to where it was raised, and outer iterations are few.
        let rise =
            self.high.map(|high| high - self.low).map_or(RISE, |gap| gap / if gap > RISE / 2.0 { 16.0 } else { 2.0 });
        let shift = self.low + rise - mean(&self.rows, x);
        self.rows.iter().for_each(|&row| x[row] += shift);
    }
}

fn mean(rows: &[usize], x: &[f64]) -> f64 {
    rows.iter().map(|&row| x[row]).sum::<f64>() / rows.len() as f64
}
