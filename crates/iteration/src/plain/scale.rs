//! Ridding PageRank of its slowest error, which is in the sum of all scores.
//!
//! Relaxing `A x = b` gathers that sum by a few parts in ten at each sweep. The power iteration has no such error, since it
//! gives back at once whatever leaks away. So do we: blocks relax `A y = s b`, where the *scale* `s` is the sum of `A y`
//! over that of `b`, and the answer is `y / s`. Any multiple of it is then a fixed point, and the iteration is that of a
//! Markov chain, which converges whatever the delays (Lubachevsky and Mitra, 1986).
//!
//! But not at any useful rate, if a link holds many sweeps at once. Those are then as many iterations, which seldom meet,
//! and each settles on a multiple of its own. So there is a scale only within one site.

use freewheel_model::{BlockId, Layout, Patch, Slab};

use crate::{Channel, Update};

/// Every block tells every other its share, which with more would cost more than it gains.
const MOST_BLOCKS: usize = 512;

pub(super) struct Scale {
    block: BlockId,
    damping: f64,
    /// For each own column, whether the page has links. Its entries then sum to one less the damping, and otherwise to 1.
    has_links: Vec<bool>,
    /// Each block's latest.
    shares: Vec<Option<Share>>,
    /// The sum of this block's right-hand side. `None` if some of it is negative, and then no block ever leaves 1.
    supply: Option<f64>,
    value: f64,
}

#[derive(Clone, Copy)]
struct Share {
    /// The sum of `A y` over the block's columns.
    leak: f64,
    supply: f64,
    /// What the block took the scale to be.
    scale: f64,
}

impl Scale {
    pub fn new(layout: &Layout, block: BlockId) -> Option<Self> {
        let damping = layout.damping.filter(|_| layout.sites.len() == 1 && layout.blocks.len() <= MOST_BLOCKS)?;
        let shares = vec![None; layout.blocks.len()];
        Some(Self { block, damping, has_links: Vec::new(), shares, supply: None, value: 1.0 })
    }

    pub fn begin(&mut self) {
        self.shares.fill(None);
        self.value = 1.0;
    }

    /// Precedes a run's first sweep.
    pub fn open(&mut self, patch: &Patch, b: &[f64]) {
        if self.has_links.is_empty() {
            self.has_links = pages_with_links(patch);
        }
        self.supply = b.iter().all(|&b| b >= 0.0).then(|| sum(b.len(), |i| b[i]));
    }

    pub fn value(&self) -> f64 {
        self.value
    }

    pub fn hear(&mut self, from: BlockId, values: &[f64]) {
        if let (Some(share), &[leak, supply, scale]) = (self.shares.get_mut(from.index()), values) {
            *share = Some(Share { leak, supply, scale });
        }
    }

    /// Follows the latest shares. A successor may lack those of blocks that were lost with it, and then takes another's word.
    pub fn update(&mut self) {
        let add = |(leak, supply), share: &Option<Share>| share.map(|it| (leak + it.leak, supply + it.supply));
        let of_all = self.shares.iter().try_fold((0.0, 0.0), add).map(|(leak, supply)| leak / supply);
        let others = self.shares.iter().enumerate().filter(|&(block, _)| block != self.block.index());
        let heard = || others.filter_map(|(_, share)| *share).map(|share| share.scale).next();
        self.value = of_all.or_else(heard).filter(|&scale| scale.is_normal() && scale > 0.0).unwrap_or(self.value);
    }

    pub fn publish(&mut self, y: &[f64], publish: &mut Vec<Update>) {
        let Some(supply) = self.supply else { return };
        let (has_links, kept) = (&self.has_links[..y.len()], 1.0 - self.damping);
        let leak = sum(y.len(), |i| y[i] * if has_links[i] { kept } else { 1.0 });
        self.shares[self.block.index()] = Some(Share { leak, supply, scale: self.value });
        let share = Slab::from(vec![leak, supply, self.value]);
        let others = (0..self.shares.len() as u32).map(BlockId).filter(|&other| other != self.block);
        publish.extend(others.map(|other| Update::values(other.into(), Channel::Share, share.clone())));
    }
}

fn pages_with_links(patch: &Patch) -> Vec<bool> {
    // One more stands for all the ring.
    let own = patch.own_rows();
    let mut has_links = vec![false; own + 1];
    for i in 0..own {
        let (columns, values) = patch.row(i);
        for (&j, &value) in columns.iter().zip(values) {
            let is_link = (j as usize != i) | (value != 1.0);
            has_links[if is_link { own.min(j as usize) } else { own }] = true;
        }
    }
    let exports = patch.neighbours.iter().flat_map(|neighbour| neighbour.exports[0].iter());
    exports.for_each(|&point| has_links[point as usize] = true);
    has_links
}

/// In short runs, since the scale's rounding reaches every row's residual.
fn sum(length: usize, term: impl Fn(usize) -> f64) -> f64 {
    const RUN: usize = 64;
    let run = |first: usize| (first..length.min(first + RUN)).map(&term).sum::<f64>();
    let runs = |first: usize| (first..length.min(first + RUN * RUN)).step_by(RUN).map(run).sum::<f64>();
    (0..length).step_by(RUN * RUN).map(runs).sum()
}
