//! A large job's units are kept ready on a second worker, and move there without throwing the job back.

use std::{collections::BTreeSet, rc::Rc, time::Duration};

use freewheel_iteration::{Method, UnitId};
use freewheel_protocol::{Input, JobId, JobRecord, ModelId, Pool, Room};
use futures::future::try_join;

use super::{order, problem, see_certified, takeovers::estimate, tells_of};
use crate::{
    Breach, Client, Dice, Fleet, Node, Order, Problem, Simulation, Source, story::faults::storm, world::Death,
};

const GLANCE: Duration = Duration::from_millis(20);
const DAY: Duration = Duration::from_secs(6);

struct Nights<'a> {
    simulation: &'a Simulation,
    client: Client,
    problem: Rc<Problem>,
    model: ModelId,
}

impl Nights<'_> {
    async fn submit(&self, night: u32, from: Option<JobId>) -> Result<JobRecord, Breach> {
        let (usual, guess) = (order(&night.to_string(), &self.problem), from.map_or(Source::Default, Source::ResultOf));
        self.client.submit(self.model, &Rc::new(Order { rhs: Source::Night(night), guess, ..usual })).await
    }

    async fn solve(&self, night: u32, from: Option<JobId>) -> Result<JobRecord, Breach> {
        see_certified(&self.client, self.submit(night, from).await?).await
    }

    /// A night that has gained so many digits.
    async fn begin(&self, digits: i32) -> Result<JobRecord, Breach> {
        let job = self.submit(2, None).await?;
        while estimate(&self.client).await?.is_none_or(|it| it > 0.1_f64.powi(digits)) {
            self.simulation.sleep(GLANCE).await;
        }
        Ok(job)
    }

    fn follower(&self) -> Node {
        let leads = self.simulation.world().seated("lead/");
        (0..4).map(Node).rfind(|node| !leads.contains(node)).expect("one of them leads")
    }
}

/// The machines share 144 blocks. The scene begins as their first night ends.
fn play<T: 'static>(
    seed: u64,
    machines: usize,
    model: &str,
    scene: impl AsyncFn(&Nights, &mut Dice) -> Result<T, Breach> + 'static,
) -> T {
    let (mut dice, model) = (Dice::new(seed), format!("{model},seed={seed}"));
    let (sites, task, quick) = (vec![vec![(1, 1.0); machines]], Duration::from_millis(10), Duration::from_micros(200));
    let (usual, checkpoint_interval) = (Fleet::draw(&mut dice), Duration::from_secs(600));
    let fleet =
        Fleet { sites, task, threads: &[2], mishaps: 0.0, reaction: quick, sync: quick, checkpoint_interval, ..usual };
    let (tell, outcome) = std::sync::mpsc::channel();
    let ending = Simulation::run(&fleet, dice.fork(), async move |simulation| {
        let (client, problem) = (Client::new(&simulation, dice.fork()), problem(&simulation, &model, 144));
        client.await_cluster().await?;
        let nights = Nights { simulation: &simulation, model: client.load(&problem).await?, client, problem };
        assert!(matches!(nights.solve(1, None).await?.method, Method::GridTiers | Method::NonlinearTiers));
        tell.send(scene(&nights, &mut dice).await?).expect("it is awaited");
        Ok(())
    });
    let ending = ending.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    assert!(ending.setbacks.is_empty(), "seed {seed}: {}", ending.setbacks[0]);
    outcome.recv().expect("the story has ended")
}

const BASIN: &str = "basin:side=192";

/// Six machines have too few blocks each for relief, whose moves would be counted too.
#[test]
fn successors_need_no_set_up_unless_memory_is_too_short_for_standbys() {
    let set_ups = |input: fn(Node, u64) -> Option<Input>| {
        play(1, 6, BASIN, async move |nights, _| {
            let simulation = nights.simulation;
            simulation.sleep(DAY).await;
            let (job, victim) = (nights.begin(2).await?, nights.follower());
            for node in (0..6).map(Node) {
                let load_bytes = simulation.world().load_bytes(node);
                input(node, load_bytes).into_iter().for_each(|input| simulation.world().tell(node, input));
            }
            simulation.sleep(10 * GLANCE).await;
            simulation.world().crash(victim, Death::Killed);
            let before = simulation.world().set_ups;
            for is_whole in [false, true] {
                while estimate(&nights.client).await?.is_some() != is_whole {
                    simulation.sleep(GLANCE).await;
                }
            }
            let set_ups = simulation.world().set_ups - before;
            assert!(!tells_of(&see_certified(&nights.client, job).await?, "memory"));
            Ok(set_ups)
        })
    };
    let with_standbys = set_ups(|_, _| None);
    let outgrown = set_ups(|_, _| Some(Input::Outgrown { at_bytes: 1 << 30, is_for_a_request: false }));
    let tight = set_ups(|node, load_bytes| {
        Some(Input::Room(Room {
            memory: vec![Pool { name: node.0.into(), bytes: 7 * load_bytes / 4 }],
            ..Room::default()
        }))
    });
    assert!(with_standbys == 0 && outgrown.min(tight) > 12, "{with_standbys}, for {outgrown} and {tight}");
}

