//! Iteration never waits for the store, and no answer is older than what the store has.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::BlockId;
use freewheel_protocol::{JobOptions, Reply, Request};
use futures::future::try_join;

use super::{order, play, problem, see_certified, submit};
use crate::{Breach, Client, Fleet, Order, story::trials::LONGEST_REST, world::Cue};

#[test]
fn blocks_iterate_on_while_nobody_can_reach_a_majority() {
    for method in [Method::Tiers, Method::Plain] {
        play(0..3, &[2, 2], async move |simulation, client, _| {
            let order = order("unheard", &problem(simulation, "cube:side=14,seed=1", 8));
            let options = JobOptions { method: Some(method), status_share: Some(1.0), ..order.options };
            let order = Order { options, ..order };
            let nodes = Vec::from_iter(simulation.world().nodes());
            nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 40.0));
            let job = submit(client, &order).await?;
            simulation.world().store.out_of_reach.extend(&nodes);
            // The coordinator's next write fails, and it leaves an office that nobody can take.
            while client.ask_once(Request::Cluster).await?.is_ok() {}
            let before = block_residuals(client).await?;
            nodes.iter().for_each(|&node| _ = simulation.world().take_longest_rest(node));

            simulation.sleep(Duration::from_secs(30)).await;
            assert!(client.ask_once(Request::Cluster).await?.is_err(), "somebody still coordinates");
            let after = block_residuals(client).await?;
            assert!(
                after.len() == 8 && after.iter().all(|(block, &it)| it < 1e-3 * before[block]),
                "{before:?}, {after:?}"
            );
            for &node in &nodes {
                let open_rest = simulation.now().saturating_sub(simulation.world().busy_until(node));
                let rest = simulation.world().take_longest_rest(node).max(open_rest);
                assert!(rest <= LONGEST_REST, "{node} stood still for {rest:?}");
            }

            simulation.world().store.out_of_reach.clear();
            see_certified(client, job).await.map(drop)
        });
    }
}

/// The repeat comes when the job's end is in the store, and the coordinator has yet to hear so. The write that then vouches
/// for the answer may take the job to the archive.
#[test]
fn a_repeat_is_not_told_that_a_job_runs_once_it_has_ended() {
    play(0..60, &[3], async |simulation, client, _| {
        let order = Rc::new(order("repeated", &problem(simulation, "basin:side=8", 2)));
        let nodes = Vec::from_iter(simulation.world().nodes());
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 10.0));
        let job = submit(client, &order).await?;
        let repeat = async {
            while !simulation.auditor().catalog.jobs[&job.id].state.has_ended() {
                simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
            }
            simulation.sleep(Duration::from_micros(1)).await;
            assert!(client.submit(job.model, &order).await?.state.has_ended());
            Ok(())
        };
        try_join(client.cancel(job.id), repeat).await.map(drop)
    });
}

/// As the leads have them, who need no store to answer.
async fn block_residuals(client: &Client) -> Result<BTreeMap<BlockId, f32>, Breach> {
    let mut residuals = BTreeMap::new();
    for site in [0, 1].map(Fleet::site_name) {
        if let Ok(Reply::Workers(workers, _)) = client.ask(Request::Workers { site }).await? {
            residuals
                .extend(workers.iter().flat_map(|worker| &worker.progress).map(|view| (view.block, view.residual)));
        }
    }
    Ok(residuals)
}

/// It begins a write as a partition ends. On a bad link, its successor's deltas may come before the news that it has one.
#[test]
fn a_lead_that_has_yet_to_learn_that_it_no_longer_coordinates_does_not_hang() {
    play(0..40, &[2, 2], async |simulation, client, dice| {
        let problem = problem(simulation, "cube:side=4,seed=1", 2);
        for round in 0..4 {
            let job = see_certified(client, submit(client, &order(&round.to_string(), &problem)).await?).await?;
            let old = simulation.world().seated("coordinator")[0];
            {
                let world = &mut *simulation.world();
                let (near, far): (Vec<_>, Vec<_>) = world.nodes().partition(|&it| world[it].site == world[old].site);
                world.note_fault(Duration::from_secs(5));
                world.store.out_of_reach.extend(&near);
                world.network.cuts.extend([(near.clone(), far.clone()), (far, near)]);
            }
            while simulation.world().seated("coordinator") == [old] {
                simulation.wait_for(Some(Cue::Elected), Duration::from_secs(1)).await;
            }
            simulation.sleep(dice.seconds(0.01, 0.2)).await;
            simulation.auditor().expect_deletion(job.id.0);
            let _deletion = {
                let world = &mut *simulation.world();
                (world.network.cuts, world.network.mishaps) = (Vec::new(), 0.3);
                world.call(old, Request::DeleteJob(job.id), Duration::from_secs(5))
            };
            simulation.sleep(dice.seconds(0.5, 1.0)).await;
            let world = &mut *simulation.world();
            (world.store.out_of_reach, world.network.mishaps) = (Vec::new(), 0.0);
        }
        Ok(())
    });
}
