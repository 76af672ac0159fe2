//! The record in a folder of results of whose each file is: lines of JSON that are only ever added to.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

/// Says whose result a file in the folder is, which its name cannot: another run may have written there too.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub job: u64,
    /// Tells the job from any of another cluster, which may have the same number.
    pub content: Hash,
    pub file: Hash,
    /// The simulation whose `--discard` makes this file the only copy. Up to format 9 it was not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub discarded_by: Option<Hash>,
    /// It was written without `--discard`. Up to format 9 that was not recorded either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept: bool,
    /// As in [`Claim`]. Up to format 10 they were not recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inputs: Option<Vec<Hash>>,
    /// It was solved with no cluster, so its job is gone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_here: bool,
}

/// What a simulation knows the file of one of its steps by.
pub struct Claim {
    /// Of its options, its start and its store as first loaded. Two that have since grown apart share it.
    pub simulation: Hash,
    /// The same with the store as it is now, and with only its values up to this step. Any one settles the heads.
    pub inputs: Vec<Hash>,
    pub is_here: bool,
}

/// The receipts so far, by the hashes of their files.
#[derive(Default)]
pub struct Owners {
    bytes_read: u64,
    by_file: BTreeMap<Hash, Vec<Receipt>>,
    discarders: BTreeMap<Hash, Hash>,
}

impl Receipt {
    pub fn add_all(receipts: impl IntoIterator<Item = Self>, path: &Path) -> io::Result<()> {
        // A line is begun, and not ended, so that it stands apart from one that was torn.
        let lines = String::from_iter(receipts.into_iter().map(|it| format!("\n{}", serde_json::json!(it))));
        if lines.is_empty() {
            return Ok(());
        }
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(lines.as_bytes())?;
        file.sync_data()
    }

    /// Moves `start` on to the last line, which may not be whole yet.
    pub fn read_from(path: &Path, start: &mut u64) -> Vec<Self> {
        let mut lines = Vec::new();
        let read = |mut file: File| {
            if file.metadata()?.len() < *start {
                *start = 0;
            }
            file.seek(SeekFrom::Start(*start))?;
            file.read_to_end(&mut lines)
        };
        File::open(path).and_then(read).ok();
        *start += lines.iter().rposition(|&byte| byte == b'\n').unwrap_or(0) as u64;
        lines.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok()).collect()
    }
}

impl Owners {
    pub fn catch_up(&mut self, path: &Path) {
        for receipt in Receipt::read_from(path, &mut self.bytes_read) {
            self.discarders.extend(receipt.discarded_by.map(|it| (receipt.content, it)));
            self.by_file.entry(receipt.file).or_default().push(receipt);
        }
    }

    pub fn has_discarders(&self) -> bool {
        !self.discarders.is_empty()
    }

    pub fn has_runs_here(&self) -> bool {
        self.by_file.values().flatten().any(|it| it.is_here)
    }

    fn receipts_of(&self, file: Hash) -> &[Receipt] {
        self.by_file.get(&file).map_or(&[], Vec::as_slice)
    }

    fn owner(&self, receipt: &Receipt) -> Option<Hash> {
        receipt.discarded_by.or(self.discarders.get(&receipt.content).copied().filter(|_| !receipt.is_kept))
    }

    /// No later receipt undoes this: steps may have the same bytes, and two commands may write one step at once.
    pub fn is_discarded(&self, file: Hash) -> bool {
        self.receipts_of(file).iter().any(|it| self.owner(it).is_some())
    }

    /// Whether this file is the only copy of a step other than the claimed one. What is to replace it may not be known yet,
    /// and a simulation that goes on replaces few of its files, so until then it has the benefit of the doubt.
    pub fn guards(&self, file: Hash, claim: Option<&Claim>, replacement: Option<Hash>) -> bool {
        // A file that took a step's place has inherited its receipt, and may give way to that step again.
        let was_of = |bytes, step: &Receipt| {
            self.receipts_of(bytes).iter().any(|it| (it.job, it.content) == (step.job, step.content))
        };
        let is_claimed = |receipt: &Receipt| {
            let (Some(claim), Some(owner)) = (claim, self.owner(receipt)) else { return false };
            receipt.inputs.as_deref().unwrap_or(&[owner]).iter().any(|it| claim.inputs.contains(it))
                || owner == claim.simulation && replacement.is_none_or(|it| it == file || was_of(it, receipt))
        };
        self.is_discarded(file) && !self.receipts_of(file).iter().any(is_claimed)
    }

    /// The receipts that pass to a file which has the same heads in other bytes, so that whoever wrote the old one can go
    /// on. Of runs here the last is enough, since each solves every step.
    pub fn bequest(&self, old: Hash, file: Hash, is_here: bool) -> Vec<Receipt> {
        let mut passed = Vec::new();
        for receipt in self.receipts_of(old).iter().filter(|it| !(is_here && it.is_here)) {
            let receipt = Receipt { file, ..receipt.clone() };
            if !passed.contains(&receipt) && !self.receipts_of(file).contains(&receipt) {
                passed.push(receipt);
            }
        }
        passed
    }
}
