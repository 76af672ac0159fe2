//! Following a job to its end, from one worker after another if need be.

use std::{pin::pin, time::Duration};

use eventsource_stream::Eventsource;
use futures::StreamExt;
use tokio::time::timeout;

use super::{
    Call, Client, Patience,
    transport::{parse, silent},
};
use crate::{
    Error, Result,
    json::{Failure, Job, News},
};

/// Several of the server's heartbeats.
const SILENCE_LIMIT: Duration = Duration::from_millis(1500);

impl Client {
    /// Tells of the job's status and of each change, and returns its last. With `live`, also of estimates.
    pub async fn watch(&self, job: u64, live: bool, listen: impl FnMut(&News)) -> Result<Job> {
        self.follow(events(job, live), live, listen).await
    }

    /// `opening` is any call that is answered by a job's events.
    pub(super) async fn follow(&self, opening: Call, live: bool, listen: impl FnMut(&News)) -> Result<Job> {
        let mut watcher = Watcher { heard: None, patience: self.patience(), listen };
        loop {
            let call = watcher.heard.map_or_else(|| opening.clone(), |(job, _)| events(job, live));
            let endpoint = self.endpoint();
            match watcher.follow(self, endpoint.api, &call).await {
                Ok(job) => return Ok(job),
                Err(error) => {
                    endpoint.blame(&error);
                    watcher.patience.endure(error).await?;
                }
            }
        }
    }
}

fn events(job: u64, live: bool) -> Call {
    Call::get(format!("/v1/jobs/{job}/events?live={live}"))
}

struct Watcher<L> {
    /// The job, and the latest version passed on.
    heard: Option<(u64, u64)>,
    patience: Patience,
    listen: L,
}

impl<L: FnMut(&News)> Watcher<L> {
    async fn follow(&mut self, client: &Client, api: &str, call: &Call) -> Result<Job> {
        let mut chunks = client.stream_from(api, call).await?.into_data_stream();
        let chunks = async_stream::stream! {
            while let Ok(Some(Ok(chunk))) = timeout(SILENCE_LIMIT, chunks.next()).await {
                yield Ok::<_, Error>(chunk);
            }
        };
        let mut events = pin!(chunks.eventsource());
        let mut answered = false;
        let error = loop {
            let Some(Ok(event)) = events.next().await else { break silent(api) };
            match event.event.as_str() {
                "job" => {
                    let job: Job = parse(event.data.as_bytes())?;
                    if self.heard.is_none_or(|(_, version)| job.version > version) {
                        self.heard = Some((job.id, job.version));
                        (self.listen)(&News::Job(Box::new(job.clone())));
                    }
                    if job.state.has_ended() {
                        return Ok(job);
                    }
                    answered = true;
                }
                "estimate" => (self.listen)(&News::Estimate(parse(event.data.as_bytes())?)),
                "error" => break parse::<Failure>(event.data.as_bytes())?.error,
                _ => {}
            }
        };
        // A job may rightly be quiet for hours, so patience counts only from when the stream broke.
        if answered {
            self.patience.renew();
        }
        Err(error)
    }
}
