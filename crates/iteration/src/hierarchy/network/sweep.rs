//! A block's sweep: one cycle on the patch, and one pass over its rows.
//!
//! As on the [classical hierarchy](crate::hierarchy::algebraic), the block keeps a vector `x`, and its detail is
//! `x − P x[c]`, where `x[c]` is `x` at the coarse points. News from the tier above, `u − x[c]`, is the cycle's first guess
//! on the aggregates. The residual that the share needs serves the next cycle too, once the ring's moves are added to it.

use freewheel_model::Slab;
use freewheel_numerics::{
    algebraic::{Interpolation, Transfer},
    network::Cycle,
};

use super::{border::Border, used_overlap, used_rows};
use crate::hierarchy::{Hierarchy, descent::Descent, rows::Rows};

pub(super) struct Sweeper {
    rows: Rows,
    cycle: Cycle,
    own_aggregates: usize,
    /// `P`, from the aggregates down.
    chain: Vec<Interpolation>,
    border: Border,
    /// The row of each coarse point that is in the patch. Those come first.
    coarse_rows: Vec<u32>,
    /// The entries of A in the ring's columns, as (row, place on the ring, value).
    ties: Vec<(u32, u32, f64)>,

    rhs: Slab<f64>,
    /// The iterate, on the patch and the ring.
    x: Vec<f64>,
    /// `x[c]`, and the latest `u` at coarse points outside the patch.
    coarse: Vec<f64>,
    /// The border's rows of `P` times those.
    smooth: Vec<f64>,
    /// The neighbours' latest detail.
    ring: Vec<f64>,
    /// `‖b − A x‖₂²` on the own rows, if the cycle holds that residual.
    residual_squared: Option<f64>,
}

impl Sweeper {
    pub fn new(descent: Descent, cycle: Cycle, own_aggregates: usize, border: Border) -> Self {
        let Descent { rows, transfers, points: coarse_rows, .. } = { descent };
        let a = used_rows(&rows);
        let ties_of = |i: u32| {
            let outward = a.entries(i as usize).filter(move |&(j, _)| j >= a.height());
            outward.map(move |(j, value)| (i, (j - a.height()) as u32, value))
        };
        Self {
            cycle,
            own_aggregates,
            chain: transfers.into_iter().map(|Transfer { interpolation, .. }| interpolation).collect(),
            coarse_rows,
            ties: rows.patch.shell(used_overlap(&rows.patch)).flat_map(ties_of).collect(),
            rhs: Vec::new().into(),
            x: vec![0.0; a.width],
            coarse: vec![0.0; border.coarse_points()],
            smooth: Vec::new(),
            ring: vec![0.0; a.width - a.height()],
            residual_squared: None,
            border,
            rows,
        }
    }

    /// Takes note of a new `x`, which was made with these coarse values.
    fn note_change(&mut self, u: &[f64]) {
        self.coarse.copy_from_slice(u);
        self.coarse.iter_mut().zip(&self.coarse_rows).for_each(|(coarse, &row)| *coarse = self.x[row as usize]);
        (self.smooth, self.residual_squared) = (self.border.interpolated(&self.coarse), None);
    }

    /// Hands the cycle the residual of `x`, unless it has it, and returns its squared norm on the own rows.
    fn form_residual(&mut self) -> f64 {
        *self.residual_squared.get_or_insert_with(|| {
            self.cycle.set_residual(used_rows(&self.rows), &self.rhs, &self.x, self.rows.patch.own_rows())
        })
    }

    /// `u − x[c]`, interpolated to the aggregates.
    fn news(&self, u: &[f64]) -> Vec<f64> {
        let news = u.iter().zip(&self.coarse[..self.coarse_rows.len()]).map(|(u, x)| u - x).collect();
        self.chain.iter().rfold(news, |news, p| p.interpolated(news))
    }

    fn move_ring(&mut self, u: &[f64]) {
        let (smooth, first) = (self.border.interpolated(u), self.x.len() - self.ring.len());
        let value = |(detail, &row): (&f64, &u32)| detail + smooth[row as usize];
        let ring: Vec<f64> = self.ring.iter().zip(&self.border.ring).map(value).collect();
        for &(i, k, value) in &self.ties {
            self.cycle.add_to_residual(i as usize, value * (self.x[first + k as usize] - ring[k as usize]));
        }
        self.x[first..].copy_from_slice(&ring);
    }
}

impl Hierarchy for Sweeper {
    fn begin(&mut self, rhs: Slab<f64>) {
        self.x.fill(0.0);
        self.ring.fill(0.0);
        self.rhs = self.rows.rhs(rhs);
        self.cycle.forget();
        self.note_change(&vec![0.0; self.coarse.len()]);
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        let used = self.x.len().min(x.len());
        self.x[..used].copy_from_slice(&self.rows.in_this_order(x)[..used]);
        self.coarse_rows.iter().zip(u).for_each(|(&row, &u)| self.x[row as usize] = u);
        self.cycle.forget();
        self.note_change(u);
    }

    fn import(&mut self, neighbour: usize, detail: &[f64]) {
        let (patch, first) = (&self.rows.patch, self.x.len() - self.ring.len());
        let points = &patch.neighbours[neighbour].imports[used_overlap(patch)];
        if points.len() == detail.len() {
            points.iter().zip(detail).for_each(|(&point, &d)| self.ring[point as usize - first] = d);
        }
    }

    fn relax(&mut self, u: &[f64]) -> f64 {
        let residual_squared = self.form_residual();
        self.move_ring(u);
        self.cycle.correct(&self.news(u), &mut self.x);
        self.note_change(u);
        residual_squared
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        let patch = &self.rows.patch;
        let points = patch.neighbours[neighbour].exports[used_overlap(patch)].iter();
        let detail = |(&point, &row): (&u32, &u32)| self.x[point as usize] - self.smooth[row as usize];
        points.zip(&self.border.exports[neighbour]).map(detail).collect()
    }

    fn share(&mut self) -> Vec<f64> {
        self.form_residual();
        let own = self.cycle.restricted_residual().take(self.own_aggregates).collect();
        let mut share = self.chain.iter().fold(own, |r: Vec<f64>, p| p.restricted(&r[..r.len().min(p.height())]));
        share.truncate(self.coarse_rows.len());
        share.resize(self.coarse.len(), 0.0);
        self.border.complete(&mut share, &self.x, &self.coarse, &self.smooth);
        share
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        let mut values = self.x[..self.rows.patch.own_rows()].to_vec();
        self.cycle.add_to_members(&self.news(u), &mut values);
        self.rows.in_given_order(values)
    }
}
