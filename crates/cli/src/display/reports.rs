//! A job's status, and its certificate.

use console::style;
use freewheel_api::json::{Estimate, Job, JobState, Loss, Residual, Verification};
use freewheel_certificate::{Norm, Proof};

use super::{count, harmless::one_line, hint, seconds, table::facts};

pub(super) fn coloured(state: JobState, text: impl std::fmt::Display) -> String {
    match state {
        JobState::Converged => style(text).green(),
        JobState::NotCertified => style(text).red(),
        JobState::Paused | JobState::Cancelled => style(text).yellow(),
        JobState::Queued | JobState::Running => style(text).cyan(),
    }
    .bold()
    .to_string()
}

/// Describes a job on a cluster, by its number.
pub fn status(job: &Job, wall_s: Option<f64>) -> String {
    let next = job.certified.then(|| hint(format!("Read it with `freewheel fetch {} --out x.npy`.", job.id)));
    describe(job, &format!("Job {} is", job.id), wall_s, None) + &next.filter(|_| wall_s.is_some()).unwrap_or_default()
}

/// Describes the job of `solve`, whose number would mean nothing to the user.
pub fn verdict(job: &Job, wall_s: Option<f64>, more: Option<(&str, String)>) -> String {
    describe(job, "The solution is", wall_s, more)
}

fn describe(job: &Job, subject: &str, wall_s: Option<f64>, more: Option<(&str, String)>) -> String {
    let (mark, state) = match job.state {
        JobState::Converged => ("✓", "certified"),
        ended if ended.has_ended() => ("✗", ended.name()),
        state => ("•", state.name()),
    };
    let time = seconds(wall_s.unwrap_or(job.elapsed_s));
    let mut text = format!("{} {subject} {}, after {time}.\n", coloured(job.state, mark), coloured(job.state, state));
    text.extend(job.message.iter().map(|message| format!("  {}\n", one_line(message))));

    let mut list = Vec::new();
    if let Some(report) = job.report {
        list.extend(error(job, report.error_bound));
        list.extend(residual(job, &report.residual));
        let best =
            job.best_relative_residual.filter(|&best| best < report.residual.relative_residual && !job.certified);
        list.extend(best.map(|best| ("best so far", format!("{best:.3e}"))));
        let (method, sweeps, share) = (job.method, report.sweeps, 100.0 * report.detection_share);
        list.push(("method", format!("{method}, {sweeps:.0} sweeps in {}", seconds(job.elapsed_s))));
        // The share is counted from pulses, and a short job ends before any has told of its one snapshot.
        let cost = (share > 0.0).then(|| format!("  {}", aside(format!("{share:.1}% of the work went to snapshots"))));
        list.push(("snapshot", format!("{}{}", report.snapshot, cost.unwrap_or_default())));
        list.push(("hashes", hashes(&report.residual)));
    }
    text + &facts(list.into_iter().chain(more)) + &events(job)
}

fn aside(text: String) -> impl std::fmt::Display {
    style(format!("({text})")).dim()
}

fn error(job: &Job, bound: Option<f64>) -> Option<(&'static str, String)> {
    let otherwise = if job.enclosure.is_some() { "proved by a fence on each side" } else { "proved" };
    let proof = job.amplification.map_or(otherwise, |amplification| match amplification.proof {
        Proof::DominantRows => "proved by dominant rows",
        Proof::DominantColumns => "proved by dominant columns",
        Proof::Witness => "proved by a witness",
    });
    let tolerance = job.max_error.map(|limit| format!("tolerance {limit:.1e}, ")).unwrap_or_default();
    Some(("error at most", format!("{}  {}", style(format!("{:.3e}", bound?)).bold(), aside(tolerance + proof))))
}

