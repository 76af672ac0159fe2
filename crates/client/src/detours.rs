//! Reaching a worker through another, a *relay*, when the direct path is cut, as the workers' own letters do.
//!
//! When a call is late or fails, the client *knocks*: directly, and if that is not answered, through a few workers of each
//! site. Calls then take the way that answered, and the direct path is tried again for as long as they do. A relay is a
//! client too, so it may go round a cut of its own.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, RandomState},
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{
    FutureExt, TryFutureExt,
    future::{Either, select, select_ok},
};
use tokio::{
    sync::{Mutex as AsyncMutex, watch},
    time::{Instant, sleep, timeout},
};

use super::{Client, drain::roster_call};
use crate::{Error, Result, hedge, json::Enrolled};

/// Two are needed between workers that have each lost the route out of their sites.
pub(super) const MOST_RELAYS: u8 = 2;

const LATE: Duration = Duration::from_millis(300);
const SEARCH_GAP: Duration = Duration::from_secs(1);
/// Time for a relay to make a search of its own.
const KNOCK_LIMIT: Duration = Duration::from_secs(5);
/// What the direct path gets once a relay has answered, beyond twice the time that that took. A worker that was only busy
/// or starting answers both.
const GRACE: Duration = Duration::from_millis(200);
const LONGEST_GRACE: Duration = Duration::from_secs(1);
const RELAYS_PER_SITE: usize = 2;
const ROSTER_LIFETIME: Duration = Duration::from_secs(10);

/// How a call travels to the worker with this API.
#[derive(Clone)]
pub(super) struct Way {
    pub api: String,
    /// The first relay. `None` is the direct path.
    pub via: Option<String>,
    /// How many it may pass in all.
    pub most_relays: u8,
}

#[derive(Default)]
pub(super) struct Detours {
    /// By the API, and by how many relays are allowed.
    routes: Mutex<BTreeMap<(String, u8), Arc<Route>>>,
    roster: AsyncMutex<Option<(Instant, Vec<Enrolled>)>>,
}

#[derive(Default)]
struct Route {
    via: watch::Sender<Option<String>>,
    /// Held during a search, and for the gap after it.
    searching: Arc<AsyncMutex<()>>,
}

impl Way {
    pub fn direct(api: &str) -> Self {
        Self { api: api.into(), via: None, most_relays: MOST_RELAYS }
    }

    fn through(&self, via: Option<String>) -> Self {
        Self { via, ..self.clone() }
    }
}

impl Client {
    /// The way that last answered.
    pub(super) fn way_to(&self, api: &str, most_relays: u8) -> Way {
        let way = Way { most_relays, ..Way::direct(api) };
        way.through(self.route(&way).and_then(|route| route.via.borrow().clone()))
    }

    /// Waits for an attempt that has gone this way. If another way is found meanwhile, `again` may make one by that.
    pub(super) async fn or_by_detour<T, F: Future<Output = Result<T>>>(
        &self,
        way: &Way,
        attempt: impl Future<Output = Result<T>>,
        again: impl FnOnce(Way) -> Option<F>,
    ) -> Result<T> {
        let Some(route) = self.route(way) else { return attempt.await };
        let attempt = pin!(attempt.inspect_err(|error| {
            if error.is_passing() {
                self.search_soon(way, &route);
            }
        }));
        let (other, attempt) = match select(attempt, pin!(self.another_way(way, &route))).await {
            Either::Left((outcome, _)) => return outcome,
            Either::Right(found) => found,
        };
        let Some(second) = again(other) else { return attempt.await };
        // The first goes on, since its way may only be slow.
        match select(attempt, pin!(second)).await {
            Either::Left((Err(error), second)) if error.is_passing() => second.await,
            Either::Right((Err(error), first)) if error.is_passing() => first.await,
            Either::Left((outcome, _)) | Either::Right((outcome, _)) => outcome,
        }
    }

