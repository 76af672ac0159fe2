//! Turning a job with edits into an ordinary one, on data that the workers have edited and stored.
//!
//! Changed coefficients make a model of their own, named after the edits, so that jobs which share them share its set-up.

use std::sync::Arc;

use freewheel_model::{Change, Edit, Editor, Hash, InactiveWells, Layout, Span, Zone};
use freewheel_protocol::Difference;
use futures::future;
use serde_json::json;

use super::{Call, Client, Progress, commission::Commission, derived::Label, pinning::Sources, upload::Reservation};
use crate::{
    Error, ErrorKind, Result,
    json::{BeginUpload, Forced, Job, Model, Recipe, Submission, Uploading},
};

/// What a right-hand side may be made from.
#[derive(Clone, Default)]
pub(super) struct Approval {
    pub sources: Sources,
    /// If it takes another night's stresses.
    pub stresses_hash: Option<Hash>,
    /// See [`Departure::replaced`](freewheel_layered::Departure::replaced).
    pub replaced: Vec<String>,
}

impl Client {
    /// Returns once the job is acknowledged. The submission has a key, and is on the `original` model.
    pub async fn submit_edited(&self, original: &Model, mut submission: Submission) -> Result<Job> {
        if submission.rhs.is_some() || submission.x0.is_some() {
            return Err(Error::invalid(
                "a job with edits or stresses takes no uploaded vectors; start it from another job",
            ));
        }
        if !submission.edits.is_empty() {
            submission.inactive_wells = self.inactive_wells(original.id, &submission.edits).await?.map(Arc::new);
        }
        if submission.forcing()?.is_some() || submission.changes_variables() {
            return Box::pin(self.submit_forced(original, submission)).await;
        }
        let (model, edits, step) = (original.id, std::mem::take(&mut submission.edits), submission.step.take());
        let pastless = || Error::invalid("a time step needs `from_job`, whose result is the state before it");
        let after =
            step.clone().map(|step| submission.from_job.map(|job| (step, job)).ok_or_else(pastless)).transpose()?;
        let layout = self.layout(model).await?;
        let storage = step.iter().flat_map(|step| &step.storage).map(|capacity| capacity.zone);
        original.check_axes(&layout, edits.iter().map(|edit| edit.zone).chain(storage))?;
        let edited_layout = Editor::new(&layout, &edits, step.as_ref())?.layout();
        let gallery = submission.take_gallery(original)?.map(|gallery| gallery.to_string());

        let (of_matrix, of_rhs): (Vec<_>, Vec<_>) = edits.into_iter().partition(Edit::changes_matrix);
        let has_own_rhs = !of_rhs.is_empty() || step.is_some() || gallery.is_some();
        let wells = of_rhs.clone();
        let rhs = has_own_rhs.then_some(Recipe::Rhs { model, gallery, edits: of_rhs, step: after });
        let on = |model: String| self.submit_with(Submission { model, ..submission.clone() }, &layout, rhs.as_ref());
        if of_matrix.is_empty() && step.is_none() {
            let job = on(model.to_string()).await;
            if let Err(Error { kind: ErrorKind::Conflict, .. }) = job
                && let Some(older) = self.older_model_of_wells(original, &submission, &wells).await?
            {
                return self.submit_stored(&Submission { model: older.id.to_string(), ..submission }).await;
            }
            return job;
        }
        let difference = if step.is_some() { Difference::Stepped } else { Difference::Edited };
        // A model that an earlier release made by another rule must not be taken for this one.
        let has_wall = of_matrix.iter().any(|edit| matches!(edit.change, Change::ScaleCouplings(_)));
        let rule = if has_wall { "with balanced rows" } else { "between free cells, and with pins" };
        let recipe = Recipe::Model { model, edits: of_matrix, step, spared_pins: Vec::new() };
        let label = Label::derived(self, original, &submission, difference, &json!([recipe, rule]));
        // Nobody else makes a series' models, and to make one again after a takeover does no harm.
        let known = match submission.member {
            Some(_) => self.shared.edited_models.get(&label.name).map(|model| model.to_string()),
            None => Some(label.name.clone()),
        };
        // Most time steps find their model stored, and asking first would cost each a trip between sites.
        if let Some(model) = known {
            match on(model.clone()).await.inspect_err(|_| _ = self.shared.edited_models.remove(&label.name)) {
                Err(Error { kind: ErrorKind::NotFound, .. }) if self.model(&model).await.is_ok() => {
                    return on(model).await;
                }
                // Making it again restores any blocks that were lost.
                Ok(job) if !job.missing_blocks.is_empty() => {}
                Err(Error { kind: ErrorKind::NotFound | ErrorKind::Storage, .. }) => {}
                outcome => return outcome,
            }
        }
        let made = self.store_made(&label, edited_layout, &recipe, &Sources::default(), &Progress::default()).await?;
        self.shared.edited_models.insert(label.name, made.id);
        on(made.id.to_string()).await
    }

