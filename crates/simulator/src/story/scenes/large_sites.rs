//! A fault in the middle of a job is noticed about as soon among hundreds of machines as among dozens.

use std::time::Duration;

use freewheel_iteration::Method;
use freewheel_protocol::{JobOptions, JobRecord};

use super::{order, problem, submit, takeovers::estimate};
use crate::{Breach, Client, Dice, Fleet, Node, Order, Simulation, world::Death};

const GLANCE: Duration = Duration::from_millis(50);

/// The scene begins once a long job is under way, and is given the lead.
fn play(seed: u64, machines: usize, scene: impl AsyncFn(&Simulation, &Client, Node) -> Result<(), Breach> + 'static) {
    let mut dice = Dice::new(seed);
    let (sites, task, quick) = (vec![vec![(1, 1.0); machines]], Duration::from_millis(40), Duration::from_micros(200));
    let usual = Fleet::draw(&mut dice);
    let fleet = Fleet { sites, task, mishaps: 0.0, reaction: quick, sync: quick, transaction: 50 * quick, ..usual };
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        simulation.sleep(Duration::from_secs(3)).await;
        let usual = order("long", &problem(&simulation, "basin:side=24", 36));
        let options = JobOptions { method: Some(Method::GaussSeidel), ..usual.options };
        let JobRecord { id, .. } = submit(&client, &Order { options, ..usual }).await?;
        while estimate(&client).await?.is_none() {
            simulation.sleep(GLANCE).await;
        }
        let lead = simulation.world().seated("lead/")[0];
        scene(&simulation, &client, lead).await?;
        client.cancel(id).await
    });
    ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
}

async fn is_replaced_within(simulation: &Simulation, lead: Node, limit: Duration) -> bool {
    simulation.sleep(limit).await;
    simulation.world().seated("lead/") != [lead]
}

#[test]
fn a_silent_worker_and_a_silent_lead_are_soon_missed_among_hundreds() {
    play(0, 320, async |simulation, client, lead| {
        simulation.world().crash(Node(if lead == Node(100) { 101 } else { 100 }), Death::PowerLoss);
        simulation.sleep(Duration::from_millis(1600)).await;
        assert_eq!(client.cluster().await?.sites[0].workers, 319);
        assert_eq!(simulation.world().seated("lead/"), [lead]);
        simulation.world().crash(lead, Death::PowerLoss);
        assert!(is_replaced_within(simulation, lead, Duration::from_millis(2200)).await);
        Ok(())
    });
}

#[test]
fn a_slow_lead_gives_up_its_seat_only_where_it_has_much_to_relay() {
    for (seed, machines) in [(0, 12), (1, 36), (2, 36)] {
        play(seed, machines, async move |simulation, _, lead| {
            simulation.world()[lead].throttle = 5.0;
            assert_eq!(is_replaced_within(simulation, lead, Duration::from_secs(4)).await, machines == 36);
            Ok(())
        });
    }
}
