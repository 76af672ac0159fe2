//! Jobs, from the submission to the certificate.

use freewheel_certificate::{self as certificate, Criterion, Norm, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::{Edit, Gallery, Hash, TimeStep};
use freewheel_protocol::{self as protocol, JobRecord};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amplification, Estimate, Model, Pinned};
use crate::Error;

/// A job to run. Only the model must be given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// The name or number of a stored model.
    pub model: String,
    /// Submitting again with the same key gives the same job, so give one if you may retry.
    pub key: Option<String>,
    /// For a gallery model: take this night's right-hand side.
    pub night: Option<u32>,
    /// Take the right-hand side of this gallery model, which must have the same matrix.
    pub gallery: Option<String>,
    /// Take a right-hand side that was uploaded under the same key.
    pub rhs: Option<Pinned>,
    /// Changes to the model, which the workers apply in order. See docs/series.md.
    #[serde(default)]
    #[schema(value_type = Vec<Object>, example = json!([{"row": 40, "column": 7, "layer": 3, "add": -500}]))]
    pub edits: Vec<Edit>,
    /// Take one implicit time step from the result of `from_job`.
    #[schema(value_type = Option<Object>, example = json!({"duration": 30, "storage": [{"capacity": 2}]}))]
    pub step: Option<TimeStep>,
    /// Start from the result of this job.
    pub from_job: Option<u64>,
    /// Start from a vector that was uploaded under the same key.
    pub x0: Option<Pinned>,
    /// Certify `‖b − A x‖ ≤ max(rtol · ‖b‖, atol, reduction · ‖b − A x₀‖)`. The default is 1e-8, or 0 if `reduction` or
    /// `max_error` is given.
    pub rtol: Option<f64>,
    /// The default is 0.
    pub atol: Option<f64>,
    /// The tolerance relative to the starting residual. The default is 0.
    pub reduction: Option<f64>,
    /// The norm of those three tolerances: `two`, which is the default, or `max`.
    #[schema(value_type = Option<String>, example = "max")]
    pub norm: Option<Norm>,
    /// Certify that no unknown is further than this from the exact solution.
    pub max_error: Option<f64>,
    pub time_limit_s: Option<f64>,
    /// The share of compute for status reports, checkpoints and supervision. The default is 0.0125. At 0 a snapshot is
    /// taken only when the end seems near or the residual soars, so a job that stalls runs until its time limit.
    pub status_share: Option<f64>,
    /// Use this method and no other.
    #[schema(value_type = Option<String>)]
    pub method: Option<Method>,
    /// Store the vector of every reported snapshot, so that the reports can be checked too.
    #[serde(default)]
    pub audit: bool,
}

/// A job as it was committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Job {
    pub id: u64,
    /// Rises with every committed change.
    pub version: u64,
    pub key: String,
    pub model: u64,
    pub state: JobState,
    /// Whether the report is a certificate. True exactly when the job has converged.
    pub certified: bool,
    /// Whom the job is waiting for, why it is paused and what to do, or why it was not certified.
    pub message: Option<String>,
    /// The blocks of which no copy can be reached: while paused, or when a queued job was last submitted.
    pub missing_blocks: Vec<u32>,
    #[schema(value_type = String)]
    pub method: Method,
    /// Seconds spent running, as of this version.
    pub elapsed_s: f64,
    pub rtol: f64,
    pub atol: f64,
    pub reduction: f64,
    #[schema(value_type = String, example = "two")]
    pub norm: Norm,
    pub max_error: Option<f64>,
    /// With a `reduction`: the least that `‖b − A x₀‖` can be, once it has been measured.
    pub starting_residual: Option<f64>,
    /// What the certificate's `error_bound` rests on.
    pub amplification: Option<Amplification>,
    /// For progress bars: about the relative residual at which the tolerance will be met. Nothing is promised of it.
    pub target_relative_residual: f64,
    pub time_limit_s: Option<f64>,
    /// The latest report. Its fields are absent until there is one.
    #[serde(flatten)]
    pub report: Option<Report>,
    /// The least of any report, and the row in which that residual was largest.
    pub best_relative_residual: Option<f64>,
    pub best_worst_row: Option<u64>,
    /// Earlier reports, thinned as they grow many.
    pub history: Vec<Milestone>,
    pub events: Vec<Event>,
    /// The number of the best snapshot that is stored. It is not certified.
    pub checkpoint: Option<u64>,
    /// Under audit, the snapshots whose vectors are stored.
    pub audited: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    Queued,
    Running,
    Paused,
    Converged,
    NotCertified,
    Cancelled,
}

