//! What a client asks of the workers that write a result as Zarr.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_layered::{Export, Record, results::WellFlows};
use freewheel_model::{Grid, Hash, Tile};
use freewheel_protocol::BlobName;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Runs;

#[derive(Debug, Serialize, Deserialize)]
pub struct ExportOrder {
    pub export: Export,
    pub model: u64,
    /// What `Begin` answered, at the place that the worker is meant to see.
    #[serde(default)]
    pub nonce: u64,
    /// The site whose place that is, if each has its own.
    #[serde(default)]
    pub site: Option<String>,
    pub part: ExportPart,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExportPart {
    /// Asks whether the store is finished, as `has_state`, for the nonce of a claim that still stands, and for its sites.
    Survey,
    /// Asks whether it could begin.
    Check,
    Begin,
    /// Names the vector from which a state is to be written.
    Open {
        state: usize,
        vector: Hash,
        /// Attributes that the last states before it must have, in order.
        #[serde(default)]
        previous: Vec<Map<String, Value>>,
        #[serde(default)]
        has_written_the_rest: bool,
    },
    /// Chunks of one snapshot of a job, in groups that lie close together.
    Chunks {
        job: u64,
        snapshot: u64,
        state: usize,
        groups: Vec<Vec<Tile>>,
    },
    Record {
        state: usize,
        vector: Hash,
        record: Record,
    },
    Finish {
        /// Attributes that the states must have, in order.
        expected: Vec<Map<String, Value>>,
    },
}

/// How a part of an export went. One that does not concern a field leaves it empty.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub chunks: BTreeMap<String, Hash>,
    pub wells: WellFlows,
    /// The active cells in those.
    pub cells: u64,
    /// The groups of chunks for which there was no time, and which are to be ordered again.
    pub left: Vec<Vec<Tile>>,
    /// That of the claim to the store's place.
    pub nonce: u64,
    /// That of the worker which saw the claim there, if each site has its own place.
    pub site: Option<String>,
    /// The sites that have a part of the store, as the one at this place has them.
    pub sites: Vec<String>,
    /// Whether the store has all of the state already, from an earlier solve.
    pub has_state: bool,
    /// Whether the state is to be opened again once the rest are written.
    pub comes_last: bool,
}

/// Asks for the values that a tile has in each of some windows.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetPieces {
    pub grid: Grid,
    pub rows: BlobName,
    pub values: BlobName,
    pub windows: Vec<Tile>,
}

/// A tile's unknowns in one window, and their values.
#[derive(Serialize, Deserialize)]
pub struct Picked(pub Runs, pub Bytes);

impl Written {
    pub fn merge(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
        self.wells.merge(other.wells);
        self.cells += other.cells;
        self.left.extend(other.left);
    }
}
