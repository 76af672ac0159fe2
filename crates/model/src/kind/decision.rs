//! A discounted Markov decision process: Bellman's equation `xᵢ = bᵢ + maxₐ (rᵢₐ + γ Σⱼ pᵢₐⱼ xⱼ)` (Bellman 1957).
//!
//! Relaxing it is value iteration, which converges under any delays (Bertsekas 1982). Linearising it is policy
//! iteration (Puterman and Brumelle 1979).
//!
//! A state's terms are its discount and then its actions. An action is its reward, its number of outcomes, and for each
//! outcome the entry of the state that it leads to and its probability.

use super::{Kind, Rounded, Row, index_below};

pub struct Decision;

/// Probabilities that were rounded to single precision may sum to this.
const MOST_PROBABILITY: f64 = 1.0 + 1e-6;

#[derive(Clone, Copy)]
struct Action<'a> {
    reward: f64,
    outcomes: &'a [[f64; 2]],
}

/// Appends an action to a state's terms, which begin with its discount. An outcome is an entry and a probability.
pub fn write_action(reward: f64, outcomes: impl ExactSizeIterator<Item = (usize, f64)>, terms: &mut Vec<f64>) {
    terms.extend([reward, outcomes.len() as f64]);
    terms.extend(outcomes.flat_map(|(entry, probability)| [entry as f64, probability]));
}

/// Ends early if the terms are malformed.
#[inline]
fn actions(row: Row<'_>) -> impl Iterator<Item = Action<'_>> {
    let mut rest = &row.terms[1..];
    std::iter::from_fn(move || {
        let (&[reward, count], after) = rest.split_first_chunk()?;
        let outcomes = after.as_chunks().0.get(..count as u32 as usize)?;
        rest = &after[2 * outcomes.len()..];
        Some(Action { reward, outcomes })
    })
}

impl Action<'_> {
    #[inline]
    fn outcomes(self) -> impl Iterator<Item = (usize, f64)> {
        self.outcomes.iter().map(|&[entry, probability]| (entry as u32 as usize, probability))
    }

    fn worth(self, discount: f64, x: &[f64]) -> Rounded {
        let expected: Rounded = self.outcomes().map(|(entry, chance)| Rounded::exact(chance) * x[entry]).sum();
        expected * discount + self.reward
    }

    fn probability(self) -> Rounded {
        self.outcomes().map(|(_, chance)| Rounded::exact(chance)).sum()
    }
}

impl Kind for Decision {
    fn name(&self) -> &'static str {
        "decision"
    }

    fn check(&self, row: Row) -> Result<(), String> {
        let (discount, mut length) = (row.terms[0], 1);
        for Action { reward, outcomes } in actions(row) {
            let total: f64 = outcomes.iter().map(|[_, chance]| chance).sum();
            if !reward.is_finite() || outcomes.iter().any(|&[entry, _]| index_below(entry, row.entries.len()).is_none())
            {
                return Err("each action needs a finite reward, and outcomes among the row's entries".into());
            } else if total > MOST_PROBABILITY || outcomes.iter().any(|&[_, chance]| chance < 0.0) {
                return Err(format!(
                    "an action's probabilities sum to {total}; none may be negative, nor the sum over 1"
                ));
            }
            length += 2 + 2 * outcomes.len();
        }
        if length == 1 || length != row.terms.len() {
            Err("a state needs a discount and at least one whole action".into())
        } else if !((0.0..1.0).contains(&discount) && self.margin(row) > 0.0) {
            Err(format!("the discount is {discount}, but must be at least 0 and clearly less than 1"))
        } else {
            Ok(())
        }
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        let best = actions(row).map(|action| action.worth(row.terms[0], x)).reduce(Rounded::max);
        Rounded::exact(x[row.own]) - best.expect("a state has an action")
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        let discount = row.terms[0];
        let worths = actions(row).map(|action| (action.worth(discount, x).value(), action));
        let (_, best) = worths.max_by(|a, b| a.0.total_cmp(&b.0)).expect("a state has an action");
        slopes[row.own] = 1.0;
        best.outcomes().for_each(|(entry, chance)| slopes[entry] -= discount * chance);
    }

    fn margin(&self, row: Row) -> f64 {
        let most = actions(row).map(Action::probability).reduce(Rounded::max).expect("a state has an action");
        (Rounded::exact(1.0) - most * row.terms[0]).least()
    }

    /// Solves the state's own equation exactly. A Newton step would do that too, but for the best action alone, and
    /// would not be a contraction.
    fn relax(&self, row: Row, rhs: f64, x: &[f64], _: &mut [f64]) -> (f64, f64) {
        let (discount, now) = (row.terms[0], x[row.own]);
        let (mut change, mut residual) = (f64::NEG_INFINITY, f64::NEG_INFINITY);
        for action in actions(row) {
            let (mut expected, mut stays) = (0.0, 0.0);
            for (entry, chance) in action.outcomes() {
                expected += chance * x[entry];
                stays += if entry == row.own { chance } else { 0.0 };
            }
            let gain = rhs + action.reward + discount * expected - now;
            residual = residual.max(gain);
            change = change.max(if stays == 0.0 { gain } else { gain / (1.0 - discount * stays) });
        }
        (now + change, residual)
    }
}
