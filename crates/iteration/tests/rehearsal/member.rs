//! A unit, and what the rehearsal keeps count of.

use freewheel_iteration::{Channel, Readiness, Role, Step, Unit, Update};
use rustix::time::{ClockId, clock_gettime};

pub struct Member {
    pub role: Role,
    pub sweeps: u32,
    pub steps: u32,
    /// What its sweeps or cycles really took of a processor, with any revisions, and its other steps.
    pub sweeping_s: f64,
    pub preparing_s: f64,
    pub is_unsuited: bool,
    pub unit: Box<dyn Unit>,
    pub(super) worker: usize,
    /// Whether it has had coarse values.
    pub(super) is_answered: bool,
    pub(super) paused_until: f64,
    pub(super) rests_until: f64,
    pub hint: f64,
    /// The hint and the discord.
    pub(super) estimate_squared: f64,
    /// The same, if this is a block whose last step was a sweep.
    pub(super) claim_squared: Option<f64>,
    /// Which of its worker's steps was its last.
    pub(super) turn: u64,
    pub(super) first_sweep_s: Option<f64>,
    /// When its step began, until that is really made. Steps of a known cost are put off and made side by side.
    pub(super) owed_since: Option<f64>,
    /// What has arrived since.
    pub(super) unread: Vec<Update>,
    /// What the step in progress will publish when it ends.
    pub(super) pending: Vec<Update>,
}

impl Member {
    pub(super) fn new(role: Role, unit: Box<dyn Unit>, worker: usize) -> Self {
        Self {
            role,
            sweeps: 0,
            steps: 0,
            sweeping_s: 0.0,
            preparing_s: 0.0,
            is_unsuited: false,
            unit,
            worker,
            is_answered: false,
            paused_until: 0.0,
            rests_until: 0.0,
            hint: f64::INFINITY,
            estimate_squared: f64::INFINITY,
            claim_squared: None,
            turn: 0,
            first_sweep_s: None,
            owed_since: None,
            unread: Vec::new(),
            pending: Vec::new(),
        }
    }

    pub(super) fn receive(&mut self, update: Update) {
        self.is_answered |= update.channel == Channel::Coarse;
        if self.owed_since.is_some() { self.unread.push(update) } else { self.unit.receive(update) }
    }

    /// A block sits out while its squared residual and disturbance are under these.
    pub(super) fn readiness(&mut self, [residual, disturbance]: [f64; 2]) -> Readiness {
        let readiness = self.unit.readiness();
        let is_ample = readiness == Readiness::Fresh && self.claim_squared.is_some_and(|it| it < residual);
        if is_ample && self.unit.disturbance().is_some_and(|it| it < disturbance) {
            Readiness::Stale
        } else {
            readiness
        }
    }

    /// Returns the processor's time.
    pub(super) fn make_step(&mut self) -> f64 {
        let Some(began) = self.owed_since.take() else { return 0.0 };
        let started = processor_s();
        let step = self.unit.step(&mut self.pending);
        let took_s = processor_s() - started;
        let is_preparing =
            matches!(step, Step::Preparing | Step::Uncounted) && (self.role.unit.tier == 0 || self.sweeps == 0);
        *(if is_preparing { &mut self.preparing_s } else { &mut self.sweeping_s }) += took_s;
        self.unread.drain(..).for_each(|update| self.unit.receive(update));
        (self.steps, self.is_unsuited) = (self.steps + 1, step == Step::Unsuited);
        self.claim_squared = None;
        if let Step::Swept { residual_squared } = step {
            (self.sweeps, self.hint) = (self.sweeps + 1, residual_squared);
            self.estimate_squared = residual_squared + self.unit.discord();
            self.claim_squared = self.role.unit.block().map(|_| self.estimate_squared);
            self.first_sweep_s.get_or_insert(began);
        }
        took_s
    }
}

/// This thread's own time, which a busy machine stretches far less than the clock's.
fn processor_s() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
