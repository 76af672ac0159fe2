//! The sum of several units' parts of a coarse problem: of their shares, and for a nonlinear system of their matrices too.

use std::sync::Arc;

use freewheel_model::Slab;
use freewheel_numerics::{
    Csr,
    algebraic::{
        Balance,
        stiffening::{Link, merged},
    },
};

use super::{
    growth::Growth,
    stall::Spell,
    union::{Piece, Union, summed},
};
use crate::{hierarchy::Thirds, tiers::revision::Links};

pub(super) struct Parts {
    pub union: Union,
    /// The whole matrix and the sum of the shares, if the system is linear.
    linear: Option<Balance>,
    pub b: Slab<f64>,
    /// Otherwise one for each unit.
    nonlinear: Vec<Part>,
    /// Whether the sums have changed since they were last taken.
    pub has_new_links: bool,
    has_new_ground: bool,
    /// A cycle on the present levels has gone uphill.
    is_refuted: bool,
}

struct Part {
    /// The matrix of set-up, the one that the levels were built on, and the one last told, in this run or an earlier one.
    original: Arc<Csr>,
    built: Arc<Csr>,
    latest: Arc<Csr>,
    /// From the second to the third, and the links that were told beside that.
    growth: Growth,
    told: Vec<Link>,
    /// For so many tiers from this one up, any misfit in this part is a reason to build again.
    urgency: u8,
    /// The built matrix, with those links and the ground.
    balance: Balance,
    /// The latest, in [`Thirds`].
    share: Slab<f64>,
    ground: Vec<f64>,
}

/// The sum of the revisions.
pub(super) struct Revised {
    /// Present if the levels must be built again.
    pub matrix: Option<Csr>,
    /// What is to be added to the matrix that they are built on.
    pub links: Vec<Link>,
    /// For the tier above.
    pub urgency: u8,
}

impl Parts {
    /// `whole` is the sum of the pieces.
    pub fn new(union: Union, pieces: Vec<Piece>, whole: &Csr, is_nonlinear: bool) -> Self {
        let nonlinear = pieces.into_iter().filter(|_| is_nonlinear).map(|piece| Part::new(piece.matrix)).collect();
        let linear = (!is_nonlinear).then(|| Balance::new(whole.view()));
        Self {
            union,
            linear,
            b: Slab::default(),
            nonlinear,
            has_new_links: false,
            has_new_ground: false,
            is_refuted: false,
        }
    }

    pub fn is_nonlinear(&self) -> bool {
        self.linear.is_none()
    }

    /// How many values the `k`-th unit's share has.
    pub fn share_length(&self, k: usize) -> usize {
        if self.is_nonlinear() { Thirds::length(self.union.len_of(k)) } else { self.union.len_of(k) }
    }

    /// Takes the `k`-th unit's revision unless it is malformed, and returns whether it did.
    pub fn revise(&mut self, k: usize, Links { entries, added, urgency }: Links) -> bool {
        let points = self.union.len_of(k);
        let is_sound = |&(i, j, value): &(u32, u32, f64)| (i.max(j) as usize) < points && value.is_finite();
        let are_sound = entries.iter().flatten().chain(&added).all(is_sound) && added.iter().all(|link| link.2 >= 0.0);
        let Some(part) = self.nonlinear.get_mut(k).filter(|_| are_sound) else { return false };
        let matrix = entries.map_or_else(|| Arc::clone(&part.original), |it| summed(points, it.iter().copied()).into());
        if !Arc::ptr_eq(&matrix, &part.latest) && matrix != part.latest {
            (part.growth, part.latest) = (Growth::between(&part.built, &matrix), matrix);
        }
        (part.told, part.urgency, self.has_new_links) = (added, urgency.unwrap_or(part.urgency), true);
        true
    }

    /// Blames the revised parts that hold a point which creeps.
    pub fn judge(&mut self, spell: Spell) {
        for (k, part) in self.nonlinear.iter_mut().enumerate() {
            let is_here = matches!(spell, Spell::CreepsAt(point) if self.union.places(k).contains(&point));
            let is_blamed = is_here && !Arc::ptr_eq(&part.latest, &part.original);
            let urgency = if is_blamed { part.urgency.saturating_add(1) } else { 0 };
            self.has_new_links |= std::mem::replace(&mut part.urgency, urgency) != urgency;
        }
    }

    /// Has the levels built again, on all the links that are known, unless they already are.
    pub fn refute_levels(&mut self) {
        self.is_refuted = self.nonlinear.iter().any(|part| !part.growth.links.is_empty() || !part.told.is_empty());
        self.has_new_links |= self.is_refuted;
    }

    /// Whether each point is used by a unit whose part of the levels is no longer that of set-up.
    pub fn revised_points(&self) -> Vec<bool> {
        let mark = |part: &Part| vec![f64::from(!Arc::ptr_eq(&part.built, &part.original)); part.ground.len()];
        self.union.sum(self.nonlinear.iter().map(mark)).into_iter().map(|sum| sum > 0.0).collect()
    }

