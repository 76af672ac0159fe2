//! One series of any kind, which the coordinator's own machine runs: a simulation, steps that are made in turn, or a batch.
//!
//! The story plays the [hands] that do each coordinator's chores, and the [users]. They begin the series several
//! times over, leave it halfway, cancel it, lengthen it, and delete its jobs as soon as those are certified.

mod hands;
mod users;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    pin::pin,
    rc::Rc,
};

use freewheel_certificate::Tolerance;
use freewheel_protocol::{Conduct, JobId, JobOptions, JobState, Keep, Making, ModelId, Weight};
use futures::future::{select, try_join, try_join_all};

use super::switches::wetland;
use crate::{Breach, Client, Dice, Order, Problem, Simulation, Source};

const MEMBERS: u32 = 8;
/// Enough for several groups.
const STEPS_OF_A_MARCH: u32 = 30;

/// What the users want, which stands for the plan.
struct Plot {
    simulation: Simulation,
    model: ModelId,
    is_chain: bool,
    conduct: Conduct,
    /// Each lacks its key and its start. Any but the first one's problem is a model that the series owns.
    orders: Vec<Order>,
    /// The members of a batch whose input is bad.
    unsound: BTreeSet<u32>,
    /// The steps that have the forcing of the one before.
    repeats: BTreeSet<u32>,
    origin: Option<JobId>,
    from_last: bool,
    discards: bool,
    /// A chain may be lengthened.
    length: Cell<u32>,
    dice: RefCell<Dice>,
}

pub(super) async fn step_through(simulation: &Simulation, mut dice: Dice, is_long: bool) -> Result<(), Breach> {
    let client = Client::new(simulation, dice.fork());
    client.await_cluster().await?;
    let plot = Rc::new(match is_long {
        true => Plot::draw_long(simulation, &client, dice.fork()).await?,
        false => Plot::draw(simulation, &client, dice.fork()).await?,
    });
    let users = async {
        let commands = try_join_all((0..dice.pick(&[1, 1, 2])).map(|_| plot.insist()));
        try_join(commands, plot.meddle()).await?;
        plot.conclude().await
    };
    let staff = async { try_join(plot.clone().do_chores(), plot.nurse()).await.map(drop) };
    select(pin!(users), pin!(staff)).await.factor_first().0
}

