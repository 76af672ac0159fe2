//! The file that says whose a data folder is: which cluster's, at which site, and in which format.

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use crate::format::{FORMAT, OLDEST_FORMAT};

/// The first four fields are the same in every format, so that any build can tell another's label from a damaged one.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub format: u32,
    /// The hash of the certificate of the cluster's authority.
    pub authority: Hash,
    /// The identity that the cluster has in etcd.
    pub store: Hash,
    /// The hash of the three above. Without it a flipped bit would read as another cluster's label.
    seal: Hash,
    /// The oldest format names none.
    pub site: Option<String>,
    /// Of the site, and of the folder.
    site_seal: Option<Hash>,
    /// Drawn at random, to tell this folder from others that its worker has had. The oldest format has none.
    pub folder: Option<Hash>,
}

impl Label {
    pub fn new(format: u32, authority: Hash, store: Hash, site: Option<&str>) -> Self {
        let seal = Hash::of_list([&Hash::of(&format.to_le_bytes()), &authority, &store]);
        let site_seal = site.map(|site| Hash::of(site.as_bytes()));
        Self { format, authority, store, seal, site: site.map(String::from), site_seal, folder: None }
    }

    pub fn of_folder(self, folder: Option<Hash>) -> Self {
        let site_seal = self.site_seal.map(|site| folder.map_or(site, |folder| Hash::of_list([&site, &folder])));
        Self { folder, site_seal, ..self }
    }

    /// `None` if it is damaged.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let label: Self = serde_json::from_slice(text).ok()?;
        let sound =
            Self::new(label.format, label.authority, label.store, label.site.as_deref()).of_folder(label.folder);
        let is_sound = match label.format {
            format if OLDEST_FORMAT < format && format <= FORMAT => label == sound && label.site.is_some(),
            _ => label.seal == sound.seal,
        };
        is_sound.then_some(label)
    }
}
