//! Everything that goes wrong. Each fault heals by itself, and any may overlap any other.

use std::{collections::BTreeMap, time::Duration};

use freewheel_protocol::{Reply, Request};
use futures::future::try_join_all;

use crate::{
    Breach, Client, Dice, Fleet, Node, Simulation,
    world::{Cue, Death, Image},
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashWithOldDisk,
    CrashWithEmptyDisk,
    Destroy,
    Pause,
    Isolate,
    IsolateOneWay,
    /// Only between the victims and one other worker.
    CutOnePath,
    BadNetwork,
    StoreOutOfReach,
    StoreInDoubt,
    Rot,
    FullDisk,
    StalledDisk,
    ClockJump,
    SlowDown,
    Join,
    Drain,
}

const FAULTS: [Fault; 22] = {
    use Fault::*;
    [
        Crash,
        Crash,
        Crash,
        CrashWithOldDisk,
        CrashWithEmptyDisk,
        Destroy,
        Pause,
        Pause,
        Isolate,
        Isolate,
        IsolateOneWay,
        CutOnePath,
        BadNetwork,
        StoreOutOfReach,
        StoreInDoubt,
        Rot,
        FullDisk,
        StalledDisk,
        ClockJump,
        SlowDown,
        Join,
        Drain,
    ]
};

/// Also returns about when the last fault begins.
pub(super) fn storm(
    simulation: &Simulation,
    mut dice: Dice,
) -> (Duration, impl Future<Output = Result<Vec<()>, Breach>>) {
    // A storm with few kinds of fault reaches corners that an even mix never does (Groce and others 2012).
    let kinds: Vec<_> = (0..dice.pick(&[1, 2, 4, 30])).map(|_| dice.pick(&FAULTS)).collect();
    let mut begins = dice.seconds(0.1, 1.2);
    let faults = (0..dice.pick(&[0, 1, 2, 2, 3, 3, 4, 5, 6, 9])).map(|_| {
        begins += dice.seconds(0.01, 1.5);
        strike(simulation, dice.pick(&kinds), begins, dice.fork())
    });
    let storm = try_join_all(faults);
    (begins, storm)
}

async fn strike(simulation: &Simulation, fault: Fault, begins: Duration, mut dice: Dice) -> Result<(), Breach> {
    simulation.sleep(begins).await;
    if dice.chance(0.5) {
        let cue = dice.pick(&[Cue::Saving, Cue::Proposed, Cue::Committed, Cue::Elected]);
        simulation.wait_for(Some(cue), Duration::from_secs(1)).await;
    }
    let target = choose_target(simulation, &mut dice).await?;
    // A few outlast every timeout that the protocol has.
    let lasts = if dice.chance(0.004) { dice.seconds(10.0, 70.0) } else { dice.seconds(0.05, 4.0) };
    let victims = choose_victims(simulation, target, &mut dice);
    simulation.auditor().note_fault(format_args!("{fault:?} of {victims:?} for {lasts:.2?}"));
    simulation.auditor().count(format!("faults: {fault:?}"));
    Strike { simulation, target, victims, lasts, dice }.inflict(fault).await;
    tracing::info!("HEALED {fault:?} at {target}");
    Ok(())
}

/// Mostly a worker that others depend on.
async fn choose_target(simulation: &Simulation, dice: &mut Dice) -> Result<Node, Breach> {
    let mut candidates = match dice.count(0..=9) {
        0..=2 => simulation.world().seated("coordinator"),
        3..=4 => simulation.world().seated("lead/"),
        5..=6 => hosts_of_upper_tiers(simulation, dice).await?,
        _ => Vec::new(),
    };
    let world = simulation.world();
    candidates.retain(|&node| !world[node].retired);
    Ok(dice.pick(&if candidates.is_empty() { world.nodes().collect() } else { candidates }))
}

async fn hosts_of_upper_tiers(simulation: &Simulation, dice: &mut Dice) -> Result<Vec<Node>, Breach> {
    let site = Fleet::site_name(dice.count(0..=simulation.world().fleet.sites.len() - 1));
    let Ok(Reply::Workers(workers, _)) =
        Client::new(simulation, dice.fork()).ask_once(Request::Workers { site }).await?
    else {
        return Ok(Vec::new());
    };
    let mut hosts = workers.iter().filter(|worker| worker.units.iter().any(|unit| unit.tier > 0)).peekable();
    if hosts.peek().is_some() {
        simulation.auditor().count("faults aimed at the host of an upper tier");
    }
    Ok(hosts.map(|worker| Node::of(worker.id)).collect())
}

/// The target alone, or its machine, its site or the whole cluster.
fn choose_victims(simulation: &Simulation, target: Node, dice: &mut Dice) -> Vec<Node> {
    let (world, reach) = (simulation.world(), dice.count(0..=19));
    let victims = world.nodes().filter(|&node| match reach {
        0 => true,
        1..=4 => world[node].site == world[target].site,
        5..=12 => world[node].machine == world[target].machine,
        _ => node == target,
    });
    victims.collect()
}

struct Strike<'a> {
    simulation: &'a Simulation,
    target: Node,
    victims: Vec<Node>,
    lasts: Duration,
    dice: Dice,
}

