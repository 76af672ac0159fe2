//! Noticing that the coarse values creep, and where.
//!
//! Most points that the levels misfit do no harm, and a few make the iteration crawl. Only its progress tells which.

/// A spell lasts until the children have spoken so many times each, on average.
const ROUNDS: usize = 3;
/// The values creep if they move by this part of what they did in the spell before...
const UNDIMINISHED: f64 = 0.2;
/// ...unless that is within this part of their size, and may be rounding.
const NOISE: f64 = 1e-10;

#[derive(Default)]
pub(super) struct Stall {
    shares: usize,
    /// The values when the spell began, and how far any moved in the one before.
    marks: Vec<f64>,
    moved: Option<f64>,
}

pub(super) enum Spell {
    Brisk,
    /// This point has moved most.
    CreepsAt(u32),
}

impl Stall {
    /// Notes the `news` of so many of the `children`. Returns the verdict on any spell that ends with that.
    pub fn note(&mut self, news: usize, children: usize, u: &[f64]) -> Option<Spell> {
        self.shares += news;
        (self.shares >= ROUNDS * children).then_some(())?;
        self.shares = 0;
        let marks = std::mem::replace(&mut self.marks, u.to_vec());
        let moves = u.iter().zip(marks).map(|(now, then)| (now - then).abs());
        let (point, moved) = (0..).zip(moves).max_by(|a, b| a.1.total_cmp(&b.1))?;
        let least = (UNDIMINISHED * self.moved.replace(moved)?).max(NOISE * u[point as usize].abs());
        Some(if moved > least { Spell::CreepsAt(point) } else { Spell::Brisk })
    }
}
