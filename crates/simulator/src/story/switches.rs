//! Nights on a wetland that is large enough for the nonlinear tiers. The other stories' wetlands seldom are.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_model::{Gallery, SiteShare};
use freewheel_protocol::{JobOptions, JobState};

use super::users::draw_order;
use crate::{Breach, Client, Dice, Order, Problem, Simulation};

const MOST_JOBS: usize = 4;

/// They go on at least until a time.
pub(super) async fn work_through(simulation: &Simulation, until: Duration, mut dice: Dice) -> Result<(), Breach> {
    let (client, fleet) = (Client::new(simulation, dice.fork()), simulation.world().fleet.clone());
    let problem = Rc::new(wetland(&fleet.shares(), &mut dice));
    client.await_cluster().await?;
    let (model, mut certified) = (client.load(&problem).await?, None);
    for night in (0..MOST_JOBS).take_while(|&night| night == 0 || simulation.now() < until) {
        let order = draw_order(format!("night-{night}"), &problem, certified, &fleet, &mut dice);
        let order = Rc::new(Order { options: JobOptions { method: None, ..order.options }, ..order });
        let job = client.see_through(client.submit(model, &order).await?).await?;
        certified = Some(job.id).filter(|_| job.state == JobState::Converged).or(certified);
    }
    Ok(())
}

pub(super) fn wetland(sites: &[SiteShare], dice: &mut Dice) -> Problem {
    loop {
        let (side, seed) = (dice.count(16..=28) as u32, dice.count(0..=1_000_000) as u64);
        let (wetland, blocks) = (Gallery::Wetland { side, seed, night: 0 }, sites.len() + dice.count(0..=4));
        let problem = Problem::from_gallery("wetland", wetland, blocks, sites);
        if Method::ladder(&problem.layout)[0] == Method::NonlinearTiers {
            return problem;
        }
    }
}
