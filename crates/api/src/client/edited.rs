//! Turning a job with edits into an ordinary one, on data that the workers have edited and stored.
//!
//! Changed coefficients make a model of their own, named after the edits, so that jobs which share them share its set-up.

use std::sync::Arc;

use freewheel_model::{Edit, Editor, Hash, Layout};
use serde_json::json;

use super::{Call, Client, Progress, commission::Commission, upload::Reservation};
use crate::{
    Error, ErrorKind, Result,
    json::{BeginUpload, Job, Model, Recipe, Submission, Uploading},
};

impl Client {
    /// Returns once the job is acknowledged. The submission has a key.
    pub(crate) async fn submit_edited(&self, mut submission: Submission) -> Result<Job> {
        if submission.rhs.is_some() || submission.x0.is_some() {
            return Err(Error::invalid("a job with edits takes no uploaded vectors; start it from another job"));
        }
        let (edits, step) = (std::mem::take(&mut submission.edits), submission.step.take());
        let pastless = || Error::invalid("a time step needs `from_job`, whose result is the state before it");
        let step = step.map(|step| Ok::<_, Error>((step, submission.from_job.ok_or_else(pastless)?))).transpose()?;
        let original = self.model(&submission.model).await?;
        let layout = self.layout(original.id).await?;
        let edited_layout = Editor::new(&layout, &edits, step.as_ref().map(|(step, _)| step))?.layout();
        let gallery = submission.take_gallery(&original)?.map(|gallery| gallery.to_string());

        let (of_matrix, of_rhs): (Vec<_>, Vec<_>) = edits.into_iter().partition(Edit::changes_matrix);
        let mut model = original.id;
        if !of_matrix.is_empty() || step.is_some() {
            let recipe = Recipe::Model { model, edits: of_matrix, step: step.clone().map(|(step, _)| step) };
            model = self.edited_model(&original, edited_layout, &recipe).await?.id;
        }
        submission.model = model.to_string();
        if of_rhs.is_empty() && step.is_none() && gallery.is_none() {
            return self.ask(Call::post("/v1/jobs", &submission)).await;
        }
        let (recipe, mut restarts) = (Recipe::Rhs { model: original.id, gallery, edits: of_rhs, step }, None);
        loop {
            match self.submit_made(submission.clone(), layout.clone(), &recipe).await {
                Err(error) if error.kind == ErrorKind::UploadExpired => self.begin_again(&mut restarts, error).await?,
                outcome => return outcome,
            }
        }
    }

    async fn edited_model(&self, original: &Model, layout: Layout, recipe: &Recipe) -> Result<Model> {
        let hash = Hash::of(json!(recipe).to_string().as_bytes()).to_string();
        let name = format!("{}+{}", &original.name[..original.name.floor_char_boundary(150)], &hash[..16]);
        match self.model(&name).await {
            Err(error) if error.kind == ErrorKind::NotFound => {
                self.store_made(&name, layout, recipe, &Progress::default()).await
            }
            stored => stored,
        }
    }

    async fn submit_made(&self, mut submission: Submission, layout: Arc<Layout>, recipe: &Recipe) -> Result<Job> {
        let begin = BeginUpload { model: submission.model.clone(), key: submission.key.clone().unwrap_or_default() };
        let call = Call::post("/v1/uploads", &begin);
        let uploading: Uploading = self.ask(call.clone()).await?;
        let reservation = Reservation { client: self.clone(), layout, call, answer: json!(uploading) };
        let (mut commission, mut patience) = (Commission::new(&reservation, recipe, [uploading.rhs]), None);
        loop {
            [submission.rhs] = commission.fulfil(&Progress::default()).await?.map(Some);
            match self.ask_once(&Call::post("/v1/jobs", &submission)).await {
                // A worker may have died with the only copy of a block.
                Err(error) => patience.get_or_insert_with(|| self.patience()).endure(error).await?,
                acknowledged => return acknowledged,
            }
        }
    }
}
