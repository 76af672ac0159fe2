//! Running a batch of scenarios, or a run of time steps.

use std::{mem::ManuallyDrop, path::PathBuf, time::Instant};

use freewheel_api::{
    Client, Cut,
    json::{Job, Submission, Which},
};
use serde::Serialize;

use super::{
    options::{JobOptions, Keeping, open_source, read_json},
    solve::embedded,
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

/// Solve scenarios or time steps, given as small edits to a model
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  freewheel series basin wells.json                     On a cluster, where basin is stored
  freewheel series basin year.json --from-job 17 --discard --json
  freewheel series --here basin:side=200 wells.json --out heads/

wells.json: {"scenarios": [{"name": "well", "edits": [{"row": 40, "column": 7, "add": -500}]},
                           {"name": "dry", "edits": [{"layer": 0, "add": -0.2}]}],
             "observe": [{"row": 41, "column": 7}]}
year.json:  {"storage": [{"capacity": 2}, {"layer": 0, "capacity": 1500}],
             "steps": [{"duration": 30}, {"duration": 30, "edits": [{"layer": 3, "scale": 2}]}]}

An edit has any of row, column, layer and unknown, each an index or [start, end], and one of add,
scale, set, add_diagonal and scale_couplings.

Run again, a series goes on where it stopped: --discard spares its origin and its last step.
The exit status is 0 if every job is certified and 3 if not."#)]
pub struct Series {
    /// The model's name or number. With --here, what `solve` takes
    model: String,
    /// The scenarios or steps, as JSON
    file: PathBuf,
    /// Solve on this machine, with no service
    #[arg(long, conflicts_with = "from_job")]
    here: bool,
    /// With --here, the right-hand side, if it does not come with the matrix
    #[arg(long, value_name = "FILE", requires = "here")]
    rhs: Option<PathBuf>,
    /// Start from this job's result [default: first solve the model as it is]
    #[arg(long, value_name = "JOB")]
    from_job: Option<u64>,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    keeping: Keeping,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Outcome<'a> {
    name: &'a str,
    #[serde(flatten)]
    job: &'a Job,
    observed: Vec<f64>,
    out: Option<PathBuf>,
    /// Seconds since the command started.
    wall_s: f64,
}

impl Series {
    pub async fn run(self, output: Output) -> Result {
        let (started, series) = (Instant::now(), read_json::<freewheel_api::Series>(&self.file)?);
        if self.job.x0.is_some() {
            return Err(Failure::bad_input("a series starts from a certified result; give --from-job, not --x0"));
        }
        self.keeping.create_folder()?;
        let usual = Submission { from_job: self.from_job, ..self.job.submission(&self.model)? };
        let (client, usual) = if self.here {
            self.load_here(usual).await?
        } else {
            (ManuallyDrop::new(self.connection.client()?), usual)
        };

        let mut exit = Exit::Done;
        let hear = async |name: &str, job: &Job| {
            let (mut observed, mut out) = (Vec::new(), None);
            if !job.certified {
                exit = Exit::NotCertified;
            } else if self.keeping.out.is_some() || !series.observe.is_empty() {
                let reader = client.reader(job.id, Which::default()).await?;
                observed = reader.zones(&series.observe).await?;
                out = self.keeping.save(name, &reader).await?;
            }
            let outcome = Outcome { name, job, observed, out, wall_s: started.elapsed().as_secs_f64() };
            output.result(&outcome, || display::member(name, job, &outcome.observed));
            Ok::<_, Failure>(())
        };
        let origin = client.series(usual, &series, self.keeping.afterwards(self.here), hear).await?;
        if !origin.certified {
            let why = origin.message.map(|why| format!(": {why}")).unwrap_or_default();
            let failure =
                Failure::failed(format!("job {}, from which the series starts, is not certified{why}", origin.id));
            return Err(Failure { exit: Exit::NotCertified, ..failure });
        }
        Ok(exit)
    }

    async fn load_here(&self, usual: Submission) -> Result<(ManuallyDrop<Client>, Submission)> {
        let (steps, source) = (Steps::new("reading"), open_source(self.model.as_ref(), self.rhs.clone(), None).await?);
        if self.rhs.is_some() && !matches!(source, freewheel_api::Source::System(_)) {
            return Err(Failure::bad_input("this model has its own right-hand side; change it by edits"));
        }
        let client = embedded(&source, Cut::default(), None)?;
        let model = client.load("system", source, Cut::default(), &steps.begin("cutting")).await?;
        model.warning.iter().for_each(|warning| steps.aside(|| display::warn(warning)));
        Ok((client, Submission { model: model.name, ..usual }))
    }
}