    async fn another_way(&self, way: &Way, route: &Arc<Route>) -> Way {
        let mut changes = route.via.subscribe();
        loop {
            let via = changes.borrow_and_update().clone();
            if via.is_some() {
                self.search_soon(way, route);
            }
            if via != way.via {
                return way.through(via);
            }
            if timeout(LATE, changes.changed()).await.is_err() {
                self.search_soon(way, route);
            }
        }
    }

    fn route(&self, way: &Way) -> Option<Arc<Route>> {
        let routes = || self.shared.detours.routes.lock().expect("no holder of the lock panics");
        let may_go_round = way.most_relays > 0 && !self.is_embedded();
        may_go_round.then(|| routes().entry((way.api.clone(), way.most_relays)).or_default().clone())
    }

    /// In a task of its own, since the call that wants it may be given up, and the next should gain by it.
    fn search_soon(&self, way: &Way, route: &Arc<Route>) {
        let Ok(turn) = route.searching.clone().try_lock_owned() else { return };
        let (client, route, present) = (self.clone(), route.clone(), way.through(route.via.borrow().clone()));
        tokio::spawn(async move {
            let via = client.search(&present).await;
            if via != present.via {
                tracing::info!(
                    "calls to {} now go {}",
                    present.api,
                    via.as_ref().map_or("directly".into(), |it| format!("through {it}"))
                );
                route.via.send_replace(via);
            }
            sleep(SEARCH_GAP).await;
            drop(turn);
        });
    }

    /// The relay to use, if the direct path is silent and some other way is not.
    async fn search(&self, present: &Way) -> Option<String> {
        let knock = |via: Option<String>| async move {
            let began = Instant::now();
            self.probe(&present.through(via.clone()), KNOCK_LIMIT).await?;
            if via.is_none() {
                return Ok(None);
            }
            let grace = LONGEST_GRACE.min(GRACE + 2 * began.elapsed());
            let is_cut = self.probe(&present.through(None), grace).await.is_err();
            Ok::<_, Error>(via.filter(|_| is_cut))
        };
        let through_others = async {
            let knocks =
                Vec::from_iter(self.relays_to(&present.api).await.into_iter().map(|it| knock(Some(it)).boxed()));
            if knocks.is_empty() {
                Err(Error::unavailable("there is no relay"))
            } else {
                Ok(select_ok(knocks).await?.0)
            }
        };
        let mut knocks = vec![knock(None).boxed()];
        knocks.extend(present.via.iter().map(|via| knock(Some(via.clone())).boxed()));
        knocks.push(through_others.boxed());
        hedge::first_success(knocks).await.ok()?
    }

    /// A few machines of each site, and others the next time. Either end may have lost its way out, or a whole site.
    async fn relays_to(&self, api: &str) -> Vec<String> {
        let (mut workers, shuffle) = (self.recent_roster().await, RandomState::new());
        let place = |worker: &Enrolled| (worker.site.clone(), worker.machine.clone());
        let far_end = workers.iter().find(|worker| worker.api == api).map(place);
        workers.retain(|worker| Some(place(worker)) != far_end);
        workers.sort_by_cached_key(|it| (it.site.clone(), shuffle.hash_one(&it.machine), shuffle.hash_one(&it.api)));
        workers.dedup_by_key(|worker| place(worker));
        let sites = workers.chunk_by(|one, other| one.site == other.site);
        sites.flat_map(|site| site.iter().take(RELAYS_PER_SITE)).map(|worker| worker.api.clone()).collect()
    }

    /// One that is old will do if no other can be had.
    async fn recent_roster(&self) -> Vec<Enrolled> {
        let mut known = self.shared.detours.roster.lock().await;
        if known.as_ref().is_none_or(|(read_at, _)| read_at.elapsed() > ROSTER_LIFETIME) {
            match (self.ask_once(&roster_call()).await, &mut *known) {
                (Ok(roster), known) => *known = Some((Instant::now(), roster)),
                (Err(_), Some((read_at, _))) => *read_at = Instant::now(),
                (Err(_), None) => {}
            }
        }
        known.as_ref().map(|(_, roster)| roster.clone()).unwrap_or_default()
    }
}
