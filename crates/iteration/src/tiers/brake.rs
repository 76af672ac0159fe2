//! Keeps the tiers from running away, with no snapshot and no message.
//!
//! On a positive definite system every unit, taken alone, moves its values downhill. Together they can still diverge, if
//! one overshoots or several answer the same stale error. Both are cured by shorter steps: the iteration then follows the
//! slope ever more closely, and a delay matters ever less (Bertsekas and Tsitsiklis, 1989, section 7.5). So a unit whose
//! own residual keeps on doubling passes on only a part of each change in what it says. The fixed point stays the same.

use freewheel_model::Slab;

/// A start or a fault makes a residual leap, but only a runaway sets this many records, each in a round of its own...
const RECORDS: u32 = 8;
/// ...and each this many times the one before, in the squared residual.
const GROWTH: f64 = 4.0;

pub(super) struct Brake {
    /// The part of a change that is passed on.
    part: f64,
    /// The least squared residual so far, the last record since then, and how many there have been.
    least: f64,
    record: f64,
    records: u32,
}

impl Default for Brake {
    fn default() -> Self {
        Self { part: 1.0, least: f64::INFINITY, record: f64::INFINITY, records: 0 }
    }
}

impl Brake {
    /// Each unit finds a runaway out for itself, and the last may be too late. So in the next run all begin with
    /// so many `halvings`.
    pub fn new(halvings: u8) -> Self {
        Self { part: 0.5_f64.powi(halvings.into()), ..Self::default() }
    }

    /// Takes the squared residual of a sweep, once the unit has had news from all of its circle.
    pub fn note_round(&mut self, residual_squared: f64) {
        if residual_squared <= self.least {
            (self.least, self.record, self.records) = (residual_squared, residual_squared, 0);
        } else if residual_squared > GROWTH * self.record {
            (self.record, self.records) = (residual_squared, self.records + 1);
        }
        if self.records == RECORDS {
            // The runaway is known now, so less evidence will do if it goes on.
            (self.part, self.records) = (self.part / 2.0, RECORDS / 2);
        }
    }

    /// What to say in place of some `values`, after what was `said` last.
    pub fn restrain(&self, said: Option<&Slab<f64>>, values: Slab<f64>) -> Slab<f64> {
        match said.filter(|_| self.part < 1.0) {
            Some(said) => said.iter().zip(&*values).map(|(old, new)| old + self.part * (new - old)).collect(),
            None => values,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The error that is left when a unit keeps answering it with `gain` times the right correction, two rounds late.
    fn error_left(gain: f64) -> f64 {
        let (mut brake, mut errors) = (Brake::default(), vec![1.0; 3]);
        for _ in 0..1000 {
            let (stale, last) = (errors[errors.len() - 3], Slab::from(vec![errors[errors.len() - 1]]));
            brake.note_round(stale * stale);
            errors.push(brake.restrain(Some(&last), vec![(1.0 - gain) * stale].into())[0]);
        }
        errors[errors.len() - 3..].iter().map(|error| error.abs()).sum()
    }

    #[test]
    fn a_loop_that_overshoots_on_stale_values_does_not_run_away() {
        for gain in [2.5, 4.0, 30.0] {
            assert!(error_left(gain) < 1.0, "a gain of {gain} leaves {}", error_left(gain));
        }
    }

    #[test]
    fn leaps_that_die_away_are_no_runaway() {
        let mut brake = Brake::default();
        for leap in 1..20 {
            let rise = (0..4).map(|round| 1e4_f64.powi(round));
            rise.clone().chain(rise.rev()).for_each(|size| brake.note_round(size / f64::from(leap)));
        }
        assert_eq!(brake.part, 1.0);
    }
}
