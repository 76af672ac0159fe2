//! Commands about jobs.

use std::{
    num::{NonZero, NonZeroU32},
    path::PathBuf,
    time::{Duration, Instant},
};

use freewheel_api::{
    Client, Vectors,
    json::{Estimate, Job, JobPage, JobRequest, JobState, Loss},
};
use freewheel_layered::Change;
use serde::Serialize;

use super::{
    columns::{ColumnJobs, columns_of, key_of_column},
    following::{Follower, TimedJob},
    options::{FromJob, JobOptions, gallery_named, open_vector, read_json, store_path},
    shortfall,
};
use crate::{
    connection::Connection,
    display::{self, Output},
    exit::{Exit, Result},
};

/// A job's record is read from etcd, and can be shown even when no coordinator answers to say what is lost.
const PATIENCE_FOR_LOSSES: Duration = Duration::from_secs(2);
const PATIENCE_FOR_GUESTS: Duration = Duration::from_secs(1);

/// Submit a job on a stored model
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel submit basin --wait
  freewheel submit basin --night 2 --from-job last --keep-last 7   Keeps a week's results
  freewheel submit valley --rhs b.npy --key 2027-01-04      With a key, it is safe to run twice
  freewheel submit valley --stresses tonight.zarr --wait    New recharge, wells and boundaries
  freewheel submit basin --edits wells.json --from-job 17   The workers apply the edits

With --wait the exit status is 0 if certified and 3 if not. Ctrl-C stops the waiting, not the job.")]
pub struct Submit {
    /// The model's name or number
    model: String,
    /// For a gallery model: this night's recharge and pumping
    #[arg(long, value_name = "N", conflicts_with = "rhs")]
    night: Option<u32>,
    /// Another right-hand side: a file, or a gallery model with the same matrix. A matrix gives a job for each column
    #[arg(long, value_name = "FILE")]
    rhs: Option<PathBuf>,
    /// For a model from Zarr: take the recharge, wells and boundaries of this store, which the workers read
    #[arg(long, value_name = "STORE", conflicts_with_all = ["night", "rhs", "x0"])]
    stresses: Option<PathBuf>,
    /// Changes to the model, as a JSON list. `freewheel series --help` describes them
    #[arg(long, value_name = "FILE")]
    edits: Option<PathBuf>,
    /// Changes to the variables of a model from Zarr, as a JSON list. That describes them too
    #[arg(long, value_name = "FILE")]
    changes: Option<PathBuf>,
    #[command(flatten)]
    job: JobOptions,
    /// Start from this job's result. `last` is the model's newest certified job that is yours or a night
    // Off by default: see `JobRequest::from_job` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "JOB", conflicts_with = "x0")]
    from_job: Option<FromJob>,
    /// Once certified, delete the older jobs of its kind on this model that also had this option, except the newest N results
    // Off by default: see `JobRequest::keep_last` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "N")]
    keep_last: Option<NonZeroU32>,
    /// Submitting again with the same key gives the same job
    // Off by default: see `JobRequest::key` in crates/wire/src/json/request.rs.
    #[arg(long)]
    key: Option<String>,
    /// Store the vector of every reported snapshot, so that the reports can be checked too
    // Off by default: see `JobRequest::audit` in crates/wire/src/json/request.rs.
    #[arg(long)]
    audit: bool,
    /// Follow the job to its end
    #[arg(long)]
    wait: bool,
    /// With --wait and --json, also print estimates from live values
    // Off by default: see `Live::live` in crates/api/src/server/jobs.rs.
    #[arg(long, requires = "wait")]
    live: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Submit {
    pub async fn run(self, output: Output) -> Result {
        let Self {
            model,
            night,
            rhs,
            stresses,
            edits,
            changes,
            job,
            from_job,
            keep_last,
            key,
            audit,
            wait,
            live,
            connection,
        } = self;
        let (started, client) = (Instant::now(), connection.client()?);
        let gallery = rhs.as_deref().map(gallery_named).transpose()?.flatten().map(|gallery| gallery.to_string());
        let rhs = rhs.filter(|_| gallery.is_none());
        let edits = edits.as_deref().map(read_json).transpose()?.unwrap_or_default();
        let mut changes: Vec<Change> = changes.as_deref().map(read_json).transpose()?.unwrap_or_default();
        for field in changes.iter_mut().filter_map(Change::field_mut) {
            *field = store_path(field.as_ref())?;
        }
        let stresses = stresses.as_deref().map(store_path).transpose()?;
        let submission =
            JobRequest { key, night, gallery, stresses, edits, changes, keep_last, audit, ..job.submission(&model)? };
        let mut vectors = Vectors::default();
        if rhs.is_some() || job.x0.is_some() {
            let stored = client.model(&model).await?;
            let (unknowns, grid) = (stored.unknowns, stored.stated_grid(&*client.layout(stored.id).await?));
            let x0 = open_vector(job.x0, unknowns, grid).await?;
            if let Some(columns) = columns_of(rhs.as_deref(), unknowns)? {
                let first = submission.key.as_deref().map(|key| key_of_column(key, 0));
                let from_job = FromJob::settle(from_job, &client, &model, first.as_deref()).await?;
                return ColumnJobs { client: &client, columns, usual: submission, x0, started }
                    .submit(from_job, wait, output)
                    .await;
            }
            vectors = Vectors { rhs: open_vector(rhs, unknowns, grid).await?, x0 };
        }
        if !wait {
            let job =
                FromJob::submit(from_job, &client, submission, async |it| client.submit(it, &vectors).await).await?;
            let (id, state) = (job.id, job.state.name());
            output
                .result(&job, || display::done(format!("Job {id} is {state}. Follow it with `freewheel watch {id}`.")));
            return Ok(Exit::Done);
        }
        let mut follower = Follower::new(output);
        let live = live || follower.wants_estimates();
        let run = async |it| client.run(it, &vectors, live, |news| follower.hear(news)).await;
        let job = FromJob::submit(from_job, &client, submission, run).await?;
        drop(follower);
        let shortfall = shortfall::find_if_quick(&client, &job).await;
        let timed = TimedJob::since(started, output.placed(&client, job).await, shortfall);
        output.result(&timed, || display::status(&timed.job, Some(timed.wall_s)) + &timed.short_wells());
        Ok(Exit::after(&timed.job))
    }
}

/// Show a job's latest report, or its certificate
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel status 17\n  freewheel status 17 --json | jq .relative_residual")]
pub struct Status {
    /// The job's number
    job: u64,
    /// Add an estimate from live values and, with --json, the job ahead of this one, any loss of its result, and what that would survive
    // Off by default: see `Live::live` in crates/api/src/server/jobs.rs.
    #[arg(long)]
    live: bool,
    #[command(flatten)]
    connection: Connection,
}

/// One version of a job is one record, whoever prints it. What can change while the version stays the same is therefore
/// printed as JSON only if `--live` asks for it.
#[derive(Serialize)]
struct JobNow<'a> {
    #[serde(flatten)]
    job: &'a Job,
    #[serde(flatten)]
    live: Option<Live<'a>>,
}

