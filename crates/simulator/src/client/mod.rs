//! A user of the cluster. Like the real client, it asks any worker, and asks again until it has an answer.

mod making;
mod problem;

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::{Forcing, Hash, Slab};
use freewheel_protocol::{
    BlobName, ClusterView, Dataset, DatasetId, Derivation, Guess, JobId, JobOptions, JobRecord, JobSpec, JobState,
    Manifest, Membership, ModelId, Product, Refusal, Reply, Request, Rhs, Upload,
};
use futures::future::{Either, select};
pub use problem::Problem;

use crate::{Breach, Dice, Node, Promise, Simulation, world::World};

const PATIENCE: Duration = Duration::from_secs(2);
const BACKOFF: Duration = Duration::from_millis(100);

pub struct Client {
    simulation: Simulation,
    dice: RefCell<Dice>,
    /// The worker that has just failed to answer.
    silent: Cell<Option<Node>>,
}

/// A job as its user thinks of it.
#[derive(Clone)]
pub struct Order {
    pub key: String,
    pub problem: Rc<Problem>,
    pub rhs: Source,
    pub guess: Source,
    pub options: JobOptions,
    pub member: Option<Membership>,
    pub weight: Option<freewheel_protocol::Weight>,
}

#[derive(Clone)]
pub enum Source {
    /// The model's own right-hand side, or a guess of zero.
    Default,
    File(Vec<f64>),
    /// Only for a right-hand side.
    Night(u32),
    /// Only for a guess.
    ResultOf(JobId),
    /// Only for a guess, in a chain. The job is then a time step, and its right-hand side is only its forcing.
    Predecessor,
}

impl Order {
    /// Without its vectors.
    pub(crate) fn plain_spec(&self, model: ModelId) -> JobSpec {
        let (key, options, member) = (self.key.clone(), self.options, self.member);
        JobSpec {
            key,
            model,
            rhs: Rhs::Model,
            guess: Guess::Zero,
            options,
            member,
            replaces: None,
            follows: None,
            original: member.is_none().then(|| self.key.as_str().into()),
            is_by_name: false,
            kind: Default::default(),
            inactive_wells: None,
            departure: self.weight.map(|weight| {
                let (matrix, varied_blocks, changes, timetable) = Default::default();
                freewheel_protocol::Departure { matrix, varied_blocks, changes, timetable, weight: Some(weight) }.into()
            }),
            problem: None,
        }
    }
}

impl Client {
    pub fn new(simulation: &Simulation, dice: Dice) -> Self {
        Self { simulation: simulation.clone(), dice: dice.into(), silent: Cell::default() }
    }

    /// Waits until every site has reported for duty.
    pub async fn await_cluster(&self) -> Result<(), Breach> {
        let sites = self.simulation.world().fleet.sites.len();
        while self.cluster().await?.sites.iter().filter(|site| site.machines >= 2).count() < sites {
            self.simulation.sleep(BACKOFF).await;
        }
        Ok(())
    }

    pub async fn cluster(&self) -> Result<ClusterView, Breach> {
        match self.ask(Request::Cluster).await? {
            Ok(Reply::Cluster(view)) => Ok(view),
            other => Err(unexpected("a look at the cluster", other)),
        }
    }

    pub async fn load(&self, problem: &Rc<Problem>) -> Result<ModelId, Breach> {
        self.try_to_load(problem, None).await?.map_err(|refusal| unexpected("a load", Err(refusal)))
    }

    pub(crate) async fn try_to_load(
        &self,
        problem: &Rc<Problem>,
        derivation: Option<Arc<Derivation>>,
    ) -> Result<Result<ModelId, Refusal>, Breach> {
        self.try_to_load_as(problem, derivation, None).await
    }

