//! Layered models in Zarr. The workers read the store, each its own windows, and the client never opens it.
//!
//! Where they cannot reach it, the same code runs in the client, which then sends the blocks as it would a matrix's.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_layered::{Aquifer, Budget, Summary, Window};
use freewheel_model::{BlockId, Hash, Layout, Origin, Outline, Slab, Span, Zone};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Afterwards, Call, Client, Cut, Progress, Reader, Source, blocks_at_once, transport::parse};
use crate::{
    Error, Result, blocking,
    json::{BlockBudget, Heads, Job, Selection, Store, Submission},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadBy {
    Workers,
    Client,
}

/// A model in Zarr, as far as it must be known to cut it.
#[derive(Clone, Debug)]
pub struct Layered {
    pub origin: Origin,
    pub summary: Summary,
    pub read_by: ReadBy,
}

impl Layered {
    /// For a store that this process can read. So can its workers, if they are threads of it.
    pub async fn here(store: String, read_by: ReadBy) -> Result<Self> {
        let summary = open(&store).await?.summary()?;
        Ok(Self { origin: Origin { store, step: None, after: None }, summary, read_by })
    }
}

/// Makes a layered model's blocks, wherever its store can be read.
pub(crate) struct Assembly {
    aquifer: Aquifer,
    layout: Arc<Layout>,
    /// The heads before a time step.
    past: Option<Reader>,
}

impl Assembly {
    pub async fn open(client: &Client, layout: Arc<Layout>) -> Result<Arc<Self>> {
        let Origin { store, after, .. } = origin(&layout)?;
        let (aquifer, past) = tokio::try_join!(open(store), client.result_to_follow(*after, &layout))?;
        Ok(Arc::new(Self { aquifer, layout, past }))
    }

    /// The block's rows and its right-hand side.
    pub async fn block(self: Arc<Self>, block: BlockId) -> Result<[Bytes; 2]> {
        self.with_window(block, |window| {
            let (patch, rhs) = window.assemble()?;
            Ok([patch.encode(), rhs.bytes().clone()])
        })
        .await
    }

    async fn with_window<T: Send + 'static>(
        self: Arc<Self>,
        block: BlockId,
        work: impl FnOnce(Window) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let past = match &self.past {
            Some(past) => {
                Some(past.on_patch(block, &Outline::of_tile(&self.layout, block).expect("it is a grid")).await?)
            }
            None => None,
        };
        blocking(move || work(Window::read(&self.aquifer, &self.layout, block, past)?)).await
    }
}

impl Client {
    /// For a store that the workers read, by this path.
    pub async fn layered(&self, store: String) -> Result<Layered> {
        let summary = self.ask(Call::post("/v1/stores", &Store { path: store.clone() })).await?;
        Ok(Layered { origin: Origin { store, step: None, after: None }, summary, read_by: ReadBy::Workers })
    }

    /// Finds the steady state, or the state at each time, and tells `hear` of each job's end. It stops at one that is
    /// not certified. A step is a model of its own, called `name@step`, whose unchanged blocks are not stored again.
    pub async fn simulate<E: From<Error>>(
        &self,
        mut model: Layered,
        usual: Submission,
        afterwards: Afterwards,
        mut hear: impl AsyncFnMut(Option<f64>, &Job) -> Result<(), E>,
    ) -> Result<(), E> {
        let (times, quietly) = (model.summary.times.clone(), Progress::default());
        let mut before: Option<Job> = None;
        for step in 0..times.len().max(1) {
            let (time, after) = (times.get(step).copied(), before.as_ref().map(|job| job.id));
            (model.origin.step, model.origin.after) = (time.map(|_| step as u32), after);
            let name = time.map_or_else(|| usual.model.clone(), |_| format!("{}@{step}", usual.model));
            let stored = match &before {
                None => self.load(&name, Source::Layered(model.clone()), Cut::default(), &quietly).await?,
                Some(job) => {
                    let layout = Layout::clone(&*self.layout(job.model).await?);
                    let layout = Layout { origin: Some(model.origin.clone()), ..layout };
                    self.store_layered(&name, layout, model.read_by, &quietly).await?
                }
            };
            let job = self
                .run_once("", Submission { model: stored.id.to_string(), from_job: after, ..usual.clone() })
                .await?;
            hear(time, &job).await?;
            if !job.certified {
                break;
            } else if let (Some(done), Afterwards::Discard) = (before.replace(job), afterwards) {
                self.discard(&done, true).await?;
            }
        }
        Ok(())
    }

