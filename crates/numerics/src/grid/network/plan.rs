//! Where a level's columns stand, in the order in which its smoother visits them.

use std::ops::Range;

use crate::grid::Shape;

/// A row and a column of the whole grid.
pub type Place = [u32; 2];

/// Columns are numbered band by band. A band is as tall as the level's spacing, so links join only bands that touch.
#[derive(Clone)]
pub struct Plan {
    pub places: Vec<Place>,
    pub(crate) bands: Vec<Band>,
    /// The distance between the level's lines, which is a power of two.
    pub(crate) spacing: u32,
}

/// A band's columns: the two colours of a chessboard, the extra ones between its lines, and then those on the ring, which hold boundary values.
#[derive(Clone, Copy)]
pub(crate) struct Band([u32; 5]);

impl Band {
    #[inline]
    pub fn colour(self, colour: usize) -> Range<usize> {
        self.0[colour] as usize..self.0[colour + 1] as usize
    }

    #[inline]
    pub fn free(self) -> Range<usize> {
        self.0[0] as usize..self.0[3] as usize
    }

    #[inline]
    pub fn ring(self) -> Range<usize> {
        self.colour(3)
    }

    #[inline]
    pub fn extra(self) -> Range<usize> {
        self.colour(2)
    }

    #[inline]
    pub fn all(self) -> Range<usize> {
        self.0[0] as usize..self.0[4] as usize
    }
}

impl Plan {
    /// The finest level of a frame, which has `about` so many columns. Those of a row are given in order, each as where it stands and
    /// the caller's own number. Also returns those numbers, in the plan's order.
    pub fn new<I: Iterator<Item = (u32, u32)>>(
        shape: &Shape,
        about: usize,
        of_row: impl Fn(u32) -> I,
    ) -> (Self, Vec<u32>) {
        let (mut places, mut numbers, mut bands) = (Vec::with_capacity(about), Vec::with_capacity(about), Vec::new());
        let ([rows, across], mut colours) = (shape.reach(), [const { Vec::new() }; 4]);
        for row in rows {
            let is_ring = shape.is_on_ring([row, across.start() + 1]);
            for column @ (x, _) in of_row(row) {
                let is_on_ring = is_ring || (x == *across.start() || x == *across.end()) && shape.is_on_ring([row, x]);
                colours[if is_on_ring { 3 } else { (row + x + 1) as usize % 2 }].push(column);
            }
            let mut band = [places.len() as u32; 5];
            for (end, columns) in band[1..].iter_mut().zip(&mut colours) {
                places.extend(columns.iter().map(|&(x, _)| [row, x]));
                numbers.extend(columns.drain(..).map(|(_, number)| number));
                *end = places.len() as u32;
            }
            bands.push(Band(band));
        }
        (Self { places, bands, spacing: 1 }, numbers)
    }

    /// A coarser level. Also returns the number that each of the places is given. Any two frames put their common columns in the same
    /// order, so that they round their sums alike.
    pub(crate) fn ordered(shape: &Shape, places: &[Place], spacing: u32) -> (Self, Vec<u32>) {
        let level = spacing.ilog2();
        let first = shape.reach()[0].start() >> level;
        let groups = Vec::from_iter(places.iter().map(|&place @ [row, column]| {
            let is_extra = (row | column) & (spacing - 1) != 0;
            let colour = if is_extra { 2 } else { ((row >> level) + (column >> level) + 1) % 2 };
            // A row of the ring goes by colour too, so that its columns lie in runs.
            6 * ((row >> level) - first) + if shape.is_on_ring(place) { 3 + colour } else { colour }
        }));
        let mut starts = vec![0_u32; 6 * ((shape.reach()[0].end() >> level) - first + 1) as usize + 1];
        groups.iter().for_each(|&group| starts[group as usize + 1] += 1);
        (1..starts.len()).for_each(|group| starts[group] += starts[group - 1]);
        let bands = starts.array_windows().step_by(6).map(|&[a, b, c, d, _, _, end]| Band([a, b, c, d, end])).collect();
        let mut ordered = vec![[0; 2]; places.len()];
        let number = |(&place, group): (&Place, u32)| {
            let next = &mut starts[group as usize];
            ordered[*next as usize] = place;
            std::mem::replace(next, *next + 1)
        };
        let numbers = places.iter().zip(groups).map(number).collect();
        (Self { places: ordered, bands, spacing }, numbers)
    }

    /// For each column and then the void, its neighbours in the first `D` [directions](super::compass).
    pub(super) fn neighbours<const D: usize>(&self) -> Vec<u32> {
        let (void, level) = (self.places.len() as u32, self.spacing.ilog2());
        let [left, right] = self.places.iter().fold([u32::MAX, 0], |[l, r], &[_, at]| [l.min(at), r.max(at)]);
        let (top, left) = (self.places.first().map_or(0, |place| place[0] >> level), left.min(right) >> level);
        // A table of the crossings, with a margin.
        let width = ((right >> level) - left) as usize + 3;
        let crossing = |&[row, column]: &Place| {
            let at = ((row >> level) - top + 1) as usize * width + ((column >> level) - left + 1) as usize;
            ((row | column) & (self.spacing - 1) == 0).then_some(at)
        };
        let mut table = vec![void; width * (self.bands.len() + 2)];
        (0..).zip(&self.places).for_each(|(i, place)| crossing(place).into_iter().for_each(|at| table[at] = i));
        let mut beside = Vec::with_capacity(D * (self.places.len() + 1));
        for place in &self.places {
            let Some(at) = crossing(place) else {
                beside.extend([void; D]);
                continue;
            };
            let (above, level, below) =
                (&table[at - width - 1..][..3], &table[at - 1..][..3], &table[at + width - 1..][..3]);
            let all = [level[2], level[0], below[1], above[1], below[2], above[0], below[0], above[2]];
            beside.extend_from_slice(&all[..D]);
        }
        beside.extend([void; D]);
        beside
    }

    /// It is empty if there is no such band.
    #[inline(always)]
    pub(crate) fn band(&self, number: usize) -> Band {
        self.bands.get(number).copied().unwrap_or(Band([self.places.len() as u32; 5]))
    }

    /// The most columns in any band.
    pub(crate) fn widest(&self) -> usize {
        self.bands.iter().map(|band| band.all().len()).max().unwrap_or(0)
    }

    /// The columns on the ring.
    pub(crate) fn ring(&self) -> impl Iterator<Item = usize> {
        self.bands.iter().flat_map(|band| band.ring())
    }

    /// A table for finding the column at a place, if there is one.
    pub fn finder(&self, shape: &Shape) -> impl Fn(Place) -> Option<usize> + use<> {
        let (shape, mut numbers) = (shape.clone(), vec![u32::MAX; shape.area()]);
        (0..)
            .zip(&self.places)
            .for_each(|(number, &place)| numbers[shape.index(place).expect("it is inside")] = number);
        move |place| Some(numbers[shape.index(place)?]).filter(|&number| number != u32::MAX).map(|at| at as usize)
    }
}
