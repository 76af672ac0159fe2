//! From freezing to a residual, with the real certificate code, on a chain of blocks that have one row each.
//!
//! A block may freeze any value. Block 1 has two hosts, and hosts may crash and freeze the same snapshot anew. Whatever
//! was once sent may arrive at any later time, or never, and the leads may pick any tallies at all to sum.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_certificate::{Equations, Frozen, Tally, Territory};
use freewheel_model::{BlockId, Hash, Parts, System};
use stateright::{Model, Property};

use crate::{assert_breaks, assert_sound};

const ONE_VECTOR: &str = "a reported residual is that of the vector that was frozen";
/// The system is tridiagonal, with 2 between two −1s, and this on the right.
const RHS: f64 = 0.25;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    /// A block tallies with whatever its neighbour holds now.
    LiveBorder,
    /// Sums are trusted if the snapshot numbers match.
    NoBorderHashes,
    /// A sum is complete when it has as many terms as there are blocks.
    CountsTerms,
}

pub struct Cut {
    blocks: u8,
    snapshots: u8,
    crashes: u8,
    mutations: &'static [Mutation],
    parts: Parts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// One for each block, and then the second host of block 1.
    hosts: Vec<Option<Freeze>>,
    crashes: u8,
    /// Snapshot, block and value.
    borders: BTreeSet<(u8, u8, bool)>,
    terms: BTreeSet<Term>,
    verdict: Option<Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Freeze {
    snapshot: u8,
    value: bool,
    is_tallied: bool,
}

/// One block's tally, by what went into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term {
    snapshot: u8,
    block: u8,
    value: bool,
    left: Option<bool>,
    right: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Verdict {
    Void,
    True,
    False,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Freeze { host: usize, snapshot: u8, value: bool },
    Tally { host: usize, term: Term },
    Crash { host: usize },
    Sum(Vec<Term>),
}

impl Cut {
    fn new(blocks: u8, snapshots: u8, crashes: u8, mutations: &'static [Mutation]) -> Self {
        let rows = 0..u32::from(blocks);
        let couplings = rows.clone().skip(1).flat_map(|i| [(i, i - 1, -1.0), (i - 1, i, -1.0)]);
        let entries = Vec::from_iter(rows.clone().map(|i| (i, i, 2.0)).chain(couplings));
        let system = System::from_triplets(&entries, vec![RHS; blocks.into()]).unwrap();
        let parts = system.cut_by(&Vec::from_iter(rows), 0).unwrap().parts().unwrap();
        Self { blocks, snapshots, crashes, mutations, parts }
    }

    fn block_of(&self, host: usize) -> u8 {
        if host < self.blocks.into() { host as u8 } else { 1 }
    }

    /// The values that a block might use for this neighbour.
    fn borders(&self, state: &State, snapshot: u8, neighbour: Option<u8>) -> Vec<Option<bool>> {
        let Some(neighbour) = neighbour.filter(|&neighbour| neighbour < self.blocks) else { return vec![None] };
        let is_live = self.mutations.contains(&Mutation::LiveBorder);
        let values = [false, true].into_iter();
        values.filter(|&value| is_live || state.borders.contains(&(snapshot, neighbour, value))).map(Some).collect()
    }

    fn real_tally(&self, term: &Term) -> Tally {
        let (patch, rhs) = (&self.parts.patches[usize::from(term.block)], &self.parts.rhs[usize::from(term.block)]);
        let (patch_hash, rhs_hash) = Default::default();
        let equations = Equations::new(&Territory::Anywhere, patch.clone().into(), patch_hash, rhs.clone(), rhs_hash);
        let sides = [(term.block.wrapping_sub(1), term.left), (term.block + 1, term.right)].into_iter();
        let borders = sides.filter_map(|(block, value)| Some((BlockId(block.into()), vec![f64::from(value?)].into())));
        Frozen::new(equations, vec![f64::from(term.value)].into()).tally(&borders.collect()).unwrap()
    }

    /// The norm that would be reported, unless the sum is void.
    fn sum(&self, terms: &[Term]) -> Option<f64> {
        let is_whole = terms.iter().map(|term| term.block).eq(0..self.blocks);
        let is_waved_through =
            self.mutations.contains(if is_whole { &Mutation::NoBorderHashes } else { &Mutation::CountsTerms });
        if is_waved_through {
            return Some(terms.iter().fold(0.0, |norm, term| residual(term.left, term.value, term.right).hypot(norm)));
        }
        let (mut sum, pinned) = (Tally::default(), vec![Hash::default(); self.blocks.into()]);
        terms.iter().try_for_each(|term| sum.merge(&self.real_tally(term))).ok()?;
        Some(sum.residual(&self.parts.layout, &pinned, &pinned).ok()?.norm)
    }

