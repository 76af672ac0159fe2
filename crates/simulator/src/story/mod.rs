//! What a seed stands for: a fleet, its users' work, and what goes wrong meanwhile.

mod backup;
mod chain;
mod crowd;
mod disaster;
mod failing;
mod faults;
mod guests;
mod hollows;
mod lost_site;
mod lost_store;
mod put_back;
mod repair;
#[cfg(test)]
mod scenes;
mod series;
mod sickness;
mod switches;
mod trials;
mod users;

use std::{
    panic::{UnwindSafe, catch_unwind},
    time::Duration,
};

use futures::future::try_join;

use crate::{
    Breach, Client, Dice, Fleet, Order, Promise, Setback, Simulation, Source, Statistics,
    audit::require,
    simulation::{Limits, OVERDUE},
};

/// How long repair and collection may take once all else is over.
const TIME_TO_TIDY: Duration = Duration::from_secs(90);
/// The rarer kinds of work are kept to every tenth seed. So adding one leaves alone the seeds that once found bugs.
pub const VARIED_EVERY: u64 = 10;
const RETRIALS: usize = 12;

pub fn simulate(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, tell)
}

/// The seed's fleet goes through a series of time steps in a storm.
pub fn simulate_series(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (last_fault, storm) = faults::storm(simulation, dice.fork());
        try_join(series::step_through(simulation, last_fault, dice), storm).await.map(drop)
    })
}

/// The seed's fleet takes a transient run through a storm, as one series.
pub fn simulate_chain(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (_, storm) = faults::storm(simulation, dice.fork());
        try_join(chain::step_through(simulation, dice, false), storm).await.map(drop)
    })
}

/// The same with a long simulation, most of whose steps the workers take by themselves.
pub fn simulate_march(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (_, storm) = faults::storm(simulation, dice.fork());
        try_join(chain::step_through(simulation, dice, true), storm).await.map(drop)
    })
}

/// The seed's fleet solves a nonlinear grid, night after night, in a storm.
pub fn simulate_switches(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (last_fault, storm) = faults::storm(simulation, dice.fork());
        try_join(switches::work_through(simulation, last_fault, dice), storm).await.map(drop)
    })
}

/// The seed's fleet solves an aquifer whose levels must be surveyed, again and again, in a storm.
pub fn simulate_hollows(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (last_fault, storm) = faults::storm(simulation, dice.fork());
        try_join(hollows::work_through(simulation, last_fault, dice), storm).await.map(drop)
    })
}

/// The seed's fleet serves many users at once, in a storm.
///
/// A crowd may have more work than fits in a story. Its limit is then set by the same story's time without the storm.
/// Either time varies by half with a millisecond's delay, so five delays are tried, and both the sums and the slowest are compared.
pub fn simulate_crowd(seed: u64) -> Result<Statistics, Breach> {
    let tell = |story, has_faults, delay_ms| {
        simulate_story(seed, async move |simulation: &Simulation, _: &Client, mut dice: Dice| {
            simulation.limits.set(Limits { story, ..Limits::USUAL });
            let (last_fault, storm) = faults::storm(simulation, dice.fork());
            if delay_ms > 0 {
                simulation.sleep(Duration::from_millis(delay_ms)).await;
            }
            let work = crowd::work(simulation, last_fault, dice);
            if has_faults { try_join(work, storm).await.map(drop) } else { work.await }
        })
    };
    match tell(Limits::USUAL.story, true, 0) {
        Err(breach) if breach.evidence.starts_with(OVERDUE) => {
            let (mut in_storms, mut in_peace) = (Statistics::default(), Duration::ZERO);
            let mut slowest = [Duration::ZERO; 2];
            // Each story takes most of a minute.
            let pair = |delay_ms| [true, false].map(|has_faults| tell(2 * Limits::USUAL.story, has_faults, delay_ms));
            let pairs = std::thread::scope(|scope| {
                [0, 1, 2, 3, 4].map(|delay_ms| scope.spawn(move || pair(delay_ms))).map(|thread| thread.join())
            });
            for pair in pairs {
                let [stormy, peaceful] = pair.expect("a story catches its own panics");
                let (stormy, peaceful) = (stormy?, peaceful?.simulated);
                slowest = [slowest[0].max(stormy.simulated), slowest[1].max(peaceful)];
                in_storms.include(stormy);
                in_peace += peaceful;
            }
            let times = format!("five stories took {:.0?}, and {in_peace:.0?} in peace", in_storms.simulated);
            tracing::info!("RETRIAL: {times}");
            require!(Progress, in_storms.simulated <= in_peace.mul_f64(Limits::OVER_PEACE), "{OVERDUE}: {times}");
            let [stormy, peaceful] = slowest;
            let times = format!("the slowest story took {stormy:.0?}, and {peaceful:.0?} in peace");
            require!(Progress, stormy <= peaceful.mul_f64(Limits::OVER_PEACE), "{OVERDUE}: {times}");
            in_storms.counts.insert("crowds given longer".into(), 1);
            Ok(in_storms)
        }
        verdict => verdict,
    }
}

