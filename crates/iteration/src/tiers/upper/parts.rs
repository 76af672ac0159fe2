//! The sum of several units' parts of a coarse problem: of their shares, and for a nonlinear system of their matrices too.

use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::Balance};

use super::union::{Union, summed};
use crate::hierarchy::{CoarsePart, Entries, Thirds};

pub(super) struct Parts {
    pub union: Union,
    /// One for each unit. Empty if the system is linear.
    nonlinear: Vec<Part>,
    /// Whether the sums have changed since they were last taken.
    has_new_links: bool,
    has_new_ground: bool,
}

struct Part {
    /// As last revised, in this run or an earlier one.
    entries: Entries,
    /// Those of set-up, while they are not in force.
    original: Option<Entries>,
    balance: Balance,
    /// The latest share, in [`Thirds`], and what it comes to. Few units have news for any one cycle.
    share: Slab<f64>,
    joined: Vec<f64>,
    ground: Vec<f64>,
}

impl Parts {
    pub fn new(union: Union, parts: Vec<CoarsePart>, is_nonlinear: bool) -> Self {
        let nonlinear = parts.into_iter().filter(|_| is_nonlinear).map(|it| Part::new(it.entries, it.points.len()));
        Self { union, nonlinear: nonlinear.collect(), has_new_links: false, has_new_ground: false }
    }

    pub fn is_nonlinear(&self) -> bool {
        !self.nonlinear.is_empty()
    }

    /// How many values the `k`-th unit's share has.
    pub fn share_length(&self, k: usize) -> usize {
        if self.is_nonlinear() { Thirds::length(self.union.len_of(k)) } else { self.union.len_of(k) }
    }

    /// Takes the `k`-th unit's revision unless it is malformed, and returns whether it did.
    /// `None` stands for the links of set-up.
    pub fn revise(&mut self, k: usize, entries: Option<Entries>) -> bool {
        let points = self.union.len_of(k);
        let is_sound = |&(i, j, value): &(u32, u32, f64)| (i.max(j) as usize) < points && value.is_finite();
        let Some(part) = self.nonlinear.get_mut(k).filter(|_| entries.iter().flatten().all(is_sound)) else {
            return false;
        };
        let former = std::mem::take(&mut part.entries);
        let original = part.original.take().unwrap_or(former);
        *part = match entries {
            Some(entries) => Part { original: Some(original), ..Part::new(entries, points) },
            None => Part::new(original, points),
        };
        self.has_new_links = true;
        true
    }

    /// Whether each point is used by a unit that has revised its part since set-up.
    pub fn revised_points(&self) -> Vec<bool> {
        let marks = self.nonlinear.iter().map(|part| vec![f64::from(part.original.is_some()); part.ground.len()]);
        self.union.sum(marks).into_iter().map(|sum| sum > 0.0).collect()
    }

    /// The sum of the revisions, if it has changed. Levels that are built from it will lack the ground, so that is new too.
    pub fn take_matrix(&mut self) -> Option<Csr> {
        self.has_new_ground |= self.has_new_links;
        let entries = self.nonlinear.iter().map(|part| &part.entries);
        std::mem::take(&mut self.has_new_links).then(|| self.union.matrix(entries, |_| false))
    }

    /// The sum of the ground in the shares that were last [summed](Self::sum), if it has changed.
    pub fn take_ground(&mut self) -> Option<Vec<f64>> {
        let grounds = self.nonlinear.iter().map(|part| &part.ground[..]);
        std::mem::take(&mut self.has_new_ground).then(|| self.union.sum(grounds))
    }

    /// The sum of a share from each unit, in order.
    pub fn sum(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> Vec<f64> {
        if !self.is_nonlinear() {
            return self.union.sum(shares);
        }
        // A share that is still held cannot have lent its address to another.
        let shares = self.nonlinear.iter_mut().zip(shares);
        for (part, share) in shares.filter(|(part, share)| !std::ptr::eq(&*part.share, &**share)) {
            self.has_new_ground |= part.join(share);
        }
        self.union.sum(self.nonlinear.iter().map(|part| &part.joined[..]))
    }

    /// The mean of the coarse values in a nonlinear share from each unit.
    pub fn mean_values(&self, shares: &[Slab<f64>]) -> Vec<f64> {
        self.union.mean((0..).zip(shares).map(|(k, share)| Thirds::read(share, self.union.len_of(k)).values))
    }
}

impl Part {
    fn new(entries: Entries, points: usize) -> Self {
        let balance = Balance::new(summed(points, entries.iter().copied()).view());
        let (joined, ground) = (vec![0.0; points], vec![0.0; points]);
        Self { entries, original: None, balance, share: Slab::default(), joined, ground }
    }

    /// Forms `ρ + C û`, and returns whether the ground has changed.
    fn join(&mut self, share: Slab<f64>) -> bool {
        let thirds = Thirds::read(&share, self.ground.len());
        let mut has_changed = false;
        for (old, new) in self.ground.iter_mut().zip(thirds.ground()) {
            has_changed |= std::mem::replace(old, new) != new;
        }
        if has_changed {
            self.balance.set_ground(&self.ground);
        }
        self.balance.add_to(thirds.residual, thirds.values, &mut self.joined);
        self.share = share;
        has_changed
    }
}
