//! The trap that a stop on local flags falls into.
//!
//! Two sites are far apart, and each solves its half against the other's stale border long before a new one comes. Every
//! block then sees a residual of almost nothing, all at the same moment, while the vector as a whole is far from solved.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_model::System;
use freewheel_protocol::{JobOptions, JobState};
use freewheel_simulator::{Client, Dice, Fleet, Order, Problem, Simulation, Source};

const TOLERANCE: f64 = 1e-8;

#[test]
fn the_job_goes_on_while_every_block_looks_converged_and_the_vector_is_not() {
    let mut dice = Dice::new(1);
    let fleet = Fleet {
        sites: vec![vec![(1, 1.0); 2]; 2],
        far_delay: Duration::from_millis(300),
        mishaps: 0.0,
        task: Duration::from_millis(2),
        ..Fleet::draw(&mut dice)
    };
    // Only the link between the halves is strong, so that any relaxation solves a half in a sweep or two.
    let link = |i| if i == 8 { -1.0 } else { -1e-4 };
    let couplings = (1..16).flat_map(|i| [(i, i - 1, link(i)), (i - 1, i, link(i))]);
    let entries = Vec::from_iter((0..16).map(|i| (i, i, 1.4)).chain(couplings));
    let chain = System::from_triplets(&entries, vec![1.0; 16]).unwrap();
    let problem = Rc::new(Problem::in_strips("chain", &chain, 2, 0, &fleet.shares()));
    // Under audit, the residual of every report is recomputed from the frozen vector.
    let tolerance = Tolerance::relative(TOLERANCE);
    let options = JobOptions {
        tolerance,
        time_limit_s: None,
        status_share: None,
        method: Some(Method::Plain),
        audit: true,
        priority: Default::default(),
        keep_last: None,
    };
    let order = Rc::new(Order {
        key: "trap".into(),
        problem,
        rhs: Source::Default,
        guess: Source::Default,
        options,
        member: None,
        weight: None,
    });

    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice);
        client.await_cluster().await?;
        let job = client.submit(client.load(&order.problem).await?, &order).await?;

        // The estimate sums what the blocks see, so each of them alone is under the tolerance too.
        let estimate =
            async || Ok(client.cluster().await?.activities.first().and_then(|now| now.estimated_relative_residual));
        while !estimate().await?.is_some_and(|estimate| estimate < TOLERANCE / 100.0) {}
        let known = client.submit(job.model, &order).await?.report.map(|report| report.snapshot);

        let job = client.see_through(job).await?;
        let later = job.history.iter().filter(|milestone| Some(milestone.snapshot) > known).nth(1).unwrap();
        println!("after every block looked converged, the residual was {:e}", later.relative_residual);
        assert!(later.relative_residual > 1e5 * TOLERANCE, "the trap was never set: {:?}", job.history);
        assert_eq!(job.state, JobState::Converged);
        Ok(())
    });
    assert_eq!(ending.unwrap().statistics.counts["jobs certified by plain"], 1);
}
