//! Following a job to its end, for the commands that wait.

use std::time::Instant;

use freewheel_api::json::{Job, News, Shortfall};
use serde::Serialize;
use serde_json::json;

use crate::display::{self, Descent, Output};

#[derive(Serialize)]
pub struct TimedJob {
    #[serde(flatten)]
    pub job: Job,
    /// Seconds from the start of the command to its answer.
    pub wall_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shortfall: Option<Shortfall>,
}

impl TimedJob {
    pub fn since(started: Instant, job: Job, shortfall: Option<Shortfall>) -> Self {
        Self { job, wall_s: started.elapsed().as_secs_f64(), shortfall }
    }

    pub fn short_wells(&self) -> String {
        display::largest_shortfalls(self.shortfall.as_ref())
    }
}

/// Shows a job's news until its end, which is left to the caller.
pub struct Follower {
    output: Output,
    descent: Option<Descent>,
}

impl Follower {
    pub fn new(output: Output) -> Self {
        Self { output, descent: (!output.json).then(Descent::new) }
    }

    pub fn wants_estimates(&self) -> bool {
        self.descent.as_ref().is_some_and(Descent::is_shown)
    }

    pub fn hear(&mut self, news: &News) {
        match (&mut self.descent, news) {
            (Some(descent), news) => descent.hear(news),
            (None, News::Job(job)) if job.state.has_ended() => {}
            (None, News::Job(job)) => self.output.line_of_json(job),
            (None, News::Estimate(estimate)) => self.output.line_of_json(&json!({ "estimate": estimate })),
        }
    }
}
