//! One block of a two-level iteration on a grid: a tile with its overlap, and a *ring* of boundary values around that.
//!
//! The frame holds `x`, and the coarse values `û` that it stands for. The *detail* `x − P û` is never formed. Given
//! newer coarse values `u`, a sweep starts its coarsest level from `u − û`, so that moving to `u` and improving the
//! detail are one cycle. The ring lies on coarse lines, so one hierarchy serves as both `P` and the cycle.
//!
//! The share is `Pᵀ(b − A x) + C û`, with the tile's parts of `A`, `b` and the coarse matrix `C`. It would be
//! `Pᵀ(b − A d)` if `C` were exactly `PᵀA P`. Written this way, the iteration stops only at a residual of zero whatever
//! `C` is, and whatever `P` is away from the tile's border. So all but `x` can be in single precision.

mod border;
mod coarse_matrix;
mod drift;
mod finest;
mod ring;
mod set_up;
mod shape;
mod source;

pub use coarse_matrix::CoarseMatrix;
pub use shape::{Shape, Span};
pub use source::{Cell, ReadCells, ReadValues};

use self::{
    border::Border,
    drift::Drift,
    finest::Finest,
    ring::{Between, Ring},
    source::Reader,
};
use super::{
    coarsening::Interpolation,
    cycle::{Level, Multigrid},
    kernels,
    storage::Field,
};

/// The first coarser level is too stiff for a channel between its lines, so its correction is stretched.
const OVERCORRECTION: f64 = 1.25;

pub struct Frame {
    shape: Shape,
    finest: Finest,
    drift: Drift,
    p: Interpolation,
    /// Between sweeps, the first level's `b` is the restricted residual of `x`.
    coarser: Multigrid,
    /// `û`, in the natural order.
    coarse: Vec<f64>,
    ring: Ring,
    /// A row with 1 in the tile's columns.
    own_columns: Vec<f32>,
    /// The residual on the tile alone, restricted to each coarser level.
    own_residuals: Vec<Field<f32>>,
    border: Border,
    matrix: CoarseMatrix,
}

impl Frame {
    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The tile's part of the coarse matrix.
    pub fn matrix(&self) -> &CoarseMatrix {
        &self.matrix
    }

    /// Starts from `x = 0`.
    pub fn begin(&mut self, read_b: impl ReadValues) {
        self.finest.begin(&self.shape, read_b);
        self.coarse.fill(0.0);
        self.ring.detail.fill(0.0);
        self.drift = Drift::default();
        self.pass(false);
    }

    /// Moves to an `x`, as standing for the coarse values `u`.
    pub fn start_from(
        &mut self,
        mut read_x: impl ReadValues,
        u: &[f64],
        read_a: impl ReadCells,
        read_b: impl ReadValues,
    ) {
        let mut reader = Reader::new(&self.shape);
        (0..self.shape.rows.all.len()).for_each(|row| reader.values_row(&mut self.finest.x, row, &mut read_x));
        self.coarse.copy_from_slice(u);
        self.finest.refresh(&self.shape, read_a, read_b);
        // The ring has yet to leap from zero to its values.
        self.drift = Drift::unknown();
        self.pass(false);
    }

    /// The detail under the `index`-th place of [`Shape::ring`], to be set to what its owner's [`detail`](Self::detail)
    /// gave.
    pub fn ring_detail(&mut self, index: usize) -> &mut [f64] {
        &mut self.ring.detail[index * self.shape.layers..][..self.shape.layers]
    }

    /// How far `x` is from the straight line between the coarse values, under a place on a coarse line.
    pub fn detail(&self, place: (usize, usize)) -> impl Iterator<Item = f64> {
        let (row, column) = self.shape.local(place);
        let between = Between::new(&self.shape, (row, column), 0);
        self.finest.x.line(row, column).enumerate().map(move |(layer, x)| x - between.straight(&self.coarse, layer))
    }

    /// One cycle from the coarse values `u`. Returns the squared norm of the residual that it leaves on the tile.
    pub fn sweep(&mut self, u: &[f64], read_a: impl ReadCells, read_b: impl ReadValues) -> f64 {
        self.ring.set(&self.coarse, &mut self.finest, &mut self.coarser.first().b);
        if self.drift.is_too_large() {
            self.finest.refresh(&self.shape, read_a, read_b);
            self.p.restrict_all(&mut self.coarser.first().b, &self.finest.r);
            self.drift = Drift::default();
        }
        kernels::scale(self.coarser.first().b.all_mut(), OVERCORRECTION);
        self.load_news(u);
        self.coarser.solve();
        let residual_squared = self.pass(true);
        self.drift.note_sweep(residual_squared);
        self.coarse.copy_from_slice(u);
        self.read_coarse_values();
        residual_squared
    }