#[test]
fn a_slow_host_sweeps_its_blocks_until_their_standbys_have_caught_up() {
    for day in [Duration::ZERO, DAY] {
        play(2, 4, BASIN, async move |nights, _| {
            let simulation = nights.simulation;
            simulation.sleep(day).await;
            let (job, victim) = (nights.begin(1).await?, nights.follower());
            simulation.world()[victim].throttle = 2.0;
            let (mut least, mut seen_at) = (f64::INFINITY, simulation.now());
            while !simulation.auditor().catalog.jobs[&job.id].state.has_ended() {
                if let Some(estimate) = estimate(&nights.client).await? {
                    assert!(estimate < 10.0 * least, "it went back from {least:.0e} to {estimate:.0e}");
                    let gap = simulation.now() - seen_at;
                    assert!(gap < 10 * GLANCE, "some block had no host that swept for {gap:?}");
                    (least, seen_at) = (least.min(estimate), simulation.now());
                }
                simulation.sleep(GLANCE).await;
            }
            assert!(tells_of(&see_certified(&nights.client, job).await?, "even out the load"));
            Ok(())
        });
    }
}

#[test] // N970
fn one_move_makes_no_other_standby_begin_again() {
    let begun = late_beginnings(1, 1);
    assert!(!begun.is_empty() && BTreeSet::from_iter(&begun).len() == begun.len(), "{begun:?}");
}

#[test]
fn a_block_that_is_nearly_done_stays_on_its_slow_host() {
    assert_eq!(late_beginnings(2, 5), []);
}

#[test] // N1035
fn relieving_one_host_sends_no_blocks_to_another_that_has_just_come_back() {
    play(4, 4, BASIN, async |nights, _| {
        let simulation = nights.simulation;
        simulation.sleep(DAY).await;
        let (job, returner) = (nights.submit(2, None).await?, nights.follower());
        simulation.world().crash(returner, Death::Killed);
        simulation.sleep(5 * GLANCE).await;
        simulation.world().start(returner);
        while estimate(&nights.client).await?.is_none() {
            simulation.sleep(GLANCE).await;
        }
        let leads = simulation.world().seated("lead/");
        let slow = (0..4).map(Node).rfind(|node| !leads.contains(node) && *node != returner).expect("there are four");
        // With its share of the other's blocks, any slower would make it a straggler, whose blocks go to anybody.
        simulation.world()[slow].throttle = 1.6;
        simulation.world().late_beginnings.clear();
        while estimate(&nights.client).await?.is_none_or(|it| it > 1e-6) {
            simulation.sleep(GLANCE).await;
        }
        let takers = BTreeSet::from_iter(simulation.world().late_beginnings.iter().map(|&(node, _)| node));
        assert!(!takers.is_empty() && !takers.contains(&returner), "{takers:?}");
        see_certified(&nights.client, job).await.map(drop)
    });
}

/// In a night in which a machine turns slow after so many digits.
fn late_beginnings(seed: u64, digits: i32) -> Vec<(Node, UnitId)> {
    play(seed, 4, BASIN, async move |nights, _| {
        let simulation = nights.simulation;
        simulation.sleep(DAY).await;
        let (job, victim) = (nights.begin(digits).await?, nights.follower());
        simulation.world()[victim].throttle = 2.0;
        simulation.world().late_beginnings.clear();
        while !simulation.auditor().catalog.jobs[&job.id].state.has_ended() {
            simulation.sleep(GLANCE).await;
        }
        Ok(simulation.world().late_beginnings.clone())
    })
}

/// Each machine has 36 blocks, and takes 180 ms to sweep them.
#[test]
fn the_blocks_of_a_large_job_send_a_base_each_before_its_end() {
    let bases = play(3, 4, BASIN, async |nights, _| {
        let before = nights.simulation.world().bases;
        nights.solve(2, None).await?;
        Ok(nights.simulation.world().bases - before)
    });
    assert!((130..=150).contains(&bases), "{bases}");
}

/// `FREEWHEEL_STORMS=100` plays more.
#[test]
fn nights_with_standbys_are_certified_in_a_storm_while_machines_slow_by_turns() {
    let seeds = std::env::var("FREEWHEEL_STORMS").map_or(2, |count| count.parse().expect("it is a number"));
    for seed in 0..seeds {
        play(seed, 4, [BASIN, "wetland:side=192"][seed as usize % 2], async |nights, dice| {
            let (simulation, mut last) = (nights.simulation, None);
            simulation.sleep(dice.seconds(0.3, 10.0)).await;
            let weather = storm(simulation, dice.fork()).1;
            let work = async {
                for night in 2..4 {
                    let slow = Node(dice.count(0..=3) as _);
                    simulation.world()[slow].throttle = 2.0;
                    last = Some(nights.solve(night, last).await?.id);
                    simulation.world()[slow].throttle = 1.0;
                    simulation.sleep(dice.seconds(0.01, 3.0)).await;
                }
                Ok(())
            };
            try_join(work, weather).await.map(drop)
        });
    }
}
