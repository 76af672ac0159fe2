//! What the members of a series are to be. This is the plan that its record keeps, and that the feeder follows.

use freewheel_protocol::{Member, SeriesRecord};
use serde::{Deserialize, Serialize};

use super::{Plan, Submission};
use crate::{Error, Result};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum SeriesPlan {
    Simulation(Plan),
}

impl SeriesPlan {
    pub fn of(series: &SeriesRecord) -> Result<Self> {
        let unreadable = |why| Error::conflict(format!("the plan of {} cannot be read: {why}", series.spec.name));
        serde_json::from_str(&series.spec.plan).map_err(unreadable)
    }

    pub fn text(&self) -> String {
        serde_json::to_string(self).expect("it has a JSON form")
    }

    /// How many members may be unfinished at once.
    pub fn window(&self) -> usize {
        match self {
            // The one that is being solved, and two more, since making a step may take longer than solving one.
            Self::Simulation(_) => 3,
        }
    }

    pub fn member(&self, index: u32) -> Submission {
        match self {
            Self::Simulation(plan) => Submission { time_step: Some(index), ..plan.each.clone() },
        }
    }

    /// The members whose jobs should be deleted now.
    pub fn needless<'a>(&'a self, series: &'a SeriesRecord) -> impl Iterator<Item = (u32, Member)> + 'a {
        let Self::Simulation(plan) = self;
        // The latest stays, since a simulation that is stopped goes on from there.
        let superseded = (0..).zip(series.certified()).take(series.certified().count().saturating_sub(1));
        superseded.filter(|&(step, member)| !member.is_deleted && !plan.keeps(step as usize, series.members.len()))
    }
}
