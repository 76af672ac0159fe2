//! A night that starts from the last one's result waits neither for its slowest machine nor for a disk.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use futures::future::try_join;

use super::{order, play, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Order, Simulation, Source, story::faults::storm};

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

/// The mean sweeps of the blocks, a third of the delay after the night was asked for. It must then be certified.
async fn early_sweeps(simulation: &Simulation, client: &Client, night: Order, delay: impl Fn()) -> Result<f64, Breach> {
    let (model, Source::File(rhs)) = (client.load(&night.problem).await?, &night.rhs) else { unreachable!() };
    delay();
    let look = async {
        simulation.sleep(DELAY / 3).await;
        Ok(client.cluster().await?.activities[0].sweeps)
    };
    let (_, sweeps) = try_join(client.make(client.night(model, &night, rhs)), look).await?;
    see_certified(client, client.submit(model, &Rc::new(night)).await?).await?;
    Ok(sweeps)
}

#[test]
fn its_blocks_sweep_while_one_machine_has_yet_to_begin() {
    play(0..3, &[3, 3], async |simulation, client, _| {
        let night = first_night(simulation, client, 1).await?;
        let delay = || {
            let mut world = simulation.world();
            let leads = world.seated("lead/");
            let victim = world.nodes().find(|node| !leads.contains(node)).expect("some follow");
            world[victim].next_step_stalls = DELAY;
        };
        let sweeps = early_sweeps(simulation, client, night, delay).await?;
        assert!(sweeps > 2.0, "{sweeps}");
        Ok(())
    });
}

#[test]
fn its_blocks_sweep_while_no_disk_answers() {
    play(0..3, &[3, 3], async |simulation, client, _| {
        let night = first_night(simulation, client, 1).await?;
        let delay = || {
            let (until, mut world) = (simulation.now() + DELAY, simulation.world());
            Vec::from_iter(world.nodes()).into_iter().for_each(|node| world[node].disk.stalled_until = until);
        };
        let sweeps = early_sweeps(simulation, client, night, delay).await?;
        assert!(sweeps > 2.0, "{sweeps}");
        Ok(())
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
