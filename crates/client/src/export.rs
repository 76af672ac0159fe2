//! Having the workers write a grid's result as Zarr. The client only says who writes what, and gets back hashes.
//!
//! Each chunk goes to the site that has most of its cells, and there to the home of the block that has most. So all that
//! crosses between sites is the lesser part of each chunk that lies on a border between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Instant,
};

use freewheel_layered::{
    Dates, Export, Record, Writer,
    results::{Content, Timetable, WellFlows, When},
};
use freewheel_model::{BlockId, Grid, Hash, Layout, Tile};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use serde_json::{Map, Value, json};

use super::{Call, Client, Prepared, Progress, Reader, Saved, transport::parse};
use crate::{
    Error, Result, blocking,
    json::{ExportOrder, ExportPart, Which, Written},
};

/// No bulk passes through the client, so only its sockets limit this.
const ORDERS_AT_ONCE: usize = 256;
/// Keeps an order small, and a worker's death from undoing much.
const GROUPS_PER_ORDER: usize = 32;
/// While one group is being compressed, another is read and a third written.
const GROUPS_AT_ONCE: usize = 3;

/// Where and how a result is to be written.
#[derive(Clone, Debug)]
pub struct Destination {
    /// A path or an `s3://` address, as the workers see it.
    pub store: String,
    /// The rows and columns of a chunk.
    pub chunk: u32,
    pub content: Content,
    /// Whether each site has a place of its own by that name, which is to get only its own chunks.
    // Off by default: see `ZarrOutput::by_site` in crates/cli/src/commands/options/zarr_output.rs.
    pub is_by_site: bool,
}

/// One result's place in the store of a simulation.
#[derive(Clone, Debug)]
pub struct TimeSlot {
    /// What tells this simulation from any other. It is the same when the simulation is taken up again.
    pub simulation: Value,
    /// The same, but also once the simulation has grown.
    pub lineage: Value,
    /// Empty if the model is steady.
    pub times: Vec<f64>,
    /// The number of the step at each.
    pub steps: Vec<u32>,
    /// Whether the last of those was asked for, and is not kept just for being the last.
    pub wants_last_time: bool,
    pub dates: Option<Dates>,
    pub index: usize,
    /// What the caller takes the states before this one to be. Another run may have taken them over since.
    pub earlier: Vec<KnownAs>,
}

impl TimeSlot {
    /// The only one of a steady result, which may be solved again for whoever asks the same.
    pub fn steady(asked: Value) -> Self {
        Self {
            simulation: asked,
            lineage: Value::Null,
            times: Vec::new(),
            steps: Vec::new(),
            wants_last_time: false,
            dates: None,
            index: 0,
            earlier: Vec::new(),
        }
    }
}

/// What a state of a store was written from.
#[derive(Clone, Copy, Debug)]
pub enum KnownAs {
    Vector(Hash),
    /// One that has been deleted.
    Job(u64),
    Unknown,
}

impl KnownAs {
    fn attributes(self) -> Map<String, Value> {
        Map::from_iter(match self {
            Self::Vector(hash) => Some(("vector_hash".into(), json!(hash))),
            Self::Job(job) => Some(("job".into(), json!(job))),
            Self::Unknown => None,
        })
    }
}

/// One place that is written to.
#[derive(Clone)]
struct Place {
    /// A block whose holders can reach it.
    block: BlockId,
    nonce: u64,
    /// Where it was claimed, if each site has its own.
    site: Option<String>,
}

impl Place {
    /// Whichever a holder of this block sees.
    fn near(block: BlockId) -> Self {
        Self { block, nonce: 0, site: None }
    }
}

/// A step that is written last, since it takes the place of one that its store still shows.
pub struct Postponed {
    job: u64,
    state: usize,
    previous: Vec<Map<String, Value>>,
}

impl Destination {
    /// Refuses a place that is taken, or that this process cannot write. For a result that is yet to be solved on this machine.
    pub async fn check_here(&self, grid: Grid, slot: Option<TimeSlot>) -> Result<()> {
        let export = self.export(grid, slot, None);
        blocking(move || Ok(export.check_place()?)).await
    }

