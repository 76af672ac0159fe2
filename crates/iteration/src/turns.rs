//! Which of a worker's [fresh](crate::Readiness::Fresh) units steps next: the block with the most residual, as in
//! Southwell's relaxation (1935).
//!
//! In any large model a few places converge far more slowly than the rest, such as where a channel crosses a block's
//! border unseen by the coarse level. Taking turns, every block would make as many sweeps as the worst of them needs.

/// News may have raised a block's residual since it last looked, so its claim grows by this factor for each round that
/// it waits...
const GROWTH_A_ROUND: f64 = 4.0;
/// ...and after so many it goes whatever its residual was.
const LONGEST_WAIT_ROUNDS: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The worker's steps since the unit's last, over the number of its units.
    pub rounds_waited: f64,
    /// Known for a block whose last step was a sweep. Any other unit simply takes its turn.
    pub residual_squared: Option<f64>,
}

impl Claim {
    fn logarithm(self) -> Option<f64> {
        let residual_squared = self.residual_squared.filter(|_| self.rounds_waited < LONGEST_WAIT_ROUNDS)?;
        Some(0.5 * residual_squared.ln() + self.rounds_waited * GROWTH_A_ROUND.ln())
    }
}

pub fn next_turn<Id: Copy>(claims: &[(Id, Claim)]) -> Option<Id> {
    let longest = |a: &&(Id, Claim), b: &&(Id, Claim)| a.1.rounds_waited.total_cmp(&b.1.rounds_waited);
    let plain = claims.iter().rev().filter(|(_, claim)| claim.logarithm().is_none()).max_by(longest);
    let weighed = claims.iter().rev().filter_map(|&(id, claim)| Some((id, claim.logarithm()?)));
    match (plain, weighed.max_by(|a, b| a.1.total_cmp(&b.1))) {
        (Some((_, plain)), Some((id, _))) if plain.rounds_waited < 1.0 => Some(id),
        (Some(&(id, _)), _) | (None, Some((id, _))) => Some(id),
        (None, None) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 400 steps go to each of some units whose residuals never change.
    fn steps<const N: usize>(residuals: [Option<f64>; N]) -> [usize; N] {
        let (mut last, mut counts) = ([0; N], [0; N]);
        for step in 1..=400 {
            let claim = |i: usize| Claim {
                rounds_waited: (step - last[i]) as f64 / N as f64,
                residual_squared: residuals[i].map(|residual| residual * residual),
            };
            let unit = next_turn(&Vec::from_iter((0..N).map(|i| (i, claim(i))))).unwrap();
            (last[unit], counts[unit]) = (step, counts[unit] + 1);
        }
        counts
    }

    #[test]
    fn equal_blocks_take_turns() {
        assert_eq!(steps([Some(1.0); 4]), [100; 4]);
        assert_eq!(steps([None; 4]), [100; 4]);
    }

    #[test]
    fn the_block_with_most_residual_gets_most_steps() {
        let [hot, cold, ..] = steps([100.0, 1.0, 1.0, 1.0].map(Some));
        assert!(hot > 8 * cold);
    }

    #[test]
    fn nobody_starves() {
        let [_, solved, broken, setting_up] = steps([Some(1e100), Some(0.0), Some(f64::NAN), None]);
        assert!(solved >= 20 && broken >= 20 && setting_up >= 80, "{solved} {broken} {setting_up}");
    }
}