    pub(crate) async fn try_to_load_as(
        &self,
        problem: &Rc<Problem>,
        derivation: Option<Arc<Derivation>>,
        twin_of: Option<ModelId>,
    ) -> Result<Result<ModelId, Refusal>, Breach> {
        self.simulation.auditor().expect_model(problem, self.simulation.now());
        let (Problem { name, layout, gallery, .. }, asked_at) = (&**problem, self.simulation.now());
        let follows = Some(self.simulation.world().store.version());
        loop {
            let begin = Request::BeginLoad {
                twin_of,
                units: None,
                name: name.clone(),
                layout: layout.clone(),
                gallery: gallery.clone(),
                derivation: derivation.clone(),
                follows,
            };
            let (model, rows, rhs) = match self.ask(begin).await? {
                Ok(Reply::Loading { model, rows, rhs }) => (model, rows, rhs),
                Err(refusal) => return Ok(Err(refusal)),
                other => return Err(unexpected("a load", other)),
            };
            let mut uploaded = None;
            // Half of them stand for models from Zarr.
            if gallery.is_none() && Hash::of(&problem.row_blobs()[0]).0[0] < 128 {
                let blobs = vec![problem.row_blobs(), problem.vector_blobs(&problem.rhs, true)];
                let made = self.make(self.making(Product::Model(model), blobs)).await?;
                uploaded = made.map(|made| (made[0].manifest.clone(), made[1].manifest.clone()));
            }
            if gallery.is_none() && uploaded.is_none() {
                let rows = self.upload(problem, rows, problem.row_blobs()).await?;
                uploaded = Some((rows, self.upload(problem, rhs, problem.vector_blobs(&problem.rhs, true)).await?));
            }
            match self.ask_once(Request::FinishLoad { model, uploaded }).await? {
                // Its series may delete it at any moment.
                Ok(Reply::Model(record))
                    if derivation.is_some() && !self.simulation.auditor().catalog.models.contains_key(&record.id) =>
                {
                    return Ok(Ok(record.id));
                }
                Ok(Reply::Model(record)) => {
                    let world = self.simulation.world();
                    return self.simulation.auditor().judge_load(record.id, asked_at, &world).map(|()| Ok(record.id));
                }
                Err(Refusal::Unavailable | Refusal::UploadExpired | Refusal::Storage(_)) => {}
                other => return Err(unexpected("the end of a load", other)),
            }
        }
    }

    /// Returns once the job is acknowledged.
    pub async fn submit(&self, model: ModelId, order: &Rc<Order>) -> Result<JobRecord, Breach> {
        self.try_to_submit(model, order).await?.map_err(|refusal| unexpected("a submission", Err(refusal)))
    }

    /// Submits a paused job's order again. That is refused only if the job's user has deleted it meanwhile.
    pub async fn revive(&self, job: JobId, order: &Rc<Order>) -> Result<(), Breach> {
        match self.try_to_submit(self.load(&order.problem).await?, order).await? {
            Ok(_) => {}
            Err(Refusal::Conflict(why)) if why.contains(&format!("had job {job}, which has been deleted")) => {
                self.simulation.auditor().judge_late_repeat(job)?;
            }
            Err(refusal) => return Err(unexpected("a submission", Err(refusal))),
        }
        Ok(())
    }

    async fn try_to_submit(&self, model: ModelId, order: &Rc<Order>) -> Result<Result<JobRecord, Refusal>, Breach> {
        self.simulation.auditor().expect_job(order, self.simulation.now());
        let mut manifest = None;
        loop {
            let spec = self.specify(model, order, manifest.clone()).await?;
            match self.ask_once(Request::Submit(spec.map_err(|refusal| unexpected("an upload", Err(refusal)))?)).await?
            {
                Ok(Reply::Job(job)) => return Ok(Ok(*job)),
                Err(Refusal::ManifestWanted(guess)) => manifest = self.filed_manifest(&order.problem, guess).await?,
                Err(Refusal::Unavailable | Refusal::UploadExpired) => {}
                Err(Refusal::Storage(_)) => _ = self.load(&order.problem).await?,
                Err(refusal) => return Ok(Err(refusal)),
                other => return Err(unexpected("a submission", other)),
            }
        }
    }