    /// A slot with no times is for the result of one `reader`.
    fn export(&self, grid: Grid, slot: Option<TimeSlot>, reader: Option<&Reader>) -> Export {
        let lineage = slot.as_ref().filter(|slot| !slot.times.is_empty());
        let steps = lineage.map(|slot| slot.steps.clone()).unwrap_or_default();
        let own_times = match lineage {
            Some(slot) => Some(Timetable { dates: slot.dates.clone(), ..Timetable::default() }),
            None => reader.and_then(|it| it.job.timetable.as_deref().cloned()),
        };
        let lineage = lineage
            .map(|it| Hash::of(json!([it.lineage, self.chunk, self.is_by_site, self.content]).to_string().as_bytes()));
        let (identity, times, wants_last_time) = match slot {
            Some(TimeSlot { simulation, times, wants_last_time, .. }) => {
                (simulation, (!times.is_empty()).then_some(times), wants_last_time)
            }
            None => (json!(reader.map(|it| (it.job.id, it.hash()))), None, false),
        };
        let token = Hash::of(json!([identity, times, self.chunk, self.is_by_site]).to_string().as_bytes());
        let Self { store, chunk, content, is_by_site } = self.clone();
        let token = match &content {
            _ if content.is_heads() => token,
            // Its adjoint may be solved again, which the state's source tells.
            Content::Gradient(gradient) => Hash::of(json!([token, gradient.parameters]).to_string().as_bytes()),
            _ => Hash::of(json!([token, content]).to_string().as_bytes()),
        };
        let when = times.map_or_else(|| reader.map_or(When::Steady, Reader::when), When::Along);
        let sites = Vec::new();
        Export {
            store,
            token,
            lineage,
            wants_last_time,
            steps,
            grid,
            chunk,
            when,
            own_times,
            content,
            is_by_site,
            sites,
        }
    }
}

impl Client {
    /// Refuses a store that a simulation could not write, before that takes the place of the one which wrote it.
    pub async fn check_store(&self, prepared: &Prepared, to: &Destination, slot: Option<TimeSlot>) -> Result<()> {
        let (Some(grid), Some(_)) = (prepared.layout.grid, &slot) else { return Ok(()) };
        let (export, model) = (to.export(grid, slot, None), prepared.first.id);
        let call =
            Call::post("/v1/exports", &ExportOrder { export, model, nonce: 0, site: None, part: ExportPart::Check })
                .slow();
        let mut patience = self.patience();
        loop {
            match self.ask::<Result<Written>>(call.clone()).await.flatten() {
                Err(error) => patience.endure(error).await?,
                Ok(_) => return Ok(()),
            }
        }
    }
}

impl Reader {
    /// Refuses a place that [`Self::export`] would find taken, or could not write. Changes nothing.
    pub async fn check_export(&self, to: &Destination, slot: Option<TimeSlot>) -> Result<()> {
        let export = to.export(self.grid_for(&to.content).await?, slot, Some(self));
        for place in self.places(&export).await? {
            self.order(place, &export, ExportPart::Check).await?;
        }
        Ok(())
    }

    /// Writes this vector as a store of its own.
    pub async fn export(&self, to: &Destination, slot: Option<TimeSlot>, progress: &Progress) -> Result<()> {
        self.export_step(to, slot, &mut None, progress).await.map(drop)
    }

    /// Writes it as one time of a store, which is finished with its last. All steps are given the same `postponed`.
    pub async fn export_step(
        &self,
        to: &Destination,
        slot: Option<TimeSlot>,
        postponed: &mut Option<Postponed>,
        progress: &Progress,
    ) -> Result<Saved> {
        let earlier = slot.iter().flat_map(|slot| slot.earlier.iter().copied());
        let known = Vec::from_iter(earlier.chain([KnownAs::Vector(self.hash())]));
        let state = slot.as_ref().map_or(0, |slot| slot.index);
        let mut export = to.export(self.grid_for(&to.content).await?, slot, Some(self));
        let unclaimed = self.places(&export).await?;
        export.sites.extend(unclaimed.iter().filter_map(|place| place.site.clone()));
        let is_last = state + 1 == export.states();
        let places = match self.left_to_finish(&export, &unclaimed).await? {
            Some(places) => places,
            None => {
                // Those before the last that this run has written were looked at then.
                let earlier = &known[..known.len() - 1];
                let since = earlier.iter().rposition(|it| !matches!(it, KnownAs::Job(_))).unwrap_or(0);
                let previous = Vec::from_iter(earlier[since..].iter().map(|it| it.attributes()));
                let Some(places) =
                    self.write_everywhere(&export, &unclaimed, (state, previous.clone()), is_last, progress).await?
                else {
                    *postponed = Some(Postponed { job: self.job.id, state, previous });
                    return Ok(Saved::WithTheLast);
                };
                if let Some(Postponed { job, state, previous }) = postponed.take_if(|_| is_last) {
                    let reader = self.values.client.reader(job, Which::default()).await?;
                    reader.write_everywhere(&export, &unclaimed, (state, previous), true, progress).await?;
                }
                places
            }
        };
        // The sites' places may be the same after all, so they are finished in turn.
        for place in places.iter().filter(|_| is_last) {
            let expected = known.iter().map(|it| it.attributes()).collect();
            self.order(place.clone(), &export, ExportPart::Finish { expected }).await?;
        }
        Ok(Saved::Already)
    }

