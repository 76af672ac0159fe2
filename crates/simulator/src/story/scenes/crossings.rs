//! How often a job waits for the slow link, on a fleet where nothing else takes any time.

use std::{rc::Rc, time::Duration};

use freewheel_protocol::{Catalog, JobRecord, JobState, MakingRequest, Reply, Request, keys};

use super::{order, problem, see_certified};
use crate::{Breach, Client, Dice, Fleet, Node, Order, Simulation, Source};

const CROSSING: Duration = Duration::from_millis(400);

fn play(scene: impl AsyncFn(&Simulation, &Client, Node) -> Result<(), Breach> + Copy + 'static) {
    for seed in 0..2 {
        let (mut dice, moment) = (Dice::new(seed), Duration::from_millis(1));
        let fleet = Fleet {
            sites: vec![vec![(1, 1.0); 2]; 3],
            far_delay: CROSSING,
            far_bytes_per_s: 1e9,
            mishaps: 0.0,
            task: 8 * moment,
            sync: moment,
            transaction: moment,
            reaction: moment / 10,
            checkpoint_interval: Duration::from_secs(300),
            ..Fleet::draw(&mut dice)
        };
        let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
            let client = Client::new(&simulation, dice.fork());
            client.await_cluster().await?;
            simulation.sleep(20 * CROSSING).await;
            scene(&simulation, &client, super::far_lead(&simulation)).await
        });
        ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}

fn crossings_since(simulation: &Simulation, then: Duration) -> f64 {
    (simulation.now() - then).div_duration_f64(CROSSING).round()
}

async fn until(simulation: &Simulation, has_happened: impl Fn() -> bool) {
    while !has_happened() {
        simulation.sleep(CROSSING / 100).await;
    }
}

fn catalog(simulation: &Simulation) -> Catalog {
    Catalog::decode(&simulation.world().store.contents.read(keys::CATALOG)).expect("it can be read")
}

/// The store takes no time here. A real one adds two crossings to the commit.
#[test]
fn a_far_client_hears_of_an_end_five_crossings_after_the_last_call() {
    play(async |simulation, client, far| {
        let basin = problem(simulation, "basin:side=24,seed=1", 6);
        let job = client.submit(client.load(&basin).await?, &Rc::new(order("first", &basin))).await?;
        let ended = || JobRecord::clone(&catalog(simulation).jobs[&job.id]);
        until(simulation, || ended().state == JobState::Converged).await;
        let (report, committed_at) = (ended().report.expect("it is certified"), simulation.now());
        // Two are the order and the accord, during which the blocks go on sweeping. Two are the borders and the tallies.
        assert_eq!(((ended().elapsed_s - report.called_s) / CROSSING.as_secs_f64()).round(), 4.0);

        simulation.sleep(CROSSING).await;
        let witness = Request::Witness(catalog(simulation).lineage.confirmations());
        let reply = simulation.world().call(far, witness, 10 * CROSSING);
        assert!(matches!(reply.await, Ok(Ok(Reply::Done))));
        assert_eq!(crossings_since(simulation, committed_at), 1.0);
        Ok(())
    });
}

#[test]
fn a_night_is_made_at_every_site_two_crossings_after_it_is_asked_for_and_keeps_that_run() {
    play(async |simulation, client, far| {
        let basin = problem(simulation, "basin:side=24,seed=1", 6);
        let (model, rhs) = (client.load(&basin).await?, Vec::from_iter(basin.rhs.iter().map(|b| 0.5 * b)));
        let night = Rc::new(Order { rhs: Source::File(rhs.clone()), ..order("night", &basin) });
        let (known, asked_at) = (catalog(simulation).models[&model].rhs.id, simulation.now());
        let making = client.night(model, &night, &rhs);
        let (nonce, begun) = (making.nonce, simulation.world().call(far, Request::Make(making.into()), 10 * CROSSING));
        until(simulation, || {
            let world = simulation.world();
            world.nodes().all(|node| world[node].disk.synced.keys().any(|name| name.dataset > known))
        })
        .await;
        assert_eq!(crossings_since(simulation, asked_at), 2.0);

        let drafted = simulation.world().jobs_with_runs()[0].id;
        assert!(matches!(begun.await, Ok(Ok(Reply::Making(_)))));
        let made = simulation.world().call(far, Request::WatchMaking(nonce), 10 * CROSSING);
        assert!(matches!(made.await, Ok(Ok(Reply::Made(Some(Ok(_)))))));
        assert_eq!(crossings_since(simulation, asked_at), 4.0);
        simulation.sleep(CROSSING).await;
        assert!(client.cluster().await?.activities[0].sweeps > 0.0 && catalog(simulation).jobs.is_empty());
        assert_eq!(see_certified(client, client.submit(model, &night).await?).await?.id, drafted);
        Ok(())
    });
}

/// The auditor holds the result against the vector that was submitted.
#[test]
fn a_night_that_was_made_wrongly_is_solved_as_submitted_and_one_that_never_comes_leaves_nothing() {
    play(async |simulation, client, far| {
        let basin = problem(simulation, "basin:side=24,seed=1", 6);
        let (model, rhs) = (client.load(&basin).await?, Vec::from_iter(basin.rhs.iter().map(|b| 0.5 * b)));
        let night = |key| Rc::new(Order { rhs: Source::File(rhs.clone()), ..order(key, &basin) });
        let begin = |making: MakingRequest| drop(simulation.world().call(far, Request::Make(making.into()), CROSSING));
        begin(client.night(model, &night("wrong"), &basin.rhs));
        simulation.sleep(8 * CROSSING).await;
        see_certified(client, client.submit(model, &night("wrong")).await?).await?;

        begin(client.night(model, &night("never"), &rhs));
        simulation.sleep(8 * CROSSING).await;
        assert_eq!(simulation.world().jobs_with_runs().len(), 1);
        simulation.sleep(Duration::from_secs(20)).await;
        assert!(simulation.world().jobs_with_runs().is_empty() && catalog(simulation).jobs.len() == 1);

        let refused = client.night(model, &night("refused"), &rhs);
        begin(refused.clone());
        simulation.sleep(8 * CROSSING).await;
        assert_eq!(simulation.world().jobs_with_runs().len(), 1);
        assert_eq!(client.ask(Request::EndMaking(refused.nonce)).await?, Ok(Reply::Done));
        assert!(simulation.world().jobs_with_runs().is_empty());
        Ok(())
    });
}
