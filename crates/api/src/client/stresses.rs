//! A job under another night's recharge and wells, which the workers read from Zarr and add to what they have stored.
//!
//! That changes only the right-hand side, so the model's set-up is kept. The exception is a well that pumps from a water
//! table, which is a term of its row. If a night changes one, its job runs on a model of its own, made from the stored rows.

use freewheel_layered::Stresses;
use freewheel_model::Edit;
use futures::FutureExt;
use serde_json::json;

use super::{Client, Progress, assembly::origin, edited::derived_name};
use crate::{
    Error, Result,
    json::{Job, Model, Recipe, Submission},
};

impl Client {
    /// Returns once the job is acknowledged. The submission has a key, and is on the `original` model.
    pub(super) async fn submit_stressed(
        &self,
        original: &Model,
        store: String,
        mut submission: Submission,
    ) -> Result<Job> {
        let edits = std::mem::take(&mut submission.edits);
        if submission.take_gallery(original)?.is_some()
            || submission.step.is_some()
            || edits.iter().any(Edit::changes_matrix)
        {
            return Err(Error::invalid(
                "stresses cannot go with a time step, a night of the gallery or edits to the matrix",
            ));
        }
        let layout = self.layout(original.id).await?;
        let origin = origin(&layout)?;
        let approval = async { Ok(Stresses::check_aquifer(origin, &self.compare_copies(&layout, &store).await?)?) };
        let approval = approval.boxed().shared();
        let on = async |model: u64| {
            let recipe = Recipe::Stressed { model, store: store.clone(), edits: edits.clone() };
            let submission = Submission { model: model.to_string(), ..submission.clone() };
            self.until_uploaded(|| self.submit_made(submission.clone(), layout.clone(), &recipe, approval.clone()))
                .await
        };
        // A copy that is stale explains more than whatever it made go wrong.
        let (approved, job) = tokio::join!(approval.clone(), on(original.id));
        match approved.and(job) {
            Err(error) if error == Recipe::needs_repumping() => {}
            outcome => return outcome,
        }
        // By the key, since the same path may hold another night's stresses tomorrow.
        let name = derived_name(original, &json!(submission.key));
        let recipe = Recipe::Repumped { model: original.id, store: store.clone() };
        on(self.store_made(&name, (*layout).clone(), &recipe, &Progress::default()).await?.id).await
    }
}