    /// The one place, or each site's. A store that has been begun keeps its sites, and a new one gets those that answer now.
    async fn places(&self, export: &Export) -> Result<Vec<Place>> {
        let mut firsts = BTreeMap::new();
        for (site, block) in self.rows.serving_sites().await?.into_iter().zip(self.layout.block_ids()) {
            firsts.entry(site).or_insert(block);
        }
        if !export.is_by_site {
            return Ok(firsts.into_values().take(1).map(Place::near).collect());
        }
        let survey = |&block| self.order(Place::near(block), export, ExportPart::Survey).map_ok(|it| it.sites);
        let recorded = try_join_all(Vec::from_iter(firsts.values().map(survey))).await?;
        // They differ only if the store was begun anew without a site.
        let sites = recorded.into_iter().filter(|it| !it.is_empty()).min_by_key(Vec::len).unwrap_or_default();
        let sites = if sites.is_empty() { firsts.keys().cloned().collect() } else { sites };
        let place = |site: String| match firsts.get(&site).copied().or_else(|| self.layout.blocks_at(&site).next()) {
            Some(block) => Ok(Place { block, nonce: 0, site: Some(site) }),
            None => Err(Error::conflict(format!(
                "{} has a part at {site}, where none of these heads lie; give another store",
                export.store
            ))),
        };
        sites.into_iter().map(place).collect()
    }

    /// If an earlier attempt had finished the first site's place and not every other's, those that it still holds.
    /// All their states are written, since the first is finished only then.
    async fn left_to_finish(&self, export: &Export, unclaimed: &[Place]) -> Result<Option<Vec<Place>>> {
        let mut places = Vec::new();
        if unclaimed.len() == 1 {
            return Ok(None);
        }
        for (at, place) in unclaimed.iter().enumerate() {
            let Written { has_state: is_finished, nonce, .. } =
                self.order(place.clone(), export, ExportPart::Survey).await?;
            if !is_finished && (at == 0 || nonce == 0) {
                return Ok(None);
            }
            places.extend((nonce != 0).then(|| Place { nonce, ..place.clone() }));
        }
        Ok(Some(places).filter(|places| !places.is_empty()))
    }

    /// Claims each place in turn, and sees that all have this state. `None` if it is to be written after the rest.
    async fn write_everywhere(
        &self,
        export: &Export,
        unclaimed: &[Place],
        (state, previous): (usize, Vec<Map<String, Value>>),
        has_written_the_rest: bool,
        progress: &Progress,
    ) -> Result<Option<Vec<Place>>> {
        let (mut places, vector) = (Vec::new(), export.source(self.hash()));
        for place in unclaimed {
            let Written { nonce, .. } = self.order(place.clone(), export, ExportPart::Begin).await?;
            places.push(Place { nonce, ..place.clone() });
        }
        let part = ExportPart::Open { state, vector, previous, has_written_the_rest };
        let open = |place: &Place| self.order(place.clone(), export, part.clone());
        let opened = try_join_all(Vec::from_iter(places.iter().map(open))).await?;
        if opened.iter().any(|place| place.comes_last) {
            return Ok(None);
        } else if opened.iter().all(|place| !place.has_state) {
            self.write_state(export, &places, state, progress).await?;
        } else if !opened.iter().all(|place| place.has_state) {
            let store = &export.store;
            return Err(Error::conflict(format!(
                "only some sites' {store} has these heads, from another solve; remove all"
            )));
        }
        Ok(Some(places))
    }

