//! A job's changes as server-sent events. Each `job` event is a committed record of a higher version than the last.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_stream::{stream, try_stream};
use axum::response::{
    IntoResponse, Response, Sse,
    sse::{Event, KeepAlive},
};
use freewheel_protocol::{JobId, JobRecord, Refusal, Reply, Request, keys};
use futures::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, Shared, WeakShared},
};
use tokio::time::sleep;

use super::{Gateway, gateway::ask};
use crate::{
    Result,
    json::{Estimate, Failure, Job, News},
};

/// Lets a client tell a quiet job from a paused worker.
const HEARTBEAT: Duration = Duration::from_millis(100);
const ESTIMATE_INTERVAL: Duration = Duration::from_millis(150);
const READ_INTERVAL: Duration = Duration::from_secs(2);

/// Begins with `first`, and ends with the job or with an error.
pub(super) fn events(
    gateway: Arc<Gateway>,
    first: impl Future<Output = Result<Job>> + Send + 'static,
    live: bool,
) -> Response {
    // A submission is a large future, and each wrapper of the stream would copy it on the stack.
    let events = news(gateway, first.boxed(), live).map(|news| {
        let event = match news {
            Ok(News::Job(job)) => Event::default().event("job").json_data(job),
            Ok(News::Estimate(estimate)) => Event::default().event("estimate").json_data(estimate),
            Err(error) => Event::default().event("error").json_data(Failure { error }),
        };
        Ok::<_, Infallible>(event.expect("news has a JSON form"))
    });
    let heartbeat = Event::default().event("heartbeat").data("{}");
    Sse::new(events).keep_alive(KeepAlive::new().interval(HEARTBEAT).event(heartbeat)).into_response()
}

fn news(
    gateway: Arc<Gateway>,
    first: impl Future<Output = Result<Job>>,
    live: bool,
) -> impl Stream<Item = Result<News>> {
    try_stream! {
        let mut job = first.await?;
        let mut estimates = pin!(estimates(&gateway, job.id));
        loop {
            let (id, version, has_ended) = (job.id, job.version, job.state.has_ended());
            yield News::Job(Box::new(job));
            if has_ended {
                break;
            }
            let mut change = gateway.watches.changes.join((id, version), || next_change(gateway.clone(), id, version));
            job = loop {
                let estimate = tokio::select! {
                    biased;
                    job = &mut change => break job,
                    Some(estimate) = estimates.next(), if live => estimate,
                };
                yield News::Estimate(estimate);
            }?;
        }
    }
}

/// What this worker's watchers wait for. However many follow a job, the coordinator and etcd are asked once.
#[derive(Default)]
pub(super) struct Watches {
    /// By the job, and the version that is known.
    changes: Awaited<(u64, u64), Result<Job>>,
    estimates: Awaited<(), Arc<[Estimate]>>,
}

/// Futures that are shared by all who want their outcome, and dropped with the last of them.
struct Awaited<K, T>(Mutex<BTreeMap<K, WeakShared<BoxFuture<'static, T>>>>);

impl<K, T> Default for Awaited<K, T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord, T: Clone> Awaited<K, T> {
    fn join<F: Future<Output = T> + Send + 'static>(
        &self,
        key: K,
        start: impl FnOnce() -> F,
    ) -> Shared<BoxFuture<'static, T>> {
        let mut awaited = self.0.lock().expect("no holder of the lock panics");
        let under_way = |weak: &WeakShared<_>| weak.upgrade().filter(|future| future.peek().is_none());
        awaited.get(&key).and_then(under_way).unwrap_or_else(|| {
            let future = start().boxed().shared();
            awaited.retain(|_, weak| under_way(weak).is_some());
            awaited.extend(future.downgrade().map(|weak| (key, weak)));
            future
        })
    }
}

/// Where disks take longer than a read may, each try waits for a newer version than the last, and none need succeed.
pub(super) async fn read_job(gateway: &Gateway, id: u64) -> Result<Arc<JobRecord>> {
    match gateway.job(id).await {
        Err(error) if error == Refusal::Unwitnessed.into() => {
            let nearby = gateway.read_nearby(vec![keys::job(JobId(id))]).await;
            Err(match nearby.as_ref().and_then(|catalog| catalog.jobs.get(&JobId(id))) {
                Some(job) => error.with_unconfirmed_version(job.version),
                None => error,
            })
        }
        outcome => outcome,
    }
}

async fn next_change(gateway: Arc<Gateway>, id: u64, after_version: u64) -> Result<Job> {
    // Before asking again, or a crowd of watchers would keep a new coordinator from its work.
    const FIRST_PAUSE: Duration = Duration::from_millis(10);
    const LONGEST_PAUSE: Duration = Duration::from_millis(160);
    // The coordinator tells of each change as soon as it is committed.
    let told = async {
        let mut pause = FIRST_PAUSE;
        loop {
            match ask!(gateway, Request::Watch { job: JobId(id), after_version }, Reply::Job(job) => job) {
                Ok(job) if job.version > after_version => return job,
                // Whether the job is quiet, gone or out of reach is for the reads to say.
                _ => sleep(pause).await,
            }
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    };
    // A worker that is cut off hears of no changes. It must say so, for the client to go elsewhere.
    let read = async {
        loop {
            sleep(READ_INTERVAL).await;
            match read_job(&gateway, id).await {
                Ok(job) if job.version <= after_version => {}
                outcome => return outcome,
            }
        }
    };
    tokio::select! {
        job = told => Ok(Job::from(&*job)),
        job = read => Ok(Job::from(&*job?)),
    }
}

fn estimates(gateway: &Arc<Gateway>, id: u64) -> impl Stream<Item = Estimate> {
    let ask_after = |gateway: Arc<Gateway>, pause| async move {
        sleep(pause).await;
        let activities = ask!(gateway, Request::Cluster, Reply::Cluster(view) => view.activities).unwrap_or_default();
        Arc::from_iter(activities.into_iter().map(Estimate::from))
    };
    stream! {
        let mut pause = Duration::ZERO;
        loop {
            let all = gateway.watches.estimates.join((), || ask_after(gateway.clone(), pause)).await;
            pause = ESTIMATE_INTERVAL;
            if let Some(estimate) = all.iter().find(|estimate| estimate.job == id) {
                yield *estimate;
            }
        }
    }
}
