//! A job with another night's or time step's stresses, or with changes to its model's variables.
//!
//! The workers make its forcing from Zarr and from what they have stored. That holds all in which the job differs from its model, so
//! it needs no model of its own.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_layered::{Departure, Stresses};
use freewheel_model::{Edit, Forcing, Hash, InactiveWells, Layout, Origin};
use freewheel_problem::{Problem, Submission};
use freewheel_protocol::{Difference, ModelId};
use futures::{
    FutureExt, TryFutureExt,
    future::{self, Either},
};

use super::{Intake, admit::Notes};
use crate::{
    Error, ErrorKind, Result, blocking,
    client::{PastOrder, RhsOrder, Sources, grown, origin, origin_to_assemble, origin_to_read_again},
    json::{Changed, Forced, Job, Model, Recipe, multipliers},
};

/// What the job's stores have been found to hold.
#[derive(Clone)]
struct Approval {
    /// What its forcing may be made from.
    sources: Sources,
    /// See [`Departure::replaced`].
    replaced: Vec<String>,
    notes: Notes,
}

impl Intake {
    /// Returns once the job is acknowledged. The submission has a key.
    pub(super) async fn submit_forced(
        &self,
        model: &Model,
        submission: &Submission,
        inactive_wells: Option<Arc<InactiveWells>>,
    ) -> Result<Job> {
        let (client, request) = (&self.client, &submission.request);
        let has_other_rhs = request.other_gallery(model)?.is_some() || request.step.is_some();
        if has_other_rhs || request.edits.iter().any(Edit::changes_matrix) {
            let what = if request.changes.is_empty() { "stresses" } else { "changes" };
            return Err(Error::invalid(format!(
                "{what} cannot go with `step`, a night of the gallery or edits to the matrix"
            )));
        }
        let layout = &grown(self.gateway.layout(ModelId(model.id)).await?, submission.grown.as_deref());
        let forcing = request.forcing()?.filter(|_| !submission.is_stored_step_of(layout));
        if request.time_step.is_some() && !request.edits.is_empty() {
            return Err(Error::invalid(
                "a time step from Zarr takes no edits; give `changes` to its recharge or its well_rate",
            ));
        } else if matches!(forcing, Some(Forcing::TimeStep(_)))
            && request.from_job.is_none()
            && request.member.is_none()
        {
            return Err(Error::invalid("a time step needs `from_job`, whose result is the state before it"));
        }
        let (changed, mut hashed) = self.checked_changes(submission, layout).await?;
        let recorded = (changed != Changed::default()).then(|| Arc::new(changed.clone()));
        let origin = origin(layout)?;
        // The copies of the model's own store were compared when it was loaded.
        let approval = async {
            let (mut sources, mut replaced) = (Sources::of_model(layout).and_fields(&changed), Vec::new());
            let mut forcing = forcing.clone();
            if let Some(Forcing::Stresses(store, hash)) = &mut forcing {
                let found = client.contents_for(&submission.stores, layout, store).await?;
                replaced = Stresses::replaced(origin, store, &found.as_known_to(origin))?;
                *hash = Some(Stresses::hash(&found.variables, &replaced).into());
                hashed.insert(store.clone(), found.hash());
                sources = sources.and_store(store, &found);
            } else {
                origin_to_read_again(model, layout)?;
            }
            if recorded.is_some() || !replaced.is_empty() {
                origin_to_assemble(model, layout)?;
            }
            let problem = Problem::new(submission, model, &hashed).map(|it| it.id());
            let notes = Notes { problem, made: None, forcing, inactive_wells, changed: recorded.clone() };
            Ok::<_, Error>(Approval { sources, replaced, notes })
        };
        let approval = approval.boxed().shared();
        let key = request.key.as_deref().unwrap_or_default();
        let on = async |model: u64, replaced: Vec<String>| {
            let Changed { multipliers, changes, .. } = changed.clone();
            let departure = Departure { forcing: forcing.clone(), replaced: replaced.clone(), multipliers, changes };
            let forced = Forced { grown: submission.grown.clone(), model, departure, marks: Vec::new() };
            let (name, recipe) = (&model.to_string(), &Recipe::Forced(forced, request.edits.clone()));
            let keeps_matrix = Stresses::likely_keeps_matrix(layout, &replaced) && !request.changes_variables();
            let maker = &self.asker(submission, ModelId(model), keeps_matrix).await;
            let if_foreseen = move |it: Approval| match it.replaced == replaced {
                true => future::ok(it.sources).left_future(),
                false => future::pending().right_future(),
            };
            let sources = approval.clone().and_then(if_foreseen).boxed().shared();
            let past =
                submission.past.as_ref().map(|past| PastOrder { past, stores: &submission.stores, changed: &changed });
            let admit = |made| {
                let approval = approval.clone();
                async move {
                    let notes = Notes { made: Some(Arc::new(made)), ..approval.await?.notes };
                    self.admit(submission, name, notes).await
                }
                .boxed()
            };
            let order = RhsOrder { maker, model, key, layout, recipe, past };
            client.until_uploaded(|| client.submit_made(order, sources.clone(), admit)).await
        };
        // A night is made while the copies of its store are still being compared.
        let foreseen = match future::select(approval.clone(), likely_replaced(origin, forcing.as_ref()).boxed()).await {
            Either::Left((approval, _)) => approval?.replaced,
            Either::Right((foreseen, _)) => foreseen,
        };
        let mut hopeful = Box::pin(future::maybe_done(on(model.id, foreseen.clone())));
        future::select(approval.clone(), hopeful.as_mut()).await;
        // A copy that is stale explains more than whatever it made go wrong.
        let Approval { replaced, .. } = approval.clone().await?;
        if replaced != foreseen {
            drop(hopeful);
            return Box::pin(on(model.id, replaced)).await;
        }
        hopeful.as_mut().await;
        let job = hopeful.as_mut().take_output().expect("it has ended");
        let (Err(Error { kind: ErrorKind::Conflict, .. }), []) = (&job, &replaced[..]) else { return job };
        match self.older_model_of(key, model.id).await? {
            Some((_, Difference::Conductivity)) if !request.conductivity.is_empty() && request.changes.is_empty() => {
                self.submit_scaled(model, submission).await
            }
            Some((older, Difference::Wells | Difference::Step(_))) if recorded.is_none() => {
                Box::pin(on(older, replaced)).await
            }
            _ => job,
        }
    }

