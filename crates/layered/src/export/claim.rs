//! One writer's hold on a place, from when it is found empty until the store there is finished.
//!
//! 1. Rivals race to create one *lock*, which names the winner's *marker*. A simulation's has its pedigree too.
//! 2. The marker is written if the place still holds nothing else. Its name has the export's token, by which the same
//!    command takes the store up again, and a random *nonce*, which no other place of the same name has.
//! 3. Every later write is [fenced](Location::write_while), so it has no effect once the claim has ended.
//! 4. The store's description is written last, and then the lock and the marker are removed.

use std::path::Path;

use bytes::Bytes;
use freewheel_model::{Error, Hash, Result};
use serde_json::{Value, json};

use super::{DESCRIPTION, growth::has_steps, state::State};
use crate::{
    invalid,
    location::{DRAFT, Listing, Location, Rights, SCAFFOLDING, is_at_object_store, random, without_links},
    seal::{SEAL_FILE, Seal},
};

pub(super) const LOCK: &str = SCAFFOLDING;
const TOKEN_ATTRIBUTE: &str = "freewheel_export";

pub(super) struct Claim {
    pub location: Location,
    token: Hash,
    pub nonce: u64,
}

impl Claim {
    /// Takes up this token's unfinished store, or else claims an empty place once `prepare` has succeeded. So it does a
    /// store that has an `inheritance` for it. The files of its `forerunners`, which are markers, are no rival's.
    pub fn stake(
        store: &str,
        (token, pedigree): (Hash, Option<String>),
        forerunners: &[String],
        inheritance: impl Fn(&Location) -> Result<Option<Vec<State>>>,
        prepare: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let nonce_of = |marker: &str| nonce_in(marker, token);
        let is_free = |location: &Location, top: &Listing| is_free(location, top, token, forerunners, &inheritance);
        if let Some(claim) = Self::unless_taken(store, token, forerunners, &inheritance)? {
            return Ok(claim);
        }
        prepare()?;
        let mut claim = Self { location: Location::create(store)?, token, nonce: random() };
        claim.location.create_file(LOCK, pedigree.map_or(claim.marker(), |it| format!("{}\n{it}", claim.marker())))?;
        claim.nonce = claim.lock()?.as_deref().and_then(nonce_of).ok_or_else(|| taken(store))?;
        for (at, state) in inheritance(&claim.location)?.iter().flatten().enumerate() {
            claim.location.write(&claim.file_of(at), json!(state).to_string())?;
        }
        // A rival may have come and finished since the place was listed. And not every server creates exclusively.
        let is_ours = || {
            let is_free = is_free(&claim.location, &claim.location.top()?)? || claim.stands()?;
            Ok(is_free && claim.lock()? == Some(claim.marker()))
        };
        if claim.location.write_while(&claim.marker(), "Freewheel has not finished writing this store.\n", is_ours)? {
            return Ok(claim);
        }
        claim.release()?;
        Err(taken(store))
    }

    /// Refuses a place that could not be staked, and changes nothing. Returns this token's claim, if that stands already.
    pub fn unless_taken(
        store: &str,
        token: Hash,
        forerunners: &[String],
        inheritance: impl Fn(&Location) -> Result<Option<Vec<State>>>,
    ) -> Result<Option<Self>> {
        let Some(location) = Location::if_present(store)? else { return Ok(None) };
        let (top, nonce_at) = (location.top()?, |top: &Listing| top.files.iter().find_map(|it| nonce_in(it, token)));
        let nonce = match nonce_at(&top) {
            Some(nonce) => nonce,
            None if is_free(&location, &top, token, forerunners, inheritance)? => return Ok(None),
            // Another attempt at this export may have begun while the place was being listed.
            None => nonce_at(&location.top()?).ok_or_else(|| taken(store))?,
        };
        Ok(Some(Self { location, token, nonce }))
    }

    /// This token's claim to a place, if anything is there. Its nonce is 0 if it has ended, or was never staked.
    pub fn find(store: &str, token: Hash) -> Result<Option<Self>> {
        let Some(location) = Location::if_present(store)? else { return Ok(None) };
        let nonce = location.top()?.files.iter().find_map(|file| nonce_in(file, token)).unwrap_or(0);
        Ok(Some(Self { location, token, nonce }))
    }