impl Strike<'_> {
    async fn inflict(mut self, fault: Fault) {
        let (world, target, victims) = (|| self.simulation.world(), self.target, self.victims.clone());
        let others: Vec<_> = world().nodes().filter(|node| !victims.contains(node)).collect();
        match fault {
            Fault::Crash => self.crash(|_| None).await,
            Fault::CrashWithEmptyDisk => self.crash(|_| Some(Image::default())).await,
            Fault::CrashWithOldDisk => {
                let images = BTreeMap::from_iter(victims.iter().map(|&node| (node, world()[node].disk.image())));
                self.simulation.sleep(self.dice.seconds(0.1, 2.0)).await;
                self.crash(|node| images.get(&node).cloned()).await;
            }
            Fault::Destroy => {
                let now = world().now;
                world().crash(target, Death::PowerLoss);
                world()[target].disk.restore(now, Image::default());
                self.join();
                world()[target].retired = true;
                self.last().await;
            }
            Fault::Pause => {
                let lives: Vec<_> = victims.iter().map(|&node| (node, world().pause(node))).collect();
                self.last().await;
                lives.into_iter().for_each(|(node, life)| world().resume(node, life));
            }
            Fault::Isolate => {
                let minority = if self.dice.chance(0.7) { victims.clone() } else { Vec::new() };
                self.cut(vec![(victims.clone(), others.clone()), (others, victims)], minority).await;
            }
            Fault::IsolateOneWay => {
                let cut = self.dice.pick(&[(victims.clone(), others.clone()), (others, victims)]);
                self.cut(vec![cut], Vec::new()).await;
            }
            Fault::CutOnePath => {
                let other = vec![self.dice.pick(&Vec::from_iter(world().nodes()))];
                self.cut(vec![(victims.clone(), other.clone()), (other, victims)], Vec::new()).await;
            }
            Fault::StoreOutOfReach => self.cut(Vec::new(), victims).await,
            Fault::BadNetwork => {
                world().network.mishaps = self.dice.scale(0.05, 0.5);
                self.last().await;
                let usual = world().fleet.mishaps;
                world().network.mishaps = usual;
            }
            Fault::StoreInDoubt => {
                world().store.doubt = self.dice.between(0.2, 0.9);
                self.last().await;
                world().store.doubt = 0.0;
            }
            Fault::Rot => {
                let disk = &mut world()[target].disk;
                disk.rotten.extend(disk.synced.keys().filter(|_| self.dice.chance(0.5)));
            }
            Fault::FullDisk => {
                victims.iter().for_each(|&node| world()[node].disk.is_full = true);
                self.last().await;
                victims.iter().for_each(|&node| world()[node].disk.is_full = false);
            }
            Fault::StalledDisk => {
                let until = world().now + self.lasts;
                victims.iter().for_each(|&node| world()[node].disk.stalled_until = until);
                self.last().await;
            }
            Fault::ClockJump => {
                let by = self.dice.seconds(0.1, 100_000.0);
                victims.iter().for_each(|&node| world().jump_clock(node, by));
            }
            Fault::SlowDown => {
                world().set_slowdown(target, self.dice.scale(3.0, 30.0));
                self.last().await;
                world().set_slowdown(target, 1.0);
            }
            Fault::Join => self.join(),
            Fault::Drain => {
                self.join();
                // A worker that restarts has forgotten that it was draining.
                while !world()[target].retired {
                    world().drain(target);
                    self.simulation.sleep(Duration::from_millis(200)).await;
                }
            }
        }
    }

    async fn last(&self) {
        self.simulation.world().note_fault(self.lasts);
        self.simulation.sleep(self.lasts).await;
    }

    /// `image` gives what a victim's disk holds afterwards, if not what it held.
    async fn crash(&mut self, image: impl Fn(Node) -> Option<Image>) {
        let (death, now) = (self.dice.pick(&[Death::Killed, Death::PowerLoss]), self.simulation.now());
        for &node in &self.victims {
            let mut world = self.simulation.world();
            world.crash(node, death);
            image(node).into_iter().for_each(|image| world[node].disk.restore(now, image));
        }
        self.last().await;
        for &node in &self.victims {
            self.simulation.world().start(node);
            self.simulation.sleep(self.dice.seconds(0.001, 0.3)).await;
        }
    }

    async fn cut(&self, cuts: Vec<(Vec<Node>, Vec<Node>)>, from_store: Vec<Node>) {
        self.simulation.world().network.cuts.extend(cuts.clone());
        self.simulation.world().store.out_of_reach.extend(&from_store);
        self.last().await;
        remove_once(&mut self.simulation.world().network.cuts, &cuts);
        remove_once(&mut self.simulation.world().store.out_of_reach, &from_store);
    }

    /// A new machine at the target's site.
    fn join(&mut self) {
        let mut world = self.simulation.world();
        let site = world[self.target].site;
        world.add_machine(site, 1, self.dice.pick(&[0.5, 1.0, 1.0, 5.0]));
    }
}

pub(super) fn remove_once<T: PartialEq>(list: &mut Vec<T>, items: &[T]) {
    for item in items {
        list.remove(list.iter().position(|listed| listed == item).expect("this fault put it there"));
    }
}
