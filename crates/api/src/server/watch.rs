//! A job's changes as server-sent events. Each `job` event is a committed record of a higher version than the last.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use async_stream::{stream, try_stream};
use axum::response::{
    IntoResponse, Response, Sse,
    sse::{Event, KeepAlive},
};
use freewheel_protocol::{JobId, Reply, Request};
use futures::{Stream, StreamExt, stream::select_all};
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
    let events = news(gateway, first, live).map(|news| {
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
        let first = first.await?;
        let (id, mut version, mut ended) = (first.id, first.version, first.state.has_ended());
        yield News::Job(Box::new(first));

        let mut sources = vec![changes(&gateway, id, version).boxed(), reads(&gateway, id).boxed()];
        sources.extend(live.then(|| estimates(&gateway, id).boxed()));
        let mut sources = pin!(select_all(sources));
        while !ended && let Some(news) = sources.next().await {
            match news? {
                News::Job(job) if job.version <= version => {}
                News::Job(job) => {
                    (version, ended) = (job.version, job.state.has_ended());
                    yield News::Job(job);
                }
                estimate => yield estimate,
            }
        }
    }
}

/// The coordinator tells of each change as soon as it is committed.
fn changes(gateway: &Gateway, id: u64, mut after_version: u64) -> impl Stream<Item = Result<News>> {
    stream! {
        loop {
            match ask!(gateway, Request::Watch { job: JobId(id), after_version }, Reply::Job(job) => job) {
                Ok(job) => {
                    after_version = job.version;
                    yield Ok(News::Job(Box::new(Job::from(&*job))));
                }
                // Whether the job is quiet, gone or out of reach is for the reads to say.
                Err(_) => sleep(Duration::from_millis(10)).await,
            }
        }
    }
}

/// A worker that is cut off hears of no changes. It must say so, for the client to go elsewhere.
fn reads(gateway: &Gateway, id: u64) -> impl Stream<Item = Result<News>> {
    stream! {
        loop {
            sleep(READ_INTERVAL).await;
            yield gateway.job(id).await.map(|job| News::Job(Box::new(Job::from(&*job))));
        }
    }
}

fn estimates(gateway: &Gateway, id: u64) -> impl Stream<Item = Result<News>> {
    stream! {
        loop {
            let activities = ask!(gateway, Request::Cluster, Reply::Cluster(view) => view.activities).unwrap_or_default();
            if let Some(estimate) = activities.into_iter().map(Estimate::from).find(|estimate| estimate.job == id) {
                yield Ok(News::Estimate(estimate));
            }
            sleep(ESTIMATE_INTERVAL).await;
        }
    }
}
