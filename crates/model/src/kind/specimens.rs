//! Telling whether this program's kind is the one that a model was loaded with.
//!
//! A model names its kind, but two builds may give one name to different equations. So a model of a kind that is not built
//! in records the values of a few of its rows, and whoever opens its blocks must get the same.

use serde::{Deserialize, Serialize};

use super::{BUILT_IN, Kind, Row, Terms};
use crate::{Result, error::ensure};

const MOST_ROWS: usize = 12;
/// Every worker holds the layout, so rows of more numbers than this are passed over.
const LONGEST_ROW: usize = 512;
/// How far the unknowns are put from where the row starts, as parts of that or of 1.
const SPREADS: [f64; 4] = [0.0, 0.03, -0.4, 2.0];

/// They are no part of the data, so any two are equal. Formats before 9 have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Specimens(Vec<Specimen>);

impl PartialEq for Specimens {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Specimen {
    entries: Vec<f64>,
    own: usize,
    /// As bits, since JSON has no infinity.
    terms: Vec<u64>,
    start: f64,
    /// Each spread at which the row is finite, with its value and that value's rounding.
    values: Vec<[f64; 3]>,
}

impl Specimen {
    fn evaluate(&self, kind: &dyn Kind, spread: f64) -> [f64; 3] {
        let terms = Vec::from_iter(self.terms.iter().copied().map(f64::from_bits));
        let unknown = |at: usize| self.start + spread * self.start.abs().max(1.0) / (1 + at % 3) as f64;
        let x = Vec::from_iter((0..self.entries.len()).map(unknown));
        let value = kind.value(Row { entries: &self.entries, own: self.own, terms: &terms }, &x);
        [spread, value.value(), value.error()]
    }
}

impl Specimens {
    /// `row_of` gives a row's entries, and which is its own.
    pub(crate) fn of(terms: &Terms, rows: usize, row_of: impl Fn(usize) -> (Vec<f64>, usize)) -> Self {
        if BUILT_IN.iter().any(|kind| kind.name() == terms.kind.name()) {
            return Self::default();
        }
        let specimen = |id| {
            let ((entries, own), numbers) = (row_of(id), terms.of(id));
            let start = terms.kind.start(Row { entries: &entries, own, terms: numbers });
            (entries.len() + numbers.len() <= LONGEST_ROW && start.is_finite()).then_some(())?;
            let bits = numbers.iter().map(|number| number.to_bits()).collect();
            let row = Specimen { entries, own, terms: bits, start, values: Vec::new() };
            let values = SPREADS.into_iter().map(|spread| row.evaluate(terms.kind, spread));
            Some(Specimen { values: values.filter(|all| all.iter().all(|it| it.is_finite())).collect(), ..row })
        };
        let nonlinear = (0..rows).filter(|&row| terms.are_in(row));
        let stride = nonlinear.clone().count().div_ceil(MOST_ROWS).max(1);
        Self(nonlinear.step_by(stride).filter_map(specimen).collect())
    }

    /// Whether they are no more than a load would record.
    pub fn are_few(&self) -> bool {
        let is_short =
            |row: &Specimen| row.entries.len() + row.terms.len() <= LONGEST_ROW && row.values.len() <= SPREADS.len();
        self.0.len() <= MOST_ROWS && self.0.iter().all(is_short)
    }

    pub(crate) fn check(&self, kind: &dyn Kind) -> Result<()> {
        for row in &self.0 {
            ensure!(row.own < row.entries.len() && !row.terms.is_empty(), "its layout has a malformed row");
            let agrees = |&[spread, recorded, rounding]: &[f64; 3]| {
                let [_, value, error] = row.evaluate(kind, spread);
                (value - recorded).abs() <= 2.0 * (rounding + error)
            };
            ensure!(
                row.values.iter().all(agrees),
                "this program's kind {:?} has other equations than that of the program which loaded the model; run the same \
                 build everywhere, or delete the model and load it again",
                kind.name()
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockId, Layout, Patch, System, kind::Rounded};

    /// `a x + c x³`, as a build with this `c` has it.
    struct Cubic(f64);

    impl Kind for Cubic {
        fn name(&self) -> &'static str {
            "cubic of some build"
        }

        fn check(&self, _: Row) -> std::result::Result<(), String> {
            Ok(())
        }

        fn value(&self, row: Row, x: &[f64]) -> Rounded {
            Rounded::exact(x[row.own]) * row.entries[row.own] + self.0 * x[row.own].powi(3)
        }

        fn slopes(&self, row: Row, _: &[f64], slopes: &mut [f64]) {
            slopes.copy_from_slice(row.entries);
        }
    }

    #[test]
    fn a_block_opens_only_where_its_kind_has_the_equations_that_it_was_loaded_with() {
        crate::kind::register(&Cubic(1.0));
        let open = |loaders: &'static Cubic| {
            let system = System::from_triplets(&[(0, 0, 2.0), (1, 1, 2.0)], vec![1.0; 2])?;
            let terms = Terms::tabulate(loaders, 2, |_, terms| terms.push(f64::INFINITY));
            let input = system.with_terms(terms)?.cut_by(&[0, 0], 1)?;
            let layout: Layout = postcard::from_bytes(&postcard::to_stdvec(input.layout()).unwrap()).unwrap();
            Patch::decode(input.patch(BlockId(0))?.encode())?.fits(&layout)
        };
        open(&Cubic(1.0)).unwrap();
        assert!(open(&Cubic(1.000_001)).unwrap_err().to_string().contains("has other equations"));
    }
}
