//! Whose each model, job and series is, and what a submitter may therefore ask. Operators may ask anything.
//!
//! The check is made in the same step as the change, so nothing can pass to another owner between the two.

use std::sync::Arc;

use super::{Coordinator, requests::Answer, sites::Sites};
use crate::{
    Change, DatasetId, Derivation, JobId, Membership, ModelId, Owner, Product, Refusal, Reply, Request, Role, SeriesId,
    Time, Token, User, job_key,
};

/// They are one entry in the store, which every worker reads whole.
const MOST_TOKENS: usize = 1000;

impl Coordinator {
    pub(super) fn evaluate_for(&mut self, now: Time, user: Option<&User>, request: &Request, sites: &Sites) -> Answer {
        if let Some(user) = user.filter(|user| user.role < Role::Operator) {
            let is_at_hand = match request {
                Request::Cancel(job) | Request::DeleteJob(job) => self.ledger.has_at_hand(*job)?,
                _ if let Some(key) = key_to_reserve(request) => self.has_key_at_hand(key)?,
                Request::Submit(spec) => self.has_key_at_hand(&spec.key)?,
                _ => true,
            };
            if !is_at_hand {
                return Ok(None);
            }
            self.check_right(user, request)?;
        }
        let (first, asker) = (self.ledger.horizon(), user.map(|user| user.name.clone()));
        self.drop_anothers_draft(request, &asker);
        let answer = self.evaluate(now, asker.as_deref(), request, sites);
        if self.ledger.horizon() != first {
            self.assign_owners(first, asker);
        }
        answer
    }

    /// An operator who went on with it would hand the outcome to whoever had begun it, and who may still send blocks.
    fn drop_anothers_draft(&mut self, request: &Request, asker: &Owner) {
        match request {
            Request::BeginLoad { name, derivation, .. }
                if self.newest_model_called(name).is_none() && derivation.iter().all(|it| it.series().is_none()) =>
            {
                self.drafts.loads.retain(|_, load| load.name != *name || load.owner == *asker);
            }
            _ if let Some(key) = key_to_reserve(request)
                && self.drafts.uploads.get(key).is_some_and(|it| it.owner != *asker)
                && self.job_with_key(key).is_none()
                && Membership::of_key(key).is_none() =>
            {
                self.drafts.uploads.remove(key);
            }
            _ => {}
        }
    }

    /// Every kind of request is named, so that no new one is let through unseen.
    fn check_right(&self, user: &User, request: &Request) -> Result<(), Refusal> {
        let series = |id| self.series(id).map_or(Ok(()), |series| check(user, &series.owner, &series.title()));
        let model = |id| self.model(id).map_or(Ok(()), |it| check(user, &it.owner, &format!("model {}", it.name)));
        match request {
            Request::BeginLoad { name, derivation, .. } => {
                derivation.iter().filter_map(|it| it.series()).try_for_each(series)?;
                self.check_name_of_model(user, name)
            }
            Request::FinishLoad { model: id, .. } => self.check_load(user, *id).and(model(*id)),
            Request::DeleteModel(id) => {
                self.check_load(user, *id).and(model(*id))?;
                // They would go with it.
                let mut all = self.ledger.wanted.series.values().filter(|it| it.spec.model == *id && !it.is_spent());
                all.try_for_each(|it| check(user, &it.owner, &format!("{}, which uses this model,", it.title())))
            }
            Request::BeginUpload { key, .. } => self.check_key(user, key),
            Request::Make(making) => match &making.product {
                Product::Model(id) => self.check_load(user, *id).and(model(*id)),
                Product::Rhs { key, .. } | Product::Guess { key, .. } => self.check_key(user, key),
            },
            // A member must have the key of its place.
            Request::Submit(spec) => self.check_key(user, &spec.key),
            Request::Cancel(id) | Request::DeleteJob(id) => {
                self.job(*id).map_or(Ok(()), |job| check(user, &job.owner, &format!("job {id}")))
            }
            Request::BeginSeries(request) => {
                let named = self.ledger.wanted.series.values().filter(|it| it.spec.name == request.spec.name);
                named.map(|it| it.id).chain(request.extends.map(|(id, _)| id)).try_for_each(series)?;
                // A model has only one simulation.
                if request.spec.is_batch() { Ok(()) } else { model(request.spec.model) }
            }
            Request::DiscardMember { member: Membership { series: id, .. }, .. }
            | Request::Collect { series: id, .. }
            | Request::HungUp { series: id, .. }
            | Request::Collected { series: id, .. }
            | Request::CancelSeries { series: id, .. }
            | Request::DeleteBatch(id) => series(*id),
            Request::HoldName { number, .. } => model(ModelId(*number)),
            Request::MayStore(datasets) => datasets.iter().try_for_each(|&dataset| {
                let owner = self.owner_of_dataset(dataset).ok_or(Refusal::UploadExpired)?;
                check(user, owner, &format!("dataset {dataset}"))
            }),
            Request::DeleteUnclaimed { .. } | Request::SetToken { .. } | Request::EndChore { .. } | Request::By(..) => {
                Err(Refusal::Forbidden("only an operator may do that".into()))
            }
            Request::Reach(_)
            | Request::WatchMaking(_)
            | Request::KeepMaking(_)
            | Request::EndMaking(_)
            | Request::Watch { .. }
            | Request::WatchSeries { .. }
            | Request::Witness(_)
            | Request::Vouch
            | Request::Cluster
            | Request::Losses { .. }
            | Request::Workers { .. }
            | Request::Guests { .. }
            | Request::Locate { .. }
            | Request::Copies { .. }
            | Request::Safety(_) => Ok(()),
        }
    }

