//! After every write, nothing refers to what is gone.

use freewheel_protocol::Target;

use super::{Auditor, Breach, require};

impl Auditor {
    pub(super) fn judge_references(&self) -> Result<(), Breach> {
        let catalog = &self.catalog;
        // The catalog's own list may be wrong too, so what the records name is also looked up apart from it.
        let of_jobs =
            catalog.jobs.values().flat_map(|job| job.former_models.iter().map(|it| it.model).chain([job.model]));
        let models = of_jobs.chain(catalog.series.values().map(|series| series.spec.model));
        let members = catalog.series.values().flat_map(|series| series.members.iter().flatten());
        let jobs = members.filter(|member| !member.is_deleted).map(|member| Target::Job(member.job));
        let is_gone = |target: &Target| match target {
            Target::Model(model) => !catalog.models.contains_key(model),
            Target::Job(job) => !catalog.jobs.contains_key(job),
        };
        let gone =
            models.map(Target::Model).chain(jobs).chain(catalog.references().map(|it| it.target())).find(is_gone);
        require!(Durable, gone.is_none(), "{gone:?} is gone, though a record refers to it");
        Ok(())
    }
}
