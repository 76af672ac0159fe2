//! Sharing a stored model's blocks out among the sites anew, as a twin that takes over its name, and bringing an earlier
//! result after them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use freewheel_model::{Layout, SiteShare};
use freewheel_protocol::{ModelId, Product};

use super::{
    Call, Client, Progress, ReadBy, cutting::SMALL, derived::Label, escaped, holders::places_call, making::Preparation,
    pinning::Sources,
};
use crate::{
    Error, ErrorKind, Result,
    json::{
        BeginLoad, Copied, GetPlaces, Model, Pinned, Place, Recipe, Simulation, SimulationState, StoredVector, Which,
    },
};

/// A site whose share is within this part of what its speed calls for is left as it is.
const NEAR_ENOUGH: f64 = 0.1;

impl Client {
    /// Gives each site that is well a share of a model by its speed. Returns the model as it was if they have that already.
    pub async fn rebalance(&self, name: &str, progress: &Progress) -> Result<Model> {
        let model = self.model(name).await?;
        if let Some(derivation) = &model.derivation {
            return Err(Error::invalid(format!("{} was made for a job; rebalance {}", model.name, derivation.source)));
        }
        let stored = self.layout(model.id).await?;
        let layout = self.reshared(&stored).await?;
        if is_near(&stored, &layout) {
            return Ok(model);
        }
        let outcome = match self.store_twin(&model, layout.clone(), progress).await {
            // Quick sites need not be those with the most memory.
            Err(error) if error.kind == ErrorKind::TooLarge => match self.by_memory(&layout).await? {
                Some(other) if other != layout && other != *stored => self.store_twin(&model, other, progress).await,
                _ => Err(error),
            },
            outcome => outcome,
        };
        match outcome {
            // An earlier try has got through, or somebody else has done the same.
            Err(error) if error.kind == ErrorKind::Stale => self.model(&model.name).await,
            outcome => outcome,
        }
    }

    /// The same at the coordinator's word, once it has given up waiting for a site.
    pub async fn relocate(self, name: &str) -> Result<Model> {
        Self { has_waited_for_sites: true, ..self }.rebalance(name, &Progress::default()).await
    }

    /// The same blocks at the sites that are well now. Sites keep their order, and a new one goes where fewest blocks move.
    pub(super) async fn reshared(&self, stored: &Layout) -> Result<Layout> {
        let place = |share: &SiteShare| stored.sites.iter().position(|site| *site == share.name);
        let (mut shares, mut new): (Vec<_>, Vec<_>) =
            self.shares(false).await?.0.into_iter().partition(|share| place(share).is_some());
        shares.sort_by_key(place);
        let is_for_one_site = stored.shares().len() == 1 && stored.unknowns <= SMALL;
        new.sort_by(|one, other| other.share.total_cmp(&one.share));
        new.truncate((if is_for_one_site { 1 } else { stored.blocks.len() }).saturating_sub(shares.len()));
        for share in new {
            let with_it_at = |at| [&shares[..at], std::slice::from_ref(&share), &shares[at..]].concat();
            let moves = |shares: &Vec<SiteShare>| {
                let layout = stored.reshared(shares).ok()?;
                Some(layout.block_ids().filter(|&block| layout.site_of(block) != stored.site_of(block)).count())
            };
            shares = (0..=shares.len()).map(with_it_at).min_by_key(moves).expect("there is a place");
        }
        Ok(stored.reshared(&shares)?)
    }

    async fn by_memory(&self, layout: &Layout) -> Result<Option<Layout>> {
        let sites = self.cluster().await?.sites;
        let share = |name: &String| {
            let bytes = sites.iter().find(|site| site.name == *name)?.memory_bytes?;
            Some(SiteShare { name: name.clone(), share: bytes as f64 })
        };
        let shares: Option<Vec<_>> = layout.sites.iter().map(share).collect();
        Ok(shares.and_then(|shares| layout.reshared(&shares).ok()))
    }

