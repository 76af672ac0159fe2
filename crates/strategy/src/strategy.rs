//! A strategy's state, and all the ways in which its driver talks to it.

use std::sync::Arc;

use freewheel_certificate::{Criterion, Demand, Quantity, Residual, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::{Hash, Layout};

use crate::{
    Aim, Checkpoint, Findings, Live, Next, Purpose, Sighting, Stage, Subject, Target, Worth,
    diagnosis::Diagnosis,
    guess::Suspicion,
    hopeless,
    ladder::Chances,
    newton::Newton,
    pace::Pace,
    supervisor::{Patience, Supervisor, Verdict},
};

/// Above this relative residual a nonlinear run may well wander.
pub(crate) const SWITCHES_HAVE_TURNED: f64 = 1e-2;

pub struct Strategy<V> {
    pub(crate) layout: Arc<Layout>,
    pub(crate) matrix_hash: Hash,
    pub(crate) tolerance: Tolerance,
    /// The methods to try, in order: the usual ones, or the one that the user chose.
    pub(crate) ladder: Vec<Method>,
    /// The tiers that may take over a witness from a job that names plain relaxation, until they have been tried.
    pub(crate) tiers_for_witness: Option<Method>,
    pub(crate) findings: Findings<V>,

    pub(crate) stage: Stage<V>,
    pub(crate) live: Live,
    pub(crate) supervisor: Supervisor,
    pub(crate) pace: Pace,

    pub(crate) chances: Chances,
    pub(crate) suspicion: Suspicion,
    pub(crate) newton: Newton,
    pub(crate) diagnosis: Diagnosis,
    pub(crate) shown_target: Option<Target>,
    /// The latest snapshot missed nothing but a water budget.
    pub(crate) awaits_budget: bool,
    /// Those of all the job's earlier runs.
    pub(crate) earlier_sweeps: f64,
    pub(crate) news: Vec<String>,
}

impl<V: Copy + PartialEq> Strategy<V> {
    /// For a job whose run at this stage has begun, or is about to.
    pub fn new(
        layout: Arc<Layout>,
        matrix_hash: Hash,
        tolerance: Tolerance,
        chosen: Option<Method>,
        findings: Findings<V>,
        stage: Stage<V>,
    ) -> Self {
        let ladder = chosen.map_or_else(|| Method::ladder(&layout), |method| vec![method]);
        let usual = (chosen == Some(Method::Plain)).then(|| Method::ladder(&layout)[0]);
        Self {
            tiers_for_witness: usual.filter(|method| method.lets_blocks_rest() && layout.nonlinear.is_none()),
            supervisor: supervisor_of(stage, &ladder, &layout),
            layout,
            matrix_hash,
            tolerance,
            ladder,
            findings,
            stage,
            live: Live::default(),
            pace: Pace::default(),
            chances: Chances::default(),
            suspicion: Suspicion::default(),
            newton: Newton::default(),
            diagnosis: Diagnosis::default(),
            shown_target: None,
            awaits_budget: false,
            earlier_sweeps: 0.0,
            news: Vec::new(),
        }
    }

    /// Leaves off the ladder the methods that cannot be run here, other than the one in use.
    pub fn without(mut self, is_ruled_out: impl Fn(Method) -> bool) -> Self {
        self.ladder.retain(|&method| method == self.stage.method || !is_ruled_out(method));
        self.tiers_for_witness.take_if(|&mut method| is_ruled_out(method));
        Self { supervisor: supervisor_of(self.stage, &self.ladder, &self.layout), ..self }
    }

    pub fn stage(&self) -> Stage<V> {
        self.stage
    }

    /// The driver must record any change in these before it acts on the decision that came with it.
    pub fn findings(&self) -> &Findings<V> {
        &self.findings
    }

    /// Where a new run starts. Without one it starts from zero.
    pub fn guess(&self) -> Option<V> {
        let given = self.guess_in_use().filter(|_| !self.needs_exact_zero() && !self.stage.aim.is_witness());
        self.origin().map(|origin| origin.vector).or(given)
    }

    /// The stored vector that is nearest to what the run is solving for. A solution is no guess at a witness.
    pub fn origin(&self) -> Option<Checkpoint<V>> {
        let on_the_way = self.findings.enclosing.and_then(|enclosing| enclosing.origin);
        if self.stage.aim.is_witness() { self.findings.attempt } else { on_the_way.or(self.findings.checkpoint) }
    }

    /// What has been decided since the last call, in sentences for the user.
    pub fn take_news(&mut self) -> Vec<String> {
        std::mem::take(&mut self.news)
    }

    /// The mean over blocks, in all the job's runs by any method.
    pub fn sweeps(&self) -> f64 {
        self.earlier_sweeps + self.live.sweeps
    }

    /// Whether the run is one step of Newton's.
    pub fn is_linearised(&self) -> bool {
        self.stage.method.linearises(&self.layout)
    }

    /// Whether a verdict may be near, so that there had better be a stored vector to go on from.
    pub fn is_worried(&self) -> bool {
        self.supervisor.is_worried(self.live.rounds)
    }

    /// Whether snapshots are worth more of the workers' time than usual, since the method is in doubt.
    pub fn is_in_doubt(&self) -> bool {
        self.chances.has_failed || self.supervisor.is_at_the_floor()
    }

    /// What the next snapshot must be of. The premises of the tolerance come first.
    pub fn subject(&self) -> Subject {
        let Criterion { tolerance, start, enclosure, .. } = self.criterion();
        match self.stage.aim {
            Aim::Solution if tolerance.reduction > 0.0 && start.is_none() => Subject::Guess,
            Aim::Solution if self.needs_fences() => Subject::Iterate,
            Aim::Solution if self.needs_amplification() && self.diagnosis.dominance().is_none() => Subject::Matrix,
            Aim::Solution if matches!(self.diagnosis, Diagnosis::Wanted) => Subject::Matrix,
            _ if enclosure.is_some() => Subject::Centre,
            _ => Subject::Iterate,
        }
    }

    pub fn observe(&mut self, live: Live) {
        self.live = live;
        if (self.stage.method.lets_blocks_rest() || self.has_a_second_choice()) && self.layout.nonlinear.is_none() {
            self.pace.observe(live, self.target().norm, self.has_a_second_choice());
        } else if self.must_make_headway() {
            self.pace.observe_nonlinear(live, self.target().norm);
        }
    }

    /// Whether a snapshot should be called and stored now, since the method has slowed down.
    pub fn wants_checkpoint(&self) -> bool {
        self.pace.wants_vector()
    }

    /// A snapshot of the iterate has been called. It shows this moment, however much later it is judged.
    pub fn handle_call(&mut self, purpose: Purpose) {
        self.pace.handle_call(purpose == Purpose::Checkpoint);
        self.supervisor.handle_call(self.live.rounds);
    }

    /// The residual of the user's guess, or of zero if there is none.
    pub fn handle_start(&mut self, residual: &Residual) -> Next {
        if !residual.is_finite() {
            return Next::GiveUp(
                "the residual of the starting guess overflows, so nothing can be relative to it".into(),
            );
        }
        self.findings.start = Some(residual.at_least(self.tolerance.norm));
        Next::CarryOn
    }

    /// What should become of a vector that is not certified.
    pub fn worth(&self, sighting: &Sighting) -> Worth {
        let keep_if = |is_needed| if is_needed { Worth::Keeping } else { Worth::Telling };
        match self.stage.aim {
            _ if sighting.is_of_solution => self.role_of(sighting).worth(),
            Aim::Fence { .. } => keep_if(sighting.clearance.is_some() || self.is_origin_of_fence(sighting)),
            _ => keep_if(self.amplification_by(&sighting.residual).is_some() || self.is_origin_of_witness(sighting)),
        }
    }

    /// Learns from a vector that is not certified. It must have been `stored` if it is [worth](Self::worth) keeping.
    pub fn judge(&mut self, sighting: &Sighting, stored: Option<V>) -> Next {
        let stored = || stored.expect("a vector that is worth keeping is stored before it is judged");
        match self.stage.aim {
            _ if sighting.is_of_solution => self.judge_solution(sighting, stored),
            Aim::Fence { fence, .. } => self.judge_fence(sighting, fence, stored),
            _ => self.judge_witness(sighting, stored),
        }
    }

    /// Turns to what the findings call for. A run that was inherited from another driver may be seeking something else.
    pub fn reconsider(&mut self) -> Next {
        let is_seeking = matches!(self.stage.aim, Aim::Witness | Aim::WitnessByComparison);
        let aim = self.aim_around_centre().unwrap_or(Aim::Solution);
        match self.diagnosis.dominance() {
            _ if is_seeking && self.findings.amplification.is_none() => Next::CarryOn,
            _ if aim != self.stage.aim => self.turn_to(aim),
            Some(dominance) if aim.is_solution() && self.needs_amplification() => self.seek_amplification(dominance),
            _ => Next::CarryOn,
        }
    }

    /// Another run at the same stage, from the best stored vector.
    pub fn restart(&mut self, set_up_anew: bool) -> Next {
        self.begin(self.stage, set_up_anew)
    }

    pub(crate) fn begin(&mut self, stage: Stage<V>, set_up_anew: bool) -> Next {
        self.earlier_sweeps = self.sweeps();
        (self.stage, self.live, self.pace) = (stage, Live::default(), Pace::default());
        self.supervisor = supervisor_of(stage, &self.ladder, &self.layout);
        self.newton.handle_run();
        self.chances.handle_run();
        Next::Begin { set_up_anew }
    }

    /// A run with another aim. What the methods did on the comparison matrix says nothing of the matrix itself.
    pub(crate) fn turn_to(&mut self, aim: Aim<V>) -> Next {
        let own = self.stage.polishes.unwrap_or(self.stage.method);
        let method = if self.stage.aim == Aim::WitnessByComparison { self.ladder[0] } else { own };
        (self.newton, self.shown_target, self.findings.attempt) = (Newton::default(), None, None);
        self.chances.handle_new_aim();
        self.begin(Stage { aim, method, polishes: None, ..self.stage }, false)
    }

    pub(crate) fn criterion(&self) -> Criterion {
        self.findings.criterion(self.tolerance)
    }

    pub(crate) fn methods_left(&self) -> &[Method] {
        methods_after(self.stage.method, &self.ladder)
    }

    /// The grid's multigrid can miss what the algebraic one sees, and relaxation what a Krylov method does. Every other step
    /// down is to a slower method.
    fn has_a_second_choice(&self) -> bool {
        match (self.stage.method, self.methods_left().first()) {
            (Method::GridTiers, Some(Method::Tiers)) => true,
            (method, Some(Method::Krylov)) => method.lacks_coarse_levels(&self.layout),
            _ => false,
        }
    }

    /// Whether the run is of the nonlinear tiers, and something else could be tried.
    fn must_make_headway(&self) -> bool {
        let is_theirs = self.stage.method == Method::NonlinearTiers && self.stage.aim.is_solution();
        self.can_reconcile() || is_theirs && !self.methods_left().is_empty()
    }

    /// Whether it may soon give up, and so should keep each vector that is its best so far.
    pub(crate) fn is_troubled(&self) -> bool {
        self.chances.has_failed || self.is_worried()
    }

    /// Whether the job has stepped down to its last resort only for the last few per cent of its tolerance. Where the system is
    /// no contraction, each sweep of that solves whole patches, and the first few come nearly as near as any.
    fn is_a_costly_lottery(&self) -> bool {
        let solves_patches = self.layout.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.margin <= 0.0);
        let is_last_resort = self.stage.method == Method::GaussSeidel && self.ladder.len() > 1;
        (solves_patches && is_last_resort && self.stage.aim.is_solution())
            && self.findings.best.is_some_and(|best| hopeless::is_beyond_luck(&best, self.criterion().demands(&best)))
    }

    /// Whether the blocks' own residuals can tell which of them have done their part. An open budget may be under the rounding of all.
    pub fn lets_blocks_rest(&self) -> bool {
        !self.awaits_budget
    }

    /// Whether the nonlinear tiers have stopped closing the budget that is all they lack. The norm is then rounding, and shows nothing of that.
    fn leaves_a_budget_open(&mut self, residual: &Residual, demands: &[Demand]) -> bool {
        let budgets = demands.iter().copied().filter(|demand| self.awaits_budget && demand.on == Quantity::Imbalance);
        let budgets = Vec::from_iter(budgets);
        self.must_make_headway() && self.supervisor.stays_rough_near_the_floor(residual, &budgets)
    }

    /// The verdict on the run's method. `fallback_norm` is about the residual of the vector that it would go back to.
    pub(crate) fn supervise(&mut self, residual: &Residual, demands: &[Demand], fallback_norm: f64) -> Verdict {
        self.shown_target = Target::shown_by(residual, demands).or(self.shown_target);
        self.awaits_budget = hopeless::lacks_only_budgets(residual, demands);
        let lacks_little = self.layout.nonlinear.is_none() && hopeless::lacks_little_in_small_rows(residual, demands);
        // Where the large rows are all rounding, the worst of them moves about though the small ones stand still.
        let worst_row = if lacks_little && hopeless::has_met_the_floor(residual) { 0 } else { residual.worst_row };
        let gauged = if self.stage.aim.is_solution() { self.gauged(residual) } else { *residual };
        let residual = &Residual { worst_row, ..gauged };
        if self.diagnosis.is_unpromising(self.methods_left().is_empty()) {
            self.supervisor.hurry(Patience::if_unpromising(self.stage.method));
        }
        self.supervisor.lacks_little = lacks_little;
        let is_draining_a_pocket =
            self.chances.has_failed && self.chances.pocket.is_some() && residual.may_have_run_away();
        self.supervisor.is_a_long_shot = self.is_a_costly_lottery() || is_draining_a_pocket;
        self.supervisor.may_rest_astray = self.must_make_headway();
        // A job that has come down the ladder must still end by itself.
        self.supervisor.is_sure_to_converge = self.ladder == [Method::GaussSeidel]
            && self.layout.nonlinear.is_none()
            && self.diagnosis.suits_relaxation();
        let polishes_rounding = self.stage.aim.is_solution() && self.layout.nonlinear.is_none();
        if self.stage.polishes.is_some() && polishes_rounding && hopeless::has_left_the_floor(residual) && !lacks_little
        {
            return Verdict::Scratched(residual.norm);
        }
        // In mid-step the true residual may be far above the origin's. Going back would only begin the same step again.
        let fallback_norm = if self.is_linearised() { f64::INFINITY } else { fallback_norm };
        let verdict = self.supervisor.judge(residual, demands, fallback_norm, self.chances.tailoring.radius);
        let is_crawling = self.pace.condemns(residual.norm)
            && (self.has_a_second_choice() || self.must_make_headway())
            && hopeless::has_left_the_floor(residual);
        let verdict = if verdict == Verdict::CarryOn && is_crawling { Verdict::Crawling } else { verdict };
        let is_stuck = verdict == Verdict::CarryOn && self.leaves_a_budget_open(residual, demands);
        let verdict = if is_stuck { Verdict::Stalled(residual.norm) } else { verdict };
        let is_going_well = matches!(verdict, Verdict::CarryOn | Verdict::Rough) && !self.is_worried();
        let is_floor_sound =
            hopeless::has_met_the_floor(residual) && !residual.may_have_run_away() && residual.open_island().is_none();
        if !is_going_well && self.layout.nonlinear.is_none() && !is_floor_sound {
            self.diagnosis.handle_trouble();
        }
        // Heads that have run away make their own rounding, so it is not blamed before the matrix has been looked at.
        let is_too_soon = matches!((&verdict, &self.diagnosis), (Verdict::Hopeless(_), Diagnosis::Wanted));
        let verdict = if is_too_soon && residual.may_have_run_away() { Verdict::CarryOn } else { verdict };
        self.diagnosis.inconsistency(demands, &self.layout).map_or(verdict, Verdict::Hopeless)
    }
}

fn methods_after(method: Method, ladder: &[Method]) -> &[Method] {
    ladder.iter().position(|&rung| rung == method).map_or(&[], |at| &ladder[at + 1..])
}

fn supervisor_of<V: Copy>(stage: Stage<V>, ladder: &[Method], layout: &Layout) -> Supervisor {
    let (later, is_linear) = (methods_after(stage.method, ladder), layout.nonlinear.is_none());
    let can_be_polished = is_linear && stage.aim.is_solution() && stage.method != Method::GaussSeidel;
    // A flow that goes round in circles needs a coarse level, so nothing slow is put up with while one is left to try.
    let is_impatient = is_linear && layout.advective && later.contains(&Method::Tiers);
    let patience = if is_impatient { Patience::SHORTEST } else { Patience::with_methods_left(later.len()) };
    Supervisor::new(patience, layout.closed, can_be_polished)
}
