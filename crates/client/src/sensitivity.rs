//! Gradients of a steady layered model's result, by the adjoint method.
//!
//! The workers linearise the job's equations at its certified heads, and store their transpose as a model of its own. Each objective
//! is then an ordinary linear job on that model, with a certificate. Only the heads in the blocks' overlaps travel.

use std::sync::Arc;

use axum::http::Method;
use freewheel_layered::{
    results::{Content, Piece},
    sensitivity::{Gauge, Gradient, Objective, Parameter, Pool, Weights, adjoint_layout, aquifer_of},
};
use freewheel_model::{BlockId, Hash, Span, Tile, Zone, kind::groundwater::FaceRule};
use freewheel_protocol::Difference;
use futures::{StreamExt, TryStreamExt, future, stream};
use serde_json::json;

use super::{
    Call, Client, MadeRhs, Progress, ReadBy, Reader, RhsOrder, assembly::origin, derived::Label, holders::Holders,
    pieces::Rims, pinning::Sources, transport::parse,
};
use crate::{
    Error, ErrorKind, Result, blocking,
    json::{Changed, Gauging, GetGradient, GetPools, Job, JobRequest, Measure, Recipe, Tombstone, Which},
};

/// Each takes a round trip and a few milliseconds, so only the sockets limit this.
const GAUGINGS_AT_ONCE: usize = 256;
/// These two keep a request within what a worker accepts.
const HEADS_AT_ONCE: usize = 10_000;
const MOST_CELLS: usize = 150_000;

/// An adjoint's result, and its values along the edges of some tiles.
pub(super) struct Adjoint<'a> {
    gradient: &'a Arc<Gradient>,
    reader: Arc<Reader>,
    rims: Rims,
}

impl Client {
    /// An objective's heads and then its flows, in a job's result.
    pub async fn measure(&self, job: u64, objective: &Objective) -> Result<Vec<Measure>> {
        objective.check()?;
        let heads =
            objective.heads.chunks(HEADS_AT_ONCE).map(|heads| Objective { heads: heads.into(), flows: Vec::new() });
        let (flows, mut measures) = (Objective { heads: Vec::new(), flows: objective.flows.clone() }, Vec::new());
        for part in Vec::from_iter(heads.chain([flows]).filter(|part| !part.is_empty())) {
            measures
                .extend(self.ask::<Vec<Measure>>(Call::post(format!("/v1/jobs/{job}/measures"), &part).slow()).await?);
        }
        Ok(measures)
    }

    /// Returns once the adjoint job for these weights is acknowledged. Asked again, it finds the same job, unless that has failed.
    /// It also tells whether the job is new.
    pub async fn submit_adjoint(
        &self,
        forward: &Reader,
        weights: &Weights,
        options: &JobRequest,
    ) -> Result<(Job, bool)> {
        forward.check_has_gradient()?;
        if weights.heads.len() > MOST_CELLS {
            return Err(Error::invalid(format!(
                "a gradient's screens may cross at most {MOST_CELLS} cells; add up those of several parts"
            )));
        }
        let (of, options) = (json!([forward.job.id, forward.hash()]), options.options_only());
        let key = self.own(format!(
            "adjoint-{}-{:.24}",
            forward.job.id,
            Hash::of(json!([of, weights, options]).to_string().as_bytes())
        ));
        let mut must_be_made = false;
        match self.job_with_key(&key).await? {
            Some(job) if job.state.has_ended() && !job.certified => self.delete(format!("/v1/jobs/{}", job.id)).await?,
            Some(job) if job.missing_blocks.is_empty() => return Ok((job, false)),
            // Making them again restores any blocks that were lost.
            found => must_be_made = found.is_some(),
        }
        let is_new = !must_be_made;
        let (tombstone, parent) = (Call::get("/v1/tombstone").query([("key", &key)]), forward.model.to_string());
        let (tombstone, parent) = tokio::try_join!(self.ask::<Tombstone>(tombstone), self.model(&parent))?;
        let submission = JobRequest {
            key: Some(key.clone()),
            replaces: tombstone.deleted_job,
            follows: Some(tombstone.version),
            ..options
        };
        let label = Label::derived(self, &parent, &submission, Difference::Adjoint, &of);
        let layout = Arc::new(adjoint_layout(&forward.layout));
        let [rows, rhs] =
            [None, Some(Arc::new(weights.clone()))].map(|weights| Recipe::Adjoint { job: forward.job.id, weights });
        let mut patience = self.patience();
        loop {
            let model = match self.model(&label.name).await {
                Ok(model) if !must_be_made => model,
                Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
                _ => {
                    self.store_made(&label, (*layout).clone(), &rows, &Sources::default(), &Progress::default()).await?
                }
            };
            let submission = &JobRequest { model: model.id.to_string(), ..submission.clone() };
            let order = RhsOrder { maker: self, model: model.id, key: &key, layout: &layout, recipe: &rhs, past: None };
            let post = |MadeRhs { rhs, .. }| async move {
                self.ask_once(&Call::post("/v1/jobs", &JobRequest { rhs: Some(rhs), ..submission.clone() })).await
            };
            let submit = || self.submit_made(order, future::ok(Sources::default()), post);
            let error = match self.until_uploaded(submit).await {
                Ok(job) => return Ok((job, is_new)),
                Err(error) => error,
            };
            // Another gradient of the same result may have discarded the model, or its only copy of a block has been lost.
            must_be_made = matches!(error.kind, ErrorKind::NotFound | ErrorKind::Storage);
            if must_be_made && self.status(forward.job.id).await.is_ok() {
                patience.endure(Error::unavailable(error)).await?;
            } else if error.is_passing() {
                return Err(error);
            } else {
                return self.discard_adjoint_model(model.id).await.and(Err(error));
            }
        }
    }

