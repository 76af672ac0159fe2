//! The ground: cells, the faces between them, and how much water a face lets through.

use crate::terms::{Extent, LEAST_WET};

/// Where wet parts conduct in series, dry cells that hover at their bottoms trade films of water and never settle. So they are
/// supported only this part of their thickness further down. Under upstream weighting that would only loosen the fences.
const SLACK: f64 = 0.01;

#[derive(Clone, Copy, Debug, Default)]
pub struct Cell {
    pub top: f64,
    pub bottom: f64,
    pub area: f64,
    /// The hydraulic conductivity along y, along x and vertically.
    pub k: [f64; 3],
    /// Whether it may hold a water table, and then passes water sideways only through its wet part.
    pub is_convertible: bool,
    /// Whether a chain of tops and bottoms leads from it to a confined cell. It matters only in a cell with none beneath it.
    pub is_tied_to_confined: bool,
    pub fixed_head: Option<f64>,
}

/// Where the neighbour across a face lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    AlongY,
    AlongX,
    Above,
    Below,
}

/// A face, as one of its two cells sees it.
#[derive(Clone, Copy, Debug)]
pub struct Face {
    pub direction: Direction,
    /// Its width between cells side by side, and its area between cells above each other.
    pub size: f64,
    /// How far it is from the centre of this cell, and from that of the neighbour.
    pub distances: [f64; 2],
    /// The thickness of a barrier in it over the barrier's conductivity, or 0. Only a face at a cell's side has one.
    pub wall: f64,
}

/// How the conductance of a face follows the water table. The names are MODFLOW's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Formulation {
    /// The wet parts of the two cells conduct in series, and the flow is capped at its peak.
    #[default]
    Standard,
    /// The same, and water falls freely into a cell whose head is below its top.
    // It gains only agreement with a MODFLOW model that has `PERCHED`, so turn it on for those. It is off by default,
    // as it is there. No other gain was measured, and it settles least often: 9 of 393 random aquifers were missed
    // (journal/hard-aquifers.md).
    Perched,
    /// Upstream weighting: the face is as wet as the cell with the higher head.
    // It gains agreement with a MODFLOW model that has `NEWTON`, and round failing wells it is nearer to a finer grid: 0.36 m
    // off, against 1.1. It is off by default since on thick, even ground it is 25 times further off, and in MODFLOW too it must
    // be asked for. Turn it on in those two cases (journal/capped-faces.md).
    Newton,
}

impl Cell {
    #[inline]
    pub fn thickness(&self) -> f64 {
        self.top - self.bottom
    }

    /// What a cell's neighbours rely on.
    #[inline(always)]
    pub fn check(&self) -> Result<(), &'static str> {
        let is_positive = |number: f64| number > 0.0 && number.is_finite();
        if !is_positive(self.thickness()) {
            Err("must have its top above its bottom")
        } else if !is_positive(self.area) {
            Err("must have a positive area")
        } else if !self.k.into_iter().all(is_positive) {
            Err("must have a positive conductivity")
        } else if self.fixed_head.is_some_and(f64::is_infinite) {
            Err("must have a finite fixed head")
        } else if self.is_convertible && self.fixed_head.is_some_and(|head| head <= self.bottom) {
            Err("has a fixed head that is not above its bottom")
        } else {
            Ok(())
        }
    }

    /// The entry in the row of a fixed head. Its residual is summed with flows, so it must have their units. A power of two keeps
    /// the head exact.
    pub fn weight_of_fixed_head(&self) -> f64 {
        let transmissivity = self.k[0] * self.thickness();
        if transmissivity.is_normal() { libm::scalbn(1.0, libm::ilogb(transmissivity)) } else { 1.0 }
    }

    /// The conductance of its [support](crate::terms::Term::Support), and the highest level that this may have.
    #[inline]
    pub fn support(&self, formulation: Formulation) -> (f64, f64) {
        let conductance = LEAST_WET * self.k[0].min(self.k[1]) * self.thickness();
        (conductance, highest_support(self.bottom, self.thickness(), formulation))
    }

    /// A dry cell comes to rest at its bottom, give or take what the tolerance allows.
    pub fn is_dry_at(&self, head: f64) -> bool {
        self.is_convertible && head <= self.bottom + LEAST_WET * self.thickness()
    }

    pub fn extent(&self) -> Extent {
        Extent {
            bottom: if self.is_convertible { self.bottom } else { f64::NEG_INFINITY },
            thickness: self.thickness(),
        }
    }
}

#[inline]
pub(crate) fn highest_support(bottom: f64, thickness: f64, formulation: Formulation) -> f64 {
    bottom - if formulation == Formulation::Newton { 0.0 } else { SLACK } * thickness
}

impl Face {
    /// Between two rectangles in a row or a column. Each has its widths along y and along x, and `axis` counts likewise.
    ///
    /// On a globe the two differ in breadth. The face then has the mean, and each half cell resists by its own.
    #[inline]
    pub fn between_rectangles(axis: usize, own: [f64; 2], other: [f64; 2], wall: f64) -> Self {
        let direction = if axis == 0 { Direction::AlongY } else { Direction::AlongX };
        let size = own[1 - axis].midpoint(other[1 - axis]);
        Self { direction, size, distances: [own, other].map(|it| it[axis] / 2.0 * (size / it[1 - axis])), wall }
    }

    /// Between two cells of one column. The `step` from the own layer to the other's is positive downwards.
    #[inline]
    pub fn between_layers(step: i32, own: &Cell, other: &Cell) -> Self {
        let direction = if step < 0 { Direction::Above } else { Direction::Below };
        Self { direction, size: own.area, distances: [own.thickness() / 2.0, other.thickness() / 2.0], wall: 0.0 }
    }

    #[inline]
    pub fn is_vertical(&self) -> bool {
        matches!(self.direction, Direction::Above | Direction::Below)
    }

    /// The same face, as the neighbour sees it.
    pub fn reversed(self) -> Self {
        let direction = match self.direction {
            Direction::Above => Direction::Below,
            Direction::Below => Direction::Above,
            sideways => sideways,
        };
        Self { direction, distances: [self.distances[1], self.distances[0]], ..self }
    }

    /// The flow for each unit by which the heads differ, with both cells wet through. Both see the very same number.
    #[inline]
    pub fn conductance(&self, own: &Cell, other: &Cell) -> f64 {
        let (axis, [near, far]) = (self.axis(), self.distances);
        let [height, other_height] = if self.is_vertical() { [1.0; 2] } else { [own.thickness(), other.thickness()] };
        let wall = if self.wall == 0.0 { 0.0 } else { 2.0 * self.wall / (height + other_height) };
        self.size / (near / (own.k[axis] * height) + far / (other.k[axis] * other_height) + wall)
    }

    /// Those of this cell's half, the neighbour's half and the barrier, for a unit of wet thickness.
    pub fn resistances(&self, own: &Cell, other: &Cell) -> [f64; 3] {
        let (axis, [near, far]) = (self.axis(), self.distances);
        [near / own.k[axis], far / other.k[axis], self.wall].map(|resistance| resistance / self.size)
    }

    /// Which of a cell's conductivities applies.
    #[inline]
    fn axis(&self) -> usize {
        match self.direction {
            Direction::AlongY => 0,
            Direction::AlongX => 1,
            Direction::Above | Direction::Below => 2,
        }
    }
}
