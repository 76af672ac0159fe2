//! From calling a snapshot to a committed report, and from a certificate to the end of the job.
//!
//! A job is recorded as converged in one place, [`Coordinator::conclude`], and only with a certificate and with receipts
//! for the very hashes that were certified.

use freewheel_certificate::Residual;

use super::{Coordinator, run::Run, sites::Sites, supervisor::Verdict, timing::Purpose};
use crate::{Checkpoint, Dataset, JobState, Manifest, Report, SnapshotNumber, Time, notice::SnapshotOrder};

pub(super) struct Snapshot {
    pub order: SnapshotOrder,
    pub heard_everywhere: Time,
    /// Units have moved since it was called, so some of its frozen values may be gone.
    pub is_doubtful: bool,
    purpose: Purpose,
    called_at: Time,
    tallied: Option<Tallied>,
}

struct Tallied {
    at: Time,
    residual: Residual,
    frozen: Manifest,
}

impl Coordinator {
    pub(super) fn tend_snapshot(&mut self, now: Time, sites: &Sites) {
        if self.read_tally(now, sites).is_some() {
            self.conclude(now, sites);
        }
        let Some(run) = &mut self.run else { return };
        let overdue = |snapshot: &Snapshot| run.vigil.has_waited(now, snapshot.called_at, 4 * run.job.stuck_after);
        if let Some(snapshot) = run.snapshot.take_if(|snapshot| snapshot.is_doubtful || overdue(snapshot)) {
            run.timing.handle_end(now, snapshot.purpose, None, &run.progress);
        }
        self.call(now, sites);
    }

    fn call(&mut self, now: Time, sites: &Sites) -> Option<()> {
        let run = self.run.as_mut().filter(|run| run.all_have_swept() && sites.unreachable(&run.layout).is_none())?;
        let options = self.ledger.wanted.jobs[&run.order.job].options;
        let round_trip = sites.longest_round_trip(&run.layout);
        let lead_s = round_trip.as_secs_f64() + run.progress.sweep_s / 2.0;
        let limit = options.tolerance.limit(run.progress.rhs_squared.sqrt());
        let origin_norm = self.ledger.wanted.jobs[&run.order.job].checkpoint.map(|origin| origin.residual_norm);
        let purpose = if run.is_linearised() && run.job.newton.has_stepped(&run.progress, origin_norm) {
            Purpose::Finish
        } else {
            run.timing.purpose(now, &run.progress, limit, lead_s, options.status_share, self.checkpoint_interval)?
        };
        // One that is expected to pass replaces one that is not, unless that one has passed after all.
        let yields = |snapshot: &Snapshot| {
            let has_passed =
                snapshot.tallied.as_ref().is_some_and(|tallied| tallied.residual.certify(options.tolerance).is_some());
            purpose == Purpose::Finish && snapshot.purpose != Purpose::Finish && !has_passed
        };
        if run.snapshot.as_ref().is_none_or(yields) {
            run.timing.handle_call(now, purpose, lead_s);
            run.supervisor.handle_call(run.progress.rounds);
            let order = SnapshotOrder {
                number: SnapshotNumber(self.ledger.take_number()),
                keep: purpose != Purpose::Status || options.audit || run.supervisor.is_worried(run.progress.rounds),
            };
            let heard_everywhere = now + round_trip / 2;
            run.snapshot =
                Some(Snapshot { order, heard_everywhere, is_doubtful: false, purpose, called_at: now, tallied: None });
        }
        Some(())
    }