    /// Deletes an adjoint job. If it is the last that is wanted, its model goes too, unless another job uses that.
    pub async fn discard_adjoint(&self, job: &Job, is_last: bool) -> Result<()> {
        self.delete(format!("/v1/jobs/{}", job.id)).await?;
        if is_last { self.discard_adjoint_model(job.model).await } else { Ok(()) }
    }

    async fn discard_adjoint_model(&self, model: u64) -> Result<()> {
        match self.delete(format!("/v1/models/{model}")).await {
            Err(Error { kind: ErrorKind::Conflict, .. }) => Ok(()),
            outcome => outcome,
        }
    }
}

impl Reader {
    /// All that a gradient of this result can be by. Any model may be given recharge and wells.
    pub fn parameters(&self) -> Vec<Parameter> {
        Parameter::of(&self.layout, self.job.changes.as_ref().map_or(&[], |it| &it.changes))
    }

    /// What the job changed in its model's store, if the ground is to be read from that.
    fn changes(&self, reads_ground: bool) -> Result<Changed> {
        match self.job.changes.as_deref().filter(|_| reads_ground) {
            Some(Changed { is_abridged: true, .. }) => Err(Error::invalid(format!(
                "job {} has too many changes for its record, so its conductivities are not known; give them as a field",
                self.job.id
            ))),
            changed => Ok(changed.cloned().unwrap_or_default()),
        }
    }

    pub fn check_has_gradient(&self) -> Result<()> {
        let job = self.job.id;
        if origin(&self.layout)?.step.is_some() {
            Err(Error::invalid(format!("job {job} is a time step, and only a steady state has a gradient")))
        } else if self.stored.face_rule != FaceRule::Capped && self.layout.nonlinear.is_some() {
            Err(Error::invalid(format!(
                "job {job} has uncapped faces; load its model and solve it again for a gradient"
            )))
        } else {
            Ok(())
        }
    }

    /// To be called where the store can be read.
    pub async fn measure(&self, objective: Objective) -> Result<Vec<Measure>> {
        self.check_has_gradient()?;
        let (layout, objective) = (self.layout.clone(), Arc::new(objective));
        let wanted = objective.clone();
        let changed = self.changes(objective.heads.iter().any(|it| it.layer.is_none()))?;
        let sources = Sources::of_model(&layout).and_fields(&changed);
        let (gauges, readings) = blocking(move || {
            let aquifer = aquifer_of(&layout, &changed.multipliers, &changed.changes)?;
            Ok((wanted.gauges(&aquifer, &layout)?, aquifer.readings_of_screens()?))
        })
        .await?;
        self.values.client.hold(&readings, &sources, &self.layout, ReadBy::Workers).await?;
        let zone = |(cell, _): &([u32; 3], f64)| {
            let [row, column, layer] = cell.map(|at| Some(Span::One(at.into())));
            Zone { row, column, layer, unknown: None }
        };
        let zones = Vec::from_iter(gauges.heads.iter().flatten().map(zone));
        let (heads, flows) = tokio::try_join!(self.zones(&zones), self.gauge(&gauges.flows))?;

        let (mut heads, mut measures) = (heads.into_iter(), Vec::new());
        for (head, taps) in objective.heads.iter().zip(gauges.heads) {
            let Some(found) = heads.by_ref().take(taps.len()).collect::<Option<Vec<_>>>().filter(|it| !it.is_empty())
            else {
                return Err(head.borehole()?.refuse("observation", "is in no active cell").into());
            };
            let value = taps.iter().zip(&found).map(|((_, share), head)| share * head).sum();
            let screens = taps.iter().zip(&found).map(|(&(cell, share), head)| (cell, share * (head - value)));
            let screens = screens.filter(|_| taps.len() > 1).collect();
            measures.push(Measure { value, weights: Weights { heads: taps, screens, ..Weights::default() } });
        }
        for ((flow, gauge), value) in objective.flows.iter().zip(gauges.flows).zip(flows) {
            let name = || objective.names().nth(measures.len()).unwrap_or_default();
            let lacking =
                || Error::invalid(format!("no cell of the flow {:?} exchanges water with {}", name(), flow.boundary));
            let value = value.ok_or_else(lacking)?;
            measures.push(Measure { value, weights: Weights { flows: vec![(gauge, 1.0)], ..Weights::default() } });
        }
        Ok(measures)
    }

