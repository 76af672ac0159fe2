//! The pieces into which blocks cut connected groups of cells, and putting them together again.
//!
//! Two neighbours list the cells of a border in the same order. Each says which of its pieces those are in, by runs, of which there is
//! mostly one. So they need exchange nothing.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Patch, inspection::Forest};
use serde::{Deserialize, Serialize};

use super::{budget::Budget, spills::Spill};

/// Of the groups that lie wholly in one block, it reports only the worst so many.
const MOST_REPORTED: usize = 64;

/// Each is a piece, if the cells are in any, and their number.
type Runs = Vec<(Option<u32>, u32)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pieces {
    budgets: Vec<Budget>,
    /// By neighbour: the own cells next to it, and its cells next to these.
    borders: BTreeMap<BlockId, [Runs; 2]>,
    spills: Vec<Spill>,
}

impl Pieces {
    /// `label` gives each point's place among the budgets. Only a group whose `fault` is positive can matter by itself.
    /// Both ends of the `spills` are reported, and the groups that spill into other blocks.
    pub fn new(
        patch: &Patch,
        label: impl Fn(u32) -> u32,
        all: &[Budget],
        fault: impl Fn(usize) -> f64,
        spills: &[Spill],
        spilling_out: &[u32],
    ) -> Self {
        let (mut budgets, mut places) = (Vec::new(), vec![None; all.len()]);
        let beyond = patch.neighbours.iter().flat_map(|it| it.imports[0].iter()).map(|&point| label(point) as usize);
        // A neighbour's row may lead to an own one that does not lead back. Dry ground has many pieces, but with nothing in them.
        let edge = patch.neighbours.iter().flat_map(|it| it.exports[0].iter()).map(|&point| label(point) as usize);
        let mut report = |label: usize| {
            *places[label].get_or_insert_with(|| {
                budgets.push(all[label]);
                budgets.len() as u32 - 1
            })
        };
        let giving = edge
            .filter(|&label| all[label].most_given + all[label].most_spilt > 0.0)
            .chain(spilling_out.iter().map(|&it| it as usize));
        for label in beyond.chain(giving).filter(|&label| all[label].first_row.is_some()) {
            report(label);
        }
        let spills = spills
            .iter()
            .map(|it| Spill { to: report(it.to as usize), from: report(it.from as usize), ..*it })
            .collect();
        let runs = |points: &[u32]| {
            let place = |&point: &u32| places[label(point) as usize];
            points
                .chunk_by(|one, next| place(one) == place(next))
                .map(|run| (place(&run[0]), run.len() as u32))
                .collect::<Runs>()
        };
        let borders = patch.neighbours.iter().map(|it| (it.block, [runs(&it.exports[0]), runs(&it.imports[0])]));
        let borders = borders.filter(|(_, both)| both.iter().any(|runs| !runs.is_empty())).collect();
        let mut inner = Vec::from_iter((0..all.len()).filter(|&label| places[label].is_none() && fault(label) > 0.0));
        inner.sort_by(|&one, &other| fault(other).total_cmp(&fault(one)));
        inner.truncate(MOST_REPORTED);
        // Many faults are equal but for rounding, which should not decide their order.
        inner.sort_unstable();
        budgets.extend(inner.into_iter().map(|label| all[label]));
        budgets.iter_mut().for_each(|it| it.first_row = it.first_row.map(|point| patch.ids.at(point as usize)));
        Self { budgets, borders, spills }
    }

    /// The budgets of the whole groups and the spills between them, from every block's pieces.
    pub fn joined<'a>(blocks: impl Iterator<Item = (BlockId, &'a Self)>) -> (Vec<Budget>, Vec<Spill>) {
        let (mut budgets, mut spills, mut placed) = (Vec::new(), Vec::new(), BTreeMap::new());
        for (block, pieces) in blocks {
            placed.insert(block, (budgets.len(), &pieces.borders));
            spills.extend(pieces.spills.iter().map(|&it| (budgets.len(), it)));
            budgets.extend(&pieces.budgets);
        }
        let mut forest = Forest::new(budgets.len());
        for (block, &(first, borders)) in &placed {
            for (neighbour, [ours, _]) in borders {
                let Some(&(their_first, their_borders)) = placed.get(neighbour) else { continue };
                let Some([_, theirs]) = their_borders.get(block) else { continue };
                for_each_overlap(ours, theirs, |one, other| forest.join(first + one, their_first + other));
            }
        }
        let (groups, sums) = summed(&budgets, forest);
        let between_groups = |(first, it): (usize, Spill)| {
            let [to, from] = [it.to, it.from].map(|piece| groups[first + piece as usize]);
            Spill { to, from, ..it }
        };
        (sums, spills.into_iter().map(between_groups).collect())
    }
}

/// Each member's place among the forest's trees, and the budgets of those.
pub(super) fn summed(members: &[Budget], forest: Forest) -> (Vec<u32>, Vec<Budget>) {
    let (labels, count) = forest.labels();
    let mut sums = vec![Budget::default(); count];
    labels.iter().zip(members).for_each(|(&label, &member)| sums[label as usize].merge(member));
    (labels, sums)
}

fn for_each_overlap(ours: &Runs, theirs: &Runs, mut visit: impl FnMut(usize, usize)) {
    let (mut theirs, (mut other, mut ahead)) = (theirs.iter(), (None, 0));
    for &(one, mut cells) in ours {
        while cells > 0 {
            if ahead == 0 {
                let Some(&next) = theirs.next() else { return };
                (other, ahead) = next;
            }
            if let Some((one, other)) = one.zip(other) {
                visit(one as usize, other as usize);
            }
            let shared = cells.min(ahead);
            (cells, ahead) = (cells - shared, ahead - shared);
        }
    }
}
