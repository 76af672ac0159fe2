//! The *closed parts* of a system: sets of unknowns that are joined to each other and to nothing else, and leak nothing.
//!
//! Their level is not determined. A preconditioner may magnify rounding into any change of it, and the residual cannot
//! tell. So preconditioners are made from a matrix in which one row of each part is pinned, and no correction may change a
//! part's level.
//!
//! A part that leaks next to nothing, as under MODFLOW's pseudo-transient continuation, does have a level, but rounding can
//! put that kilometres away. It is *held* like a closed one for as long as its imbalance may be only rounding.

use freewheel_model::Drift;
use freewheel_numerics::CsrView;

/// A sum that is this part of its terms' sizes, for every eight terms, is only rounding.
const ROUNDING: f64 = 4.0 * f64::EPSILON;
/// A row or a column whose sum is this part of its terms' sizes leaks next to nothing.
const SEEPAGE: f64 = 1e-7;
/// An imbalance under this part of its bound on rounding is no reason to move. It is under the search's floor.
const NOISE: f64 = 0.2;

pub(crate) struct ClosedParts(Vec<Part>);

/// A closed part that has no solution.
pub struct Unbalanced {
    pub rows: Vec<usize>,
    /// The sum of their right-hand sides.
    pub gain: f64,
    /// Whether a constant added to its unknowns changes no residual.
    pub floats: bool,
}

struct Part {
    /// Each row, and the size of its diagonal.
    rows: Vec<(usize, f64)>,
    /// The row with the largest diagonal or, if something drifts through the part, its busiest. None is better than a wrong one.
    pin: Option<usize>,
    /// Its rows sum to zero, so a constant added to its unknowns changes no residual.
    floats: bool,
    /// Its columns sum to zero, so no correction changes the sum of its residuals. A Newton step has only this.
    conserves: bool,
    /// Those sums are zero only to [`SEEPAGE`].
    seeps: bool,
    is_held: bool,
}

/// What a row, a column or a whole part leaks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leak {
    Nothing,
    Seepage,
    Open,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    size: f64,
    terms: u32,
}

impl Sum {
    fn add(&mut self, term: f64) {
        *self = Self { value: self.value + term, size: self.size + term.abs(), terms: self.terms + 1 };
    }

    fn leak(self) -> Leak {
        match self.value.abs() / self.size {
            _ if !self.size.is_normal() => Leak::Open,
            share if share <= ROUNDING * f64::from(self.terms.div_ceil(8)) => Leak::Nothing,
            share if share <= SEEPAGE => Leak::Seepage,
            _ => Leak::Open,
        }
    }
}

impl ClosedParts {
    pub fn of(a: CsrView) -> Self {
        let (mut parents, mut columns) = (Vec::from_iter(0..a.width), vec![Sum::default(); a.width]);
        let mut by_rows = Vec::with_capacity(a.width);
        for i in 0..a.width {
            let (mut row, mut ours) = (Sum::default(), root(&mut parents, i));
            for (j, value) in links(a, i) {
                row.add(value);
                columns[j].add(value);
                let theirs = root(&mut parents, j);
                parents[ours.max(theirs)] = ours.min(theirs);
                ours = ours.min(theirs);
            }
            by_rows.push(row.leak());
        }
        // A parent comes before its children, so one sweep takes each row to its part's first, which speaks for the part.
        let mut by_columns = Vec::from_iter(columns.into_iter().map(Sum::leak));
        for i in 0..a.width {
            let first = parents[parents[i]];
            parents[i] = first;
            by_rows[first] = by_rows[first].max(by_rows[i]);
            by_columns[first] = by_columns[first].max(by_columns[i]);
        }
        let is_closed = |first: usize| by_rows[first] == Leak::Nothing || by_columns[first] < Leak::Open;
        let mut closed = Vec::from_iter((0..a.width).filter(|&i| is_closed(parents[i])));
        closed.sort_by_key(|&i| parents[i]);
        let parts = closed.chunk_by(|&i, &j| parents[i] == parents[j]).map(|members| {
            let rows = Vec::from_iter(members.iter().map(|&i| (i, entry(a, i, i).abs())));
            let pin = rows.iter().fold(rows[0], |firmest, &row| if row.1 > firmest.1 { row } else { firmest }).0;
            let (by_rows, by_columns) = (by_rows[members[0]], by_columns[members[0]]);
            let least = by_rows.min(by_columns);
            let seeps = least == Leak::Seepage;
            Part {
                rows,
                pin: Some(pin),
                floats: by_rows == least,
                conserves: by_columns < Leak::Open,
                seeps,
                is_held: !seeps,
            }
        });
        let (mut parts, mut drift) =
            (Vec::from_iter(parts.filter(|part| part.floats || part.is_network(a))), Drift::default());
        for part in parts.iter_mut().filter(|part| !(part.floats && part.conserves)) {
            part.pin = part.pin.and_then(|firmest| drift.pin(a.width, |i| a.entries(i), firmest, part.floats));
        }
        Self(parts)
    }

    /// Decides which of the parts that seep are held at `x`, whose residual is `r`. Returns whether any has been let go.
    pub fn hold(&mut self, a: CsrView, b: &[f64], x: &[f64], r: &[f64]) -> bool {
        let mut has_let_go = false;
        for part in self.0.iter_mut().filter(|part| part.seeps) {
            let is_noise = part.sum(|i| r[i]).abs() <= NOISE * part.sum(|i| rounding(a, b, x, i));
            has_let_go |= std::mem::replace(&mut part.is_held, is_noise) && !is_noise;
        }
        has_let_go
    }

