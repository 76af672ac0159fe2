//! What a seed stands for: a fleet, its users' work, and what goes wrong meanwhile.

mod faults;
mod trials;
mod users;

use std::{panic::catch_unwind, time::Duration};

use futures::future::try_join;

use crate::{Breach, Client, Dice, Fleet, Promise, Simulation, Statistics};

/// How long repair and collection may take once all else is over.
const TIME_TO_TIDY: Duration = Duration::from_secs(90);

pub fn simulate(seed: u64) -> Result<Statistics, Breach> {
    let run = || {
        let mut dice = Dice::new(seed);
        let fleet = Fleet::draw(&mut dice);
        tracing::info!("{fleet:?}");
        Simulation::run(&fleet, dice.fork(), async move |simulation| tell(&simulation, dice).await)
    };
    catch_unwind(run).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Promise::NoPanic.broken(message.unwrap_or_default().into()))
    })
}

async fn tell(simulation: &Simulation, mut dice: Dice) -> Result<(), Breach> {
    let client = Client::new(simulation, dice.fork());
    match dice.count(0..=19) {
        0 => trials::pause_one_worker(simulation, &client, dice).await?,
        1 => trials::lose_every_copy(simulation, &client, dice).await?,
        _ => _ = try_join(users::work(simulation, dice.fork()), faults::storm(simulation, dice)).await?,
    }
    settle(simulation).await?;
    delete_everything(simulation, &client).await?;
    settle(simulation).await
}

async fn settle(simulation: &Simulation) -> Result<(), Breach> {
    let deadline = simulation.now() + TIME_TO_TIDY;
    loop {
        let verdict = simulation.auditor().judge_disks(&simulation.world());
        if verdict.is_ok() || simulation.now() > deadline {
            return verdict;
        }
        simulation.sleep(Duration::from_millis(100)).await;
    }
}

/// A request that was long on its way may bring back a job or a model that was deleted, so the store says what is left.
async fn delete_everything(simulation: &Simulation, client: &Client) -> Result<(), Breach> {
    loop {
        let catalog = simulation.auditor().catalog.clone();
        match (catalog.jobs.values().next(), catalog.models.keys().next()) {
            (Some(job), _) if job.state.has_ended() => client.delete_job(job.id).await?,
            (Some(job), _) => client.cancel(job.id).await?,
            (None, Some(&model)) => client.delete_model(model).await?,
            (None, None) => return Ok(()),
        }
    }
}
