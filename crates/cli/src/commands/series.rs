//! Running a batch of scenarios, or a run of time steps.

use std::{mem::ManuallyDrop, path::PathBuf, time::Instant};

use freewheel_api::{
    Client, Cut, Heard,
    json::{Job, JobRequest, Observation},
};
use freewheel_layered::Change;

use super::{
    hearer::{Hearer, vector_hash},
    options::{Form, FromJob, InputOptions, JobOptions, Keeping, read_json, store_path},
    rows::Rows,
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
scale, set, add_diagonal and scale_couplings. A scenario on a model from Zarr may also have
"changes": [{"variable": "river_conductance", "layer": 0, "scale": 2}] (or set, or add),
"conductivity": [{"layer": 2, "factor": 0.5}] or "stresses", and one from the gallery a "night".
Such a model is also observed by {"x": 500, "y": 900, "layer": 2}, {"table": "observations"} or
{"flow": "rivers", "system": "main"}. If it has times, each scenario takes all of its steps.
With "keep_only_observed": true, a cluster keeps nothing else of each result.

A cluster finishes a series even if this command dies. Run the same command again to collect it.
Steps with --discard wait for the command. Their starting job and their last step are kept.
The exit status is 0 if every job is certified and could be read, and 3 if not."#)]
pub struct Series {
    /// The model's name or number. With --here, what `solve` takes
    model: String,
    /// The scenarios or steps, as JSON
    file: PathBuf,
    /// Solve on this machine, with no service
    // Off by default: see `Simulate::here` in crates/cli/src/commands/simulate.rs.
    #[arg(long, conflicts_with = "from_job")]
    here: bool,
    /// With --here, the right-hand side, if it does not come with the matrix
    #[arg(long, value_name = "FILE", requires = "here")]
    rhs: Option<PathBuf>,
    #[command(flatten)]
    form: Form,
    /// Start from this job's result, or from the `last` certified one [default: first solve the model as it is]
    // Off by default: see `JobRequest::from_job` in crates/wire/src/json/request.rs.
    #[arg(long, value_name = "JOB")]
    from_job: Option<FromJob>,
    /// Write a row for each member, with its outcome and the values that are observed
    #[arg(long, value_name = "FILE.CSV")]
    table: Option<PathBuf>,
    /// Return once the cluster has accepted the series. `freewheel batches` follows it
    #[arg(long, conflicts_with_all = ["here", "table", "out", "discard"])]
    detach: bool,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    keeping: Keeping,
    #[command(flatten)]
    connection: Connection,
}

impl Series {
    pub async fn run(self, output: Output) -> Result {
        let (started, series) = (Instant::now(), self.read()?);
        if self.job.x0.is_some() {
            return Err(Failure::bad_input("a series starts from a certified result; give --from-job, not --x0"));
        }
        if self.form.is_given() && !self.here {
            return Err(Failure::bad_input("a stored model has its form already; give it to `load`, or add --here"));
        }
        if series.keep_only_observed && self.keeping.out.is_some() {
            return Err(Failure::bad_input("--out needs whole results, and this series keeps only what is observed"));
        }
        self.keeping.create_folder()?;
        let usual = self.job.submission(&self.model)?;
        let (client, usual) = if self.here {
            self.load_here(usual).await?
        } else {
            (ManuallyDrop::new(self.connection.client()?), usual)
        };
        let mut hearer = Hearer::new(&client, Some(&self.keeping), self.table.as_deref(), started, output)?;
        let from_job = if let Some(FromJob::Number(job)) = self.from_job { Some(job) } else { None };
        let (usual, from_last) = (JobRequest { from_job, ..usual }, matches!(self.from_job, Some(FromJob::Last)));
        let run = client.open_series(usual, from_last, &series, self.keeping.afterwards(self.here)).await?;
        self.keeping.check_may_write(run.names().map(|name| (name, None)))?;
        self.keeping.check_spares_the_past(&client, run.names(), from_job).await?;
        let run = client.find_start(run).await?;
        run.warning.iter().for_each(display::warn);
        if let Some(origin) = run.origin.as_ref().filter(|origin| !origin.certified) {
            let why = origin.message.as_ref().map(|why| format!(": {why}")).unwrap_or_default();
            let failure =
                Failure::failed(format!("job {}, from which the series starts, is not certified{why}", origin.id));
            return Err(Failure { exit: Exit::NotCertified, ..failure });
        } else if self.detach {
            let batch = client.start_series(&run).await?;
            let id = batch.id;
            if from_last {
                run.warning_of_start(client.batch_plan(id).await?.each.from_job).iter().for_each(display::warn);
            }
            output.result(&batch, || {
                display::done(format!("Batch {id} is under way. Follow it with `freewheel batches {id}`."))
            });
            return Ok(Exit::Done);
        }
        let (has_saved, mut is_first) = (self.keeping.has_saved(), true);
        // Scenarios can be solved again, but steps may have outlived their start.
        let needs_rows = self.keeping.discard && !self.here && !series.steps.is_empty();
        let rows = self.table.as_deref().filter(|_| needs_rows).and_then(|it| Rows::beside(it, &self.model, &series));
        let hear = async |member: Heard<'_>| {
            rows.iter().try_for_each(|rows| rows.keep(member.extract, member.is_stored))?;
            let first = member.extract.job.as_ref().filter(|_| std::mem::take(&mut is_first));
            first.and_then(|job| run.warning_of_start(job.from_job)).iter().for_each(display::warn);
            hearer.hear(member).await
        };
        let has_saved = |name: &str, job: &Job| has_saved(name, job.id, vector_hash(job));
        client.series(&run, has_saved, |job| rows.as_ref()?.recall(job), hear).await?;
        let exit = hearer.finish()?;
        // Steps that have stopped short go on when they are run again.
        rows.into_iter().filter(|_| matches!(exit, Exit::Done)).for_each(Rows::remove);
        Ok(exit)
    }

    /// Its stores are named as the workers must be told them.
    fn read(&self) -> Result<freewheel_api::Series> {
        let mut series = read_json::<freewheel_api::Series>(&self.file)?;
        for member in series.scenarios.iter_mut().chain(&mut series.steps) {
            let fields = member.conductivity.iter_mut().flat_map(|conductivity| &mut conductivity.field);
            for store in
                fields.chain(member.changes.iter_mut().filter_map(Change::field_mut)).chain(&mut member.stresses)
            {
                *store = store_path(store.as_ref())?;
            }
        }
        for store in series.observe.iter_mut().filter_map(Observation::store_mut) {
            *store = store_path(store.as_ref())?;
        }
        Ok(series)
    }

    async fn load_here(&self, usual: JobRequest) -> Result<(ManuallyDrop<Client>, JobRequest)> {
        let input = InputOptions::new(self.model.clone().into(), self.rhs.clone(), self.form.clone());
        let (steps, source) = (Steps::new("reading"), input.open(None).await?);
        if self.rhs.is_some() && !matches!(source, freewheel_api::Source::System(_)) {
            return Err(Failure::bad_input("this model has its own right-hand side; change it by edits"));
        }
        let client = embedded(&source, Cut::default(), None)?;
        let model = client.load("system", source, Cut::default(), &steps.begin("cutting")).await?;
        model.warning.iter().for_each(|warning| steps.aside(|| display::warn(warning)));
        Ok((client, JobRequest { model: model.name, ..usual }))
    }
}