    /// Checks a request's `conductivity` and `changes`, and hashes the stores of their fields.
    async fn checked_changes(
        &self,
        Submission { request, stores, .. }: &Submission,
        layout: &Layout,
    ) -> Result<(Changed, BTreeMap<String, Hash>)> {
        let multipliers = multipliers(layout, &request.conductivity)?;
        request.changes.iter().try_for_each(|change| change.check(layout))?;
        let mut changed = Changed { multipliers, changes: request.changes.clone(), ..Changed::default() };
        let read = async |path: String| self.client.contents_for(stores, layout, &path).await.map(|it| (path, it));
        let found = future::try_join_all(Vec::from_iter(changed.paths().into_iter().map(read))).await?;
        let hashed = found.iter().map(|(path, contents)| (path.clone(), contents.hash())).collect();
        changed.fields = found.into_iter().map(|(path, contents)| (path, contents.variables)).collect();
        Ok((changed, hashed))
    }
}

/// Whatever is wrong with the store is told when its copies are compared.
async fn likely_replaced(origin: &Origin, forcing: Option<&Forcing>) -> Vec<String> {
    let Some(Forcing::Stresses(path, _)) = forcing else { return Vec::new() };
    let (origin, path) = (origin.clone(), path.clone());
    blocking(move || Ok(Stresses::likely_replaced(&origin, &path)?)).await.unwrap_or_default()
}
