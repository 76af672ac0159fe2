//! A block's sweep, at the cost of one V-cycle and nothing more.
//!
//! Done as it is written, a sweep applies `P` to `u`, cycles, applies `P` again to discard the coarse part, and passes
//! over A and `Pᵀ` once more for the share. Instead the block keeps a vector `x`, and its detail is `x − P x[c]`, where
//! `x[c]` is `x` at the coarse points. That discards the coarse part for free. News from the tier above, `u − x[c]`,
//! enters the cycle at the coarse level as its first guess, and is interpolated with the rest. And the share is the
//! restricted residual that the next cycle needs anyway, plus the block's part of `PᵀA P` times `x[c]`.

use freewheel_model::Slab;
use freewheel_numerics::{
    Csr,
    algebraic::{Interpolation, Level, Multigrid},
};

use super::{
    border::Border,
    descent::{Descent, Rows},
};
use crate::hierarchy::Hierarchy;

pub(super) struct Sweeper {
    rows: Rows,
    levels: Vec<Level>, lower: Vec<Interpolation>, whole: Vec<Interpolation>, gaps: Vec<(u32, u32, f32)>,
    border: Border,
    /// The patch's point for each of its coarse points.
    coarse_points: Vec<u32>,
    /// The patch's coarse matrix, tied to the ring, and a cycle for it.
    coarse_matrix: Csr,
    coarse_cycle: Multigrid,
    /// The own rows' entries in other blocks' columns, for the rows that have any.
    outward: Csr,
    outward_rows: Vec<u32>,
    /// For each level below the first, what the overlap adds to its residual.
    fringes: Vec<Fringe>,

    rhs: Slab<f64>, mg: Option<Multigrid>,
    /// On the patch and the ring.
    x: Vec<f64>,
    /// The restriction of `b_own − A[own, own] x_own` to the coarse points, once the levels hold theirs for this `x`.
    restricted: Option<Vec<f64>>,
    residual_squared: f64,
}

struct Fringe {
    /// The only points where it can be other than 0.
    points: Vec<u32>,
    values: Vec<f64>,
}

impl Sweeper {
    pub fn new(mut descent: Descent, border: Border) -> Self {
        let coarse_matrix = descent.tied.take().unwrap_or_else(|| descent.tie());
        let Descent { rows, levels, lower, losses, whole, points: coarse_points, .. } = descent;
        let mut anchors: Vec<Option<u32>> = (0..coarse_matrix.height() as u32).map(Some).collect();
        let mut gaps = vec![0.0; anchors.len()];
        for (level, losses) in levels.iter().zip(&losses).rev() {
            gaps.resize(Interpolation::padded(gaps.len()), 0.0);
            gaps = losses.iter().enumerate().map(|(i, loss)| f64::from(loss.1) + level.interpolation.value(i, &gaps)).collect();
            anchors = losses.iter().map(|loss| loss.0.and_then(|j| anchors[j as usize])).collect();
        }
        let gaps = (0..gaps.len()).filter(|&i| gaps[i] > 1e-4).filter_map(|i| Some((i as u32, anchors[i]?, gaps[i] as f32))).collect();

        let (a, own) = (rows.view(), rows.patch.own_rows());
        let mut outward_rows: Vec<u32> = rows.patch.neighbours.iter().flat_map(|n| n.exports[0].to_vec()).collect();
        outward_rows.sort_unstable();
        outward_rows.dedup();
        let mut outward = Csr::new(a.width);
        for &i in &outward_rows {
            a.entries(i as usize).filter(|&(j, _)| j >= own).for_each(|(j, value)| outward.push(j as u32, value));
            outward.end_row();
        }
        let mut fringes: Vec<Fringe> = Vec::new();
        let first: Vec<u32> = outward_rows.iter().copied().chain(own as u32..a.height() as u32).collect();
        for p in levels.iter().map(|level| &level.interpolation) {
            let points = p.sources_of(fringes.last().map_or(&first, |fringe| &fringe.points));
            fringes.push(Fringe { points, values: vec![0.0; Interpolation::padded(p.width())] });
        }
        Self {
            coarse_cycle: Multigrid::new(coarse_matrix.view()),
            x: vec![0.0; a.width],
            rows,
            levels, lower, gaps, whole,
            border,
            coarse_points,
            coarse_matrix,
            outward,
            outward_rows,
            fringes,
            rhs: Vec::new().into(),
            restricted: None, mg: None,
            residual_squared: 0.0,
        }
    }

