//! The hierarchy of a layered grid: a [`Frame`] of structured multigrid, built from the block's own patch with no
//! exchange. A successor builds the very same one.

mod cells;
mod geometry;
mod trial;

use std::sync::Arc;

use bytes::Bytes;
use cells::Cells;
use freewheel_model::{Layout, Patch, Slab};
use freewheel_numerics::grid::{Anchors, Frame, Shape};
use geometry::Geometry;
pub(crate) use geometry::suits;

use super::{CoarsePart, CoarsePoint, Hierarchy, Progress, SetUp};

pub(crate) fn set_up(layout: Arc<Layout>, patch: Arc<Patch>) -> Box<dyn SetUp> {
    Box::new(LayeredSetUp { layout, patch, built: None })
}

struct LayeredSetUp {
    layout: Arc<Layout>,
    patch: Arc<Patch>,
    built: Option<Layered>,
}

impl SetUp for LayeredSetUp {
    fn foreseen_points(&self) -> Option<Vec<CoarsePoint>> {
        let geometry = Geometry::of(&self.layout)?;
        Some(geometry.coarse_points(&self.patch, &geometry.anchors(&self.patch)))
    }

    fn advance(&mut self, _: &[Bytes]) -> Progress {
        if let Some(built) = self.built.take() {
            return Progress::Done(Box::new(built));
        }
        let Some(geometry) = Geometry::of(&self.layout) else { return Progress::Failed };
        let anchors = geometry.anchors(&self.patch);
        let Some(built) = Layered::new(&geometry, &anchors, Arc::clone(&self.patch)) else { return Progress::Failed };
        let (points, entries) = (geometry.coarse_points(&self.patch, &anchors), built.frame.matrix().entries());
        self.built = Some(built);
        Progress::Coarse(CoarsePart { points, entries })
    }
}

struct Layered {
    frame: Frame,
    cells: Cells,
    rhs: Slab<f64>,
    neighbours: Vec<Neighbour>,
}

struct Neighbour {
    shape: Shape,
    /// Which of the ring's places it owns, and the own places on its ring.
    imports: Vec<usize>,
    exports: Vec<(usize, usize)>,
}

impl Layered {
    /// `None` if the rows' signs show that the matrix is not definite, or the frame fails its trial.
    fn new(geometry: &Geometry, anchors: &Anchors, patch: Arc<Patch>) -> Option<Self> {
        let shape = geometry.shape(patch.block);
        let ring = shape.ring();
        let neighbour = |theirs: Shape| Neighbour {
            imports: (0..ring.len()).filter(|&index| theirs.owns(ring[index])).collect(),
            exports: theirs.ring().into_iter().filter(|&place| shape.owns(place)).collect(),
            shape: theirs,
        };
        let neighbours = geometry.neighbours(&patch).into_iter().map(neighbour).collect();
        let mut cells = Cells::new(geometry.layout, patch);
        let mut frame = Frame::new(shape, anchors, cells.survey());
        let suits = cells.have_one_sign() && (cells.are_plain() || trial::converges(&mut frame, &cells));
        suits.then(|| Self { frame, cells, rhs: Vec::new().into(), neighbours })
    }
}

impl Hierarchy for Layered {
    fn begin(&mut self, rhs: Slab<f64>) {
        self.frame.begin(self.cells.rhs(&rhs));
        self.rhs = rhs;
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        let read_x = |row, column, line: &mut [f64]| line.copy_from_slice(&x[self.cells.points(row, column)]);
        self.frame.start_from(read_x, u, self.cells.matrix(), self.cells.rhs(&self.rhs));
    }

    fn import(&mut self, neighbour: usize, detail: &[f64]) {
        let (places, layers) = (&self.neighbours[neighbour].imports, self.frame.shape().layers);
        if detail.len() == places.len() * layers {
            for (&place, line) in places.iter().zip(detail.chunks_exact(layers)) {
                self.frame.ring_detail(place).copy_from_slice(line);
            }
        }
    }

    fn relax(&mut self, u: &[f64]) -> f64 {
        self.frame.sweep(u, self.cells.matrix(), self.cells.rhs(&self.rhs))
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        let Neighbour { shape, exports, .. } = &self.neighbours[neighbour];
        let mut detail = Vec::with_capacity(exports.len() * shape.layers);
        exports.iter().for_each(|&place| detail.extend(self.frame.detail(shape, place)));
        detail
    }

    fn share(&mut self) -> Vec<f64> {
        self.frame.share()
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        let mut values = self.frame.values(u);
        self.cells.solve_inactive(&self.rhs, &mut values);
        values
    }
}
