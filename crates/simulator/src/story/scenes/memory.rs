//! What the coordinator makes of workers that have been killed for a job's memory.

use std::{rc::Rc, time::Duration};

use freewheel_iteration::Method;
use freewheel_protocol::{
    Guess, Input, JobId, JobSpec, JobState, Lesson, Load, ModelId, Pool, Refusal, Reply, Request, Rhs, Room, Teacher,
    Transaction, WorkerView, Workload,
};

use super::{order, play, problem, see_certified, submit};
use crate::{
    Breach, Client, Fleet, Node, Order, Simulation, Source, audit::HOPELESS, story::sickness::Sickness, world::Death,
};

const METHOD: Method = Method::GaussSeidel;

/// They come back from their kills, and will take none of that work.
fn teach(simulation: &Simulation, nodes: impl IntoIterator<Item = u16>, model: ModelId) {
    let too_much = Load { mix: [Workload { model, method: Some(METHOD) }].into(), bytes: 1 };
    let room = Room { lessons: vec![Lesson::new(too_much, Teacher::Kills, 14_000_000)], ..Room::default() };
    nodes.into_iter().for_each(|node| simulation.world().tell(Node(node), Input::Room(room.clone())));
}

async fn load(simulation: &Simulation, client: &Client, name: &str) -> Result<(ModelId, Rc<Order>), Breach> {
    let mut order = order("large", &problem(simulation, name, 4));
    order.options.method = Some(METHOD);
    Ok((client.load(&order.problem).await?, Rc::new(order)))
}

/// Two machines of one worker each go down, and leave a third that has two. So nothing can be stored twice.
async fn leave_one_machine(simulation: &Simulation) {
    simulation.world().add_machine(0, 2, 1.0);
    simulation.sleep(Duration::from_secs(3)).await;
    (0..2).for_each(|node| simulation.world().crash(Node(node), Death::Killed));
    // They were most of the voters.
    simulation.world().forget(vec![Node(0), Node(1)]);
    simulation.sleep(Duration::from_secs(5)).await;
}

fn submission(model: ModelId, order: &Order) -> Request {
    let (key, options) = (order.key.clone(), order.options);
    Request::Submit(JobSpec {
        key,
        model,
        rhs: Rhs::Model,
        guess: Guess::Zero,
        options,
        member: None,
        replaces: None,
        follows: None,
        original: None,
        is_by_name: false,
        kind: Default::default(),
        inactive_wells: None,
        departure: None,
        problem: None,
    })
}

#[test]
fn a_job_that_cannot_be_stored_for_its_kills_is_refused_for_memory_also_when_it_is_repeated() {
    for is_repeated in [false, true] {
        play(0..2, &[2], async move |simulation, client, _| {
            let (model, order) = load(simulation, client, "cube:side=4,seed=1").await?;
            leave_one_machine(simulation).await;
            if is_repeated {
                let answer = simulation.world().call(Node(2), submission(model, &order), Duration::from_secs(1));
                assert!(matches!(answer.await, Ok(Err(Refusal::Unavailable))));
            }
            teach(simulation, 2..4, model);
            simulation.sleep(Duration::from_secs(1)).await;
            let answer = client.ask(submission(model, &order)).await?;
            assert!(matches!(answer, Err(Refusal::TooLarge(_))), "{answer:?}");
            Ok(())
        });
    }
}

#[test]
fn a_job_that_has_had_half_of_a_site_killed_is_left_to_the_others_while_they_can_store_it() {
    play(0..2, &[4], async |simulation, client, _| {
        let (model, order) = load(simulation, client, "cube:side=4,seed=1").await?;
        teach(simulation, 0..2, model);
        simulation.sleep(Duration::from_secs(1)).await;
        see_certified(client, client.submit(model, &order).await?).await.map(drop)
    });
}

/// No coordinator lives long enough to run out of patience.
#[test]
fn a_job_that_has_had_a_whole_site_killed_is_ended_although_the_kills_go_on() {
    play(0..2, &[2], async |simulation, client, _| {
        let (model, mut order) = load(simulation, client, "basin:side=12,seed=1").await?;
        Rc::make_mut(&mut order).options.tolerance.relative = HOPELESS;
        let job = client.submit(model, &order).await?;
        for _ in 0..3 {
            for node in (0..2).map(Node) {
                simulation.world().crash(node, Death::Killed);
                simulation.world().start(node);
            }
            teach(simulation, 0..2, model);
            simulation.sleep(Duration::from_secs(8)).await;
        }
        let job = client.watch(&job).await?.unwrap_or(job);
        assert_eq!(job.state, JobState::NotCertified);
        assert!(job.message.as_ref().is_some_and(|why| why.contains("killed again and again")), "{:?}", job.message);
        Ok(())
    });
}