    /// Blocks are made anew where that is possible, since the rows of a large model would take an hour to cross a slow link.
    async fn store_twin(&self, model: &Model, layout: Layout, progress: &Progress) -> Result<Model> {
        let label = Label::twin_of(model);
        if model.gallery.is_some() {
            return self
                .store(BeginLoad { gallery: model.gallery.clone(), ..label.begin(layout) }, None, progress)
                .await;
        }
        let mut from_the_store = None;
        if layout.origin.as_ref().is_some_and(|origin| origin.after.is_none()) {
            match self.store_layered(&label, layout.clone(), ReadBy::Workers, progress).await {
                // Some site lacks the store, or it has changed. Rows that an earlier build made cannot pass for this one's.
                Err(error) if matches!(error.kind, ErrorKind::Invalid | ErrorKind::Conflict) && model.has_flows => {
                    from_the_store = Some(error)
                }
                outcome => return outcome,
            }
        }
        let recipe = Recipe::Copy(Copied::Model(model.id), Arc::new(layout.clone()));
        // Blocks that went with their site are not worth a long wait, if there is another cause to be told.
        let client = self.clone().with_patience(self.patience / if from_the_store.is_some() { 6 } else { 1 });
        let copied = client.store_made(&label, layout, &recipe, &Sources::default(), progress).await;
        copied.map_err(|error| match from_the_store {
            Some(first) if error.kind != ErrorKind::Stale => {
                Error::new(first.kind, format!("{first}. Nor could its blocks be copied: {error}"))
            }
            _ => error,
        })
    }

    /// A simulation goes on with the model on which it began, though that has been rebalanced into the `newest`, unless
    /// something that its next step needs is lost or out of reach. Without a site, the coordinator has the twin take its steps.
    pub async fn twin_to_simulate(&self, newest: Model, is_sent: bool) -> Result<Model> {
        let former = async {
            let simulation: Simulation =
                self.ask(Call::get(format!("/v1/simulations/{}", escaped(&newest.name)))).await?;
            let goes_on = simulation.model != newest.id
                && match self.is_in_reach(simulation.model).await? {
                    true => self.can_go_on(&simulation).await?,
                    false => !is_sent && self.can_move(&simulation).await?,
                };
            if !goes_on {
                return Ok(None);
            }
            self.model(&simulation.model.to_string()).await.map(Some)
        };
        let is_a_twin = |it: &Model| (it.matrix_hash, it.rhs_hash) == (newest.matrix_hash, newest.rhs_hash);
        match former.await {
            Ok(Some(former)) if is_a_twin(&former) && former.has_flows == newest.has_flows => Ok(former),
            Ok(_) | Err(Error { kind: ErrorKind::NotFound | ErrorKind::Storage, .. }) => Ok(newest),
            Err(error) => Err(error),
        }
    }

    /// Waits while a site is silent but not yet absent, as even a lost one is for a new coordinator's first seconds.
    pub(super) async fn is_in_reach(&self, model: u64) -> Result<bool> {
        let mut patience = self.patience();
        loop {
            let (layout, cluster) = tokio::try_join!(self.layout(model), self.cluster())?;
            let well = |name| cluster.sites.iter().find(|it| it.name == name && !it.absent && it.trouble.is_none());
            let sites: Option<Vec<_>> = layout.distinct_sites().into_iter().map(well).collect();
            let Some(sites) = sites else { return Ok(false) };
            let Some(silent) = sites.iter().find(|site| !site.reachable) else { return Ok(true) };
            patience.endure(Error::unavailable(format!("site {} does not answer", silent.name))).await?;
        }
    }

