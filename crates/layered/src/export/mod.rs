//! Writing a result as a Zarr store of version 3, which xarray opens, from many processes at once.
//!
//! 1. One process [begins](Export::begin) the store, by staking a [claim] to its place.
//! 2. For each [state] one process [says which vector](Export::open) it is written from.
//! 3. Any process that finds that there may [write chunks](Writer::write_chunk). One that does not is looking at
//!    another folder of the same name, or has slept too long, and refuses.
//! 4. When all chunks of a state are written, one process [records](Export::record) their hashes.
//! 5. To [finish](Export::finish), it writes the coordinates and the seals, sees that the chunks are there, and only then
//!    writes the description of the whole.
//!
//! Until that last file is there, no reader of Zarr takes the folder for a store. Each step is safe to repeat.

mod arrays;
mod claim;
mod earlier;
mod gaps;
mod growth;
mod model;
mod sites;
mod state;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use claim::Claim;
use freewheel_model::{Grid, Hash, Layout, Legend, Result, Tile};
pub use model::ModelWriter;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
pub use state::Record;

use crate::{
    invalid,
    location::{Location, is_at_object_store, side_by_side},
    memory,
    results::{Content, Frame, Label, Piece, Timetable, Variable, WellFlows, When},
    seal::{SEAL_FILE, Seal, files_of},
};

const HEAD: &str = "head";
/// Of the variables of one chunk.
const WRITES_AT_ONCE: usize = 12;
/// Most systems have few cells, and a file for each would cost more than its zeros do (journal/flows-come-out.md).
const CHUNK_SYSTEMS: u16 = 8;
const DESCRIPTION: &str = "zarr.json";

/// All that its writers must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub store: String,
    /// The same for every attempt at this export, and for no other.
    pub token: Hash,
    /// The same for every export of one simulation, however that has grown.
    pub lineage: Option<Hash>,
    /// Whether its last time was asked for, and is not kept just for being the last.
    #[serde(default)]
    pub wants_last_time: bool,
    /// The number of the simulation's step at each of its times.
    #[serde(default)]
    pub steps: Vec<u32>,
    pub grid: Grid,
    /// A chunk has so many rows and columns, all layers, one time and a few systems.
    pub chunk: u32,
    pub when: When,
    /// See [`Frame::own_times`].
    pub own_times: Option<Timetable>,
    pub content: Content,
    /// Whether each site writes to a place of its own, which then has only that site's chunks.
    // Off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
    pub is_by_site: bool,
    /// If so, those that write a part.
    #[serde(default)]
    pub sites: Vec<String>,
}

/// When a state is to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opened {
    Now,
    /// After all others, since it takes the place of one that the store still shows.
    Last,
    /// An earlier attempt has finished the store.
    Never,
}

/// One state of an export, which this process has found open.
pub struct Writer {
    export: Export,
    claim: Claim,
    state: usize,
    vector: Hash,
}

impl Export {
    /// No other user can then take its store up or add to it, even with all that the store says of itself.
    pub fn make_own(&mut self, user: &str) {
        let own = |hash| Hash::of_list([&hash, &Hash::of(user.as_bytes())]);
        (self.token, self.lineage) = (own(self.token), self.lineage.map(own));
    }

    /// Within another store its files would change that one's hashes, or stand in the place of its chunks.
    pub fn check_stands_alone(&self) -> Result<()> {
        claim::check_is_in_no_store(&self.store)
    }

    /// Refuses a place at which it could not begin. Changes nothing.
    pub fn check_place(&self) -> Result<()> {
        Location::check_may_create(&self.store)?;
        let ((is_finished, _), forerunners) = (self.survey()?, self.forerunners()?);
        let inheritance = |place: &_| self.inheritance(place, &forerunners);
        if is_finished {
            return Ok(());
        }
        let has_begun = Claim::unless_taken(&self.store, self.token, &forerunners, inheritance)?.is_some()
            || !forerunners.is_empty();
        if let Some(claim) = Claim::find(&self.store, self.token)?
            && let Some(stray) = claim.stray_variable(has_begun)?
        {
            return Err(self.has_a_stray(&stray));
        }
        Ok(())
    }

    /// Takes up an unfinished store of this export, and refuses to touch anything else. Returns the nonce of its claim.
    pub fn begin(&self, layout: &Layout) -> Result<u64> {
        let forerunners = self.forerunners()?;
        forerunners.iter().try_for_each(|marker| self.stop(marker))?;
        let inheritance = |place: &_| self.inheritance(place, &forerunners);
        // So that a model's store which has lost its coordinates fails now, and not after all the work.
        let prepare = || self.frame(layout).map(drop);
        let claim = Claim::stake(&self.store, (self.token, self.pedigree()), &forerunners, inheritance, prepare)?;
        self.record_sites(&claim)?;
        self.succeed(&claim, &forerunners)?;
        Ok(claim.nonce)
    }

