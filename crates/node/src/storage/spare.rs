//! Room for a small record that is set aside beforehand, so that a disk which is full can still take it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

/// A write that is torn or fails spoils only its own half, and the next goes to the same.
const HALF: usize = 4096;

pub struct Spare {
    file: File,
    next_half: usize,
}

impl Spare {
    /// Whatever it held is given up.
    pub fn reserve(path: &Path) -> io::Result<Self> {
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(&[b' '; 2 * HALF], 0)?;
        file.sync_all()?;
        File::open(path.parent().expect("it is in a folder"))?.sync_all()?;
        Ok(Self { file, next_half: 0 })
    }

    /// One that was reserved before. The record in the `kept` half is not the next to be written over.
    pub fn reopen(path: &Path, kept: usize) -> io::Result<Self> {
        Ok(Self { file: File::options().write(true).open(path)?, next_half: 1 - kept })
    }

    /// The text in each half, or none if there is no such file.
    pub fn read(path: &Path) -> io::Result<Vec<Vec<u8>>> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            text => Ok(text?.chunks(HALF).take(2).map(Vec::from).collect()),
        }
    }

    pub fn write(&mut self, mut text: Vec<u8>) -> io::Result<()> {
        assert!(text.len() <= HALF, "the record has a bounded size");
        text.resize(HALF, b' ');
        self.file.write_all_at(&text, (self.next_half * HALF) as u64)?;
        self.file.sync_all()?;
        self.next_half = 1 - self.next_half;
        Ok(())
    }
}
