//! Submitting a job, with its vectors if they come from the client. Every try carries the same key.

use std::sync::Arc;

use freewheel_model::{BlockId, Slab, Vector};
use serde_json::json;

use super::{
    Call, Client, Progress,
    holders::Holders,
    upload::{Contents, Reservation},
};
use crate::{
    Error, ErrorKind, Result, blocking,
    json::{BeginUpload, Extent, Job, JobRequest, JobState, News, Pinned, Tombstone, Uploading},
};

/// The vectors to upload with a job.
#[derive(Clone, Default)]
pub struct Vectors {
    pub rhs: Option<Vector>,
    pub x0: Option<Vector>,
}

pub fn fresh_key() -> String {
    let random = || getrandom::u64().expect("the system has random numbers");
    format!("{:016x}{:016x}", random(), random())
}

impl Client {
    /// Returns once the job is acknowledged.
    pub async fn submit(&self, submission: JobRequest, vectors: &Vectors) -> Result<Job> {
        self.submit_by(submission, vectors, async |submission| self.ask(Call::post("/v1/jobs", submission)).await).await
    }

    /// The same for a submission that has a key, and no vectors to upload.
    pub(super) async fn submit_stored(&self, submission: &JobRequest) -> Result<Job> {
        self.ask(Call::post("/v1/jobs", submission)).await
    }

    /// Submits and [watches](Self::watch) in one call, which saves a trip between sites.
    pub async fn run(
        &self,
        submission: JobRequest,
        vectors: &Vectors,
        live: bool,
        mut listen: impl FnMut(&News),
    ) -> Result<Job> {
        let path = format!("/v1/jobs?watch=true&live={live}");
        let send = async |submission: &JobRequest| self.follow(Call::post(&path, submission), live, &mut listen).await;
        self.submit_by(submission, vectors, send).await
    }

    /// As [`Self::run`], for a job that is of use only to its caller. One that stays paused beyond our patience is taken away.
    pub async fn run_or_give_up(&self, submission: JobRequest, vectors: &Vectors) -> Result<Job> {
        let (sender, mut heard) = tokio::sync::mpsc::unbounded_channel();
        let mut run = std::pin::pin!(self.run(submission, vectors, false, move |news| drop(sender.send(news.clone()))));
        let mut pause = None::<(tokio::time::Instant, u64)>;
        loop {
            let (waited, id) = pause.map(|(since, id)| (since.elapsed(), id)).unwrap_or_default();
            tokio::select! {
                biased;
                job = &mut run => return job,
                Some(news) = heard.recv() => if let News::Job(job) = news {
                    let is_paused = job.state == JobState::Paused;
                    pause = is_paused.then(|| pause.unwrap_or((tokio::time::Instant::now(), job.id)));
                },
                () = tokio::time::sleep(self.patience.saturating_sub(waited)), if pause.is_some() => {
                    if self.cancel(id).await.is_ok() {
                        _ = self.delete_job(id).await;
                    }
                    let why = format!("job {id} was paused for longer than --patience; see `freewheel workers`");
                    return Err(Error::unavailable(why));
                }
            }
        }
    }

    async fn submit_by(
        &self,
        mut submission: JobRequest,
        vectors: &Vectors,
        mut send: impl AsyncFnMut(&JobRequest) -> Result<Job>,
    ) -> Result<Job> {
        // Read once, before the first try, so that no later try can bring back a job that has been deleted since.
        let key = submission.key.get_or_insert_with(fresh_key).clone();
        let Tombstone { deleted_job, version } = self.ask(Call::get("/v1/tombstone").query([("key", &key)])).await?;
        (submission.replaces, submission.follows) = (deleted_job, Some(version));
        let (mut restarts, mut may_resend) = (None, vectors.rhs.is_some() || vectors.x0.is_some());
        loop {
            let outcome = match self.attach(&mut submission, &key, vectors).await {
                Ok(()) => send(&submission).await,
                Err(error) => Err(error),
            };
            match outcome {
                Err(error) if error.kind == ErrorKind::UploadExpired || error.is_for_want_of_machines() => {
                    self.begin_again(&mut restarts, error).await?
                }
                // A worker may have died with the only copy of a block that we sent.
                Err(error) if error.kind == ErrorKind::Storage && may_resend => may_resend = false,
                outcome => return outcome,
            }
        }
    }

    /// Uploads the vectors, and has the submission refer to them.
    async fn attach(&self, submission: &mut JobRequest, key: &str, vectors: &Vectors) -> Result<()> {
        if vectors.rhs.is_none() && vectors.x0.is_none() {
            return Ok(());
        }
        let begin = BeginUpload { model: submission.model.clone(), key: key.into() };
        let call = Call::post("/v1/uploads", &begin);
        let uploading: Uploading = self.ask(call.clone()).await?;
        let layout = self.layout(uploading.model).await?;
        let reservation = Reservation { client: self.clone(), layout: layout.clone(), call, answer: json!(uploading) };
        let rows = Arc::new(Holders::new(self, &layout, uploading.rows)?);

        let upload = async |vector: &Option<Vector>, dataset, extent| -> Result<Option<Pinned>> {
            let Some(vector) = vector.clone() else { return Ok(None) };
            vector.check_len(layout.unknowns)?;
            let holders = rows.clone();
            let make = move |block: BlockId| {
                let (holders, vector) = (holders.clone(), vector.clone());
                async move {
                    let ids: Slab<u64> = holders.ids(block, extent).await?;
                    blocking(move || Ok(vector.gather(&ids).bytes().clone())).await
                }
            };
            let contents = Contents::Vector { rows: rows.pinned().clone(), extent };
            reservation.parcel(dataset, contents, make).deliver(&Progress::default()).await.map(Some)
        };
        (submission.rhs, submission.x0) = tokio::try_join!(
            upload(&vectors.rhs, uploading.rhs, Extent::Stored),
            upload(&vectors.x0, uploading.x0, Extent::Own)
        )?;
        submission.model = uploading.model.to_string();
        Ok(())
    }
}
