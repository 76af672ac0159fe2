//! One error for both ends: what the server sends is what the client returns.

use std::io::ErrorKind::StorageFull;

use axum_core::response::{IntoResponse, Response};
use freewheel_protocol::{BlobName, Dataset, Defect, Refusal};
use http::{StatusCode, header::CONTENT_TYPE};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub type Result<T, E = Error> = std::result::Result<T, E>;

const UNCONFIRMED: &str = ". They have yet to confirm the job's version ";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    /// What happened, and what to do.
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorKind {
    Invalid,
    Unauthorized,
    /// The token is valid, but its role does not allow this, or the work is another's.
    Forbidden,
    NotFound,
    Conflict,
    /// The request may be from before a change that it would undo. The message says how to show that it is not.
    Stale,
    UploadExpired,
    /// The request may have taken effect, or may yet. It is safe to repeat.
    Unavailable,
    Storage,
    /// It needs more memory or disk than the cluster has. The message says how much.
    TooLarge,
    /// Freewheel itself failed at this work, and would again. The message says how.
    Defect,
}

/// The body of every response that is not a success.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub error: Error,
}

impl Error {
    /// Of a job that cannot be the state before a time step.
    pub fn other_coordinates(job: u64) -> Self {
        Self::invalid(format!("job {job} is of a model with other coordinates y, x or layer"))
    }

    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(ErrorKind::Invalid, message)
    }

    pub fn not_found(message: impl ToString) -> Self {
        Self::new(ErrorKind::NotFound, message)
    }

    pub fn conflict(message: impl ToString) -> Self {
        Self::new(ErrorKind::Conflict, message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(ErrorKind::Unavailable, message)
    }

    pub fn lost(BlobName { dataset, block, .. }: BlobName, may_be_unmounted: bool) -> Self {
        let what = if block == Dataset::MANIFEST { "the manifest".into() } else { format!("block {block}") };
        let message = match may_be_unmounted {
            true => format!(
                "{what} of dataset {dataset} is on no disk that is mounted: some workers have started with other data \
                 folders than they had. See `freewheel doctor`"
            ),
            false => format!(
                "{what} of dataset {dataset} is lost: no worker has a sound copy. If it is of a result, solve that job \
                 again; if it is of a model, load that again under the same name"
            ),
        };
        Self::new(ErrorKind::Storage, message)
    }

    /// Whether it is such a [loss](Self::lost), and not a full disk.
    pub fn is_of_a_loss(&self) -> bool {
        self.kind == ErrorKind::Storage
            && [" is lost: ", " is on no disk that is mounted: "].iter().any(|it| self.message.contains(it))
    }

    /// Whether an upload was given up because too many of a site's machines are down. It can be begun again once one is back.
    pub fn is_for_want_of_machines(&self) -> bool {
        self.kind == ErrorKind::Storage && self.message.contains(" usable machines, and data must be on ")
    }

    /// Whether a dataset is gone for good, and is not just missing at the worker that was asked.
    pub fn is_of_a_deletion(&self) -> bool {
        self.kind == ErrorKind::NotFound && self.message.ends_with(&Refusal::Deleted.to_string())
    }

    /// Whether the cluster is going to move the model to other sites, after which its name will mean a twin.
    pub fn promises_a_move(&self) -> bool {
        self.is_passing() && self.message.ends_with(Refusal::WILL_MOVE)
    }

    /// For a watcher, who can tell from two of these that the job goes on although no news of it gets through.
    pub fn with_unconfirmed_version(self, version: u64) -> Self {
        Self::new(self.kind, format!("{self}{UNCONFIRMED}{version}"))
    }

    pub fn unconfirmed_version(&self) -> Option<u64> {
        self.message.rsplit_once(UNCONFIRMED).filter(|_| self.is_passing())?.1.parse().ok()
    }

    /// Whether asking again, perhaps of another worker, may help.
    pub fn is_passing(&self) -> bool {
        self.kind == ErrorKind::Unavailable
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let kind = match refusal {
            Refusal::Invalid(_) => ErrorKind::Invalid,
            Refusal::NotFound(_) | Refusal::Deleted => ErrorKind::NotFound,
            Refusal::Conflict(_) => ErrorKind::Conflict,
            Refusal::Forbidden(_) => ErrorKind::Forbidden,
            Refusal::Stale(_) => ErrorKind::Stale,
            Refusal::Storage(_) => ErrorKind::Storage,
            Refusal::TooLarge(_) => ErrorKind::TooLarge,
            Refusal::Defect(_) => ErrorKind::Defect,
            Refusal::UploadExpired => ErrorKind::UploadExpired,
            Refusal::Unavailable
            | Refusal::Unwitnessed
            | Refusal::OutOfReach(_)
            | Refusal::ManifestWanted(_)
            | Refusal::ResultElsewhere { .. } => ErrorKind::Unavailable,
        };
        Self::new(kind, refusal)
    }
}

/// For a failure that the protocol is to carry.
impl From<Error> for Refusal {
    fn from(Error { kind, message }: Error) -> Self {
        match kind {
            ErrorKind::Invalid => Self::Invalid(message),
            ErrorKind::Forbidden => Self::Forbidden(message),
            ErrorKind::NotFound => Self::NotFound(message),
            ErrorKind::Conflict => Self::Conflict(message),
            ErrorKind::Stale => Self::Stale(message),
            ErrorKind::UploadExpired => Self::UploadExpired,
            // Workers refuse one another's token while it is being changed.
            ErrorKind::Unavailable | ErrorKind::Unauthorized => Self::OutOfReach(message),
            ErrorKind::Storage => Self::Storage(message),
            ErrorKind::TooLarge => Self::TooLarge(message),
            ErrorKind::Defect => Self::Defect(message),
        }
    }
}

impl From<Defect> for Error {
    fn from(defect: Defect) -> Self {
        Self::new(ErrorKind::Defect, defect)
    }
}

impl From<freewheel_model::Error> for Error {
    fn from(error: freewheel_model::Error) -> Self {
        let is_full = matches!(&error, freewheel_model::Error::Io { cause, .. } if cause.kind() == StorageFull);
        Self::new(if is_full { ErrorKind::Storage } else { ErrorKind::Invalid }, error)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self.kind {
            ErrorKind::Invalid => StatusCode::BAD_REQUEST,
            ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorKind::Forbidden => StatusCode::FORBIDDEN,
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::Conflict => StatusCode::CONFLICT,
            ErrorKind::Stale => StatusCode::PRECONDITION_REQUIRED,
            ErrorKind::UploadExpired => StatusCode::GONE,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorKind::Defect => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorKind::Storage => StatusCode::INSUFFICIENT_STORAGE,
        };
        let body = serde_json::to_string(&Failure { error: self }).expect("it has a JSON form");
        (status, [(CONTENT_TYPE, "application/json")], body).into_response()
    }
}
