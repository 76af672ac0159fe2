//! From a snapshot's tally to a committed report, and from a certificate to the end of the job.
//!
//! A job is recorded as converged in one place, [`Coordinator::conclude`], and only with a certificate and with receipts
//! for the very hashes that were certified.

use freewheel_certificate::{Clearance, Enclosure, Equations, Residual, Void};

use super::{Coordinator, hopeless, newton, run::Run, sites::Sites, supervisor::is_swamped, timing::Purpose};
use crate::{
    Checkpoint, Dataset, JobState, Manifest, Report, Time,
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
    at: Time,
    pub residual: Residual,
    /// If it is a fence.
    pub clearance: Option<Clearance>,
    /// If it is a tailored witness.
    pub enclosure: Option<Enclosure>,
    frozen: Manifest,
}

impl Coordinator {
    pub(super) fn tend_snapshot(&mut self, now: Time, sites: &Sites) {
        match self.read_tally(now, sites) {
            Some(Aim::Solution) => self.conclude(now, sites),
            Some(Aim::Witness | Aim::WitnessByComparison | Aim::TailoredWitness { .. }) => {
                self.conclude_witness(now, sites)
            }
            Some(Aim::Fence { fence, .. }) => self.conclude_fence(now, sites, fence),
            None => None,
        };
        let Some(run) = &mut self.run else { return };
        let overdue = |snapshot: &Snapshot| run.vigil.has_waited(now, snapshot.called_at, 4 * run.job.stuck_after);
        if let Some(snapshot) = run.snapshot.take_if(|snapshot| snapshot.is_doubtful || overdue(snapshot)) {
            run.timing.handle_end(now, snapshot.purpose, None, &run.progress);
        }
        self.call_snapshot(now, sites);
    }

    /// What the snapshot's vector is meant to be, once it has a residual.
    fn read_tally(&mut self, now: Time, sites: &Sites) -> Option<Aim> {
        let run = self.run.as_ref()?;
        if let Some(snapshot) = run.snapshot.as_ref().filter(|snapshot| snapshot.tallied.is_none()) {
            let order = snapshot.order;
            match self.handle_tally(now, order.subject, &sites.tally(&run.layout, order.number)?) {
                Ok(()) => {}
                Err(Void::Miscut(flaw)) => {
                    let why = format!("{flaw}, so they are not one system; cut it and load it again");
                    self.end(now, JobState::NotCertified, Some(why));
                }
                Err(void) => {
                    tracing::info!("snapshot {} is void: {void}", order.number);
                    self.run.as_mut()?.snapshot.as_mut()?.is_doubtful = true;
                }
            }
        }
        let run = self.run.as_ref()?;
        let Snapshot { order, tallied, .. } = run.snapshot.as_ref()?;
        tallied.as_ref().map(|_| if order.subject == Subject::Centre { Aim::Solution } else { run.order.aim })
    }

    fn handle_tally(&mut self, now: Time, subject: Subject, sum: &notice::Tallied) -> Result<(), Void> {
        let notice::Tallied { tally, islands, .. } = sum;
        let (run, manifests) = (self.run.as_mut().expect("only a run has snapshots"), &self.ledger.wanted.manifests);
        let (layout, rows, rhs) = (&run.layout, &manifests[&run.order.rows], &manifests[&run.order.rhs]);
        match subject {
            Subject::Iterate | Subject::Centre => {
                let (mut clearance, mut enclosure) = (None, None);
                let residual;
                match if subject == Subject::Centre { Aim::Solution } else { run.order.aim } {
                    Aim::Solution => residual = tally.residual(layout, rows, rhs)?,
                    Aim::Witness | Aim::WitnessByComparison => {
                        residual = tally.residual(layout, rows, &vec![Equations::diagonal_hash(); rows.len()])?;
                    }
                    Aim::TailoredWitness { unit, centre } => {
                        (residual, enclosure) = tally.tailored(layout, unit, [rows, rhs, &manifests[&centre]])?;
                    }
                    Aim::Fence { fence, centre } => {
                        (residual, clearance) = tally.fence(layout, fence, [rows, rhs, &manifests[&centre]])?
                    }
                }
                let frozen = tally.frozen().values().copied().collect();
                let tallied = Tallied { at: now, residual, clearance, enclosure, frozen };
                let snapshot = run.snapshot.as_mut().expect("it was just tallied");
                tracing::debug!(target: "timeline", "summed {} to {:.1e}", snapshot.order.number, tallied.residual.relative());
                snapshot.tallied = Some(tallied);
            }
            Subject::Guess => {
                let residual = tally.residual(layout, rows, rhs)?;
                run.snapshot = None;
                self.handle_start(now, residual);
            }
            Subject::Matrix => {
                let dominance = tally.dominance(layout, rows)?;
                run.snapshot = None;
                self.handle_matrix(now, dominance, islands.whole());
            }
        }
        Ok(())
    }