/// The seed's fleet and users, in a storm with disks that give errors.
pub fn simulate_failing_disks(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, mut dice: Dice| {
        let (last_fault, storm) = faults::storm(simulation, dice.fork());
        let faults = try_join(storm, failing::strike(simulation, last_fault, dice.fork()));
        try_join(users::work(simulation, last_fault, dice), faults).await.map(drop)
    })
}

/// The seed's fleet and users, with one fault that lasts.
pub fn simulate_sickness(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, async |simulation: &Simulation, _: &Client, dice| {
        sickness::work_through(simulation, dice).await
    })
}

/// The seed's fleet has an archive and a job that never stops, and loses one machine.
pub fn simulate_repair(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, repair::lose_a_machine)
}

/// The seed's fleet is deceived by a backup of the store, and works on with it.
pub fn simulate_restore(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, backup::go_on_from_a_backup)
}

/// The seed's fleet loses its store under load, and has it restored. In a second story it has its store put back.
pub fn simulate_lost_store(seed: u64) -> Result<Statistics, Breach> {
    let mut statistics = simulate_story(seed, put_back::put_the_store_back)?;
    statistics.include(simulate_story(seed, lost_store::lose_the_store)?);
    Ok(statistics)
}

/// A larger fleet, in racks, keeps its results through the loss of a rack or a site, or through a want of room.
pub fn simulate_disaster(seed: u64) -> Result<Statistics, Breach> {
    simulate_reshaped(seed, disaster::reshape, disaster::outlast)
}

/// The seed's fleet loses a site under a job, goes on without it, and gets it back.
pub fn simulate_lost_site(seed: u64) -> Result<Statistics, Breach> {
    simulate_story(seed, lost_site::lose_a_site)
}

/// The same, but the site may keep one machine, work waits only as long as its move would take, and the model returns unasked.
pub fn simulate_unattended_site(seed: u64) -> Result<Statistics, Breach> {
    simulate_reshaped(seed, |fleet, _| fleet.relocate_after = None, lost_site::lose_a_site)
}

/// The seed's fleet works in a storm, with guests that come and go.
pub fn simulate_guests(seed: u64) -> Result<Statistics, Breach> {
    simulate_reshaped(seed, guests::reshape, guests::work_with_guests)
}

/// From this seed on, workers have several threads.
pub const FIRST_THREADED_SEED: u64 = 1_000_000_000;

fn simulate_story(
    seed: u64,
    story: impl AsyncFnOnce(&Simulation, &Client, Dice) -> Result<(), Breach> + UnwindSafe + 'static,
) -> Result<Statistics, Breach> {
    simulate_reshaped(seed, |_, _| (), story)
}

