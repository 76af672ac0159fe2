//! The store is lost under load, after a storm, and an operator restores it. Nothing that a client was told may be taken
//! back, unless every replica has gone too and the operator has been told so. No file is lost and no number repeated even then.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    future::pending,
    pin::pin,
    rc::Rc,
    time::Duration,
};

use freewheel_protocol::{
    Backup, MemoryStore, Obstacle, Offer, Outcome, Request, Restore, RestoredStore, Source, Survey, Transaction,
    take_part,
};
use futures::future::{Either, join_all, select, try_join, try_join_all};

use super::{
    backup::{TIME_TO_LAND, catalog_in, numbers_in},
    faults,
    users::draw_order,
};
use crate::{
    Breach, Client, Dice, Fleet, Node, Problem, Promise, Simulation,
    audit::require,
    world::{Cue, Death},
};

/// For a site whose disks hang to be passed over, on the slowest fleet here.
const TIME_TO_PASS_OVER: Duration = Duration::from_secs(20);

pub(super) async fn lose_the_store(simulation: &Simulation, client: &Client, mut dice: Dice) -> Result<(), Breach> {
    let fleet = simulation.world().fleet.clone();
    let problem = Rc::new(Problem::draw("common", &fleet.shares(), &Fleet { blocks: 1, ..fleet.clone() }, &mut dice));
    let (told, is_stormy) = (Cell::new(0), dice.chance(0.6));
    let users =
        try_join(work(simulation, &problem, "before", usize::MAX, dice.fork()), listen(simulation, &told, dice.fork()));
    let (snapshot, is_sick) = during(users, wait_for_the_moment(simulation, &told, is_stormy, dice.fork())).await?;

    simulation.auditor().note_fault(format_args!("losing the store, after version {} was told", told.get()));
    let nodes = Vec::from_iter(simulation.world().nodes());
    simulation.world().store.out_of_reach.extend(&nodes);
    outage(simulation, dice.pick(&[Duration::ZERO, Duration::from_secs(2)])).await;
    nodes.iter().for_each(|&node| simulation.world().crash(node, Death::PowerLoss));
    outage(simulation, TIME_TO_LAND).await;
    let stale = if dice.chance(0.3) { snapshot.0 } else { MemoryStore::default() };
    let lost = std::mem::replace(&mut simulation.world().store.contents, stale);
    simulation.world().store.out_of_reach.clear();
    let has_replicas = harm_the_disks(simulation, !is_stormy && !is_sick, &mut dice);
    let backup = (!has_replicas || dice.chance(0.4)).then_some(snapshot.1);
    let files = || {
        let (world, confirmed) = (simulation.world(), simulation.auditor().confirmed_at(told.get()));
        let held = nodes.iter().flat_map(|&node| world[node].disk.synced.keys().copied());
        BTreeSet::from_iter(held.filter(|name| confirmed.contains(&name.dataset)))
    };
    let rotten = BTreeSet::from_iter(nodes.iter().flat_map(|&node| simulation.world()[node].disk.rotten.clone()));
    let files_before = &files() - &rotten;

    let late = dice.pick(&[0.0, 0.0, 0.3]);
    let prompt = Vec::from_iter(nodes.iter().copied().filter(|_| !dice.chance(late)));
    let survey = restore(simulation, backup.as_ref(), &prompt, &nodes, dice.fork()).await?;
    let version = survey.best.lineage.confirmations();
    let is_excused = !has_replicas && !survey.is_whole();
    require!(Durable, version >= told.get() || is_excused, "version {} was told, and {version} restored", told.get());
    simulation.auditor().judge_restore(version, &simulation.world())?;
    simulation.auditor().count(match survey.source {
        Source::Replica(_) if survey.is_whole() => "stores restored from a replica",
        Source::Replica(_) => "stores restored without changes that nobody was told of",
        Source::Backup | Source::Store => "stores restored from a backup",
    });

    let restored = numbers_in(&simulation.world().store.contents);
    let [confirmed, kept] = [told.get(), catalog_in(&lost).version()].map(|it| simulation.auditor().confirmed_at(it));
    let deleted = &confirmed - &kept;
    nodes.iter().for_each(|&node| simulation.world().start(node));
    let unended = Vec::from_iter(simulation.auditor().catalog.jobs.values().map(|job| (**job).clone()));
    try_join_all(unended.into_iter().map(|job| client.see_through(job))).await?;
    work(simulation, &problem, "after", 1, dice.fork()).await?;
    let reused = &(&numbers_in(&simulation.world().store.contents) - &restored) & &numbers_in(&lost);
    require!(TrueAnswers, reused.is_empty(), "the numbers {reused:?} were given out twice");
    simulation.sleep(dice.seconds(1.0, 10.0)).await;
    let gone = (&files_before - &files()).into_iter().find(|name| !deleted.contains(&name.dataset));
    require!(Durable, gone.is_none(), "the restore has cost every copy of {gone:?}");
    if !survey.is_whole() {
        client.delete_unclaimed().await?;
        // A coordinator whose clock is behind the lost one's never comes to these numbers.
        let world = simulation.world();
        let held = nodes.iter().flat_map(|&node| world[node].disk.synced.keys().copied());
        let unknown = survey.best.numbers.reserved_below..catalog_in(&lost).reserved_below(0);
        simulation.auditor().strays = held.filter(|name| unknown.contains(&name.dataset.0)).collect();
    }
    Ok(())
}