/// What one consistent snapshot showed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// Higher in every later report.
    pub snapshot: u64,
    #[serde(flatten)]
    pub residual: Residual,
    /// No unknown is further than this from the exact solution. Present once some job on the model has had `max_error`.
    pub error_bound: Option<f64>,
    /// The mean over blocks.
    pub sweeps: f64,
    /// The share of the workers' computing that has gone to snapshots.
    pub detection_share: f64,
    /// Seconds into the job at which the snapshot was called.
    pub called_s: f64,
    /// When its residual was known.
    pub tallied_s: f64,
    /// When its vector was stored, if it was kept.
    pub stored_s: Option<f64>,
}

/// The residual `b − A x` of one consistent vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Residual {
    pub unknowns: u64,
    /// `‖b − A x‖₂`.
    pub absolute_residual: f64,
    /// `‖b − A x‖₂ / ‖b‖₂`, or the absolute residual if `b` is 0.
    pub relative_residual: f64,
    pub rhs_norm: f64,
    /// How far the exact absolute residual, or one computed in float64 in any order, can be from ours.
    pub rounding_bound: f64,
    pub worst_row: u64,
    /// That row's residual. Its size is `‖b − A x‖∞`.
    pub worst_residual: f64,
    /// `‖b‖∞`.
    pub largest_rhs: f64,
    /// The sum of the rows' residuals: in a groundwater model, the error of the water budget.
    pub budget_error: f64,
    #[schema(value_type = String)]
    pub matrix_hash: Hash,
    #[schema(value_type = String)]
    pub rhs_hash: Hash,
    #[schema(value_type = String)]
    pub vector_hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Milestone {
    pub snapshot: u64,
    pub elapsed_s: f64,
    pub relative_residual: f64,
}

/// A takeover, a change of method or the like.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    pub elapsed_s: f64,
    pub text: String,
}

/// What a watcher hears.
#[derive(Clone, Debug)]
pub enum News {
    Job(Box<Job>),
    Estimate(Estimate),
}

/// A residual computed afresh from what is stored.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Verification {
    pub job: u64,
    pub snapshot: u64,
    /// A result must meet the job's tolerance, rounding included. Any other snapshot must agree with its report.
    pub verified: bool,
    pub residual: Residual,
    /// What the job said of this snapshot, if it still remembers.
    pub reported_relative_residual: Option<f64>,
    /// The largest residual that meets the job's tolerance, in its norm, if it has one for the residual.
    pub limit: Option<f64>,
    pub error_bound: Option<f64>,
}

/// Every `stride`th cell of one layer, each way.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Map {
    pub layer: u32,
    pub stride: u32,
    pub rows: u32,
    pub columns: u32,
    /// Row by row.
    pub values: Vec<f64>,
}

impl Submission {
    /// The gallery model whose right-hand side is asked for in place of the model's own, if any.
    pub(crate) fn take_gallery(&mut self, model: &Model) -> crate::Result<Option<Gallery>> {
        let own = || -> crate::Result<Gallery> {
            let advice = format!("{} is not from the gallery, so give its right-hand side as a file", model.name);
            Ok(model.gallery.as_ref().ok_or(Error::invalid(advice))?.parse()?)
        };
        match (self.night.take(), self.gallery.take(), &self.rhs) {
            (None, None, _) => Ok(None),
            (Some(night), None, None) => Ok(Some(own()?.on_night(night))),
            (None, Some(name), None) => match name.parse::<Gallery>()? {
                other if other.same_matrix(&own()?) => Ok(Some(other)),
                other => Err(Error::invalid(format!("{other} does not have the matrix of {}", own()?))),
            },
            _ => Err(Error::invalid("give only one of night, gallery and rhs")),
        }
    }
}

impl JobState {
    pub const ALL: [Self; 6] =
        [Self::Queued, Self::Running, Self::Paused, Self::Converged, Self::NotCertified, Self::Cancelled];

    pub fn has_ended(self) -> bool {
        matches!(self, Self::Converged | Self::NotCertified | Self::Cancelled)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Running => "running",
            Self::Paused => "paused",
            Self::Converged => "converged",
            Self::NotCertified => "not certified",
            Self::Cancelled => "cancelled",
        }
    }
}

impl Submission {
    pub fn tolerance(&self) -> Result<Tolerance, String> {
        Tolerance::of(self.rtol, self.atol, self.reduction, self.norm, self.max_error).validate()
    }
}

impl Job {
    pub fn criterion(&self) -> Criterion {
        let Self { rtol: relative, atol: absolute, reduction, norm, max_error, .. } = *self;
        let tolerance = Tolerance { relative, absolute, reduction, norm, max_error };
        Criterion { tolerance, start: self.starting_residual, amplification: self.amplification.map(Into::into) }
    }

