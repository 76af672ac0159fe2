//! What a command writes down of jobs that will be deleted, so that it can be run again without solving them again.
//!
//! Notes are lines of JSON that are only ever added to. One that is lost or torn costs work, and is never taken for another.

use std::{
    fs::{self, File},
    io::{self, Write},
    marker::PhantomData,
    path::PathBuf,
};

use serde::{Serialize, de::DeserializeOwned};

pub struct Notes<T> {
    pub path: PathBuf,
    line: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Notes<T> {
    pub fn at(path: PathBuf) -> Self {
        Self { path, line: PhantomData }
    }

    pub fn read(&self) -> Vec<T> {
        let bytes = fs::read(&self.path).unwrap_or_default();
        bytes.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }

    pub fn add(&self, note: &T) -> io::Result<()> {
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        // The line is begun, and not ended, so that it stands apart from one that was torn.
        file.write_all(format!("\n{}", serde_json::to_string(note)?).as_bytes())?;
        file.sync_data()
    }
}
