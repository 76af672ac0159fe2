//! Tolerances at the floor that rounding sets.

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::JobOptions;

use super::{order, play, problem, submit};
use crate::Order;

/// The bound on rounding takes 99.9% of this tolerance, and no vector's residual fits into the rest.
#[test]
// N41: the job goes down the whole ladder, and then crawls.
#[should_panic(expected = "stepped down to gauss-seidel")]
fn a_tolerance_just_above_rounding_ends_a_job_before_its_last_method() {
    play(0..1, &[2], async |simulation, client, _| {
        let order = order("tight", &problem(simulation, "wetland:side=28,seed=219062", 2));
        let options = JobOptions { tolerance: Tolerance::relative(5.56e-9), ..order.options };
        let mut job = submit(client, &Order { options, ..order }).await?;
        while !job.state.has_ended() {
            assert!(job.method != Method::GaussSeidel, "the job stepped down to gauss-seidel");
            job = client.watch(&job).await?.unwrap_or(job);
        }
        Ok(())
    });
}
