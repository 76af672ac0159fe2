//! A trial that every method of the tiers must pass.

use freewheel_iteration::{Method, UnitId};
use freewheel_model::Parts;

use super::{Fleet, Rehearsal};

/// Each trial loses another set of units, later than the one before. Every fourth loses them all.
pub fn survives_any_losses(parts: &Parts, method: Method, fleet: Fleet, trials: u32, tolerance: f64) {
    let all: Vec<UnitId> = method.roles(&parts.layout).iter().map(|role| role.unit).collect();
    for trial in 0..trials {
        let chosen = if trial % 4 == 0 { u32::MAX } else { trial.wrapping_mul(0x9E37_79B9) >> 16 };
        let lost: Vec<UnitId> = (0..).zip(&all).filter(|(i, _)| chosen >> i & 1 == 1).map(|(_, &id)| id).collect();
        let mut rehearsal = Rehearsal::new(parts, method, fleet);
        rehearsal.run_for(0.03 * f64::from(trial));
        rehearsal.lose(&lost, 0.1);
        let outcome = rehearsal.solve(tolerance, 8.0);
        assert!(outcome.residual <= tolerance, "{method}, trial {trial}, losing {lost:?}: {outcome:?}");
    }
}
