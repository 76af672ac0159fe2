//! A large job does not go at the pace of a machine that is only somewhat slow.

use std::time::Duration;

use freewheel_protocol::JobState;
use futures::future::try_join;

use super::{order, problem, submit, tells_of};
use crate::{Client, Dice, Fleet, Node, Simulation, story::faults::storm};

/// The seconds that a job takes on six machines, one of which turns slower after so many, and whether blocks were moved.
fn time(seed: u64, throttle: f64, after_s: f64, is_stormy: bool) -> (f64, bool) {
    let mut dice = Dice::new(seed);
    let (sites, task, quick) = (vec![vec![(1, 1.0); 6]], Duration::from_millis(20), Duration::from_micros(200));
    let checkpoint_interval = Duration::from_secs(600);
    let fleet = Fleet {
        sites,
        task,
        mishaps: 0.0,
        reaction: quick,
        sync: quick,
        checkpoint_interval,
        ..Fleet::draw(&mut dice)
    };
    let (tell, outcome) = std::sync::mpsc::channel();
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        let basin = problem(&simulation, &format!("basin:side=256,seed={seed}"), 256);
        client.load(&basin).await?;
        simulation.sleep(Duration::from_secs(5)).await;
        let began = simulation.now();
        let work = async {
            let job = client.see_through(submit(&client, &order("night", &basin)).await?).await?;
            assert_eq!(job.state, JobState::Converged, "seed {seed}");
            let seconds = (simulation.now() - began).as_secs_f64();
            tell.send((seconds, tells_of(&job, "even out the load"))).expect("it is awaited");
            Ok(())
        };
        let trouble = async {
            simulation.sleep(Duration::from_secs_f64(after_s)).await;
            simulation.world()[Node(3)].throttle = throttle;
            if is_stormy { storm(&simulation, dice.fork()).1.await.map(drop) } else { Ok(()) }
        };
        try_join(work, trouble).await.map(drop)
    });
    let ending = ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    assert!(ending.setbacks.is_empty(), "seed {seed}: {}", ending.setbacks[0]);
    outcome.recv().expect("the story has ended")
}

#[test]
fn a_machine_at_half_speed_costs_a_job_under_two_thirds_of_what_waiting_for_it_would() {
    let (even_s, _) = time(1, 1.0, 0.0, false);
    for after_s in [0.0, 0.25 * even_s] {
        let (seconds, has_moved) = time(1, 2.0, after_s, false);
        assert!(
            has_moved && seconds - even_s < 2.0 / 3.0 * (even_s - after_s),
            "{seconds} s for {even_s}, after {after_s}"
        );
    }
}

#[test]
fn a_job_whose_blocks_are_being_moved_is_certified_in_a_storm() {
    let seeds = std::env::var("FREEWHEEL_STORMS").map_or(1, |count| count.parse().expect("it is a number"));
    (0..seeds).for_each(|seed| _ = time(seed, 2.0, 0.0, true));
}
