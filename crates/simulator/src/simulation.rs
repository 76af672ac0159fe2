//! Running a story in a world. Stories are `async`, and wait only on the simulated clock.

use std::{
    cell::{Cell, RefCell, RefMut},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use futures::{
    executor::{LocalPool, LocalSpawner},
    task::LocalSpawnExt,
};

use crate::{
    Breach, Dice, Fleet, Promise, Setback,
    audit::Auditor,
    trace,
    world::{Cue, World},
};

pub(crate) const OVERDUE: &str = "long after the last fault";

#[derive(Clone, Copy)]
pub(crate) struct Limits {
    /// How long a story may go on after its last fault has healed.
    pub story: Duration,
    /// A job is slow if it has had so much time to itself since then.
    pub job: Duration,
}

impl Limits {
    pub const USUAL: Self = Self { story: Duration::from_secs(400), job: Duration::from_secs(60) };
    /// Work that passes one of those may take this many times as long as it does without faults.
    pub const OVER_PEACE: f64 = 1.25;
}

#[derive(Clone)]
pub struct Simulation {
    world: Rc<RefCell<World>>,
    auditor: Rc<RefCell<Auditor>>,
    pub(crate) limits: Rc<Cell<Limits>>,
    spawner: LocalSpawner,
    verdict: Rc<RefCell<Option<Result<(), Breach>>>>,
}

pub struct Ending {
    pub statistics: Statistics,
    pub setbacks: Vec<Setback>,
    /// With any site that the story has added.
    pub fleet: Fleet,
}

/// What happened, so that a clean run can show that it was not an empty one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Statistics {
    pub simulated: Duration,
    /// The longest time without a fault in which nothing was committed.
    pub longest_stall: Duration,
    pub counts: BTreeMap<String, u64>,
    /// Differs if any frame was sent at another time or had another length.
    pub fingerprint: u64,
}

impl Statistics {
    pub fn include(&mut self, other: Self) {
        self.simulated += other.simulated;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        other.counts.into_iter().for_each(|(what, count)| *self.counts.entry(what).or_default() += count);
        self.fingerprint ^= other.fingerprint;
    }
}

impl Simulation {
    pub fn run(
        fleet: &Fleet,
        dice: Dice,
        story: impl AsyncFnOnce(Simulation) -> Result<(), Breach> + 'static,
    ) -> Result<Ending, Breach> {
        let mut pool = LocalPool::new();
        let (world, auditor, verdict) = (Rc::new(World::new(fleet, dice).into()), Rc::default(), Rc::default());
        let simulation =
            Self { world, auditor, limits: Rc::new(Limits::USUAL.into()), spawner: pool.spawner(), verdict };
        let main = simulation.clone();
        simulation.spawn(async move {
            story(main.clone()).await?;
            main.verdict.borrow_mut().get_or_insert(Ok(()));
            Ok(())
        });
        loop {
            pool.run_until_stalled();
            if let Some(verdict) = simulation.verdict.take() {
                return verdict.map(|()| simulation.ending());
            }
            simulation.advance()?;
        }
    }

    /// Lets the world run until some part of the story can go on.
    fn advance(&self) -> Result<(), Breach> {
        let (mut world, mut auditor) = (self.world(), self.auditor());
        while !std::mem::take(&mut world.story_can_go_on) {
            world.step();
            for sighting in std::mem::take(&mut world.sightings) {
                auditor.judge(sighting, &world)?;
            }
            auditor.judge_repairs(&world)?;
            if world.now > world.calm_from + self.limits.get().story {
                return Err(Promise::Progress.broken(format!("{OVERDUE}, {}", auditor.unfinished())));
            }
        }
        trace::stamp(world.now, None);
        Ok(())
    }

    fn ending(&self) -> Ending {
        let (world, mut counts) = (self.world(), self.auditor().counts.clone());
        counts.extend([("frames".into(), world.network.frames), ("tasks".into(), world.tasks.iter().sum())]);
        counts.extend((world.tasks[1] > 0).then(|| ("express tasks".into(), world.tasks[1])));
        let (longest_stall, fingerprint) = (self.auditor().longest_stall, world.network.fingerprint);
        let statistics = Statistics { simulated: world.now, longest_stall, counts, fingerprint };
        Ending { statistics, setbacks: self.auditor().setbacks.values().cloned().collect(), fleet: world.fleet.clone() }
    }

    pub fn spawn(&self, subplot: impl Future<Output = Result<(), Breach>> + 'static) {
        let verdict = self.verdict.clone();
        let subplot = async move {
            if let Err(breach) = subplot.await {
                verdict.borrow_mut().get_or_insert(Err(breach));
            }
        };
        self.spawner.spawn_local(subplot).expect("the pool outlives the story");
    }

    pub fn now(&self) -> Duration {
        self.world.borrow().now
    }

    pub(crate) fn calm_from(&self) -> Duration {
        self.world.borrow().calm_from
    }

    pub async fn sleep(&self, duration: Duration) {
        self.wait_for(None, duration).await;
    }

    /// Returns at the very moment of the next such cue, or after `patience`.
    pub(crate) async fn wait_for(&self, cue: Option<Cue>, patience: Duration) {
        let alarm = self.world().set_alarm(cue, patience);
        alarm.await.ok();
    }

    pub(crate) fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    pub(crate) fn auditor(&self) -> RefMut<'_, Auditor> {
        self.auditor.borrow_mut()
    }
}