    /// Each flow, unless no cell has its boundary. A block's part is summed where it lies.
    async fn gauge(&self, gauges: &[Gauge]) -> Result<Vec<Option<f64>>> {
        let part = async |(block, near): (BlockId, Vec<usize>)| -> Result<_> {
            let gauges = near.iter().map(|&at| gauges[at].clone()).collect();
            let call = Call::post("/v1/gaugings", &Gauging { of: self.stored(block), gauges }).slow();
            let flows: Vec<Option<f64>> = self.rows.ask_home_first(block, &call, |bytes| parse(&bytes).ok()).await?;
            Ok(near.into_iter().zip(flows))
        };
        let near = |block| {
            let meets = |&at: &usize| {
                self.layout.tile(block).is_some_and(|(_, own)| gauges[at].tile.intersection(own).area() > 0)
            };
            Some((block, Vec::from_iter((0..gauges.len()).filter(meets)))).filter(|(_, near)| !near.is_empty())
        };
        let parts = Vec::from_iter(self.layout.block_ids().filter_map(near).map(part));
        // In order, so that the sums are the same to the bit each time, and with them the adjoint job's key.
        let (mut parts, mut flows) = (stream::iter(parts).buffered(GAUGINGS_AT_ONCE), vec![None; gauges.len()]);
        while let Some(part) = parts.try_next().await? {
            part.filter_map(|(at, flow)| Some((at, flow?)))
                .for_each(|(at, flow)| *flows[at].get_or_insert(0.0) += flow);
        }
        Ok(flows)
    }

    /// What a gradient by these parameters has for its [`Gradient::ponds`].
    pub async fn shared_ponds(&self, parameters: &[Parameter]) -> Result<Vec<u64>> {
        let tiles = Vec::from_iter(self.layout.blocks.iter().filter_map(|block| block.tile.clone()));
        if self.layout.nonlinear.is_none() || tiles.len() < 2 || !parameters.contains(&Parameter::Recharge) {
            return Ok(Vec::new());
        }
        let rims = self.rims(&tiles).await?;
        let ask = async |block: BlockId| -> Result<Vec<Pool>> {
            let get = GetPools { of: self.stored(block), around: self.around(block, &rims) };
            let body = postcard::to_stdvec(&get).expect("it is plain data");
            let call = Call::new(Method::POST, "/v1/pools").bulk(body.into());
            self.rows.ask_home_first(block, &call, |bytes| parse(&bytes).ok()).await
        };
        let asked = Vec::from_iter(self.layout.block_ids().map(ask));
        Ok(Pool::of_shared_ponds(&stream::iter(asked).buffer_unordered(GAUGINGS_AT_ONCE).try_concat().await?))
    }

    /// What the pieces of these windows need besides the heads, if they are of a gradient.
    pub(super) async fn adjoint_for<'a>(
        &'a self,
        content: &'a Content,
        windows: &[Tile],
    ) -> Result<Option<Adjoint<'a>>> {
        let Content::Gradient(gradient) = content else { return Ok(None) };
        let ((job, hash), client) = (gradient.adjoint, &self.values.client);
        let mut last = self.adjoint.lock().await;
        let reader = match last.clone().filter(|it| it.job.id == job) {
            Some(reader) => reader,
            None => {
                // The model's own rows say the same of where each cell is, and are quicker to read.
                let rows = Holders::new(client, &self.layout, self.rows.pinned().clone())?;
                last.insert(Arc::new(Reader { rows, ..client.reader(job, Which::default()).await? })).clone()
            }
        };
        drop(last);
        if reader.hash() != hash || reader.layout.blocks != self.layout.blocks {
            return Err(Error::conflict(format!("job {job} is not an adjoint of job {}", self.job.id)));
        }
        Ok(Some(Adjoint { gradient, rims: reader.rims(windows).await?, reader }))
    }

    /// One block's piece of each of some windows within its tile.
    pub(super) async fn pieces_of_gradient(
        &self,
        block: BlockId,
        adjoint: &Adjoint<'_>,
        windows: &[Tile],
        rims: &Rims,
    ) -> Result<Vec<Piece>> {
        let get = GetGradient {
            of: self.stored(block),
            adjoint: adjoint.reader.values.pinned().blob(block),
            gradient: adjoint.gradient.clone(),
            changed: json!(self.changes(adjoint.gradient.parameters.iter().any(|it| it.is_conductivity()))?)
                .to_string(),
            around: [self.around(block, rims), self.around(block, &adjoint.rims)],
            windows: windows.into(),
        };
        let (wanted, body) = (windows.len(), postcard::to_stdvec(&get).expect("it is plain data"));
        let call = Call::new(Method::POST, "/v1/gradients").bulk(body.into());
        self.rows.ask_home_first(block, &call, move |bytes| Piece::decode(bytes).filter(|it| it.len() == wanted)).await
    }
}
