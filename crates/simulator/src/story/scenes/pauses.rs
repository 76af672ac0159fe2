//! While some blocks are paused, the others go on lowering their own residuals, whatever the method.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::System;
use freewheel_protocol::{JobOptions, Reply, Request};

use super::{far_lead, order, play, problem, see_certified, submit};
use crate::{
    Breach, Client, Dice, Fleet, Order, Problem, Simulation,
    story::trials::{LONGEST_REST, hosts_of_blocks},
};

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

/// A Laplacian less a shift, on which every relaxation diverges.
fn indefinite(simulation: &Simulation) -> Order {
    const SIDE: u32 = 18;
    let row = |i: u32| {
        let near = [
            (!i.is_multiple_of(SIDE)).then(|| i - 1),
            (i % SIDE < SIDE - 1).then_some(i + 1),
            i.checked_sub(SIDE),
            Some(i + SIDE),
        ];
        near.into_iter().flatten().filter(|&j| j < SIDE * SIDE).map(move |j| (i, j, -1.0)).chain([(i, i, 3.7)])
    };
    let rhs = (0..SIDE * SIDE).map(|i| f64::from(i).sin()).collect();
    let system =
        System::from_triplets(&Vec::from_iter((0..SIDE * SIDE).flat_map(row)), rhs).expect("it is well formed");
    let order =
        order("paused", &Rc::new(Problem::in_strips("shifted", &system, 6, 2, &simulation.world().fleet.shares())));
    Order { options: JobOptions { method: Some(Method::Krylov), ..order.options }, ..order }
}

/// Each of the six workers is tried, and so each lead and the coordinator. It never resumes.
#[test]
fn a_krylov_job_goes_on_and_ends_while_a_worker_stays_paused() {
    for victim in 0..6 {
        let scene = async move |simulation: &Simulation, client: &Client, dice: &mut Dice| {
            let (order, nodes) = (indefinite(simulation), Vec::from_iter(simulation.world().nodes()));
            let job = submit(client, &order).await?;
            while !residual_at(client, 0).await?.is_normal() {
                simulation.sleep(Duration::from_millis(50)).await;
            }
            simulation.sleep(dice.seconds(0.01, 0.5)).await;
            let hosts = hosts_of_blocks(client, &order).await?;
            assert!(!simulation.auditor().catalog.jobs[&job.id].state.has_ended(), "it was over too soon");
            nodes.iter().for_each(|&node| _ = simulation.world().take_longest_rest(node));
            simulation.world().pause(nodes[victim]);

            let job = see_certified(client, job).await?;
            assert_eq!(job.method, Method::Krylov);
            for &host in hosts.iter().filter(|&&host| host != nodes[victim]) {
                let rest = simulation.world().take_longest_rest(host);
                assert!(rest <= LONGEST_REST, "{host} stood still for {rest:?} while worker {victim} was paused");
            }
            Ok(())
        };
        play(0..2, &[3, 3], scene);
    }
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
// A stated limit of the method: its inner products need every block.
#[should_panic(expected = "the residual stood still")]
fn krylov_blocks_gain_while_others_are_paused() {
    assert_gains_during_a_pause(Method::Krylov);
}
