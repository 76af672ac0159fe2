//! The store is put back to its state after any write, again and again, while machines stop, hang, join and are cut off.
//! The cluster may then refuse to answer. But no answer may lack a version that a client had been told of.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use freewheel_protocol::{JobId, KeyDigest, Lineage, Refusal, Reply, Request, Transaction};
use futures::future::{Either, select, try_join_all};

use super::{
    backup::{TIME_TO_LAND, catalog_in},
    lost_store::{during, outage},
};
use crate::{Breach, Client, Dice, Node, Simulation, audit::require, world::Death};

const CLIENTS: usize = 4;
const PATIENCE: Duration = Duration::from_secs(2);

struct Clients<'a> {
    simulation: &'a Simulation,
    /// The history that they have been told of.
    told: RefCell<Arc<Lineage>>,
    /// How often the store has been changed for another.
    swaps: Cell<u32>,
    changes: Cell<u64>,
}

pub(super) async fn put_the_store_back(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    // No blob is at stake, and the auditor follows only one history.
    let founded = simulation.world().store.contents.clone();
    simulation.world().store.set_aside = Some(founded.clone());
    simulation.world().store.states = Some(vec![founded]);
    client.await_cluster().await?;
    let clients = Clients { simulation, told: Default::default(), swaps: Cell::new(0), changes: Cell::new(0) };
    let asking = try_join_all(Vec::from_iter((0..CLIENTS).map(|_| clients.keep_asking(dice.fork()))));
    let plot = async {
        for _ in 0..dice.count(1..=3) {
            for _ in 0..dice.count(1..=3) {
                harm(simulation, &mut dice);
                outage(simulation, dice.seconds(0.5, 8.0)).await;
            }
            clients.put_back(&mut dice);
            outage(simulation, dice.seconds(4.0, 12.0)).await;
            clients.heal().await;
        }
        Ok(())
    };
    during(asking, plot).await?;
    simulation.world().store.states = None;
    Ok(())
}

/// Any one worker, a site, or about half of all. Some then miss what the others confirm, and the voters change.
fn harm(simulation: &Simulation, dice: &mut Dice) {
    let world = &mut *simulation.world();
    let nodes = Vec::from_iter(world.nodes());
    let (target, reach) = (dice.pick(&nodes), dice.count(0..=2));
    let (victims, others): (Vec<Node>, Vec<Node>) = nodes.iter().partition(|&&node| match reach {
        0 => node == target,
        1 => world[node].site == world[target].site,
        _ => dice.chance(0.4),
    });
    let (kind, never) = (dice.count(0..=4), world.now + Duration::from_secs(1000));
    simulation.auditor().note_fault(format_args!("harm of kind {kind} to {victims:?}"));
    match kind {
        0 => victims.into_iter().for_each(|node| world.crash(node, Death::PowerLoss)),
        1 => victims.into_iter().for_each(|node| world[node].disk.stalled_until = never),
        2 => world.network.cuts.extend([(victims.clone(), others.clone()), (others, victims)]),
        3 => {
            // These go on running, and believe whatever they last heard.
            world.store.out_of_reach.extend(&victims);
            world.network.cuts.extend([(victims.clone(), others.clone()), (others, victims)]);
        }
        _ => {
            let (now, site) = (world.now, world[target].site);
            world.crash(target, Death::Killed);
            world[target].disk.restore(now, Default::default());
            world.start(target);
            world.add_machine(site, 1, 1.0);
        }
    }
}

