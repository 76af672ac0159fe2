//! Stories with a single fault, for the promises that say what happens while it lasts.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use freewheel_protocol::{JobOptions, JobRecord, JobState, Reply, Request};
use futures::future::try_join3;

use super::users::draw_order;
use crate::{
    Breach, Client, Dice, Node, Order, Problem, Simulation,
    audit::require,
    world::{Cue, Death},
};

/// A worker with nothing new to work on rests for 25 ms. Any timeout that it might wait for is longer than this.
pub(super) const LONGEST_REST: Duration = Duration::from_millis(200);
const TIME_TO_PAUSE: Duration = Duration::from_secs(30);

pub(super) async fn pause_one_worker(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let (order, job) = start_job(simulation, client, &mut dice).await?;
    while client
        .cluster()
        .await?
        .activities
        .first()
        .is_some_and(|activity| activity.estimated_relative_residual.is_none())
    {}

    let hosts = hosts_of_blocks(client, &order).await?;
    let nodes = Vec::from_iter(simulation.world().nodes());
    let coordinator = simulation.world().seated("coordinator");
    let victim = dice.pick(&[nodes, coordinator]);
    let victim = dice.pick(&victim);
    simulation.auditor().note_fault(format_args!("Pause of {victim}"));
    hosts.iter().for_each(|&host| _ = simulation.world().take_longest_rest(host));
    let life = simulation.world().pause(victim);
    let (paused_at, has_ended) = (simulation.now(), || simulation.auditor().catalog.jobs[&job.id].state.has_ended());
    // A worker that never steps again has no rest that ends. So each is also looked at when the pause or the job does.
    let take_longest_rest = |host| simulation.world().take_longest_rest(host);
    let in_pause = OnceCell::new();
    let rests_in_pause = || {
        let open_rest = |host| simulation.now().saturating_sub(simulation.world().busy_until(host).max(paused_at));
        let rest = |host| take_longest_rest(host).max(open_rest(host));
        in_pause.get_or_init(|| BTreeMap::from_iter(hosts.iter().map(|&host| (host, rest(host)))))
    };
    let pause = async {
        simulation.sleep(dice.seconds(1.0, 5.0)).await;
        rests_in_pause();
        let kept = hosts_of_blocks(client, &order).await;
        simulation.world().resume(victim, life);
        kept
    };
    let later_rests = async {
        while !has_ended() {
            simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
        }
        rests_in_pause();
        Ok(BTreeMap::from_iter(hosts.iter().map(|&host| (host, take_longest_rest(host)))))
    };
    let (kept, later_rests, _) = try_join3(pause, later_rests, client.see_through(job.clone())).await?;
    for &host in hosts.intersection(&kept).filter(|&&host| host != victim) {
        // A worker that has given its blocks away since the pause may have had nothing to do.
        let is_excused = later_rests[&host] > LONGEST_REST && !hosts_of_blocks(client, &order).await?.contains(&host);
        let rest = rests_in_pause()[&host].max(if is_excused { Duration::ZERO } else { later_rests[&host] });
        require!(NeverWaits, rest <= LONGEST_REST, "{host} stood still for {rest:?} in job {}", job.id);
        simulation.auditor().count("workers watched while another was paused");
    }
    Ok(())
}

pub(super) async fn lose_every_copy(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let (_, mut job) = start_job(simulation, client, &mut dice).await?;
    let rows = simulation.auditor().catalog.models[&job.model].rows.id;
    let (lost, for_good) = (dice.pick(&simulation.auditor().names(rows)), dice.chance(0.5));
    let holders: Vec<_> = {
        let mut world = simulation.world();
        let holders = Vec::from_iter(world.nodes().filter(|&node| world[node].disk.synced.contains_key(&lost)));
        simulation.auditor().note_fault(format_args!("losing block {} with {holders:?}", lost.block));
        for &node in &holders {
            let now = world.now;
            world.crash(node, Death::PowerLoss);
            for_good.then(|| world[node].disk.restore(now, Default::default()));
        }
        // Somebody must be left to notice, and to keep two copies.
        let site = world[holders[0]].site;
        (0..2).for_each(|_| world.add_machine(site, 1, 1.0));
        if !world.has_most_voters_without(&holders) {
            // The rest answer nothing until an operator has done this.
            world.forget(holders.clone());
        }
        holders
    };

    let deadline = simulation.now() + TIME_TO_PAUSE;
    // A copy that was on its way may still arrive.
    let is_gone = || {
        let world = simulation.world();
        world.nodes().all(|node| holders.contains(&node) || !world[node].disk.synced.contains_key(&lost))
    };
    let says_so = |job: &JobRecord| job.state == JobState::Paused && job.missing_blocks.contains(&lost.block);
    while is_gone() && !job.state.has_ended() && !says_so(&job) {
        require!(
            Pauses,
            simulation.now() < deadline,
            "block {} is gone, and job {} is {:?}",
            lost.block,
            job.id,
            job.state
        );
        job = client.watch(&job).await?.unwrap_or(job);
    }
    holders.iter().for_each(|&node| simulation.world().start(node));
    if for_good {
        client.see_through(job).await?;
    } else {
        while !job.state.has_ended() {
            job = client.watch(&job).await?.unwrap_or(job);
        }
    }
    Ok(())
}

pub(super) async fn start_job(
    simulation: &Simulation,
    client: &Client,
    dice: &mut Dice,
) -> Result<(Rc<Order>, JobRecord), Breach> {
    let fleet = simulation.world().fleet.clone();
    let problem = Rc::new(Problem::draw("common", &fleet.shares(), &fleet, dice));
    let order = draw_order("trial".into(), &problem, None, &fleet, dice);
    let order = Rc::new(Order { options: JobOptions { time_limit_s: None, ..order.options }, ..order });
    client.await_cluster().await?;
    let job = client.submit(client.load(&problem).await?, &order).await?;
    Ok((order, job))
}

pub(super) async fn hosts_of_blocks(client: &Client, order: &Order) -> Result<BTreeSet<Node>, Breach> {
    let mut hosts = BTreeSet::new();
    for site in &order.problem.layout.sites {
        if let Ok(Reply::Workers(workers, _)) = client.ask(Request::Workers { site: site.clone() }).await? {
            let workers = workers.iter().filter(|worker| worker.units.iter().any(|unit| unit.tier == 0));
            hosts.extend(workers.map(|worker| Node::of(worker.id)));
        }
    }
    Ok(hosts)
}
