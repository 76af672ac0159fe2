//! Finding the job that `--from-job last` means.

use freewheel_protocol::{Membership, Start};

use super::Client;
use crate::{
    Result,
    json::{Job, JobPage, SimulationState},
};

/// The jobs among which the last is sought.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Among {
    All,
    /// Not the members of a running batch or simulation, which may delete them at any moment.
    Lasting,
    /// Only those that were submitted by themselves: no member of any series, nor the start that one solved for itself.
    Single,
}

impl Client {
    /// The number of the newest certified job on a model, on an earlier twin of it, or on one that stands in for it.
    pub async fn last_certified(&self, model: &str, among: Among) -> Result<Option<u64>> {
        let ((model, all), mut before) = (tokio::try_join!(self.model(model), self.models())?, None);
        let running = if among == Among::Lasting { self.running_series().await? } else { Vec::new() };
        let stand_ins = all
            .iter()
            .filter_map(|other| (other.derivation.as_ref()?.stands_in_for()?.0 == model.id).then_some(other.id));
        let twins = all.iter().filter(|other| other.name == model.name && other.id < model.id).map(|twin| twin.id);
        let models = Vec::from_iter(stand_ins.chain(twins).chain([model.id]));
        let counts = |job: &Job| match (Membership::of_key(&job.key), among) {
            (member, Among::Single) => member.is_none() && !Start::is_key_of_an_origin(&job.key),
            (member, _) => member.is_none_or(|(place, _)| !running.contains(&place.series.0)),
        };
        loop {
            let page = self.jobs(JobPage { before, after: models.iter().copied().min(), ..JobPage::default() }).await?;
            let last = page.iter().rfind(|job| job.certified && models.contains(&job.model) && counts(job));
            before = page.first().map(|job| job.id);
            if last.is_some() || before.is_none() {
                return Ok(last.map(|job| job.id));
            }
        }
    }

    async fn running_series(&self) -> Result<Vec<u64>> {
        let (batches, simulations) = tokio::try_join!(self.batches(), self.simulations())?;
        let all = batches.iter().map(|it| (it.id, it.state)).chain(simulations.iter().map(|it| (it.id, it.state)));
        Ok(all.filter(|&(_, state)| state == SimulationState::Running).map(|(id, _)| id).collect())
    }
}