    /// Has the tallied vector stored, and pins it once there are receipts for its very hashes.
    pub(super) fn store_snapshot(&mut self, sites: &Sites) -> Option<Dataset> {
        let run = self.run.as_mut()?;
        let Snapshot { order, tallied, .. } = run.snapshot.as_mut()?;
        let (number, frozen) = (order.number, &tallied.as_ref()?.frozen);
        order.keep = true;
        let receipts = sites.stored(&run.layout, number.into(), number.0).filter(|receipts| receipts == frozen)?;
        Some(self.ledger.pin(number.into(), receipts))
    }

    fn conclude(&mut self, now: Time, sites: &Sites) -> Option<()> {
        let run = self.run.as_ref()?;
        let (is_linearised, had_guess) = (run.is_linearised(), run.order.guess.is_some());
        let (job, snapshot) = (&self.ledger.wanted.jobs[&run.order.job], run.snapshot.as_ref()?);
        let (residual, number) = (snapshot.tallied.as_ref()?.residual, snapshot.order.number);
        let (criterion, options) = (self.criterion(job.id), job.options);
        let certificate = criterion.certify(residual);

        let fallback_norm = job.checkpoint.map_or(10.0 * residual.rhs_norm, |checkpoint| checkpoint.residual_norm);
        let on_centre = self.demands_on_centre(&residual);
        let is_centre = on_centre.as_ref().is_some_and(|demands| demands.iter().all(|&demand| residual.meets(demand)));
        let demands = on_centre.unwrap_or_else(|| criterion.demands(&residual).collect());
        let may_be_last = run.is_troubled() || hopeless::below_rounding(&residual, &demands).is_some();
        let is_wanted = snapshot.purpose == Purpose::Checkpoint || options.audit || may_be_last;
        // A linearised run's checkpoint is its origin, where a successor takes its slopes. Only the step's end replaces it.
        let is_last_of_step = is_linearised && snapshot.purpose == Purpose::Finish;
        let ends_step = is_last_of_step && !newton::has_blown_up(&residual);
        // A vector that has run away can round to a small residual. It would pass for the best, and point at the wrong row.
        let is_mirage = certificate.is_none() && !is_linearised && job.report.is_some() && is_swamped(&residual);
        let is_better = residual.is_finite() && residual.norm < fallback_norm && !is_mirage;
        let is_checkpoint = is_centre || ends_step || !is_linearised && is_better && is_wanted;
        self.run.as_mut()?.snapshot.as_mut()?.order.is_pressing |= certificate.is_some();
        let mut vector = None;
        if certificate.is_some() || is_checkpoint || (options.audit && residual.is_finite()) {
            vector = Some(self.store_snapshot(sites)?);
        }

        let run = self.run.as_mut()?;
        let (snapshot, verdict) = run.judge(now, &residual, &demands, fallback_norm)?;
        self.learnt_bias = Some((run.order.setup, run.timing.learnt_bias()));
        let report = run.report(now, &snapshot, criterion.error_bound(&residual), vector)?;
        tracing::info!(snapshot = %number, purpose = ?snapshot.purpose, relative = residual.relative(), "tallied");
        if residual.is_finite() && !is_mirage {
            let job = self.edit_running_job(now);
            job.add_report(report, vector.filter(|_| options.audit));
            if let Some(vector) = vector.filter(|_| is_checkpoint) {
                job.checkpoint = Some(Checkpoint { vector, residual_norm: residual.norm });
            }
            if certificate.is_some() {
                (job.certificate, job.result, job.checkpoint) = (certificate, vector, None);
                self.end(now, JobState::Converged, None);
                return Some(());
            } else if is_centre {
                self.begin_enclosing(now, &residual);
                return Some(());
            } else if job.needs_exact_zero() && job.best_guess().is_none() && had_guess {
                self.restart(now, None, false);
                return Some(());
            }
        }
        self.follow_step(now, verdict, is_last_of_step, &residual);
        Some(())
    }
}

impl Run {
    fn report(
        &self,
        now: Time,
        snapshot: &Snapshot,
        error_bound: Option<f64>,
        stored: Option<Dataset>,
    ) -> Option<Report> {
        let (tallied, elapsed_s) = (snapshot.tallied.as_ref()?, self.elapsed_s(now));
        let at = |time: Time| elapsed_s - (now - time).as_secs_f64();
        let detection_share = self.progress.detection_s / self.progress.busy_s;
        Some(Report {
            snapshot: snapshot.order.number,
            residual: tallied.residual,
            error_bound,
            called_s: at(snapshot.called_at),
            tallied_s: at(tallied.at),
            stored_s: stored.map(|_| elapsed_s),
            sweeps: self.sweeps(),
            detection_share: if detection_share.is_finite() { detection_share } else { 0.0 },
        })
    }
}
