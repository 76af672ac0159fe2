//! The job from whose result another starts.

use std::str::FromStr;

use freewheel_api::Client;

use crate::{display, exit::Result};

#[derive(Clone, Copy)]
pub enum FromJob {
    Number(u64),
    /// The newest certified job on the same model.
    Last,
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
            Some(Self::Last) => {
                // A submission that is repeated must ask for the same, whatever has been certified or deleted since.
                if let Some(key) = key
                    && let Some(job) = client.job_with_key(key).await?
                {
                    return Ok(job.from_job);
                }
                let last = client.last_certified(model).await?;
                if last.is_none() {
                    display::warn(format!("{model} has no certified job yet, so there is none to start from"));
                }
                Ok(last)
            }
        }
    }
}