    /// Whether this export has finished its store here, and the nonce of its claim, or 0 if none stands. Changes nothing.
    pub fn survey(&self) -> Result<(bool, u64)> {
        Claim::find(&self.store, self.token)?.map_or(Ok((false, 0)), |claim| Ok((claim.is_finished()?, claim.nonce)))
    }

    /// What stands for the vector from which a state is written, given the hash of its heads. A gradient has its adjoint too.
    pub fn source(&self, heads: Hash) -> Hash {
        match &self.content {
            Content::Gradient(gradient) => Hash::of(json!([heads, gradient]).to_string().as_bytes()),
            _ => heads,
        }
    }

    /// Lets a state be written from this vector. `previous` are attributes of the last states before it.
    pub fn open(
        &self,
        nonce: u64,
        (state, vector): (usize, Hash),
        previous: &[Map<String, Value>],
        has_written_the_rest: bool,
    ) -> Result<Opened> {
        let claim = self.claim(nonce)?;
        self.check_has_no_gap(&claim, state, previous)?;
        let previous = &previous.last().cloned().unwrap_or_default();
        if self.lineage.is_some()
            && self.disinherit(&claim, (state, vector), previous, has_written_the_rest)? == Opened::Last
        {
            return Ok(Opened::Last);
        }
        Ok(if claim.open_state(state, vector)? { Opened::Now } else { Opened::Never })
    }

    fn is_from_another_run(&self, state: usize) -> freewheel_model::Error {
        invalid!(
            "{} cannot be finished: its state {state} is from another run of this simulation; \
             run this one again or, if that step's job has been deleted, give the store that has it, or solve it anew",
            self.store
        )
    }

    fn lacks(&self, state: usize) -> freewheel_model::Error {
        invalid!("{} cannot be finished: its state {state} was deleted unwritten", self.store)
    }

    pub fn writer(&self, nonce: u64, state: usize, vector: Hash) -> Result<Writer> {
        let claim = self.claim(nonce)?;
        if !claim.is_writing(state, vector)? {
            return Err(claim.lost());
        }
        Ok(Writer { export: self.clone(), claim, state, vector })
    }

    /// Notes that all chunks of a state are written.
    pub fn record(&self, nonce: u64, state: usize, vector: Hash, record: Record) -> Result<()> {
        self.claim(nonce)?.record_state(state, vector, record)
    }

    /// Makes it a store, once every state is recorded, with whatever attributes are `expected` of it.
    pub fn finish(&self, nonce: u64, layout: &Layout, expected: &[Map<String, Value>]) -> Result<()> {
        let claim = self.claim(nonce)?;
        // Another worker may be doing the same, and be done first.
        if !claim.is_finished()?
            && let Err(error) = self.describe(&claim, layout, expected)
            && !claim.is_finished()?
        {
            return Err(error);
        }
        if self.lineage.is_some() {
            claim.remove_what_was_set_aside()?;
        }
        claim.release()
    }

    fn frame(&self, layout: &Layout) -> Result<Frame> {
        let mut frame = Frame::read(layout.origin.as_ref(), self.grid, layout.legend.clone())?;
        frame.own_times.clone_from(&self.own_times);
        Ok(frame)
    }

    fn claim(&self, nonce: u64) -> Result<Claim> {
        Claim::of(&self.store, self.token, nonce)
    }

