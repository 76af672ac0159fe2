//! A snapshot under way, and reading its tally: against which pinned data, and as a proof of what.

use freewheel_certificate::{Equations, Residual, Void};
use freewheel_strategy::{Purpose, Sighting};

use super::{Coordinator, sites::Sites};
use crate::{
    JobId, JobState, Manifest, Time,
    notice::{self, Aim, SnapshotOrder, Subject},
};

pub(super) struct Snapshot {
    pub order: SnapshotOrder,
    pub heard_everywhere: Time,
    /// Units have moved since it was called, so some of its frozen values may be gone.
    pub is_doubtful: bool,
    pub purpose: Purpose,
    pub called_at: Time,
    pub tallied: Option<Tallied>,
}

pub(super) struct Tallied {
    pub at: Time,
    pub sighting: Sighting,
    /// The hashes of the values that were tallied.
    pub frozen: Manifest,
    /// And of the statistics through them, if the job has any.
    pub sums: Option<Manifest>,
}

impl Coordinator {
    pub(super) fn tend_snapshot(&mut self, now: Time, id: JobId, sites: &Sites) {
        self.read_tally(now, id, sites);
        self.conclude(now, id, sites);
        let Some(run) = self.runs.get_mut(&id) else { return };
        let overdue = |snapshot: &Snapshot| run.vigil.has_waited(now, snapshot.called_at, 4 * run.job.stuck_after);
        if let Some(snapshot) = run.snapshot.take_if(|snapshot| snapshot.is_doubtful || overdue(snapshot)) {
            run.timing.handle_end(now, snapshot.purpose, None, &run.progress);
        }
        if !self.recall_workers(now, id) {
            self.call_snapshot(now, id, sites);
        }
    }

    fn read_tally(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<()> {
        let run = self.runs.get(&id)?;
        let order = run.snapshot.as_ref().filter(|snapshot| snapshot.tallied.is_none())?.order;
        match self.handle_tally(now, id, &sites.tally(&run.layout, order.number)?) {
            Ok(()) => {}
            Err(Void::Miscut(flaw)) => {
                let why = format!("{flaw}, so they are not one system; cut it and load it again");
                self.end(now, id, JobState::NotCertified, Some(why));
            }
            Err(void) => {
                tracing::info!("snapshot {} is void: {void}", order.number);
                self.runs.get_mut(&id)?.snapshot.as_mut()?.is_doubtful = true;
            }
        }
        Some(())
    }

    fn handle_tally(
        &mut self,
        now: Time,
        id: JobId,
        tallied @ notice::Tallied { tally, islands, .. }: &notice::Tallied,
    ) -> Result<(), Void> {
        let (run, catalog) = (self.runs.get_mut(&id).expect("only a run has snapshots"), &self.ledger.wanted);
        let (snapshot, manifests) = (run.snapshot.as_mut().expect("it has been tallied"), &catalog.manifests);
        let past = catalog.jobs[&run.order.job].past().map(|past| &*manifests[&past.id]);
        let (layout, rows) = (&run.layout, &manifests[&run.order.rows]);
        let rhs = &Equations::rhs_hashes(&manifests[&run.order.rhs], past);
        let aim = match snapshot.order.subject {
            Subject::Iterate => run.order.aim,
            Subject::Centre => Aim::Solution,
            Subject::Guess => {
                let residual = tally.residual(layout, rows, rhs)?;
                run.snapshot = None;
                self.handle_start(now, id, residual);
                return Ok(());
            }
            Subject::Matrix => {
                let dominance = tally.dominance(layout, rows)?;
                run.snapshot = None;
                self.steer(now, id, |strategy| strategy.handle_matrix(dominance, islands.whole()));
                return Ok(());
            }
        };
        let (mut clearance, mut enclosure) = (None, None);
        let residual;
        match aim {
            Aim::Solution => residual = tally.residual(layout, rows, rhs)?,
            Aim::Witness | Aim::WitnessByComparison => {
                residual = tally.residual(layout, rows, &vec![Equations::diagonal_hash(); rows.len()])?;
            }
            Aim::TailoredWitness { unit, centre } => {
                (residual, enclosure) = tally.tailored(layout, unit, [rows, rhs, &manifests[&centre.id]])?;
            }
            Aim::Fence { fence, centre } => {
                (residual, clearance) = tally.fence(layout, fence, [rows, rhs, &manifests[&centre.id]])?;
            }
        }
        tracing::debug!(target: "timeline", "summed {} to {:.1e}", snapshot.order.number, residual.relative());
        let (is_of_solution, purpose) = (aim == Aim::Solution, snapshot.purpose);
        let is_stored_anyway = is_of_solution && catalog.jobs[&id].options.audit;
        let sighting = Sighting { is_of_solution, purpose, residual, clearance, enclosure, is_stored_anyway };
        let before = run.order.sums_before().map(|before| &manifests[&before]);
        let sums = run.order.summing.map(|_| tallied.sums_after(before).ok_or(Void::WrongInput)).transpose()?;
        snapshot.tallied =
            Some(Tallied { at: now, sighting, frozen: tally.frozen().values().copied().collect(), sums });
        Ok(())
    }

    /// A tolerance may be relative to the residual of the user's guess, so this makes sure that the vector was that one.
    fn handle_start(&mut self, now: Time, id: JobId, residual: Residual) {
        let job = self.edit_running_job(now, id);
        let is_zero = (residual.least_value, residual.greatest_value) == (0.0, 0.0);
        let is_the_guess = job.guess.map_or(is_zero, |guess| guess.hash == residual.vector_hash);
        // If it is not, an earlier coordinator had gone on to a checkpoint that it never recorded.
        self.steer(
            now,
            id,
            |strategy| if is_the_guess { strategy.handle_start(&residual) } else { strategy.restart(false) },
        );
    }
}
