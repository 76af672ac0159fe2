//! A transient model whose steps its caller takes one by one, with values of its own in one window.
//!
//! Each solve is an ordinary job from the certified heads before it. What has been set goes with it as changes.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freewheel_layered::{
    Change, Input, Inputs, Sheet,
    results::{Content, Frame, Piece, Variable, WellFlows},
};
use freewheel_model::{BlockId, Hash, Origin, Slab, Tile};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;

use super::{Call, Client, Cut, Layered, Progress, Reader, SheetHolders, Source, Vectors, blocks_at_once, fresh_key};
use crate::{
    Error, ErrorKind, Result, blocking,
    json::{GetInput, Job, JobRequest, Model, Which},
};

/// Of the store's own values, in one answer.
const CELLS_AT_ONCE: u64 = 1 << 22;
/// Of the jobs that are being deleted while the steps go on.
const MOST_DISCARDS: usize = 16;

pub struct Coupling {
    client: Client,
    origin: Origin,
    pub model: Model,
    pub frame: Frame,
    pub window: Tile,
    pub inputs: Inputs,
    /// The model's name, and the options of each job.
    each: JobRequest,
    holders: SheetHolders,
    /// By the place of their input. They are kept in case a worker loses them.
    sheets: BTreeMap<(usize, BlockId), (Hash, Bytes)>,
    /// Those that workers are thought to hold.
    sent: BTreeMap<(usize, BlockId), Hash>,
    /// By their keys. A submission whose answer was not heard has no number, but may have become a job.
    jobs: BTreeMap<String, Option<u64>>,
    /// Each gives its job back if it fails.
    discards: JoinSet<Option<(String, Option<u64>)>>,
    reader: Option<Reader>,
}

/// One array of a result.
#[derive(Clone, Copy)]
pub enum Wanted {
    /// In one system, or else summed over all.
    Map(Variable, Option<u16>),
    FlowByWell,
}

impl Coupling {
    /// Stores the model under the name in `each`, unless it is there. `ends` are those of the window along y and x.
    pub async fn open(client: Client, store: &Layered, each: JobRequest, ends: [Option<[f64; 2]>; 2]) -> Result<Self> {
        if store.summary.times.is_empty() {
            return Err(Error::invalid("only a model with a coordinate time can be coupled"));
        }
        let frame = store.chart(&client).frame().await?;
        let (window, origin) = (frame.window(ends)?, Origin { step: Some(0), ..store.origin.clone() });
        let inputs = client.ask(Call::post("/v1/inputs", &origin)).await?;
        let source = Source::Layered(Layered { origin: origin.clone(), ..store.clone() });
        let model = client.load(&each.model, source, Cut::default(), &Progress::default()).await?;
        let holders = Self::holders(&client, model.id).await?;
        let (sheets, sent, jobs, discards, reader) = Default::default();
        Ok(Self { client, origin, model, frame, window, inputs, each, holders, sheets, sent, jobs, discards, reader })
    }

