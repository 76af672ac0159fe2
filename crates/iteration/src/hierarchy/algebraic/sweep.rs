//! A block's sweep, at the cost of one V-cycle and nothing more.
//!
//! Done as it is written, a sweep applies `P` to `u`, cycles, applies `P` again to discard the coarse part, and passes
//! over A and `Pᵀ` once more for the share. Instead the block keeps a vector `x`, and its detail is `x − P x[c]`, where
//! `x[c]` is `x` at the coarse points. That discards the coarse part for free. News from the tier above, `u − x[c]`,
//! enters the cycle on its second level as a first guess, and is interpolated with the rest. And the share is the
//! restricted residual that the next cycle needs anyway, plus the block's part of `PᵀA P` times `x[c]`.

use freewheel_model::Slab;
use freewheel_numerics::{
    Csr,
    algebraic::{Flows, Level, Multigrid, Transfer},
};

use super::{border::Border, finest::Finest};
use crate::hierarchy::{Hierarchy, descent::Descent, rows::Rows};

const SWEEPS: u32 = 1;

pub(super) struct Sweeper {
    rows: Rows,
    finest: Level,
    faded: Vec<(u32, f64)>,
    /// The matrix of the cycle's second level, and the cycle from there down.
    second: Flows,
    cycle: Multigrid,
    /// The rest of `P`, from the second level down.
    lower: Vec<Transfer>,
    border: Border,
    /// The patch's point for each of its coarse points.
    coarse_points: Vec<u32>,
    /// The own rows' entries in other blocks' columns, for the rows that have any.
    outward: Csr,
    outward_rows: Vec<u32>,

    rhs: Slab<f64>,
    /// The iterate, on the patch and the ring.
    x: Vec<f64>,
    /// The neighbours' latest detail.
    ring: Vec<f64>,
    /// Whether the ring's values belong with the patch's. A guess comes without them.
    has_ring: bool,
    /// On the second level, the restriction of `b_own − A[own, own] x_own`, and `‖b − A x‖₂²` on the own rows.
    restricted: Option<(Vec<f64>, f64)>,
}

impl Sweeper {
    pub fn new(descent: Descent, finest: Finest, border: Border) -> Self {
        let Descent { rows, transfers: mut lower, points: coarse_points, matrices, .. } = { descent };
        let (Finest { faded, outer, inner }, transfer) = (finest, lower.remove(0));
        let second = inner.or(matrices.inner).expect("that level has its matrix").view().sum(outer.view());
        let (a, own, outward_rows) = (rows.view(), rows.patch.own_rows(), rows.border());
        let mut outward = Csr::new(a.width);
        for &i in &outward_rows {
            a.entries(i as usize).filter(|&(j, _)| j >= own).for_each(|(j, value)| outward.push(j as u32, value));
            outward.end_row();
        }
        let is_symmetric = transfer.restriction.is_none();
        let cycle = Multigrid::knowing(second.view(), is_symmetric);
        let flows = Flows::new(second.view(), is_symmetric);
        drop(second);
        Self {
            cycle,
            finest: Level::new(a, transfer, SWEEPS),
            x: vec![0.0; a.width],
            ring: vec![0.0; a.width - a.height()],
            rows,
            faded,
            second: flows,
            lower,
            border,
            coarse_points,
            outward,
            outward_rows,
            rhs: Vec::new().into(),
            has_ring: false,
            restricted: None,
        }
    }

    fn at_coarse_points(&self) -> Vec<f64> {
        self.coarse_points.iter().map(|&point| self.x[point as usize]).collect()
    }

    /// `u − x[c]`, interpolated to the second level.
    fn news(&self, u: &[f64]) -> Vec<f64> {
        let news = self.coarse_points.iter().zip(u).map(|(&point, u)| u - self.x[point as usize]).collect();
        self.lower.iter().rfold(news, |news, transfer| transfer.interpolation.interpolated(news))
    }

    /// The part of the residual that no news can change. The finest level keeps it too.
    fn restrict_own(&mut self) -> (Vec<f64>, f64) {
        let own = self.rows.patch.own_rows();
        let (r, overlap) = self.finest.residual.split_at_mut(own);
        self.rows.view().top(own).residual(&self.rhs[..own], &self.x, r);
        let residual_squared = r.iter().map(|r| r * r).sum();
        for (k, &i) in self.outward_rows.iter().enumerate() {
            r[i as usize] += self.outward.view().dot(k, &self.x);
        }
        overlap.fill(0.0);
        (self.finest.transfer.restriction().restricted(r), residual_squared)
    }

