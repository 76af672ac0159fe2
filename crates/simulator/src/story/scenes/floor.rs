//! Tolerances at the floor that rounding sets.

use std::time::Duration;

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::JobOptions;

use super::{order, play, problem, see_certified, submit};
use crate::Order;

/// The bound on rounding takes 99.9% of this tolerance, and no vector's residual fits into the rest.
#[test]
fn a_tolerance_just_above_rounding_ends_a_job_soon_after_it_comes_to_its_last_method() {
    play(0..1, &[2], async |simulation, client, _| {
        let order = order("tight", &problem(simulation, "wetland:side=28,seed=219062", 2));
        let options = JobOptions { tolerance: Tolerance::relative(5.56e-9), ..order.options };
        let (mut job, mut deadline) = (submit(client, &Order { options, ..order.clone() }).await?, None);
        while !job.state.has_ended() {
            if job.method == Method::GaussSeidel {
                let deadline = *deadline.get_or_insert(simulation.now() + Duration::from_secs(3));
                assert!(simulation.now() < deadline, "the job crawls");
            }
            job = client.watch(&job).await?.unwrap_or(job);
        }
        let message = job.message.expect("it is not certified");
        assert!(message.contains("rounding in float64"));
        // No method could have done it.
        simulation.auditor().setbacks.clear();

        // The first method meets the tolerance that it names.
        let named = message.split("a relative residual of about ").nth(1).and_then(|rest| rest.split(". ").next());
        let tolerance = Tolerance::relative(named.and_then(|it| it.parse().ok()).expect("it names a tolerance"));
        let looser = Order { key: "looser".into(), options: JobOptions { tolerance, ..options }, ..order };
        assert_eq!(see_certified(client, submit(client, &looser).await?).await?.method, Method::NonlinearTiers);
        Ok(())
    });
}