/// The tolerance is shown beside the norm that it is of.
fn residual(job: &Job, residual: &Residual) -> [(&'static str, String); 4] {
    let Residual { absolute_residual, rounding_bound, worst_row, worst_residual, budget_error, .. } = residual;
    let mut relative = style(format!("{:.3e}", residual.relative_residual)).bold().to_string();
    let mut place = job.worst_cell.clone().unwrap_or_else(|| format!("row {}", count(*worst_row)));
    match (job.limit(residual), job.norm) {
        (Some(limit), Norm::Two) => {
            let scale = residual.scale(Norm::Two);
            let tolerance = if scale > 0.0 { limit / scale } else { limit };
            let of = if scale > 0.0 && residual.outer_flows.is_some() { "of the outer flows, " } else { "" };
            relative += &format!("  {}", aside(format!("{of}tolerance {tolerance:.1e}")));
        }
        (Some(limit), Norm::Max) => place += &format!(", tolerance {limit:.1e}"),
        (None, _) => {}
    }
    if let Some(equilibrated) = residual.equilibrated_residual.filter(|&it| it > 10.0 * residual.relative_residual) {
        relative += &format!("  {}", aside(format!("equilibrated {equilibrated:.1e}")));
    }
    [
        ("relative residual", relative),
        (
            "absolute residual",
            format!("{absolute_residual:.3e}  {}", aside(format!("± {rounding_bound:.1e} for rounding"))),
        ),
        ("worst row", format!("{worst_residual:.3e}  {}", aside(place))),
        ("budget error", format!("{budget_error:.3e}")),
    ]
}

fn hashes(Residual { matrix_hash, rhs_hash, vector_hash, .. }: &Residual) -> String {
    format!("A {matrix_hash:.12}  b {rhs_hash:.12}  x {vector_hash:.12}")
}

fn events(job: &Job) -> String {
    const SHOWN: usize = 5;
    let latest = &job.events[job.events.len().saturating_sub(SHOWN)..];
    let times: Vec<_> = latest.iter().map(|event| format!("at {}", seconds(event.elapsed_s))).collect();
    facts(times.iter().map(String::as_str).zip(latest.iter().map(|event| one_line(&event.text))))
}

pub fn estimate(estimate: Option<Estimate>) -> String {
    facts(estimate.and_then(|Estimate { sweeps, estimated_relative_residual, .. }| {
        let caveat = aside("from live values: not certified".into());
        Some(("estimate", format!("{:.1e} after {sweeps:.0} sweeps  {caveat}", estimated_relative_residual?)))
    }))
}

/// The job that a queued one waits for.
pub fn ahead(job: Option<&Job>) -> String {
    let Some(Job { id, state, message, .. }) = job else { return String::new() };
    let why = message.as_ref().map(|message| format!(": {}", one_line(message))).unwrap_or_default();
    format!("  It is behind job {id}, which is {}{why}.\n", state.name())
}

pub fn loss(loss: Option<&Loss>) -> String {
    loss.map(|loss| format!("{} But {}.\n", style("✗").red().bold(), one_line(&loss.message))).unwrap_or_default()
}

pub fn verification(of: &Job, verification: &Verification, is_result: bool) -> String {
    let Verification { job, snapshot, verified, error_bound, .. } = *verification;
    let subject =
        if is_result { format!("The result of job {job}") } else { format!("Snapshot {snapshot} of job {job}") };
    let headline = match (verified, is_result) {
        (true, true) => super::done(format!("{subject} meets its tolerance, recomputed from what is stored.")),
        (true, false) => super::done(format!("{subject} is as it was reported. It is not a certified result.")),
        (false, _) => format!("{} {subject} is not what the job reported.\n", style("✗").red().bold()),
    };
    let figures = error(of, error_bound).into_iter().chain(residual(of, &verification.residual));
    let levels = verification.levels_confirmed.map(|is_so| if is_so { "follow the rule" } else { "break the rule" });
    let figures = figures.chain(levels.map(|it| ("free levels", it.into())));
    headline + &facts(figures.chain([("hashes", hashes(&verification.residual))]))
}

/// One line for a member of a series, and one for what was observed.
pub fn member(name: &str, job: &Job, observed: &[Option<f64>]) -> String {
    let name = one_line(name);
    let Some(report) = job.report.filter(|_| job.certified) else {
        let why = job.message.as_ref().map(|why| format!(": {}", one_line(why))).unwrap_or_default();
        return format!("{} {name}: job {} is {}{why}\n", style("✗").red().bold(), job.id, job.state.name());
    };
    let (id, residual, took) = (job.id, report.residual.relative_residual, seconds(job.elapsed_s));
    let line = super::done(format!("{name}: job {id} is certified at {residual:.1e}, in {took}"));
    let values: Vec<_> =
        observed.iter().map(|value| value.map_or("inactive".into(), |it| format!("{it:.6}"))).collect();
    if values.is_empty() { line } else { format!("{line}  {}\n", values.join("  ")) }
}

/// A member of a series that has no job.
pub fn refused(name: &str, why: Option<&freewheel_api::Error>) -> String {
    let name = one_line(name);
    format!("{} {name}: {}\n", style("✗").red().bold(), one_line(why.map_or("it has no job", |why| &why.message)))
}
