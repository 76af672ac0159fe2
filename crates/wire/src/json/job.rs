//! A job as its users see it.

use freewheel_certificate::{Criterion, Norm, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::{Forcing, Hash, kind::groundwater::FaceRule};
use freewheel_protocol::{self as protocol, JobRecord};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Amplification, Changed, Enclosure, Estimate, Report, Residual};

/// A job as it was committed.
// Extracts store it in this form, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Job {
    pub id: u64,
    /// Rises with every committed change.
    pub version: u64,
    pub key: String,
    /// The name of the token with which it was made. Absent for the cluster's own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    pub model: u64,
    /// The job whose result it starts from, which may since have been deleted.
    pub from_job: Option<u64>,
    /// The store that its recharge and wells came from, if they are not the model's own.
    pub stresses: Option<String>,
    /// The hash of that recharge and those wells.
    #[schema(value_type = Option<String>)]
    pub stresses_hash: Option<Hash>,
    /// How many wells its edits put in inactive cells, if any. Its `shortfall` lists them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inactive_wells: Option<u64>,
    /// Which of a transient model's time steps it is, if not the one that was loaded.
    pub time_step: Option<u32>,
    /// When that step begins and ends, as the store said when it was made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub timetable: Option<Box<freewheel_layered::results::Timetable>>,
    /// Its `changes`, its `conductivity` as `multipliers`, and the hashes of their `fields`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub changes: Option<Box<Changed>>,
    /// In such a step: the `vector_hash` of the certified heads that it goes on from, once there are any.
    #[schema(value_type = Option<String>)]
    pub past_hash: Option<Hash>,
    /// Which equations a water table in it obeys: `capped`, or `uncapped` if it was solved under format 4 or earlier.
    #[schema(value_type = String, example = "capped")]
    #[serde(default)]
    pub face_rule: FaceRule,
    pub state: JobState,
    #[schema(value_type = String, example = "normal")]
    pub priority: protocol::Priority,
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
    /// A bound on this result alone: by a witness that was tailored to it, or by fences if there is no `amplification`.
    pub enclosure: Option<Enclosure>,
    /// For progress bars: about the relative residual at which the tolerance will be met. Nothing is promised of it.
    pub target_relative_residual: f64,
    pub time_limit_s: Option<f64>,
    /// The latest report. Its fields are absent until there is one.
    #[serde(flatten)]
    pub report: Option<Report>,
    /// The least of any report, and the row in which that residual was largest.
    pub best_relative_residual: Option<f64>,
    pub best_worst_row: Option<u64>,
    /// Where its report's worst row lies in a layered model, once a client has looked (`Client::with_worst_cell`).
    #[serde(skip)]
    pub worst_cell: Option<String>,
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Milestone {
    pub snapshot: u64,
    pub elapsed_s: f64,
    pub relative_residual: f64,
    /// In a groundwater model this may fall while the other does not, since the outer flows fall too.
    pub absolute_residual: f64,
    pub rounding_bound: f64,
}

/// A takeover, a change of method or the like.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    pub elapsed_s: f64,
    pub text: String,
}

/// Which jobs to list.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct JobPage {
    /// At most so many. The default is 1000, which is also the most.
    pub limit: Option<usize>,
    /// Only those with lower numbers than this.
    pub before: Option<u64>,
    /// Only those with higher numbers than this.
    pub after: Option<u64>,
    /// Only those that are queued, running or paused.
    pub unended: Option<bool>,
}

impl JobPage {
    pub const MOST: usize = 1000;
}

/// What a watcher hears.
#[derive(Clone, Debug)]
pub enum News {
    Job(Box<Job>),
    Estimate(Estimate),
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

impl Job {
    /// How many cells of its result are too dry to give all that is withdrawn, if it has a result and they were counted.
    pub fn failing_cells(&self) -> Option<u64> {
        self.report.filter(|_| self.certified)?.residual.failing_cells
    }

    pub fn criterion(&self) -> Criterion {
        let Self { rtol: relative, atol: absolute, reduction, norm, max_error, .. } = *self;
        let tolerance = Tolerance { relative, absolute, reduction, norm, max_error, is_default: false };
        Criterion {
            tolerance,
            start: self.starting_residual,
            amplification: self.amplification.map(Into::into),
            enclosure: self.enclosure.map(Into::into),
        }
    }

    /// The largest residual that meets the tolerance, in its norm, for a right-hand side like that of `residual`.
    pub fn limit(&self, residual: &Residual) -> Option<f64> {
        let Criterion { tolerance, start, .. } = self.criterion();
        tolerance.limits_residual().then(|| tolerance.limit(residual.scale(self.norm), start.unwrap_or(0.0)))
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
        let milestone =
            |&protocol::Milestone { snapshot, elapsed_s, relative_residual, absolute_residual, rounding_bound }| {
                Milestone { snapshot: snapshot.0, elapsed_s, relative_residual, absolute_residual, rounding_bound }
            };
        let event = |event: &protocol::Event| Event { elapsed_s: event.elapsed_s, text: event.text.clone() };
        let Tolerance { relative: rtol, absolute: atol, reduction, norm, max_error, .. } =
            record.certificate.map_or(record.options.tolerance, |certificate| certificate.criterion.tolerance);
        let job = Self {
            id: record.id.0,
            version: record.version,
            key: protocol::job_key::shown(&record.key, record.owner.as_deref()).into(),
            user: record.owner.as_deref().map(Into::into),
            model: record.model.0,
            from_job: record.from_job.map(|job| job.0),
            stresses: if let Some(Forcing::Stresses(store, _)) = &record.forcing { Some(store.clone()) } else { None },
            inactive_wells: record.inactive_wells.as_ref().map(|wells| wells.count),
            stresses_hash: if let Some(Forcing::Stresses(_, Some(hash))) = &record.forcing {
                Some(**hash)
            } else {
                None
            },
            timetable: record.timetable.as_deref().and_then(|text| serde_json::from_str(text).ok()),
            changes: record.changes.as_deref().map(|text| Changed::of_record(text).into()),
            time_step: if let Some(Forcing::TimeStep(step)) = record.forcing { Some(step) } else { None },
            past_hash: record.past().map(|past| past.hash),
            face_rule: match record.report {
                Some(report) => record.face_rule(report.snapshot),
                None => FaceRule::Capped,
            },
            state: record.state.into(),
            priority: record.options.priority,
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
            enclosure: record.certificate.and_then(|it| it.criterion.enclosure).map(Into::into),
            target_relative_residual: Some(rtol.max(reduction)).filter(|&relative| relative > 0.0).unwrap_or(1e-8),
            time_limit_s: record.options.time_limit_s,
            report: record.report.map(Report::from),
            best_relative_residual: record.best.map(|best| best.residual.relative()),
            worst_cell: None,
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