    async fn write_state(&self, export: &Export, places: &[Place], state: usize, progress: &Progress) -> Result<()> {
        let by_nonce = self.order_chunks(export, places, state, progress).await?;
        if by_nonce.values().map(|written| written.cells).sum::<u64>() != self.layout.active() {
            return Err(Error::conflict("the model's blocks do not cover its active cells exactly once"));
        }
        let chunks = BTreeMap::from_iter(by_nonce.values().flat_map(|written| written.chunks.clone()));
        let mut wells = WellFlows::default();
        by_nonce.values().for_each(|written| wells.merge(written.wells.clone()));
        // Sites that share a place have one nonce, and one record.
        let places = BTreeMap::from_iter(places.iter().map(|place| (place.nonce, place.clone())));
        let record = |(nonce, place)| {
            let others = by_nonce.iter().filter(|&(&other, _)| other != nonce);
            let elsewhere = BTreeSet::from_iter(others.flat_map(|(_, written)| written.chunks.keys().cloned()));
            let attributes = self.provenance(&export.content);
            let record = Record { attributes, chunks: chunks.clone(), elsewhere, wells: wells.clone() };
            self.order(place, export, ExportPart::Record { state, vector: export.source(self.hash()), record })
        };
        try_join_all(Vec::from_iter(places.into_iter().map(record))).await.map(drop)
    }

    /// What was written, by the nonce of each place.
    async fn order_chunks(
        &self,
        export: &Export,
        places: &[Place],
        state: usize,
        progress: &Progress,
    ) -> Result<BTreeMap<u64, Written>> {
        let (sites, mut by_home) = (self.rows.serving_sites().await?, BTreeMap::<_, Vec<_>>::new());
        for (block, chunks) in chunks_by_block(&self.layout, export) {
            by_home.entry((&sites[block.index()], self.rows.home(block).await?)).or_default().push((block, chunks));
        }
        // Every home's first order comes before any home's second.
        let mut batches =
            Vec::from_iter(by_home.values().flat_map(|groups| groups.chunks(GROUPS_PER_ORDER).enumerate()));
        batches.sort_by_key(|&(turn, _)| turn);
        let order = |&(_, batch): &(usize, &[(BlockId, Vec<Tile>)])| {
            let groups = batch.iter().map(|(_, chunks)| chunks.clone()).collect();
            let block = batch[0].0;
            // The first site writes for any that has no part.
            let of_site = places.iter().find(|place| place.site.iter().all(|site| *site == sites[block.index()]));
            let place = of_site.map_or_else(|| places[0].clone(), |place| Place { block, ..place.clone() });
            let nonce = place.nonce;
            self.order_all(place, export, state, groups).map_ok(move |written| (nonce, written))
        };
        let orders = Vec::from_iter(batches.iter().map(order));
        let (mut orders, mut written, mut done) =
            (stream::iter(orders).buffer_unordered(ORDERS_AT_ONCE), BTreeMap::<_, Written>::new(), 0);
        while let Some((nonce, part)) = orders.try_next().await? {
            written.entry(nonce).or_default().merge(part);
            done += 1;
            progress.0(done, batches.len());
        }
        Ok(written)
    }

    /// Orders these groups of chunks, and again whatever the worker had no time for.
    async fn order_all(&self, place: Place, export: &Export, state: usize, groups: Vec<Vec<Tile>>) -> Result<Written> {
        let mut written = Written { left: groups, ..Written::default() };
        while !written.left.is_empty() {
            let groups = std::mem::take(&mut written.left);
            let part = ExportPart::Chunks { job: self.job.id, snapshot: self.snapshot(), state, groups };
            written.merge(self.order(place.clone(), export, part).await?);
        }
        Ok(written)
    }

    /// Any worker at the block's site could do it, so if the block's home fails another of its holders is asked.
    async fn order(&self, Place { block, nonce, site }: Place, export: &Export, part: ExportPart) -> Result<Written> {
        let call =
            Call::post("/v1/exports", &ExportOrder { export: export.clone(), model: self.model, nonce, site, part });
        let hitch = Arc::new(Mutex::new(None));
        let noted = hitch.clone();
        let settled = move |bytes: bytes::Bytes| match parse::<Result<Written>>(&bytes).flatten() {
            Err(error) if error.is_passing() => {
                *noted.lock().expect("no holder panics") = Some(error);
                None
            }
            outcome => Some(outcome),
        };
        // A worker's own word says more than that none of them gave a usable answer.
        let explained = |error: Error| {
            hitch.lock().expect("no holder panics").take().filter(|_| error.is_passing()).unwrap_or(error)
        };
        self.rows.ask_listers(block, &call.slow(), settled).await.map_err(explained)?
    }