impl Clients<'_> {
    fn put_back(&self, dice: &mut Dice) {
        let world = &mut *self.simulation.world();
        let states = world.store.states.as_ref().expect("they are kept");
        // Half of the time it is the last state that some disk accepts, and so could be deceived by.
        let behind = world[dice.pick(&Vec::from_iter(world.nodes()))].disk.lineage.mark();
        let aimed = states.iter().rposition(|state| catalog_in(state).lineage.mark() == behind);
        let at = aimed.filter(|_| dice.chance(0.5)).unwrap_or(dice.count(0..=states.len() - 1));
        let mut state = states[at].clone();
        for _ in 0..dice.pick(&[0, 1000]) {
            state.transact(Transaction { writes: vec![("other".into(), Some("".into()))], ..Transaction::default() });
        }
        let lineage = catalog_in(&state).lineage;
        let is_stale = !lineage.includes(&self.told.borrow());
        self.simulation.auditor().note_fault(format_args!("putting back version {}", lineage.confirmations()));
        self.simulation.auditor().count(if is_stale { "stores put back" } else { "stores put back harmlessly" });
        world.store.contents = state;
        self.swaps.update(|it| it + 1);
        world.store.out_of_reach.clear();
        let (restarts, now) = (dice.chance(0.5), world.now);
        for node in Vec::from_iter(world.nodes()) {
            let knows_better = !lineage.includes(&world[node].disk.lineage);
            if restarts || (knows_better && dice.chance(0.7)) {
                world.crash(node, Death::Killed);
            }
            if !knows_better {
                world[node].disk.stalled_until = now;
                world.start(node);
            }
        }
    }

    /// The operator brings back the latest state that has all that was told, and empties the disks that refuse it.
    async fn heal(&self) {
        let (simulation, nodes) = (self.simulation, Vec::from_iter(self.simulation.world().nodes()));
        nodes.iter().for_each(|&node| simulation.world().crash(node, Death::Killed));
        outage(simulation, TIME_TO_LAND).await;
        let mut states = simulation.world().store.states.take().expect("they are kept");
        {
            let world = &mut *simulation.world();
            let latest = states.iter().rev().find(|state| catalog_in(state).lineage.includes(&self.told.borrow()));
            world.store.contents = latest.expect("what was told was once written").clone();
            self.swaps.update(|it| it + 1);
            world.network.cuts.clear();
            let (lineage, now) = (world.store.lineage(), world.now);
            for node in nodes {
                world[node].disk.stalled_until = now;
                if !lineage.includes(&world[node].disk.lineage) {
                    world[node].disk.restore(now, Default::default());
                }
                world.start(node);
            }
        }
        let before = simulation.world().store.version();
        while self.told.borrow().confirmations() <= before {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        // Those in which the operator may have forgotten most voters are left out.
        let store = &mut simulation.world().store;
        states.push(store.contents.clone());
        store.states = Some(states);
    }

    async fn keep_asking(&self, mut dice: Dice) -> Result<(), Breach> {
        loop {
            self.simulation.sleep(dice.seconds(0.02, 0.5)).await;
            let running = {
                let world = self.simulation.world();
                Vec::from_iter(world.nodes().filter(|&node| world.lineage_of(node).is_some()))
            };
            if running.is_empty() {
                continue;
            }
            let (node, told_before) = (dice.pick(&running), self.told.borrow().clone());
            let answered_from = match dice.count(0..=2) {
                0 => self.read(node).await,
                // It changes nothing, so no version is written for the voters to refuse.
                1 => self.request(node, Request::DeleteJob(JobId(1))).await,
                _ => {
                    self.changes.update(|it| it + 1);
                    let request = KeyDigest::of(&format!("change {}", self.changes.get()));
                    self.request(node, Request::HoldName { request, number: 1 }).await
                }
            };
            let Some((lineage, told)) = answered_from else { continue };
            let (version, earlier) = (lineage.confirmations(), told_before.confirmations());
            require!(
                TrueAnswers,
                lineage.includes(&told_before),
                "{node} answered from version {version}, after {earlier}"
            );
            require!(TrueAnswers, !told.has_forked_from(&self.told.borrow()), "clients were told of two histories");
            if told.includes(&self.told.borrow().clone()) {
                self.told.replace(told);
            }
        }
    }

    /// As a worker's runtime reads the store. Returns the lineage that it has read, and that which it has had witnessed.
    async fn read(&self, node: Node) -> Option<(Arc<Lineage>, Arc<Lineage>)> {
        let read = self.simulation.world().store.lineage();
        let Ok(Reply::Version(vouched)) = self.call(node, Request::Vouch).await? else { return None };
        (read.confirmations() >= vouched).then_some(())?;
        self.call(node, Request::Witness(read.confirmations())).await?.ok()?;
        let is_of_its_history = self.simulation.world().lineage_of(node)?.includes(&read);
        is_of_its_history.then(|| (read.clone(), read))
    }

    /// The same for a request to the coordinator, unless the store was changed for another meanwhile.
    async fn request(&self, node: Node, request: Request) -> Option<(Arc<Lineage>, Arc<Lineage>)> {
        let swaps = self.swaps.get();
        _ = self.call(node, request).await?;
        let (stored, known) = {
            let world = self.simulation.world();
            (world.store.lineage(), world.lineage_of(node)?)
        };
        let is_the_same_store = self.swaps.get() == swaps;
        self.call(node, Request::Witness(known.confirmations())).await?.ok()?;
        let is_still_known = self.simulation.world().lineage_of(node)?.includes(&known);
        (is_the_same_store && is_still_known).then_some((stored, known))
    }

    /// `None` if there is no answer.
    async fn call(&self, node: Node, request: Request) -> Option<Result<Reply, Refusal>> {
        let reply = self.simulation.world().call(node, request, PATIENCE);
        match select(reply, std::pin::pin!(self.simulation.sleep(2 * PATIENCE))).await {
            Either::Left((Ok(answer), _)) => Some(answer).filter(|it| *it != Err(Refusal::Unavailable)),
            _ => None,
        }
    }
}
