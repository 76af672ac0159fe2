//! Calling the steps of a march, which each lead does for its own site.
//!
//! A site that is ready may yet be disturbed by what is crossing towards it, and what it last sent may disturb the others.
//! So a step is called once the site has stayed ready for as long as a crossing takes, and every other has said that it is
//! ready too. Sites need not agree: any choice of values is a vector, and the tally says whether it was good enough.

use std::{collections::BTreeSet, sync::Arc};

use super::{Lead, cast::Cast};
use crate::{
    RunId, Time, WorkerId,
    notice::{MarchOrder, Notice, RunsByTrack},
    post::Post,
    worker::Directory,
};

/// How far a cast has come in its time steps.
#[derive(Default)]
pub(super) struct Calling {
    /// These three are as of the latest plan.
    pub march: Option<Arc<MarchOrder>>,
    hosts: BTreeSet<WorkerId>,
    other_sites: Vec<String>,
    /// The run of the latest step that has been called.
    pub called: RunId,
    /// The run in which the site is ready, and when a crossing will have passed since it became so.
    ready: Option<(RunId, Time)>,
}

impl Cast {
    pub(super) fn plan_calls(&mut self, march: Option<Arc<MarchOrder>>, site: &str) {
        let calling = &mut self.calling;
        (calling.march, calling.hosts) = (march, BTreeSet::new());
        if self.work.running && self.work.run.is_of_a_time_step() {
            calling.hosts.extend(self.parts.values().filter_map(|part| part.host));
            let others = self.layout.distinct_sites().into_iter().filter(|other| *other != site);
            calling.other_sites = others.map(String::from).collect();
        }
    }

    /// Returns the latest run in which the site is ready, or has been called.
    fn call(&mut self, now: Time, directory: &Directory, post: &Post) -> RunId {
        let (track, calling) = (self.work.run.track, &mut self.calling);
        let run = match &calling.march {
            Some(march) => march.after(calling.called).map(|step| step.run),
            None => Some(self.work.run.run),
        };
        let has_come_to = |runs: Option<&RunsByTrack>| runs.and_then(|it| it.get(&track).copied()) >= run;
        let is_ready = |&host: &WorkerId| has_come_to(post.heard(host).and_then(|it| it.ready.as_ref()));
        let Some(run) = run.filter(|_| calling.hosts.iter().all(is_ready)) else {
            calling.ready = None;
            return calling.called;
        };
        let mut leads = calling.other_sites.iter().map(|site| directory.lead(site).map(|lead| lead.worker));
        let crossing = leads.clone().flatten().map(|lead| post.round_trip(lead) / 2).max().unwrap_or_default();
        calling.ready.take_if(|(ready, _)| *ready != run);
        let (_, settled_at) = *calling.ready.get_or_insert((run, now + crossing));
        let have_all_come = leads.all(|lead| has_come_to(lead.and_then(|it| post.heard(it)?.site_ready.as_ref())));
        if calling.march.is_some() && now >= settled_at && have_all_come {
            tracing::debug!(target: "timeline", "called step {run} for Finish");
            (calling.called, calling.ready) = (run, None);
        }
        run
    }
}

impl Lead {
    /// Returns whether the site has just become ready in some time step, or stopped being so.
    pub(super) fn call_steps(&mut self, now: Time, directory: &Directory, post: &mut Post) -> bool {
        let stepping = self.casts.iter_mut().filter(|(_, cast)| !cast.calling.hosts.is_empty());
        let ready = RunsByTrack::from_iter(stepping.map(|(&track, cast)| (track, cast.call(now, directory, post))));
        let marching = self.casts.iter().filter(|(_, cast)| cast.calling.march.is_some());
        let calls = RunsByTrack::from_iter(marching.clone().map(|(&track, cast)| (track, cast.calling.called)));
        for &host in marching.clone().flat_map(|(_, cast)| &cast.calling.hosts) {
            post.tell(host, Notice::Called(calls.clone()));
        }
        let waits = marching.filter_map(|(_, cast)| cast.calling.ready).map(|(_, settled_at)| settled_at);
        self.next_call = waits.filter(|&at| at > now).min();
        if !ready.is_empty() {
            let others = directory.leads.iter().filter(|(site, _)| **site != self.site);
            others.for_each(|(_, lead)| post.tell(lead.worker, Notice::SiteReady(ready.clone())));
        }
        std::mem::replace(&mut self.ready, ready) != self.ready
    }
}
