//! All that a user may say of a job. What the cluster finds out about it is never a part of this.

use freewheel_certificate::{Norm, Tolerance};
use freewheel_iteration::Method;
use freewheel_layered::Change;
use freewheel_model::{Edit, Forcing, Gallery, Span, TimeStep, limit, no_gap, whole_number};
use freewheel_protocol::{Derivation, JobKind, Membership, Priority};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Model, Pinned};
use crate::Error;

/// A job to run. Only the model must be given.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JobRequest {
    /// The name or number of a stored model.
    pub model: String,
    /// Submitting again with the same key gives the same job, so give one if you may retry.
    // Off by default, since only the user knows which submissions are the same job; a client then draws a key that
    // covers just its own retries. It gains a command that is safe to run twice, so give one in a script that may be
    // repeated. No gain was measured, and no page of the journal is about this option: see docs/guarantees.md.
    pub key: Option<String>,
    /// To use a key again within hours of its job's deletion: that job. Otherwise this is refused as a late repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<u64>,
    /// The catalog's version before the first try. With it, no repeat brings back a deleted job, however late it comes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<u64>,
    /// For a gallery model: take this night's right-hand side.
    #[serde(default, deserialize_with = "whole_number")]
    pub night: Option<u32>,
    /// Take the right-hand side of this gallery model, which must have the same matrix.
    pub gallery: Option<String>,
    /// For a steady model from Zarr: take the recharge, the wells and the boundaries of this store, which the workers read.
    pub stresses: Option<String>,
    /// Always null.
    // Users' output folders are signed with the hash of this JSON, and keys are made from it, so it must keep its form.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub stresses_hash: (),
    /// For a transient model from Zarr: take this time step, counted from 0, from the result of `from_job`. Such a model
    /// takes no job without it.
    #[serde(default, deserialize_with = "whole_number")]
    pub time_step: Option<u32>,
    /// The job's place in a simulation whose steps the client sends.
    #[schema(value_type = Option<Object>)]
    pub member: Option<Membership>,
    /// Take a right-hand side that was uploaded under the same key.
    pub rhs: Option<Pinned>,
    /// Changes to the model, which the workers apply in order. See docs/series.md.
    #[serde(default)]
    #[schema(value_type = Vec<Object>, example = json!([{"row": 40, "column": 7, "layer": 3, "add": -500}]))]
    pub edits: Vec<Edit>,
    /// For a model from Zarr: multiply all its conductivities, by zone or by a field. See docs/ensembles.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>, example = json!([{"layer": 2, "factor": 0.5}, {"field": "/data/draw-7.zarr"}]))]
    pub conductivity: Vec<Conductivity>,
    /// For a model from Zarr: set, scale or add to any of its properties, boundaries or stresses. See docs/ensembles.md.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Object>, example = json!([{"variable": "river_conductance", "layer": 0, "scale": 2}]))]
    pub changes: Vec<Change>,
    /// Take one implicit time step from the result of `from_job`.
    #[schema(value_type = Option<Object>, example = json!({"duration": 30, "storage": [{"capacity": 2}]}))]
    pub step: Option<TimeStep>,
    /// Start from the result of this job.
    // A warm start is off by default because it gained nothing where that was tried: re-solves took 3.86, 3.26 and
    // 3.72 s from last night's heads, and 3.70, 2.74 and 3.20 from zero (journal/storing-less.md). Turn it on for a
    // nonlinear model that has changed little: the province's next night took 4.5 s for 7.4 with drains, and 5.0 for
    // 8.0 with a water table, in one run each (journal/earlier-results.md).
    pub from_job: Option<u64>,
    /// Start from a vector that was uploaded under the same key.
    // Off by default: see `from_job` above.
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
    // It gains a proved bound on the error, of which a residual says nothing. It is off by default because it needs an
    // H-matrix or fences, and about doubles a job: to a millimetre, a basin's first job took a median of 1.9 to 2.0
    // times the usual seconds (journal/error-bounds.md), and a wetland 4.3 to 5.5 s for 2.2 to 2.7 (journal/fences.md).
    // Turn it on when the answer must be right to so many metres.
    pub max_error: Option<f64>,
    // It gains an end by a known time, with checkpoints four times within it. It is off by default because hopeless
    // jobs end by themselves, and a limit also ends a sound job that is waiting out a fault. Turn it on for a deadline.
    // No gain was measured (journal/giving-up.md).
    pub time_limit_s: Option<f64>,
    /// The share of compute for status reports, checkpoints and supervision. The default is 0.0125. At 0 a snapshot is
    /// taken only when the end seems near, or the residual soars or has stopped falling.
    pub status_share: Option<f64>,
    /// Use this method and no other.
    // Off by default, because a job that names a method cannot step down when that fails. Naming one saves the time
    // spent on those before it, and `krylov` then keeps its long patience (journal/giving-up.md). Turn it on to compare
    // methods, or for a system that is known to be indefinite, where the methods before `krylov` were left within 0.7
    // and 8 s (journal/krylov.md). The gain of the option itself was not measured.
    #[schema(value_type = Option<String>)]
    pub method: Option<Method>,
    /// Store the vector of every reported snapshot, so that the reports can be checked too.
    // It gains reports that `verify` can check, as it can a result. It is off by default because it stores a whole
    // vector for each of the latest 256 reports. Turn it on to check the solver, as the fault runs do. Neither gain nor
    // cost was measured, and no page of the journal is about the choice;
    // journal/bugs/R7-verify-compares-with-no-report.md has what it adds to a job's record.
    #[serde(default)]
    pub audit: bool,
    /// `low`, `normal`, which is the default, or `high`. A job starts before those of a lower priority, and gets 32 times
    /// their share of the processors while they run together.
    // Jobs are equal by default, since what one gains the others lose. Use `high` for a job that somebody waits for,
    // and `low` for a batch that can wait. Beside a batch, a job of high priority took 1.32 times as long as alone. The
    // same job at normal priority was not measured (journal/sharing.md).
    #[schema(value_type = Option<String>, example = "high")]
    pub priority: Option<Priority>,
    /// `what-if` or `member`, for a job that would otherwise be taken for a night. Edits and changes make a what-if anyway.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "what-if")]
    pub kind: Option<JobKind>,
    /// Once it is certified, delete the older jobs of its kind on its model that also had this option, except the newest so many
    /// results. Without it a job is kept until somebody deletes it.
    // It gains a bound on the disk that a nightly job takes, at 16 bytes an unknown for each result (docs/series.md).
    // It is off by default because it deletes results. Turn it on for a job that recurs. Its gain was not measured, and
    // no page of the journal is about the choice; journal/archive.md has what 10,000 kept jobs cost.
    #[schema(value_type = Option<u32>, minimum = 1)]
    pub keep_last: Option<std::num::NonZeroU32>,
}

