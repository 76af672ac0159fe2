//! How a command ends.

use freewheel_api::{ErrorKind, json::Job};

pub type Result<T = Exit> = std::result::Result<T, Failure>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Done = 0,
    Failed = 1,
    BadInput = 2,
    NotCertified = 3,
    Interrupted = 130,
}

impl Exit {
    pub fn after(job: &Job) -> Self {
        if job.certified { Self::Done } else { Self::NotCertified }
    }
}

#[derive(Debug)]
pub struct Failure {
    pub exit: Exit,
    pub error: freewheel_api::Error,
}

impl Failure {
    pub fn bad_input(message: impl ToString) -> Self {
        freewheel_api::Error::invalid(message).into()
    }

    pub fn failed(message: impl ToString) -> Self {
        freewheel_api::Error::unavailable(message).into()
    }
}

impl From<freewheel_api::Error> for Failure {
    fn from(error: freewheel_api::Error) -> Self {
        let exit = match error.kind {
            ErrorKind::Invalid | ErrorKind::NotFound | ErrorKind::Conflict => Exit::BadInput,
            _ => Exit::Failed,
        };
        Self { exit, error }
    }
}

impl From<freewheel_model::Error> for Failure {
    fn from(error: freewheel_model::Error) -> Self {
        freewheel_api::Error::from(error).into()
    }
}

impl From<freewheel_node::Error> for Failure {
    fn from(error: freewheel_node::Error) -> Self {
        match error {
            freewheel_node::Error::Invalid(message) => Self::bad_input(message),
            error => Self::failed(error),
        }
    }
}

impl From<freewheel_modflow::Error> for Failure {
    fn from(error: freewheel_modflow::Error) -> Self {
        match error {
            freewheel_modflow::Error::BadInput(message) => Self::bad_input(message),
            freewheel_modflow::Error::Failed(message) => Self::failed(message),
        }
    }
}

pub trait Context<T> {
    /// Names what was being done, so as to complete "cannot ...".
    fn trying_to(self, action: impl std::fmt::Display) -> Result<T>;
}

impl<T, E: std::fmt::Display> Context<T> for std::result::Result<T, E> {
    fn trying_to(self, action: impl std::fmt::Display) -> Result<T> {
        self.map_err(|cause| Failure::failed(format!("cannot {action}: {cause}")))
    }
}
