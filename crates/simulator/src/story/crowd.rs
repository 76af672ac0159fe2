//! A crowd of users, whose jobs on a few models run side by side at every priority, and outnumber the tracks at times.

use std::{rc::Rc, time::Duration};

use freewheel_protocol::{JobOptions, JobState, Priority};
use futures::future::try_join_all;

use super::users::draw_order;
use crate::{Breach, Client, Dice, Fleet, Order, Problem, Simulation};

const MOST_JOBS_EACH: usize = 3;

/// They go on at least until a time.
pub(super) async fn work(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    let fleet = simulation.world().fleet.clone();
    let sites = fleet.shares();
    let mut problems = vec![Rc::new(Problem::draw("common", &sites, &fleet, &mut dice))];
    for name in ["second", "third"] {
        let (some_sites, small) = (&sites[dice.count(0..=sites.len() - 1)..], Fleet { blocks: 1, ..fleet.clone() });
        problems.push(Rc::new(Problem::draw(name, some_sites, &small, &mut dice)));
    }
    let users = (0..dice.pick(&[3, 4, 6, 20])).map(|user| {
        let problem = problems[dice.pick(&[0, 0, 1, 2])].clone();
        user_works(simulation, user, problem, until, dice.fork())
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
    let (client, fleet) = (Client::new(simulation, dice.fork()), simulation.world().fleet.clone());
    client.await_cluster().await?;
    let (model, mut certified) = (client.load(&problem).await?, None);
    for number in (0..MOST_JOBS_EACH).take_while(|&number| number == 0 || simulation.now() < until) {
        simulation.sleep(dice.seconds(0.001, 0.5)).await;
        let order = draw_order(format!("{user}-{number}"), &problem, certified, &fleet, &mut dice);
        let options = JobOptions { priority: dice.pick(&Priority::ALL), ..order.options };
        let order = Rc::new(Order { options, ..order });
        let job = client.see_through(client.submit(model, &order).await?).await?;
        certified = Some(job.id).filter(|_| job.state == JobState::Converged).or(certified);
    }
    Ok(())
}