    /// The job and its certificate, as attributes.
    pub(super) fn provenance(&self, content: &Content) -> Map<String, Value> {
        let job = &self.job;
        let mut attributes = json!({
            "job": job.id, "model": job.model, "snapshot": self.snapshot(), "vector_hash": self.hash(),
            // A number, since NetCDF has no booleans among its attributes.
            "certified": u8::from(self.stored.certified),
        });
        if let Content::Gradient(gradient) = content {
            gradient.attributes().into_iter().for_each(|(name, value)| attributes[name] = value);
        }
        if let Some(report) = job.report.filter(|_| self.stored.certified).map(|report| json!(report)) {
            for name in
                ["absolute_residual", "relative_residual", "rounding_bound", "error_bound", "matrix_hash", "rhs_hash"]
            {
                attributes[name] = report[name].clone();
            }
        }
        attributes
            .as_object()
            .into_iter()
            .flatten()
            .filter(|(_, it)| !it.is_null())
            .map(|(name, it)| (name.clone(), it.clone()))
            .collect()
    }

    /// To be called at the worker that was given these chunks. Those that are not begun by `until` are left.
    pub async fn write_chunks(
        &self,
        writer: Writer,
        groups: Vec<Vec<Tile>>,
        until: Instant,
        threads: usize,
    ) -> Result<Written> {
        let writer = Arc::new(writer);
        let groups = Vec::from_iter(groups.into_iter().map(|group| self.write_group(writer.clone(), group, until)));
        let (mut groups, mut written) =
            (stream::iter(groups).buffer_unordered(GROUPS_AT_ONCE + (threads - 1) * 3 / 2), Written::default());
        while let Some(part) = groups.try_next().await? {
            written.merge(part);
        }
        Ok(written)
    }

    async fn write_group(&self, writer: Arc<Writer>, chunks: Vec<Tile>, until: Instant) -> Result<Written> {
        if Instant::now() > until {
            return Ok(Written { left: vec![chunks], ..Written::default() });
        }
        let (pieces, layout) = (self.pieces(writer.content(), &chunks).await?, self.layout.clone());
        blocking(move || {
            let mut written = Written::default();
            for (at, chunk) in chunks.iter().enumerate() {
                if at > 0 && Instant::now() > until {
                    written.left.push(chunks[at..].into());
                    break;
                }
                written.cells += pieces[at].iter().map(|piece| piece.cells).sum::<u64>();
                written.wells.merge(WellFlows::of(&pieces[at]));
                written.chunks.extend(writer.write_chunk(chunk, &pieces[at], &layout.legend)?);
            }
            Ok(written)
        })
        .await
    }
}

/// Gives each chunk that meets a tile to one block. A tile's active cells are taken to be spread evenly over it.
fn chunks_by_block(layout: &Layout, export: &Export) -> BTreeMap<BlockId, Vec<Tile>> {
    let mut shares = BTreeMap::<_, (Tile, Vec<_>)>::new();
    for (block, (_, tile)) in layout.block_ids().filter_map(|block| Some((block, layout.tile(block)?))) {
        for chunk in export.chunks_of(tile) {
            let cells = chunk.intersection(tile).area() * u64::from(layout.block(block).rows) / tile.area();
            let place = (chunk.rows.start, chunk.columns.start);
            shares.entry(place).or_insert((chunk, Vec::new())).1.push((block, cells));
        }
    }
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for (chunk, shares) in shares.into_values() {
        let at_site =
            |site| shares.iter().filter(|(it, _)| layout.site_of(*it) == site).map(|(_, cells)| cells).sum::<u64>();
        let chosen = shares.iter().max_by_key(|&&(block, cells)| (at_site(layout.site_of(block)), cells));
        chunks.entry(chosen.expect("some tile met it").0).or_default().push(chunk);
    }
    chunks
}
