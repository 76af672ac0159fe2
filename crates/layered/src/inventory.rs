//! Comparing the sites' copies of a store before they are made into one model.
//!
//! Sealed copies are compared by their seals. Others are compared file by file, so each site's workers share the
//! hashing of its copy. A site need not have the chunks that lie away from its blocks, but for those of `active`.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::{Error, Hash, Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{
    FileList, invalid,
    location::Location,
    seal::{SEAL_FILE, files_of, hash_of_listed, hash_of_variable},
    store::{Store, wide},
};

/// By variable and by file: the hash of each file that a copy has, and `None` for each that it needs and lacks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory(BTreeMap<String, BTreeMap<String, Option<Hash>>>);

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
    pub variables: BTreeMap<String, Hash>,
    /// The files of those that are not sealed, by the variables' hashes.
    pub lists: BTreeMap<Hash, FileList>,
}

impl Contents {
    /// One hash for the whole store.
    pub fn hash(&self) -> Hash {
        hash_of_variable(&self.variables)
    }
}

impl Inventory {
    /// Whether there is definitely nothing at this path.
    pub fn is_absent(path: &str) -> Result<bool> {
        Location::if_present(path)?.map_or(Ok(true), |location| Ok(location.top()?.folders.is_empty()))
    }

    /// One of some parts of the inventory of a copy, from which these tiles will be read.
    pub fn take(path: &str, tiles: &[Tile], [part, parts]: [u32; 2], seals: Seals) -> Result<Self> {
        let (store, mut inventory) = (Store::open(path, None)?, Self::default());
        for variable in store.variables() {
            let (name, location) = (&variable.name, &store.folder.location);
            let seal = store.folder.seals.get(name);
            let mut hashes = BTreeMap::from([(SEAL_FILE.to_owned(), seal.map(|seal| seal.hash))]);
            if seal.is_none() || seals != Seals::Trusted {
                let listed = files_of(location, name)?;
                let mut files = listed.clone();
                // The census reads all of the mask, and a chunk that one site lacks would read there as inactive.
                if name == "active" {
                    files.extend(variable.chunks(&[])?.map(|it| it.file));
                }
                for tile in tiles {
                    files.extend(
                        variable.chunks(&[("y", wide(&tile.rows)), ("x", wide(&tile.columns))])?.map(|it| it.file),
                    );
                }
                // By name and not by position, so that the parts fit even if the workers list different files.
                let is_mine = |file: &String| {
                    let [a, b, c, d, ..] = Hash::of(format!("{name}/{file}").as_bytes()).0;
                    u32::from_le_bytes([a, b, c, d]).checked_rem(parts) == Some(part)
                };
                for file in files.into_iter().filter(is_mine) {
                    let hash = hash_of_listed(location, name, &file, &listed)?;
                    match seal.filter(|_| seals == Seals::Checked) {
                        Some(seal) => seal.check(name, &file, hash)?,
                        None => drop(hashes.insert(file, hash)),
                    }
                }
            }
            inventory.0.insert(name.clone(), hashes);
        }
        Ok(inventory)
    }

    /// Whether every site has every file, so that it does not matter which it needs.
    pub fn are_complete(parts: &[(String, Self)]) -> bool {
        let mut counts = BTreeMap::<_, usize>::new();
        for (site, part) in parts {
            let files = part.0.values().flatten().filter(|(file, _)| *file != SEAL_FILE);
            *counts.entry(site).or_default() += files.count();
        }
        let files = parts
            .iter()
            .flat_map(|(_, part)| &part.0)
            .flat_map(|(name, files)| files.keys().map(move |file| (name, file)));
        let all = BTreeSet::from_iter(files.filter(|(_, file)| *file != SEAL_FILE)).len();
        counts.values().all(|&count| count == all)
    }

    /// What the store holds, unless the copies differ. Each part of an inventory comes with the name of its site.
    pub fn compare(parts: &[(String, Self)]) -> Result<Contents> {
        let variables = BTreeSet::from_iter(parts.iter().flat_map(|(_, part)| part.0.keys()));
        for &variable in &variables {
            let has_variable = parts.iter().map(|(site, part)| (site.as_str(), part.0.contains_key(variable)));
            if let Some((odd, others)) = dissent(has_variable) {
                return Err(differs(variable, &odd, &others, "one has no such variable"));
            }
        }
        let mut contents = Contents::default();
        for variable in variables {
            let mut files = BTreeMap::<_, Vec<_>>::new();
            for (site, part) in parts {
                part.0[variable]
                    .iter()
                    .for_each(|(file, hash)| files.entry(file).or_default().push((site.as_str(), *hash)));
            }
            if let Some((file, (odd, others))) =
                files.iter().find_map(|(file, seen)| Some((file, dissent(seen.iter().copied())?)))
            {
                return Err(differs(variable, &odd, &others, &format!("see the file {variable}/{file}")));
            }
            let agreed = BTreeMap::from_iter(files.iter().filter_map(|(&file, seen)| Some((file.clone(), seen[0].1?))));
            let hash = agreed.get(SEAL_FILE).copied().unwrap_or_else(|| {
                let hash = hash_of_variable(&agreed);
                contents.lists.insert(hash, agreed.into());
                hash
            });
            contents.variables.insert(variable.clone(), hash);
        }
        Ok(contents)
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