    /// Up to format 5, edits to the wells in a water table made a model of their own. A repeat must be compared with its job there.
    async fn older_model_of_wells(
        &self,
        original: &Model,
        submission: &Submission,
        edits: &[Edit],
    ) -> Result<Option<Model>> {
        let inputs =
            json!([{ "edited-wells": { "model": original.id, "edits": edits } }, "with what was added over wells"]);
        match self.model(&Label::derived(self, original, submission, Difference::Wells, &inputs).name).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn inactive_wells(&self, model: u64, edits: &[Edit]) -> Result<Option<InactiveWells>> {
        let layout = self.layout(model).await?;
        // Edits that do not fit are refused later, with the reason that tells most.
        let Ok(editor) = Editor::new(&layout, edits, None) else { return Ok(None) };
        let wells = editor.wells_to_check();
        let Some(grid) = layout.grid.filter(|_| !wells.is_empty()) else { return Ok(None) };
        let zones = Vec::from_iter(wells.iter().map(|&unknown| {
            let [row, column, layer] = <[u32; 3]>::from(grid.cell(unknown)).map(|at| Some(Span::One(at.into())));
            Zone { row, column, layer, unknown: None }
        }));
        let rows = self.ask(Call::get(format!("/v1/models/{model}/rows"))).await?;
        let active = self.are_active(model, &layout, rows, &zones).await?;
        Ok(editor
            .inactive_wells(wells.into_iter().zip(active).filter_map(|(it, is_active)| (!is_active).then_some(it))))
    }

    async fn submit_with(&self, submission: Submission, layout: &Arc<Layout>, rhs: Option<&Recipe>) -> Result<Job> {
        let Some(recipe) = rhs else { return self.ask(Call::post("/v1/jobs", &submission)).await };
        self.until_uploaded(|| {
            self.submit_made(submission.clone(), layout.clone(), recipe, future::ok(Approval::default()))
        })
        .await
    }

    /// The job is not submitted before `approval` has come, which may take as long as making the right-hand side.
    pub(super) async fn submit_made(
        &self,
        mut submission: Submission,
        layout: Arc<Layout>,
        recipe: &Recipe,
        approval: impl Future<Output = Result<Approval>>,
    ) -> Result<Job> {
        let begin = BeginUpload { model: submission.model.clone(), key: submission.key.clone().unwrap_or_default() };
        let call = Call::post("/v1/uploads", &begin);
        let uploading: Uploading = self.ask(call.clone()).await?;
        let reservation = Reservation { client: self.clone(), layout, call, answer: json!(uploading) };
        let (mut commission, mut patience) = (Commission::new(&reservation, recipe, [uploading.rhs]), None);
        let mut made = commission.fulfil(&Progress::default()).await?;
        let Approval { sources, stresses_hash, .. } = approval.await?;
        // A boundary that has come or gone may have moored an island or set one adrift, which no block can tell by itself.
        let marked = match (recipe, commission.own_islands()) {
            (Recipe::Forced(forced, edits), Some((marks, blocks))) => {
                Some((Recipe::Forced(Forced { marks, ..forced.clone() }, edits.clone()), blocks))
            }
            _ => None,
        };
        if let Some((recipe, blocks)) = &marked {
            made = commission.remake(recipe, blocks).await?;
        }
        loop {
            commission.hold_to(&sources).await?;
            ([submission.rhs], submission.matrix) = (made.map(Some), commission.matrix());
            submission.varied_blocks = submission.matrix.map(|_| commission.varied_blocks());
            submission.stresses_hash = stresses_hash;
            submission.timetable = commission.timetable.clone().map(Box::new);
            submission.x0 = self.copy_past(&submission, &reservation, &uploading).await?;
            match self.ask_once(&Call::post("/v1/jobs", &submission)).await {
                // A worker may have died with the only copy of a block.
                Err(error) => patience.get_or_insert_with(|| self.patience()).endure(error).await?,
                acknowledged => return acknowledged,
            }
            made = commission.fulfil(&Progress::default()).await?;
        }
    }
}