#[derive(Serialize)]
struct Live<'a> {
    estimate: Option<Estimate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    loss: Option<&'a Loss>,
    #[serde(skip_serializing_if = "Option::is_none")]
    survives: Option<&'a freewheel_api::json::KeptResult>,
    /// The oldest job at work, if this one is queued.
    #[serde(skip_serializing_if = "Option::is_none")]
    behind: Option<u64>,
    /// How many guests the cluster has, if it has any and the job is running.
    #[serde(skip_serializing_if = "Option::is_none")]
    guests: Option<NonZero<usize>>,
}

impl Status {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let job = client.status(self.job).await?;
        let of_its_result = futures::future::try_join(client.losses(), client.survival(Some(job.id)));
        let (losses, survival) = match job.certified {
            true => tokio::time::timeout(PATIENCE_FOR_LOSSES, of_its_result).await.ok().and_then(|it| it.ok()).unzip(),
            false => (None, None),
        };
        let survives = survival.as_ref().and_then(|it| it.results.first());
        let loss = losses.iter().flatten().find(|loss| loss.job == Some(job.id));
        let unended = match job.state {
            JobState::Queued => client.jobs(JobPage { unended: Some(true), ..JobPage::default() }).await?,
            _ => Vec::new(),
        };
        let ahead = unended.iter().find(|other| other.state == JobState::Running && other.id != job.id);
        let is_running = job.state == JobState::Running;
        let cluster = match self.live {
            true => Some(client.cluster().await?),
            false if is_running && !output.json => {
                tokio::time::timeout(PATIENCE_FOR_GUESTS, client.cluster()).await.ok().and_then(|it| it.ok())
            }
            false => None,
        };
        let estimate =
            cluster.iter().filter(|_| self.live).flat_map(|it| &it.estimates).find(|it| it.job == job.id).copied();
        let guests = cluster.filter(|_| is_running).map_or_else(Vec::new, |cluster| cluster.guests);
        let live = self.live.then(|| Live {
            estimate,
            loss,
            survives,
            behind: ahead.map(|ahead| ahead.id),
            guests: NonZero::new(guests.len()),
        });
        let job = output.placed(&client, job.clone()).await;
        output.result(&JobNow { job: &job, live }, || {
            display::status(&job, None)
                + &display::ahead(ahead)
                + &display::estimate(estimate)
                + &display::guests_by_site(&guests)
                    .map(|guests| display::hint(format!("The cluster has {guests}.")))
                    .unwrap_or_default()
                + &display::loss(loss)
                + &display::survival(survival.as_ref().filter(|_| loss.is_none()))
        });
        Ok(Exit::Done)
    }
}

