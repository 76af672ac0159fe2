//! Whether a result may go in favour of newer ones: only once they would survive whatever it would.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Coordinator,
    sites::Sites,
    survival::{Certified, Reckoning, results},
};
use crate::{JobId, Survival};

/// Copies are made to outlast so many machines. An old result may have more by chance.
const MOST_MACHINES: u32 = 2;

/// How safe some results are. One whose copies are being counted neither goes nor replaces another.
pub(super) struct Standings {
    /// What each would survive now, and what it may survive for all that is known.
    counted: BTreeMap<JobId, [Survival; 2]>,
    has_one_machine: bool,
}

impl Standings {
    pub fn is_as_safe(&self, newer: JobId, older: JobId) -> bool {
        let is_as_safe = |([new, _], [_, old]): (&[Survival; 2], &[Survival; 2])| {
            let losses = |it: &Survival| [it.is_readable, it.rack, it.site, it.site_with_equations];
            new.machines >= old.machines.min(MOST_MACHINES)
                && losses(new).into_iter().zip(losses(old)).all(|(new, old)| new || !old)
        };
        self.has_one_machine || self.counted.get(&newer).zip(self.counted.get(&older)).is_some_and(is_as_safe)
    }
}

impl Coordinator {
    pub(super) fn standings(&self, sites: &Sites, jobs: &BTreeSet<JobId>) -> Standings {
        let mut reckoning = Reckoning::new(self, sites);
        let standing = |result: Certified| {
            let now = reckoning.survival(&result)?;
            let may_have_crossed = sites.0.len() > 1 && self.may_be_out_of_reach(&result, sites);
            let [site, site_with_equations] = [now.site, now.site_with_equations].map(|it| it || may_have_crossed);
            Some((result.job, [now, Survival { is_readable: true, site, site_with_equations, ..now }]))
        };
        let wanted = results(&self.ledger.agreed).rev().filter(|it| jobs.contains(&it.job)).take(jobs.len());
        Standings { counted: wanted.filter_map(standing).collect(), has_one_machine: self.copies == 1 }
    }

    /// Whether a site or a machine that does not answer may have copies of it, which are not counted. They may have crossed
    /// before the setting forbade that.
    fn may_be_out_of_reach(&self, result: &Certified, sites: &Sites) -> bool {
        sites.0.iter().any(|(name, site)| {
            let cover = |dataset| site.covers.as_ref().and_then(|covers| covers.datasets.get(dataset));
            if site.reachable {
                return cover(&result.result).into_iter().flatten().any(|(_, held)| held.may_be_more);
            }
            // What the site told an earlier coordinator is not known.
            result.result.0 < self.ledger.numbering.first
                || cover(&result.result).is_some()
                || self.ledger.agreed.layouts[&result.model].sites.contains(name)
        })
    }
}