    /// A claim that another process has staked. It is not yet known to stand at the place that this one sees.
    pub fn of(store: &str, token: Hash, nonce: u64) -> Result<Self> {
        let location = Location::if_present(store)?.ok_or_else(|| lost(store))?;
        Ok(Self { location, token, nonce })
    }

    /// It begins the name of every other file that this claim needs only while the store is unfinished.
    pub fn marker(&self) -> String {
        format!("{}{:016x}", markers_of(self.token), self.nonce)
    }

    pub fn stands(&self) -> Result<bool> {
        Ok(self.location.size(&self.marker())?.is_some())
    }

    pub fn lost(&self) -> Error {
        lost(&self.location.name)
    }

    pub fn is_finished(&self) -> Result<bool> {
        let root = self.location.read(DESCRIPTION)?.and_then(|root| serde_json::from_slice::<Value>(&root).ok());
        Ok(root.is_some_and(|root| self.has_written(&root)))
    }

    pub fn has_written(&self, root: &Value) -> bool {
        root["attributes"][TOKEN_ATTRIBUTE] == json!(self.token)
    }

    /// Writes a file of a variable, and returns its hash.
    pub fn write(&self, variable: &str, file: &str, bytes: impl Into<Bytes>) -> Result<Hash> {
        self.write_while(variable, file, bytes.into(), None, || self.stands())
    }

    /// The same, on a condition that cannot hold unless the claim stands. A chunk's `blank` reads as if there were no file.
    pub fn write_while(
        &self,
        variable: &str,
        file: &str,
        bytes: Bytes,
        blank: Option<Bytes>,
        holds: impl Fn() -> Result<bool>,
    ) -> Result<Hash> {
        let (path, hash) = (format!("{variable}/{file}"), Hash::of(&bytes));
        let is_written = match &blank {
            Some(blank) => self.location.write_over_blank(&path, [blank.clone(), bytes], holds)?,
            None => self.location.write_while(&path, bytes, holds)?,
        };
        if is_written {
            return Ok(hash);
        }
        if let Some(blank) = blank {
            // While a claim stands, it may be another writer's.
            self.take_back(&path, Hash::of(&blank), || {
                Ok(self.lock()?.is_some()
                    || Seal::read(&self.location, variable)?.is_some_and(|it| it.files().contains(file)))
            })?;
        }
        self.take_back(&path, hash, || match Seal::read(&self.location, variable)? {
            Some(seal) if file != SEAL_FILE => Ok(seal.check(variable, file, Some(hash)).is_ok()),
            // Whoever is writing here seals before it looks for strays, so it will yet see this one.
            _ => Ok(self.location.top()?.files.iter().any(|file| file.starts_with(SCAFFOLDING) || file == DESCRIPTION)),
        })?;
        Err(self.lost())
    }

    /// Writes the description of the whole, which makes it a store. `seal` is the hash of the file that seals a `variable`,
    /// and `vectors` are those from which the states were written.
    pub fn finish(&self, mut root: Value, (variable, seal): (&str, Hash), vectors: &[Hash]) -> Result<()> {
        root["attributes"][TOKEN_ATTRIBUTE] = json!(self.token);
        let root = root.to_string();
        let hash = Hash::of(root.as_bytes());
        if self.location.write_while(DESCRIPTION, root, || Ok(self.has_states(vectors)? && self.stands()?))? {
            return Ok(());
        }
        // The states' files also go once another worker has finished the very same store.
        let is_taken_over = |(state, &vector)| Ok(self.state(state)?.is_some_and(|it| it.vector != vector));
        self.take_back(DESCRIPTION, hash, || {
            let taken_over = vectors.iter().enumerate().map(is_taken_over).collect::<Result<Vec<_>>>()?;
            Ok(!taken_over.contains(&true) && self.location.hash(&format!("{variable}/{SEAL_FILE}"))? == Some(seal))
        })?;
        Err(self.lost())
    }

    /// Removes what only an unfinished store needs. The marker goes last, so that this can be taken up again too.
    pub fn release(&self) -> Result<()> {
        let marker = self.marker();
        for file in self.location.top()?.files.iter().filter(|&file| file.starts_with(&marker) && *file != marker) {
            self.location.remove(file)?;
        }
        if self.lock()?.as_ref() == Some(&marker) {
            self.location.remove(LOCK)?;
        }
        self.location.remove(&marker)?;
        self.location.void_drafts()
    }