    fn check_load(&self, user: &User, id: ModelId) -> Result<(), Refusal> {
        let load = self.drafts.loads.get(&id);
        load.map_or(Ok(()), |load| check(user, &load.owner, &format!("the unfinished load of {}", load.name)))
    }

    fn check_name_of_model(&self, user: &User, name: &str) -> Result<(), Refusal> {
        if let Some(model) = self.newest_model_called(name) {
            return check(user, &model.owner, &format!("the model called {name}"));
        }
        let (stem, mark) = name.rsplit_once(User::MARK).unwrap_or((name, ""));
        if [name, stem].into_iter().any(|it| Derivation::parent_by_name(it).is_some()) && *mark != *user.name {
            return Err(reserved(name));
        }
        let mut loads = self.drafts.loads.iter().filter(|(_, load)| load.name == name);
        loads.try_for_each(|(&id, _)| self.check_load(user, id))
    }

    fn check_key(&self, user: &User, key: &str) -> Result<(), Refusal> {
        if let Some(job) = self.job_with_key(key) {
            return check(user, &job.owner, &format!("job {}, which has the key {key},", job.id));
        }
        if let Some((place, _)) = Membership::of_key(key) {
            let series = self.series(place.series).map_err(|_| reserved(key))?;
            return check(user, &series.owner, &series.title());
        }
        let mark = key.split_once(User::MARK).and_then(|(_, rest)| rest.split('.').next());
        if job_key::is_marked_by_its_maker(key) && mark != Some(&user.name) {
            return Err(reserved(key));
        }
        let uploads = self.drafts.uploads.get(key);
        uploads.map_or(Ok(()), |it| check(user, &it.owner, &format!("the upload with the key {key}")))
    }

    /// `None` if nobody has a reason to send it. One that is stored is sent again to restore its blocks.
    fn owner_of_dataset(&self, dataset: DatasetId) -> Option<&Owner> {
        let loads = self.drafts.loads.values().map(|it| ([it.rows, it.rhs], &it.owner));
        let uploads = self.drafts.uploads.values().map(|it| ([it.rhs, it.guess], &it.owner));
        let models = self.ledger.wanted.models.values().map(|it| ([it.rows.id, it.rhs.id], &it.owner));
        let jobs = self.jobs().map(|it| {
            let sent = it.guess.filter(|_| it.from_job.is_none());
            ([it.rhs.id, sent.unwrap_or(it.rhs).id], &it.owner)
        });
        loads.chain(uploads).chain(models).chain(jobs).find(|(its, _)| its.contains(&dataset)).map(|(_, owner)| owner)
    }

