//! Whether a lead has lost its route out of a site that still has one.
//!
//! A detour has one relay, so two such leads cannot hear each other, and each takes the other's site for dead. To tell
//! that from a site which is dead or cut off, a lead calls on a few *envoys*: other workers of the site that is silent.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::Lead;
use crate::{Registration, Time, WorkerId, post::Post, worker::Directory};

/// Each on another machine: one may be the silent lead's, and one may be down.
const ENVOYS_PER_SITE: usize = 3;
const CALL_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct WayOut {
    /// Since when some site has been silent.
    silent_since: Option<Time>,
    has_asked_for_the_roster: bool,
    envoys: BTreeMap<String, Vec<WorkerId>>,
}

impl WayOut {
    /// Once for each silence.
    pub fn wants_the_roster(&mut self) -> bool {
        self.silent_since.is_some() && !std::mem::replace(&mut self.has_asked_for_the_roster, true)
    }

    /// The workers come in the order in which they last started, and the latest are the likeliest to be there still.
    pub fn handle_roster<'a>(&mut self, workers: impl DoubleEndedIterator<Item = &'a Registration>) {
        self.envoys.clear();
        let mut machines = BTreeSet::new();
        for Registration { id, site, machine, .. } in workers.rev() {
            let envoys = self.envoys.entry(site.clone()).or_default();
            if envoys.len() < ENVOYS_PER_SITE && machines.insert((site, machine)) {
                envoys.push(*id);
            }
        }
    }
}

impl Lead {
    /// The member that should have its seat: a site is silent, and all that answers from outside does so through members.
    pub(super) fn seek_way_out(&mut self, now: Time, directory: &Directory, post: &mut Post) -> Option<WorkerId> {
        let way_out = &mut self.way_out;
        if self.silent_sites.is_empty() {
            (way_out.silent_since, way_out.has_asked_for_the_roster) = (None, false);
            return None;
        }
        let since = *way_out.silent_since.get_or_insert(now);
        let envoys = self.silent_sites.iter().filter_map(|site| way_out.envoys.get(site)).flatten().copied();
        // An address may have passed to this site since the roster was read.
        let envoys = Vec::from_iter(envoys.filter(|envoy| !self.members.known.contains(envoy)));
        envoys.iter().for_each(|&envoy| post.watch(now, envoy, true, CALL_INTERVAL));

        let outsiders = directory.leads.values().map(|lead| lead.worker).filter(|&it| it != post.me()).chain(envoys);
        let answering = outsiders.filter(|&it| post.has_answered_since(it, since) && !post.is_silent(now, it, 1));
        let relay_to = |outsider| post.relay_to(outsider).filter(|relay| self.members.alive.contains_key(relay));
        answering.map(relay_to).collect::<Option<Vec<_>>>()?.first().copied()
    }
}