    /// One row of each part that has no level.
    pub fn pins(&self) -> impl Iterator<Item = usize> {
        self.singular().filter_map(|part| part.pin)
    }

    /// The values of `a` with each pin's diagonal doubled, unless there are no pins.
    pub fn pinned(&self, a: CsrView) -> Option<Vec<f64>> {
        let mut values = self.singular().next().map(|_| a.values.to_vec())?;
        for pin in self.pins() {
            let diagonal =
                (a.starts[pin] as usize..a.starts[pin + 1] as usize).find(|&at| a.columns[at] as usize == pin);
            diagonal.into_iter().for_each(|at| values[at] *= 2.0);
        }
        Some(values)
    }

    /// Has `correct` work on as much of `r` as a correction can remove, and keeps its answer from changing any level.
    pub fn correct(&self, r: &[f64], z: &mut [f64], correct: impl FnOnce(&[f64], &mut [f64])) {
        if self.held().next().is_none() {
            return correct(r, z);
        }
        let mut balanced = r.to_vec();
        self.balance(&mut balanced);
        correct(&balanced, z);
        self.keep_levels(z);
    }

    /// Takes any change of a level out of a correction.
    pub fn keep_levels(&self, z: &mut [f64]) {
        for part in self.held() {
            if part.floats {
                let mean = part.sum(|i| z[i]) / part.rows.len() as f64;
                part.rows.iter().for_each(|&(i, _)| z[i] -= mean);
            } else if let Some(pin) = part.pin {
                z[pin] = 0.0;
            }
        }
    }

    /// Takes out what each part gains in all. Rows give up shares in proportion to their size, as rounding makes them.
    pub fn balance(&self, flows: &mut [f64]) {
        for part in self.held().filter(|part| part.conserves) {
            let (gain, weight) = (part.sum(|i| flows[i]), part.rows.iter().map(|&(_, size)| size).sum::<f64>());
            if weight.is_normal() {
                part.rows.iter().for_each(|&(i, size)| flows[i] -= gain * (size / weight));
            }
        }
    }

    /// The parts that gain or lose more than a millionth of their flows, and more than `slack` for each row. Then there is
    /// no solution, even if rounding hides that in the residual.
    pub fn unbalanced(&self, b: &[f64], slack: f64) -> impl Iterator<Item = Unbalanced> {
        let is_unbalanced = move |part: &Part| part.sum(|i| b[i]).abs() > part.sum(|i| 1e-6 * b[i].abs() + slack);
        self.singular().filter(|part| part.conserves).filter(move |part| is_unbalanced(part)).map(|part| Unbalanced {
            rows: part.rows.iter().map(|&(i, _)| i).collect(),
            gain: part.sum(|i| b[i]),
            floats: part.floats,
        })
    }

    /// Whether `x` puts some part that leaks nothing at a level other than 0, which only `x` can tell.
    pub fn has_a_level(&self, x: &[f64]) -> bool {
        self.singular().flat_map(|part| &part.rows).any(|&(i, _)| x[i] != 0.0)
    }

    /// Makes `x` the solution for `b = 0` that has its levels. A part that does not float is left as it is.
    pub fn bring_to_rest(&self, x: &mut [f64]) {
        let guess = x.to_vec();
        x.fill(0.0);
        for part in self.singular() {
            let first = guess[part.rows[0].0];
            let mean = first + part.sum(|i| guess[i] - first) / part.rows.len() as f64;
            part.rows.iter().for_each(|&(i, _)| x[i] = if part.floats { mean } else { guess[i] });
        }
    }

    fn singular(&self) -> impl Iterator<Item = &Part> {
        self.0.iter().filter(|part| !part.seeps)
    }

    fn held(&self) -> impl Iterator<Item = &Part> {
        self.0.iter().filter(|part| part.is_held)
    }
}

impl Part {
    fn sum(&self, term: impl Fn(usize) -> f64) -> f64 {
        self.rows.iter().map(|&(i, _)| term(i)).sum()
    }

    /// Whether every link acts both ways, against the diagonal. By Perron and Frobenius the undetermined vector is then
    /// nowhere zero, so holding any one unknown still loses no solution.
    fn is_network(&self, a: CsrView) -> bool {
        let sign = self.pin.map_or(1.0, |pin| entry(a, pin, pin).signum());
        let ends = self.rows.iter().flat_map(|&(i, _)| links(a, i).map(move |(j, value)| (i, j, value)));
        ends.filter(|&(i, j, _)| i != j).all(|(i, j, value)| value * sign < 0.0 && entry(a, j, i) != 0.0)
    }
}

/// About the certificate's bound on the rounding of one row's residual.
pub(crate) fn rounding(a: CsrView, b: &[f64], x: &[f64], i: usize) -> f64 {
    let size = b[i].abs() + a.entries(i).map(|(j, value)| (value * x[j]).abs()).sum::<f64>();
    (a.row(i).0.len() + 1) as f64 * 0.5 * f64::EPSILON * size
}

/// A stored zero, such as a dry cell's, joins nothing.
fn links(a: CsrView<'_>, i: usize) -> impl Iterator<Item = (usize, f64)> {
    a.entries(i).filter(|&(_, value)| value != 0.0)
}

pub(crate) fn entry(a: CsrView, i: usize, j: usize) -> f64 {
    a.entries(i).find(|&(column, _)| column == j).map_or(0.0, |(_, value)| value)
}

/// Union-find, with path halving.
fn root(parents: &mut [usize], mut i: usize) -> usize {
    while parents[i] != i {
        parents[i] = parents[parents[i]];
        i = parents[i];
    }
    i
}
