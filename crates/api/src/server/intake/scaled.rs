//! A model with other conductivities, for a job that also edits its coefficients or uploads a vector. Those need stored rows.
//! Up to format 6, every job with other conductivities had such a model.

use freewheel_layered::Stresses;
use freewheel_model::{Layout, Origin};
use freewheel_problem::Submission;
use freewheel_protocol::Difference;
use serde_json::json;

use super::Intake;
use crate::{
    Error, ErrorKind, Progress, ReadBy, Result,
    client::{Label, Survey, origin_to_assemble},
    json::{Job, JobRequest, Model, multipliers},
};

impl Intake {
    /// Returns once the job is acknowledged, on a model of its own. The submission has a key.
    pub(super) async fn submit_scaled(&self, original: &Model, submission: &Submission) -> Result<Job> {
        let (client, request) = (&self.client, &submission.request);
        let layout = client.layout(original.id).await?;
        original.check_time(&layout, None)?;
        let mut multipliers = multipliers(&layout, &request.conductivity)?;
        let (mut origin, mut fields) = (origin_to_assemble(original, &layout)?.clone(), Vec::new());
        for (path, hash) in multipliers.iter_mut().flat_map(|multiplier| &mut multiplier.field) {
            let contents = client.contents_for(&submission.stores, &layout, path).await?;
            *hash = contents.variables.get("multiplier").copied();
            fields.push(contents.hash());
        }
        // Another night takes the place of the store's own stresses, so those may have been written over.
        if request.stresses.is_some() {
            let found = client.compare_copies(&layout, &origin.store, Survey::PLAIN).await?;
            origin = Stresses::adopt(&origin, &found.as_known_to(&origin));
        }
        let origin = Origin { multipliers: [origin.multipliers.clone(), multipliers].concat(), ..origin };
        let label = Label::derived(client, original, request, Difference::Conductivity, &json!([origin, fields]));
        let layout = Layout { origin: Some(origin), ..(*layout).clone() };
        let submit = async |model: Model| {
            let request = JobRequest { model: model.id.to_string(), conductivity: Vec::new(), ..request.clone() };
            let submission = Submission { request, ..submission.clone() };
            client.persist(|| self.prepare(&submission)).await
        };
        match client.model(&label.name).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => {}
            found => match submit(found?).await {
                // Making it again restores any blocks that were lost.
                Ok(job) if !job.missing_blocks.is_empty() => {}
                Err(Error { kind: ErrorKind::Storage | ErrorKind::NotFound, .. }) => {}
                outcome => return outcome,
            },
        }
        submit(client.store_layered(&label, layout, ReadBy::Workers, &Progress::default()).await?).await
    }
}
