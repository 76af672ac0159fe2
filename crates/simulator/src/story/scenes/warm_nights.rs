//! A night that starts from the last one's result waits neither for its slowest machine nor for a disk.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use futures::future::try_join;

use super::{order, play, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Order, Simulation, Source, story::faults::storm, world::World};

const DELAY: Duration = Duration::from_secs(2);

/// Solves a night, and gives the order for the next.
async fn first_night(simulation: &Simulation, client: &Client, seed: usize) -> Result<Order, Breach> {
    let wetland = problem(simulation, &format!("wetland:side=64,seed={seed}"), 12);
    let first = see_certified(client, submit(client, &order("first", &wetland)).await?).await?;
    assert_eq!(first.method, Method::NonlinearTiers);
    simulation.sleep(DELAY).await;
    let rhs = Source::File(wetland.rhs.iter().map(|b| 0.9 * b).collect());
    Ok(Order { rhs, guess: Source::ResultOf(first.id), ..order("second", &wetland) })
}

/// Blocks must have swept a third of the delay after the night was asked for.
fn sweeps_in_spite_of(delay: fn(&mut World)) {
    let statistics = play(0..6, &[3, 3], async move |simulation, client, _| {
        let night = first_night(simulation, client, 1).await?;
        let (model, Source::File(rhs)) = (client.load(&night.problem).await?, &night.rhs) else { unreachable!() };
        delay(&mut simulation.world());
        let look = async {
            simulation.sleep(DELAY / 3).await;
            client.cluster().await
        };
        // Some coordinators here archive a job at once, and the next then begins only when it is submitted.
        if let Some(run) = try_join(client.make(client.night(model, &night, rhs)), look).await?.1.activities.first() {
            assert!(run.sweeps > 2.0, "{}", run.sweeps);
            simulation.auditor().count("early starts");
        }
        see_certified(client, client.submit(model, &Rc::new(night)).await?).await.map(drop)
    });
    assert!(statistics.counts.contains_key("early starts"));
}

#[test]
fn its_blocks_sweep_while_one_machine_has_yet_to_begin() {
    sweeps_in_spite_of(|world| {
        let leads = world.seated("lead/");
        let victim = world.nodes().find(|node| !leads.contains(node)).expect("some follow");
        world[victim].next_step_stalls = DELAY;
    });
}

#[test]
fn its_blocks_sweep_while_no_disk_syncs() {
    sweeps_in_spite_of(|world| {
        let until = world.now + DELAY;
        Vec::from_iter(world.nodes()).into_iter().for_each(|node| world[node].disk.stalled_until = until);
    });
}

/// `FREEWHEEL_STORMS=100` plays more.
#[test]
fn it_is_certified_in_a_storm() {
    let seeds = std::env::var("FREEWHEEL_STORMS").map_or(3, |count| count.parse().expect("it is a number"));
    play(0..seeds, &[3, 3], async |simulation, client, dice: &mut Dice| {
        let night = first_night(simulation, client, dice.count(1..=1000)).await?;
        let (weather, wait) = (storm(simulation, dice.fork()).1, dice.seconds(0.001, 2.0));
        let work = async {
            simulation.sleep(wait).await;
            see_certified(client, submit(client, &night).await?).await
        };
        try_join(work, weather).await.map(drop)
    });
}
