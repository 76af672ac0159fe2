//! A *drained* island is one whose only boundaries are drains and evapotranspiration.
//!
//! While its flows balance those take nothing, so any level that is low enough solves its equations. Yet it cannot be pinned, since on a
//! wetter night it must rise to them. So it only starts at its level. Accurate steps leave it there, or lower it until they take nothing.

use std::collections::BTreeMap;

use crate::{
    Patch, Remedy,
    groundwater::Flow,
    kind::groundwater::{BALANCE, Term},
};

/// A drained island's own rows in one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DrainedPart {
    /// Where the whole island starts in a run that has no guess.
    pub level: f64,
    /// What these rows gained from their sources when the model was loaded, and the whole island balanced.
    pub gain: f64,
}

/// The drained islands of a whole system, if their flows balance. They are numbered from 1.
#[derive(Debug)]
pub(crate) struct DrainedIslands {
    /// For each row, its island or 0.
    pub labels: Vec<u32>,
    pub levels: Vec<f64>,
}

impl DrainedIslands {
    pub fn remedy(&self, patch: &Patch, rhs: &[f64]) -> Remedy {
        let labels = Vec::from_iter(patch.ids[..patch.own_rows()].iter().map(|&id| self.labels[id as usize]));
        let drained = DrainedPart::all(patch, rhs, &labels, |island| Some(self.levels[island as usize - 1]));
        let islands = if drained.is_empty() { Vec::new() } else { labels };
        Remedy { islands: islands.into(), drained, ..Remedy::default() }
    }
}

impl DrainedPart {
    /// A block's parts of those islands that have a `level`, as the model is loaded.
    pub fn all(patch: &Patch, rhs: &[f64], labels: &[u32], level: impl Fn(u32) -> Option<f64>) -> BTreeMap<u32, Self> {
        let part =
            |(island, Flow { inflow, outflow })| Some((island, Self { level: level(island)?, gain: inflow - outflow }));
        Self::sources(patch, rhs, labels).into_iter().filter_map(part).collect()
    }

    /// Whether it gets more water than it did. A block can tell no more of whether the island must rise.
    pub fn is_wetter(&self, Flow { inflow, outflow }: Flow) -> bool {
        inflow - outflow > self.gain.max(0.0) + BALANCE * inflow
    }

    /// By island, what the sources of the rows with these labels give and take, with every well at its full rate.
    pub fn sources(patch: &Patch, rhs: &[f64], labels: &[u32]) -> BTreeMap<u32, Flow> {
        let (mut sources, mut equations) = (BTreeMap::<u32, Flow>::new(), patch.equations());
        for (point, &island) in labels.iter().enumerate().filter(|&(_, &island)| island > 0) {
            let flows = sources.entry(island).or_default();
            flows.include(rhs[point]);
            for term in equations.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row)) {
                if let Term::Well { rate } = term {
                    flows.include(-rate);
                }
            }
        }
        sources
    }

    /// Each is its island's number, its level and its gain.
    pub(crate) fn encode(parts: &BTreeMap<u32, Self>) -> Vec<u64> {
        parts.iter().flat_map(|(&island, part)| [island.into(), part.level.to_bits(), part.gain.to_bits()]).collect()
    }

    pub(crate) fn decode(numbers: &[u64]) -> Option<BTreeMap<u32, Self>> {
        let (parts @ [_, ..], []) = numbers.as_chunks() else { return None };
        parts.is_sorted_by(|one, next| one[0] < next[0]).then_some(())?;
        let part = |&[island, level, gain]: &[u64; 3]| {
            Some((island.try_into().ok()?, Self { level: f64::from_bits(level), gain: f64::from_bits(gain) }))
        };
        parts.iter().map(part).collect()
    }
}
