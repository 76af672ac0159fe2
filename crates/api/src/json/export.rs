//! What a client asks of the workers that write heads as Zarr.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_layered::{Export, Record};
use freewheel_model::{Grid, Hash, Tile};
use freewheel_protocol::BlobName;
use serde::{Deserialize, Serialize};

use super::Runs;

#[derive(Debug, Serialize, Deserialize)]
pub struct ExportOrder {
    pub export: Export,
    pub model: u64,
    pub part: ExportPart,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExportPart {
    Begin,
    /// Chunks of one snapshot of a job, in groups that lie close together.
    Chunks {
        job: u64,
        snapshot: u64,
        state: usize,
        groups: Vec<Vec<Tile>>,
    },
    Record {
        state: usize,
        record: Record,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Written {
    pub chunks: BTreeMap<String, Hash>,
    /// The active cells in those.
    pub cells: u64,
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
pub struct Piece(pub Runs, pub Bytes);

impl Written {
    pub fn merge(&mut self, other: Self) {
        self.chunks.extend(other.chunks);
        self.cells += other.cells;
    }
}
