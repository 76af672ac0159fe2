//! What was found in a matrix, and what follows from it.

use freewheel_certificate::{Amplification, Proof};
use freewheel_iteration::Method;
use freewheel_model::{
    Layout,
    inspection::{self, Findings},
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Sums are compared to within rounding, so this is advice. Only a job's certificate is a proof.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Inspection {
    pub unknowns: u64,
    pub nonzeros: u64,
    pub blocks: u32,
    /// Rows, columns and layers, if the unknowns are the cells of a grid.
    pub grid: Option<[u32; 3]>,
    /// The kind of problem, if it is not linear. All that is said of the matrix is then of its typical slopes.
    pub nonlinear: Option<String>,
    pub symmetric: bool,
    /// Its rows or columns are in odd units. Symmetry and dominance are those of the matrix in better ones.
    pub rescaled: bool,
    pub negative_diagonals: u64,
    /// Entries off the diagonal that have its sign. An M-matrix has none.
    pub like_signed_couplings: u64,
    pub rows: Dominance,
    pub columns: Dominance,
    /// Connected parts that are tied to no boundary, each of which makes the matrix singular.
    pub loose_parts: u64,
    pub loose_rows: u64,
    pub first_loose_row: Option<u64>,
    /// Its layer, y and x, in a layered model.
    pub first_loose_cell: Option<String>,
    /// A job starts with the first, and steps down if need be.
    #[schema(value_type = Vec<String>)]
    pub methods: Vec<Method>,
    /// Whether the last method converges under any delays.
    pub convergence: Finding,
    /// Whether `max_error` can be certified, down to what float64 allows.
    pub error_bound: Finding,
}

/// How many rows, or columns, have a diagonal entry that exceeds the rest, equals it, or falls short.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dominance {
    pub dominant: u64,
    pub balanced: u64,
    pub outweighed: u64,
    /// The largest ratio of the rest to the diagonal, and where it is.
    pub worst_ratio: f64,
    pub worst_at: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    /// It holds in float64, down to the rounding of the residual.
    pub guaranteed: bool,
    /// It holds in exact arithmetic. If that is all, float64 falls short when the system is nearly singular.
    pub in_exact_arithmetic: bool,
    pub reason: String,
}

/// Where convergence and a bound on the error are known to hold.
#[derive(Clone, Copy, PartialEq)]
enum Holds {
    /// Something also limits how much the system amplifies rounding.
    InFloat64,
    InExactArithmetic,
    Unknown,
}

impl Holds {
    fn because(self, reason: &str) -> Finding {
        let (guaranteed, in_exact_arithmetic) = (self == Self::InFloat64, self != Self::Unknown);
        let caveat =
            if self == Self::InExactArithmetic { "; float64 falls short if it is nearly singular" } else { "" };
        Finding { guaranteed, in_exact_arithmetic, reason: format!("{reason}{caveat}") }
    }
}

impl Inspection {
    /// `proved` is what some job has proved of the matrix already.
    pub fn new(layout: &Layout, findings: &Findings, proved: Option<Proof>) -> Self {
        let loose = findings.singular_parts().filter(|_| layout.nonlinear.is_none()).unwrap_or_default();
        let (holds, convergence, error_bound) = prospects(layout, findings, proved);
        Self {
            unknowns: layout.active(),
            nonzeros: findings.signs.nonzeros,
            blocks: layout.blocks.len() as u32,
            grid: layout.any_grid().map(|grid| [grid.rows, grid.columns, grid.layers]),
            nonlinear: layout.nonlinear.as_ref().map(|nonlinear| nonlinear.kind.clone()),
            symmetric: layout.symmetric,
            rescaled: findings.is_rescaled,
            negative_diagonals: findings.signs.negative_diagonals,
            like_signed_couplings: findings.signs.like_couplings,
            rows: findings.rows.into(),
            columns: findings.columns.into(),
            loose_parts: loose.parts,
            loose_rows: loose.rows,
            first_loose_row: loose.first_row,
            first_loose_cell: loose.first_row.and_then(|row| layout.place_of(row)),
            methods: Method::ladder(layout),
            convergence: holds.because(convergence),
            error_bound: holds.because(error_bound),
        }
    }
}

/// Convergence under any delays and a bound on the error both hold for H-matrices and for contractions.
fn prospects(layout: &Layout, findings: &Findings, proved: Option<Proof>) -> (Holds, &'static str, &'static str) {
    const FREE: &str = "it follows from the residual, at no cost";
    /// A contraction amplifies rounding by one over its margin, so this one leaves half of float64's digits.
    const CLEAR_MARGIN: f64 = 1e-8;
    let is_contraction = |balance: inspection::Balance| balance.worst_ratio <= Amplification::LEAST_DOMINANCE;
    match (&layout.nonlinear, proved) {
        (Some(nonlinear), _) if nonlinear.margin > 0.0 => {
            let holds = if nonlinear.margin >= CLEAR_MARGIN { Holds::InFloat64 } else { Holds::InExactArithmetic };
            (holds, "the map is a contraction", FREE)
        }
        (Some(_), _) => (
            Holds::Unknown,
            "it is linearised again and again, under supervision",
            "a fence is sought on each side of the answer: some more of Newton's steps, for every job",
        ),
        (_, Some(Proof::Witness)) => {
            (Holds::InFloat64, "a witness has proved it an H-matrix", "the witness is kept, so it costs nothing")
        }
        (_, Some(_)) => (Holds::InFloat64, "it is diagonally dominant", FREE),
        _ if !findings.is_rescaled && (is_contraction(findings.rows) || is_contraction(findings.columns)) => {
            (Holds::InFloat64, "it is diagonally dominant", FREE)
        }
        _ if findings.is_h_matrix() => {
            let kind = if findings.signs.like_couplings == 0 { "it is an M-matrix" } else { "it is an H-matrix" };
            (Holds::InExactArithmetic, kind, "the first job that asks pays for a witness: about one more solve")
        }
        _ if findings.singular_parts().is_some() => (
            Holds::Unknown,
            "it is singular, and has solutions only if the sources of each loose part balance",
            "it is singular, so no one solution is the exact one",
        ),
        _ => (
            Holds::Unknown,
            "its dominance does not show it to be an H-matrix; the methods are tried, under supervision",
            "a witness is sought, and exists only if it is an H-matrix after all",
        ),
    }
}

impl From<inspection::Balance> for Dominance {
    fn from(
        inspection::Balance { dominant, balanced, outweighed, worst_ratio, worst_at }: inspection::Balance,
    ) -> Self {
        Self { dominant, balanced, outweighed, worst_ratio, worst_at }
    }
}