    /// All that has a number from `first` on has just been made for this asker. It is the asker's, unless it serves what
    /// is somebody's already, as when the cluster makes a member or an operator a twin.
    fn assign_owners(&mut self, first: u64, asker: Owner) {
        let of_series = |this: &Self, id| Some(this.series(id).ok()?.owner.clone());
        for id in Vec::from_iter(self.drafts.loads.iter().filter(|it| it.1.wait.since >= first).map(|(&id, _)| id)) {
            let load = &self.drafts.loads[&id];
            let served = self.newest_model_called(&load.name).map(|model| model.owner.clone());
            let served = served.or_else(|| of_series(self, load.derivation.as_ref()?.series()?));
            if let Some(owner) = served.or((id.0 >= first).then(|| asker.clone())) {
                self.drafts.loads.entry(id).and_modify(|load| load.owner = owner);
            }
        }
        for key in Vec::from_iter(self.drafts.uploads.iter().filter(|it| it.1.rhs.0 >= first).map(|it| it.0.clone())) {
            let served = self.job_with_key(&key).map(|job| job.owner.clone());
            let served = served.or_else(|| of_series(self, Membership::of_key(&key)?.0.series));
            self.drafts.uploads.entry(key).and_modify(|it| it.owner = served.unwrap_or(asker.clone()));
        }
        for (_, draft) in self.drafts.jobs.range_mut(JobId(first)..).filter(|it| it.1.record.member.is_none()) {
            draft.record.owner.clone_from(&asker);
        }
        let catalog = &mut self.ledger.wanted;
        for (_, series) in catalog.series.range_mut(SeriesId(first)..) {
            let simulated = catalog.models.get(&series.spec.model).filter(|_| !series.spec.is_batch());
            Arc::make_mut(series).owner.clone_from(simulated.map_or(&asker, |model| &model.owner));
        }
    }

    pub(super) fn set_token(
        &mut self,
        name: &Arc<str>,
        token: Option<Token>,
        replaces: bool,
        follows: Option<u64>,
    ) -> Answer {
        let tokens = &self.ledger.wanted.tokens;
        let former = tokens.get(name).copied();
        if former != token {
            self.ledger.wanted.check_follows(Change::TokenChanged(name), follows)?;
            if !User::is_name(name) {
                let most = User::MOST_NAME_BYTES;
                return Err(Refusal::Invalid(format!("a token's name must be 1 to {most} of a-z, 0-9, - and _")));
            } else if former.is_some() && !replaces {
                return Err(Refusal::Conflict(format!("{name} has a token; replace it, or choose another name")));
            } else if former.is_none() && tokens.len() >= MOST_TOKENS {
                return Err(Refusal::Conflict(format!("a cluster has at most {MOST_TOKENS} tokens; revoke some")));
            }
            if former.is_some() {
                self.note_change(Change::TokenChanged(name));
            }
            let tokens = Arc::make_mut(&mut self.ledger.edit().tokens);
            tokens.remove(name);
            tokens.extend(token.map(|token| (name.clone(), token)));
        }
        Ok((self.ledger.agreed.tokens.get(name) == token.as_ref()).then_some(Reply::Done))
    }
}

fn key_to_reserve(request: &Request) -> Option<&str> {
    match request {
        Request::BeginUpload { key, .. } => Some(key),
        Request::Make(making) => making.product.key(),
        _ => None,
    }
}

fn check(user: &User, owner: &Owner, what: &str) -> Result<(), Refusal> {
    match owner {
        Some(owner) if *owner == user.name => Ok(()),
        Some(owner) => Err(Refusal::Forbidden(format!("{what} is {owner}'s; only they or an operator may change it"))),
        None => Err(Refusal::Forbidden(format!(
            "{what} was made with the cluster's own token; only an operator may change it"
        ))),
    }
}

/// Whoever next needed what that name stands for would be given this in its place.
fn reserved(name: &str) -> Refusal {
    Refusal::Forbidden(format!("{name} is like the names that Freewheel makes up for others' work; choose another"))
}