    /// `None` if none has come since it was last asked. The levels may misfit so many points as are `tolerated`. With no
    /// tolerance they are built on the latest matrices, and so do not depend on the order in which those came.
    pub fn take_revisions(&mut self, tolerated: Option<usize>) -> Option<Revised> {
        std::mem::take(&mut self.has_new_links).then_some(())?;
        let is_outdated = |part: &Part| !Arc::ptr_eq(&part.built, &part.latest);
        let is_urgent = |part: &Part| part.urgency > 0 && part.growth.misfits > 0;
        let misfits: usize = self.nonlinear.iter().map(|part| part.growth.misfits).sum();
        let is_refuted = std::mem::take(&mut self.is_refuted);
        let rebuilds = is_refuted
            || self.nonlinear.iter().any(is_outdated)
                && (tolerated.is_none_or(|tolerated| misfits > tolerated) || self.nonlinear.iter().any(is_urgent));
        let mut links = Vec::new();
        for (k, part) in self.nonlinear.iter_mut().enumerate() {
            // Links that are told again then count twice, which only shortens the steps there.
            let told = if is_refuted { std::mem::take(&mut part.told) } else { Vec::new() };
            if rebuilds && is_outdated(part) || !told.is_empty() {
                part.built =
                    if told.is_empty() { Arc::clone(&part.latest) } else { with_links(&part.latest, &told).into() };
                part.growth = Growth::default();
                part.balance = Balance::new(part.built.view());
                part.balance.set_ground(&part.ground);
            }
            let (added, places) = ([&part.growth.links[..], &part.told].concat(), self.union.places(k));
            links
                .extend(added.iter().map(|&(i, j, conductance)| (places[i as usize], places[j as usize], conductance)));
            part.balance.set_links(added);
        }
        // Levels follow new links only when they next follow the ground.
        self.has_new_ground = true;
        let matrix =
            rebuilds.then(|| self.union.matrix(&Vec::from_iter(self.nonlinear.iter().map(|part| &*part.built))));
        let urgency = self.nonlinear.iter().map(|part| part.urgency.saturating_sub(1)).max().unwrap_or(0);
        Some(Revised { matrix, links: merged(links.into_iter()), urgency })
    }

    /// Takes a share from each unit, in order. Returns the sum of their ground, if that has changed.
    pub fn hear(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> Option<Vec<f64>> {
        if !self.is_nonlinear() {
            self.b = self.union.sum(shares).into();
            return None;
        }
        // A share that is still held cannot have lent its address to another.
        let shares = self.nonlinear.iter_mut().zip(shares);
        for (part, share) in shares.filter(|(part, share)| !std::ptr::eq(&*part.share, &**share)) {
            self.has_new_ground |= part.hear(share);
        }
        let grounds = self.nonlinear.iter().map(|part| &part.ground[..]);
        std::mem::take(&mut self.has_new_ground).then(|| self.union.sum(grounds))
    }

    /// `b − A u`, for the shares last heard. For a nonlinear system that is the sum of each part's `ρ − C (u − û)`.
    pub fn residual(&self, u: &[f64], residual: &mut [f64]) {
        if let Some(a) = &self.linear {
            return a.residual(&self.b, u, residual);
        }
        residual.fill(0.0);
        let (mut moves, mut of_part) = (Vec::new(), Vec::new());
        for (k, part) in self.nonlinear.iter().enumerate() {
            let places = self.union.places(k);
            let thirds = Thirds::read(&part.share, places.len());
            moves.clear();
            moves.extend(places.iter().zip(thirds.values).map(|(&place, value)| u[place as usize] - value));
            of_part.resize(of_part.len().max(places.len()), 0.0);
            part.balance.residual(thirds.residual, &moves, &mut of_part);
            places.iter().zip(&of_part).for_each(|(&place, r)| residual[place as usize] += r);
        }
    }

    /// `vᵀA v`, for a nonlinear system.
    pub fn energy(&self, v: &[f64]) -> f64 {
        let of_part = |(k, part): (usize, &Part)| {
            let v = self.union.select(k, v);
            let (zeros, mut product) = (vec![0.0; v.len()], vec![0.0; v.len()]);
            part.balance.add_to(&zeros, &v, &mut product);
            v.iter().zip(product).map(|(v, product)| v * product).sum::<f64>()
        };
        self.nonlinear.iter().enumerate().map(of_part).sum()
    }

    /// The mean of the coarse values in a nonlinear share from each unit.
    pub fn mean_values(&self, shares: &[Slab<f64>]) -> Vec<f64> {
        self.union.mean((0..).zip(shares).map(|(k, share)| Thirds::read(share, self.union.len_of(k)).values))
    }
}

fn with_links(a: &Csr, links: &[Link]) -> Csr {
    let of_link =
        |&(i, j, c): &Link| [(i, i, c), (j, j, c), (i, j, -c), (j, i, -c)].into_iter().take(if i == j { 1 } else { 4 });
    a.view().sum(summed(a.height(), links.iter().flat_map(of_link)).view())
}

impl Part {
    fn new(matrix: Arc<Csr>) -> Self {
        Self {
            growth: Growth::default(),
            told: Vec::new(),
            urgency: 0,
            balance: Balance::new(matrix.view()),
            share: Slab::default(),
            ground: vec![0.0; matrix.height()],
            original: Arc::clone(&matrix),
            built: Arc::clone(&matrix),
            latest: matrix,
        }
    }

    /// Returns whether the ground has changed.
    fn hear(&mut self, share: Slab<f64>) -> bool {
        let mut has_changed = false;
        for (old, new) in self.ground.iter_mut().zip(Thirds::read(&share, self.built.height()).ground()) {
            has_changed |= std::mem::replace(old, new) != new;
        }
        if has_changed {
            self.balance.set_ground(&self.ground);
        }
        self.share = share;
        has_changed
    }
}