    async fn can_go_on(&self, Simulation { model, certified, .. }: &Simulation) -> Result<bool> {
        let rows: Pinned = self.ask(Call::get(format!("/v1/models/{model}/rows"))).await?;
        let mut needed = vec![(rows.dataset, self.layout(*model).await?)];
        if let Some(&job) = certified.last() {
            let heads = self.reader(job, Which::default()).await?;
            needed.push((heads.values.pinned().dataset, heads.layout.clone()));
        }
        for (dataset, layout) in needed {
            if self.places_anywhere(dataset, &layout).await?.iter().any(|place| place.lost) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether no step is under way at a site that is absent, and the others have all that its kept steps are read with.
    async fn can_move(&self, Simulation { model, moved_to, state, certified, .. }: &Simulation) -> Result<bool> {
        if *state == SimulationState::Running {
            return self.is_in_reach(moved_to.unwrap_or(*model)).await;
        } else if certified.is_empty() {
            return Ok(false);
        }
        let (steps, mut patience) = (BTreeSet::from_iter(certified.iter().copied()), self.patience());
        while self.survival(None).await?.results.iter().any(|it| !it.counted && steps.contains(&it.job)) {
            patience
                .endure(Error::unavailable("the sites have yet to count their copies of the earlier steps"))
                .await?;
        }
        if self.losses().await?.iter().any(|loss| loss.job.is_some_and(|job| steps.contains(&job))) {
            return Ok(false);
        }
        let rows: Pinned = self.ask(Call::get(format!("/v1/models/{model}/rows"))).await?;
        let (mut needed, layout) = (vec![rows.dataset], self.layout(*model).await?);
        match self.ask::<StoredVector>(Call::get(format!("/v1/jobs/{}/vector", certified[0]))).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => {}
            first => needed.push(first?.rhs.dataset),
        }
        for dataset in needed {
            if self.places_anywhere(dataset, &layout).await?.iter().any(|place| place.copies.is_empty()) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Where each block can be read, at its own site or at another.
    async fn places_anywhere(&self, dataset: u64, layout: &Layout) -> Result<Vec<Place>> {
        let mut all = Vec::new();
        for site in layout.distinct_sites() {
            let own = BTreeSet::from_iter(layout.blocks_at(site).map(|block| block.0));
            let places: Vec<Place> = self
                .ask(places_call(dataset, site).query(GetPlaces { anywhere: Some(true), start: None, end: None }))
                .await?;
            all.extend(places.into_iter().filter(|place| own.contains(&place.block)));
        }
        Ok(all)
    }

    /// Copies a job's result to where this model has the same blocks, as the guess that goes with a key.
    /// `None` if that fails, and the guess `is_spare`.
    pub async fn carry(&self, job: u64, model: u64, key: &str, is_spare: bool) -> Result<Option<Pinned>> {
        const PATIENCE_FOR_A_SPARE: Duration = Duration::from_secs(3);
        let client = if is_spare { &self.clone().with_patience(PATIENCE_FOR_A_SPARE) } else { self };
        let (product, layout) = (Product::Guess { key: key.into(), model: ModelId(model) }, self.layout(model).await?);
        match client.copy(Copied::Result(job), product, layout).await {
            Ok(guess) => Ok(Some(guess)),
            Err(error) if is_spare && error.kind != ErrorKind::UploadExpired => {
                tracing::warn!("the result of job {job} could not be copied, so a job starts without it: {error}");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Copies a job's right-hand side likewise, for a repeat of its submission.
    pub async fn carry_rhs(&self, job: u64, model: u64, key: &str) -> Result<Pinned> {
        let product = Product::Rhs { key: key.into(), model: ModelId(model) };
        self.copy(Copied::Rhs(job), product, self.layout(model).await?).await
    }

    /// The same for the guess that was uploaded with it.
    pub async fn carry_guess(&self, job: u64, model: u64, key: &str) -> Result<Pinned> {
        let product = Product::Guess { key: key.into(), model: ModelId(model) };
        self.copy(Copied::Guess(job), product, self.layout(model).await?).await
    }

    async fn copy(&self, copied: Copied, product: Product, layout: Arc<Layout>) -> Result<Pinned> {
        let [copy] = Preparation::new(self, &layout, product, &Recipe::Copy(copied, layout.clone())).fulfil().await?;
        Ok(copy)
    }
}

fn is_near(stored: &Layout, wanted: &Layout) -> bool {
    let sites: BTreeSet<_> = wanted.distinct_sites();
    let suits = |site: &&str| {
        let [has, should] = [stored, wanted].map(|layout| layout.blocks_at(site).count());
        has.abs_diff(should) as f64 <= (NEAR_ENOUGH * should as f64).max(1.0)
    };
    stored.distinct_sites() == sites && sites.iter().all(suits)
}
