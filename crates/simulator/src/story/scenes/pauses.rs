//! While some blocks are paused, the others go on lowering their own residuals, whatever the method.

use std::time::Duration;

use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, Reply, Request};

use super::{far_lead, order, play, problem, see_certified, submit};
use crate::{Breach, Client, Fleet, Order};

/// A whole site is paused, so that nobody can take its blocks over, and resumes before it counts as absent.
fn assert_gains_during_a_pause(method: Method) {
    play(0..3, &[2, 2], async move |simulation, client, _| {
        let order = order("paused", &problem(simulation, "cube:side=14,seed=1", 8));
        let order = Order { options: JobOptions { method: Some(method), ..order.options }, ..order };
        let nodes = Vec::from_iter(simulation.world().nodes());
        let far = far_lead(simulation);
        let far = simulation.world()[far].site;
        nodes.iter().for_each(|&node| simulation.world().set_slowdown(node, 10.0));
        let job = submit(client, &order).await?;
        while !residual_at(client, 1 - far).await?.is_normal() {
            simulation.sleep(Duration::from_millis(50)).await;
        }
        simulation.sleep(Duration::from_millis(100)).await;

        let paused = Vec::from_iter(nodes.into_iter().filter(|&node| simulation.world()[node].site == far));
        let lives = Vec::from_iter(paused.iter().map(|&node| simulation.world().pause(node)));
        let before = residual_at(client, 1 - far).await?;
        simulation.sleep(Duration::from_secs(6)).await;
        let after = residual_at(client, 1 - far).await?;
        assert!(before.is_normal(), "the job was not under way: {before}");
        assert!(after < (0.1 * before).max(1e-10), "the residual stood still: {before}, and then {after}");
        paused.into_iter().zip(lives).for_each(|(node, life)| simulation.world().resume(node, life));
        see_certified(client, job).await.map(drop)
    });
}

async fn residual_at(client: &Client, site: usize) -> Result<f32, Breach> {
    let Ok(Reply::Workers(workers, _)) = client.ask(Request::Workers { site: Fleet::site_name(site) }).await? else {
        panic!("the site has no workers")
    };
    Ok(workers.iter().flat_map(|worker| &worker.progress).map(|view| view.residual).sum())
}

#[test]
fn plain_blocks_gain_while_others_are_paused() {
    assert_gains_during_a_pause(Method::Plain);
}

#[test]
// W1: a step of the Krylov method needs every block.
#[should_panic(expected = "the residual stood still")]
fn krylov_blocks_gain_while_others_are_paused() {
    assert_gains_during_a_pause(Method::Krylov);
}