    fn describe(&self, claim: &Claim, layout: &Layout, expected: &[Map<String, Value>]) -> Result<()> {
        let read = |state| match claim.state(state)?.and_then(|state| Some((state.vector, state.record?))) {
            Some(record) => Ok(record),
            None if !claim.stands()? => Err(claim.lost()),
            None => Err(self.lacks(state)),
        };
        let (vectors, records): (Vec<Hash>, Vec<Record>) = (0..self.states()).map(read).collect::<Result<_>>()?;
        if let Some(state) = records.iter().zip(expected).position(|(record, expected)| !record.has(expected)) {
            return Err(self.is_from_another_run(state));
        }
        let (frame, mut files) = (self.frame(layout)?, BTreeMap::<&str, BTreeMap<String, Hash>>::new());
        for ((name, file), &hash) in records.iter().flat_map(|it| &it.chunks).map(|(path, hash)| (split(path), hash)) {
            files.entry(name).or_default().insert(file.into(), hash);
        }
        let found = files
            .keys()
            .map(|name| Variable::stored_as(name).ok_or_else(|| invalid!("an export has no variable {name}")));
        let rasters = self.content.variables(layout.origin.as_ref(), found.collect::<Result<Vec<_>>>()?);
        let mut descriptions =
            Map::from_iter(rasters.iter().map(|&it| (it.name().into(), self.description(it, &frame))));
        files = rasters.iter().map(|it| (it.name(), files.remove(it.name()).unwrap_or_default())).collect();

        let mut wells = WellFlows::default();
        records.iter().for_each(|record| wells.merge(record.wells.clone()));
        let rates = Vec::from_iter(records.iter().flat_map(|record| record.wells.along(&wells)));
        let table = (!rates.is_empty()).then(|| Label::by_well(&self.when, &wells, rates));
        let labels = Vec::from_iter(frame.labels(&rasters, &self.when, &wells).into_iter().chain(table));
        let variables = BTreeSet::from_iter(descriptions.keys().cloned().chain(labels.iter().map(|it| it.name.into())));
        if let Some(earlier) = claim.earlier()? {
            self.check_whole(claim, &variables, &records)?;
            let states = earlier.states();
            earlier.set_aside(states)?;
        }
        for label @ Label { name, .. } in labels {
            let (description, file, bytes) = arrays::label(label);
            descriptions.insert(name.into(), description);
            files.insert(name, [(file.clone(), claim.write(name, &file, bytes)?)].into());
        }
        if let Some((kept, files)) = self.records_to_keep(&vectors, &records).zip(files.get_mut("time")) {
            files.insert(growth::RECORDS.into(), claim.write("time", growth::RECORDS, kept.to_string())?);
        }
        // Together, since a reader that goes by these alone finds them at odds until all are written.
        let describe = |name: &&str| claim.write(name, DESCRIPTION, descriptions[*name].to_string());
        let hashes = side_by_side(&Vec::from_iter(files.keys().copied()), WRITES_AT_ONCE, describe);
        let mut seals = BTreeMap::new();
        for ((name, mut files), hash) in files.into_iter().zip(hashes) {
            files.insert(DESCRIPTION.into(), hash?);
            seals.insert(name, claim.write(name, SEAL_FILE, Seal::contents(&variables, files))?);
        }
        self.check_whole(claim, &variables, &records)?;

        let mut attributes = records[0].attributes.clone();
        for (name, value) in attributes.iter_mut().filter(|_| self.when.dimension().is_some()) {
            *value = records.iter().map(|record| record.attributes.get(name).cloned().unwrap_or_default()).collect();
        }
        if self.is_by_site {
            let warning =
                "Each site wrote only its own chunks. `freewheel seal --check` says whether this copy has all.";
            attributes.insert("freewheel_by_site".into(), warning.into());
            // As text, since a list is taken to have an entry for each time.
            attributes.insert(sites::ATTRIBUTE.into(), json!(self.sites).to_string().into());
        }
        let consolidated = json!({ "kind": "inline", "must_understand": false, "metadata": descriptions });
        let root = json!({
            "zarr_format": 3, "node_type": "group", "attributes": attributes, "consolidated_metadata": consolidated,
        });
        claim.finish(root, (rasters[0].name(), seals[rasters[0].name()]), &vectors)
    }

    /// The place must have each chunk that was written to it, and nothing that a reader would take for another.
    fn check_whole(&self, claim: &Claim, variables: &BTreeSet<String>, records: &[Record]) -> Result<()> {
        let (store, mut found) = (&self.store, BTreeSet::new());
        for name in variables.iter().filter(|name| Variable::stored_as(name).is_some()) {
            let files = files_of(&claim.location, name)?;
            let chunks = files.iter().filter(|file| file.starts_with("c/"));
            found.extend(chunks.map(|file| format!("{name}/{file}")));
        }
        for Record { chunks, elsewhere, .. } in records {
            for (chunk, (name, file)) in chunks.keys().map(|chunk| (chunk, split(chunk))) {
                if !found.remove(&format!("{name}/{file}")) && !elsewhere.contains(chunk) {
                    return Err(invalid!("{store} lacks {name}/{file}, which was written; run the command again"));
                }
            }
        }
        // A listing may lag behind what has been removed.
        let is_file = |path: String| claim.location.size(&path).map(|size| size.map(|_| path)).transpose();
        let stray = found.into_iter().find_map(is_file).transpose()?;
        let stray = stray.into_iter().chain(&claim.location.top()?.folders - variables).next();
        stray.map_or(Ok(()), |stray| Err(self.has_a_stray(&stray)))
    }

    fn has_a_stray(&self, stray: &str) -> freewheel_model::Error {
        invalid!("{} has {stray}, which is not this export's; remove that, and run it again", self.store)
    }

    /// The rows and columns of every chunk that meets a tile.
    pub fn chunks_of(&self, tile: &Tile) -> impl Iterator<Item = Tile> + use<> {
        let (side, whole) = (self.chunk, self.grid.whole());
        let [rows, columns] = [&tile.rows, &tile.columns].map(|it| it.start / side..it.end.div_ceil(side));
        let span = move |index: u32| index * side..(index + 1).saturating_mul(side);
        let chunk = move |(row, column)| Tile { rows: span(row), columns: span(column) }.intersection(&whole);
        Tile { rows, columns }.places().map(chunk)
    }

