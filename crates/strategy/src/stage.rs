//! The words in which a strategy and its driver talk.

use freewheel_certificate::{Clearance, Enclosure, Fence, Residual};
use freewheel_iteration::Method;
use serde::{Deserialize, Serialize};

/// What a run solves for, and how.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stage<V> {
    pub aim: Aim<V>,
    pub method: Method,
    /// The job's own method, while Gauss-Seidel only puts the worst rows of its vector right, or the tiers seek its witness.
    pub polishes: Option<Method>,
    /// How often the tiers have run away in this job. Each time halves their steps from then on.
    pub halvings: u8,
}

/// What a run solves for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Aim<V> {
    Solution,
    /// A witness for the error bound. The matrix is its own comparison matrix, but for the signs of whole rows.
    Witness,
    /// The same, where the comparison matrix is another matrix and needs a set-up of its own.
    WitnessByComparison,
    /// The first of those, [tailored](freewheel_certificate::Equations::tailored) to the centre's residual.
    TailoredWitness {
        unit: f64,
        centre: V,
    },
    /// A vector on one side of the centre, for the error bound of a nonlinear system.
    Fence {
        fence: Fence,
        centre: V,
    },
}

/// What a snapshot is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The run's live values.
    Iterate,
    /// The vector that the run started from.
    Guess,
    /// The vector whose error fences or a tailored witness have bounded.
    Centre,
    /// No vector: the dominance of the rows and columns.
    Matrix,
}

/// Why a snapshot was called.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Purpose {
    Status,
    Checkpoint,
    /// It is expected to pass, or to end a step of Newton's. So it is stored while it is being tallied.
    Finish,
}

/// How far the present run has come, by its blocks' own estimates.
#[derive(Clone, Copy, Debug, Default)]
pub struct Live {
    /// The fewest rounds that any block has made. A block makes one by sweeping with news of its last round from all of its
    /// sources, so no delay or loss can hurry them.
    pub rounds: u64,
    /// How often news has been seen to go there and back. That takes two rounds at least.
    pub laps: u64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// The 2-norms of the residual, of `b`, and of what a relative tolerance is relative to.
    pub residual: f64,
    pub rhs: f64,
    pub scale: f64,
    /// The run did not start from zero.
    pub has_guess: bool,
    /// Several snapshots that these estimates expected to pass have failed.
    pub has_missed_often: bool,
}

/// What a snapshot of a vector showed.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// What the vector is meant to be. The centre is a solution, whatever the run is solving for.
    pub is_of_solution: bool,
    pub purpose: Purpose,
    /// In the equations that it is meant to solve.
    pub residual: Residual,
    /// Present if it has proved to be a fence.
    pub clearance: Option<Clearance>,
    /// Present if it has proved to be a tailored witness.
    pub enclosure: Option<Enclosure>,
    /// It will be stored in any case, so keeping it costs nothing.
    pub is_stored_anyway: bool,
}

/// What should become of a vector that is not certified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Worth {
    /// Its residual says nothing, and should not be reported.
    Nothing,
    Telling,
    /// It must be stored before it is [judged](crate::Strategy::judge).
    Keeping,
}

/// What the driver is to do.
#[derive(Clone, Debug, PartialEq)]
#[must_use]
pub enum Next {
    CarryOn,
    /// Begin a run at the strategy's [stage](crate::Strategy::stage), from [its guess](crate::Strategy::guess).
    Begin {
        set_up_anew: bool,
    },
    /// End the job as not certified, with this message.
    GiveUp(String),
}

impl<V> Stage<V> {
    pub fn solving_by(method: Method) -> Self {
        Self { aim: Aim::Solution, method, polishes: None, halvings: 0 }
    }
}

impl<V: Copy> Aim<V> {
    pub fn is_solution(self) -> bool {
        matches!(self, Self::Solution)
    }

    pub fn is_witness(self) -> bool {
        matches!(self, Self::Witness | Self::WitnessByComparison | Self::TailoredWitness { .. })
    }

    pub fn centre(self) -> Option<V> {
        if let Self::Fence { centre, .. } | Self::TailoredWitness { centre, .. } = self { Some(centre) } else { None }
    }
}
