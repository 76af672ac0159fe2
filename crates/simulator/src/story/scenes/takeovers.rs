//! A takeover in mid-job that is undone costs the job none of its progress.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_protocol::{JobOptions, JobRecord, Reply, Request};

use super::{order, play, problem, submit};
use crate::{Breach, Client, Node, Order, Simulation, story::trials::hosts_of_blocks};

const GLANCE: Duration = Duration::from_millis(20);

/// The live residual, while every block has a host that has swept.
pub(super) async fn estimate(client: &Client) -> Result<Option<f64>, Breach> {
    let Ok(Reply::Cluster(view)) = client.ask(Request::Cluster).await? else { return Ok(None) };
    Ok(view.activities.first().and_then(|job| job.estimated_relative_residual))
}

/// A job that has gained six digits of its eleven, and a host of it that has no seat.
async fn job_half_done(simulation: &Simulation, client: &Client) -> Result<(JobRecord, Node), Breach> {
    let usual = order("night", &problem(simulation, "basin:side=48", 16));
    let options = JobOptions { tolerance: Tolerance::relative(1e-11), status_share: Some(0.0), ..usual.options };
    let order = Rc::new(Order { options, ..usual });
    let nodes = Vec::from_iter(simulation.world().nodes());
    nodes.into_iter().for_each(|node| simulation.world().set_slowdown(node, 10.0));
    let job = submit(client, &order).await?;
    while estimate(client).await?.is_none_or(|it| it > 1e-6) {
        simulation.sleep(GLANCE).await;
    }
    let (hosts, leads) = (hosts_of_blocks(client, &order).await?, simulation.world().seated("lead/"));
    Ok((job, hosts.into_iter().find(|host| !leads.contains(host)).expect("there are several hosts")))
}

#[test]
fn a_host_that_was_wrongly_given_up_brings_no_unsettled_values_back() {
    for pause_ms in (500..2500).step_by(250) {
        play(0..2, &[4], async move |simulation, client, _| {
            let (job, host) = job_half_done(simulation, client).await?;
            let life = simulation.world().pause(host);
            simulation.sleep(Duration::from_millis(pause_ms)).await;
            simulation.world().resume(host, life);
            let mut worst: f64 = 0.0;
            while !simulation.auditor().catalog.jobs[&job.id].state.has_ended() {
                worst = worst.max(estimate(client).await?.unwrap_or(0.0));
                simulation.sleep(GLANCE).await;
            }
            assert!(worst < 1e-5, "a pause of {pause_ms} ms threw the residual back from 1e-6 to {worst:.0e}");
            Ok(())
        });
    }
}
