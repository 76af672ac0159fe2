//! Progress on standard error. It is cleared when it is dropped.

use std::time::Duration;

use console::style;
use freewheel_api::{
    Progress,
    json::{Estimate, Job, JobState, News},
};
use indicatif::{ProgressBar, ProgressStyle};

use super::seconds;

const SPINNER: &str = "{spinner:.cyan} {prefix:.bold} {elapsed:.dim}";
const BLOCKS: &str = "{spinner:.cyan} {prefix:.bold} {bar:30.cyan/black.bright} {pos}/{len} {elapsed:.dim}";
const DIGITS: &str = "{spinner:.cyan} {prefix:.bold} {bar:20.cyan/black.bright} {msg}";

fn look(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("a valid template").progress_chars("━╸━").tick_chars("⠋⠙⠹⠸⠼⠴⠦⠧⠇⠏ ")
}

fn bar(template: &str, prefix: &'static str) -> ProgressBar {
    let bar = ProgressBar::no_length().with_style(look(template)).with_prefix(prefix);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(80));
    }
    bar
}

/// A spinner, which becomes a bar if its step comes to count things.
pub struct Steps(ProgressBar);

impl Steps {
    pub fn new(step: &'static str) -> Self {
        Self(bar(SPINNER, step))
    }

    pub fn begin(&self, step: &'static str) -> Progress {
        self.0.set_prefix(step);
        self.progress()
    }

    pub fn progress(&self) -> Progress {
        let bar = self.0.clone();
        Progress::new(move |done, all| show(&bar, done, all))
    }

    /// Clears the line while something else is printed.
    pub fn aside(&self, print: impl FnOnce()) {
        self.0.suspend(print);
    }

    pub fn show(&self, done: usize, all: usize) {
        show(&self.0, done, all);
    }
}

fn show(bar: &ProgressBar, done: usize, all: usize) {
    if bar.length().is_none() {
        bar.set_length(all as u64);
        bar.set_style(look(BLOCKS));
    }
    bar.set_position(done as u64);
}

impl Drop for Steps {
    fn drop(&mut self) {
        self.0.finish_and_clear();
    }
}

/// A job's way down to its tolerance, measured in digits of the residual.
pub struct Descent {
    bar: ProgressBar,
    job: Option<Box<Job>>,
    estimate: Option<Estimate>,
    /// Each estimate's time and residual, over the later half of the job so far.
    trend: Vec<(f64, f64)>,
}

impl Descent {
    const STEPS: f64 = 1000.0;
    const EVENTS_SHOWN: usize = 3;

    pub fn new() -> Self {
        let bar = bar(DIGITS, "submitting");
        bar.set_length(Self::STEPS as u64);
        Self { bar, job: None, estimate: None, trend: Vec::new() }
    }

    pub fn is_shown(&self) -> bool {
        !self.bar.is_hidden()
    }

    pub fn hear(&mut self, news: &News) {
        match news {
            News::Estimate(estimate) => {
                self.estimate = Some(*estimate);
                self.trend.extend(estimate.estimated_relative_residual.map(|it| (estimate.elapsed_s, it)));
                self.trend.retain(|&(when, _)| 2.0 * when >= estimate.elapsed_s);
            }
            News::Job(job) => {
                let before = self.job.replace(job.clone()).and_then(|before| before.message);
                if let Some(message) = job.message.as_ref().filter(|_| job.message != before && !job.state.has_ended())
                {
                    self.say(message);
                }
            }
        }
        self.draw();
    }

    /// Also where no bar is shown: a paused job must say what to do.
    fn say(&self, text: &str) {
        self.bar.suspend(|| super::remark(style("•").yellow(), text));
    }

    fn draw(&self) {
        let Some(job) = &self.job else { return };
        let reported = job.report.map(|report| report.residual.relative_residual);
        let estimated = self.estimate.and_then(|estimate| estimate.estimated_relative_residual);
        let tolerance = job.target_relative_residual;
        let digits = estimated.or(reported).map_or(0.0, |residual| residual.ln() / tolerance.min(0.5).ln());
        self.bar.set_position((digits.clamp(0.0, 1.0) * Self::STEPS) as u64);
        self.bar.set_prefix(match (job.state, estimated.or(reported)) {
            (JobState::Running, None) => "setting up",
            (JobState::Running, Some(_)) => "solving",
            (state, _) => state.name(),
        });

        let dim = |text: String| style(text).for_stderr().dim().to_string();
        let sweeps = self.estimate.map(|estimate| estimate.sweeps).or(job.report.map(|report| report.sweeps));
        let running_s = self.estimate.map_or(job.elapsed_s, |estimate| estimate.elapsed_s);
        let time_left = seconds_left(&self.trend, tolerance).map(|left| format!("≈ {} left", seconds(left.ceil())));
        let parts = [
            estimated.map(|residual| format!("≈ {residual:.1e}")),
            reported.map(|residual| format!("snapshot {residual:.1e}")),
            Some(dim(format!("→ {tolerance:.0e}"))),
            sweeps.map(|sweeps| dim(format!("{sweeps:.0} sweeps"))),
            Some(dim(format!("{:.1} s", self.bar.elapsed().as_secs_f64().max(running_s)))),
            estimated.map(|_| dim(time_left.unwrap_or_else(|| "time left unknown".into()))),
        ];
        let events = job.events[job.events.len().saturating_sub(Self::EVENTS_SHOWN)..].iter();
        let events = events.map(|event| dim(format!("\n  at {}: {}", seconds(event.elapsed_s), event.text)));
        self.bar.set_message(parts.into_iter().flatten().collect::<Vec<_>>().join("  ") + &String::from_iter(events));
    }
}

impl Drop for Descent {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

/// How long a trend needs to meet the tolerance. That is unknown unless both its halves fall at about the same rate, and
/// once it has met the tolerance without ending the job.
fn seconds_left(trend: &[(f64, f64)], tolerance: f64) -> Option<f64> {
    const STEADY: std::ops::RangeInclusive<f64> = 0.5..=2.0;
    let rate = |(then, before): (f64, f64), (now, latest): (f64, f64)| (before / latest).ln() / (now - then);
    let (first, middle, last) = (*trend.first()?, trend[trend.len() / 2], *trend.last()?);
    let is_steady = rate(first, last) > 0.0 && STEADY.contains(&(rate(middle, last) / rate(first, middle)));
    Some((last.1 / tolerance).ln() / rate(first, last)).filter(|left| is_steady && (0.0..f64::INFINITY).contains(left))
}

#[cfg(test)]
mod tests {
    use super::seconds_left;

    #[test]
    fn only_a_steady_fall_foretells_the_end() {
        let left =
            |residuals: [f64; 3]| seconds_left(&Vec::from_iter([2.0, 3.0, 4.0].into_iter().zip(residuals)), 1e-8);
        assert!(left([1e-2, 1e-3, 1e-4]).is_some_and(|left| (left - 4.0).abs() < 1e-9));
        for unsteady in [[1e-1, 1e-5, 5e-6], [1e-2, 1e-2, 1e-4], [1e-4, 1e-3, 1e-2], [1e-7, 1e-8, 1e-9]] {
            assert_eq!(left(unsteady), None, "{unsteady:?}");
        }
        assert_eq!(seconds_left(&[(1.0, 1e-2), (2.0, 1e-3)], 1e-8), None);
    }
}
