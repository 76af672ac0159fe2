//! Having the cluster make a dataset from a recipe, as it does a night from Zarr.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::Hash;
use freewheel_protocol::{
    AwaitingJob, Guess, JobSpec, MakingRequest, Manifest, ModelId, Product, Refusal, Reply, Request, Upload,
};

use super::{BACKOFF, Client, Order, Source, unexpected};
use crate::{Breach, Promise};

impl Client {
    /// Most right-hand sides stand for nights. Some of those fail their review, and are then sent.
    pub(super) async fn make_rhs(&self, model: ModelId, order: &Order, rhs: &[f64]) -> Result<Option<Upload>, Breach> {
        let how = Hash::of(order.problem.vector_blobs(rhs, true).concat().as_slice()).0[0] % 8;
        let made = match how {
            0 | 1 => return Ok(None),
            2 => rhs.iter().map(|b| 2.0 * b).collect(),
            _ => rhs.to_vec(),
        };
        let uploads = self.make(self.night(model, order, &made)).await?;
        Ok(uploads.filter(|_| how != 2).and_then(|mut uploads| uploads.pop()))
    }

    /// The making of this right-hand side, on which the order's job is to begin.
    pub(crate) fn night(&self, model: ModelId, order: &Order, rhs: &[f64]) -> MakingRequest {
        let product = Product::Rhs { key: order.key.clone(), model };
        let request = self.making(product, vec![order.problem.vector_blobs(rhs, true)]);
        let guess = match order.guess {
            Source::Default => Guess::Zero,
            Source::ResultOf(job) => Guess::Result { job, manifest: None },
            _ => return request,
        };
        let (spec, work) = (JobSpec { guess, ..order.plain_spec(model) }, Hash::of(&request.recipe));
        MakingRequest { job: Some(AwaitingJob { spec, work }), ..request }
    }

    /// With a recipe that gives these blobs, by dataset and then by block.
    pub(super) fn making(&self, product: Product, blobs: Vec<Vec<Bytes>>) -> MakingRequest {
        let recipe = Bytes::from(Hash::of(&blobs.concat().concat()).to_string());
        self.simulation.world().recipes.insert(recipe.clone(), blobs);
        MakingRequest { nonce: self.nonce(), product, recipe, blocks: None, job: None }
    }

    fn nonce(&self) -> Hash {
        Hash::of(&self.simulation.world().next_serial().to_le_bytes())
    }

    /// Tries until all is made. `None` if it is refused for good, which an upload will then be too.
    pub(crate) async fn make(&self, mut request: MakingRequest) -> Result<Option<Vec<Upload>>, Breach> {
        loop {
            let datasets = match self.ask(Request::Make(request.clone().into())).await? {
                Ok(Reply::Making(datasets)) => datasets,
                Err(_) => return Ok(None),
                other => return Err(unexpected("a making", other)),
            };
            let outcome = loop {
                match self.ask(Request::WatchMaking(request.nonce)).await? {
                    Ok(Reply::Made(None)) => {}
                    Ok(Reply::Made(Some(outcome))) => break outcome,
                    Err(refusal) => break Err(refusal),
                    other => return Err(unexpected("a watch of a making", other)),
                }
            };
            match outcome {
                Ok(parts) => {
                    let hashes = BTreeMap::from_iter(parts.iter().flat_map(|part| &part.hashes));
                    let manifest = |at: usize| Manifest::from_iter(hashes.values().map(|hashes| hashes[at]));
                    let uploads = Vec::from_iter(
                        datasets.iter().enumerate().map(|(at, &dataset)| Upload { dataset, manifest: manifest(at) }),
                    );
                    let blobs = self.simulation.world().recipes[&request.recipe].clone();
                    let is_true = |(it, blobs): (&Upload, Vec<Bytes>)| {
                        it.manifest.iter().copied().eq(blobs.iter().map(|blob| Hash::of(blob)))
                    };
                    if !uploads.iter().zip(blobs).all(is_true) || parts.iter().any(|it| it.findings != request.recipe) {
                        return Err(Promise::TrueAnswers.broken("a making was answered with other blocks".into()));
                    }
                    self.simulation.auditor().count("makings");
                    return Ok(Some(uploads));
                }
                Err(Refusal::OutOfReach(_) | Refusal::UploadExpired) => self.simulation.sleep(BACKOFF).await,
                Err(Refusal::Storage(_)) => return Ok(None),
                Err(refusal) => return Err(unexpected("a watch of a making", Err(refusal))),
            }
            request.nonce = self.nonce();
        }
    }
}
