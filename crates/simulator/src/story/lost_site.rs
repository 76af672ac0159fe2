//! A site goes away under one job, and another is submitted meanwhile. Both must end with no operator, though a storm strikes
//! just as they are being moved. Then the site is rebuilt and given its share, and a job goes on from an earlier result.

use std::{cell::Cell, collections::BTreeSet, pin::pin, rc::Rc, time::Duration};

use freewheel_model::SiteShare;
use freewheel_protocol::{
    Catalog, Chore, ChoreFailure, ChoreOutcome, ChoreWork, Gravity, JobRecord, JobState, ModelId, Request, keys,
};
use futures::future::{Either, select, try_join3};

use super::{faults, lost_store::during, users::draw_order};
use crate::{
    Breach, Client, Dice, Fleet, Node, Order, Problem, Simulation, Source,
    audit::require,
    world::{Cue, Death, RELOCATE_AFTER},
};

/// A try that has taken longer is begun again, on whatever the model's name means by then.
const LONGEST_TRY: Duration = Duration::from_secs(12);
/// With no stated time, work on a model as small as these waits for so long. A site takes longer to be found absent.
const SHORTEST_WAIT: Duration = Duration::from_secs(5);
/// By then it is moving, if nothing else is wrong. That allows for a new coordinator.
const PROMPT_MOVE: Duration = Duration::from_secs(25);
/// A site must be well for so long before a model returns to it.
const PROBATION: Duration = Duration::from_secs(60);

#[derive(Clone)]
struct Plot {
    simulation: Simulation,
    problem: Rc<Problem>,
    site: usize,
    /// When a worker was first given a chore.
    first_move: Rc<Cell<Option<Duration>>>,
}

pub(super) async fn lose_a_site(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    if simulation.world().fleet.sites.len() == 1 {
        simulation.world().fleet.sites.push(vec![(1, 1.0); 2]);
        (0..2).for_each(|_| simulation.world().add_machine(1, 1, 1.0));
    }
    let fleet = Fleet { blocks: 1, ..simulation.world().fleet.clone() };
    let problem = Rc::new(Problem::draw("common", &fleet.shares(), &fleet, &mut dice));
    let (site, first_move) = (dice.count(0..=fleet.sites.len() - 1), Rc::default());
    let plot = Plot { simulation: simulation.clone(), problem, site, first_move };
    let (is_unattended, wait) = (fleet.relocate_after.is_none(), fleet.relocate_after.unwrap_or(SHORTEST_WAIT));
    let mut order = |key: &str, earlier| draw_order(key.into(), &plot.problem, earlier, &fleet, &mut dice);
    client.await_cluster().await?;
    client.load(&plot.problem).await?;
    let last_night = plot.solve(client, &order("last night", None)).await?;
    let earlier = last_night.result.map(|_| last_night.id);
    let (under_way, tonight, next) = (order("under way", earlier), order("tonight", earlier), order("next", None));
    let job = plot.submit(client, &under_way).await?;

    simulation.sleep(dice.seconds(0.001, 0.5)).await;
    // Of two sites one has most voters. If that is gone an operator forgets it, but if its disks hang they are waited for.
    let can_be_spared = {
        let world = simulation.world();
        world.has_most_voters_without(&Vec::from_iter(world.nodes().filter(|&node| world[node].site == plot.site)))
    };
    let (is_sick, lost_at) = (dice.chance(0.25) && can_be_spared, simulation.now());
    let leaves_one = is_unattended && !is_sick && dice.chance(0.5);
    let victims = plot.strike(is_sick, leaves_one, &mut dice);
    let (has_storm, storm_dice, delay) = (!is_sick && dice.chance(0.7), dice.fork(), dice.seconds(0.01, 60.0));
    let storm = async {
        if has_storm {
            simulation.sleep(wait - Duration::from_secs(1)).await;
            // Each new coordinator counts the time afresh.
            simulation.world().note_fault(RELOCATE_AFTER);
            // The storm may drain the machine that is left, which must then be given two others.
            let reinforce = async {
                if leaves_one {
                    simulation.sleep(PROBATION).await;
                    (0..2).for_each(|_| simulation.world().add_machine(site, 1, 1.0));
                }
                std::future::pending::<Result<(), Breach>>().await
            };
            during(reinforce, faults::storm(simulation, storm_dice).1).await?;
            simulation.world().note_fault(RELOCATE_AFTER);
        }
        Ok(())
    };
    let later = async {
        simulation.sleep(delay).await;
        plot.solve(client, &tonight).await
    };
    let work = try_join3(plot.see_through(client, &under_way, job), later, storm);
    // A storm makes clocks jump by more than a short wait allows for, and may give the site new machines.
    let after = |since, wait: Duration| if is_unattended && has_storm { lost_at } else { since + wait.mul_f64(0.95) };
    let (_, tonight, ()) = during(plot.do_chores(after(lost_at, wait), dice.fork()), work).await?;
    if let Some(began) = plot.first_move.get().filter(|_| is_unattended && !has_storm && !is_sick) {
        let is_prompt = began < lost_at + PROMPT_MOVE.max(delay + SHORTEST_WAIT);
        require!(Progress, is_prompt, "work waited {:.0?} for a site", began - lost_at);
        simulation.auditor().count("moves that began in time");
    }
    if tonight.model != last_night.model {
        simulation.auditor().count("jobs ended without a site");
    }

    plot.rebuild(&victims, !is_sick && dice.chance(0.5));
    let rebuilt_at = simulation.now();
    client.await_cluster().await?;
    if is_unattended && plot.has_left_the_site() {
        simulation.world().note_fault(PROBATION);
        let has_returned = async {
            while plot.has_left_the_site() {
                simulation.sleep(Duration::from_secs(1)).await;
            }
            Ok(())
        };
        during(plot.do_chores(after(rebuilt_at, PROBATION), dice.fork()), has_returned).await?;
        simulation.auditor().count("models that returned unasked");
    }
    while plot.within_time(plot.reshare(client, plot.newest().0, &fleet.shares())).await?.is_none() {}
    let guess = tonight.result.map_or(Source::Default, |_| Source::ResultOf(tonight.id));
    // An earlier result may be so good that float64 leaves no reduction to gain.
    let is_plain = next.options.tolerance.reduction == 0.0;
    let next = plot.solve(client, &if is_plain { Order { guess, ..next } } else { next }).await?;
    if let Some(result) = tonight.result.filter(|_| is_plain) {
        let is_warm = next.guess.is_some_and(|guess| guess.hash == result.hash) || client.is_destroyed(result);
        require!(TrueAnswers, is_warm, "job {} did not start from the result of job {}", next.id, tonight.id);
    }
    Ok(())
}

