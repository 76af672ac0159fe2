//! What each route costs, and when to change from multigrid to a factorisation.
//!
//! Nobody tells us how many solves are to come. So, as in the ski-rental problem (Karlin et al., 1988), we pay for a
//! factorisation once it would already have paid for itself on the solves so far. The prices are in nanoseconds, as measured
//! on one machine (journal/library.md), but only their ratios matter. No clock is read, so a run repeats bit for bit.

use freewheel_direct::Analysis;
use freewheel_numerics::CsrView;

/// For each entry of the matrix.
const MULTIGRID: Price = Price { set_up: 120.0, step: 9.0 };
const ANALYSIS: f64 = 100.0;
/// With more unknowns, making factors costs more than a set-up and a solve by multigrid, so they can gain only by being used again.
const LARGE: usize = 100_000;
/// For each entry of Cholesky's factor, and for each multiplication that makes it.
const FILL: Price = Price { set_up: 25.0, step: 2.5 };
const MULTIPLICATION: f64 = 0.15;
/// LU has two factors, and must leave room for any choice of pivots.
const LU_OVER_CHOLESKY: f64 = 4.0;
/// The factors may take 2 GB.
const MOST_FILL: f64 = 2.5e8;
/// LU was measured to take 20 bytes for each entry of this bound, on meshes and with long columns alike.
const MOST_PIVOTED_FILL: f64 = 1e8;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Price {
    pub set_up: f64,
    pub step: f64,
}

impl Price {
    pub fn of_multigrid(a: CsrView) -> Self {
        Self { set_up: MULTIGRID.set_up * a.nonzeros() as f64, step: MULTIGRID.step * a.nonzeros() as f64 }
    }

    /// Its set-up solves for each unknown of the border, and its step is half a solve.
    pub fn of_bordered(a: CsrView, width: usize) -> Self {
        const STEPS_PER_SOLVE: f64 = 12.0;
        let Self { set_up, step } = Self::of_multigrid(a);
        Self { set_up: set_up + width as f64 * STEPS_PER_SOLVE * step, step: STEPS_PER_SOLVE / 2.0 * step }
    }

    /// `None` if the factors would be too large.
    pub fn of_factors(a: CsrView, analysis: &mut Analysis, is_cholesky: bool) -> Option<Self> {
        let (mut fill, mut multiplications) = (analysis.fill, analysis.multiplications);
        if !is_cholesky {
            let pivoted = analysis.pivoted_fill().filter(|it| it.entries <= MOST_PIVOTED_FILL)?;
            // The first figures are what LU takes on a mesh. Long columns can make it far more.
            fill = (LU_OVER_CHOLESKY * fill).max(pivoted.entries);
            multiplications = (LU_OVER_CHOLESKY.powi(2) * multiplications).max(pivoted.multiplications / 2.0);
        }
        let set_up = FILL.set_up * fill + MULTIPLICATION * multiplications;
        (fill <= MOST_FILL).then_some(Self { set_up, step: FILL.step * fill + 2.0 * a.nonzeros() as f64 })
    }
}

/// What multigrid has been asked to do.
#[derive(Default)]
pub(crate) struct Ledger {
    pub set_ups: u32,
    pub steps: u64,
    /// Those of the solves that needed no set-up.
    pub steps_without_set_up: u64,
    pub solves: u64,
    /// How many of the solves had a matrix that the last one did not.
    pub matrices: u64,
}

impl Ledger {
    fn spent(&self, a: CsrView) -> f64 {
        let price = Price::of_multigrid(a);
        f64::from(self.set_ups) * price.set_up + self.steps as f64 * price.step
    }

    /// Whether it is worth even finding out what a factorisation would cost.
    pub fn pays_for_analysis(&self, a: CsrView) -> bool {
        if a.width > LARGE {
            return self.steps_without_set_up as f64 * MULTIGRID.step > 5.0 * ANALYSIS;
        }
        self.spent(a) > 3.0 * ANALYSIS * a.nonzeros() as f64
    }

    /// Whether factors would have done the same work for less.
    pub fn pays_for(&self, a: CsrView, factors: Price) -> bool {
        // The factors of an earlier matrix serve for a later one, in a few more steps.
        let for_a_new_matrix = (2.0 * factors.set_up * factors.step).sqrt() + 3.0 * factors.step;
        let for_changes = self.matrices.saturating_sub(1) as f64 * for_a_new_matrix.min(factors.set_up);
        self.spent(a) > factors.set_up + for_changes + self.solves as f64 * factors.step
    }
}