    pub async fn heads(&self, job: u64, selection: &Selection) -> Result<Heads> {
        self.ask(Call::post(format!("/v1/jobs/{job}/heads"), selection).slow()).await
    }
}

impl Reader {
    /// Each block's part is found from the same equations that made the block, and by default where it lies.
    pub async fn budget(&self, client: &Client, read_by: ReadBy, progress: &Progress) -> Result<Budget> {
        origin(&self.layout)?;
        let here = match read_by {
            ReadBy::Client => Some(Assembly::open(client, self.layout.clone()).await?),
            ReadBy::Workers => None,
        };
        let part = async |block| match &here {
            Some(assembly) => self.block_budget(assembly.clone(), block).await,
            None => {
                let call = Call::post("/v1/budgets", &BlockBudget { job: self.job.id, block }).slow();
                self.rows.ask(block, &call, |bytes| parse(&bytes).ok()).await
            }
        };
        let parts: Vec<_> = self.layout.block_ids().map(part).collect();
        let (mut parts, mut budget, mut done) = (stream::iter(parts).buffered(blocks_at_once()), Budget::default(), 0);
        while let Some(part) = parts.try_next().await? {
            budget.merge(part);
            done += 1;
            progress.0(done, self.layout.blocks.len());
        }
        Ok(budget)
    }

    pub(crate) async fn block_budget(&self, assembly: Arc<Assembly>, block: BlockId) -> Result<Budget> {
        let (heads, rhs) = tokio::try_join!(self.values.bytes(block), self.rhs.bytes(block))?;
        let (pinned, job) = (self.rows.pinned().blob(block).hash, self.job.id);
        let budget = move |window: Window| {
            let vectors = Slab::<f64>::from_bytes(heads).zip(Slab::<f64>::from_bytes(rhs));
            let is_same = Hash::of(&window.assemble()?.0.encode()) == pinned;
            let (heads, rhs) = vectors.filter(|_| is_same).ok_or_else(|| {
                Error::conflict(format!(
                    "job {job} has other coefficients than its store: they were edited, or it has changed"
                ))
            })?;
            Ok(window.budget(&heads, &rhs)?)
        };
        assembly.with_window(block, budget).await
    }

    /// To be called where the store can be read.
    pub(crate) async fn heads(&self, selection: Selection) -> Result<Heads> {
        let aquifer = Arc::new(open(&origin(&self.layout)?.store).await?);
        if self.layout.grid != Some(aquifer.grid()) {
            return Err(Error::conflict("the model's grid has changed since it was loaded"));
        }
        let windows = selection.windows(&aquifer)?;
        let span = |range: &std::ops::Range<u32>| Some(Span::Between(range.start.into(), range.end.into()));
        let zone = |[rows, columns, layers]: &[_; 3]| Zone {
            row: span(rows),
            column: span(columns),
            layer: span(layers),
            unknown: None,
        };
        let values = self.zones(&Vec::from_iter(windows.iter().map(zone))).await?;
        blocking(move || {
            let (mut heads, mut values) = (Heads::default(), values.into_iter());
            for window in windows {
                let coordinates = [&aquifer.y.centres, &aquifer.x.centres, &aquifer.layers];
                for ((found, all), range) in
                    [&mut heads.y, &mut heads.x, &mut heads.layer].into_iter().zip(coordinates).zip(&window)
                {
                    found.extend(&all[range.start as usize..range.end as usize]);
                }
                let active = aquifer.active(window)?.into_iter();
                heads.head.extend(active.zip(&mut values).map(|(is_active, head)| is_active.then_some(head)));
            }
            Ok(heads)
        })
        .await
    }
}

pub(crate) async fn open(store: &str) -> Result<Aquifer> {
    let store = store.to_owned();
    blocking(move || Ok(Aquifer::open(&store)?)).await
}

fn origin(layout: &Layout) -> Result<&Origin> {
    let origin = layout.origin.as_ref().filter(|_| layout.grid.is_some());
    origin
        .ok_or(Error::invalid("this model was not loaded from Zarr, so it has no coordinates and no kinds of boundary"))
}
