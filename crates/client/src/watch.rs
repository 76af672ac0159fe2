//! Following a job to its end. When a worker misses its heartbeats, another is asked too, and whichever speaks is heard.

use std::{pin::pin, time::Duration};

use async_stream::{stream, try_stream};
use eventsource_stream::Eventsource;
use futures::{
    Stream, StreamExt,
    stream::{BoxStream, SelectAll},
};
use tokio::time::timeout;

use super::{
    Call, Client,
    failover::{Endpoint, MOST_ASKED},
    transport::{parse, silent},
};
use crate::{
    Error, Result,
    json::{Failure, Job, News},
};

/// Three missed heartbeats. Less than a takeover, so a job whose watcher's worker stalls is not heard of late.
const HEAD_START: Duration = Duration::from_millis(350);
const SILENCE_LIMIT: Duration = Duration::from_secs(3);

impl Client {
    /// Tells of the job's status and of each change, and returns its last. With `live`, also of estimates.
    pub async fn watch(&self, job: u64, live: bool, listen: impl FnMut(&News)) -> Result<Job> {
        self.follow(events(job, live), live, listen).await
    }

    /// `opening` is any call that is answered by a job's events.
    pub(super) async fn follow(&self, opening: Call, live: bool, mut listen: impl FnMut(&News)) -> Result<Job> {
        let mut streams = SelectAll::<BoxStream<(Endpoint, _)>>::new();
        let (mut patience, mut latest) = (self.patience(), None::<Box<Job>>);
        let (mut asked, mut informed) = (self.endpoint(), None);
        loop {
            let heard = timeout(HEAD_START, streams.next()).await;
            match heard {
                Ok(Some((endpoint, Ok(Some(News::Job(job)))))) => {
                    if latest.as_ref().is_none_or(|latest| job.version > latest.version) {
                        listen(&News::Job(job.clone()));
                        latest = Some(job.clone());
                    }
                    if job.state.has_ended() {
                        return Ok(*job);
                    }
                    informed = Some(endpoint.turn);
                    patience.renew();
                }
                Ok(Some((_, Ok(Some(estimate))))) => listen(&estimate),
                // A job may rightly be quiet for hours. But a worker that has yet to read its status proves nothing.
                Ok(Some((endpoint, Ok(None)))) if Some(endpoint.turn) == informed => patience.renew(),
                Ok(Some((_, Ok(None)))) => {}
                Ok(Some((endpoint, Err(error)))) => {
                    patience.endure(error).await?;
                    endpoint.give_up();
                    self.pass_over_absent_endpoints().await;
                }
                Err(_) if streams.len() >= MOST_ASKED.min(self.endpoints().len()) => {}
                Ok(None) | Err(_) => {
                    if heard.is_err() {
                        asked.give_up();
                    }
                    let call = latest.as_ref().map_or_else(|| opening.clone(), |job| events(job.id, live));
                    let endpoint = self.endpoint();
                    streams.push(self.news(endpoint.api, call).map(move |news| (endpoint, news)).boxed());
                    asked = endpoint;
                }
            }
        }
    }

    /// `None` is a heartbeat. The stream ends only with an error.
    fn news<'a>(&'a self, api: &'a str, call: Call) -> impl Stream<Item = Result<Option<News>>> + 'a {
        try_stream! {
            let mut body = self.stream_from(api, &call.direct()).await?.body.into_data_stream();
            let chunks = stream! {
                while let Ok(Some(Ok(chunk))) = timeout(SILENCE_LIMIT, body.next()).await {
                    yield Ok::<_, Error>(chunk);
                }
            };
            let mut events = pin!(chunks.eventsource());
            while let Some(Ok(event)) = events.next().await {
                let data = event.data.as_bytes();
                yield match event.event.as_str() {
                    "job" => Some(News::Job(parse(data)?)),
                    "estimate" => Some(News::Estimate(parse(data)?)),
                    "error" => Err(parse::<Failure>(data)?.error)?,
                    _ => None,
                };
            }
            Err(silent(api))?;
        }
    }
}

fn events(job: u64, live: bool) -> Call {
    Call::get(format!("/v1/jobs/{job}/events?live={live}"))
}