impl Plot {
    fn strike(&self, is_sick: bool, leaves_one: bool, dice: &mut Dice) -> Vec<Node> {
        self.simulation.auditor().note_fault(format_args!("losing site {}, by its disks alone: {is_sick}", self.site));
        if leaves_one {
            self.simulation.auditor().count("sites left with one machine");
        }
        let (world, death) = (&mut *self.simulation.world(), dice.pick(&[Death::Killed, Death::PowerLoss]));
        let mut victims = Vec::from_iter(world.nodes().filter(|&node| world[node].site == self.site));
        if leaves_one {
            let spared = world[dice.pick(&victims)].machine;
            victims.retain(|&node| world[node].machine != spared);
        }
        // Disks are found to hang only once something is written to them.
        world.note_fault(RELOCATE_AFTER * if is_sick { 2 } else { 1 });
        for &node in &victims {
            if is_sick {
                world[node].disk.stalled_until = world.now + Duration::from_secs(10_000);
            } else {
                world.crash(node, death);
                world[node].retired = true;
            }
        }
        victims
    }

    fn rebuild(&self, victims: &[Node], is_emptied: bool) {
        let (now, world) = (self.simulation.now(), &mut *self.simulation.world());
        world.note_fault(Duration::ZERO);
        for &node in victims {
            world.crash(node, Death::Killed);
            if is_emptied {
                world[node].disk.restore(now, Default::default());
            }
            (world[node].retired, world[node].disk.stalled_until) = (false, now);
            world.start(node);
        }
    }

    /// What the model's name means now.
    fn newest(&self) -> (ModelId, Rc<Problem>) {
        let layouts = Catalog::decode(&self.simulation.world().store.contents.read(keys::LAYOUTS));
        let (model, layout) = layouts.expect("they can be read").layouts.pop_last().expect("one has been loaded");
        (model, Rc::new(Problem { layout, ..Problem::clone(&self.problem) }))
    }

    fn has_left_the_site(&self) -> bool {
        let site = Fleet::site_name(self.site);
        self.problem.layout.sites.contains(&site) && !self.newest().1.layout.sites.contains(&site)
    }

