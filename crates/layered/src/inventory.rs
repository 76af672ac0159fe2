//! Comparing the sites' copies of a store before they are made into one model.
//!
//! Sealed copies are compared by their seals. Others are compared file by file, so each site's workers share the
//! hashing of its copy. A sealed or [partial] copy need not have the chunks that lie away from its site's
//! blocks, but for those of `active`. The copy that a user means must be whole or partial.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{Error, Hash, Origin, Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{
    FileList, invalid,
    location::{Location, side_by_side},
    partial,
    seal::{SEAL_FILE, files_of, hash_of_listed, hash_of_variable, hash_without_strays, is_stray},
    store::{Store, wide},
};

/// A load waits for this, and a disk or an object store gives more to several readers.
const THREADS: usize = 8;
const FILES_FOR_A_THREAD: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// By variable and by file: the hash of each file that a copy has, and `None` for each that it needs and lacks.
    hashes: BTreeMap<String, BTreeMap<String, Option<Hash>>>,
    /// In one part of the inventory of the copy that a user means, unless it is partial: for each variable, a file
    /// that its seal lists and that it lacks.
    lost: BTreeMap<String, Option<String>>,
    is_partial: bool,
    /// Of the sealed variables: see [`Contents`].
    aliases: BTreeMap<String, Hash>,
}

/// Whether an inventory takes a seal's word for its variable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Seals {
    /// For a store whose chunks are about to be read, and are checked then.
    #[default]
    Trusted,
    /// For one whose chunks may never be read, since something that was made from them before will serve.
    Checked,
    /// For one that has broken its seal somewhere. Its copies are compared file by file, as if it had none.
    Ignored,
}

/// What all copies of a store agree on.
#[derive(Clone, Debug, Default)]
pub struct Contents {
    /// A sealed variable is known by its seal. Another's hash leaves out its stray files.
    pub variables: BTreeMap<String, Hash>,
    /// The hash that each may have been acknowledged by instead: before it was sealed, or by a version that counted stray files.
    aliases: BTreeMap<String, Hash>,
    /// The files of those that are not sealed, by the variables' hashes.
    pub lists: BTreeMap<Hash, FileList>,
}

impl Contents {
    /// One hash for the whole store.
    pub fn hash(&self) -> Hash {
        hash_of_variable(&self.variables)
    }

    pub fn was_acknowledged_as(&self, hash: Hash) -> bool {
        hash == self.hash() || hash == hash_of_variable(&self.aliases)
    }

    pub fn are_those_of(&self, model: &Origin) -> bool {
        self.as_known_to(model).into_iter().map(|(name, hash)| (name, Some(hash))).eq(model.variables.clone())
    }

    /// The variables' hashes, with each that a model knows by its alias under that.
    pub fn as_known_to(&self, model: &Origin) -> BTreeMap<String, Hash> {
        let known = self.aliases.iter().filter(|&(name, &alias)| model.variables.get(name) == Some(&Some(alias)));
        self.variables.iter().chain(known).map(|(name, &hash)| (name.clone(), hash)).collect()
    }
}

impl Inventory {
    /// Whether there is definitely nothing at this path.
    pub fn is_absent(path: &str) -> Result<bool> {
        Location::if_present(path)?.map_or(Ok(true), |location| Ok(location.top()?.folders.is_empty()))
    }

    /// One of some parts of the inventory of a copy, from which these tiles will be read. If it `is_meant`, it may
    /// lack chunks only if it is declared to be partial.
    pub fn take(path: &str, tiles: &[Tile], [part, parts]: [u32; 2], seals: Seals, is_meant: bool) -> Result<Self> {
        let store = Store::open(path, None)?;
        let mut inventory = Self { is_partial: store.folder.declared.is_some(), ..Self::default() };
        if part == 0 {
            store.check_has_every_chunk()?;
        }
        for variable in store.variables() {
            let (name, location) = (&variable.name, &store.folder.location);
            let seal = store.folder.seals.get(name);
            let mut hashes = BTreeMap::from([(SEAL_FILE.to_owned(), seal.map(|seal| seal.hash))]);
            inventory.aliases.extend(seal.map(|seal| (name.clone(), seal.hash_without_strays)));
            if seal.is_none() || seals != Seals::Trusted {
                let listed = files_of(location, name)?;
                let sealed = seal.filter(|_| seals == Seals::Checked).map(|seal| seal.files());
                let mut files = listed.clone();
                // What is no chunk, such as a backup, is never read. Descriptions were checked on opening.
                if let Some(sealed) = &sealed {
                    files.retain(|file| sealed.contains(file) && !is_stray(file));
                }
                if files.len() < listed.len() {
                    files.extend(variable.chunks(&[])?.filter(|file| listed.contains(file)));
                }
                if is_meant && part == 0 && !inventory.is_partial {
                    let lost = sealed.into_iter().flatten().find(|file| !listed.contains(file) && !is_stray(file));
                    inventory.lost.insert(name.clone(), lost);
                }
                // The census reads all of the mask, and a chunk that one site lacks would read there as inactive.
                if name == "active" {
                    files.extend(variable.chunks(&[])?);
                }
                for tile in tiles {
                    files.extend(variable.chunks(&[("y", wide(&tile.rows)), ("x", wide(&tile.columns))])?);
                }
                // By name and not by position, so that the parts fit even if the workers list different files.
                let is_mine = |file: &String| {
                    let [a, b, c, d, ..] = Hash::of(format!("{name}/{file}").as_bytes()).0;
                    u32::from_le_bytes([a, b, c, d]).checked_rem(parts) == Some(part)
                };
                let files = Vec::from_iter(files.into_iter().filter(is_mine));
                let threads = THREADS.min(1 + files.len() / FILES_FOR_A_THREAD);
                let found = side_by_side(&files, threads, |file| hash_of_listed(location, name, file, &listed));
                for (file, hash) in files.into_iter().zip(found) {
                    let hash = hash?;
                    match seal.filter(|_| seals == Seals::Checked) {
                        Some(seal) if hash.is_none() && inventory.is_partial && seal.has(&file) => {
                            return Err(partial::is_needed(name, &file));
                        }
                        Some(seal) => seal.check(name, &file, hash)?,
                        None => drop(hashes.insert(file, hash)),
                    }
                }
            }
            inventory.hashes.insert(name.clone(), hashes);
        }
        Ok(inventory)
    }

