//! A cut on which the tiers only just cope. Jobs side by side see to it that each has another timing.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::Tolerance;
use freewheel_protocol::JobOptions;
use futures::future::try_join_all;

use super::{order, problem, see_certified, submit, tells_of};
use crate::{
    Client, Dice, Fleet, Order, Simulation,
    story::{simulate_story, switches},
};

/// The fleet and the basin are those of the seed that found it.
#[test]
fn no_timing_makes_the_tiers_step_down_on_a_cut_where_they_run_away() {
    for seed in 2..4 {
        let ending =
            Simulation::run(&Fleet::draw(&mut Dice::new(71000855)), Dice::new(seed), async move |simulation| {
                let client = Client::new(&simulation, Dice::new(seed));
                client.await_cluster().await?;
                let basin = problem(&simulation, "basin:side=5,seed=758465,climate=wet", 7);
                let model = client.load(&basin).await?;
                let solve = async |number: u32| {
                    let order = order(&number.to_string(), &basin);
                    let options = JobOptions { tolerance: Tolerance::relative(1e-5), ..order.options };
                    see_certified(&client, client.submit(model, &Rc::new(Order { options, ..order })).await?).await
                };
                try_join_all((0..6).map(solve)).await.map(drop)
            });
        let setbacks = ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).setbacks;
        assert!(setbacks.is_empty(), "seed {seed}: {}", setbacks[0]);
    }
}

/// They once did, by many digits within seconds, with no fault and no other job.
#[test]
fn the_tiers_do_not_run_away_where_every_patch_is_the_whole_model() {
    for seed in 0..12 {
        let ending =
            Simulation::run(&Fleet::draw(&mut Dice::new(92000803)), Dice::new(seed), async move |simulation| {
                let client = Client::new(&simulation, Dice::new(seed));
                client.await_cluster().await?;
                let basin = problem(&simulation, "basin:side=5,seed=840235,climate=wet", 6);
                let job = client.see_through(submit(&client, &order("tiny", &basin)).await?).await?;
                assert!(!tells_of(&job, "ran away"), "the tiers ran away");
                Ok(())
            });
        ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}

/// The first night of `--switches` 94000056, without its storm. It is one block, so timing hardly comes into it.
#[test]
fn a_guess_from_which_the_nonlinear_tiers_cycle_is_set_aside() {
    let ending = simulate_story(94000056, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let _for_the_storm = dice.fork();
        switches::work_through(simulation, Duration::ZERO, dice).await
    });
    let counts = ending.unwrap_or_else(|breach| panic!("{breach}")).counts;
    assert!(!counts.contains_key("setbacks that happen in peace too"), "the job stepped down in peace");
}
