//! A unit, and what the rehearsal keeps count of.

use freewheel_iteration::{Role, Step, Unit, Update};

pub struct Member {
    pub role: Role,
    pub sweeps: u32,
    pub steps: u32,
    pub busy_s: f64,
    pub is_unsuited: bool,
    pub unit: Box<dyn Unit>,
    pub(super) worker: usize,
    pub(super) paused_until: f64,
    pub(super) rests_until: f64,
    pub hint: f64,
    /// The hint, if this is a block whose last step was a sweep.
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
            busy_s: 0.0,
            is_unsuited: false,
            unit,
            worker,
            paused_until: 0.0,
            rests_until: 0.0,
            hint: f64::INFINITY,
            claim_squared: None,
            turn: 0,
            first_sweep_s: None,
            owed_since: None,
            unread: Vec::new(),
            pending: Vec::new(),
        }
    }

    pub(super) fn make_step(&mut self) {
        let Some(began) = self.owed_since.take() else { return };
        let step = self.unit.step(&mut self.pending);
        self.unread.drain(..).for_each(|update| self.unit.receive(update));
        (self.steps, self.is_unsuited) = (self.steps + 1, step == Step::Unsuited);
        self.claim_squared = None;
        if let Step::Swept { residual_squared } = step {
            (self.sweeps, self.hint) = (self.sweeps + 1, residual_squared);
            self.claim_squared = self.role.unit.block().map(|_| residual_squared);
            self.first_sweep_s.get_or_insert(began);
        }
    }
}
