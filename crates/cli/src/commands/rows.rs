//! The rows of a table that is not whole yet, in a hidden folder beside it.
//!
//! The cluster keeps what was observed of a discarded step only if that is small and etcd has room. And steps wait for those
//! before them to be discarded, so that cannot be put off until the table is written.

use std::{
    cell::RefCell,
    fs,
    path::{Path, PathBuf},
};

use freewheel_api::{Series, json::Extract};
use freewheel_model::{Draft, Hash, create_folder};
use serde_json::json;

use crate::exit::{Context, Result};

/// A file for each job, since other series may have the same table.
pub struct Rows {
    folder: PathBuf,
    heard: RefCell<Vec<u64>>,
}

impl Rows {
    /// A stream has no place beside it.
    pub fn beside(table: &Path, model: &str, series: &Series) -> Option<Self> {
        let name = table.file_name().filter(|_| !Draft::is_stream(table))?;
        let hash = Hash::of(json!([name.as_encoded_bytes(), model, series.observe]).to_string().as_bytes());
        let folder = table.with_file_name(format!(".freewheel-rows-{hash:.16}"));
        Some(Self { folder, heard: RefCell::default() })
    }

    /// It is on the disk when this returns, if its job `is_stored` and so may be discarded next.
    pub fn keep(&self, extract: &Extract, is_stored: bool) -> Result<()> {
        let Some(job) = extract.job.as_ref().filter(|job| job.certified) else { return Ok(()) };
        self.heard.borrow_mut().push(job.id);
        if is_stored {
            create_folder(&self.folder, 0o777).trying_to(format_args!("create {}", self.folder.display()))?;
            Draft::write(&self.file(job.id), json!(extract).to_string().as_bytes())?;
        }
        Ok(())
    }

    pub fn recall(&self, job: u64) -> Option<Extract> {
        serde_json::from_slice(&fs::read(self.file(job)).ok()?).ok()
    }

    /// Those that are now in the table.
    pub fn remove(self) {
        self.heard.borrow().iter().for_each(|&job| _ = fs::remove_file(self.file(job)));
        _ = fs::remove_dir(&self.folder);
    }

    fn file(&self, job: u64) -> PathBuf {
        self.folder.join(format!("{job}.json"))
    }
}
