//! Writing heads as a Zarr store of version 3, which xarray opens, from many processes at once.
//!
//! 1. One process [begins](Export::begin) the store with a *marker*, which has the export's token.
//! 2. Any process that finds the marker there may [write chunks](Writer::write_chunk). One that does not is looking at
//!    another folder of the same name, and refuses. A chunk appears whole, and a second writer gives it the same bytes.
//! 3. When all chunks of a state are written, one process [records](Export::record) their hashes beside the marker.
//! 4. After the last state it writes the coordinates and the seals, and only then the description of the whole.
//!
//! Until that last file is there, no reader of Zarr takes the folder for a store. Each step is safe to repeat.

mod arrays;
mod model;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use arrays::{array, coordinates, list};
use freewheel_model::{Error, Grid, Hash, Layout, Result, Slab, Tile};
pub use model::ModelWriter;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use zarrs::{
    array::{Array, ArrayBytes, CodecOptions},
    storage::{ReadableStorageTraits, store::MemoryStore},
};

use crate::{
    invalid,
    location::{Listing, Location, SCAFFOLDING},
    seal::Seal,
};

const HEAD: &str = "head";
const DESCRIPTION: &str = "zarr.json";
const TOKEN_ATTRIBUTE: &str = "freewheel_export";

/// All that its writers must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub store: String,
    /// The same for every attempt at this export, and for no other.
    pub token: Hash,
    pub grid: Grid,
    /// A chunk has so many rows and columns, all layers, and one time.
    pub chunk: u32,
    /// The time of each state. Without them there is one state, and no dimension for it.
    pub times: Option<Vec<f64>>,
    /// Whether each site writes to a place of its own, which then has only that site's chunks.
    pub is_by_site: bool,
}

/// What has been written of one state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    /// What the store will say of where the state came from.
    pub attributes: Map<String, Value>,
    /// By their paths within the variable.
    pub chunks: BTreeMap<String, Hash>,
}

/// An export whose marker this process has found.
pub struct Writer {
    export: Export,
    location: Location,
}

impl Export {
    /// Takes up an unfinished store of this export, and refuses to touch anything else.
    pub fn begin(&self, layout: &Layout) -> Result<()> {
        let location = Location::new(&self.store)?;
        if location.size(&self.marker())?.is_some() {
            return Ok(());
        }
        let Listing { folders, files } = match location.top() {
            Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => Listing::default(),
            top => top?,
        };
        // Beside this export's own marker, only the draft of a marker may be there.
        let is_ours = |file: &String| *file == self.marker() || file.starts_with(&format!("{SCAFFOLDING}."));
        if !files.contains(&self.marker()) && (!folders.is_empty() || !files.iter().all(is_ours)) {
            return Err(invalid!(
                "{} exists, and nothing is ever written over; remove it, or give another",
                self.store
            ));
        }
        // So that a model's store which has lost its coordinates fails now, and not after all the work.
        coordinates(layout, self.grid)?;
        location.write(&self.marker(), "Freewheel has not finished writing this store.\n").map(drop)
    }

    pub fn writer(&self) -> Result<Writer> {
        let location = Location::new(&self.store)?;
        if location.size(&self.marker())?.is_none() {
            return Err(invalid!(
                "{} is not the store that another worker has begun. All workers must reach one folder or object store by \
                 that name, or with --by-site all those of each site",
                self.store
            ));
        }
        Ok(Writer { export: self.clone(), location })
    }

    /// Notes that all chunks of a state are written. If it is the last state, this finishes the store.
    pub fn record(&self, layout: &Layout, state: usize, record: &Record) -> Result<()> {
        let location = Location::new(&self.store)?;
        let root = location.read(DESCRIPTION)?.and_then(|root| serde_json::from_slice::<Value>(&root).ok());
        if root.is_none_or(|root| root["attributes"][TOKEN_ATTRIBUTE] != json!(self.token)) {
            self.writer()?.location.write(&self.record_file(state), json!(record).to_string())?;
            if state + 1 < self.states() {
                return Ok(());
            }
            self.finish(&location, layout)?;
        }
        location
            .top()?
            .files
            .iter()
            .filter(|file| file.starts_with(SCAFFOLDING))
            .try_for_each(|file| location.remove(file))
    }

