//! A job that is nothing but a strategy and a list of residuals.

use std::sync::Arc;

use freewheel_certificate::{Dominance, Residual, Size, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::{Gallery, Hash, SiteShare};
use freewheel_strategy::{Findings, Live, Next, Purpose, Sighting, Stage, Strategy, Worth};

pub const ROUNDING: f64 = 1e-14;
pub const AGAIN: Next = Next::Begin { set_up_anew: false };

pub struct Job {
    /// A vector is named by the number of its snapshot.
    pub strategy: Strategy<u32>,
    pub snapshots: u32,
    pub rounds: u64,
    pub sweeps: f64,
}

/// Of a system with `‖b‖ = 1`, in which every norm of the residual is the same.
pub fn residual(norm: f64) -> Residual {
    let size = Size { computed: norm, rounding: ROUNDING };
    Residual {
        rows: 1000,
        norm,
        rhs_norm: 1.0,
        outer_flows: None,
        rounding_bound: ROUNDING,
        worst_row: 7,
        worst_residual: norm,
        largest_rhs: 1.0,
        largest_rounding: ROUNDING,
        scaled: size,
        equilibrated: None,
        total: size,
        imbalance: 0.0,
        least_value: 1.0,
        greatest_value: 2.0,
        failing_cells: Some(0),
        matrix_hash: Hash::default(),
        rhs_hash: Hash::default(),
        vector_hash: Hash::default(),
    }
}

/// Of an M-matrix whose rows and columns have this ratio.
pub fn dominance(ratio: f64) -> Dominance {
    Dominance { row_ratio: ratio, column_ratio: ratio, diagonal_sum: 1000.0, ..Dominance::default() }
}

impl Job {
    pub fn new(model: &str, tolerance: Tolerance) -> Self {
        Self::resumed(model, tolerance, None, Findings::default())
    }

    pub fn resumed(model: &str, tolerance: Tolerance, chosen: Option<Method>, findings: Findings<u32>) -> Self {
        let layout = model.parse::<Gallery>().unwrap().layout(&SiteShare::equal(["a"]), Some(4)).unwrap();
        let stage = Stage::solving_by(chosen.unwrap_or(Method::ladder(&layout)[0]));
        let strategy = Strategy::new(Arc::new(layout), Hash::default(), tolerance, chosen, findings, stage);
        Self { strategy, snapshots: 0, rounds: 0, sweeps: 0.0 }
    }

    pub fn method(&self) -> Method {
        self.strategy.stage().method
    }

    /// Ten rounds later, a snapshot shows this residual.
    pub fn shows(&mut self, residual: Residual, purpose: Purpose) -> Next {
        let is_of_solution = self.strategy.stage().aim.is_solution();
        let (clearance, enclosure, is_stored_anyway) = (None, None, false);
        self.sights(Sighting { is_of_solution, purpose, residual, clearance, enclosure, is_stored_anyway })
    }

    pub fn sights(&mut self, sighting: Sighting) -> Next {
        (self.rounds, self.snapshots) = (self.rounds + 10, self.snapshots + 1);
        let has_guess = self.strategy.guess().is_some();
        self.strategy.observe(Live {
            rounds: self.rounds,
            sweeps: self.sweeps,
            rhs: 1.0,
            scale: 1.0,
            has_guess,
            ..Live::default()
        });
        self.strategy.handle_call(sighting.purpose);
        let stored = (self.strategy.worth(&sighting) == Worth::Keeping).then_some(self.snapshots);
        let next = self.strategy.judge(&sighting, stored);
        if next != Next::CarryOn {
            self.rounds = 0;
        }
        next
    }

    /// Shows these norms in turn, until the strategy does something about one.
    pub fn runs(&mut self, norms: impl IntoIterator<Item = f64>) -> Next {
        let mut decisions = norms.into_iter().map(|norm| self.shows(residual(norm), Purpose::Checkpoint));
        decisions.find(|next| *next != Next::CarryOn).unwrap_or(Next::CarryOn)
    }

    /// Ends a step of Newton's with this norm.
    pub fn steps_to(&mut self, norm: f64) -> Next {
        self.shows(residual(norm), Purpose::Finish)
    }

    pub fn has_said(&mut self, words: &str) -> bool {
        self.strategy.take_news().iter().any(|news| news.contains(words))
    }
}

pub fn gives_up(next: Next, words: &str) -> bool {
    matches!(next, Next::GiveUp(why) if why.contains(words))
}