    /// At an object store a write that came too late replaces nothing, but it may have made a file where there was none.
    fn take_back(&self, file: &str, hash: Hash, belongs: impl FnOnce() -> Result<bool>) -> Result<()> {
        if is_at_object_store(&self.location.name) && self.location.hash(file)? == Some(hash) && !belongs()? {
            self.location.remove(file)?;
        }
        Ok(())
    }

    fn lock(&self) -> Result<Option<String>> {
        Ok(lock_at(&self.location)?.map(|(marker, _)| marker))
    }
}

/// The marker that a place's lock names, and any pedigree.
pub(super) fn lock_at(location: &Location) -> Result<Option<(String, String)>> {
    Ok(location.read(LOCK)?.map(|lock| {
        let lock = String::from_utf8_lossy(&lock);
        let (marker, pedigree) = lock.split_once('\n').unwrap_or((&lock, ""));
        (marker.into(), pedigree.into())
    }))
}

/// The markers of the export that finished the store at a place, if it was stopped before all its files were removed.
pub(super) fn spent_markers(location: &Location, top: &Listing) -> Result<Vec<String>> {
    let root = location.read(DESCRIPTION)?.and_then(|root| serde_json::from_slice::<Value>(&root).ok());
    let token = root.and_then(|root| serde_json::from_value(root["attributes"][TOKEN_ATTRIBUTE].clone()).ok());
    let Some(start) = token.map(markers_of) else { return Ok(Vec::new()) };
    let marker = |file: &String| Some(format!("{start}{}", file.strip_prefix(&start)?.split('-').next()?));
    Ok(top.files.iter().filter_map(marker).collect())
}

/// A folder that cannot be read is no store that the workers use.
pub(super) fn check_is_in_no_store(store: &str) -> Result<()> {
    let is_a_store = |place: &str| {
        let has = |location: &Location, file| location.size(file).is_ok_and(|size| size.is_some());
        Location::open(place)
            .is_ok_and(|it| [DESCRIPTION, ".zgroup", ".zarray", LOCK].iter().any(|file| has(&it, file)))
    };
    let real = without_links(store.as_ref())
        .ok_or_else(|| invalid!("{store} leads through a folder that is not there; leave out the `..`"))?;
    let mut parents = real.ancestors().skip(1).filter_map(Path::to_str);
    match Rights::Full.enter(|| parents.find(|it| is_a_store(it))) {
        Some(outer) => Err(invalid!("{store} lies within the store {outer}; give another place")),
        None => Ok(()),
    }
}

pub(super) fn markers_of(token: Hash) -> String {
    format!("{SCAFFOLDING}-{token:.32}-")
}

fn nonce_in(marker: &str, token: Hash) -> Option<u64> {
    u64::from_str_radix(marker.strip_prefix(&markers_of(token))?, 16).ok()
}

fn is_free(
    location: &Location,
    top: &Listing,
    token: Hash,
    forerunners: &[String],
    inheritance: impl Fn(&Location) -> Result<Option<Vec<State>>>,
) -> Result<bool> {
    let is_rivals = |file: &String| {
        file.starts_with(SCAFFOLDING)
            && file != LOCK
            && !file.starts_with(DRAFT)
            && !file.starts_with(&markers_of(token))
            && !forerunners.iter().any(|marker| file.starts_with(marker))
    };
    Ok(is_vacant(location, top, forerunners)? || !top.files.iter().any(is_rivals) && inheritance(location)?.is_some())
}

/// A listing may lag behind what is there, so the description is also asked for by name.
fn is_vacant(location: &Location, Listing { folders, files }: &Listing, forerunners: &[String]) -> Result<bool> {
    let is_left = |file: &String| file.starts_with(DRAFT) || forerunners.iter().any(|marker| file.starts_with(marker));
    let is_bare = folders.is_empty() && files.iter().all(|file| file == LOCK || is_left(file));
    Ok(is_bare && location.size(DESCRIPTION)?.is_none())
}

fn taken(store: &str) -> Error {
    let advice = match Location::open(store).and_then(|it| has_steps(&it)) {
        Ok(true) => {
            "it has a simulation's steps, which may have no other copy. That simulation adds to it once times are \
             appended; give any other its own store"
        }
        _ => "remove it, or give another",
    };
    invalid!("{store} exists, and nothing is ever written over; {advice}")
}

fn lost(store: &str) -> Error {
    invalid!(
        "{store} is not the store that another worker has begun. All workers must reach one folder or object store by \
         that name, or with --by-site all those of each site, and nobody else may remove it or write there"
    )
}
