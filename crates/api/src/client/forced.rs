//! A job under the stresses of another night or time step, which the workers read from Zarr and add to what they have.
//!
//! That changes only the forcing, so the job needs no model of its own. But a time step of another length, or with other
//! boundaries, has other rows, which are assembled from the store.

use freewheel_layered::Stresses;
use freewheel_model::{Edit, Forcing, Layout, Origin};
use freewheel_protocol::Difference;
use futures::FutureExt;
use serde_json::json;

use super::{
    Client, Progress, ReadBy,
    assembly::{origin, reopen_grid},
    derived::{Label, origin_to_assemble, origin_to_read_again},
    edited::Approval,
    pinning::Sources,
};
use crate::{
    Error, ErrorKind, Result,
    json::{Forced, Job, Model, Recipe, Submission},
};

impl Client {
    /// Returns once the job is acknowledged. The submission has a key, and is on the `original` model.
    pub(super) async fn submit_forced(
        &self,
        original: &Model,
        forcing: Forcing,
        mut submission: Submission,
    ) -> Result<Job> {
        let edits = std::mem::take(&mut submission.edits);
        let has_other_rhs = submission.take_gallery(original)?.is_some() || submission.step.is_some();
        if has_other_rhs || edits.iter().any(Edit::changes_matrix) {
            return Err(Error::invalid(
                "stresses cannot go with `step`, a night of the gallery or edits to the matrix",
            ));
        }
        let model = match forcing {
            Forcing::Stresses(..) => original.clone(),
            _ if !edits.is_empty() => return Err(Error::invalid("a time step from Zarr takes no edits")),
            _ if submission.from_job.is_none() && submission.member.is_none() => {
                return Err(Error::invalid("a time step needs `from_job`, whose result is the state before it"));
            }
            Forcing::TimeStep(step) => self.model_of_step(original, step, &submission).await?,
        };

        let layout = self.layout(model.id).await?;
        let origin = origin(&layout)?;
        // The copies of the model's own store were compared when it was loaded.
        let approval = async {
            let Forcing::Stresses(store, _) = &forcing else {
                origin_to_read_again(&model, &layout)?;
                return Ok(Approval { sources: Sources::of_model(&layout), stresses_hash: None });
            };
            let found = self.contents_for(&submission, &layout, store).await?;
            Stresses::check_aquifer(origin, &found.as_known_to(origin))?;
            Ok(Approval {
                sources: Sources::of_model(&layout).and_store(store, &found),
                stresses_hash: Some(Stresses::hash(&found.variables)),
            })
        };
        let (approval, forced) = (approval.boxed().shared(), |model| Forced { model, forcing: forcing.clone() });
        let on = async |model: u64| {
            let recipe = Recipe::Forced(forced(model), edits.clone());
            let submission = Submission { model: model.to_string(), ..submission.clone() };
            self.until_uploaded(|| self.submit_made(submission.clone(), layout.clone(), &recipe, approval.clone()))
                .await
        };
        // A copy that is stale explains more than whatever it made go wrong.
        let (approved, job) = tokio::join!(approval.clone(), on(model.id));
        approved?;
        if let Err(Error { kind: ErrorKind::Conflict, .. }) = job
            && let Some(older) =
                self.model_of_other_wells(submission.key.as_deref().unwrap_or_default(), model.id).await?
        {
            return on(older).await;
        }
        job
    }

    /// The model that has a time step's rows, which is made if need be. To be called where the store can be read.
    async fn model_of_step(&self, original: &Model, step: u32, submission: &Submission) -> Result<Model> {
        let layout = self.layout(original.id).await?;
        let rows_of_step = rows_of_step(&layout).await?;
        let no_such =
            || Error::invalid(format!("{} has only the steps 0 to {}", original.name, rows_of_step.len() - 1));
        let first = *rows_of_step.get(step as usize).ok_or_else(no_such)?;
        if first == 0 {
            return Ok(original.clone());
        }
        let origin = Origin { step: Some(first), ..origin_to_assemble(original, &layout)?.clone() };
        let label = Label::derived(original, submission, Difference::Step(first), &json!(origin));
        match self.model(&label.name).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => {
                let layout = Layout { origin: Some(origin), ..(*layout).clone() };
                self.store_layered(&label, layout, ReadBy::Workers, &Progress::default()).await
            }
            found => found,
        }
    }
}

/// For each step of a transient model as it was first loaded, the first step that has the same rows.
pub(crate) async fn rows_of_step(layout: &Layout) -> Result<Vec<u32>> {
    let origin = origin(layout)?;
    let rows_of_step = if origin.step == Some(0) { reopen_grid(origin).await?.rows_of_step() } else { Vec::new() };
    if rows_of_step.is_empty() { Err(Error::invalid("this model has no time steps")) } else { Ok(rows_of_step) }
}
