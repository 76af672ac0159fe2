//! The coarse places whose values a frame is told, and which of them each place of its ring follows.
//!
//! The ring lies on coarse lines of its own, but those belong to other tiles. A tier above must keep whole every coarse
//! point that two of its units use, so reading them would make each border three lines thick up there. Instead the ring
//! follows the nearest points on the tile's own border, wherever its owner has those too.

use super::Shape;

/// A row and a column of the whole coarse grid.
pub type CoarsePlace = (usize, usize);

#[derive(Clone, Debug)]
pub struct Anchors {
    /// The tile's [own](Shape::own_coarse_extent) in the natural order, and then the few that only its ring follows.
    pub places: Vec<CoarsePlace>,
    /// For each place of [`Shape::ring`], at the top layer.
    pub(super) ring: Vec<Between>,
}

impl Anchors {
    /// # Panics
    /// Unless the `neighbours` own all of the ring.
    pub fn new(shape: &Shape, neighbours: &[Shape]) -> Self {
        let own = shape.rows.own_coarse().flat_map(|row| shape.columns.own_coarse().map(move |column| (row, column)));
        let mut places = Vec::from_iter(own);
        let mut between = |place| {
            let owner = neighbours.iter().find(|theirs| theirs.owns(place)).expect("neighbours own the ring");
            let ends = ends(shape, owner, place).map(|end| {
                let known = || places.iter().rposition(|&place| place == end);
                shape.own_coarse_place(end).or_else(known).unwrap_or_else(|| (places.len(), places.push(end)).0)
            });
            Between::new(shape, place, ends)
        };
        let ring = shape.ring().into_iter().map(&mut between).collect();
        Self { places, ring }
    }

    /// For each of the frame's coarse places, the index of the anchor that stands for it.
    pub(super) fn spread(&self, shape: &Shape) -> Vec<u32> {
        let all = shape.rows.coarse().flat_map(|row| shape.columns.coarse().map(move |column| (row, column)));
        let nearest = |place| shape.own_coarse_place(nearest_own(shape, place)).expect("it is the tile's own");
        let beyond = |place| self.places.iter().rposition(|&anchor| anchor == place);
        let anchor = |place| shape.own_coarse_place(place).or_else(|| beyond(place)).unwrap_or_else(|| nearest(place));
        all.map(|place| anchor(place) as u32).collect()
    }
}

/// The two coarse places that a place of the `follower`'s ring follows. Its `owner` has both among its own.
fn ends(follower: &Shape, owner: &Shape, (row, column): (usize, usize)) -> [CoarsePlace; 2] {
    let spacing = follower.spacing;
    [(row / spacing, column / spacing), (row.div_ceil(spacing), column.div_ceil(spacing))].map(|end| {
        let nearest = nearest_own(follower, end);
        if crate::knob!("RING", 0.0) == 0.0 && owner.own_coarse_place(nearest).is_some() { nearest } else { end }
    })
}

fn nearest_own(shape: &Shape, (row, column): CoarsePlace) -> CoarsePlace {
    let clamp = |line: usize, own: std::ops::Range<usize>| line.clamp(own.start, own.end - 1);
    (clamp(row, shape.rows.own_coarse()), clamp(column, shape.columns.own_coarse()))
}

/// A cell on a coarse line, which follows two of a frame's coarse values.
#[derive(Clone, Copy, Debug)]
pub(super) struct Between {
    ends: [u32; 2],
    along: f64,
}

impl Between {
    /// The top cell of a place on the `follower`'s ring, in the frame of its `owner`.
    pub fn at_owner(follower: &Shape, owner: &Shape, place: (usize, usize)) -> Self {
        let index = |end| owner.own_coarse_place(end).expect("a tile has the coarse places around its cells");
        Self::new(owner, place, ends(follower, owner, place).map(index))
    }

    fn new(shape: &Shape, (row, column): (usize, usize), anchors: [usize; 2]) -> Self {
        let part = |at: usize, end: usize| match at % shape.spacing {
            0 => 0.0,
            past => past as f64 / shape.spacing.min(end - 1 - (at - past)) as f64,
        };
        Self {
            ends: anchors.map(|anchor| (anchor * shape.layers) as u32),
            along: part(row, shape.rows.all.end) + part(column, shape.columns.all.end),
        }
    }

    pub fn down(self, layers: usize) -> Self {
        Self { ends: self.ends.map(|end| end + layers as u32), ..self }
    }

    /// The coarse values interpolated linearly.
    #[inline]
    pub fn straight(self, coarse: &[f64]) -> f64 {
        let [first, second] = self.ends.map(|end| coarse[end as usize]);
        first + self.along * (second - first)
    }
}
