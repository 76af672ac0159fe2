//! Turning a job with edits into an ordinary one, on data that the workers have edited and stored.
//!
//! Changed coefficients make a model of their own, named after the edits, so that jobs which share them share its set-up.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::{Change, Edit, Editor, InactiveWells, Layout, Span, Zone};
use freewheel_problem::{Problem, Submission};
use freewheel_protocol::Difference;
use futures::future;
use serde_json::json;

use super::{Intake, admit::Notes};
use crate::{
    Error, ErrorKind, Progress, Result,
    client::{Label, MadeRhs, RhsOrder, Sources},
    json::{Job, Model, Recipe},
};

impl Intake {
    /// Returns once the job is acknowledged. The submission has a key, and is on the `original` model.
    pub(super) async fn submit_edited(&self, original: &Model, submission: &Submission) -> Result<Job> {
        let (Self { gateway, client, .. }, request) = (self, &submission.request);
        if request.rhs.is_some() || request.x0.is_some() {
            return Err(Error::invalid(
                "a job with edits or stresses takes no uploaded vectors; start it from another job",
            ));
        }
        let inactive_wells = self.inactive_wells(original.id, &request.edits).await?.map(Arc::new);
        if request.forcing()?.is_some() || request.changes_variables() {
            return Box::pin(self.submit_forced(original, submission, inactive_wells)).await;
        }
        let (model, edits, step) = (original.id, request.edits.clone(), request.step.clone());
        let pastless = || Error::invalid("a time step needs `from_job`, whose result is the state before it");
        let after =
            step.clone().map(|step| request.from_job.map(|job| (step, job)).ok_or_else(pastless)).transpose()?;
        let layout = client.layout(model).await?;
        let storage = step.iter().flat_map(|step| &step.storage).map(|capacity| capacity.zone);
        original.check_axes(&layout, edits.iter().map(|edit| edit.zone).chain(storage))?;
        let edited_layout = Editor::new(&layout, &edits, step.as_ref())?.layout();
        let gallery = request.other_gallery(original)?.map(|gallery| gallery.to_string());

        let (of_matrix, of_rhs): (Vec<_>, Vec<_>) = edits.into_iter().partition(Edit::changes_matrix);
        let has_own_rhs = !of_rhs.is_empty() || step.is_some() || gallery.is_some();
        let rhs = has_own_rhs.then_some(Recipe::Rhs { model, gallery, edits: of_rhs, step: after });
        let problem = Problem::new(submission, original, &BTreeMap::new()).map(|it| it.id());
        let notes = Notes { problem, inactive_wells, ..Notes::default() };
        let on = |model: String| self.submit_with(submission, model, &layout, rhs.as_ref(), &notes);
        if of_matrix.is_empty() && step.is_none() {
            return match on(model.to_string()).await {
                Err(conflict @ Error { kind: ErrorKind::Conflict, .. }) => {
                    let older = self.older_model_of_wells(original, request).await?.ok_or(conflict)?;
                    self.submit_with(submission, older.id.to_string(), &layout, None, &notes).await
                }
                outcome => outcome,
            };
        }
        let difference = if step.is_some() { Difference::Stepped } else { Difference::Edited };
        // A model that an earlier release made by another rule must not be taken for this one.
        let has_wall = of_matrix.iter().any(|edit| matches!(edit.change, Change::ScaleCouplings(_)));
        let rule = if has_wall { "with balanced rows" } else { "between free cells, and with pins" };
        let recipe = Recipe::Model { model, edits: of_matrix, step, spared_pins: Vec::new() };
        let label = Label::derived(client, original, request, difference, &json!([recipe, rule]));
        // Nobody else makes a series' models, and to make one again after a takeover does no harm.
        let known = match request.member {
            Some(_) => gateway.edited_models.get(&label.name).map(|model| model.to_string()),
            None => Some(label.name.clone()),
        };
        // Most time steps find their model stored, and asking first would cost each a trip between sites.
        if let Some(model) = known {
            match on(model.clone()).await.inspect_err(|_| _ = gateway.edited_models.remove(&label.name)) {
                Err(Error { kind: ErrorKind::NotFound, .. }) if client.model(&model).await.is_ok() => {
                    return on(model).await;
                }
                // Making it again restores any blocks that were lost.
                Ok(job) if !job.missing_blocks.is_empty() => {}
                Err(Error { kind: ErrorKind::NotFound | ErrorKind::Storage, .. }) => {}
                outcome => return outcome,
            }
        }
        let made = client.store_made(&label, edited_layout, &recipe, &Sources::default(), &Progress::default()).await?;
        gateway.edited_models.insert(label.name, made.id);
        on(made.id.to_string()).await
    }

    async fn inactive_wells(&self, model: u64, edits: &[Edit]) -> Result<Option<InactiveWells>> {
        if edits.is_empty() {
            return Ok(None);
        }
        let layout = self.client.layout(model).await?;
        // Edits that do not fit are refused later, with the reason that tells most.
        let Ok(editor) = Editor::new(&layout, edits, None) else { return Ok(None) };
        let wells = editor.wells_to_check();
        let Some(grid) = layout.grid.filter(|_| !wells.is_empty()) else { return Ok(None) };
        let zones = Vec::from_iter(wells.iter().map(|&unknown| {
            let [row, column, layer] = <[u32; 3]>::from(grid.cell(unknown)).map(|at| Some(Span::One(at.into())));
            Zone { row, column, layer, unknown: None }
        }));
        let rows = self.client.rows(model).await?;
        let active = self.client.are_active(model, &layout, rows, &zones).await?;
        Ok(editor
            .inactive_wells(wells.into_iter().zip(active).filter_map(|(it, is_active)| (!is_active).then_some(it))))
    }

    /// On this model, with a right-hand side of its own if there is a recipe for one.
    async fn submit_with(
        &self,
        submission: &Submission,
        model: String,
        layout: &Arc<Layout>,
        rhs: Option<&Recipe>,
        notes: &Notes,
    ) -> Result<Job> {
        let admit = |made: Option<MadeRhs>| {
            Box::pin(self.admit(submission, &model, Notes { made: made.map(Arc::new), ..notes.clone() }))
        };
        let Some(recipe) = rhs else { return self.client.persist(|| admit(None)).await };
        let key = submission.request.key.as_deref().unwrap_or_default();
        let id = self.client.persist(|| self.gateway.model_to_submit_on(&model)).await?.id;
        let maker = &self.asker(submission, id, true).await;
        let order = RhsOrder { maker, model: id.0, key, layout, recipe, past: None };
        let submit = || self.client.submit_made(order, future::ok(Sources::default()), |made| admit(Some(made)));
        self.client.until_uploaded(submit).await
    }
}
