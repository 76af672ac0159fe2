//! When stale levels are worth bringing up to date, and strays worth seeking. Each is dear, so it waits while the sweeps gain well without.

/// A sweep is *brisk* if it leaves less than this part of the residual.
const BRISK: f64 = 0.4;
/// Once the levels have been built for a water table, they also serve while so many sweeps leave less than this part, each in the mean.
const WINDOW: usize = 3;
const STEADY: f64 = 0.5;
/// A build costs several sweeps, and while a water table falls the levels are soon stale again. So they serve for so many sweeps, or for
/// so many if they have been outgrown.
const LEAST_AGES: [u32; 2] = [5, 2];
/// A body that creeps makes them stale again and again, and gains little by new ones. So each build after so many serves one sweep longer, up to so many.
const PROMPT_BUILDS: u32 = 3;
const MOST_LONGER: u32 = 10;
/// On hard ground the local solves mend what a stale ground does, so it may stay for so many brisk sweeps.
const AGE_OF_GROUND: u32 = 3;
/// They mend the strays too, if no more than this part of the columns had any when they were last sought.
const FEW_STRAYS: f64 = 3e-3;

#[derive(Default)]
pub(super) struct Upkeep {
    /// Whether the coarser levels have followed the links in any run.
    has_built: bool,
    /// In this run: sweeps since they did, and how often they have.
    age_of_links: u32,
    builds: u32,
    /// The squared residuals that the last sweeps have left, the latest last.
    left: Vec<f64>,
    is_brisk: bool,
    are_serving: bool,
    has_few_strays: bool,
}

impl Upkeep {
    /// The levels of the last run are likely to serve for this one, unless its first slopes outgrow them. Even then a time step gives
    /// them a try, since it has few sweeps to gain, and its storage keeps them from going far wrong.
    pub fn begin(&mut self, is_time_step: bool) {
        let age_of_links = match (self.has_built, is_time_step) {
            (false, _) => u32::MAX,
            (true, false) => LEAST_AGES[1],
            (true, true) => 0,
        };
        *self = Self { has_built: self.has_built, age_of_links, ..Self::default() };
    }

    /// A sweep of the opening has no residual to go by, and its links are soon others anyway.
    pub fn note_sweep(&mut self, residual_squared: Option<f64>) {
        self.age_of_links = self.age_of_links.saturating_add(1);
        let Some(now) = residual_squared else {
            (self.left, self.is_brisk, self.are_serving) = (Vec::new(), true, true);
            return;
        };
        self.is_brisk = self.left.last().is_some_and(|last| now < BRISK.powi(2) * last);
        let is_steady = match self.left.len() {
            WINDOW => now < STEADY.powi(2 * WINDOW as i32) * self.left.remove(0),
            _ => self.left.first().is_none_or(|&first| now < first),
        };
        self.are_serving = self.is_brisk || self.has_built && is_steady;
        self.left.push(now);
    }

    pub fn is_time_to_build(&self, [have_changed, are_outgrown]: [bool; 2]) -> bool {
        let longer = self.builds.saturating_sub(PROMPT_BUILDS).min(MOST_LONGER);
        let [if_changed, if_outgrown] = LEAST_AGES.map(|least| self.age_of_links >= least + longer);
        !self.are_serving && (if_changed && have_changed || if_outgrown && are_outgrown)
    }

    pub fn note_build(&mut self) {
        (self.has_built, self.age_of_links, self.builds) = (true, 0, self.builds + 1);
    }

    /// Whether a block on hard ground may keep a stale ground that is so many sweeps old.
    pub fn bears_ground(&self, age: u32) -> bool {
        self.is_brisk && age < AGE_OF_GROUND
    }

    /// Of a block that has local solves.
    pub fn seeks_strays(&self) -> bool {
        !(self.is_brisk && self.has_few_strays)
    }

    pub fn note_strays(&mut self, found: usize, columns: usize) {
        self.has_few_strays = found as f64 <= FEW_STRAYS * columns as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sweeps after which levels that are always stale are built, in a run whose sweeps leave these parts.
    fn builds(upkeep: &mut Upkeep, parts: &[f64]) -> Vec<usize> {
        upkeep.begin(false);
        let mut left = 1.0_f64;
        let is_built = |&sweep: &usize| {
            if let Some(last) = sweep.checked_sub(1) {
                left *= parts[last];
                upkeep.note_sweep(Some(left * left));
            }
            upkeep.is_time_to_build([true, false]).then(|| upkeep.note_build()).is_some()
        };
        (0..=parts.len()).filter(is_built).collect()
    }

    #[test]
    fn levels_outlast_a_poor_sweep_and_a_run_but_not_a_slow_spell() {
        let (mut upkeep, uneven) = (Upkeep::default(), [0.2, 0.2, 0.9].repeat(4));
        assert_eq!(builds(&mut upkeep, &uneven), [0]);
        assert_eq!(builds(&mut upkeep, &uneven), [0; 0]);
        assert_eq!(builds(&mut upkeep, &[0.7; 10]), [4, 9]);
    }
}