    /// `Some` once the snapshot has a residual.
    fn read_tally(&mut self, now: Time, sites: &Sites) -> Option<()> {
        let run = self.run.as_mut()?;
        let snapshot = run.snapshot.as_mut()?;
        if snapshot.tallied.is_none() {
            let (tally, manifests) = (sites.tally(&run.layout, snapshot.order.number)?, &self.ledger.wanted.manifests);
            match tally.residual(&manifests[&run.order.rows], &manifests[&run.order.rhs]) {
                Ok(residual) => {
                    snapshot.tallied =
                        Some(Tallied { at: now, residual, frozen: tally.frozen().values().copied().collect() })
                }
                Err(void) => {
                    tracing::info!("snapshot {} is void: {void}", snapshot.order.number);
                    snapshot.is_doubtful = true;
                }
            }
        }
        snapshot.tallied.as_ref().map(drop)
    }

    fn conclude(&mut self, now: Time, sites: &Sites) -> Option<()> {
        let run = self.run.as_mut()?;
        let is_linearised = run.is_linearised();
        let (job, snapshot) = (&self.ledger.wanted.jobs[&run.order.job], run.snapshot.as_mut()?);
        let (Tallied { residual, frozen, .. }, number) = (snapshot.tallied.as_ref()?, snapshot.order.number);
        let (residual, options) = (*residual, job.options);
        let certificate = residual.certify(options.tolerance);

        let fallback_norm = job.checkpoint.map_or(10.0 * residual.rhs_norm, |checkpoint| checkpoint.residual_norm);
        let is_wanted =
            snapshot.purpose == Purpose::Checkpoint || options.audit || run.supervisor.is_worried(run.progress.rounds);
        // A linearised run's checkpoint is its origin, where a successor takes its slopes. Only the step's end replaces it.
        let ends_step = is_linearised && snapshot.purpose == Purpose::Finish && residual.is_finite();
        let is_checkpoint =
            ends_step || !is_linearised && residual.is_finite() && residual.norm < fallback_norm && is_wanted;
        let mut vector = None;
        if certificate.is_some() || is_checkpoint || (options.audit && residual.is_finite()) {
            snapshot.order.keep = true;
            let receipts = sites.stored(&run.layout, number.into(), number.0).filter(|receipts| receipts == frozen)?;
            vector = Some(self.ledger.pin(number.into(), receipts));
        }

        let snapshot = run.snapshot.take()?;
        run.timing.handle_end(now, snapshot.purpose, Some(residual.norm), &run.progress);
        self.learnt_bias = Some((run.order.setup, run.timing.bias));
        let verdict = run.supervisor.judge(&residual, options.tolerance, fallback_norm);
        let report = run.report(now, &snapshot, vector)?;
        tracing::info!(snapshot = %number, purpose = ?snapshot.purpose, relative = residual.relative(), "tallied");
        if residual.is_finite() {
            let job = self.edit_running_job(now);
            job.add_report(report, vector.filter(|_| options.audit));
            if let Some(vector) = vector.filter(|_| is_checkpoint) {
                job.checkpoint = Some(Checkpoint { vector, residual_norm: residual.norm });
            }
            if certificate.is_some() {
                (job.certificate, job.result, job.checkpoint) = (certificate, vector, None);
                self.end(now, JobState::Converged, None);
                return Some(());
            }
        }
        match verdict {
            Verdict::Hopeless(_) => self.follow(now, verdict),
            _ if ends_step => self.step_on(now, residual.norm),
            _ => self.follow(now, verdict),
        }
        Some(())
    }
}

impl Run {
    fn report(&self, now: Time, snapshot: &Snapshot, stored: Option<Dataset>) -> Option<Report> {
        let (tallied, elapsed_s) = (snapshot.tallied.as_ref()?, self.elapsed_s(now));
        let at = |time: Time| elapsed_s - (now - time).as_secs_f64();
        let detection_share = self.progress.detection_s / self.progress.busy_s;
        Some(Report {
            snapshot: snapshot.order.number,
            residual: tallied.residual,
            called_s: at(snapshot.called_at),
            tallied_s: at(tallied.at),
            stored_s: stored.map(|_| elapsed_s),
            sweeps: self.sweeps(),
            detection_share: if detection_share.is_finite() { detection_share } else { 0.0 },
        })
    }
}
