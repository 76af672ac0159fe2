//! What is asked of a job: its tolerances, its start, its time and its method.

use std::path::PathBuf;

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use freewheel_api::json::JobRequest;
use freewheel_certificate::Norm;
use freewheel_iteration::Method;
use freewheel_protocol::Priority;

use crate::exit::{Failure, Result};

#[derive(clap::Args)]
pub struct JobOptions {
    /// Certify ‖b − Ax‖ ≤ max(rtol · ‖b‖, atol, reduction · ‖b − Ax₀‖) [default: 1e-8, or 0 with --reduction or --max-error]
    ///
    /// In a groundwater model, rtol is of the flows through wells, recharge, boundaries and storage, and not of b.
    #[arg(long, value_name = "R", allow_hyphen_values = true)]
    rtol: Option<f64>,
    /// The absolute tolerance [default: 0]
    #[arg(long, value_name = "T", allow_hyphen_values = true)]
    atol: Option<f64>,
    /// The tolerance relative to the starting residual [default: 0]
    #[arg(long, value_name = "R", allow_hyphen_values = true)]
    reduction: Option<f64>,
    /// The norm of those three tolerances [default: two]
    #[arg(long, value_parser = PossibleValuesParser::new(["two", "max"]).map(|name| if name == "max" { Norm::Max } else { Norm::Two }))]
    norm: Option<Norm>,
    /// Certify that no unknown is further than this from the exact solution
    // Off by default: see `JobRequest::max_error` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "E", allow_hyphen_values = true)]
    max_error: Option<f64>,
    /// A starting guess (.npy or .mtx)
    // Off by default: see `JobRequest::from_job` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "FILE")]
    pub x0: Option<PathBuf>,
    /// End as not certified after running this long
    // Off by default: see `JobRequest::time_limit_s` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "SECONDS", allow_hyphen_values = true)]
    time_limit: Option<f64>,
    /// The share of compute for status reports, checkpoints and noticing a stall [default: 0.0125]
    #[arg(long, value_name = "SHARE")]
    status_share: Option<f64>,
    /// Use this method and no other [default: the fastest that works]
    // Off by default: see `JobRequest::method` in crates/wire/src/json/request.rs.
    #[arg(long, value_parser = PossibleValuesParser::new(Method::ALL.map(listed)).try_map(|name| name.parse::<Method>()))]
    method: Option<Method>,
    /// On a cluster, start before jobs of a lower priority, and leave them little of the processors [default: normal]
    // Off by default: see `JobRequest::priority` in crates/wire/src/json/request.rs.
    #[arg(long, value_parser = PossibleValuesParser::new(Priority::ALL.map(Priority::name)).try_map(|name| name.parse::<Priority>()))]
    priority: Option<Priority>,
}

impl JobOptions {
    /// Checked here as well as by the server, so that a slip shows before any work is done.
    pub fn submission(&self, model: &str) -> Result<JobRequest> {
        let Self { rtol, atol, reduction, norm, max_error, time_limit, status_share, method, priority, .. } = *self;
        if let Some(limit) = time_limit.filter(|limit| !(*limit > 0.0 && limit.is_finite())) {
            return Err(Failure::bad_input(format!(
                "--time-limit is {limit}, but must be a positive number of seconds"
            )));
        }
        let submission = JobRequest {
            model: model.into(),
            rtol,
            atol,
            reduction,
            norm,
            max_error,
            time_limit_s: time_limit,
            status_share,
            method,
            priority,
            ..JobRequest::default()
        };
        submission.tolerance().map_err(Failure::bad_input)?;
        Ok(submission)
    }
}

/// `lockstep` is only for benchmarks, so the help leaves it out.
fn listed(method: Method) -> PossibleValue {
    PossibleValue::new(method.name()).hide(method == Method::Lockstep)
}