    fn at_coarse_points(&self) -> Vec<f64> {
        self.coarse_points.iter().map(|&point| self.x[point as usize]).collect()
    }

    /// `u − x[c]`.
    fn news(&self, u: &[f64]) -> Vec<f64> {
        self.coarse_points.iter().zip(u).map(|(&point, u)| u - self.x[point as usize]).collect()
    }

    /// `x += P coarse`, in double precision.
    fn add_interpolated(&self, mut coarse: Vec<f64>, x: &mut [f64]) {
        let (finest, others) = self.levels.split_first().expect("there is at least one level");
        for p in self.lower.iter().rev().chain(others.iter().rev().map(|level| &level.interpolation)) {
            coarse.resize(Interpolation::padded(p.width()), 0.0);
            coarse = (0..p.height()).map(|i| p.value(i, &coarse)).collect();
        }
        coarse.resize(Interpolation::padded(coarse.len()), 0.0);
        x.iter_mut().enumerate().for_each(|(i, x)| *x += finest.interpolation.value(i, &coarse));
    }

    /// Fills every level with its restriction of `b_own − A[own, own] x_own`, which no news can change.
    fn restrict_own(&mut self) -> Vec<f64> {
        let own = self.rows.patch.own_rows();
        let (r, overlap) = self.levels[0].residual.split_at_mut(own);
        self.rows.view().top(own).residual(&self.rhs[..own], &self.x, r);
        self.residual_squared = r.iter().map(|r| r * r).sum();
        for (k, &i) in self.outward_rows.iter().enumerate() {
            r[i as usize] += self.outward.view().dot(k, &self.x);
        }
        overlap.fill(0.0);
        let mut restricted = vec![0.0; Interpolation::padded(self.coarse_matrix.height())];
        Level::restrict(&mut self.levels, own, &mut restricted);
        restricted
    }

    /// Adds the rest of the patch's residual, which lies near the overlap, to every level.
    fn restrict_fringe(&mut self, restricted: &mut [f64]) {
        let (a, own, x) = (self.rows.view(), self.rows.patch.own_rows(), &self.x);
        let inner = self.outward_rows.iter().enumerate().map(|(k, &i)| (i as usize, -self.outward.view().dot(k, x)));
        let outer = (own..a.height()).map(|i| (i, self.rhs[i] - a.dot(i, x)));
        self.levels[0].add_and_restrict(inner.chain(outer), &mut self.fringes[0].values);
        for k in 0..self.fringes.len() {
            let (Fringe { points, values }, below) = self.fringes[k..].split_first_mut().expect("k is a level");
            let taken = points.iter().map(|&i| (i as usize, std::mem::take(&mut values[i as usize])));
            match below.first_mut() {
                Some(below) => self.levels[k + 1].add_and_restrict(taken, &mut below.values),
                None => taken.for_each(|(i, value)| restricted[i] += value),
            }
        }
    }
}

impl Hierarchy for Sweeper {
    fn begin(&mut self, mut rhs: Slab<f64>) {
        if !self.rows.flipped_rows.is_empty() {
            let mut flipped = rhs.to_vec();
            self.rows.flipped_rows.iter().for_each(|&i| flipped[i as usize] = -rhs[i as usize]);
            rhs = flipped.into();
        }
        (self.rhs, self.restricted) = (rhs, None);
        self.x.fill(0.0);
        // A run that blew up may have left NaN in the padding.
        self.fringes.iter_mut().for_each(|fringe| fringe.values.fill(0.0));
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        let mut start = x.to_vec();
        // Moving the coarse points back to where they were leaves `x − P u` as the detail.
        let moves = self.coarse_points.iter().zip(u).map(|(&point, u)| (point as usize, *u));
        moves.for_each(|(point, u)| start[point] = u);
        self.x[..start.len()].copy_from_slice(&start);
        self.restricted = None;
    }

