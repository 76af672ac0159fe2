//! What a run of MODFLOW did, and exactly what of it is certified.

use console::style;
use freewheel_certificate::Norm;
use freewheel_modflow::{Report, Solves};

use super::{count, done, hint, many, seconds, table::facts};

pub fn modflow(report: &Report) -> String {
    let steps = many(report.time_steps, "time step");
    let failed = |text: String| format!("{} {text}\n", style("✗").red().bold());
    let headline = match report.unconverged_steps {
        _ if report.certified => {
            done(format!("MODFLOW converged in {steps}, and the last linear solve of each is certified."))
        }
        0 => failed(format!("MODFLOW converged in {steps}, but not all of their linear solves are certified.")),
        _ if !report.finished => {
            failed(format!("MODFLOW did not converge in time step {}, and stopped.", report.time_steps))
        }
        unconverged => failed(format!("MODFLOW did not converge in {} of {steps}.", count(unconverged))),
    };
    let solutions: String = report.solutions.iter().map(solves).collect();
    let limit =
        "The outer iteration and its closure are MODFLOW's own, so the nonlinear equations have no certificate.";
    format!("\n{headline}{solutions}{}", hint(limit))
}

fn solves(solves: &Solves) -> String {
    let Solves { name, unknowns, closure, certified, at_rounding, by_modflow, uncertified_steps, .. } = solves;
    let norm = if closure.norm == Norm::Max { "the largest residual" } else { "the residual's 2-norm" };
    let of_what = if closure.is_relative { " of what it was" } else { "" };
    let (all, time) = (many(solves.solves, "linear solve"), seconds(solves.solve_s));
    let unless_none =
        |number: u64, label, text: String| (number > 0).then(|| (label, format!("{}: {text}", count(number))));
    let floor =
        format!("INNER_RCLOSE is finer than float64 can prove; {norm} is at most {:.1e}", solves.largest_residual);
    let lines = [
        Some((name.as_str(), format!("{}, {all}, {time}", many(*unknowns as u64, "unknown")))),
        unless_none(
            *certified,
            "certified",
            format!("{norm} is at most INNER_RCLOSE, {:e}{of_what}", closure.inner_rclose),
        ),
        unless_none(*at_rounding, "at rounding", floor),
        unless_none(
            solves.flooded,
            "flooded",
            "islands could only gain water, and were raised until they drained".into(),
        ),
        unless_none(
            *by_modflow,
            "left to MODFLOW",
            "the system had no solution or was lost in rounding, or Freewheel stalled, so MODFLOW's solver ran".into(),
        ),
        unless_none(
            *uncertified_steps,
            "uncertified steps",
            "their last solve, or one that dried cells or was too stiff, did not meet INNER_RCLOSE".into(),
        ),
    ];
    facts(lines.into_iter().flatten())
}
