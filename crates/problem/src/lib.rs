//! Which problem a job solves. Nothing here does any I/O.
//!
//! A user's [`JobRequest`](freewheel_wire::json::JobRequest), or a member of a series, is a [`Submission`]. Once its model
//! has been found and its stores have been hashed it is a [`Problem`], whose hash the job's record keeps.

mod identity;
mod submission;

pub use identity::Problem;
pub use submission::Submission;
