//! Users at work: every kind of job, some at once, some cancelled, some sent twice.

use std::{rc::Rc, time::Duration};

use freewheel_certificate::{Norm, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::Layout;
use freewheel_protocol::{JobId, JobOptions, JobState};
use futures::future::{try_join, try_join_all};

use crate::{
    Breach, Client, Dice, Fleet, Order, Problem, Simulation, Source,
    audit::{HOPELESS, require},
};

const MOST_JOBS: usize = 6;

/// The users keep the cluster busy at least until this time.
pub(super) async fn work(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    let fleet = simulation.world().fleet.clone();
    let sites = fleet.shares();
    let common = Rc::new(Problem::draw("common", &sites, &fleet, &mut dice));
    let users = (0..dice.pick(&[1, 1, 1, 2])).map(|user| {
        let own = (user > 0 && dice.chance(0.5)).then(|| {
            Problem::draw(
                "own",
                &sites[..dice.count(1..=sites.len())],
                &Fleet { blocks: 1, ..fleet.clone() },
                &mut dice,
            )
        });
        user_works(simulation, user, own.map_or(common.clone(), Rc::new), until, dice.fork())
    });
    try_join_all(users).await.map(drop)
}

async fn user_works(
    simulation: &Simulation,
    user: usize,
    problem: Rc<Problem>,
    until: Duration,
    mut dice: Dice,
) -> Result<(), Breach> {
    let client = Client::new(simulation, dice.fork());
    client.await_cluster().await?;
    let (model, mut certified) = (client.load(&problem).await?, None);
    let fleet = simulation.world().fleet.clone();
    let least = dice.pick(&[1, 1, 1, 2]);
    for number in (0..MOST_JOBS).take_while(|&number| number < least || simulation.now() < until) {
        let order = Rc::new(draw_order(format!("{user}-{number}"), &problem, certified, &fleet, &mut dice));
        let job = client.submit(model, &order);
        let job = if dice.chance(0.15) {
            let (job, again) = try_join(job, client.submit(model, &order)).await?;
            require!(EndsOnce, job.id == again.id, "one key gave jobs {} and {}", job.id, again.id);
            job
        } else {
            job.await?
        };
        if dice.chance(0.1) {
            simulation.sleep(dice.seconds(0.01, 1.5)).await;
            client.cancel(job.id).await?;
        }
        let job = client.see_through(job).await?;
        if dice.chance(0.2) {
            client.delete_job(job.id).await?;
        } else if job.state == JobState::Converged {
            certified = Some(job.id);
        }
    }
    Ok(())
}

pub(super) fn draw_order(
    key: String,
    problem: &Rc<Problem>,
    certified: Option<JobId>,
    fleet: &Fleet,
    dice: &mut Dice,
) -> Order {
    let near_rhs = |dice: &mut Dice| Source::File(problem.rhs.iter().map(|b| b * dice.between(0.5, 1.5)).collect());
    let rhs = match dice.count(0..=19) {
        0 => Source::File(vec![0.0; problem.rhs.len()]),
        1..=5 => near_rhs(dice),
        6..=12 if problem.gallery.is_some() => Source::Night(dice.count(1..=9) as u32),
        _ => Source::Default,
    };
    let guess = match (dice.count(0..=4), certified) {
        (0, _) => Source::File(problem.rhs.iter().map(|_| dice.between(-1.0, 1.0)).collect()),
        (1 | 2, Some(job)) => Source::ResultOf(job),
        _ => Source::Default,
    };
    let is_zero = matches!(&rhs, Source::File(b) if b.iter().all(|&b| b == 0.0));
    let relative = if problem.is_easy && !is_zero && dice.chance(0.03) { HOPELESS } else { dice.scale(1e-9, 1e-4) };
    let mut ladder = Method::ladder(&problem.layout);
    ladder.retain(|&method| fleet.is_varied || method != Method::Krylov);
    let method = dice.pick(&ladder[..(ladder.len() - usize::from(!problem.is_easy)).max(1)]);
    let mut options = JobOptions {
        tolerance: Tolerance { relative, absolute: if is_zero { 1e-6 } else { 0.0 }, ..Tolerance::default() },
        time_limit_s: dice.chance(0.05).then(|| dice.scale(0.05, 3.0)),
        status_share: None,
        method: dice.chance(0.4).then_some(method),
        audit: dice.chance(0.5),
        priority: Default::default(),
        keep_last: None,
    };
    if fleet.is_varied && !is_zero && relative != HOPELESS {
        options.tolerance = draw_tolerance(relative, problem, &guess, dice);
    }
    let Layout { unknowns, symmetric, overlap, blocks, .. } = &*problem.layout;
    let is_guessed = !matches!(guess, Source::Default);
    tracing::info!(is_guessed, unknowns, symmetric, overlap, blocks = blocks.len(), ?problem.gallery, "order {key}: {options:?}");
    Order { key, problem: problem.clone(), rhs, guess, options, member: None, weight: None }
}

fn draw_tolerance(factor: f64, problem: &Problem, guess: &Source, dice: &mut Dice) -> Tolerance {
    let none = Tolerance { norm: dice.pick(&[Norm::Two, Norm::Max]), ..Tolerance::default() };
    match dice.count(0..=3) {
        // An earlier result may be so good that float64 leaves nothing to gain.
        0 if !matches!(guess, Source::ResultOf(_)) => Tolerance { reduction: factor, ..none },
        1 => {
            // On a basin, rounding alone makes the bound some millimetres.
            let max_error = Some(dice.scale(1.0, 100.0) * if problem.is_easy { 1e-6 } else { 0.1 });
            Tolerance { relative: dice.pick(&[0.0, factor]), max_error, ..none }
        }
        _ => Tolerance { relative: factor, ..none },
    }
}
