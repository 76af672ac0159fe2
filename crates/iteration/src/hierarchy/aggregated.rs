//! A hierarchy for flows, whose coarse points are *aggregates*: some tens of one block's rows, strung along the flow.
//!
//! `P` copies a coarse value to its aggregate, so a block needs nobody's help to build it, and only tells its neighbours
//! which aggregate each of their points is in. `PᵀA P` is an upwind scheme again, as sparse as A and as well conserving,
//! however large the aggregates. The price is that it spreads a plume too fast, so errors that only dispersion removes
//! take more sweeps than on the [classical hierarchy](super::algebraic).
//!
//! An aggregate's *root*, whose value is the coarse one, is its row furthest upstream. In step any row would do. But with
//! stale coarse values, a root that lies downstream hands its corrections back against the flow, and they can grow.

use std::{collections::HashMap, sync::Arc};

use bytes::Bytes;
use freewheel_model::{Layout, Patch, Slab};
use freewheel_numerics::{Csr, CsrView, aggregation::Aggregation};

use super::{CoarsePart, CoarsePoint, Hierarchy, Progress, SetUp, Staged, rows::Rows};

/// The tier above gets the points three levels down the patch's cycle, about one for 64 rows. Over more than this many
/// blocks it would fall behind them, and gets those of the fourth.
const MANY_BLOCKS: usize = 24;
/// Slack against the growth that stale values can cause, for about a twentieth more sweeps.
const DAMPING: f64 = 0.85;
/// Around hubs rows do not pair off. With fewer than this many to an aggregate, the tier above would hold everybody up...
const LEAST_RATIO: usize = 8;
/// ...unless a block has only a few.
const FEW: usize = 100;

pub fn set_up(layout: &Layout, patch: Arc<Patch>) -> Box<dyn SetUp> {
    let depth = if layout.blocks.len() > MANY_BLOCKS * layout.sites.len() { 4 } else { 3 };
    Box::new(Stage::Start { patch, depth })
}

enum Stage {
    Start {
        patch: Arc<Patch>,
        depth: usize,
    },
    /// With each own row's root. The neighbours' are awaited.
    Naming(Rows, Aggregation, Vec<u32>),
    Finishing(Box<Sweeper>),
    Over,
}

impl Staged for Stage {
    const OVER: Self = Self::Over;

    fn next(self, heard: &[Bytes]) -> Option<(Self, Progress)> {
        match self {
            Self::Start { patch, depth } => aggregate(Rows::new(patch), depth),
            Self::Naming(rows, cycle, roots) => Sweeper::new(rows, cycle, &roots, heard)
                .map(|(sweeper, part)| (Self::Finishing(Box::new(sweeper)), Progress::Coarse(part))),
            Self::Finishing(sweeper) => Some((Self::Over, Progress::Done(sweeper))),
            Self::Over => None,
        }
    }
}

fn aggregate(rows: Rows, depth: usize) -> Option<(Stage, Progress)> {
    let (patch, own) = (&rows.patch, rows.patch.own_rows());
    // A share needs the neighbours' rows that draw on this block.
    (patch.overlap() > 0).then_some(())?;
    let cycle = Aggregation::new(rows.view(), own)?;
    let mut roots = cycle.roots(depth);
    roots.truncate(own);
    (roots.iter().zip(0..).filter(|&(&root, row)| root == row).count() <= FEW + own / LEAST_RATIO).then_some(())?;
    let message = |exports: &[Slab<u32>]| {
        let ids = Vec::from_iter(all(exports).map(|point| patch.ids[roots[point] as usize]));
        postcard::to_stdvec(&ids).expect("a message can be written to memory").into()
    };
    let messages = patch.neighbours.iter().map(|neighbour| message(&neighbour.exports)).collect();
    Some((Stage::Naming(rows, cycle, roots), Progress::Exchange(messages)))
}

fn all(shells: &[Slab<u32>]) -> impl Iterator<Item = usize> {
    shells.iter().flat_map(|shell| shell.iter().map(|&point| point as usize))
}

struct Sweeper {
    rows: Rows,
    cycle: Aggregation,
    /// For each point of the patch and the ring, its coarse point.
    aggregates: Vec<u32>,
    /// For each coarse point, its row, if the patch has that.
    roots: Vec<Option<u32>>,
    /// `Pᵀ A[:, own]`.
    gathered: Csr,

    rhs: Slab<f64>,
    /// `Pᵀ b_own`.
    gathered_rhs: Vec<f64>,
    /// On the patch and the ring.
    detail: Vec<f64>,
    x: Vec<f64>,
    residual: Vec<f64>,
}

