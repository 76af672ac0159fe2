//! Why a job is failing: what a snapshot of the matrix showed, and what to tell the user.
//!
//! A job that goes well never pays for this. The matrix is looked at after the first sign of trouble, while the run goes on.

use freewheel_certificate::{Demand, Dominance, Norm, Quantity, Residual};
use freewheel_model::{Layout, inspection::Island};

/// A residual that stalls within this factor of its rounding bound was stopped by rounding.
const AT_THE_FLOOR: f64 = 100.0;
/// A ratio above this is more than the rounding of a balanced row.
const OUTWEIGHED: f64 = 1.0 + 1e-9;

#[derive(Clone, Debug, Default)]
pub(crate) enum Diagnosis {
    #[default]
    NotNeeded,
    Wanted,
    Known {
        dominance: Dominance,
        islands: Vec<Island>,
    },
}

impl Diagnosis {
    pub fn handle_trouble(&mut self) {
        if matches!(self, Self::NotNeeded) {
            *self = Self::Wanted;
        }
    }

    pub fn dominance(&self) -> Option<Dominance> {
        if let Self::Known { dominance, .. } = self { Some(*dominance) } else { None }
    }

    fn islands(&self) -> &[Island] {
        if let Self::Known { islands, .. } = self { islands } else { &[] }
    }

    /// The last method keeps its patience with a matrix that may yet be an H-matrix, and so does one that a user chose.
    pub fn is_unpromising(&self, is_last_method: bool) -> bool {
        let Self::Known { dominance, islands } = self else { return false };
        !islands.is_empty() || (!is_last_method && dominance.row_ratio.min(dominance.column_ratio) >= OUTWEIGHED)
    }

    /// Whether the matrix is diagonally dominant and tied to its boundaries, so that Gauss-Seidel converges under any delays.
    pub fn suits_relaxation(&self) -> bool {
        self.dominance().is_some() && !self.is_unpromising(false)
    }

    pub fn singularity(&self, layout: &Layout) -> Option<String> {
        let (island, others) = self.islands().split_first()?;
        let more = if others.is_empty() { String::new() } else { format!(", and {} more like it", others.len()) };
        Some(format!("the system is singular, with {}{more}; fix a value there", describe(island, layout)))
    }

    /// An island's sources have nowhere to go, so they stay in its residuals.
    pub fn inconsistency(&self, demands: &[Demand], layout: &Layout) -> Option<String> {
        let closed = self.islands().iter().filter(|island| island.columns_sum_to_zero);
        closed.flat_map(|island| demands.iter().map(move |demand| (island, demand))).find_map(|(island, demand)| {
            let (rows, source) = (island.rows as f64, island.source);
            let surplus = source.abs() - rows * f64::EPSILON * island.source_size;
            let least = match demand.on {
                Quantity::Residual(Norm::Two) => surplus / rows.sqrt(),
                Quantity::Residual(Norm::Max) => surplus / rows,
                Quantity::Imbalance => surplus,
                Quantity::Equilibrated | Quantity::Scaled | Quantity::Error | Quantity::Witness => return None,
            };
            (least > demand.limit).then(|| {
                format!(
                    "the system is singular and inconsistent: it has {}, and its sources sum to {source:.3e}, so no \
                     residual can be below {least:.1e}; balance them, or fix a value there",
                    describe(island, layout)
                )
            })
        })
    }

    /// What to tell the user of a job on which every method has failed.
    pub fn likely_cause(&self, best: Option<Residual>, layout: &Layout) -> String {
        if let Some(best) =
            best.filter(|best| best.norm <= AT_THE_FLOOR * best.rounding_bound && best.relative_to_rhs() < 1e-2)
        {
            let least = 2.0 * (best.relative() * (1.0 + best.rounding_bound / best.norm.max(f64::MIN_POSITIVE)));
            let least = least.max(2.0 * best.gap_of_parts());
            return format!(
                "the likely cause is rounding in float64, which allows a relative residual of about {least:.0e}"
            );
        }
        if layout.nonlinear.is_some() {
            let place = |best: Residual| format!(", and are furthest from one at {}", layout.name_of(best.worst_row));
            return format!(
                "the equations may have no solution{}. In an aquifer, wells in confined cells may take more than can reach them",
                best.filter(Residual::is_finite).map(place).unwrap_or_default()
            );
        }
        let Self::Known { dominance: Dominance { row_ratio, column_ratio, .. }, .. } = *self else {
            return "the system may be singular or far from diagonally dominant, which `freewheel inspect` would show"
                .into();
        };
        self.singularity(layout).unwrap_or_else(|| match row_ratio.min(column_ratio) {
            ..OUTWEIGHED => {
                "the matrix is diagonally dominant, so the likely cause is a part of it that is singular or \
                             nearly so"
                    .into()
            }
            _ => format!(
                "the likely cause is a matrix that is indefinite or far from diagonally dominant: the rest of one row \
                 is {row_ratio:.3} times its diagonal entry (`--method krylov` would go on for longer)"
            ),
        })
    }
}

fn describe(Island { rows, first_row, .. }: &Island, layout: &Layout) -> String {
    format!("a part of {rows} rows, the first of them {}, that is tied to no boundary", layout.name_of(*first_row))
}