    fn relax(&mut self, ring: &[f64], u: &[f64]) -> f64 {
        let stored = self.rows.patch.stored_rows();
        for (i, (x, detail)) in self.x[stored..].iter_mut().zip(ring).enumerate() {
            *x = detail + self.border.ring.view().dot(i, u);
        }
        let own_mg = super::descent::knob("MG", 0.0) as usize;
        if own_mg > 0 {
            let mut x = self.x.clone();
            self.add_interpolated(self.news(u), &mut x[..stored]);
            let mg = self.mg.get_or_insert_with(|| Multigrid::new(self.rows.view()));
            let mut r = vec![0.0; stored];
            for _ in 0..own_mg { self.rows.view().residual(&self.rhs, &x, &mut r); mg.correct(&r, &mut x); }
            self.x = x; self.restricted = None; return 0.0;
        }
        for inner in 0..super::descent::knob("INNER", 1.0) as usize {
        let mut restricted = self.restricted.take().unwrap_or_else(|| self.restrict_own());

        let mut correction = self.news(u);
        for p in self.lower.iter().rev() {
            correction.resize(Interpolation::padded(p.width()), 0.0);
            correction = (0..p.height()).map(|i| p.value(i, &correction)).collect();
        }
        if inner > 0 { correction.fill(0.0) }
        if freewheel_numerics::knob!("GAP", 1.0) == 2.0 {
            let up = |mut c: Vec<f64>, p: &Interpolation| { c.resize(Interpolation::padded(p.width()), 0.0); (0..p.height()).map(|i| p.value(i, &c)).collect::<Vec<f64>>() };
            let n = self.whole.iter().rev().fold(correction.clone(), up);
            let d = self.levels.iter().rev().map(|l| &l.interpolation).fold(correction.clone(), up);
            for i in 0..stored { self.x[i] += n[i] - d[i]; }
        }
        if freewheel_numerics::knob!("GAP", 1.0) == 1.0 { for &(i, j, gap) in &self.gaps { self.x[i as usize] += f64::from(gap) * correction[j as usize]; } }
        self.restrict_fringe(&mut restricted);
 let mut left = vec![0.0; correction.len()];
        for _ in 0..super::descent::knob("SUB", 1.0) as usize {
        self.coarse_matrix.view().residual(&restricted[..left.len()], &correction, &mut left);
        self.coarse_cycle.correct(&left, &mut correction);
        }
        Level::correct(&mut self.levels, &correction, &mut self.x[..stored]);
}
        self.residual_squared
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        let (patch, coarse) = (&self.rows.patch, self.at_coarse_points());
        let (points, p) = (&patch.neighbours[neighbour].exports[patch.overlap()], self.border.exports[neighbour].view());
        points.iter().enumerate().map(|(k, &point)| self.x[point as usize] - p.dot(k, &coarse)).collect()
    }

    fn share(&mut self) -> Vec<f64> {
        let restricted = self.restricted.take().unwrap_or_else(|| self.restrict_own());
        let mut share = vec![0.0; self.border.points.len()];
        self.border.product.view().multiply(&self.at_coarse_points(), &mut share);
        let mut lowest = restricted.clone();
        for p in &self.lower {
            let mut below = vec![0.0; Interpolation::padded(p.width())];
            p.restrict(lowest[..p.height()].iter().copied().enumerate(), &mut below);
            lowest = below;
        }
        share.iter_mut().zip(&lowest[..self.coarse_points.len()]).for_each(|(share, r)| *share += r);
        let couplings = self.border.couplings.view();
        let outflows: Vec<f64> = (0..couplings.height()).map(|i| -couplings.dot(i, &self.x)).collect();
        self.border.adjacent.view().add_transposed(&outflows, &mut share);
        self.restricted = Some(restricted);
        share
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        let mut values = self.x[..self.rows.patch.own_rows()].to_vec();
        self.add_interpolated(self.news(u), &mut values);
        values
    }
}
