//! What users send and get back. These shapes are a promise; the protocol's own records are free to change.

mod batch;
mod catalog;
mod checkup;
mod cluster;
mod export;
mod inspection;
mod job;
mod layered;
mod loss;
mod map;
mod model;
mod report;
mod runs;
mod series;
mod shortfall;
mod simulation;
mod submission;
mod transfer;

pub use batch::{Batch, BatchMember, BatchPlan, Extract, Scenario};
pub use catalog::CatalogVersion;
pub(crate) use catalog::Follows;
pub use checkup::{Checkup, Disk, EtcdMember, Examination};
pub(crate) use cluster::Leaver;
pub use cluster::{BlockProgress, Cluster, Enrolled, Estimate, Link, Site, Worker};
pub(crate) use export::{ExportOrder, ExportPart, GetPieces, Piece, Written};
pub use freewheel_model::groundwater::Budget;
pub use inspection::{Dominance, Finding, Inspection};
pub use job::{Event, Job, JobPage, JobState, Milestone, News};
pub(crate) use layered::{BlockBudget, CountCells, Store, TakeInventory};
pub use layered::{Heads, Selection, Well};
pub use loss::Loss;
pub use map::Map;
pub use model::{Amplification, Enclosure, GalleryLoad, Model};
pub use report::{Report, Residual, Verification};
pub(crate) use runs::Runs;
pub use series::{Collected, Discard, Members};
pub(crate) use series::{MembersWanted, SeriesPlan};
pub(crate) use shortfall::BlockShortfall;
pub use shortfall::{ShortWell, Shortfall};
pub use simulation::{Plan, Sent, Simulation, SimulationState};
pub use submission::{Conductivity, Submission, Tombstone};
pub(crate) use transfer::*;
pub use transfer::{Pinned, StoredVector, Which};

pub use crate::error::Failure;
