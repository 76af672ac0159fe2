//! A worker's data folder: locked, and labelled with the cluster that it belongs to.
//!
//! A worker deletes the blobs that the catalog does not name. So it must never obey the wrong catalog, an empty one or
//! an old one. The label tells the first two, and the [`Lineage`] the last.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Write},
    path::{Path, PathBuf},
};

use freewheel_model::Hash;
use freewheel_protocol::Lineage;
use serde::{Deserialize, Serialize};

use crate::{Error, Result, error::Context};

const FORMAT: u32 = 2;
const LABEL: &str = "cluster.json";
const LINEAGE: &str = "lineage.json";

pub struct Folder {
    path: PathBuf,
    authority: Hash,
    store: Option<Hash>,
    _lock: File,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Label {
    format: u32,
    /// The hash of the certificate of the cluster's authority.
    authority: Hash,
    /// The identity that the cluster's first worker wrote in etcd.
    store: Hash,
    /// The hash of the three above. Without it a flipped bit would read as another cluster's label.
    seal: Hash,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct SealedLineage {
    lineage: Lineage,
    seal: Hash,
}

impl Folder {
    pub fn open(path: &Path, authority: Hash) -> Result<Self> {
        let opening = format!("use {} as a data folder", path.display());
        let lock = fs::create_dir_all(path).and_then(|()| File::create(path.join("lock"))).trying_to(&opening)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(Error::FolderInUse(path.into())),
            locked => locked.trying_to(&opening)?,
        }
        let label = Label::read(&path.join(LABEL))?;
        if label.as_ref().is_some_and(|label| label.authority != authority) {
            return Err(Error::ForeignFolder(path.into()));
        }
        Ok(Self { path: path.into(), authority, store: label.map(|label| label.store), _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// `None` if the folder is new.
    pub fn store_identity(&self) -> Option<Hash> {
        self.store
    }

    /// Labels a new folder as belonging with this store.
    pub fn adopt(self, store: Hash) -> Result<Self> {
        if self.store.is_none() {
            let label = Label::sealed(FORMAT, self.authority, store);
            label.write(&self.path).trying_to(format_args!("write to {}", self.path.display()))?;
        }
        Ok(Self { store: Some(store), ..self })
    }

    /// The last that was remembered. Like a label, one that is damaged counts as none.
    pub fn lineage(&self) -> Result<Lineage> {
        let sealed = read(&self.path.join(LINEAGE))?.and_then(|text| serde_json::from_slice(&text).ok());
        let sound = sealed.filter(|sealed: &SealedLineage| *sealed == SealedLineage::of(sealed.lineage.clone()));
        Ok(sound.map(|sealed| sealed.lineage).unwrap_or_default())
    }

    pub fn remember(&self, lineage: Lineage) -> Result<()> {
        let path = self.path.join(LINEAGE);
        replace(&path, &SealedLineage::of(lineage)).trying_to(format_args!("write {}", path.display()))
    }
}

impl SealedLineage {
    fn of(lineage: Lineage) -> Self {
        Self { seal: Hash::of(&serde_json::to_vec(&lineage).expect("a lineage has a JSON form")), lineage }
    }
}

impl Label {
    fn sealed(format: u32, authority: Hash, store: Hash) -> Self {
        Self { format, authority, store, seal: Hash::of_list([&Hash::of(&format.to_le_bytes()), &authority, &store]) }
    }

    /// A damaged label counts as none: a worker must be able to return from a corrupt disk unaided.
    fn read(path: &Path) -> Result<Option<Self>> {
        let Some(text) = read(path)? else { return Ok(None) };
        let label = serde_json::from_slice::<Self>(&text).ok();
        match label.filter(|label| *label == Self::sealed(label.format, label.authority, label.store)) {
            Some(Self { format, .. }) if format != FORMAT => Err(Error::Invalid(format!(
                "{} has format {format}, but this build reads {FORMAT}; use the build that wrote it",
                path.display()
            ))),
            Some(label) => Ok(Some(label)),
            None => {
                tracing::warn!("{} is damaged, and will be written anew", path.display());
                Ok(None)
            }
        }
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        replace(&folder.join(LABEL), self)?;
        // The folder may be new, and its parents too, and then their own names are not yet durable.
        let folder = folder.canonicalize()?;
        for parent in folder.ancestors().skip(1) {
            File::open(parent).and_then(|parent| parent.sync_all()).ok();
        }
        File::open(folder)?.sync_all()
    }
}

fn read(path: &Path) -> Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        text => text.map(Some).trying_to(format_args!("read {}", path.display())),
    }
}

/// A crash leaves the old file or the new one.
fn replace(path: &Path, contents: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("part");
    let mut file = File::create(&draft)?;
    writeln!(file, "{}", serde_json::to_string_pretty(contents)?)?;
    file.sync_all()?;
    fs::rename(draft, path)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_of_another_format_is_refused_with_both_versions() {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Hash([1; 32]));
        Label::sealed(FORMAT + 1, authority, Hash([2; 32])).write(folder.path()).unwrap();
        let refusal = Folder::open(folder.path(), authority).err().unwrap().to_string();
        assert!(refusal.contains(&format!("has format {}, but this build reads {FORMAT}", FORMAT + 1)), "{refusal}");
    }
}
