//! A method that failed a job. No fault may cause that, so it must fail in the same way without any.

use std::{fmt, rc::Rc, time::Duration};

use freewheel_certificate::Criterion;
use freewheel_iteration::Method;
use freewheel_protocol::{JobRecord, JobState};

use super::Auditor;
use crate::{Order, Source};

/// A relative tolerance that is beyond float64, and is asked for only to see the job say so.
pub const HOPELESS: f64 = 1e-17;
/// How jobs say that a method failed. Any other words stand for themselves.
const CAUSES: [&str; 6] =
    ["does not suit", "diverged", "stalled", "did not settle", "rounding in float64", "inconsistent"];
/// The cause of a setback that is no verdict of the job's. In peace it must be as slow.
const SLOWNESS: &str = "it outlasted its user's patience";

#[derive(Clone)]
pub struct Setback {
    /// What the job asked for, so that it can be tried again by itself.
    pub order: Rc<Order>,
    pub method: Method,
    /// It came before the first fault.
    pub was_in_peace: bool,
    /// The job was not certified for it.
    ended_the_job: bool,
    /// Rounding takes over half of its tolerance, so that only luck could certify it.
    is_at_the_floor: bool,
    /// How long the job was seen to take, if it was only slow.
    pub took: Option<Duration>,
    /// `None` if the coordinator fell before it had said.
    cause: Option<String>,
}

impl Setback {
    pub fn explains(&self, other: &Self) -> bool {
        self.method == other.method && (other.cause.is_none() || self.cause == other.cause)
    }

    /// Whether the job was given up as stalled, though float64 allows its tolerance. Peace does not excuse that.
    pub fn is_a_stall(&self) -> bool {
        self.ended_the_job && self.cause.as_deref() == Some("stalled") && !self.is_at_the_floor
    }
}

impl fmt::Display for Setback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} failed order {}: {}", self.method, self.order.key, self.cause.as_deref().unwrap_or("unexplained"))
    }
}

impl Auditor {
    /// Each method on the job's ladder before its present one has failed.
    pub(super) fn note_steps_down(&mut self, job: &JobRecord) {
        let ladder = Method::ladder(&self.orders[&job.key].0.problem.layout);
        for method in ladder.into_iter().take_while(|&method| job.options.method.is_none() && method != job.method) {
            // Newton's steps name no method, and their failure skips all but the last.
            let is_about = |text: &str| text.starts_with(&format!("the {method} method")) || text.starts_with("Newton");
            let tells = |text: &&str| is_about(text) && text.contains("stepped down");
            self.note_setback(job, method, job.events.iter().map(|event| event.text.as_str()).find(tells));
        }
    }

    pub fn note_slowness(&mut self, job: &JobRecord, took: Duration) {
        let key = (job.key.clone(), job.method, true);
        if !self.setbacks.contains_key(&key) {
            self.note_setback(job, job.method, Some(SLOWNESS));
        }
        self.setbacks.entry(key).and_modify(|setback| setback.took = setback.took.max(Some(took)));
    }

    pub fn note_setback(&mut self, job: &JobRecord, method: Method, words: Option<&str>) {
        let mut order = Order { member: None, ..Order::clone(&self.order_of(job)) };
        order.options.time_limit_s = None;
        if let Source::ResultOf(earlier) = order.guess {
            order.guess = Source::File(self.results[&earlier].clone());
        }
        if order.options.tolerance.relative != HOPELESS {
            let cause = words.map(|words| CAUSES.into_iter().find(|&it| words.contains(it)).unwrap_or(words).into());
            tracing::debug!("setback of job {} at {:?}", job.id, job.report);
            let was_in_peace = !self.has_seen_a_fault;
            // Slowness must not hide how the method went on to fail, nor that the slowness. Each must recur.
            self.setbacks.entry((job.key.clone(), method, words == Some(SLOWNESS))).or_insert(Setback {
                order: order.into(),
                method,
                was_in_peace,
                ended_the_job: job.state == JobState::NotCertified && method == job.method,
                is_at_the_floor: job.best.is_some_and(|best| {
                    let criterion = Criterion { start: job.start, ..job.options.tolerance.into() };
                    criterion.demands(&best.residual).any(|demand| demand.size.rounding > demand.limit / 2.0)
                }),
                took: None,
                cause,
            });
        }
    }
}
