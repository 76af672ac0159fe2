//! What a block is given to solve, and what its values are judged by, for each aim that a run can have.

use std::sync::Arc;

use freewheel_certificate::Equations;
use freewheel_iteration::Start;
use freewheel_model::{Patch, Remedy, Slab};

use crate::notice::Aim;

pub(super) struct Posed {
    pub patch: Arc<Patch>,
    pub start: Start,
    /// Absent if it is judged by the job's own equations.
    pub aside: Option<Equations>,
}

impl Posed {
    pub fn new(
        aim: Aim,
        equations: &Equations,
        guess: Option<Slab<f64>>,
        centre: Option<Slab<f64>>,
        late: bool,
    ) -> Result<Self, String> {
        let (patch, centre) = (equations.patch.clone(), centre.ok_or("its centre has the wrong length"));
        let (patch, rhs, guess, aside) = match aim {
            Aim::Solution => (patch, equations.rhs.clone(), guess, None),
            Aim::Witness => (patch, equations.patch.diagonals().collect(), guess, Some(equations.comparison())),
            Aim::WitnessByComparison => {
                let (comparison, remedy) = (equations.comparison(), patch.remedy.as_ref().map(Remedy::unsigned));
                (
                    Arc::new(Patch { remedy, ..Patch::clone(&comparison.patch) }),
                    comparison.rhs.clone(),
                    guess,
                    Some(comparison),
                )
            }
            Aim::TailoredWitness { unit, .. } => {
                (patch, equations.rhs.clone(), guess, Some(equations.tailored(centre?, unit)))
            }
            Aim::Fence { fence, .. } => {
                let (centre, side) = (centre?, fence.side);
                let guess = guess.map_or(centre.clone(), |guess| side.reflect(&guess, &centre));
                let shifted = equations.shifted(fence, centre);
                (patch, shifted.rhs.clone(), Some(guess), Some(shifted))
            }
        };
        Ok(Self { patch, start: Start { rhs: Some(rhs), guess, late, ..Start::default() }, aside })
    }

    /// A pinned row is drawn to 0, and its closed part with it. This draws the block's own pins to these values instead,
    /// or with none to their own levels.
    pub fn pin_at(&mut self, guess: Option<&[f64]>) {
        let (Some(remedy), Some(rhs)) = (&self.patch.remedy, &mut self.start.rhs) else { return };
        if remedy.pins.is_empty() {
            return;
        }
        let mut values = rhs.to_vec();
        for (at, row) in remedy.pins.iter().map(|&row| row as usize).enumerate() {
            let level = guess.map_or(remedy.levels.get(at), |guess| guess.get(row));
            values[row] += level.map_or(0.0, |level| self.patch.diagonal(row) * level);
        }
        *rhs = values.into();
    }
}
