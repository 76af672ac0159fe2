//! Which pins the edits take out. A pin chooses among the solutions of a singular part, and would change that of any other.
//!
//! A block knows of a distant part only some runs of unknowns that hold it, so by itself it drops every pin whose part an edit
//! *may* open. It also reports its connected pieces. Joined across the blocks, those tell which pins went needlessly.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Change, Editor};
use crate::{BlockId, ClosedPart, Patch, Remedy, inspection::Forest};

/// What the edits do to one block's connected pieces, each of which goes by its first point.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reach {
    /// Those in which the sum of some row changes.
    leaking: BTreeSet<u32>,
    /// Those in which some coupling changes, and so the sums of columns may.
    rescaled: BTreeSet<u32>,
    dropped: Vec<DroppedPin>,
    borders: BTreeMap<BlockId, Border>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct DroppedPin {
    unknown: u64,
    piece: u32,
    rows_sum_to_zero: bool,
}

/// The pieces of the nearest points on either side of a border, in runs, each with its length.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Border {
    imports: Vec<(u32, usize)>,
    exports: Vec<(u32, usize)>,
}

impl Editor<'_> {
    /// Tells it of pins whose parts are known to stay closed, by their unknowns.
    pub fn with_spared_pins(self, unknowns: &[u64]) -> Self {
        Self { spared_pins: unknowns.iter().copied().collect(), ..self }
    }

    /// Whether the pin at this place in the remedy's list is sure to be needed still.
    pub(super) fn keeps_pin(&self, patch: &Patch, remedy: &Remedy, at: usize) -> bool {
        let survives = |part: &ClosedPart| {
            let mut changes = self.edits.iter().map(|(bounds, change)| (bounds, *change));
            let mut storage = self.step.iter().flat_map(|rates| rates.zones());
            changes.all(|(bounds, change)| part.survives(bounds, change))
                && storage.all(|(bounds, rate)| part.survives(bounds, Change::AddDiagonal(*rate)))
        };
        self.spared_pins.contains(&patch.ids[remedy.pins[at] as usize])
            || remedy.parts.get(at).map_or(!self.adds_to_diagonal(), survives)
    }

    /// Of a block as it was before the edits. `None` if the system has no pins.
    pub fn reach(&self, patch: &Patch) -> Option<Reach> {
        let (remedy, ids, edits) = (patch.remedy.as_ref()?, &*patch.ids, self.near(patch.block));
        let (mut forest, mut leaking, mut rescaled) = (Forest::new(ids.len()), Vec::new(), Vec::new());
        for (point, (columns, values)) in patch.rows().take(patch.own_rows()).enumerate() {
            let links = columns.iter().zip(values).filter(|&(&other, &value)| other as usize != point && value != 0.0);
            let others = links.map(|(&other, _)| other as usize);
            others.clone().for_each(|other| forest.join(point, other));
            let mut added = self.step.as_ref().map_or(0.0, |rates| rates.at(ids[point]));
            for (bounds, change) in edits.iter().filter(|(bounds, _)| bounds.contains(ids[point])) {
                match *change {
                    Change::AddDiagonal(by) => added += by,
                    Change::ScaleCouplings(by) => {
                        let changes = by != 1.0 && others.clone().any(|other| bounds.contains(ids[other]));
                        rescaled.extend(changes.then_some(point));
                    }
                    Change::Add(_) | Change::Scale(_) | Change::Set(_) => {}
                }
            }
            let diagonal = patch.diagonal(point);
            leaking.extend((diagonal + added != diagonal).then_some(point));
        }
        let pieces = Vec::from_iter((0..ids.len()).map(|point| forest.root(point) as u32));

        let own_pins = remedy.pins.iter().map(|&pin| pin as usize).take_while(|&pin| pin < patch.own_rows());
        let dropped = own_pins.enumerate().filter(|&(at, _)| !self.keeps_pin(patch, remedy, at)).map(|(at, pin)| {
            // The versions that stored no parts pinned no others.
            let rows_sum_to_zero = remedy.parts.get(at).is_none_or(|part| part.rows_sum_to_zero);
            DroppedPin { unknown: ids[pin], piece: pieces[pin], rows_sum_to_zero }
        });
        let runs = |points: &[u32]| {
            let runs = points.chunk_by(|&one, &next| pieces[one as usize] == pieces[next as usize]);
            runs.map(|run| (pieces[run[0] as usize], run.len())).collect()
        };
        let borders = patch.neighbours.iter().map(|neighbour| {
            (neighbour.block, Border { imports: runs(&neighbour.imports[0]), exports: runs(&neighbour.exports[0]) })
        });
        let (dropped, borders) = (Vec::from_iter(dropped), BTreeMap::from_iter(borders));

        // There may be as many pieces as rows, but only those with a pin or at a border matter.
        let at_borders = borders.values().flat_map(|it| it.imports.iter().chain(&it.exports)).map(|&(piece, _)| piece);
        let wanted = BTreeSet::from_iter(at_borders.chain(dropped.iter().map(|pin| pin.piece)));
        let [leaking, rescaled] = [leaking, rescaled]
            .map(|points| points.into_iter().map(|point| pieces[point]).filter(|it| wanted.contains(it)).collect());
        Some(Reach { leaking, rescaled, dropped, borders })
    }
}

impl Reach {
    /// The unknowns of the pins that were dropped though their parts stay closed. It takes the reports of all the blocks.
    pub fn pins_to_spare(blocks: &BTreeMap<BlockId, Self>) -> Vec<u64> {
        if blocks.values().all(|reach| reach.dropped.is_empty()) {
            return Vec::new();
        }
        let (mut forest, mut members) = (Forest::new(0), BTreeMap::new());
        let mut member =
            |forest: &mut Forest, piece: (BlockId, u32)| *members.entry(piece).or_insert_with(|| forest.add());
        for (&block, reach) in blocks {
            for (&other, Border { imports, .. }) in &reach.borders {
                let opposite = blocks.get(&other).and_then(|reach| reach.borders.get(&block));
                let exports = opposite.map_or(&[][..], |border| &border.exports);
                for (here, there) in BTreeSet::from_iter(by_point(imports).zip(by_point(exports))) {
                    let [one, another] = [(block, here), (other, there)].map(|piece| member(&mut forest, piece));
                    forest.join(one, another);
                }
            }
        }
        let mut part = |block, piece| {
            let member = member(&mut forest, (block, piece));
            forest.root(member)
        };
        let (mut leaking, mut rescaled, mut spared) = (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for (&block, reach) in blocks {
            leaking.extend(reach.leaking.iter().map(|&piece| part(block, piece)));
            rescaled.extend(reach.rescaled.iter().map(|&piece| part(block, piece)));
        }
        for (&block, reach) in blocks {
            for pin in &reach.dropped {
                let part = part(block, pin.piece);
                let is_opened = leaking.contains(&part) || (!pin.rows_sum_to_zero && rescaled.contains(&part));
                spared.extend((!is_opened).then_some(pin.unknown));
            }
        }
        spared
    }
}

fn by_point(runs: &[(u32, usize)]) -> impl Iterator<Item = u32> {
    runs.iter().flat_map(|&(piece, length)| std::iter::repeat_n(piece, length))
}