    /// One try. A time step may be told its past, instead of waiting for it.
    pub(crate) async fn submit_member(
        &self,
        model: ModelId,
        order: &Rc<Order>,
        from_job: Option<JobId>,
    ) -> Result<Result<JobRecord, Refusal>, Breach> {
        self.simulation.auditor().expect_job(order, self.simulation.now());
        let (mut manifest, mut is_elsewhere) = (None, false);
        loop {
            let mut spec = match self.specify(model, order, manifest.clone()).await? {
                Ok(spec) => spec,
                Err(refusal) => return Ok(Err(refusal)),
            };
            spec.guess = from_job.map_or(spec.guess, |job| Guess::Result { job, manifest: manifest.take() });
            if let Some(job) = spec.guess.job().filter(|_| is_elsewhere) {
                spec.guess = Guess::Carried { job, copy: self.carry(job, model, order).await? };
            }
            match self.ask_once(Request::Submit(spec)).await? {
                Err(Refusal::ResultElsewhere { .. }) => is_elsewhere = true,
                Ok(Reply::Job(job)) => return Ok(Ok(*job)),
                Err(Refusal::ManifestWanted(guess)) => manifest = self.filed_manifest(&order.problem, guess).await?,
                Err(refusal) => return Ok(Err(refusal)),
                other => return Err(unexpected("a submission", other)),
            }
        }
    }

    /// Copies a job's result to where this model has its blocks, unless part of it is gone.
    async fn carry(&self, job: JobId, model: ModelId, order: &Order) -> Result<Option<Upload>, Breach> {
        let result = self.simulation.auditor().catalog.jobs[&job].result;
        let Some(result) = result.filter(|&result| !self.is_destroyed(result)) else { return Ok(None) };
        let blobs = self.simulation.auditor().fetch(result.id, &self.simulation.world()).expect("it is whole");
        self.simulation.auditor().count("results carried to other sites");
        match self.ask(Request::BeginUpload { key: order.key.clone(), model }).await? {
            Ok(Reply::Uploads { guess: dataset, .. }) => {
                Ok(Some(Upload { dataset, manifest: self.upload(&order.problem, dataset, blobs).await? }))
            }
            other => Err(unexpected("an upload", other)),
        }
    }

    /// The manifest of an archived vector, from a worker that some lead says has it.
    async fn filed_manifest(&self, problem: &Problem, vector: Dataset) -> Result<Option<Manifest>, Breach> {
        let (site, name) = (self.dice.borrow_mut().pick(&problem.layout.sites), vector.manifest_blob());
        let is_on_a_disk = |world: &World| world.nodes().any(|node| world[node].disk.synced.contains_key(&name));
        if !is_on_a_disk(&self.simulation.world()) {
            // More machines were destroyed than the promises allow. As in `fetch`, the story goes on regardless.
            return Ok(self.simulation.auditor().catalog.manifests.get(&vector.id).cloned());
        }
        let answer = self.ask_once(Request::Locate { site, dataset: vector.id, blocks: None }).await?;
        let (Ok(Reply::Locations(locations)), world) = (answer, self.simulation.world()) else { return Ok(None) };
        let mut holders = locations.iter().filter(|it| it.block == name.block).flat_map(|it| &it.copies);
        let bytes = holders.find_map(|(_, holder)| world[Node::of(holder.worker)].disk.synced.get(&name));
        let manifest = bytes.and_then(|bytes| vector.decode_manifest(bytes));
        manifest.iter().for_each(|_| self.simulation.auditor().count("guesses from the archive"));
        Ok(manifest)
    }