    /// The largest residual that meets the tolerance, in its norm, for a right-hand side like that of `residual`.
    pub fn limit(&self, residual: &Residual) -> Option<f64> {
        let Criterion { tolerance, start, .. } = self.criterion();
        let rhs = if self.norm == Norm::Max { residual.largest_rhs } else { residual.rhs_norm };
        tolerance.limits_residual().then(|| tolerance.limit(rhs, start.unwrap_or(0.0)))
    }

    /// For a progress bar: about the relative residual at which the job will end, going by its latest report.
    fn expected_relative_residual(&self) -> Option<f64> {
        let Report { residual, error_bound, .. } = self.report?;
        let size = if self.norm == Norm::Max { residual.worst_residual.abs() } else { residual.absolute_residual };
        let of_residual = self.limit(&residual).map_or(0.0, |limit| size / limit);
        let of_error = error_bound.zip(self.max_error).map_or(0.0, |(bound, limit)| bound / limit);
        Some(residual.relative_residual / of_residual.max(of_error)).filter(|it| it.is_normal())
    }
}

impl From<&JobRecord> for Job {
    fn from(record: &JobRecord) -> Self {
        let milestone = |&protocol::Milestone { snapshot, elapsed_s, relative_residual }| Milestone {
            snapshot: snapshot.0,
            elapsed_s,
            relative_residual,
        };
        let event = |event: &protocol::Event| Event { elapsed_s: event.elapsed_s, text: event.text.clone() };
        let Tolerance { relative: rtol, absolute: atol, reduction, norm, max_error } = record.options.tolerance;
        let job = Self {
            id: record.id.0,
            version: record.version,
            key: record.key.clone(),
            model: record.model.0,
            state: record.state.into(),
            certified: record.certificate.is_some(),
            message: record.message.clone(),
            missing_blocks: record.missing_blocks.iter().map(|block| block.0).collect(),
            method: record.method,
            elapsed_s: record.elapsed_s,
            rtol,
            atol,
            reduction,
            norm,
            max_error,
            starting_residual: record.start,
            amplification: record.certificate.and_then(|it| it.criterion.amplification).map(Into::into),
            target_relative_residual: Some(rtol.max(reduction)).filter(|&relative| relative > 0.0).unwrap_or(1e-8),
            time_limit_s: record.options.time_limit_s,
            report: record.report.map(Report::from),
            best_relative_residual: record.best.map(|best| best.residual.relative()),
            best_worst_row: record.best.map(|best| best.residual.worst_row),
            history: record.history.iter().map(milestone).collect(),
            events: record.events.iter().map(event).collect(),
            checkpoint: record.checkpoint.map(|checkpoint| checkpoint.vector.id.0),
            audited: record.audited.iter().map(|dataset| dataset.id.0).collect(),
        };
        Self {
            target_relative_residual: job.expected_relative_residual().unwrap_or(job.target_relative_residual),
            ..job
        }
    }
}

impl From<protocol::JobState> for JobState {
    fn from(state: protocol::JobState) -> Self {
        match state {
            protocol::JobState::Queued => Self::Queued,
            protocol::JobState::Running => Self::Running,
            protocol::JobState::Paused => Self::Paused,
            protocol::JobState::Converged => Self::Converged,
            protocol::JobState::NotCertified => Self::NotCertified,
            protocol::JobState::Cancelled => Self::Cancelled,
        }
    }
}

impl From<protocol::Report> for Report {
    fn from(report: protocol::Report) -> Self {
        let protocol::Report {
            snapshot,
            residual,
            error_bound,
            called_s,
            tallied_s,
            stored_s,
            sweeps,
            detection_share,
            ..
        } = report;
        Self {
            snapshot: snapshot.0,
            residual: residual.into(),
            error_bound,
            sweeps,
            detection_share,
            called_s,
            tallied_s,
            stored_s,
        }
    }
}

impl From<certificate::Residual> for Residual {
    fn from(residual: certificate::Residual) -> Self {
        Self {
            unknowns: residual.rows,
            absolute_residual: residual.norm,
            relative_residual: residual.relative(),
            rhs_norm: residual.rhs_norm,
            rounding_bound: residual.rounding_bound,
            worst_row: residual.worst_row,
            worst_residual: residual.worst_residual,
            largest_rhs: residual.largest_rhs,
            budget_error: residual.imbalance,
            matrix_hash: residual.matrix_hash,
            rhs_hash: residual.rhs_hash,
            vector_hash: residual.vector_hash,
        }
    }
}
