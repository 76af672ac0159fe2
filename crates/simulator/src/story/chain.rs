//! A transient run: a series whose members are time steps, each submitted well before the last has been certified.
//!
//! The story plays the API's feeder. Sometimes there are two, as after a change of coordinator, and sometimes the user
//! cancels the run and takes it up again.

use std::{collections::BTreeMap, rc::Rc, sync::Arc};

use freewheel_certificate::Tolerance;
use freewheel_protocol::{JobOptions, JobState, Membership, ModelId, SeriesRecord, SeriesSpec, SeriesState};
use futures::future::try_join_all;

use super::switches::wetland;
use crate::{Breach, Client, Dice, Order, Problem, Simulation, Source, audit::require};

const WINDOW: usize = 3;
const STEPS: usize = 8;

/// One step's model, and what the user asks of it.
type Step = (ModelId, Order);

pub(super) async fn step_through(simulation: &Simulation, mut dice: Dice) -> Result<(), Breach> {
    let client = Client::new(simulation, dice.fork());
    client.await_cluster().await?;
    let steps = draw_steps(simulation, &client, &mut dice).await?;
    let (model, length) = (steps[0].0, steps.len() as u32);
    let mut spec = SeriesSpec {
        name: "run".into(),
        attempt: 0,
        model,
        plan: String::new(),
        length,
        is_chain: true,
        start: None,
        method: None,
        spared: Vec::new(),
    };
    let (feeders, discards) = (dice.pick(&[1, 1, 2]), dice.chance(0.5));
    let mut cancels_after = dice.chance(0.3).then(|| dice.count(0..=steps.len() - 1));
    let id = client.begin_series(&spec).await?.id;
    let (mut orders, look) = (BTreeMap::new(), || Arc::clone(&simulation.auditor().catalog.series[&id]));
    loop {
        let series = look();
        let vacancies = Vec::from_iter(series.vacancies(WINDOW));
        orders.extend(vacancies.iter().map(|&index| (index, order_of(&series, index, &steps))));
        let submit = |&index: &u32| client.submit(steps[index as usize].0, &orders[&index]);
        try_join_all(vacancies.iter().flat_map(|index| (0..feeders).map(move |_| index)).map(submit)).await?;

        let (series, front) = (look(), series.certified().count());
        if front == steps.len() {
            return client.end_series(&series, SeriesState::Finished).await;
        } else if cancels_after.take_if(|after| *after <= front).is_some() {
            simulation.sleep(dice.seconds(0.01, 1.0)).await;
            client.end_series(&series, SeriesState::Cancelled).await?;
            spec.attempt += 1;
            let (before, after) = (look().certified().count(), client.begin_series(&spec).await?.certified().count());
            require!(Durable, after == before, "{before} certified steps became {after}");
            simulation.auditor().count("transient runs taken up again");
            continue;
        }
        let job = series.member(front as u32).expect("it has been acknowledged").job;
        let job = simulation.auditor().catalog.jobs[&job].clone();
        let job = client.see_through((*job).clone()).await?;
        if job.state != JobState::Converged {
            // The auditor judges why: its past was lost with more machines than the promises allow, or its method failed.
            return client.end_series(&series, SeriesState::Failed).await;
        }
        if let Some(before) = front.checked_sub(1).and_then(|index| series.member(index as u32)).filter(|_| discards) {
            client.delete_job(before.job).await?;
            simulation.auditor().count("steps discarded");
        }
    }
}

/// Mostly linear, with steps of two lengths and so two models. Otherwise a grid for the nonlinear tiers.
async fn draw_steps(simulation: &Simulation, client: &Client, dice: &mut Dice) -> Result<Vec<Step>, Breach> {
    let sites = simulation.world().fleet.shares();
    let problems = if dice.chance(0.1) {
        vec![wetland(&sites, dice).storing(dice.scale(1e-4, 1e-2))]
    } else {
        let capacities = [dice.scale(0.01, 0.1), dice.scale(0.2, 10.0)];
        let problems = Problem::draw_alike(&capacities, &sites, dice).into_iter().zip(capacities);
        problems.map(|(problem, capacity)| problem.storing(capacity)).take(dice.count(1..=2)).collect()
    };
    let mut models = Vec::new();
    for problem in problems.into_iter().map(Rc::new) {
        models.push((client.load(&problem).await?, problem));
    }
    let step = |index| {
        let (model, problem) = dice.pick(&models);
        let (relative, season) = (dice.scale(1e-9, 1e-4), dice.between(0.5, 1.5));
        let max_error = (problem.is_easy && dice.chance(0.1)).then_some(1e-4);
        let tolerance = Tolerance { max_error, ..Tolerance::relative(relative) };
        let options = JobOptions {
            tolerance,
            time_limit_s: None,
            status_share: None,
            method: None,
            audit: dice.chance(0.3),
            priority: Default::default(),
            keep_last: None,
        };
        let rhs = Source::File(problem.rhs.iter().map(|b| b * season).collect());
        let guess = if index == 0 { Source::Default } else { Source::Predecessor };
        (model, Order { key: String::new(), problem, rhs, guess, options, member: None })
    };
    Ok((0..STEPS).map(step).collect())
}

fn order_of(series: &SeriesRecord, index: u32, steps: &[Step]) -> Rc<Order> {
    let (key, member) = (format!("step-{index}-{}", series.spec.attempt), Membership { series: series.id, index });
    Rc::new(Order { key, member: Some(member), ..steps[index as usize].1.clone() })
}
