//! Guests make a job quicker, cost little when they go, and change nothing about where its result lies.

use std::{collections::BTreeMap, time::Duration};

use freewheel_iteration::UnitId;
use freewheel_protocol::{JobRecord, Reply, Request};
use futures::future::try_join;

use super::{order, problem, see_certified, submit};
use crate::{Breach, Client, Dice, Fleet, Node, Simulation, story::repair::destroy, world::Death};

/// On one site of four machines in two racks.
fn play<T: 'static>(seed: u64, scene: impl AsyncFnOnce(&Simulation, &Client) -> Result<T, Breach> + 'static) -> T {
    let (mut dice, quick) = (Dice::new(seed), Duration::from_micros(200));
    let fleet = Fleet {
        sites: vec![vec![(1, 1.0); 4]],
        racks: 2,
        task: Duration::from_millis(40),
        mishaps: 0.0,
        reaction: quick,
        sync: quick,
        transaction: Duration::from_millis(10),
        checkpoint_interval: Duration::from_secs(600),
        ..Fleet::draw(&mut dice)
    };
    let (tell, outcome) = std::sync::mpsc::channel();
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let client = Client::new(&simulation, dice.fork());
        client.await_cluster().await?;
        simulation.sleep(Duration::from_secs(1)).await;
        tell.send(scene(&simulation, &client).await?).ok();
        Ok(())
    });
    let ending = ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    assert!(ending.setbacks.is_empty(), "seed {seed}: {}", ending.setbacks[0]);
    outcome.recv().expect("the story has ended")
}

async fn allocate(simulation: &Simulation, count: usize) -> Vec<Node> {
    let mut guests = Vec::new();
    for _ in 0..count {
        guests.push(simulation.world().add_guest(0, 1.0));
        simulation.sleep(Duration::from_millis(10)).await;
    }
    simulation.sleep(Duration::from_millis(100)).await;
    guests
}

/// With its seconds.
async fn night(simulation: &Simulation, client: &Client, key: &str) -> Result<(JobRecord, f64), Breach> {
    let basin = problem(simulation, "basin:side=128", 96);
    client.load(&basin).await?;
    let began = simulation.now();
    let job = see_certified(client, submit(client, &order(key, &basin)).await?).await?;
    Ok((job, (simulation.now() - began).as_secs_f64()))
}

async fn units_of_guests(client: &Client) -> Result<BTreeMap<Node, Vec<UnitId>>, Breach> {
    let Ok(Reply::Workers(guests, _)) = client.ask(Request::Guests { site: Fleet::site_name(0) }).await? else {
        panic!("a lead lists its guests");
    };
    Ok(guests.into_iter().map(|guest| (Node::of(guest.id), guest.units)).collect())
}

/// Of sixteen guests, at each of these parts of the time that the job takes in peace.
fn cut_the_power_of_half(moments: &[f64]) {
    let seconds = |cut_after: Option<f64>| {
        play(1, async move |simulation, client| {
            let guests = allocate(simulation, 16).await;
            client.load(&problem(simulation, "basin:side=128", 96)).await?;
            let cut = async {
                simulation.sleep(Duration::from_secs_f64(cut_after.unwrap_or(0.0))).await;
                guests
                    .iter()
                    .step_by(2)
                    .filter(|_| cut_after.is_some())
                    .for_each(|&guest| destroy(simulation, guest, true));
                Ok(())
            };
            Ok(try_join(night(simulation, client, "night"), cut).await?.0.1)
        })
    };
    let calm = seconds(None);
    let ratios = Vec::from_iter(moments.iter().map(|moment| seconds(Some(moment * calm)) / calm));
    println!("{calm:.1} s, and then {ratios:.2?} times that");
    assert!(ratios.iter().all(|&ratio| ratio <= 2.0), "more than doubled: {ratios:?}");
}

#[test]
fn a_power_cut_of_half_the_guests_at_most_doubles_a_job() {
    cut_the_power_of_half(&[0.2, 0.5, 0.8]);
}

#[test] // N430
#[should_panic(expected = "more than doubled")]
fn and_so_does_one_near_the_end_of_a_job_without_a_checkpoint() {
    cut_the_power_of_half(&[0.9]);
}

#[test]
fn guests_that_come_just_before_a_job_or_just_after_take_most_of_it() {
    for come_first in [true, false] {
        let [alone, helped] = play(2, async move |simulation, client| {
            let alone = night(simulation, client, "alone").await?.1;
            allocate(simulation, if come_first { 28 } else { 0 }).await;
            let late = async {
                simulation.sleep(Duration::from_secs(1)).await;
                Ok(allocate(simulation, if come_first { 0 } else { 28 }).await)
            };
            Ok([alone, try_join(night(simulation, client, "helped"), late).await?.0.1])
        });
        println!("{alone:.1} s alone, and {helped:.1} s with eight times the machines");
        assert!(helped < alone / 4.0, "{helped} s for {alone}");
    }
}

#[test]
fn a_result_of_guests_is_certified_in_two_racks_and_a_new_lead_leaves_them_their_units() {
    play(3, async |simulation, client| {
        allocate(simulation, 12).await;
        let (job, _) = night(simulation, client, "night").await?;
        simulation.auditor().judge_racks(job.id, &simulation.world())?;
        let (before, lead) = (units_of_guests(client).await?, simulation.world().seated("lead/")[0]);
        simulation.world().crash(lead, Death::PowerLoss);
        simulation.sleep(Duration::from_secs(10)).await;
        let after = units_of_guests(client).await?;
        let kept = |(guest, units): (_, &Vec<_>)| units.iter().filter(|unit| after[guest].contains(unit)).count();
        let (kept, all) = (before.iter().map(kept).sum::<usize>(), before.values().map(Vec::len).sum::<usize>());
        assert!(all > 64 && kept == all, "{kept} of {all}");
        Ok(())
    });
}
