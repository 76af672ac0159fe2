//! What certified results would survive now, and what has yet to be copied off its site.

use freewheel_protocol as protocol;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OfJob {
    /// List only this job's result. The backlog is of all.
    pub job: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Survival {
    /// The oldest first.
    pub results: Vec<KeptResult>,
    /// Whether results are copied off their sites: there is another site, and `off_site_mbit` is not 0.
    pub copies_off_site: bool,
    /// An estimate of all that has yet to cross between sites.
    pub backlog_bytes: u64,
    /// The sites at which no disk has room for a spare copy.
    pub sites_without_room: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KeptResult {
    pub job: u64,
    pub model: u64,
    /// It is a job of its own on a loaded model, with no edits or changes, and so is copied before all others.
    pub night: bool,
    /// It is to be deleted, and stays only until the results that replace it are as safe.
    pub awaits_replacement: bool,
    /// False while its copies are being counted, as after the loss of a machine. The rest is then false or 0.
    pub counted: bool,
    /// Whether all of it is in reach.
    pub readable: bool,
    /// It could still be read after the loss of any so many machines at once.
    pub machines: u32,
    /// The same for any one rack. A site that names none counts as one rack.
    pub rack: bool,
    /// The same for any one site.
    pub site: bool,
    /// After the loss of any site it could also be verified, and give its budget.
    pub site_with_equations: bool,
}

impl From<protocol::Safety> for Survival {
    fn from(
        protocol::Safety { results, copies_off_site, backlog_bytes, sites_without_room }: protocol::Safety,
    ) -> Self {
        let mut results = Vec::from_iter(results.into_iter().map(KeptResult::from));
        results.sort_by_key(|result| result.job);
        Self { results, copies_off_site, backlog_bytes, sites_without_room }
    }
}

impl From<protocol::SafetyOfResult> for KeptResult {
    fn from(
        protocol::SafetyOfResult { job, model, is_night: night, awaits_replacement, survival }: protocol::SafetyOfResult,
    ) -> Self {
        let protocol::Survival { is_readable: readable, machines, rack, site, site_with_equations } =
            survival.unwrap_or_default();
        let (job, model, counted) = (job.0, model.0, survival.is_some());
        Self { job, model, night, awaits_replacement, counted, readable, machines, rack, site, site_with_equations }
    }
}

impl KeptResult {
    /// "would survive the loss of any 2 machines or any rack".
    pub fn outlook(&self) -> String {
        let machines = match self.machines {
            _ if !self.counted => return "cannot be judged until the copies have been counted again".into(),
            _ if !self.readable => return "cannot be read at present".into(),
            0 => return "would not survive the loss of one more machine".into(),
            1 => "any machine".into(),
            count => format!("any {count} machines"),
        };
        let more = match (self.site_with_equations, self.site, self.rack) {
            (true, ..) => ", any rack or any site",
            (_, true, _) => ", any rack or any site (to be read, but not verified, without a site)",
            (.., true) => " or any rack, but not of a site",
            _ => ", but not of a rack or a site",
        };
        format!("would survive the loss of {machines}{more}")
    }
}
