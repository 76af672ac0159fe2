//! Layered models in Zarr. The workers read the store, each its own windows, and the client never opens it.
//!
//! Where they cannot reach it, the same code runs in the client, which then sends the blocks as it would a matrix's.

use freewheel_layered::Summary;
use freewheel_model::{Layout, Origin};

use super::{Afterwards, Call, Client, Cut, Progress, Source, assembly::open};
use crate::{
    Error, Result,
    json::{Job, Store, Submission},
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
    /// Opens a store that this process can read. So can its workers, if they are threads of it.
    pub async fn here(store: String, read_by: ReadBy) -> Result<Self> {
        let summary = open(&store).await?.summary()?;
        Ok(Self { origin: summary.origin.clone(), summary, read_by })
    }
}

impl Client {
    /// Has a worker open a store, which all the workers must find by this path.
    pub async fn layered(&self, store: String) -> Result<Layered> {
        let summary: Summary = self.ask(Call::post("/v1/stores", &Store { path: store })).await?;
        Ok(Layered { origin: summary.origin.clone(), summary, read_by: ReadBy::Workers })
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
                    let origin = layout.origin.map(|origin| Origin { step: model.origin.step, after, ..origin });
                    let layout = Layout { origin, ..layout };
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
}
