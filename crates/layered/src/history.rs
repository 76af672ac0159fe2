//! What a transient store says of each of its steps, as digests of values. Appending times may rewrite chunks and descriptions,
//! so the hashes of files cannot show that the earlier steps are as they were.

mod remembered;

use std::{collections::BTreeMap, ops::Range};

use freewheel_model::{Error, Hash, Result, Slab, Tile};
use remembered::Remembered;
use serde::{Deserialize, Serialize};

use crate::{
    Aquifer, invalid, memory,
    store::{Variable, wide},
};

/// Besides time: a row, a column, a layer and a system.
const MOST_AXES: usize = 4;
const VALUES_AT_ONCE: u64 = 2 << 20;

/// For each variable that lies along time, a digest of each step. Those that are never read have none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History(pub BTreeMap<String, Vec<u64>>);

impl History {
    /// Adds that of other tiles, in any order.
    pub fn merge(&mut self, other: Self) {
        for (name, digests) in other.0 {
            let sums = self.0.entry(name).or_default();
            sums.resize(digests.len().max(sums.len()), 0);
            sums.iter_mut().zip(digests).for_each(|(sum, digest)| *sum = sum.wrapping_add(digest));
        }
    }
}

impl Aquifer {
    /// One tile's part. What does not lie along rows or columns belongs to the first tile.
    ///
    /// From a step that cannot be read on, a variable's digests are 0, and the reason is returned too.
    pub fn history(&self, tile: &Tile, is_first: bool) -> Result<(History, Option<Error>)> {
        let (mut history, mut flaw) = (History::default(), None);
        for variable in self.store.variables().filter(|it| it.length("time").is_some()) {
            let is_here = is_first || variable.length("y").or(variable.length("x")).is_some();
            let digests = match variable.name.as_str() {
                "time" if is_first => self.digests_of_times(),
                name if is_here && self.store.data().any(|data| data == name) => digests(variable, tile, &mut flaw)?,
                _ => Vec::new(),
            };
            history.0.insert(variable.name.clone(), digests);
        }
        Ok((history, flaw))
    }

    /// Dates may be saved in other units each time.
    fn digests_of_times(&self) -> Vec<u64> {
        let (ends, dates) = (&self.times.ends, self.times.dates.as_ref());
        let step = |(&end, length)| format!("{end:?} {length:?} {:?}", dates.map(|it| it.at(end)));
        ends.iter().zip(&self.times.durations).map(|it| digest(step(it).as_bytes())).collect()
    }
}

fn digests(variable: &Variable, tile: &Tile, flaw: &mut Option<Error>) -> Result<Vec<u64>> {
    let mut names = Vec::from_iter(variable.dimensions.iter().map(String::as_str).filter(|&name| name != "time"));
    names.sort_unstable();
    if names.len() > MOST_AXES {
        return Err(invalid!("{} has too many dimensions", variable.name));
    }
    let axes: [(&str, Range<u64>); MOST_AXES] = std::array::from_fn(|at| match names.get(at).copied() {
        Some("y") => ("y", wide(&tile.rows)),
        Some("x") => ("x", wide(&tile.columns)),
        name => (name.unwrap_or_default(), 0..name.and_then(|name| variable.length(name)).unwrap_or(1)),
    });
    let [n0, n1, n2, n3] = axes.each_ref().map(|(_, range)| (range.end - range.start) as usize);
    let (steps, per_step) =
        (variable.length("time").unwrap_or(0), [n0, n1, n2, n3].into_iter().fold(1, usize::saturating_mul));
    let (mut digests, mut at_once) = (Vec::new(), (VALUES_AT_ONCE / per_step.max(1) as u64).max(1));
    let (mut known, periods) = (Remembered::of(variable, tile), variable.order("time"));
    if periods.is_other() || variable.chunk_length("time") == 1 {
        at_once = 1;
    }
    while let Some(first) = Some(digests.len() as u64).filter(|&first| first < steps) {
        if let Some(digest) = known.recall(first) {
            digests.push(digest);
            continue;
        }
        let ([a, b, c, d], times) = (axes.clone(), first..steps.min(first + at_once));
        let field = match variable.read([("time", times.clone()), a, b, c, d]) {
            Err(Error::Invalid(_)) if at_once > 1 => {
                at_once = (times.end - first).div_ceil(2);
                continue;
            }
            Err(error @ Error::Invalid(_)) if first > 0 => {
                memory::check_one("a digest of each step", steps.saturating_mul(8))?;
                flaw.get_or_insert(error);
                digests.resize(steps as usize, 0);
                break;
            }
            field => field?,
        };
        for step in 0..times.count() {
            let mut values = Vec::with_capacity(per_step + 2);
            values.extend([tile.rows.start, tile.columns.start].map(f64::from));
            for (i, j, k) in (0..n0).flat_map(|i| (0..n1).flat_map(move |j| (0..n2).map(move |k| (i, j, k)))) {
                let line = (0..n3).map(|l| field.at([step, i, j, k, l]));
                values.extend(line.map(|value| if value.is_nan() { f64::NAN } else { value + 0.0 }));
            }
            digests.push(digest(Slab::from(values).bytes()));
            known.keep(first + step as u64, digests[digests.len() - 1]);
        }
    }
    Ok(digests)
}

fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(Hash::of(bytes).0.as_chunks().0[0])
}
