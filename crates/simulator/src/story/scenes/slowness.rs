//! Slow links and other jobs only delay a job: a sound one keeps its method, and a hopeless one still ends.

use std::{cell::Cell, ops::Range, rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::System;
use freewheel_protocol::{JobOptions, JobState, Priority};
use futures::future::{try_join, try_join_all};

use super::{order, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Fleet, Order, Problem, Setback, Simulation, Source};

/// On so many sites, of as many machines each. `FREEWHEEL_SEEDS=0..500` plays other seeds. Returns the failures of methods.
fn play(
    seeds: Range<u64>,
    (sites, task_ms): (usize, u64),
    scene: impl AsyncFn(&Simulation, &Client, u64) -> Result<(), Breach> + Copy + 'static,
) -> Vec<Setback> {
    let play_one = |seed| {
        let mut dice = Dice::new(seed);
        let fleet = Fleet {
            sites: vec![vec![(1, 1.0); sites]; sites],
            far_delay: Duration::from_millis(20),
            far_bytes_per_s: 3e5,
            mishaps: 0.002,
            task: Duration::from_millis(task_ms),
            reaction: Duration::from_micros(200),
            checkpoint_interval: Duration::from_secs(30),
            ..Fleet::draw(&mut dice)
        };
        let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
            let client = Client::new(&simulation, dice.fork());
            client.await_cluster().await?;
            scene(&simulation, &client, seed).await
        });
        ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).setbacks
    };
    let asked = std::env::var("FREEWHEEL_SEEDS").ok().and_then(|text| {
        let (start, end) = text.split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    });
    asked.unwrap_or(seeds).flat_map(play_one).collect()
}

#[test]
fn a_link_that_turns_slow_makes_no_job_step_down() {
    let setbacks = play(0..1, (3, 1), async |simulation, client, seed| {
        let basin = problem(simulation, &format!("basin:side=72,seed={seed}"), 18);
        for key in ["in peace", "on slow links"] {
            let job = see_certified(client, submit(client, &order(key, &basin)).await?).await?;
            assert_eq!(job.method, Method::GridTiers, "seed {seed}, {key}: {:?}", job.events);
            simulation.world().fleet.far_delay *= 4;
        }
        Ok(())
    });
    assert!(setbacks.is_empty(), "{}", setbacks[0]);
}

/// The links turn slow, narrow and lossy by turns, at any moment, while several nights run side by side.
#[test]
fn nor_do_links_that_keep_changing() {
    let setbacks = play(0..1, (3, 1), async |simulation, client, seed| {
        let (mut dice, have_ended) = (Dice::new(seed), Cell::new(false));
        let basin = problem(simulation, &format!("basin:side={},seed={seed}", dice.count(64..=80)), 18);
        let nights = (0..dice.count(1..=3) as u32).map(async |night| {
            let order = Order { rhs: Source::Night(night), ..order(&night.to_string(), &basin) };
            see_certified(client, submit(client, &order).await?).await
        });
        let work = async {
            client.load(&basin).await?;
            try_join_all(nights).await.map(|_| have_ended.set(true))
        };
        let weather = async {
            while !have_ended.get() {
                simulation.sleep(dice.seconds(0.3, 3.0)).await;
                let mut world = simulation.world();
                (world.fleet.far_delay, world.fleet.far_bytes_per_s) = (dice.seconds(0.02, 0.4), dice.scale(1e5, 1e6));
                world.network.mishaps = dice.pick(&[0.0, 0.03]);
            }
            Ok(())
        };
        try_join(work, weather).await.map(drop)
    });
    assert!(setbacks.is_empty(), "{}", setbacks[0]);
}

/// A chain with water put in and no way out, so that every method stalls; or one whose rows outweigh their diagonal, so that
/// relaxation diverges.
fn hopeless(simulation: &Simulation, diverges: bool) -> Order {
    const ROWS: u32 = 60;
    let pull = if diverges { 1.5 } else { 1.0 };
    let links = (1..ROWS).flat_map(|i| [(i - 1, i), (i, i - 1)]);
    let entries = Vec::from_iter(links.flat_map(|(i, j)| {
        let weight = f64::from(1 + i % 3);
        [(i, i, weight), (i, j, -pull * weight)]
    }));
    let system = System::from_triplets(&entries, vec![1.0; ROWS as usize]).expect("it is well formed");
    let key = if diverges { "diverges" } else { "stalls" };
    let order = order(key, &Rc::new(Problem::in_strips(key, &system, 6, 1, &simulation.world().fleet.shares())));
    Order { options: JobOptions { method: Some(Method::Plain), ..order.options }, ..order }
}

/// The simulation itself fails a story that does not end.
async fn see_given_up(client: &Client, order: Order) -> Result<(), Breach> {
    let mut job = submit(client, &order).await?;
    while !job.state.has_ended() {
        job = client.watch(&job).await?.unwrap_or(job);
    }
    assert_eq!(job.state, JobState::NotCertified);
    Ok(())
}

/// At the longer delay, the wait for each round would be taken for a fault on a quick link.
#[test]
fn hopeless_jobs_end_behind_a_link_that_stays_slow() {
    play(0..2, (2, 10), async |simulation, client, seed| {
        let (delay_ms, diverges) = [(300, false), (1100, true)][seed as usize % 2];
        let order = hopeless(simulation, diverges);
        client.load(&order.problem).await?;
        simulation.world().fleet.far_delay = Duration::from_millis(delay_ms);
        see_given_up(client, order).await
    });
}

/// The first site has most voters. Which site coordinates at first is a race.
#[test]
fn only_a_slow_link_moves_the_coordinator_to_most_voters_and_there_it_stays() {
    let statistics = super::play(0..12, &[3, 3], async |simulation, _, dice| {
        let seat = || simulation.world().store.contents.read("seat/coordinator")[0].revision;
        let site = || {
            let world = simulation.world();
            world[world.seated("coordinator")[0]].site
        };
        let (first_term, first_site) = (seat(), site());
        simulation.sleep(Duration::from_secs(30)).await;
        assert_eq!(seat(), first_term);

        simulation.world().fleet.far_delay = dice.seconds(0.3, 2.0);
        simulation.sleep(Duration::from_secs(60)).await;
        let term = seat();
        for _ in 0..60 {
            assert_eq!((site(), seat()), (0, term));
            simulation.sleep(Duration::from_secs(1)).await;
        }
        simulation.auditor().count(format!("began at site {first_site}"));
        Ok(())
    });
    assert!(statistics.counts.contains_key("began at site 1"));
}

#[test]
fn hopeless_jobs_end_on_a_cluster_that_is_never_idle() {
    play(0..2, (2, 10), async |simulation, client, seed| {
        let (basin, have_ended) = (problem(simulation, "basin:side=8,seed=1", 6), Cell::new(false));
        let (priority, users) = [(Priority::Normal, 4), (Priority::High, 1)][seed as usize % 2];
        let keep_busy = async |user| {
            for night in (0..).take_while(|_| !have_ended.get()) {
                let order = order(&format!("{user}-{night}"), &basin);
                let order = Order { options: JobOptions { priority, ..order.options }, ..order };
                see_certified(client, submit(client, &order).await?).await?;
            }
            Ok(())
        };
        let give_up = async {
            let orders = [false, true].map(|diverges| hopeless(simulation, diverges));
            try_join_all(orders.map(|order| see_given_up(client, order))).await?;
            have_ended.set(true);
            Ok(())
        };
        try_join(try_join_all((0..users).map(keep_busy)), give_up).await.map(drop)
    });
}
