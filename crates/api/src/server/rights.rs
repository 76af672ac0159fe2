//! Which stores a worker opens for whom. [`Rights`] has the rule, and this gives each piece of work those of its user.

use std::{collections::BTreeSet, future::poll_fn, io, ops::ControlFlow, pin::pin, sync::Arc, time::Duration};

use axum::{
    Extension,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use freewheel_layered::Rights;
use freewheel_model::Hash;
use freewheel_protocol::{ModelId, Owner, Role, User, keys};
use quick_cache::sync::Cache;
use tokio::{runtime::Handle, time::Instant};

use super::{Gateway, Worker};
use crate::{Client, ErrorKind, Result, json::Job};

/// A deleted model's store stays open to all for this long.
const REMEMBERED: Duration = Duration::from_secs(5);

pub(super) struct LoadedStores {
    /// The hash of each one's name.
    of_models: Cache<ModelId, Option<Hash>>,
    owners: Cache<String, (Instant, Vec<Owner>)>,
}

impl Default for LoadedStores {
    fn default() -> Self {
        Self { of_models: Cache::new(4096), owners: Cache::new(64) }
    }
}

pub(super) async fn as_its_user(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    request: Request,
    next: Next,
) -> Response {
    within(gateway.rights_of(&client), next.run(request)).await
}

pub(super) async fn within<T>(rights: Rights, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| rights.enter(|| work.as_mut().poll(context))).await
}

impl Gateway {
    pub(super) fn rights_of(self: &Arc<Self>, client: &Client) -> Rights {
        let Some(User { name, role }) = client.user_of_stores() else { return Rights::Full };
        let (gateway, runtime) = (self.clone(), Handle::current());
        // Stores are opened off the runtime's thread.
        let owners_of = move |store: &str| runtime.block_on(gateway.owners_of(store)).map_err(io::Error::other);
        Rights::Limited { user: (role > Role::Reader).then_some(name), owners_of: Arc::new(owners_of) }
    }

    /// Those of the models that were loaded from this store, or else of the jobs that took a field from it.
    async fn owners_of(&self, store: &str) -> Result<Vec<Owner>> {
        let (LoadedStores { of_models, owners: known }, now) = (&self.loaded_stores, Instant::now());
        if let Some((_, owners)) = known.get(store).filter(|(at, _)| now < *at + REMEMBERED) {
            return Ok(owners);
        }
        let (models, mut owners) = (self.read(keys::MODELS).await?.models, Vec::new());
        // A batch may have made thousands from one, and they all have its store.
        for model in
            models.values().filter(|it| it.derivation.as_ref().is_none_or(|it| !models.contains_key(&it.parent)))
        {
            let read =
                async { self.layout(model.id).await.map(|it| Some(Hash::of(it.origin.as_ref()?.store.as_bytes()))) };
            match of_models.get_or_insert_async(&model.id, read).await {
                Ok(its) if its == Some(Hash::of(store.as_bytes())) => owners.push(model.owner.clone()),
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        if owners.is_empty() {
            owners = self.owners_of_field(store).await?;
        }
        if !owners.is_empty() {
            known.insert(store.into(), (now, owners.clone()));
        }
        Ok(owners)
    }

    /// Those of the jobs whose changes name this store. Some may have read it only by another's right.
    async fn owners_of_field(&self, store: &str) -> Result<Vec<Owner>> {
        let (listing, mut owners) = (self.listing(&[keys::ARCHIVE_INDEX]).await?, BTreeSet::new());
        let mut ids =
            Vec::from_iter(listing.recent.keys().copied().chain(listing.catalog.archive.jobs().map(|it| it.id)));
        ids.sort_unstable_by(|a, b| b.cmp(a));
        let look = |job: Arc<Job>| {
            if !job.changes.as_ref().is_some_and(|it| it.paths().contains(store)) {
                return ControlFlow::Continue(());
            }
            owners.insert(job.user.as_deref().map(Arc::from));
            // The cluster's own token may read anything.
            if job.user.is_none() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        self.visit_jobs(&listing, &ids, look).await?;
        Ok(Vec::from_iter(owners))
    }
}
