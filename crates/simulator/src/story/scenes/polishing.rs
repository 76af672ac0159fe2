//! Polishing the worst rows at float64's floor is a part of the job's own method, and no way down from it.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, JobRecord};

use super::{order, play, problem, see_certified, submit, tells_of};
use crate::{Breach, Client, Node, Order, Problem, Simulation};

const POLISHED: &str = "began to polish";
const TAKEN_UP: &str = "took it up again";

/// How the basin is cut, and the bound on the error. Its tiles reach the limit of float64 by themselves, and so are never
/// polished. Strips with so much overlap take the algebraic tiers, whose floor is higher.
type Trial = (Option<u32>, f64);

#[test]
fn a_job_that_is_polished_keeps_its_method() {
    let is_polished = |seeds, trial| {
        let statistics = play(seeds, &[2, 2], async move |simulation, client, _| {
            let job = submit_at_the_floor(simulation, client, trial).await?;
            see_certified_and_count(simulation, client, job, POLISHED).await
        });
        statistics.counts.contains_key(POLISHED)
    };
    let polished = [(None, 0.04), (None, 0.004), (Some(3), 0.004)].map(|trial| is_polished(0..4, trial));
    // Few jobs come to it, and any change to a message moves which. Each that is played must be certified.
    let is_either_polished =
        |seed: u64| [0.001, 0.0005].into_iter().any(|it| is_polished(seed..seed + 1, (Some(2), it)));
    assert!(
        polished.contains(&true) || (4..200).any(is_either_polished),
        "every job was lucky enough to need no polishing"
    );
}

/// At about one timing in six, these tiers come to rest at over ten times the rounding.
#[test]
fn a_method_that_stalls_just_above_the_floor_is_polished_too() {
    play(4..32, &[2, 2], async |simulation, client, _| {
        see_certified(client, submit_at_the_floor(simulation, client, (Some(3), 0.004)).await?).await.map(drop)
    });
}

/// Gauss-Seidel alone would take hours from there.
#[test]
fn a_job_that_has_lost_a_block_of_the_vector_to_be_polished_goes_back_to_its_method() {
    let is_taken_up = |seeds, trial| {
        let statistics = play(seeds, &[2, 2], async move |simulation, client, _| {
            let job = submit_at_the_floor(simulation, client, trial).await?;
            let is_past_it = |job: &JobRecord| job.state.has_ended() || tells_of(job, POLISHED);
            while !is_past_it(&simulation.auditor().catalog.jobs[&job.id]) {
                for node in (0..4).map(Node) {
                    let disk = &mut simulation.world()[node].disk;
                    disk.rotten
                        .extend(disk.synced.keys().filter(|name| name.dataset.0 > job.id.0 && name.block.0 == 0));
                }
                simulation.sleep(Duration::from_millis(5)).await;
            }
            see_certified_and_count(simulation, client, job, TAKEN_UP).await
        });
        statistics.counts.contains_key(TAKEN_UP)
    };
    let in_strips = (Some(2), 0.001);
    let taken_up = [(None, 0.04), (None, 0.004), in_strips].map(|trial| is_taken_up(0..4, trial));
    // About one job in 25 comes to it, and any change to a message moves which. Each that is played must be certified.
    assert!(
        taken_up.contains(&true) || (4..200).any(|seed| is_taken_up(seed..seed + 1, in_strips)),
        "every job was lucky enough to need no polishing"
    );
}

/// An earlier job has left a witness.
async fn submit_at_the_floor(
    simulation: &Simulation,
    client: &Client,
    (overlap, max_error): Trial,
) -> Result<JobRecord, Breach> {
    let tiled = problem(simulation, "basin:side=8,seed=688820,climate=wet", 4);
    let in_strips = |overlap| {
        let system = tiled.gallery.as_ref().and_then(|gallery| gallery.system(1).ok()).expect("it is of the gallery");
        Rc::new(Problem::in_strips("strips", &system, 4, overlap, &simulation.world().fleet.shares()))
    };
    let basin = overlap.map_or(tiled.clone(), in_strips);
    let bounded = |key, max_error, method| {
        let (order, tolerance) = (order(key, &basin), Tolerance { max_error: Some(max_error), ..Tolerance::default() });
        Order { options: JobOptions { tolerance, method, ..order.options }, ..order }
    };
    see_certified(client, submit(client, &bounded("loose", 1e3, Some(Method::Tiers))).await?).await?;
    submit(client, &bounded("rough", max_error, None)).await
}

async fn see_certified_and_count(
    simulation: &Simulation,
    client: &Client,
    job: JobRecord,
    words: &str,
) -> Result<(), Breach> {
    if tells_of(&see_certified(client, job).await?, words) {
        simulation.auditor().count(words);
    }
    Ok(())
}