/// A worker that sheds its work drops every set-up, so they all begin again in one plan, as they do after a restart.
#[test]
fn set_ups_that_begin_together_do_not_each_claim_the_same_room() {
    play(0..2, &[2], async |simulation, client, _| {
        let (model, mut order) = load(simulation, client, "basin:side=12,seed=1").await?;
        Rc::make_mut(&mut order).options.tolerance.relative = HOPELESS;
        let nodes = [Node(0), Node(1)];
        nodes.into_iter().for_each(|node| simulation.world().set_slowdown(node, 1000.0));
        for night in 0..3 {
            let order = Order { key: night.to_string(), rhs: Source::Night(night), ..Order::clone(&order) };
            client.submit(model, &Rc::new(order)).await?;
        }
        simulation.sleep(Duration::from_secs(1)).await;
        let loads = || nodes.map(|node| simulation.world().load_bytes(node));
        // Each worker is left with room for the whole of one job.
        let too_much =
            Load { mix: [Workload { model, method: Some(METHOD) }].into(), bytes: loads().iter().sum::<u64>() / 2 };
        let lesson = Lesson::new(too_much, Teacher::Kills, 14_000_000);
        for node in nodes {
            simulation.world().crash(node, Death::Killed);
            simulation.world().start(node);
            simulation.world().tell(node, Input::Room(Room { lessons: vec![lesson.clone()], ..Room::default() }));
        }
        let mut most = 0;
        for _ in 0..500 {
            simulation.sleep(Duration::from_millis(10)).await;
            most = loads().into_iter().fold(most, u64::max);
        }
        assert!((1..=lesson.most.bytes).contains(&most), "a worker was given {most} bytes, against {lesson:?}");
        Ok(())
    });
}

#[test]
fn a_worker_that_has_drained_on_sigterm_is_expected_back_by_any_lead_but_not_for_ever() {
    play(0..2, &[4], async |simulation, client, _| {
        let (model, order) = load(simulation, client, "cube:side=4,seed=1").await?;
        let leaver = Node(3);
        simulation.world().drain(leaver);
        while !simulation.world()[leaver].retired {
            simulation.sleep(Duration::from_millis(100)).await;
        }
        simulation.world().store.contents.transact(Transaction::leaving_for_now(leaver.id(), &Fleet::site_name(0)));
        for is_expected in [true, false] {
            for node in (0..3).map(Node) {
                simulation.world().crash(node, Death::Killed);
                simulation.world().start(node);
                let memory = vec![Pool { name: node.0.into(), bytes: 1 }];
                simulation.world().tell(node, Input::Room(Room { memory, ..Room::default() }));
            }
            simulation.sleep(Duration::from_secs(20)).await;
            let answer = simulation.world().call(Node(0), submission(model, &order), Duration::from_secs(5));
            match answer.await {
                Ok(Err(Refusal::OutOfReach(why))) if is_expected => assert!(why.contains("rebooting"), "{why}"),
                Ok(Err(Refusal::TooLarge(_))) if !is_expected => break,
                other => panic!("{other:?}"),
            }
            simulation.world().note_fault(Duration::from_secs(900));
            simulation.sleep(Duration::from_secs(900)).await;
        }
        Ok(())
    });
}

/// Starts a job that never ends, and leaves each of three workers with room for little more than its part of that.
async fn fill_up(simulation: &Simulation, client: &Client) -> Result<JobId, Breach> {
    let mut order = order("large", &problem(simulation, "basin:side=12,seed=1", 6));
    (order.options.method, order.options.tolerance.relative) = (Some(METHOD), HOPELESS);
    let job = submit(client, &order).await?;
    simulation.sleep(Duration::from_secs(2)).await;
    for node in (0..3).map(Node) {
        let memory = vec![Pool { name: node.0.into(), bytes: simulation.world().load_bytes(node) + 1 }];
        assert!(memory[0].bytes > 1, "{node} has no block");
        simulation.world().tell(node, Input::Room(Room { memory, ..Room::default() }));
    }
    simulation.sleep(Duration::from_secs(1)).await;
    Ok(job.id)
}

async fn view_of(client: &Client, node: Node) -> Result<Option<WorkerView>, Breach> {
    Ok(match client.ask(Request::Workers { site: Fleet::site_name(0) }).await? {
        Ok(Reply::Workers(workers, _)) => workers.into_iter().find(|worker| worker.id == node.id()),
        _ => None,
    })
}

#[test]
fn a_drain_waits_for_a_job_that_needs_its_memory_and_not_for_the_set_up_that_is_left() {
    play(0..2, &[3], async |simulation, client, _| {
        let (job, leaver) = (fill_up(simulation, client).await?, Node(2));
        simulation.world().drain(leaver);
        simulation.sleep(Duration::from_secs(4)).await;
        let trouble = view_of(client, leaver).await?.and_then(|view| view.trouble);
        client.cancel(job).await?;
        simulation.sleep(Duration::from_secs(30)).await;
        assert!(simulation.world()[leaver].retired);
        assert!(trouble.is_some_and(|why| why.contains("a running job needs its memory")));
        Ok(())
    });
}

#[test]
fn a_slow_worker_keeps_the_blocks_that_fit_nowhere_else_under_a_new_lead() {
    play(0..2, &[3], async |simulation, client, dice| {
        fill_up(simulation, client).await?;
        let slow = Sickness::CrawlingWorker.strike(simulation, 30.0, dice);
        while view_of(client, slow).await?.is_none_or(|view| view.aside.is_none()) {
            simulation.sleep(Duration::from_millis(200)).await;
        }
        simulation.sleep(Duration::from_millis(500)).await;
        let lead = simulation.world().seated("lead/")[0];
        simulation.world().crash(lead, Death::Killed);
        simulation.sleep(Duration::from_secs(4)).await;
        let view = view_of(client, slow).await?.expect("it is listed");
        assert!(view.aside.is_some() && !view.units.is_empty(), "{view:?}");
        Ok(())
    });
}