    fn finish(&self, location: &Location, layout: &Layout) -> Result<()> {
        let read = |state| {
            let record = location.read(&self.record_file(state))?.and_then(|it| serde_json::from_slice(&it).ok());
            record.ok_or_else(|| invalid!("{} cannot be finished: its state {state} was deleted unwritten", self.store))
        };
        let records: Vec<Record> = (0..self.states()).map(read).collect::<Result<_>>()?;
        let mut lists = coordinates(layout, self.grid)?;
        lists.extend(self.times.clone().map(|times| ("time", "time", times)));

        let mut descriptions = Map::from_iter([(HEAD.into(), self.description())]);
        let mut files = BTreeMap::from([(HEAD, BTreeMap::from_iter(records.iter().flat_map(|it| it.chunks.clone())))]);
        for (name, dimension, values) in lists {
            let (description, bytes) = list(name, dimension, values);
            descriptions.insert(name.into(), description);
            files.insert(name, [("c/0".into(), location.write(&format!("{name}/c/0"), bytes)?)].into());
        }
        let variables = BTreeSet::from_iter(descriptions.keys().cloned());
        for (name, mut files) in files {
            let hash = location.write(&format!("{name}/{DESCRIPTION}"), descriptions[name].to_string())?;
            files.insert(DESCRIPTION.into(), hash);
            Seal::write(location, name, &variables, files)?;
        }

        let mut attributes = records[0].attributes.clone();
        for (name, value) in attributes.iter_mut().filter(|_| self.times.is_some()) {
            *value = records.iter().map(|record| record.attributes.get(name).cloned().unwrap_or_default()).collect();
        }
        attributes.insert(TOKEN_ATTRIBUTE.into(), json!(self.token));
        if self.is_by_site {
            let warning =
                "Each site wrote only its own chunks. `freewheel seal --check` says whether this copy has all.";
            attributes.insert("freewheel_by_site".into(), warning.into());
        }
        let consolidated = json!({ "kind": "inline", "must_understand": false, "metadata": descriptions });
        let root = json!({
            "zarr_format": 3, "node_type": "group", "attributes": attributes, "consolidated_metadata": consolidated,
        });
        location.write(DESCRIPTION, root.to_string()).map(drop)
    }

    /// The rows and columns of every chunk that meets a tile.
    pub fn chunks_of(&self, tile: &Tile) -> impl Iterator<Item = Tile> + use<> {
        let (side, whole) = (self.chunk, self.grid.whole());
        let [rows, columns] = [&tile.rows, &tile.columns].map(|it| it.start / side..it.end.div_ceil(side));
        let span = move |index: u32| index * side..(index + 1).saturating_mul(side);
        let chunk = move |(row, column)| Tile { rows: span(row), columns: span(column) }.intersection(&whole);
        Tile { rows, columns }.places().map(chunk)
    }

    pub fn states(&self) -> usize {
        self.times.as_ref().map_or(1, Vec::len)
    }

    fn marker(&self) -> String {
        format!("{SCAFFOLDING}-{:.32}", self.token)
    }

    fn record_file(&self, state: usize) -> String {
        format!("{}-{state}.json", self.marker())
    }

    /// By layer, row and column.
    fn chunk_shape(&self) -> [u32; 3] {
        [self.grid.layers, self.chunk.min(self.grid.rows), self.chunk.min(self.grid.columns)]
    }

    /// One entry for each dimension of the heads, given those for time, layer, row and column.
    fn by_dimension<T>(&self, time: T, others: [T; 3]) -> Vec<T> {
        self.times.as_ref().map(|_| time).into_iter().chain(others).collect()
    }

    fn description(&self) -> Value {
        let blosc = json!({ "cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": 8, "blocksize": 0 });
        let Grid { rows, columns, layers } = self.grid;
        let (shape, chunk) = (
            self.by_dimension(self.states() as u32, [layers, rows, columns]),
            self.by_dimension(1, self.chunk_shape()),
        );
        let mut description = array(&self.by_dimension("time", ["layer", "y", "x"]), &shape, &chunk);
        description["codecs"] = json!([description["codecs"][0], { "name": "blosc", "configuration": blosc }]);
        description["attributes"] = json!({ "long_name": "hydraulic head" });
        description
    }
}

impl Writer {
    /// Writes a chunk of a state from its active cells' unknowns and heads. Returns its file and hash, unless it has none.
    pub fn write_chunk(
        &self,
        state: usize,
        chunk: &Tile,
        cells: impl Iterator<Item = (u64, f64)>,
    ) -> Result<Option<(String, Hash)>> {
        let export = &self.export;
        let [layers, rows, columns] = export.chunk_shape().map(|length| length as usize);
        let mut heads = vec![f64::NAN; layers * rows * columns];
        for (unknown, head) in cells {
            let (row, column, layer) = export.grid.cell(unknown);
            if !chunk.contains(row, column) {
                return Err(invalid!("row {unknown} is not in the chunk for which it was sent"));
            }
            let [row, column] = [row - chunk.rows.start, column - chunk.columns.start].map(|index| index as usize);
            heads[(layer as usize * rows + row) * columns + column] = head;
        }
        let place = [0, chunk.rows.start / export.chunk, chunk.columns.start / export.chunk].map(u64::from);
        let indices = export.by_dimension(state as u64, place);

        // `zarrs` only encodes it, since it would write neither durably nor to an object store.
        let encode = || -> Result<_, Box<dyn std::error::Error>> {
            let (memory, description) = (Arc::new(MemoryStore::new()), serde_json::from_value(export.description())?);
            let array = Array::new_with_metadata(memory.clone(), "/", description)?;
            let (heads, options) = (Slab::from(heads), CodecOptions::default().with_concurrent_target(1));
            array.store_chunk_opt(&indices, ArrayBytes::from(&heads.bytes()[..]), &options)?;
            let key = array.chunk_key(&indices);
            Ok(memory.get(&key)?.map(|bytes| (key.as_str().to_owned(), bytes)))
        };
        let Some((file, bytes)) = encode().map_err(|why| invalid!("cannot encode a chunk: {why}"))? else {
            return Ok(None);
        };
        let hash = self.location.write(&format!("{HEAD}/{file}"), bytes)?;
        Ok(Some((file, hash)))
    }
}
