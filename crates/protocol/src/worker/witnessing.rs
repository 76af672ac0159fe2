//! Casting this worker's ballot, and as a lead answering the requests that wait for the [voters](crate::Voters).
//!
//! Every lead has every ballot, so no such request leaves its site.

use super::{
    Holder, Running,
    errands::{MOST_HELD, REPEAT},
};
use crate::{
    Reply, Request, Time,
    notice::{Notice, Roll},
    post::Errand,
};

pub(super) struct Awaiting {
    errand: Errand,
    /// That which was called when it first came, if it needs one.
    roll: Option<Roll>,
    expires: Time,
}

impl Running {
    /// Only a worker that its lead has asked casts one.
    pub(super) fn cast_ballot(&mut self, lead: Holder) {
        let Some(rolls) = self.post.heard(lead.worker).and_then(|heard| heard.rolls.as_ref()) else { return };
        (self.ballot.heard, self.ballot.synced) = (self.host.lineage().mark(), self.host.synced());
        if *rolls != self.ballot.rolls {
            (self.ballot.rolls, self.ballot.synced_at_rolls) = (rolls.clone(), self.ballot.synced);
        }
        self.post.tell(lead.worker, Notice::Ballot(self.ballot.clone()));
    }

    pub(super) fn await_voters(&mut self, now: Time, errand: Errand) {
        let Some(lead) = self.lead.as_mut().filter(|_| self.awaiting_voters.len() < MOST_HELD) else { return };
        let (key, expires) = ((errand.asker, errand.incarnation, errand.id), now + 2 * REPEAT);
        let begin = || {
            let roll = matches!(errand.request, Some(Request::Vouch)).then(|| lead.call_roll());
            Awaiting { errand, roll, expires }
        };
        self.awaiting_voters.entry(key).or_insert_with(begin).expires = expires;
    }

    pub(super) fn answer_for_voters(&mut self, now: Time) {
        self.awaiting_voters.retain(|_, awaiting| now < awaiting.expires);
        let lead = self.lead.as_ref().filter(|_| !self.awaiting_voters.is_empty());
        let Some((count, lineage)) = lead.and_then(|lead| lead.count(now, &self.directory, &self.post)) else { return };
        let (witnessed, mut answered) = (count.witnessed(), Vec::new());
        self.awaiting_voters.retain(|_, Awaiting { errand, roll, .. }| {
            let reply = match errand.request {
                Some(Request::Witness(version)) => (witnessed >= version).then_some(Reply::Done),
                _ => roll.and_then(|roll| count.vouched(roll)).map(Reply::Version),
            };
            let Some(reply) = reply else { return true };
            answered.push(Errand { lineage: Some(lineage.clone()), ..errand.clone().answered(Ok(reply)) });
            false
        });
        answered.into_iter().for_each(|errand| self.pass_on(now, errand));
    }
}