    fn judge(&self, terms: &[Term]) -> Verdict {
        let Some(reported) = self.sum(terms) else { return Verdict::Void };
        let x = BTreeMap::from_iter(terms.iter().map(|term| (term.block, term.value)));
        let at = |block: u8| x.get(&block).copied();
        let rows = (0..self.blocks).map(|row| Some(residual(at(row.wrapping_sub(1)), at(row)?, at(row + 1)).powi(2)));
        let is_true = rows.sum::<Option<f64>>().is_some_and(|squared| (squared.sqrt() - reported).abs() < 1e-12);
        if is_true { Verdict::True } else { Verdict::False }
    }
}

fn residual(left: Option<bool>, own: bool, right: Option<bool>) -> f64 {
    RHS - 2.0 * f64::from(own) + left.map_or(0.0, f64::from) + right.map_or(0.0, f64::from)
}

/// Every way to pick so many terms, with repeats.
fn selections(terms: &[Term], count: u8) -> Vec<Vec<Term>> {
    let Some(rest) = count.checked_sub(1) else { return vec![Vec::new()] };
    let from = |first: usize| {
        selections(&terms[first..], rest).into_iter().map(move |rest| [vec![terms[first]], rest].concat())
    };
    (0..terms.len()).flat_map(from).collect()
}

impl Model for Cut {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { hosts: vec![None; usize::from(self.blocks) + 1], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (host, &freeze) in state.hosts.iter().enumerate() {
            for snapshot in freeze.map_or(0, |freeze| freeze.snapshot + 1)..self.snapshots {
                actions.extend([false, true].map(|value| Action::Freeze { host, snapshot, value }));
            }
            let Some(Freeze { snapshot, value, is_tallied }) = freeze else { continue };
            actions.extend((state.crashes < self.crashes).then_some(Action::Crash { host }));
            let block = self.block_of(host);
            for left in self.borders(state, snapshot, block.checked_sub(1)).into_iter().filter(|_| !is_tallied) {
                let term = |right| Action::Tally { host, term: Term { snapshot, block, value, left, right } };
                actions.extend(self.borders(state, snapshot, Some(block + 1)).into_iter().map(term));
            }
        }
        // A sum depends on its terms alone, so each is tried only in the states in which no host has more to add.
        for snapshot in (0..self.snapshots).filter(|_| state.hosts.iter().flatten().all(|freeze| freeze.is_tallied)) {
            let terms = Vec::from_iter(state.terms.iter().copied().filter(|term| term.snapshot == snapshot));
            actions.extend(selections(&terms, self.blocks).into_iter().map(Action::Sum));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Freeze { host, snapshot, value } => {
                state.hosts[host] = Some(Freeze { snapshot, value, is_tallied: false });
                state.borders.insert((snapshot, self.block_of(host), value));
            }
            Action::Tally { host, term } => {
                state.hosts[host].as_mut()?.is_tallied = true;
                state.terms.insert(term);
            }
            Action::Crash { host } => (state.hosts[host], state.crashes) = (None, state.crashes + 1),
            Action::Sum(terms) => state = State { verdict: Some(self.judge(&terms)), ..State::default() },
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VECTOR, |_, state: &State| state.verdict != Some(Verdict::False)),
            Property::sometimes("a residual is reported", |_, state: &State| state.verdict == Some(Verdict::True)),
            Property::sometimes("a sum is void", |_, state: &State| state.verdict == Some(Verdict::Void)),
        ]
    }
}

impl std::fmt::Debug for Cut {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { blocks, snapshots, crashes, mutations, .. } = self;
        write!(f, "a cut of {blocks} blocks, {snapshots} snapshots, {crashes} crashes, {mutations:?}")
    }
}

#[test]
fn no_mix_of_hosts_and_crashes_gives_a_residual_of_no_vector() {
    assert_sound(Cut::new(3, 1, 2, &[]));
    assert_sound(Cut::new(2, 2, 1, &[]));
}

#[test]
fn a_live_border_only_voids_the_snapshot() {
    assert_sound(Cut::new(3, 1, 0, &[Mutation::LiveBorder]));
}

#[test]
fn snapshot_numbers_without_hashes_are_not_enough_for_a_block_with_two_hosts() {
    assert_breaks(Cut::new(2, 1, 0, &[Mutation::NoBorderHashes]), ONE_VECTOR);
}

#[test]
fn a_block_counted_twice_is_caught() {
    assert_breaks(Cut::new(2, 1, 0, &[Mutation::CountsTerms]), ONE_VECTOR);
}
