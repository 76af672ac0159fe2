//! Knowing a store by its contents. It is hashed when work on it is acknowledged, and all that is read from it afterwards
//! is held against those hashes before anything that was made from it is recorded.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Mutex,
};

use freewheel_layered::{Contents, FileList, Reading, Seals};
use freewheel_model::{Hash, Layout};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Client, ReadBy, copies::Survey};
use crate::{
    Error, ErrorKind, Result,
    json::{Changed, Scenario},
};

/// Stands for the hash of a store that was unfit when its series was begun. Only the members that name it fail.
const UNFIT: Hash = Hash([0; 32]);
const STORES_AT_ONCE: usize = 8;

/// By path and by variable, the hashes of the stores that some blocks are made from.
#[derive(Clone, Debug, Default)]
pub struct Sources(BTreeMap<String, BTreeMap<String, Option<Hash>>>);

/// The files of the unsealed variables that were met last, by the variables' hashes, so they are never stale. Without them
/// each step of a simulation would hash the whole store.
#[derive(Default)]
pub(super) struct RecentLists(Mutex<VecDeque<(Hash, FileList)>>);

impl Sources {
    /// A model's own store, and the fields that multiply its conductivities.
    pub fn of_model(layout: &Layout) -> Self {
        let own = layout.origin.iter().map(|origin| (origin.store.clone(), origin.variables.clone()));
        let fields = layout.origin.iter().flat_map(|origin| &origin.multipliers).filter_map(|it| it.field.clone());
        Self(fields.map(|(path, hash)| (path, [("multiplier".into(), hash)].into())).chain(own).collect())
    }

    pub fn and_fields(mut self, changed: &Changed) -> Self {
        for (path, variables) in &changed.fields {
            let known = self.0.entry(path.clone()).or_default();
            variables.iter().for_each(|(name, &hash)| _ = known.entry(name.clone()).or_insert(Some(hash)));
        }
        self
    }

    /// The same with another store, or with what the model's own holds by now.
    pub fn and_store(mut self, path: &str, contents: &Contents) -> Self {
        let variables = contents.variables.iter().map(|(name, &hash)| (name.clone(), Some(hash)));
        self.0.insert(path.into(), variables.collect());
        self
    }
}

impl RecentLists {
    /// A model has at most some thirty variables.
    const MOST: usize = 256;

    pub fn remember(&self, lists: &BTreeMap<Hash, FileList>) {
        let mut recent = self.0.lock().expect("no holder panics");
        recent.retain(|(hash, _)| !lists.contains_key(hash));
        lists.iter().for_each(|(&hash, list)| recent.push_front((hash, list.clone())));
        recent.truncate(Self::MOST);
    }

    fn recall(&self, hashes: &BTreeSet<Hash>) -> BTreeMap<Hash, FileList> {
        self.0.lock().expect("no holder panics").iter().filter(|(hash, _)| hashes.contains(hash)).cloned().collect()
    }
}

impl Client {
    /// Adds the hash of each store that these members name, and that is not `pinned` yet.
    pub async fn pin_stores(
        &self,
        model: &str,
        members: &[Scenario],
        pinned: &mut BTreeMap<String, Hash>,
    ) -> Result<()> {
        let paths =
            BTreeSet::from_iter(members.iter().flat_map(Scenario::stores).filter(|it| !pinned.contains_key(*it)));
        if paths.is_empty() {
            return Ok(());
        }
        let layout = &self.layout(self.model(model).await?.id).await?;
        let pin = async |path: String| match self.compare_copies(layout, &path, Survey::THOROUGH).await {
            Err(Error { kind: ErrorKind::Invalid, .. }) => Ok((path, UNFIT)),
            contents => contents.map(|contents| (path, contents.hash())),
        };
        let pins = Vec::from_iter(paths.into_iter().cloned().map(pin));
        pinned.extend(stream::iter(pins).buffer_unordered(STORES_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok(())
    }

    /// What a store that a job names holds. If its series has `pinned` that store, it must still have that hash.
    pub async fn contents_for(&self, pinned: &BTreeMap<String, Hash>, layout: &Layout, path: &str) -> Result<Contents> {
        let pinned = pinned.get(path).copied();
        let survey = if pinned.is_some_and(|hash| hash != UNFIT) { Survey::PLAIN } else { Survey::THOROUGH };
        let contents = self.compare_copies(layout, path, survey).await?;
        let flaw = match pinned {
            Some(UNFIT) => "could not be read, or differed between sites, when its series was begun",
            Some(hash) if !contents.was_acknowledged_as(hash) => "has changed since its series was begun",
            _ => return Ok(contents),
        };
        Err(Error::invalid(format!("{path} {flaw}; run the series again to solve with what it holds now")))
    }

    /// Refuses unless all that was read for a model's blocks is as it was acknowledged.
    pub(super) async fn hold(
        &self,
        readings: &[Reading],
        Sources(sources): &Sources,
        layout: &Layout,
        read_by: ReadBy,
    ) -> Result<()> {
        for store in BTreeSet::from_iter(readings.iter().map(|reading| &reading.store)) {
            let acknowledged = sources.get(store).ok_or_else(|| Error::invalid(format!("{store} was read unasked")))?;
            let readings = Vec::from_iter(readings.iter().filter(|reading| reading.store == *store));
            let needed = BTreeSet::from_iter(readings.iter().flat_map(|reading| reading.lists_needed(acknowledged)));
            let mut lists = self.shared.file_lists.recall(&needed);
            if lists.len() < needed.len() {
                let contents = match read_by {
                    ReadBy::Workers => self.compare_copies(layout, store, Survey::PLAIN).await?,
                    ReadBy::Client => self.contents_here(layout, store, Seals::Trusted).await?,
                };
                lists.extend(contents.lists);
            }
            self.shared.file_lists.remember(&lists);
            readings.iter().try_for_each(|reading| reading.check(acknowledged, &lists))?;
        }
        Ok(())
    }
}
