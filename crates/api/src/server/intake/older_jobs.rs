//! Finding the job of a key that was used under format 6 or earlier, when more kinds of job had a model of their own.
//!
//! Such a record does not say what was asked, so no migration could give it a [`ProblemId`](freewheel_protocol::ProblemId).
//! A repeat is compared with it by its bytes, on that model. Nothing here runs until a key has been refused as taken.

use freewheel_protocol::{Derivation, Difference};
use serde_json::json;

use super::Intake;
use crate::{
    Error, ErrorKind, Result,
    client::Label,
    json::{JobRequest, Model},
};

impl Intake {
    /// Up to format 5, edits to the wells in a water table made a model of their own, which was named after them.
    pub(super) async fn older_model_of_wells(&self, original: &Model, request: &JobRequest) -> Result<Option<Model>> {
        if request.night.is_some() || request.gallery.is_some() {
            return Ok(None);
        }
        let wells = json!({ "edited-wells": { "model": original.id, "edits": request.edits } });
        let inputs = json!([wells, "with what was added over wells"]);
        self.model_if_any(&Label::derived(&self.client, original, request, Difference::Wells, &inputs).name).await
    }

    /// Up to format 6, other conductivities, steps and a night's wells did. This is the model of the key's job, if that was so
    /// made from `ancestor`.
    pub(super) async fn older_model_of(&self, key: &str, ancestor: u64) -> Result<Option<(u64, Difference)>> {
        let Some(job) = self.client.job_with_key(key).await? else { return Ok(None) };
        let mut model = job.model;
        while let Some(Derivation { parent, difference, .. }) =
            self.model_if_any(&model.to_string()).await?.and_then(|it| it.derivation)
        {
            if parent.0 == ancestor {
                return Ok(Some((model, difference)));
            }
            model = parent.0;
        }
        Ok(None)
    }

    async fn model_if_any(&self, name: &str) -> Result<Option<Model>> {
        match self.client.model(name).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(None),
            found => found.map(Some),
        }
    }
}