    /// Refuses a description that no client of ours would send, or whose chunks do not fit in memory.
    pub fn check(&self) -> Result<()> {
        if self.chunk == 0 || self.states() == 0 || self.content == Content::Only(Vec::new()) {
            return Err(invalid!(
                "an export must have chunks of at least one cell, a variable, and at least one time if it has times"
            ));
        }
        let cells = self.chunk_shape().iter().fold(1_u64, |cells, &side| cells.saturating_mul(side.into()));
        let systems = if self.content.is_heads() { 1 } else { u64::from(CHUNK_SYSTEMS) };
        memory::check_one("one chunk of heads", cells.saturating_mul(8 * systems))
    }

    /// Whether a tile is exactly one of its chunks.
    pub fn has_chunk(&self, tile: &Tile) -> bool {
        tile.area() > 0 && self.chunks_of(tile).next().as_ref() == Some(tile)
    }

    pub fn states(&self) -> usize {
        self.when.states()
    }

    /// By layer, row and column.
    fn chunk_shape(&self) -> [u32; 3] {
        [self.grid.layers, self.chunk.min(self.grid.rows), self.chunk.min(self.grid.columns)]
    }

    fn description(&self, variable: Variable, frame: &Frame) -> Value {
        let dimension = |(name, length): (&'static str, usize)| match name {
            "y" | "x" => (name, length as u32, self.chunk.min(length as u32)),
            "layer" => (name, length as u32, length as u32),
            "time" => (name, length as u32, 1),
            _ => (name, length as u32, u32::from(CHUNK_SYSTEMS).min(length as u32)),
        };
        let (names, shape, chunk): (Vec<_>, Vec<_>, Vec<_>) =
            frame.dimensions(variable, &self.when).into_iter().map(dimension).collect();
        let mut description = arrays::raster(variable, &names, &shape, &chunk);
        description["attributes"] = frame.attributes(variable).into();
        description
    }
}

/// A recorded chunk's variable, and its path within that.
fn split(path: &str) -> (&str, &str) {
    path.split_once('/').filter(|&(name, _)| name != "c").unwrap_or((HEAD, path))
}

impl Writer {
    pub fn content(&self) -> &Content {
        &self.export.content
    }

    /// Writes a chunk of each variable that its pieces have. Returns their files and hashes, but for any that would be empty.
    pub fn write_chunk(&self, chunk: &Tile, pieces: &[Piece], legend: &Legend) -> Result<Vec<(String, Hash)>> {
        let Self { export, claim, state, vector } = self;
        let ([layers, rows, columns], [top, left]) = (export.chunk_shape(), [chunk.rows.start, chunk.columns.start]);
        let canvas = Tile { rows: top..top + rows, columns: left..left + columns };
        let count = |variable: Variable| variable.systems().map_or(0, |it| legend.systems(it).len());
        let group =
            |(variable, system): (Variable, u16)| (variable, (count(variable) > 0).then_some(system / CHUNK_SYSTEMS));
        let mut files = Vec::new();
        for (variable, system) in BTreeSet::from_iter(pieces.iter().flat_map(Piece::variables).map(group)) {
            let systems = system.map(|it| {
                it * CHUNK_SYSTEMS
                    ..(it * CHUNK_SYSTEMS).saturating_add(count(variable).min(CHUNK_SYSTEMS.into()) as u16)
            });
            let paint = |pieces| Piece::paint(pieces, variable, systems.clone(), &canvas, layers);
            let Some(bytes) = arrays::encode(variable, paint(pieces))? else {
                continue;
            };
            let leading = [
                export.when.dimension().map(|_| *state as u32),
                system.map(u32::from),
                variable.has_layers().then_some(0),
            ];
            let indices = leading.into_iter().flatten().chain([top, left].map(|at| at / export.chunk));
            let file = indices.fold("c".to_owned(), |file, index| format!("{file}/{index}"));
            let blank =
                if is_at_object_store(&export.store) { arrays::encode_blank(variable, paint(&[]))? } else { None };
            files.push((variable.name(), file, bytes, blank));
        }
        // Each write is mostly a wait, for two syncs or for an object store.
        let write = |(name, file, bytes, blank): &(&str, String, Bytes, Option<Bytes>)| {
            let hash =
                claim.write_while(name, file, bytes.clone(), blank.clone(), || claim.is_writing(*state, *vector))?;
            Ok((format!("{name}/{file}"), hash))
        };
        side_by_side(&files, WRITES_AT_ONCE, write).into_iter().collect()
    }
}