/// Goes on with the `background` until the `plot` has ended.
pub(super) async fn during<B, T>(
    background: impl Future<Output = Result<B, Breach>>,
    plot: impl Future<Output = Result<T, Breach>>,
) -> Result<T, Breach> {
    match select(pin!(background), pin!(plot)).await {
        Either::Left((outcome, plot)) => outcome.map(|_| plot)?.await,
        Either::Right((outcome, _)) => outcome,
    }
}

pub(super) async fn outage(simulation: &Simulation, lasts: Duration) {
    simulation.world().note_fault(lasts);
    simulation.sleep(lasts).await;
}

async fn work(
    simulation: &Simulation,
    problem: &Rc<Problem>,
    name: &str,
    jobs: usize,
    mut dice: Dice,
) -> Result<(), Breach> {
    let (client, fleet) = (Client::new(simulation, dice.fork()), simulation.world().fleet.clone());
    client.await_cluster().await?;
    let model = client.load(problem).await?;
    for number in 0..jobs {
        let order = Rc::new(draw_order(format!("{name}-{number}"), problem, None, &fleet, &mut dice));
        let job = client.see_through(client.submit(model, &order).await?).await?;
        if dice.chance(0.4) {
            client.delete_job(job.id).await?;
        }
    }
    Ok(())
}

/// Notes the latest version that a client could have been told of.
async fn listen(simulation: &Simulation, told: &Cell<u64>, dice: Dice) -> Result<(), Breach> {
    let client = Client::new(simulation, dice);
    loop {
        let version = simulation.world().store.version();
        if version == told.get() {
            simulation.wait_for(Some(Cue::Committed), Duration::from_secs(1)).await;
        } else if client.ask_once(Request::Witness(version)).await?.is_ok() {
            told.set(version);
        }
    }
}