    /// Whether every site has every file, so that it does not matter which it needs.
    pub fn are_complete(parts: &[(String, Self)]) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        for (site, part) in parts {
            let files = part.hashes.values().flatten().filter(|(file, _)| *file != SEAL_FILE);
            *counts.entry(site).or_default() += files.count();
        }
        let files = parts
            .iter()
            .flat_map(|(_, part)| &part.hashes)
            .flat_map(|(name, files)| files.keys().map(move |file| (name, file)));
        let all = BTreeSet::from_iter(files.filter(|(_, file)| *file != SEAL_FILE)).len();
        counts.values().all(|&count| count == all) && parts.iter().all(|(_, part)| !part.is_partial)
    }

    /// What the store holds, unless the copies differ. Each part of an inventory comes with the name of its site.
    pub fn compare(parts: &[(String, Self)]) -> Result<Contents> {
        let variables = BTreeSet::from_iter(parts.iter().flat_map(|(_, part)| part.hashes.keys()));
        for &variable in &variables {
            let has_variable = parts.iter().map(|(site, part)| (site.as_str(), part.hashes.contains_key(variable)));
            if let Some((odd, others)) = dissent(has_variable) {
                return Err(differs(variable, &odd, &others, "one has no such variable"));
            }
        }
        let mut contents = Contents::default();
        for variable in variables {
            let mut files = BTreeMap::<_, Vec<_>>::new();
            for (site, part) in parts {
                part.hashes[variable]
                    .iter()
                    .for_each(|(file, hash)| files.entry(file).or_default().push((site.as_str(), *hash)));
            }
            if let Some((file, (odd, others))) =
                files.iter().find_map(|(file, seen)| Some((file, dissent(seen.iter().copied())?)))
            {
                return Err(differs(variable, &odd, &others, &format!("see the file {variable}/{file}")));
            }
            let agreed = BTreeMap::from_iter(files.iter().filter_map(|(&file, seen)| Some((file.clone(), seen[0].1?))));
            let (hash, alias) = match agreed.get(SEAL_FILE) {
                Some(&sealed) => (sealed, parts[0].1.aliases.get(variable).copied().unwrap_or(sealed)),
                None => {
                    let (hash, alias) = (hash_without_strays(&agreed), hash_of_variable(&agreed));
                    let list = FileList::from(agreed);
                    contents.lists.extend([(hash, list.clone()), (alias, list)]);
                    (hash, alias)
                }
            };
            contents.aliases.insert(variable.clone(), alias);
            contents.variables.insert(variable.clone(), hash);
        }
        Self::check_absences(parts).map(|()| contents)
    }

    /// Refuses if the copy that is meant lacks a chunk which its seal or another copy has, and does not declare that.
    fn check_absences(parts: &[(String, Self)]) -> Result<()> {
        let Some((meant, part)) = parts.iter().find(|(_, part)| !part.lost.is_empty()) else { return Ok(()) };
        for (variable, lost) in &part.lost {
            let held = |is_meant: bool| {
                let parts = parts.iter().filter(move |(site, _)| (site == meant) == is_meant);
                parts.flat_map(|(_, part)| &part.hashes[variable]).filter_map(|(file, hash)| hash.and(Some(file)))
            };
            let here = BTreeSet::from_iter(held(true));
            if let Some(file) =
                lost.as_ref().or_else(|| held(false).find(|file| !here.contains(file) && !is_stray(file)))
            {
                return Err(partial::undeclared(meant, variable, file));
            }
        }
        Ok(())
    }
}

/// If the sites saw different things: those that saw the rarest, and the rest.
fn dissent<'a, T: Ord>(seen: impl IntoIterator<Item = (&'a str, T)>) -> Option<(String, String)> {
    let mut sites = BTreeMap::<_, BTreeSet<_>>::new();
    seen.into_iter().for_each(|(site, thing)| _ = sites.entry(thing).or_default().insert(site));
    let mut groups = Vec::from_iter(sites.into_values().map(Vec::from_iter));
    groups.sort_by_key(Vec::len);
    let (odd, others) = groups.split_first().filter(|(_, others)| !others.is_empty())?;
    Some((odd.join(" and "), others.concat().join(" and ")))
}

fn differs(variable: &str, odd: &str, others: &str, detail: &str) -> Error {
    invalid!(
        "the store's copy at {odd} differs in {variable} from that at {others} ({detail}); \
         one is stale or damaged, so copy the store again"
    )
}
