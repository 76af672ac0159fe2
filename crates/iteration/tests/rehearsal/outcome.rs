//! Running to a tolerance, and judging the blocks' values by their true residual.

use std::sync::Arc;

use freewheel_model::{Equation, Patch, Slab};
use rayon::prelude::*;

use super::{Member, Rehearsal};

/// How often the true residual is looked at, once the blocks' hints say that it is worth it.
const CHECK_S: f64 = 0.005;
const LARGE: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// `‖b − f(x)‖₂ / ‖b‖₂`, recomputed from the blocks' values.
    pub residual: f64,
    pub seconds: f64,
    /// When the last block made its first sweep.
    pub set_up_s: f64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// On the busiest link: all bytes, and those of set-up.
    pub bytes: usize,
    pub set_up_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Measure {
    Residual,
    BetweenSites,
    OuterFlows,
}

impl Rehearsal {
    /// Runs until the relative residual is under `tolerance`, or the run is `limit_s` old.
    pub fn solve(&mut self, tolerance: f64, limit_s: f64) -> Outcome {
        let mut worth_a_look = 10.0 * tolerance * self.load();
        while self.now < limit_s {
            self.run_for(CHECK_S);
            let hint = self.hint();
            if hint <= worth_a_look {
                let excess = self.residual() / tolerance;
                if excess <= 1.0 {
                    break;
                }
                // A look at a large system costs as much as a sweep, so the next waits for half of the fall that is due.
                if self.layout.unknowns > LARGE {
                    worth_a_look = hint / excess.sqrt();
                }
            }
        }
        let (bytes, set_up_bytes) = self.links.most_bytes();
        let set_up_s = self.blocks().filter_map(|block| block.first_sweep_s).fold(0.0, f64::max);
        let (seconds, sweeps) = (self.now, self.sweeps());
        Outcome { residual: self.residual(), seconds, set_up_s, sweeps, bytes, set_up_bytes }
    }

    /// Runs on, and returns the largest residual seen on the way.
    pub fn worst_residual_over(&mut self, seconds: f64) -> f64 {
        let residuals = (0..50).map(|_| {
            self.run_for(seconds / 50.0);
            self.residual()
        });
        residuals.max_by(|a, b| a.abs().total_cmp(&b.abs())).unwrap()
    }

    pub fn values(&mut self) -> Vec<Slab<f64>> {
        let blocks = Vec::from_iter(self.members.values_mut().take(self.patches.len()));
        blocks.into_par_iter().map(|block| block.unit.values().into()).collect()
    }

    pub fn residual(&mut self) -> f64 {
        self.residuals_of_blocks().iter().map(|residual| residual * residual).sum::<f64>().sqrt()
    }

    /// The norm on each block's own rows, over that of the whole right-hand side.
    pub fn residuals_of_blocks(&mut self) -> Vec<f64> {
        self.norms(Measure::Residual)
    }

    /// The same norm on all the rows that touch another site, where any step between two sites' values shows.
    pub fn residual_between_sites(&mut self) -> f64 {
        self.norms(Measure::BetweenSites).into_iter().fold(0.0, f64::hypot)
    }

    /// What a job's tolerance is relative to: `‖b‖₂`, or for a nonlinear model the norm of the flows in and out of it.
    pub fn scale(&mut self) -> f64 {
        self.norms(Measure::OuterFlows).into_iter().fold(0.0, f64::hypot) * self.load()
    }

    fn norms(&mut self, measure: Measure) -> Vec<f64> {
        let (only_between_sites, is_outer) = (measure == Measure::BetweenSites, measure == Measure::OuterFlows);
        let (values, patches) = (self.values(), &self.patches);
        let sites = Vec::from_iter(self.blocks().map(|block| block.role.site));
        let squared = |((patch, own), b): ((&Arc<Patch>, &Slab<f64>), &Slab<f64>)| {
            let (mut x, mut counts) = (own.to_vec(), vec![!only_between_sites; own.len()]);
            x.resize(patch.within[1] as usize, 0.0);
            for neighbour in &patch.neighbours {
                let other = neighbour.block.index();
                let back = patches[other].neighbours.iter().find(|back| back.block == patch.block).unwrap();
                for (&here, &there) in neighbour.imports[0].iter().zip(back.exports[0].iter()) {
                    x[here as usize] = values[other][there as usize];
                }
                if sites[other] != sites[patch.block.index()] {
                    neighbour.exports[0].iter().for_each(|&row| counts[row as usize] = true);
                }
            }
            let mut rows = patch.equations();
            let mut value = |i: usize| {
                let Equation { columns, entries, nonlinear } = rows.at(i);
                let near = columns.iter().map(|&j| x[j as usize]);
                match nonlinear {
                    Some((kind, row)) if is_outer => kind.outer_loss(row, &Vec::from_iter(near)).value(),
                    None if is_outer => 0.0,
                    Some((kind, row)) => kind.value(row, &Vec::from_iter(near)).value(),
                    None => near.zip(entries).map(|(x, a)| a * x).sum(),
                }
            };
            (0..own.len()).filter(|&i| counts[i]).map(|i| (b[i] - value(i)).powi(2)).sum()
        };
        let squares: Vec<f64> = patches.par_iter().zip(&values).zip(&self.rhs).map(squared).collect();
        let load = self.load();
        squares.into_iter().map(|square| square.sqrt() / load).collect()
    }

    fn blocks(&self) -> impl Iterator<Item = &Member> {
        self.members.values().take(self.patches.len())
    }

    pub(super) fn sweeps(&self) -> f64 {
        self.blocks().map(|block| f64::from(block.sweeps)).sum::<f64>() / self.patches.len() as f64
    }

    fn hint(&self) -> f64 {
        self.blocks().map(|block| block.hint).sum::<f64>().sqrt()
    }

    pub fn load(&self) -> f64 {
        let own = self.patches.iter().zip(&self.rhs).flat_map(|(patch, b)| &b[..patch.own_rows()]);
        own.map(|b| b * b).sum::<f64>().sqrt()
    }
}