    async fn within_time<T>(
        &self,
        attempt: impl Future<Output = Result<Option<T>, Breach>>,
    ) -> Result<Option<T>, Breach> {
        match select(pin!(attempt), pin!(self.simulation.sleep(LONGEST_TRY))).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right(_) => Ok(None),
        }
    }

    async fn try_to_submit(&self, client: &Client, order: &Order) -> Result<Option<JobRecord>, Breach> {
        let (model, problem) = self.newest();
        let order = Rc::new(Order { problem, ..order.clone() });
        self.within_time(async { Ok(client.submit_member(model, &order, None).await?.ok()) }).await
    }

    async fn submit(&self, client: &Client, order: &Order) -> Result<JobRecord, Breach> {
        loop {
            match self.try_to_submit(client, order).await? {
                Some(job) => return Ok(job),
                None => self.mend(client).await?,
            }
        }
    }

    /// A storm may destroy both copies of a twin's block, which is more than the promises allow. The user then loads it again.
    async fn mend(&self, client: &Client) -> Result<(), Breach> {
        let problem = self.newest().1;
        if self.may_be_damaged(&problem) {
            self.within_time(async { Ok(client.try_to_load(&problem, None).await?.ok()) }).await?;
        }
        self.simulation.sleep(Duration::from_secs(1)).await;
        Ok(())
    }

    /// So may the first model's blocks be, at a site that was left with one machine.
    fn may_be_damaged(&self, newest: &Problem) -> bool {
        newest.layout != self.problem.layout || self.simulation.world().fleet.relocate_after.is_none()
    }

    async fn see_through(&self, client: &Client, order: &Order, mut job: JobRecord) -> Result<JobRecord, Breach> {
        while !job.state.has_ended() {
            let (model, problem) = self.newest();
            if job.state == JobState::Paused && job.model == model && self.may_be_damaged(&problem) {
                self.mend(client).await?;
                self.try_to_submit(client, order).await?;
            }
            job = client.watch(&job).await?.unwrap_or(job);
        }
        Ok(job)
    }

    async fn solve(&self, client: &Client, order: &Order) -> Result<JobRecord, Breach> {
        self.see_through(client, order, self.submit(client, order).await?).await
    }

    async fn reshare(&self, client: &Client, model: ModelId, shares: &[SiteShare]) -> Result<Option<()>, Breach> {
        let layout = self.problem.layout.reshared(shares).expect("these are shares").into();
        let twin = Rc::new(Problem { layout, ..Problem::clone(&self.problem) });
        Ok(client.try_to_load_as(&twin, None, Some(model)).await?.ok().map(drop))
    }

    /// What the API does for whichever workers believe that they coordinate. Never returns.
    async fn do_chores(&self, earliest: Duration, mut dice: Dice) -> Result<(), Breach> {
        let mut begun = BTreeSet::new();
        loop {
            let nodes = Vec::from_iter(self.simulation.world().nodes());
            for node in nodes {
                let chores = self.simulation.world().chores(node);
                for chore in chores.iter().filter(|chore| begun.insert(chore.id)) {
                    let now = self.simulation.now();
                    require!(TrueAnswers, now > earliest, "work was moved {:.0?} too soon", earliest - now);
                    self.first_move.set(self.first_move.get().or(Some(now)));
                    self.simulation.spawn(self.clone().see_to(node, chore.clone(), dice.fork()));
                }
            }
            self.simulation.wait_for(Some(Cue::Chores), Duration::from_secs(10)).await;
        }
    }

    async fn see_to(self, node: Node, chore: Chore, mut dice: Dice) -> Result<(), Breach> {
        let (client, is_wanted) =
            (Client::new(&self.simulation, dice.fork()), || self.simulation.world().chores(node).contains(&chore));
        let mut shares = self.simulation.world().fleet.shares();
        let may_return = self.simulation.world().fleet.relocate_after.is_none() && self.has_left_the_site();
        if !may_return {
            shares.remove(self.site);
        }
        let work = async {
            let done = match &chore.work {
                _ if dice.chance(0.05) => None,
                ChoreWork::Resubmit { submission } => {
                    let order = self.simulation.auditor().order_with_key(submission).expect("a user has asked for it");
                    self.simulation.auditor().count("jobs submitted again by the cluster");
                    self.try_to_submit(&client, &order).await?.map(drop)
                }
                _ => self.reshare(&client, chore.model, &shares).await?,
            };
            let failure = ChoreFailure { gravity: Gravity::Passing, note: "no".into(), extract: String::new() };
            let outcome = done.map_or(ChoreOutcome::Failed(failure), |()| ChoreOutcome::Moved);
            client.ask(Request::EndChore { series: chore.series, chore: chore.id, outcome }).await
        };
        let called_off = async {
            while is_wanted() {
                self.simulation.wait_for(Some(Cue::Chores), Duration::from_millis(200)).await;
            }
            Ok(())
        };
        during(work, called_off).await
    }
}