    /// Moves the ring to its new values. Rows that fade follow it by as much as they will fail to follow the news.
    fn move_ring(&mut self, u: &[f64]) {
        let (a, p) = (self.rows.view(), self.border.ring.view());
        let ring: Vec<f64> = self.ring.iter().enumerate().map(|(k, detail)| detail + p.dot(k, u)).collect();
        for &(i, share) in self.faded.iter().filter(|_| self.has_ring) {
            let ties = a.entries(i as usize).filter(|&(j, _)| j >= a.height());
            let pull: f64 = ties.map(|(j, value)| value * (self.x[j] - ring[j - a.height()])).sum();
            self.x[i as usize] += share * pull;
        }
        self.x[a.height()..].copy_from_slice(&ring);
        self.has_ring = true;
    }
}

impl Hierarchy for Sweeper {
    fn begin(&mut self, rhs: Slab<f64>) {
        self.x.fill(0.0);
        self.ring.fill(0.0);
        (self.rhs, self.has_ring, self.restricted) = (self.rows.rhs(rhs), true, None);
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        self.x[..x.len()].copy_from_slice(&self.rows.in_this_order(x));
        self.coarse_points.iter().zip(u).for_each(|(&point, &u)| self.x[point as usize] = u);
        (self.has_ring, self.restricted) = (false, None);
    }

    fn import(&mut self, neighbour: usize, detail: &[f64]) {
        let patch = &self.rows.patch;
        let points = &patch.neighbours[neighbour].imports[patch.overlap()];
        if points.len() == detail.len() {
            points.iter().zip(detail).for_each(|(&point, &d)| self.ring[point as usize - patch.stored_rows()] = d);
        }
    }

    fn relax(&mut self, u: &[f64]) -> f64 {
        let (mut restricted, residual_squared) = self.restricted.take().unwrap_or_else(|| self.restrict_own());
        self.move_ring(u);
        let (a, own, x) = (self.rows.view(), self.rows.patch.own_rows(), &self.x);
        let inner = self.outward_rows.iter().enumerate().map(|(k, &i)| (i as usize, -self.outward.view().dot(k, x)));
        let outer = (own..a.height()).map(|i| (i, self.rhs[i] - a.dot(i, x)));
        self.finest.add_and_restrict(inner.chain(outer), &mut restricted);

        let mut correction = self.news(u);
        restricted.truncate(correction.len());
        self.second.subtract(&correction, &mut restricted);
        self.cycle.correct(&restricted, &mut correction);
        Level::correct(std::slice::from_mut(&mut self.finest), &correction, &mut self.x[..a.height()]);
        residual_squared
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        let (patch, coarse) = (&self.rows.patch, self.at_coarse_points());
        let (points, p) =
            (&patch.neighbours[neighbour].exports[patch.overlap()], self.border.exports[neighbour].view());
        points.iter().enumerate().map(|(k, &point)| self.x[point as usize] - p.dot(k, &coarse)).collect()
    }

    fn share(&mut self) -> Vec<f64> {
        let own = self.restricted.take().unwrap_or_else(|| self.restrict_own());
        let mut share =
            self.lower.iter().map(Transfer::restriction).fold(own.0.clone(), |r, p| p.restricted(&r[..p.height()]));
        self.restricted = Some(own);
        share.truncate(self.coarse_points.len());
        share.resize(self.border.points.len(), 0.0);
        let (coarse, product) = (self.at_coarse_points(), self.border.product.view());
        share.iter_mut().enumerate().for_each(|(i, share)| *share += product.dot(i, &coarse));
        let couplings = self.border.couplings.view();
        let outflows: Vec<f64> = (0..couplings.height()).map(|i| -couplings.dot(i, &self.x)).collect();
        self.border.adjacent.view().add_transposed(&outflows, &mut share);
        share
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        let mut values = self.finest.transfer.interpolation.interpolated(self.news(u));
        values.truncate(self.rows.patch.own_rows());
        values.iter_mut().zip(&self.x).for_each(|(value, x)| *value += x);
        self.rows.in_given_order(values)
    }
}