/// What is remembered of a key.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tombstone {
    /// Its last job, if that was deleted lately. A submission that `replaces` that job may use the key again.
    pub deleted_job: Option<u64>,
    /// The catalog's, for a submission's `follows`.
    pub version: u64,
}

/// A factor on the conductivities of a zone, which by default is the whole model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conductivity {
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub row: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub column: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    pub layer: Option<Span>,
    #[serde(default, deserialize_with = "no_gap", skip_serializing_if = "Option::is_none")]
    pub factor: Option<f64>,
    /// A Zarr store whose variable `multiplier` has a further factor for each cell.
    pub field: Option<String>,
}

impl JobRequest {
    /// The series that it is of, if that may delete what is made for it.
    pub fn owner(&self) -> Option<String> {
        self.member.map(|member| Derivation::owner_named(member.series))
    }

    pub fn tolerance(&self) -> Result<Tolerance, String> {
        let tolerance = Tolerance::of(self.rtol, self.atol, self.reduction, self.norm, self.max_error).validate()?;
        Ok(if self.time_step.is_some() { tolerance.of_a_time_step() } else { tolerance })
    }

    /// Refuses options that no job could have, and returns the tolerance.
    pub fn check_options(&self) -> crate::Result<Tolerance> {
        if let Some(limit) = self.time_limit_s.filter(|limit| !(*limit > 0.0 && *limit < 1e9)) {
            return Err(Error::invalid(format!("the time limit is {limit}, but must be a positive number of seconds")));
        }
        if let Some(share) = self.status_share.filter(|share| !(0.0..=1.0).contains(share)) {
            return Err(Error::invalid(format!("the status share is {share}, but must be from 0 to 1")));
        }
        self.tolerance().map_err(Error::invalid)
    }

    /// What it is to take from Zarr, if anything. The store has yet to be hashed.
    pub fn forcing(&self) -> crate::Result<Option<Forcing>> {
        match (&self.stresses, self.time_step) {
            (Some(_), Some(_)) => Err(Error::invalid("give only one of stresses and time_step")),
            (Some(store), None) if store.len() > 1024 => {
                Err(Error::invalid("a store's path must be 1,024 bytes at most"))
            }
            (Some(store), None) => Ok(Some(Forcing::Stresses(store.clone(), None))),
            (None, step) => Ok(step.map(Forcing::TimeStep)),
        }
    }

    pub fn changes_variables(&self) -> bool {
        !(self.conductivity.is_empty() && self.changes.is_empty())
    }

    /// Whether it asks for something that is made from stored rows, and so cannot be made together with other conductivities.
    pub fn needs_stored_rows(&self) -> bool {
        let has_vectors = self.rhs.is_some() || self.x0.is_some();
        has_vectors || self.step.is_some() || self.edits.iter().any(Edit::changes_matrix)
    }

    /// Whether it is a first step whose `reduction` is from the model's initial heads. The stored equations have only the water that those hold.
    pub fn needs_initial_heads(&self) -> bool {
        self.time_step == Some(0) && self.from_job.is_none() && self.reduction.is_some_and(|reduction| reduction > 0.0)
    }

    /// Its model, its tolerances and its options, with nothing that says what is to be solved or from where.
    pub fn options_only(&self) -> Self {
        let Self {
            rtol, atol, reduction, norm, max_error, time_limit_s, status_share, method, audit, priority, ..
        } = *self;
        let model = self.model.clone();
        Self {
            model,
            rtol,
            atol,
            reduction,
            norm,
            max_error,
            time_limit_s,
            status_share,
            method,
            audit,
            priority,
            ..Self::default()
        }
    }

    /// The gallery model whose right-hand side is asked for in place of the model's own, if any.
    pub fn other_gallery(&self, model: &Model) -> crate::Result<Option<Gallery>> {
        let own = || -> crate::Result<Gallery> {
            let advice = format!("{} is not from the gallery, so give its right-hand side as a file", model.name);
            Ok(model.gallery.as_ref().ok_or(Error::invalid(advice))?.parse()?)
        };
        match (self.night, &self.gallery, &self.rhs) {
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
