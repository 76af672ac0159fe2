//! Carrying a client's request to the lead or coordinator who can answer it, and the reply back.
//!
//! Errands cross sites through the leads, whose connections are already open. The asker repeats a request until it is
//! answered, so nobody on the way has to remember it.

use std::time::Duration;

use super::Running;
use crate::{
    Output, Refusal, Reply, Request, Time, WorkerId,
    post::{Errand, Message},
};

pub(super) const REPEAT: Duration = Duration::from_secs(1);
const MOST_HOPS: u8 = 4;
pub(super) const MOST_HELD: usize = 1000;

pub(super) struct Asked {
    request: Request,
    deadline: Time,
    pub next_try: Time,
}

impl Asked {
    pub fn new(now: Time, request: Request, patience: Duration) -> Self {
        Self { request, deadline: now.saturating_add(patience), next_try: now }
    }
}

impl Running {
    pub(super) fn run_errands(&mut self, now: Time) {
        for (id, _) in self.asked.extract_if(.., |_, asked| now >= asked.deadline) {
            self.out.push(Output::Reply(id, Err(Refusal::Unavailable)));
        }
        let mut due = Vec::new();
        for (&id, asked) in self.asked.iter_mut().filter(|(_, asked)| now >= asked.next_try) {
            asked.next_try = now + REPEAT;
            due.push((id, Some(asked.request.clone())));
        }
        for (id, request) in due {
            let (asker, site, incarnation) = (self.config.id, self.config.site.clone(), self.incarnation);
            self.pass_on(now, Errand { asker, site, incarnation, id, hops: 0, request, reply: None, lineage: None });
        }
    }

    pub(super) fn pass_on(&mut self, now: Time, errand: Errand) {
        match self.next_stop(&errand) {
            Some(stop) if stop == self.config.id => self.deal_with(now, errand),
            Some(stop) if errand.hops < MOST_HOPS => {
                self.post.send(stop, Message::Errand(Box::new(Errand { hops: errand.hops + 1, ..errand })));
            }
            Some(_) => {}
            None => self.hold(now, errand),
        }
    }

    /// Word of who leads, or the orders that it asks about, may be right behind it.
    fn hold(&mut self, now: Time, errand: Errand) {
        if self.unanswered.len() < MOST_HELD {
            self.unanswered.push((now + REPEAT, errand));
        }
    }

    fn next_stop(&self, errand: &Errand) -> Option<WorkerId> {
        let lead_of = |site: &str| self.directory.lead(site).map(|lead| lead.worker);
        match &errand.request {
            None if errand.site == self.config.site => Some(errand.asker),
            None => lead_of(&errand.site),
            Some(_) if self.lead.is_none() => lead_of(&self.config.site),
            Some(Request::Witness(_) | Request::Vouch) => Some(self.config.id),
            Some(
                Request::Workers { site }
                | Request::Guests { site }
                | Request::Locate { site, .. }
                | Request::Copies { site, .. },
            ) => lead_of(site),
            Some(_) => self.directory.coordinator.map(|coordinator| coordinator.worker),
        }
    }

    fn deal_with(&mut self, now: Time, errand: Errand) {
        let reply = match (&errand.request, &mut self.lead, &mut self.coordinator) {
            (None, ..) => return self.deliver(errand),
            (Some(Request::Witness(_) | Request::Vouch), ..) => return self.await_voters(now, errand),
            // That site's seat still names an earlier worker at this address.
            (
                Some(
                    Request::Workers { site }
                    | Request::Guests { site }
                    | Request::Locate { site, .. }
                    | Request::Copies { site, .. },
                ),
                ..,
            ) if *site != self.config.site => None,
            (Some(Request::Guests { .. }), Some(lead), _) => {
                Some(Reply::Workers(lead.guests(now, &self.post), Vec::new()))
            }
            (Some(Request::Workers { .. }), Some(lead), _) => {
                Some(Reply::Workers(lead.workers(now, &self.post), lead.links(now, &self.directory, &self.post)))
            }
            (Some(Request::Locate { dataset, .. } | Request::Copies { dataset, .. }), Some(lead), _)
                if lead.knows_as_deleted(*dataset) =>
            {
                return self.pass_on(now, errand.answered(Err(Refusal::Deleted)));
            }
            (Some(Request::Locate { dataset, blocks, .. }), Some(lead), _) => {
                lead.locate(now, *dataset, blocks.as_ref(), &self.post).map(Reply::Locations)
            }
            (Some(Request::Copies { dataset, blocks, .. }), Some(lead), _) => {
                lead.copies_of(now, *dataset, blocks.as_ref(), &self.post).map(Reply::Locations)
            }
            (Some(_), Some(lead), Some(coordinator)) => return coordinator.receive(now, errand, || lead.call_roll()),
            _ => None,
        };
        match reply {
            Some(reply) => self.pass_on(now, errand.answered(Ok(reply))),
            None => self.hold(now, errand),
        }
    }

    pub(super) fn retry_unanswered(&mut self, now: Time) {
        for (expires, errand) in std::mem::take(&mut self.unanswered).into_iter().filter(|(expires, _)| now < *expires)
        {
            let kept = self.unanswered.len();
            self.pass_on(now, errand);
            self.unanswered[kept..].iter_mut().for_each(|again| again.0 = expires);
        }
    }

    fn deliver(&mut self, errand: Errand) {
        if let Some(reply) = errand.reply.filter(|_| errand.incarnation == self.incarnation)
            && let Some(asked) = self.asked.remove(&errand.id)
        {
            if let Some(lineage) = errand.lineage {
                // The voters also answer for a backup on which no coordinator has yet written.
                if asked.request.is_of_the_catalog() {
                    self.host.note_reply(&lineage);
                }
                self.out.push(Output::Remember(lineage));
            }
            self.out.push(Output::Reply(errand.id, reply));
        }
    }
}

impl Errand {
    pub fn answered(self, reply: Result<Reply, Refusal>) -> Self {
        Self { hops: 0, request: None, reply: Some(reply), ..self }
    }
}