fn simulate_reshaped(
    seed: u64,
    reshape: fn(&mut Fleet, &mut Dice),
    story: impl AsyncFnOnce(&Simulation, &Client, Dice) -> Result<(), Breach> + UnwindSafe + 'static,
) -> Result<Statistics, Breach> {
    let run = move || {
        let mut dice = Dice::new(seed);
        let mut fleet = Fleet { is_varied: seed.is_multiple_of(VARIED_EVERY), ..Fleet::draw(&mut dice) };
        if seed >= FIRST_THREADED_SEED {
            fleet.threads = dice.pick(&[&[2][..], &[4], &[3, 1, 2], &[1, 8]]);
            fleet.blocks = fleet.blocks.max(dice.pick(&[1, 4, 8]));
        }
        reshape(&mut fleet, &mut dice);
        tracing::info!("{fleet:?}");
        let (world_dice, mut story_dice) = (dice.fork(), dice.fork());
        let mut ending = Simulation::run(&fleet, world_dice, async move |simulation| {
            let client = Client::new(&simulation, story_dice.fork());
            simulation.auditor().time_repairs();
            story(&simulation, &client, story_dice).await?;
            settle(&simulation, &client).await?;
            delete_everything(&simulation, &client).await?;
            settle(&simulation, &client).await
        })?;
        for setback in &ending.setbacks {
            require!(Progress, !setback.is_a_stall(), "with or without faults, {setback}");
            let happens_in_peace = setback.was_in_peace || recurs_in_peace(&ending.fleet, setback, &mut dice)?;
            require!(Progress, happens_in_peace, "never in peace, but here, {setback}");
            *ending.statistics.counts.entry("setbacks that happen in peace too".into()).or_default() += 1;
        }
        Ok(ending.statistics)
    };
    catch_unwind(run).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(Promise::NoPanic.broken(message.unwrap_or_default().into()))
    })
}

async fn tell(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let is_varied = simulation.world().fleet.is_varied;
    match dice.count(0..=19) {
        0 => trials::pause_one_worker(simulation, client, dice).await,
        1 => trials::lose_every_copy(simulation, client, dice).await,
        2 | 3 if is_varied => backup::restore_the_store(simulation, client, dice).await,
        _ => {
            let (last_fault, storm) = faults::storm(simulation, dice.fork());
            try_join(users::work(simulation, last_fault, dice), storm).await.map(drop)
        }
    }
}

/// Whether the same method fails the same job for the same cause, without any fault. An asynchronous method may do so
/// only at some timings.
///
/// Every other retrial starts from zero, as a job does once faults have taken its guess.
fn recurs_in_peace(fleet: &Fleet, setback: &Setback, dice: &mut Dice) -> Result<bool, Breach> {
    let unguessed = Order { guess: Source::Default, ..Order::clone(&setback.order) };
    let job = setback.took.map_or(Limits::USUAL.job, |took| took.div_f64(Limits::OVER_PEACE).min(Limits::USUAL.job));
    for order in [setback.order.clone(), unguessed.into()].into_iter().cycle().take(RETRIALS) {
        let client_dice = dice.fork();
        tracing::info!("RETRIAL of order {} in peace", order.key);
        let ending = Simulation::run(fleet, dice.fork(), async move |simulation| {
            simulation.limits.set(Limits { job, ..Limits::USUAL });
            let client = Client::new(&simulation, client_dice);
            client.await_cluster().await?;
            let job = client.submit(client.load(&order.problem).await?, &order).await?;
            client.see_through(job).await.map(drop)
        })?;
        if ending.setbacks.iter().any(|in_peace| in_peace.explains(setback)) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn settle(simulation: &Simulation, client: &Client) -> Result<(), Breach> {
    let deadline = simulation.now() + TIME_TO_TIDY;
    let mut operator_comes = Some(simulation.now() + TIME_TO_TIDY / 2);
    loop {
        let verdict = simulation.auditor().judge_disks(&simulation.world());
        if verdict.is_ok() || simulation.now() > deadline {
            return verdict;
        }
        let is_untidy = verdict.is_err_and(|breach| matches!(breach.promise, Promise::Tidy));
        if operator_comes.take_if(|at| is_untidy && simulation.now() > *at).is_some() {
            let garbage = simulation.auditor().garbage(&simulation.world());
            if simulation.world().are_in_doubt(&garbage) {
                simulation.auditor().count("unclaimed files deleted by the operator");
                client.delete_unclaimed().await?;
            }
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
