//! How the upper tiers follow the links of a nonlinear system.
//!
//! Set-up leaves out the ground of the rows that have terms, so that the coarse points depend on the model alone. They are
//! then kept from job to job, and are the same for a successor. The ground comes with each share, and is cheap to follow. Only
//! where the links have changed too, as they do where cells dry, does a child *revise* its part.
//!
//! Building levels again takes as long as fifty cycles, and among thousands of blocks some cell is always drying. But links that are
//! too stiff only shorten a step. So a unit keeps its levels, and only adds to them the few links that have [grown](super::growth).
//! It passes on what those add to its sketch, if that matters. It builds again only if that is quick, if its levels misfit
//! many points, if a cycle goes uphill, or if the values [creep](super::stall) where they misfit. While that goes on, one tier after another is urged to do the same.
//! All of this is kept for later runs.

use super::UpperUnit;
use crate::{Step, tiers::circle::Contact};

impl UpperUnit {
    /// Whether there is a revision to read, and the set-up that it revises is there.
    pub(super) fn can_revise(&self) -> bool {
        let (children, others) = self.circle.contacts.split_at(self.children);
        let have_news = |contacts: &[Contact]| contacts.iter().any(|contact| contact.run.revisions_in.has_unread());
        self.solver.as_ref().is_some_and(|solver| solver.children.has_new_links || have_news(children))
            || self.summit.is_some() && (self.revised_sketch.is_some() || have_news(others))
    }

    /// Also begins a cycle if it can, or a stream of revisions would leave the children with no answer.
    pub(super) fn revise(&mut self) -> Step {
        self.revise_solver();
        self.revise_summit();
        if self.can_descend() { self.cycle() } else { Step::Preparing }
    }

    fn revise_solver(&mut self) {
        let Some(solver) = &mut self.solver else { return };
        for (k, child) in self.circle.contacts[..self.children].iter_mut().enumerate() {
            child.read_revision(|links| solver.children.revise(k, links));
        }
        if let Some(revision) = solver.follow_links() {
            self.revised_sketch = self.is_top.then(|| revision.clone());
            self.circle.revise(revision);
        }
        self.run.descent = None;
    }

    fn revise_summit(&mut self) {
        let Some(summit) = &mut self.summit else { return };
        if let Some(own) = self.revised_sketch.take().and_then(|own| own.links()) {
            summit.tops.revise(summit.own, own);
        }
        for top in &mut self.circle.contacts[self.children..] {
            let place = top.unit.index as usize;
            top.read_revision(|links| summit.tops.revise(place, links));
        }
    }
}
