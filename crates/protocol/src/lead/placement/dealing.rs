//! Placing units where most hosts are [guests](crate::lead::guests).
//!
//! A few members then have all the rows. So a block cannot simply go to a worker that has them: it goes by speed, and
//! having them only decides between the hosts that have time for it.

use freewheel_iteration::UnitId;

use super::{Candidate, Placement, loads::Loads};
use crate::WorkerId;

/// A host may take this much longer than an even share would, if that saves a move or a copy.
const ALLOWANCE: f64 = 1.05;

impl Placement {
    /// Gives a home to every unit that lacks one. If hosts have `come`, the others first give up what is beyond their share.
    /// Returns whether that is an *upheaval*, in which most blocks move.
    pub fn deal(
        &mut self,
        candidates: &[Candidate],
        have_come: bool,
        holders: impl Fn(UnitId) -> Vec<WorkerId>,
    ) -> bool {
        let before = Loads::new(candidates, self.grain).bearing(self.units.iter());
        let speed = |is_idle| before.iter().filter(|it| it.units.is_empty() == is_idle).map(|it| it.speed).sum::<f64>();
        // Middle blocks follow their children once most of those move.
        let is_upheaval = have_come && speed(true) > speed(false);
        let mut homeless = Vec::new();
        for role in self.roles.iter() {
            let Some(place) = self.units.get_mut(&role.unit) else { continue };
            let is_loose = if role.unit.block().is_some() { have_come } else { is_upheaval && role.parent.is_some() };
            let former = place.home.take_if(|home| is_loose || before.find(*home).is_none());
            if role.unit.block().is_some() && place.home.is_none() {
                homeless.push((place.along, role.unit, place.weight, former));
            }
        }
        homeless.sort_by(|one, other| one.0.total_cmp(&other.0));

        let mut loads = Loads::new(candidates, self.grain).bearing(self.units.iter());
        self.house_upper_units(&mut loads);
        loads.spare_the_sluggish();
        let longest = ALLOWANCE * loads.share_out(homeless.len(), homeless.iter().map(|it| it.2).sum()).sweep;
        for stays in [true, false] {
            homeless.retain(|&(_, block, weight, former)| {
                let hosts = if stays { Vec::from_iter(former) } else { holders(block) };
                let to = hosts
                    .into_iter()
                    .filter_map(|it| loads.find(it))
                    .find(|&it| loads[it].sweep_with(weight) <= longest);
                to.inspect(|&to| self.rehouse(block, &mut loads, to)).is_none()
            });
        }
        self.house_new_blocks(&mut loads);
        is_upheaval
    }
}