    /// Uploads whatever vectors the order has.
    async fn specify(
        &self,
        model: ModelId,
        order: &Order,
        manifest: Option<Manifest>,
    ) -> Result<Result<JobSpec, Refusal>, Breach> {
        let (Order { key, problem, member, .. }, mut spec) = (order, order.plain_spec(model));
        let upload = async |vector: &[f64], is_rhs| {
            let dataset = match self.ask(Request::BeginUpload { key: key.clone(), model }).await? {
                Ok(Reply::Uploads { rhs, guess }) => [guess, rhs][usize::from(is_rhs)],
                Err(refusal) => return Ok(Err(refusal)),
                other => return Err(unexpected("an upload", other)),
            };
            Ok(Ok(Upload {
                dataset,
                manifest: self.upload(problem, dataset, problem.vector_blobs(vector, is_rhs)).await?,
            }))
        };
        let made = if let Source::File(rhs) = &order.rhs { self.make_rhs(model, order, rhs).await? } else { None };
        match &order.rhs {
            _ if let Some(made) = made => spec.rhs = Rhs::Uploaded(made),
            Source::File(vector) => match upload(vector, true).await? {
                Ok(upload) => spec.rhs = Rhs::Uploaded(upload),
                Err(refusal) => return Ok(Err(refusal)),
            },
            Source::Night(night) => {
                spec.rhs = Rhs::Gallery(problem.on_night(*night).expect("it is from the gallery").0)
            }
            _ => {}
        }
        match &order.guess {
            Source::File(vector) => match upload(vector, false).await? {
                Ok(upload) => spec.guess = Guess::Uploaded(upload),
                Err(refusal) => return Ok(Err(refusal)),
            },
            Source::ResultOf(job) => spec.guess = Guess::Result { job: *job, manifest },
            Source::Predecessor => {
                let (Rhs::Uploaded(forcing), Some(member)) = (spec.rhs, member) else { panic!("a step has both") };
                (spec.rhs, spec.guess) = (Rhs::Forced(forcing, Forcing::TimeStep(member.index)), Guess::Predecessor);
            }
            _ => {}
        }
        Ok(Ok(spec))
    }

    /// Sends, once, each block that the cluster lacks. Whether all arrived shows in the answer to the next request.
    async fn upload(&self, problem: &Problem, dataset: DatasetId, blobs: Vec<Bytes>) -> Result<Manifest, Breach> {
        let manifest: Manifest = blobs.iter().map(|bytes| Hash::of(bytes)).collect();
        for site in &problem.layout.sites {
            let Ok(Reply::Locations(locations)) =
                self.ask_once(Request::Locate { site: site.clone(), dataset, blocks: None }).await?
            else {
                break;
            };
            for location in locations.into_iter().filter(|location| location.block != Dataset::MANIFEST) {
                let (block, mirror) = (location.block, location.mirror.map(Node::of));
                let name = BlobName { dataset, block, hash: manifest[block.index()] };
                let is_wanted = location.is_stuck || location.copies.iter().all(|copy| copy.0 != name.hash);
                if let Some(home) = location.home.filter(|_| is_wanted) {
                    self.simulation.world().upload(Node::of(home.worker), name, blobs[block.index()].clone(), mirror);
                }
            }
        }
        Ok(manifest)
    }

    /// The job's next record, or `None` if there is none for a while.
    pub async fn watch(&self, job: &JobRecord) -> Result<Option<JobRecord>, Breach> {
        match self.ask_once(Request::Watch { job: job.id, after_version: job.version }).await? {
            Ok(Reply::Job(job)) => Ok(Some(*job)),
            Err(Refusal::Unavailable) => Ok(None),
            other => Err(unexpected("a watch", other)),
        }
    }

    /// Watches a job to its end. While it or a job ahead of it is paused, does what that job's message advises.
    ///
    /// One that is slow has had a setback, and is watched all the same. If it never ends, the story runs out of time.
    pub async fn see_through(&self, mut job: JobRecord) -> Result<JobRecord, Breach> {
        let (mut began, mut looked_at) = (self.simulation.now(), self.simulation.now());
        while !job.state.has_ended() {
            // Only the job's own share of the time counts against it.
            let waited = self.simulation.now() - std::mem::replace(&mut looked_at, self.simulation.now());
            began = began.max(self.simulation.calm_from().min(looked_at - waited));
            began += waited.mul_f64(1.0 - self.simulation.auditor().share_of(&job));
            if job.state == JobState::Queued {
                began = self.simulation.now();
            }
            let took = self.simulation.now().saturating_sub(began.max(self.simulation.calm_from()));
            if took > self.simulation.limits.get().job {
                self.simulation.auditor().note_slowness(&job, took);
            }
            if job.state == JobState::Paused && job.past().is_some_and(|past| self.is_destroyed(past)) {
                self.simulation.auditor().count("steps whose past was destroyed");
                self.cancel(job.id).await?;
            }
            let paused = self.simulation.auditor().paused_order();
            if let Some((paused, order)) = paused.filter(|_| job.state != JobState::Running) {
                self.revive(paused, &order).await?;
            }
            job = self.watch(&job).await?.unwrap_or(job);
        }
        Ok(job)
    }

