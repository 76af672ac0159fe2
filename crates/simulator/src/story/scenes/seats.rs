//! A large site is led from a machine that has threads enough, and no member of the store.

use std::time::Duration;

use freewheel_protocol::JobState;
use futures::future::try_join;

use super::{order, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Fleet, Node, Simulation, story::faults::storm, world::Death};

const THREADS: &[usize] = &[1, 2, 1, 2, 1, 8];
/// Of those with eight threads, the first has a member of the store.
const BESIDE_THE_STORE: Node = Node(5);
const BEST: [Node; 2] = [Node(11), Node(17)];
const LONG_REST: Duration = Duration::from_secs(45);

fn play(seed: u64, scene: impl AsyncFn(&Simulation, &Client, &mut Dice) -> Result<(), Breach> + 'static) {
    let mut dice = Dice::new(seed);
    let (sites, task) = (vec![vec![(1, 1.0); 18]], Duration::from_millis(3));
    let fleet = Fleet { sites, task, threads: THREADS, mishaps: 0.0, ..Fleet::draw(&mut dice) };
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        simulation.world().store.neighbours.push(BESIDE_THE_STORE);
        simulation.world().crash(BESIDE_THE_STORE, Death::Killed);
        simulation.world().start(BESIDE_THE_STORE);
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        simulation.sleep(Duration::from_secs(8)).await;
        scene(&simulation, &client, &mut dice).await
    });
    ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
}

fn lead(simulation: &Simulation) -> Node {
    simulation.world().seated("lead/")[0]
}

#[test]
fn the_best_machine_comes_to_lead_whichever_started_first_and_the_next_best_follows_it() {
    for seed in 0..6 {
        play(seed, async |simulation, _, _| {
            let first = lead(simulation);
            assert!(BEST.contains(&first), "{first:?}");
            simulation.world().crash(first, Death::PowerLoss);
            simulation.world()[first].retired = true;
            simulation.sleep(Duration::from_secs(4)).await;
            let second = lead(simulation);
            assert!(BEST.contains(&second) && second != first, "{second:?}");
            simulation.world().store.claims.clear();
            simulation.sleep(LONG_REST).await;
            assert!(simulation.world().store.claims.is_empty());
            Ok(())
        });
    }
}

#[test]
fn a_better_machine_that_comes_back_leads_only_once_the_site_is_idle() {
    for seed in 0..3 {
        play(seed, async |simulation, client, _| {
            BEST.into_iter().for_each(|node| simulation.world().crash(node, Death::Killed));
            simulation.sleep(Duration::from_secs(4)).await;
            assert_eq!(lead(simulation), BESIDE_THE_STORE);
            let job = submit(client, &order("long", &problem(simulation, "basin:side=16", 18))).await?;
            BEST.into_iter().for_each(|node| simulation.world().start(node));
            see_certified(client, job).await?;
            assert_eq!(lead(simulation), BESIDE_THE_STORE);
            simulation.sleep(LONG_REST).await;
            assert!(BEST.contains(&lead(simulation)));
            Ok(())
        });
    }
}

#[test]
fn jobs_are_certified_in_a_storm_and_the_seat_then_comes_to_rest() {
    let seeds = std::env::var("FREEWHEEL_STORMS").map_or(2, |count| count.parse().expect("it is a number"));
    for seed in 0..seeds {
        play(seed, async |simulation, client, dice| {
            let weather = storm(simulation, dice.fork()).1;
            let work = async {
                for key in ["first", "second"] {
                    let job = submit(client, &order(key, &problem(simulation, "basin:side=16", 18))).await?;
                    // A storm may destroy every copy of a block, which its user then loads again.
                    assert_eq!(client.see_through(job).await?.state, JobState::Converged);
                    simulation.sleep(dice.seconds(0.1, 40.0)).await;
                }
                Ok(())
            };
            try_join(work, weather).await?;
            simulation.sleep(2 * LONG_REST).await;
            simulation.world().store.claims.clear();
            simulation.sleep(LONG_REST).await;
            assert!(simulation.world().store.claims.is_empty());
            Ok(())
        });
    }
}
