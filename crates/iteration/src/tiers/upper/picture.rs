//! A unit's own copy of its sketch, and what those above have been told of it.

use bytes::Bytes;
use freewheel_numerics::{
    Csr,
    algebraic::{
        Balance,
        stiffening::{Link, diagonals},
    },
};

use super::{condensation::Condensation, growth::strengths, interior::Interior};
use crate::tiers::revision::Revision;

/// Those above are told once a point's links have grown by this part.
const WORTH_TELLING: f64 = 0.25;

pub(super) struct Picture {
    pub balance: Balance,
    /// A middle block's. A top has its [`Summit`](super::summit::Summit).
    pub interior: Option<Interior>,
    /// The encoded sketch, if it is no longer that of set-up.
    revised: Option<Bytes>,
    /// For each point, its lesser links, and what it has been told to have gained. The latter is `None` until this sketch is told.
    lesser: Vec<f64>,
    told: Option<Vec<f64>>,
    told_urgency: u8,
}

impl Picture {
    pub fn new(sketch: &Csr, revised: Option<Bytes>, condensation: &Condensation, is_top: bool) -> Self {
        let is_pinned = |i: usize| condensation.is_pinned(condensation.kept()[i] as usize);
        Self {
            balance: Balance::new(sketch.view()),
            interior: (!is_top).then(|| Interior::new(sketch, is_pinned, condensation.is_symmetric)),
            lesser: (0..sketch.height()).map(|i| strengths(sketch, i)[1]).collect(),
            told: revised.is_none().then(|| vec![0.0; sketch.height()]),
            told_urgency: 0,
            revised,
        }
    }

    pub fn set_ground(&mut self, ground: &[f64]) {
        self.balance.set_ground(ground);
        self.interior.iter_mut().for_each(|interior| interior.set_ground(ground));
    }

    /// Returns a revision for those above, unless what they hold is about as stiff.
    pub fn set_links(&mut self, links: Vec<Link>, urgency: u8) -> Option<Revision> {
        self.interior.iter_mut().for_each(|interior| interior.set_links(&links));
        let gained = diagonals(&links, self.lesser.len());
        let has_grown =
            |((gained, told), lesser): ((&f64, &f64), &f64)| gained - told > WORTH_TELLING * (lesser + told);
        let is_due = self.revised.is_some() && urgency != self.told_urgency
            || self.told.as_ref().is_none_or(|told| gained.iter().zip(told).zip(&self.lesser).any(has_grown));
        let revision = is_due.then(|| Revision::of_sketch(self.revised.as_ref(), &links, urgency));
        if is_due {
            (self.told, self.told_urgency) = (Some(gained), urgency);
        }
        self.balance.set_links(links);
        revision
    }
}