    /// Whether some block of it is on no disk any more. That takes more faults than the promises allow.
    pub(crate) fn is_destroyed(&self, vector: Dataset) -> bool {
        let (names, world) = (self.simulation.auditor().names(vector.id), self.simulation.world());
        names.iter().any(|name| !world.nodes().any(|node| world[node].disk.synced.contains_key(name)))
    }

    /// A stored vector, straight from the disks that have it.
    pub fn fetch(&self, problem: &Problem, vector: Dataset) -> Vec<f64> {
        let blobs = self.simulation.auditor().fetch(vector.id, &self.simulation.world());
        let values = |blob| Slab::<f64>::from_bytes(blob).expect("it is a vector");
        problem.parts.assemble(&Vec::from_iter(blobs.expect("it is stored").into_iter().map(values)))
    }

    pub async fn cancel(&self, job: JobId) -> Result<(), Breach> {
        self.simulation.auditor().expect_cancellation(job);
        match self.ask(Request::Cancel(job)).await? {
            Ok(Reply::Job(job)) if job.state.has_ended() => Ok(()),
            other => Err(unexpected("a cancellation", other)),
        }
    }

    pub async fn delete_unclaimed(&self) -> Result<(), Breach> {
        loop {
            let follows = self.simulation.world().store.version();
            match self.ask(Request::DeleteUnclaimed { follows }).await? {
                Ok(Reply::Done) => return Ok(()),
                Err(Refusal::Stale(_)) => {}
                other => return Err(unexpected("the deletion of what is unclaimed", other)),
            }
        }
    }

    pub async fn delete_job(&self, job: JobId) -> Result<(), Breach> {
        self.simulation.auditor().expect_deletion(job.0);
        self.ask(Request::DeleteJob(job)).await?.map(drop).map_err(|refusal| unexpected("a deletion", Err(refusal)))
    }

    /// Does nothing if some job still uses it.
    pub async fn delete_model(&self, model: ModelId) -> Result<(), Breach> {
        self.simulation.auditor().expect_deletion(model.0);
        match self.ask(Request::DeleteModel(model)).await? {
            Ok(_) | Err(Refusal::Conflict(_)) => Ok(()),
            other => Err(unexpected("a deletion", other)),
        }
    }

    pub async fn ask(&self, request: Request) -> Result<Result<Reply, Refusal>, Breach> {
        loop {
            match self.ask_once(request.clone()).await? {
                Err(Refusal::Unavailable) => {}
                answer => return Ok(answer),
            }
        }
    }

    pub async fn ask_once(&self, request: Request) -> Result<Result<Reply, Refusal>, Breach> {
        let (asked_at, silent) = (self.simulation.now(), self.silent.take());
        let nodes = Vec::from_iter(self.simulation.world().nodes().filter(|&node| Some(node) != silent));
        let node = self.dice.borrow_mut().pick(&nodes);
        let reply = self.simulation.world().call(node, request.clone(), PATIENCE);
        let answer = match select(reply, std::pin::pin!(self.simulation.sleep(PATIENCE + BACKOFF))).await {
            Either::Left((Ok(Err(Refusal::OutOfReach(_))), _)) => Err(Refusal::Unavailable),
            Either::Left((Ok(answer), _)) => answer,
            _ => Err(Refusal::Unavailable),
        };
        tracing::debug!("client: {:.70} at {node}: {:.90}", format!("{request:?}"), format!("{answer:?}"));
        match &answer {
            Ok(Reply::Job(job)) => self.simulation.auditor().judge_reply(&request, asked_at, job)?,
            Err(Refusal::Unavailable) => {
                self.silent.set(Some(node));
                self.simulation.sleep(BACKOFF).await;
            }
            _ => {}
        }
        Ok(answer)
    }
}

fn unexpected(what: &str, answer: Result<Reply, Refusal>) -> Breach {
    Promise::TrueAnswers.broken(format!("{what} was answered with {answer:?}"))
}
