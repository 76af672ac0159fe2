//! The members of a large site that pass on what all must be told: layouts and routes.
//!
//! Those grow with the fleet, so a lead that told every member itself would send the square of it. It tells its
//! *deputies*, and every other member hears from two of them, so that one which stalls holds up nobody. Both choices go by
//! rendezvous hashing (Thaler and Ravishankar, 1998), and so barely change when members come and go, or the lead does.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use super::members::Members;
use crate::WorkerId;

const DEPUTIES: usize = 24;
const FOR_EACH_MEMBER: usize = 2;

/// Each with its lot. A small site has none.
#[derive(Default)]
pub(super) struct Deputies(BTreeMap<WorkerId, u64>);

impl Deputies {
    pub fn among(members: &Members, lead: WorkerId) -> Self {
        Self::choose(members.fit().map(|(id, _)| id).filter(|&id| id != lead).collect())
    }

    fn choose(mut fit: Vec<WorkerId>) -> Self {
        if fit.len() <= 2 * DEPUTIES {
            return Self::default();
        }
        fit.sort_by_cached_key(lot);
        Self(fit.into_iter().take(DEPUTIES).map(|deputy| (deputy, lot(&(deputy, 1)))).collect())
    }

    pub fn include(&self, member: WorkerId) -> bool {
        self.0.contains_key(&member)
    }

    /// Whether the lead must tell this member everything itself.
    pub fn leave_out(&self, member: WorkerId) -> bool {
        self.0.is_empty() || self.include(member)
    }

    /// Those who tell this member.
    pub fn of(&self, member: WorkerId) -> impl Iterator<Item = WorkerId> + use<> {
        let own = lot(&member) | 1;
        let mut deputies = Vec::from_iter(self.0.iter().map(|(&deputy, lot)| (lot.wrapping_mul(own), deputy)));
        deputies.sort_unstable_by_key(|&(lot, _)| lot);
        deputies.into_iter().take(if self.leave_out(member) { 0 } else { FOR_EACH_MEMBER }).map(|(_, deputy)| deputy)
    }
}

fn lot(of: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    of.hash(&mut hasher);
    hasher.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn site(members: u16) -> Vec<WorkerId> {
        (0..members).map(|port| WorkerId::at(([10, 0, 0, 1], port).into())).collect()
    }

    #[test]
    fn every_member_hears_from_the_lead_or_from_two_deputies_who_share_that_evenly() {
        assert!(site(48).into_iter().all(|member| Deputies::choose(site(48)).leave_out(member)));
        let (deputies, mut hearers) = (Deputies::choose(site(1000)), BTreeMap::<_, usize>::new());
        for member in site(1000) {
            assert_eq!(deputies.of(member).count(), if deputies.leave_out(member) { 0 } else { 2 });
            deputies.of(member).for_each(|deputy| *hearers.entry(deputy).or_default() += 1);
        }
        assert!(hearers.len() == DEPUTIES && hearers.values().all(|&count| count < 125), "{hearers:?}");
    }

    #[test]
    fn when_a_deputy_is_lost_every_member_keeps_one_of_its_two() {
        let before = Deputies::choose(site(1000));
        let rest = Vec::from_iter(site(1000).into_iter().filter(|member| Some(member) != before.0.keys().next()));
        let after = Deputies::choose(rest.clone());
        for member in rest.into_iter().filter(|&member| !after.leave_out(member)) {
            assert!(after.of(member).any(|deputy| before.of(member).any(|former| former == deputy)));
        }
    }
}