/// Returns an earlier state of the store, both whole and as a backup, and whether most disks of some site are hanging.
async fn wait_for_the_moment(
    simulation: &Simulation,
    told: &Cell<u64>,
    is_stormy: bool,
    mut dice: Dice,
) -> Result<((MemoryStore, Backup), bool), Breach> {
    let news = async |patience: Duration| {
        let version = simulation.world().store.version();
        while simulation.world().store.version() == version {
            simulation.wait_for(Some(Cue::Committed), patience).await;
        }
        let deadline = simulation.now() + patience;
        while told.get() <= version {
            require!(NeverWaits, simulation.now() < deadline, "no client could be told of version {}", version + 1);
            simulation.sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    };
    if is_stormy {
        faults::storm(simulation, dice.fork()).1.await?;
        // A disk that was full is tried again each second.
        simulation.sleep(Duration::from_secs(2)).await;
    }
    news(TIME_TO_PASS_OVER).await?;
    let snapshot = simulation.world().store.contents.clone();
    let snapshot = (snapshot, simulation.world().store.backup());
    simulation.sleep(dice.seconds(0.01, 5.0)).await;

    let sites = simulation.world().fleet.sites.len();
    let is_sick = sites > 1 && dice.chance(0.3);
    if is_sick {
        let (site, spared) = (dice.count(0..=sites - 1), dice.count(0..=1));
        let nodes = Vec::from_iter(simulation.world().nodes());
        let mut sick =
            Vec::from_iter(nodes.into_iter().filter(|&node| simulation.world()[node].site == site).skip(spared));
        while !simulation.world().has_most_voters_without(&sick) && sick.pop().is_some() {}
        simulation.auditor().note_fault(format_args!("hanging the disks of {sick:?}"));
        simulation.auditor().count("sites passed over for their disks");
        let never = simulation.now() + Duration::from_secs(1000);
        sick.iter().for_each(|&node| simulation.world()[node].disk.stalled_until = never);
        simulation.world().note_fault(TIME_TO_PASS_OVER);
        let (client, request) = (Client::new(simulation, dice.fork()), freewheel_protocol::KeyDigest::of("a change"));
        during(client.ask(Request::HoldName { request, number: 1 }), news(TIME_TO_PASS_OVER)).await?;
    } else if dice.chance(0.7) {
        news(TIME_TO_PASS_OVER).await?;
    }
    Ok((snapshot, is_sick))
}

/// A machine may go with the store, or every replica may. Returns whether any is left.
fn harm_the_disks(simulation: &Simulation, were_well: bool, dice: &mut Dice) -> bool {
    let world = &mut *simulation.world();
    let (nodes, now, has_replicas) = (Vec::from_iter(world.nodes()), world.now, dice.chance(0.8));
    let destroyed = (were_well && has_replicas && dice.chance(0.5)).then(|| world[dice.pick(&nodes)].machine);
    for node in nodes {
        world[node].disk.stalled_until = now;
        if Some(world[node].machine) == destroyed {
            world[node].disk.restore(now, Default::default());
        } else if !has_replicas {
            world[node].disk.replica = Default::default();
        }
    }
    has_replicas
}

/// Does what the command advises: starts the rest of the workers, and at last accepts a loss.
pub(super) async fn restore(
    simulation: &Simulation,
    backup: Option<&Backup>,
    prompt: &[Node],
    all: &[Node],
    mut dice: Dice,
) -> Result<Survey, Breach> {
    let store = Link { simulation, doubt: dice.pick(&[0.0, 0.0, 0.3]), dice: dice.fork().into() };
    let machines = all.iter().map(|&node| format!("machine-{}", simulation.world()[node].machine)).collect();
    for (nodes, accepts_loss) in [(prompt, false), (all, false), (all, true)] {
        let workers = join_all(Vec::from_iter(nodes.iter().map(|&node| offer(&store, node, dice.fork()))));
        let (tokens, interrupted_after) = ([(); 2].map(|()| dice.count(1..=1 << 30) as u64), dice.seconds(0.01, 3.0));
        let run = |token| {
            let (wait, closing, opening, progress) =
                (Duration::from_secs(60), Vec::new(), &Survey::voters_anew, &|_, _| {});
            let cluster = (simulation.world().store.version() > 0).then(Default::default);
            Restore {
                store: &store,
                token,
                cluster,
                backup,
                prefers_backup: false,
                machines: &machines,
                reopening: Some(Vec::new()),
                wait,
                accepts_loss,
                closing,
                opening,
                progress,
            }
            .run()
        };
        let is_interrupted = dice.chance(0.3);
        let operator = async {
            if is_interrupted {
                match select(pin!(run(tokens[0])), pin!(simulation.sleep(interrupted_after))).await {
                    Either::Left((outcome, _)) => return Ok(outcome),
                    // Its last write may be on its way, after which the workers would have started.
                    Either::Right(((), rest)) if store.doubt > 0.0 || has_been_restored(simulation) => {
                        return Ok(rest.await);
                    }
                    Either::Right(_) => simulation.auditor().count("restores interrupted"),
                }
            }
            Ok(run(tokens[1]).await)
        };
        let workers = async {
            workers.await;
            pending::<Result<(), Breach>>().await
        };
        match during(workers, operator).await? {
            Ok(survey) => return Ok(survey),
            Err(Obstacle::MayLose(_) | Obstacle::NoCopy) => simulation.auditor().count("restores refused"),
            Err(obstacle) => return Err(Promise::Progress.broken(format!("a restore met {obstacle:?}"))),
        }
    }
    Err(Promise::Durable.broken("no copy of the catalog was found".into()))
}

fn has_been_restored(simulation: &Simulation) -> bool {
    simulation.world().store.version() > 1_000_000
}

/// A worker starts, and may be killed and started again at any point of its part.
async fn offer(store: &Link<'_>, node: Node, mut dice: Dice) {
    let (offer, replica) = {
        let world = store.simulation.world();
        let (slot, worker) = (&world[node], world.registration(node));
        let (heard, replica) = (slot.disk.lineage.mark(), slot.disk.replica.contents.clone());
        (
            Offer {
                worker,
                cluster: Some(Default::default()),
                format: None,
                heard,
                replica: replica.summary(),
                more_disks: 0,
                folders: Vec::from_iter(slot.folder.id.map(Into::into)),
            },
            replica,
        )
    };
    let play = || take_part(store, &offer, || async { Some(replica.clone()) });
    store.sleep(dice.seconds(0.3, 1.0)).await;
    if dice.chance(0.3) {
        select(pin!(play()), pin!(store.sleep(dice.seconds(0.01, 2.0)))).await;
    }
    // It finds no restore under way if it has started too early, and is then started again.
    loop {
        play().await;
        store.sleep(Duration::from_secs(1)).await;
    }
}

/// The store, which at times leaves its caller in doubt, and may then take a transaction late.
struct Link<'a> {
    simulation: &'a Simulation,
    doubt: f64,
    dice: RefCell<Dice>,
}

impl RestoredStore for Link<'_> {
    async fn transact(&self, transaction: &Transaction) -> Option<Outcome> {
        let (mut dice, one_way) = (self.dice.borrow_mut().fork(), self.simulation.world().fleet.transaction / 2);
        self.sleep(one_way).await;
        if dice.chance(self.doubt) {
            self.simulation.world().transact_late(dice.seconds(0.005, 5.0), transaction.clone());
            return None;
        }
        let outcome = self.simulation.world().store.contents.transact(transaction.clone());
        self.sleep(one_way).await;
        Some(outcome)
    }

    async fn sleep(&self, duration: Duration) {
        outage(self.simulation, duration).await;
    }

    /// This store has no parts.
    async fn shut_out_strays(&self, _: freewheel_protocol::Strays) -> Result<bool, freewheel_protocol::Obstacle> {
        Ok(false)
    }

    /// This store keeps no old versions.
    async fn compact(&self, _: u64) {}
}
