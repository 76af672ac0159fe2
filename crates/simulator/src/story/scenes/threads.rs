//! Within a worker too, nothing waits for the slowest.

use std::time::Duration;

use super::{order, problem, see_certified, submit};
use crate::{Client, Dice, Fleet, Node, Simulation};

const STALL: Duration = Duration::from_secs(30);

/// How long a job takes beside one of whose tasks stalls on every worker.
fn time_beside_a_stalled_job(threads: &'static [usize]) -> Duration {
    let mut dice = Dice::new(1);
    let (sites, task) = (vec![vec![(1, 1.0); 3]], Duration::from_millis(3));
    let fleet = Fleet { sites, threads, task, mishaps: 0.0, ..Fleet::draw(&mut dice) };
    let (tell, took) = std::sync::mpsc::channel();
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        let [stalled, other] = ["basin:side=48", "basin:side=49"].map(|name| problem(&simulation, name, 12));
        client.load(&other).await?;
        client.load(&stalled).await?;
        simulation.sleep(Duration::from_secs(2)).await;
        (0..3).for_each(|node| simulation.world()[Node(node)].next_step_stalls = STALL);
        let stalled = submit(&client, &order("stalled", &stalled)).await?;
        simulation.sleep(Duration::from_secs(1)).await;
        let began = simulation.now();
        see_certified(&client, submit(&client, &order("other", &other)).await?).await?;
        tell.send(simulation.now() - began).expect("it is awaited");
        see_certified(&client, stalled).await.map(drop)
    });
    ending.unwrap_or_else(|breach| panic!("{breach}"));
    took.recv().expect("the story has ended")
}

#[test]
fn a_task_that_stalls_holds_up_only_a_worker_that_has_no_other_thread() {
    let [alone, among_others] = [&[1], &[3]].map(|threads| time_beside_a_stalled_job(threads));
    assert!(among_others < STALL / 6 && alone > STALL / 2, "{among_others:?} with three threads, {alone:?} with one");
}