/// Follow a job to its end
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel watch 17
  freewheel watch 17 --json | jq '[.snapshot, .relative_residual]'

The exit status is 0 if certified and 3 if not.")]
pub struct Watch {
    /// The job's number
    job: u64,
    /// With --json, also print estimates from live values
    // Off by default: see `Live::live` in crates/api/src/server/jobs.rs.
    #[arg(long)]
    live: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Watch {
    pub async fn run(self, output: Output) -> Result {
        let (client, mut follower) = (self.connection.client()?, Follower::new(output));
        let job = client.watch(self.job, self.live || follower.wants_estimates(), |news| follower.hear(news)).await?;
        drop(follower);
        let shortfall = shortfall::find_if_quick(&client, &job).await;
        let job = output.placed(&client, job).await;
        output.result(&job, || display::status(&job, None) + &display::largest_shortfalls(shortfall.as_ref()));
        Ok(Exit::after(&job))
    }
}

/// List the newest jobs
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel jobs\n  freewheel jobs --json | jq '.[] | select(.certified) | .id'")]
pub struct Jobs {
    /// At most so many
    #[arg(long, value_name = "N", default_value = "1000", conflicts_with = "all")]
    limit: usize,
    /// Only those older than this one
    #[arg(long, value_name = "JOB")]
    before: Option<u64>,
    /// However many there are
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Jobs {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let names = async { if output.json { Ok(Vec::new()) } else { client.models().await } };
        let (jobs, models) = tokio::try_join!(self.list(&client), names)?;
        let oldest = jobs.first().filter(|_| !self.all && jobs.len() == self.limit);
        let more = oldest.map(|job| display::hint(format!("For older ones, add `--before {}`.", job.id)));
        output.result(&jobs, || display::jobs(&jobs, &models) + &more.unwrap_or_default());
        Ok(Exit::Done)
    }

    async fn list(&self, client: &Client) -> freewheel_api::Result<Vec<Job>> {
        let (mut jobs, most) = (Vec::<Job>::new(), if self.all { usize::MAX } else { self.limit });
        while jobs.len() < most {
            let limit = (most - jobs.len()).min(JobPage::MOST);
            let before = jobs.first().map(|job| job.id).or(self.before);
            let page = client.jobs(JobPage { after: None, limit: Some(limit), before, unended: None }).await?;
            // A page lacks the jobs that were deleted while it was read, but those cannot be half of it.
            let is_last = page.len() <= limit / 2;
            jobs.splice(..0, page);
            if is_last {
                break;
            }
        }
        Ok(jobs)
    }
}

/// End a job that is queued, running or paused
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel cancel 17")]
pub struct Cancel {
    /// The job's number
    job: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Cancel {
    pub async fn run(self, output: Output) -> Result {
        let job = self.connection.client()?.cancel(self.job).await?;
        output.result(&job, || display::done(format!("Job {} has ended: {}.", job.id, job.state.name())));
        Ok(Exit::Done)
    }
}

/// Delete a job that has ended, or a model that has no jobs
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  freewheel delete --job 17\n  freewheel delete --model basin",
    group = clap::ArgGroup::new("what").required(true)
)]
pub struct Delete {
    /// The job's number. Its result goes too
    #[arg(long, group = "what")]
    job: Option<u64>,
    /// The model's name or number
    #[arg(long, group = "what")]
    model: Option<String>,
    /// The files that etcd has no record of. If it was restored from a backup, they may be results that it lacks
    #[arg(long, group = "what")]
    unclaimed: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Delete {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        if let Some(id) = self.job {
            output.result(&client.delete_job(id).await?, || display::done(format!("Deleted job {id}.")));
        }
        if let Some(name) = self.model {
            output.result(&client.delete_model(&name).await?, || display::done(format!("Deleted model {name}.")));
        }
        if self.unclaimed {
            client.delete_unclaimed().await?;
            output.result(&serde_json::json!({ "deleted": "unclaimed" }), || {
                display::done("Deleted the unclaimed files.")
            });
        }
        Ok(Exit::Done)
    }
}
