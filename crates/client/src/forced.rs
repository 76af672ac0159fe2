//! A job with another night's or time step's stresses, or with changes to its model's variables.
//!
//! The workers make its forcing from Zarr and from what they have stored. That holds all in which the job differs from its model, so
//! it needs no model of its own.

use std::sync::Arc;

use freewheel_layered::{Departure, Stresses};
use freewheel_model::{Edit, Forcing, Layout};
use freewheel_protocol::Difference;
use futures::{FutureExt, TryFutureExt, future};

use super::{
    Client,
    assembly::{origin, reopen_grid},
    derived::{origin_to_assemble, origin_to_read_again},
    edited::Approval,
    pinning::Sources,
};
use crate::{
    Error, ErrorKind, Result,
    json::{Changed, Forced, Job, Model, Recipe, Submission, multipliers},
};

impl Client {
    /// Returns once the job is acknowledged. The submission has a key.
    pub(super) async fn submit_forced(&self, model: &Model, asked: Submission) -> Result<Job> {
        let mut submission = asked.clone();
        let edits = std::mem::take(&mut submission.edits);
        let has_other_rhs = submission.take_gallery(model)?.is_some() || submission.step.is_some();
        if has_other_rhs || edits.iter().any(Edit::changes_matrix) {
            let what = if submission.changes.is_empty() { "stresses" } else { "changes" };
            return Err(Error::invalid(format!(
                "{what} cannot go with `step`, a night of the gallery or edits to the matrix"
            )));
        }
        let layout = super::grown(self.layout(model.id).await?, submission.grown.as_deref());
        submission.is_from_initial_heads = submission.is_stored_step_of(&layout);
        let forcing = submission.forcing()?.filter(|_| !submission.is_from_initial_heads);
        if submission.time_step.is_some() && !edits.is_empty() {
            return Err(Error::invalid(
                "a time step from Zarr takes no edits; give `changes` to its recharge or its well_rate",
            ));
        } else if matches!(forcing, Some(Forcing::TimeStep(_)))
            && submission.from_job.is_none()
            && submission.member.is_none()
        {
            return Err(Error::invalid("a time step needs `from_job`, whose result is the state before it"));
        }
        let changed = self.take_changes(&mut submission, &layout).await?;
        let origin = origin(&layout)?;
        // The copies of the model's own store were compared when it was loaded.
        let approval = async {
            let mut approval =
                Approval { sources: Sources::of_model(&layout).and_fields(&changed), ..Approval::default() };
            if let Some(Forcing::Stresses(store, _)) = &forcing {
                let found = self.contents_for(&submission, &layout, store).await?;
                approval.replaced = Stresses::replaced(origin, store, &found.as_known_to(origin))?;
                approval.stresses_hash = Some(Stresses::hash(&found.variables, &approval.replaced));
                approval.sources = approval.sources.and_store(store, &found);
            } else {
                origin_to_read_again(model, &layout)?;
            }
            if submission.changed.is_some() || !approval.replaced.is_empty() {
                origin_to_assemble(model, &layout)?;
            }
            Ok(approval)
        };
        let approval = approval.boxed().shared();
        let on = async |model: u64, replaced: Vec<String>| {
            let Changed { multipliers, changes, .. } = Changed::clone(&changed);
            let departure = Departure { forcing: forcing.clone(), replaced: replaced.clone(), multipliers, changes };
            let recipe = Recipe::Forced(
                Forced { grown: submission.grown.clone(), model, departure, marks: Vec::new() },
                edits.clone(),
            );
            let submission = Submission { model: model.to_string(), ..submission.clone() };
            let if_foreseen = move |it: Approval| match it.replaced == replaced {
                true => future::ok(it).left_future(),
                false => future::pending().right_future(),
            };
            let approval = approval.clone().and_then(if_foreseen).boxed().shared();
            self.until_uploaded(|| self.submit_made(submission.clone(), layout.clone(), &recipe, approval.clone()))
                .await
        };
        // Most nights replace no boundary, and are made while their stores are still being compared.
        let mut hopeful = Box::pin(future::maybe_done(on(model.id, Vec::new())));
        future::select(approval.clone(), hopeful.as_mut()).await;
        // A copy that is stale explains more than whatever it made go wrong.
        let Approval { replaced, .. } = approval.clone().await?;
        if !replaced.is_empty() {
            drop(hopeful);
            return Box::pin(on(model.id, replaced)).await;
        }
        hopeful.as_mut().await;
        let job = hopeful.as_mut().take_output().expect("it has ended");
        let Err(Error { kind: ErrorKind::Conflict, .. }) = job else { return job };
        match self.older_model_of(submission.key.as_deref().unwrap_or_default(), model.id).await? {
            Some((_, Difference::Conductivity)) if !asked.conductivity.is_empty() && asked.changes.is_empty() => {
                self.submit_scaled(model, asked).await
            }
            Some((older, Difference::Wells | Difference::Step(_))) if submission.changed.is_none() => {
                Box::pin(on(older, replaced)).await
            }
            _ => job,
        }
    }

    /// Checks a submission's `conductivity` and `changes`, hashes their fields, and puts all that in their place, for the job's record.
    async fn take_changes(&self, submission: &mut Submission, layout: &Layout) -> Result<Arc<Changed>> {
        let multipliers = multipliers(layout, &std::mem::take(&mut submission.conductivity))?;
        let changes = std::mem::take(&mut submission.changes);
        changes.iter().try_for_each(|change| change.check(layout))?;
        let mut changed = Changed { multipliers, changes, ..Changed::default() };
        let hash = async |path: String| {
            let variables = self.contents_for(submission, layout, &path).await?.variables;
            Ok::<_, Error>((path, variables))
        };
        changed.fields =
            future::try_join_all(Vec::from_iter(changed.paths().into_iter().map(hash))).await?.into_iter().collect();
        let changed = Arc::new(changed);
        submission.changed = (*changed != Changed::default()).then(|| changed.clone());
        Ok(changed)
    }
}

/// Of a transient model as it was first loaded.
pub async fn count_steps(layout: &Layout) -> Result<usize> {
    let origin = origin(layout)?;
    let steps = if origin.step == Some(0) { reopen_grid(origin).await?.steps() } else { 0 };
    if steps == 0 { Err(Error::invalid("this model has no time steps")) } else { Ok(steps) }
}
