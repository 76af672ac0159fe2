//! How the upper tiers follow the links of a nonlinear system.
//!
//! Set-up leaves out the ground of the rows that have terms, so that the coarse points depend on the model alone. They are
//! then kept from job to job, and are the same for a successor. The ground comes with each share, and is cheap to follow. Only
//! where the links have changed too, as they do where cells dry, does a child *revise* its part. A unit then makes its weights and
//! its Galerkin products again, and passes its revised sketch on. It keeps them for later runs.
//!
//! It does so whenever a revision has come, since the child's newer shares are of no use until then. Those that come meanwhile
//! are taken together, so a busy unit makes fewer revisions and never falls behind.

use super::UpperUnit;
use crate::{
    Step,
    tiers::{circle::Contact, revision::Revision},
};

impl UpperUnit {
    /// Whether there is a revision to read, and the set-up that it revises is there.
    pub(super) fn can_revise(&self) -> bool {
        let (children, others) = self.circle.contacts.split_at(self.children);
        let have_news = |contacts: &[Contact]| contacts.iter().any(|contact| contact.run.revisions_in.has_unread());
        self.solver.is_some() && have_news(children)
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
            child.read_revision(|entries| solver.children.revise(k, entries));
        }
        if let Some(sketch) = solver.follow_links() {
            self.circle.revise(Revision::new(&sketch));
            self.revised_sketch = self.is_top.then(|| sketch.entries());
        }
        self.run.descent = None;
    }

    fn revise_summit(&mut self) {
        let Some(summit) = &mut self.summit else { return };
        if let Some(own) = self.revised_sketch.take() {
            summit.tops.revise(summit.own, Some(own));
        }
        for top in &mut self.circle.contacts[self.children..] {
            let place = top.unit.index as usize;
            top.read_revision(|entries| summit.tops.revise(place, entries));
        }
    }
}