impl Plot {
    async fn draw(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<Self, Breach> {
        let (is_chain, discards) = (dice.chance(0.65), dice.chance(0.5));
        let making = if is_chain && dice.chance(0.35) { Making::InTurn } else { Making::Ahead };
        let keep = match (dice.chance(0.5), is_chain, making) {
            (true, true, Making::Ahead) => Keep::Steps((0..MEMBERS).filter(|_| dice.chance(0.3)).collect()),
            (true, false, _) => Keep::Extracts,
            _ => Keep::All,
        };
        let (window, steps) = if is_chain { (3, 1) } else { (dice.pick(&[3, 4, 16]), dice.pick(&[1, 1, 2, 4])) };
        let conduct = Conduct { making, window, steps, keep, is_paced: discards && dice.chance(0.5) };
        let orders = draw_orders(simulation, is_chain && making == Making::Ahead, &mut dice);
        let (model, mut origin) = (client.load(&orders[0].problem).await?, None);
        if !is_chain || making == Making::InTurn {
            let order = Rc::new(Order { key: "origin".into(), rhs: Source::Default, ..orders[0].clone() });
            let job = client.see_through(client.submit(model, &order).await?).await?;
            crate::audit::require!(Progress, job.state == JobState::Converged, "the origin ended as {:?}", job.state);
            origin = Some(job.id);
        }
        Ok(Self {
            simulation: simulation.clone(),
            model,
            is_chain,
            conduct,
            orders,
            unsound: (0..MEMBERS).filter(|_| !is_chain && dice.chance(0.08)).collect(),
            repeats: BTreeSet::new(),
            origin,
            from_last: origin.is_some() && dice.chance(0.5),
            discards,
            length: if is_chain && dice.chance(0.4) { dice.count(1..=6) as u32 } else { MEMBERS }.into(),
            dice: dice.into(),
        })
    }

    /// A simulation in stress periods, with one tolerance, and now and then a step of another length.
    async fn draw_long(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<Self, Breach> {
        let (drawn, repeating) = (draw_orders(simulation, true, &mut dice), dice.pick(&[0.0, 0.7, 0.9, 1.0]));
        let options =
            JobOptions { audit: false, tolerance: Tolerance::relative(dice.scale(1e-9, 1e-4)), ..drawn[0].options };
        let repeats = BTreeSet::from_iter((2..STEPS_OF_A_MARCH).filter(|_| dice.chance(repeating)));
        let mut orders = vec![Order { options, ..drawn[0].clone() }];
        for index in 1..STEPS_OF_A_MARCH {
            let is_usual = |order: &&Order| order.problem.name == drawn[0].problem.name;
            let choices =
                if dice.chance(0.1) { drawn.clone() } else { drawn.iter().filter(is_usual).cloned().collect() };
            let order = if repeats.contains(&index) { orders[index as usize - 1].clone() } else { dice.pick(&choices) };
            orders.push(Order { options, ..order });
        }
        let interval = dice.pick(&[None, Some(7), Some(100)]);
        for (index, order) in (0..).zip(&mut orders) {
            order.weight =
                interval.map(|steps| Weight { duration: 1.0 / order.problem.capacity, interval: index / steps });
        }
        let (kept, discards) = (dice.pick(&[0.0, 0.0, 0.1, 0.5, 1.0]), dice.chance(0.5));
        let keep = Keep::Steps((0..STEPS_OF_A_MARCH).filter(|_| dice.chance(kept)).collect());
        let is_paced = discards && dice.chance(0.3);
        Ok(Self {
            simulation: simulation.clone(),
            model: client.load(&orders[0].problem).await?,
            is_chain: true,
            conduct: Conduct { making: Making::Ahead, window: 3, steps: 1, keep, is_paced },
            orders,
            unsound: BTreeSet::new(),
            repeats,
            origin: None,
            from_last: false,
            discards,
            length: if dice.chance(0.3) { dice.count(1..=25) as u32 } else { STEPS_OF_A_MARCH }.into(),
            dice: dice.into(),
        })
    }

    fn members(&self) -> u32 {
        self.orders.len() as u32
    }

    fn dice(&self) -> Dice {
        self.dice.borrow_mut().fork()
    }

    fn client(&self) -> Client {
        Client::new(&self.simulation, self.dice())
    }

    fn count(&self, what: &str) {
        self.simulation.auditor().count(what);
    }
}

/// Mostly linear, on up to three models. Otherwise a grid for the nonlinear tiers.
fn draw_orders(simulation: &Simulation, may_be_nonlinear: bool, dice: &mut Dice) -> Vec<Order> {
    let sites = simulation.world().fleet.shares();
    let problems = if may_be_nonlinear && dice.chance(0.2) {
        vec![Rc::new(wetland(&sites, dice).storing(dice.scale(1e-4, 1e-2)))]
    } else {
        let capacities = [dice.scale(0.01, 0.1), dice.scale(0.2, 1.0), dice.scale(1.5, 10.0)];
        let problems = Problem::draw_alike(&capacities, &sites, dice).into_iter().zip(capacities);
        problems.map(|(problem, capacity)| Rc::new(problem.storing(capacity))).take(dice.count(1..=3)).collect()
    };
    let order = |index| {
        let problem = if index == 0 { problems[0].clone() } else { dice.pick(&problems) };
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
        Order { key: String::new(), problem, rhs, guess: Source::Default, options, member: None, weight: None }
    };
    (0..MEMBERS).map(order).collect()
}
