//! The equations of the results that formats 2 to 4 stored. Nothing is solved by them, but those results are verified by them,
//! and their budgets summed.

use serde::{Deserialize, Serialize};

use super::{
    Beyond, Extent, Groundwater, Kind, LEAST_WET, Rounded, Row, SEALED, Term, own_extent, plain_entries, plain_flow,
    resistance,
};

/// Which equations a groundwater model's stored numbers stand for. A record that names none means the older.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FaceRule {
    /// No flow is capped, and a dry cell seals only if its terms say so. Otherwise it keeps a millionth of its thickness.
    #[default]
    Uncapped,
    /// Those of [`Groundwater`].
    Capped,
}

impl FaceRule {
    pub fn kind(self) -> &'static dyn Kind {
        match self {
            Self::Uncapped => &Uncapped,
            Self::Capped => &Groundwater,
        }
    }
}

struct Uncapped;

/// Each term, what the cell loses by it, and whether that is only a trickle through a sealed cell.
fn losses(row: Row, x: &[f64]) -> impl Iterator<Item = (Term, Rounded, bool)> {
    let wet = |cell: Extent, seals: bool, head: f64| {
        (cell.conducting_at_least(head, if seals { SEALED } else { LEAST_WET }), seals && cell.is_sealed(head))
    };
    Term::all(row).zip(row.terms.as_chunks::<{ Term::WIDTH }>().0).map(move |(term, &[_, entry, seals, ..])| {
        let (head, other) = (x[row.own], term.beyond().map_or(0.0, |beyond| beyond.head(x)));
        let (here, there) =
            (|own| wet(own, row.terms[3] == 1.0, head), |extent| wet(extent, entry >= 0.0 && seals == 1.0, other));
        let drop = Rounded::exact(head) - other;
        match (term, own_extent(row)) {
            (Term::Face { extent, near, far, wall, .. }, Some(own)) => {
                let ((wet, is_sealed), (wet_beyond, is_sealed_beyond)) = (here(own), there(extent));
                (term, drop / resistance([near, far, wall], wet, wet_beyond), is_sealed || is_sealed_beyond)
            }
            (Term::Upstream { extent, conductance, .. }, Some(own)) => {
                let (cell, (wet, is_sealed)) = if head > other { (own, here(own)) } else { (extent, there(extent)) };
                (term, drop * (wet / cell.thickness * conductance), is_sealed)
            }
            (Term::Fall { is_upper: true, fall, .. }, _) => (term, fall.free_under(fall.top, head, other).0, false),
            (Term::Fall { fall, .. }, _) => (term, -fall.free_under(fall.top, other, head).0, false),
            _ => (term, term.flow(row, x).out, false),
        }
    })
}

impl Kind for Uncapped {
    fn name(&self) -> &'static str {
        Groundwater.name()
    }

    fn check(&self, row: Row) -> Result<(), String> {
        Groundwater.check(row)
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        let plain = plain_entries(row).map(|entry| plain_flow(row, x, entry).out);
        losses(row, x).map(|(_, loss, _)| loss).chain(plain).sum()
    }

    fn outer_loss(&self, row: Row, x: &[f64]) -> Rounded {
        let outer = losses(row, x).filter(|(term, ..)| !matches!(term.beyond(), Some(Beyond::Entry(_))));
        outer.map(|(_, loss, _)| loss).sum()
    }

    fn is_at_rest(&self, row: Row, x: &[f64]) -> bool {
        losses(row, x).all(|(_, loss, is_sealed)| loss.value() == 0.0 || is_sealed)
            && plain_entries(row).all(|entry| x[entry] == x[row.own])
    }

    fn falls_short(&self, row: Row, head: f64) -> bool {
        Groundwater.falls_short(row, head)
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        Groundwater.slopes(row, x, slopes);
    }
}