    async fn holders(client: &Client, model: u64) -> Result<SheetHolders> {
        let (layout, rows) = tokio::try_join!(client.layout(model), client.rows(model))?;
        SheetHolders::new(client, &layout, rows)
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// See [`Aquifer::values_of`](freewheel_layered::Aquifer::values_of).
    pub async fn stored_values(&self, variable: &str, system: u16, step: u32) -> Result<Vec<f64>> {
        let is_table = ["well_", "observation_"].iter().any(|table| variable.starts_with(table));
        let (Tile { rows, columns }, area) = (&self.window, self.window.area() as usize);
        let at_once = CELLS_AT_ONCE / (columns.len() * self.frame.layers.len()) as u64;
        let (at_once, mut all) = (at_once.max(1) as u32, Vec::new());
        for first in rows.clone().step_by(at_once as usize) {
            let window = Tile { rows: first..rows.end.min(first + at_once), columns: columns.clone() };
            let (strip, start) = (window.area() as usize, self.window.index(first, columns.start));
            let get = GetInput { origin: self.origin.clone(), variable: variable.into(), system, step, window };
            let call = &Call::post("/v1/inputs/values", &get).slow();
            let ask = async || {
                let endpoint = self.client.endpoint();
                let answer = self.client.bytes_from(endpoint.api, call).await;
                answer.inspect_err(|error| _ = error.is_passing().then(|| endpoint.give_up()))
            };
            let values = Slab::<f64>::from_bytes(self.client.persist(&ask).await?);
            let values = values.filter(|it| is_table || it.len() % strip == 0);
            let values = values.ok_or_else(|| Error::conflict("a worker gave values of another shape"))?;
            if is_table {
                return Ok(values.to_vec());
            }
            all.resize(values.len() / strip * area, 0.0);
            all.chunks_mut(area)
                .zip(values.chunks(strip))
                .for_each(|(to, it)| to[start..][..strip].copy_from_slice(it));
        }
        Ok(all)
    }

    /// For all later solves, in the input at this place. Where a value is NaN, the store's own holds.
    pub async fn set(&mut self, input: usize, values: Slab<f64>) -> Result<()> {
        let Input { variable, .. } = self.inputs.inputs.get(input).ok_or(Error::invalid("there is no such input"))?;
        let (layout, variable, window) = (self.holders.layout.clone(), variable.clone(), self.window.clone());
        let cut = move || {
            let sheets = Sheet::cut(&layout, &variable, &window, &values)?;
            let encoded = sheets.into_iter().map(|(block, sheet)| (block, sheet.encode()));
            Ok(Vec::from_iter(encoded.map(|(block, bytes)| ((input, block), (Hash::of(&bytes), bytes)))))
        };
        let sheets = blocking(cut).await?;
        self.sheets.retain(|&(own, _), _| own != input);
        self.sheets.extend(sheets);
        Ok(())
    }

    /// Returns the job as it has ended, certified or not. `past` is that of the step before.
    pub async fn solve(&mut self, step: u32, past: Option<u64>) -> Result<Job> {
        let change = |(at, input): (usize, &Input)| {
            let own = self.sheets.iter().filter(|((own, _), _)| *own == at);
            let sent = Vec::from_iter(own.map(|(&(_, block), &(hash, _))| (block, hash)));
            (!sent.is_empty()).then(|| Change::to_sent(input, sent))
        };
        let (key, changes) = (fresh_key(), self.inputs.inputs.iter().enumerate().filter_map(change).collect());
        let request =
            JobRequest { key: Some(key.clone()), time_step: Some(step), from_job: past, changes, ..self.each.clone() };
        self.jobs.insert(key.clone(), None);
        let mut restarts = None;
        loop {
            self.send_sheets().await?;
            match self.client.run(request.clone(), &Vectors::default(), false, |_| {}).await {
                Err(error) if error.is_of_a_lost_sheet() => self.client.begin_again(&mut restarts, error).await?,
                outcome => return outcome.inspect(|job| _ = self.jobs.insert(key, Some(job.id))),
            }
            // The blocks may have other homes by now, even at other sites.
            self.holders = Self::holders(&self.client, self.client.model(&self.each.model).await?.id).await?;
            self.sent.clear();
        }
    }

    /// Those that have changed. Two inputs may have the same bytes, which neither may then take away.
    async fn send_sheets(&mut self) -> Result<()> {
        let wanted = BTreeSet::from_iter(self.sheets.values().map(|&(hash, _)| hash));
        let changed = self.sheets.iter().filter(|(place, (hash, _))| self.sent.get(place) != Some(hash));
        let sends = Vec::from_iter(changed.map(|(place @ &(_, block), (hash, bytes))| {
            let former = self.sent.get(place).copied().filter(|it| !wanted.contains(it));
            self.holders.send(block, *hash, bytes.clone(), former)
        }));
        stream::iter(sends).buffer_unordered(blocks_at_once()).try_collect::<()>().await?;
        self.sent = self.sheets.iter().map(|(&place, &(hash, _))| (place, hash)).collect();
        Ok(())
    }

    pub async fn reader(&mut self, job: u64) -> Result<&Reader> {
        let reader = match self.reader.take().filter(|it| it.job.id == job) {
            Some(reader) => reader,
            None => self.client.reader(job, Which::default()).await?,
        };
        Ok(self.reader.insert(reader))
    }

    /// Each within the window, by layer, row and column. A well outside it has NaN.
    pub async fn read(&mut self, job: u64, wanted: Vec<Wanted>) -> Result<Vec<Vec<f64>>> {
        let variable = |it: &Wanted| if let Wanted::Map(variable, _) = *it { variable } else { Variable::WELL_FLOW };
        let content = Content::Only(BTreeSet::from_iter(wanted.iter().map(variable)).into_iter().collect());
        let (window, layers, wells) = (self.window.clone(), self.frame.layers.len() as u32, self.inputs.wells.len());
        let reader = self.reader(job).await?;
        reader.grid_for(&content).await?;
        let pieces = reader.pieces(&content, std::slice::from_ref(&window)).await?.remove(0);
        let paint = move |wanted| match wanted {
            Wanted::Map(variable, system) => {
                Piece::paint(&pieces, variable, system.map(|it| it..it + 1), &window, layers)
            }
            Wanted::FlowByWell => {
                let rates = WellFlows::of(&pieces).rates;
                (0..wells as u32).map(|well| rates.get(&well).copied().unwrap_or(f64::NAN)).collect()
            }
        };
        blocking(move || Ok(wanted.into_iter().map(paint).collect())).await
    }

    /// Has all its other jobs deleted, in the background unless that has fallen behind.
    pub async fn keep_only(&mut self, kept: &[u64]) {
        self.await_discards(MOST_DISCARDS).await;
        for (key, id) in self.jobs.extract_if(.., |_, id| !id.is_some_and(|id| kept.contains(&id))) {
            let client = self.client.clone();
            self.discards.spawn(async move { client.discard(&key, id).await.err().map(|_| (key, id)) });
        }
    }

    async fn await_discards(&mut self, most_left: usize) {
        while let Some(ended) = match self.discards.len() > most_left {
            true => self.discards.join_next().await,
            false => self.discards.try_join_next(),
        } {
            self.jobs.extend(ended.ok().flatten());
        }
    }

    /// Deletes all its jobs but those that are `kept`, and the model too if that is its `own`.
    pub async fn close(mut self, kept: &[u64], is_own: bool) -> Result<()> {
        self.keep_only(kept).await;
        self.await_discards(0).await;
        for (key, &id) in self.jobs.iter().filter(|(_, id)| !id.is_some_and(|id| kept.contains(&id))) {
            self.client.discard(key, id).await?;
        }
        // A model that was moved has twins of the same name.
        let is_spent = |it: &Model| is_own && it.name == self.each.model;
        for model in self.client.models().await?.into_iter().rev().filter(is_spent) {
            self.client.delete_model(&model.id.to_string()).await?;
        }
        Ok(())
    }
}

impl Client {
    async fn discard(&self, key: &str, id: Option<u64>) -> Result<()> {
        let id = match id {
            Some(id) => id,
            None => {
                let Some(job) = self.job_with_key(key).await? else { return Ok(()) };
                match self.cancel(job.id).await {
                    // It has ended by itself.
                    Ok(_) | Err(Error { kind: ErrorKind::Conflict | ErrorKind::Invalid, .. }) => job.id,
                    Err(error) => return Err(error),
                }
            }
        };
        self.delete(format!("/v1/jobs/{id}")).await
    }
}
