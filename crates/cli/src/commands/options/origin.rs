//! The job from whose result another starts.

use std::str::FromStr;

use freewheel_api::{Among, Client, ErrorKind, json::JobRequest};

use crate::{display, exit::Result};

#[derive(Clone, Copy)]
pub enum FromJob {
    Number(u64),
    /// The newest certified job on the same model.
    Last,
    /// The same, but for the members of a running batch or simulation, which may delete them.
    Lasting,
    /// The one that was the last when the command began.
    Found(u64),
}

impl FromStr for FromJob {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        if text == "last" {
            Ok(Self::Last)
        } else {
            text.parse().map(Self::Number).or(Err("give a job's number, or `last`"))
        }
    }
}

impl FromJob {
    /// On a model's first night there is no last job, and the same command should still work.
    pub async fn find(asked: Option<Self>, client: &Client, model: &str, key: Option<&str>) -> Result<Option<u64>> {
        match asked {
            None => Ok(None),
            Some(Self::Number(job)) => Ok(Some(job)),
            Some(last) => {
                // A submission that is repeated must ask for the same, whatever has been certified or deleted since.
                if let Some(key) = key
                    && let Some(job) = client.job_with_key(key).await?
                {
                    return Ok(job.from_job);
                }
                if let Self::Found(job) = last {
                    return Ok(Some(job));
                }
                let among = if matches!(last, Self::Lasting) { Among::Lasting } else { Among::All };
                let last = client.last_certified(model, among).await?;
                if last.is_none() {
                    display::warn(format!("{model} has no certified job yet, so there is none to start from"));
                }
                Ok(last)
            }
        }
    }

    /// For several jobs, which should all have one start. `key` is the first's.
    pub async fn settle(asked: Option<Self>, client: &Client, model: &str, key: Option<&str>) -> Result<Option<Self>> {
        match asked {
            Some(Self::Last) => Ok(Self::find(Some(Self::Lasting), client, model, key).await?.map(Self::Found)),
            asked => Ok(asked),
        }
    }

    /// Submits from that job. The last one may be deleted while the submission's data is being stored, and another is
    /// then sought.
    pub async fn submit<T>(
        mut asked: Option<Self>,
        client: &Client,
        submission: JobRequest,
        mut submit: impl AsyncFnMut(JobRequest) -> freewheel_api::Result<T>,
    ) -> Result<T> {
        let mut refused = None;
        loop {
            let from_job = Self::find(asked, client, &submission.model, submission.key.as_deref()).await?;
            let outcome = submit(JobRequest { from_job, ..submission.clone() }).await;
            let is_refused =
                outcome.as_ref().is_err_and(|it| matches!(it.kind, ErrorKind::Invalid | ErrorKind::NotFound));
            let may_seek = is_refused && !matches!(asked, Some(Self::Number(_))) && from_job != refused;
            match from_job.filter(|_| may_seek) {
                Some(job) if client.status(job).await.is_err_and(|it| it.kind == ErrorKind::NotFound) => {
                    (asked, refused) = (Some(Self::Lasting), from_job);
                }
                _ => return Ok(outcome?),
            }
        }
    }
}