    /// About what the ring's latest detail and a move of the coarse values add to the squared residual, until swept.
    pub fn disturbance(&self, from: &[f64], to: &[f64]) -> f64 {
        let news = Vec::from_iter(self.shape.own_coarse_cells().map(|cell| to[cell] - from[cell]));
        self.ring.pending_squared() + self.matrix.roughness(&news, self.shape.spacing)
    }

    /// Sets `û` to `x` at the coarse places within the ring, so that the detail is zero there. Were it not, two
    /// frames' details could drift apart by a smooth function, which no share would show.
    fn read_coarse_values(&mut self) {
        let Shape { spacing, layers, .. } = self.shape;
        let fine = self.shape.extent();
        for ((row, column), line) in self.shape.coarse_extent().places().zip(self.coarse.chunks_exact_mut(layers)) {
            let (row, column) = ((row * spacing).min(fine.rows - 1), (column * spacing).min(fine.columns - 1));
            for layer in (0..layers).filter(|&layer| self.finest.is_free(row, column, layer)) {
                line[layer] = self.finest.x.get(0, row, column, layer);
            }
        }
    }

    /// The tile's part of the coarse right-hand side, on [`Shape::own_coarse_extent`].
    pub fn share(&mut self) -> Vec<f64> {
        for (level, stage) in self.coarser.stages.iter().enumerate() {
            let [fine, coarse, ..] = &mut self.own_residuals[level..] else { unreachable!("each level has one") };
            stage.p.restrict_all(coarse, fine);
        }
        let restricted = self.own_residuals.last().expect("there is a coarser level");
        let (own, (top, left)) = (self.matrix.extent(), self.shape.own_coarse_start());
        let line = |(row, column)| restricted.line(top + row, left + column).map(f64::from);
        let mut share = Vec::from_iter(own.places().flat_map(line));
        let coarse = Vec::from_iter(self.shape.own_coarse_cells().map(|cell| self.coarse[cell]));
        self.border.add_outflow(&mut share, &self.finest.x);
        self.matrix.add_product(&mut share, &coarse);
        share
    }

    /// The tile's cells in the natural order, as they would be with the coarse values `u`.
    pub fn values(&mut self, u: &[f64]) -> Vec<f64> {
        self.load_news(u);
        let news = self.coarser.interpolate();
        let (extent, rows, columns) = (self.shape.extent(), self.shape.rows.inner(), self.shape.columns.inner());
        let mut values = Vec::with_capacity(rows.len() * columns.len() * extent.layers);
        let (mut x, mut merged, stride) = (vec![0.0; 2 * extent.run()], self.p.scratch(), extent.stride());
        for row in rows {
            x.copy_from_slice(self.finest.x.row(0, row));
            self.p.prolong(&mut x, row, news, &mut merged);
            for top in columns.clone().map(|column| extent.in_row(column, 0)) {
                values.extend((0..extent.layers).map(|layer| x[top + layer * stride]));
            }
        }
        values
    }

    /// Puts `u − û` on the coarsest level.
    fn load_news(&mut self, u: &[f64]) {
        self.coarser.bottom.x.load(u.iter().zip(&self.coarse).map(|(u, old)| (u - old) as f32));
    }

    /// Corrects the finest level, if asked to, and restricts its residual. Returns the squared norm of that on the
    /// tile.
    fn pass(&mut self, corrects: bool) -> f64 {
        let (Level { x: correction, b: restricted, .. }, p) = (self.coarser.first(), &self.p);
        let (own, own_rows, own_columns) = (&mut self.own_residuals[0], self.shape.rows.inner(), &self.own_columns);
        restricted.clear();
        own.clear();
        let (mut masked, mut merged, mut residual_squared) = (vec![0.0; own_columns.len()], p.scratch(), 0.0);
        let mut restrict = |row: usize, r: &[f32]| {
            p.restrict(restricted, row, r, &mut merged);
            if own_rows.contains(&row) {
                residual_squared += kernels::mask(&mut masked, r, own_columns);
                p.restrict(own, row, &masked, &mut merged);
            }
        };
        if corrects {
            self.finest.correct(p, correction, restrict);
        } else {
            (0..self.shape.rows.all.len()).for_each(|row| restrict(row, self.finest.r.row(0, row)));
        }
        residual_squared
    }
}
