//! A *drained* island is one whose only boundaries are drains and evapotranspiration.
//!
//! While its flows balance those take nothing, so any level that is low enough solves its equations. But on a
//! wetter night it must rise to them. So any pin is let go on such a night.

use std::collections::BTreeMap;

/// A drained island's own rows in one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DrainedPart {
    /// The whole island's lowest initial head, or its lowest drain if that is lower.
    pub level: f64,
}

impl DrainedPart {
    /// A block's parts of those islands that have a `level`.
    pub fn all(labels: &[u32], level: impl Fn(u32) -> Option<f64>) -> BTreeMap<u32, Self> {
        let islands = labels.chunk_by(PartialEq::eq).map(|run| run[0]).filter(|&island| island > 0);
        islands.filter_map(|island| Some((island, Self { level: level(island)? }))).collect()
    }

    /// Each is its island's number and its level.
    pub(crate) fn encode(parts: &BTreeMap<u32, Self>) -> Vec<u64> {
        parts.iter().flat_map(|(&island, part)| [island.into(), part.level.to_bits()]).collect()
    }

    pub(crate) fn decode(numbers: &[u64]) -> Option<BTreeMap<u32, Self>> {
        let (parts, []) = numbers.as_chunks() else { return None };
        parts.is_sorted_by(|one, next| one[0] < next[0]).then_some(())?;
        let part = |&[island, level]: &[u64; 2]| Some((island.try_into().ok()?, Self { level: f64::from_bits(level) }));
        parts.iter().map(part).collect()
    }
}
