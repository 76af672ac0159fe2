//! One set of coarse values on which every block can be frozen.
//!
//! Each site has its own top, and each block hears its parent at another moment, so no two hold quite the same `u`. The
//! iteration does not mind. But a vector joined from their values has a small step at every border, and a step has a large
//! residual. So for a snapshot the tops swap *offers* of their shares and values, and all solve the summit from just those,
//! to the same last bit. That *accord* goes down the tree beside the live values, which it leaves alone.

use freewheel_model::Slab;

use super::{UpperUnit, shares};
use crate::{Update, channels::ACCORD, tiers::circle::Contact};

#[derive(Default)]
pub(super) struct Accord {
    /// The latest that is sought, and the latest that has been handed down.
    pub sought: Option<u64>,
    pub passed_on: Option<u64>,
    /// A top's own offer, and its occasion.
    offer: Option<(u64, Vec<f64>)>,
    /// What a top last said to the others.
    pub share: Option<Slab<f64>>,
}

impl UpperUnit {
    pub(super) fn can_further_accord(&self) -> bool {
        let is_ready = self.run.has_cycled && self.circle.is_under_way();
        is_ready && (self.owes_offer() || self.due_accord().is_some())
    }

    pub(super) fn further_accord(&mut self, publish: &mut Vec<Update>) {
        if self.owes_offer() { self.make_offer(publish) } else { self.hand_down_accord(publish) }
    }

    fn owes_offer(&self) -> bool {
        let Accord { sought, offer, .. } = &self.run.accord;
        self.is_top && *sought > offer.as_ref().map(|(occasion, _)| *occasion)
    }

    fn make_offer(&mut self, publish: &mut Vec<Update>) {
        let (summit, accord) = (self.summit.as_ref().expect("a top that has cycled has one"), &mut self.run.accord);
        let (occasion, share) = accord.sought.zip(accord.share.as_ref()).expect("it has cycled, and owes an offer");
        let offer = summit.offer(share);
        publish.extend(self.circle.contacts[self.children..].iter().map(|top| letter(top, occasion, &offer)));
        accord.offer = Some((occasion, offer));
    }

    /// The occasion of one that has yet to be handed down, once all that it needs is here.
    fn due_accord(&self) -> Option<u64> {
        let (accord, others) = (&self.run.accord, &self.circle.contacts[self.children..]);
        let occasion = if self.is_top { accord.offer.as_ref()?.0 } else { accord.sought? };
        let is_here = others.iter().all(|other| self.heard_of_accord(other, occasion).is_some());
        (is_here && Some(occasion) > accord.passed_on).then_some(occasion)
    }

    /// The parent's coarse values for an occasion, or another top's offer, which has its values as well as its share.
    fn heard_of_accord<'a>(&self, other: &'a Contact, occasion: u64) -> Option<&'a [f64]> {
        let values = self.summit.as_ref().map_or(0, |summit| summit.tops.union.len_of(other.unit.index as usize));
        other.accord(occasion, values)
    }

    fn hand_down_accord(&mut self, publish: &mut Vec<Update>) {
        let occasion = self.due_accord().expect("one is due");
        let (children, others) = self.circle.contacts.split_at(self.children);
        let heard = Vec::from_iter(others.iter().filter_map(|other| self.heard_of_accord(other, occasion)));
        let at_kept = match (&mut self.summit, &self.run.accord.offer) {
            (Some(summit), Some((_, own))) => summit.settle(own, heard.into_iter()),
            _ => heard[0].to_vec(),
        };
        let solver = self.solver.as_mut().expect("the unit is set up");
        let u = solver.follow_aside(shares(children), &at_kept);
        publish.extend(
            (0..).zip(children).map(|(k, child)| letter(child, occasion, &solver.children.union.select(k, &u))),
        );
        (self.run.accord.passed_on, self.run.descent) = (Some(occasion), None);
    }
}

/// See [`Contact::accord`].
fn letter(to: &Contact, occasion: u64, values: &[f64]) -> Update {
    Update::values(to.unit, ACCORD, [&[occasion as f64], values].concat())
}