impl Sweeper {
    /// `None` if a message is malformed.
    fn new(rows: Rows, cycle: Aggregation, own_roots: &[u32], heard: &[Bytes]) -> Option<(Self, CoarsePart)> {
        let (patch, a, own) = (&rows.patch, rows.view(), own_roots.len());
        let roots: Vec<u32> = (0..own as u32).filter(|&row| own_roots[row as usize] == row).collect();
        let mut points =
            Vec::from_iter(roots.iter().map(|&row| CoarsePoint { id: patch.ids[row as usize], owner: patch.block }));
        let mut aggregates = vec![0; a.width];
        roots.iter().zip(0..).for_each(|(&row, number)| aggregates[row as usize] = number);
        (0..own).for_each(|row| aggregates[row] = aggregates[own_roots[row] as usize]);

        let mut roots = Vec::from_iter(roots.into_iter().map(Some));
        (heard.len() == patch.neighbours.len()).then_some(())?;
        for (neighbour, message) in patch.neighbours.iter().zip(heard) {
            let (ids, mut numbers) = (postcard::from_bytes::<Vec<u64>>(message).ok()?, HashMap::new());
            (ids.len() == all(&neighbour.imports).count()).then_some(())?;
            for (point, id) in all(&neighbour.imports).zip(ids) {
                aggregates[point] = *numbers.entry(id).or_insert_with(|| {
                    points.push(CoarsePoint { id, owner: neighbour.block });
                    roots.push(None);
                    roots.len() as u32 - 1
                });
                if patch.ids[point] == id && point < a.height() {
                    roots[aggregates[point] as usize] = Some(point as u32);
                }
            }
        }

        let (starts, ones) = (Vec::from_iter(0..=a.width as u32), vec![1.0f32; a.width]);
        let p = CsrView { width: points.len(), starts: &starts, columns: &aggregates, values: &ones };
        let gathered = leading_columns(p.top(patch.within[1] as usize).transpose().view().product(a).view(), own);
        let coarse = gathered.view().product(p);
        let entries = (0..points.len()).flat_map(|i| coarse.entries(i).map(move |(j, v)| (i as u32, j as u32, v)));
        let part = CoarsePart { entries: entries.collect(), points };

        let (detail, x, residual) = (vec![0.0; a.width], vec![0.0; a.width], vec![0.0; a.height()]);
        let (rhs, gathered_rhs) = (Vec::new().into(), Vec::new());
        Some((Self { rows, cycle, aggregates, roots, gathered, rhs, gathered_rhs, detail, x, residual }, part))
    }

    /// `d −= P u`, on the patch.
    fn subtract(&mut self, u: &[f64]) {
        let stored = &mut self.detail[..self.residual.len()];
        stored.iter_mut().zip(&self.aggregates).for_each(|(d, &aggregate)| *d -= u[aggregate as usize]);
    }
}

impl Hierarchy for Sweeper {
    fn begin(&mut self, rhs: Slab<f64>) {
        self.detail.fill(0.0);
        (self.rhs, self.gathered_rhs) = (self.rows.rhs(rhs), vec![0.0; self.roots.len()]);
        let own = self.rhs[..self.rows.patch.own_rows()].iter().zip(&self.aggregates);
        own.for_each(|(b, &aggregate)| self.gathered_rhs[aggregate as usize] += b);
    }

    fn start_from(&mut self, x: &[f64], u: &[f64]) {
        self.detail[..x.len()].copy_from_slice(&self.rows.in_this_order(x));
        self.subtract(u);
        self.roots.iter().flatten().for_each(|&root| self.detail[root as usize] = 0.0);
    }

    fn import(&mut self, neighbour: usize, detail: &[f64]) {
        let points = &self.rows.patch.neighbours[neighbour].imports[self.rows.patch.overlap()];
        if points.len() == detail.len() {
            points.iter().zip(detail).for_each(|(&point, &d)| self.detail[point as usize] = d);
        }
    }

    fn relax(&mut self, u: &[f64]) -> f64 {
        for ((x, d), &aggregate) in self.x.iter_mut().zip(&self.detail).zip(&self.aggregates) {
            *x = d + u[aggregate as usize];
        }
        self.rows.view().residual(&self.rhs, &self.x, &mut self.residual);
        self.cycle.correct(&self.residual, DAMPING, &mut self.detail);
        let at_root = |root: &Option<u32>| root.map_or(0.0, |root| self.detail[root as usize]);
        self.subtract(&Vec::from_iter(self.roots.iter().map(at_root)));
        self.residual[..self.rows.patch.own_rows()].iter().map(|r| r * r).sum()
    }

    fn export(&self, neighbour: usize) -> Vec<f64> {
        let points = &self.rows.patch.neighbours[neighbour].exports[self.rows.patch.overlap()];
        points.iter().map(|&point| self.detail[point as usize]).collect()
    }

    fn share(&mut self) -> Vec<f64> {
        let mut share = vec![0.0; self.roots.len()];
        self.gathered.view().residual(&self.gathered_rhs, &self.detail, &mut share);
        share
    }

    fn values(&mut self, u: &[f64]) -> Vec<f64> {
        let own = self.detail[..self.rows.patch.own_rows()].iter().zip(&self.aggregates);
        self.rows.in_given_order(own.map(|(d, &aggregate)| d + u[aggregate as usize]).collect())
    }
}

fn leading_columns(a: CsrView, width: usize) -> Csr {
    let mut kept = Csr::with_capacity(width, a.height(), a.nonzeros());
    for i in 0..a.height() {
        kept.push_wanted(a.row(i).0.len(), a.entries(i).map(|(j, value)| (j as u32, value, j < width)));
        kept.end_row();
    }
    kept
}
