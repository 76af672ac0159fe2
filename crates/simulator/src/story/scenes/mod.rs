//! Tests that each stage one fault at one moment, which a storm would seldom hit or could not judge.

mod audits;
mod batches;
mod copies;
mod crossings;
mod expiry;
mod floor;
mod guests;
mod identity;
mod large_sites;
mod long_work;
mod memory;
mod newton;
mod pauses;
mod polishing;
mod queue;
mod relief;
mod repair;
mod repeats;
mod resting;
mod restoring;
mod runaways;
mod seats;
mod sickness;
mod slowness;
mod standbys;
mod storage;
mod store;
mod succession;
mod takeovers;
mod threads;
mod uploads;
mod warm_nights;

use std::{ops::Range, rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_model::Gallery;
use freewheel_protocol::{JobOptions, JobRecord, JobState};

use crate::{Breach, Client, Dice, Fleet, Node, Order, Problem, Simulation, Source, Statistics};

/// Plays a scene once for each seed, under the auditor's eyes, on so many machines at each site. No method may fail.
fn play(
    seeds: Range<u64>,
    machines: &[usize],
    scene: impl AsyncFn(&Simulation, &Client, &mut Dice) -> Result<(), Breach> + Copy + 'static,
) -> Statistics {
    play_in_racks(seeds, machines, 0, scene)
}

fn play_in_racks(
    seeds: Range<u64>,
    machines: &[usize],
    racks: usize,
    scene: impl AsyncFn(&Simulation, &Client, &mut Dice) -> Result<(), Breach> + Copy + 'static,
) -> Statistics {
    let mut statistics = Statistics::default();
    for seed in seeds {
        let mut dice = Dice::new(seed);
        let fleet = Fleet {
            sites: machines.iter().map(|&machines| vec![(1, 1.0); machines]).collect(),
            racks,
            far_delay: Duration::from_millis(40),
            far_bytes_per_s: 3e5,
            mishaps: 0.0,
            task: Duration::from_millis(3),
            transaction: Duration::from_millis(10),
            checkpoint_interval: Duration::from_secs(30),
            ..Fleet::draw(&mut dice)
        };
        let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
            let client = Client::new(&simulation, dice.fork());
            client.await_cluster().await?;
            scene(&simulation, &client, &mut dice).await
        });
        let ending = ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(ending.setbacks.is_empty(), "seed {seed}: {}", ending.setbacks[0]);
        statistics.include(ending.statistics);
    }
    statistics
}

fn problem(simulation: &Simulation, name: &str, blocks: usize) -> Rc<Problem> {
    let gallery: Gallery = name.parse().expect("it is in the gallery");
    Rc::new(Problem::from_gallery(name, gallery, blocks, &simulation.world().fleet.shares()))
}

fn order(key: &str, problem: &Rc<Problem>) -> Order {
    let tolerance = Tolerance::relative(1e-7);
    let options = JobOptions {
        tolerance,
        time_limit_s: None,
        status_share: None,
        method: None,
        audit: false,
        priority: Default::default(),
        keep_last: None,
    };
    Order {
        key: key.into(),
        problem: problem.clone(),
        rhs: Source::Default,
        guess: Source::Default,
        options,
        member: None,
        weight: None,
    }
}

async fn submit(client: &Client, order: &Order) -> Result<JobRecord, Breach> {
    client.submit(client.load(&order.problem).await?, &Rc::new(order.clone())).await
}

async fn see_certified(client: &Client, mut job: JobRecord) -> Result<JobRecord, Breach> {
    while job.state != JobState::Converged {
        assert!(!job.state.has_ended(), "job {} was not certified: {:?} after {:?}", job.id, job.message, job.events);
        job = client.watch(&job).await?.unwrap_or(job);
    }
    Ok(job)
}

fn far_lead(simulation: &Simulation) -> Node {
    let world = simulation.world();
    let (coordinator, leads) = (world.seated("coordinator"), world.seated("lead/"));
    leads.into_iter().find(|lead| !coordinator.contains(lead)).expect("there are two sites")
}

fn tells_of(job: &JobRecord, words: &str) -> bool {
    job.events.iter().any(|event| event.text.contains(words))
}
