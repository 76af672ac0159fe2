//! A Markov decision process as three files, in the state-action form of Puterman (1994).
//!
//! With `S` states and `K` actions, `rewards.npy` has the shape `(S, K)`, and −∞ for an action that a state lacks.
//! `transitions.npz` is a SciPy CSR matrix of shape `(S K, S)`, whose row `s K + k` says where action `k` leads from
//! state `s`. `discount.npy` is one number.

use std::path::Path;

use bytes::Bytes;

use super::{npy::Npy, npz::Archive};
use crate::{
    Result, System,
    error::ensure,
    kind::{
        Terms,
        decision::{Decision, write_action},
    },
    storage::{Array, read_file, read_together},
};

pub(crate) const TRANSITIONS: &str = "transitions.npz";

struct Transitions {
    starts: Array<u64>,
    states: Array<u32>,
    probabilities: Array<f64>,
}

pub(crate) fn read(folder: &Path, threads: usize) -> Result<System> {
    let paths = ["rewards.npy", "discount.npy", TRANSITIONS].map(|name| folder.join(name));
    let paths = paths.each_ref().map(|path| &**path);
    let [rewards, discount, transitions] = read_together(&paths, || Ok(paths.map(read_file)))?;
    let array = |name: &str, bytes: Result<Bytes>| {
        let read = |array: Npy| Ok((array.flattened()?.to_values(threads)?, array.shape));
        Npy::parse(bytes?).and_then(read).map_err(|error| error.within(name))
    };
    let ((rewards, shape), (discount, _)) = (array("rewards.npy", rewards)?, array("discount.npy", discount)?);
    ensure!(matches!(shape[..], [(1..), (1..)]), "rewards.npy has the shape {shape:?}, but must be states by actions");
    ensure!(discount.len() == 1, "discount.npy must hold one number");
    let (states, actions, discount) = (shape[0] as usize, shape[1] as usize, discount.get(0));
    ensure!((0.0..1.0).contains(&discount), "the discount is {discount}, but must be at least 0 and less than 1");
    let transitions = Transitions::read(transitions?, states, actions, threads);
    let transitions = transitions.map_err(|error| error.within(TRANSITIONS))?;

    // A's rows are those of a policy that takes every action equally often.
    let (mut starts, mut columns, mut values) = (vec![0], Vec::new(), Vec::new());
    let (mut reached, mut outcomes) = (Vec::new(), Vec::new());
    let terms = Terms::tabulate(&Decision, states, |state, terms| {
        let pairs = (state * actions..(state + 1) * actions).filter(|&pair| rewards.get(pair) != f64::NEG_INFINITY);
        reached.clear();
        reached.extend(pairs.clone().flat_map(|pair| transitions.of(pair)).map(|(next, _)| next).chain([state as u32]));
        reached.sort_unstable();
        reached.dedup();
        let first = values.len();
        values.extend(reached.iter().map(|&next| if next as usize == state { 1.0 } else { -f64::MIN_POSITIVE }));
        terms.push(discount);
        for pair in pairs {
            outcomes.clear();
            outcomes.extend(transitions.of(pair).map(|(next, p)| (reached.partition_point(|&it| it < next), p)));
            outcomes.iter().for_each(|&(entry, p)| values[first + entry] -= discount * p / actions as f64);
            write_action(rewards.get(pair), outcomes.iter().copied(), terms);
        }
        columns.extend_from_slice(&reached);
        starts.push(columns.len() as u64);
    });
    System::from_csr(&starts, &columns, &values, vec![0.0; states])?.with_terms(terms)
}

impl Transitions {
    fn read(bytes: Bytes, states: usize, actions: usize, threads: usize) -> Result<Self> {
        let members = ["format", "shape", "data", "indices", "indptr"];
        let archive = Archive::open(bytes, &members, "scipy.sparse.save_npz", threads)?;
        let (shape, pairs) = (archive.indices("shape")?, states * actions);
        ensure!(
            archive.word("format")? == "csr"
                && (0..shape.len()).map(|axis| shape.integer(axis) as usize).eq([pairs, states]),
            "for {states} states and {actions} actions it must be a CSR matrix of shape ({pairs}, {states})"
        );
        let starts = archive.indices("indptr")?.to_starts(threads)?;
        let next = archive.indices("indices")?.to_indices(threads)?;
        let probabilities = archive.get("data")?.flattened()?.to_values(threads)?;
        let count = next.len();
        ensure!(
            starts.len() == pairs + 1
                && probabilities.len() == count
                && starts.range(0..pairs + 1).chain([count as u64]).is_sorted()
                && next.range(0..count).all(|state| (state as usize) < states),
            "its indices are damaged; write it again"
        );
        ensure!(
            probabilities.range(0..count).all(|probability| (0.0..=1.0).contains(&probability)),
            "every probability must be between 0 and 1"
        );
        Ok(Self { starts, states: next, probabilities })
    }

    fn of(&self, pair: usize) -> impl Iterator<Item = (u32, f64)> {
        let span = self.starts.get(pair) as usize..self.starts.get(pair + 1) as usize;
        self.states.range(span.clone()).zip(self.probabilities.range(span)).filter(|&(_, chance)| chance != 0.0)
    }
}
