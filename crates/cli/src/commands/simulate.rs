//! Solving a layered groundwater model in Zarr.

use std::{mem::ManuallyDrop, path::PathBuf};

use freewheel_api::{
    Cut, Layered, Progress, ReadBy, Source,
    json::{self, Job, Which},
};
use serde::Serialize;

use super::{
    options::{JobOptions, Keeping, open_layered, usual_name},
    solve::embedded,
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

/// Solve a layered groundwater model in Zarr, steady or through its times
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel simulate /data/valley.zarr              The workers read it, each its own windows
  freewheel simulate valley.zarr --send             They cannot reach it, so it is sent from here
  freewheel simulate valley.zarr --here --out heads/

docs/python.md lists the variables. --out writes 0.npy, 1.npy and so on, by y, then x, then layer.
Run again, it goes on where it stopped: --discard spares the last step.
The exit status is 0 if every step is certified and 3 if not.")]
pub struct Simulate {
    /// The Zarr folder
    store: PathBuf,
    /// Solve on this machine, with no service
    #[arg(long)]
    here: bool,
    /// Read the folder here and send the blocks, since the workers cannot reach it
    #[arg(long, conflicts_with = "here")]
    send: bool,
    /// What to call the model. A time step is NAME@STEP [default: after the folder]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    keeping: Keeping,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct State<'a> {
    time: Option<f64>,
    #[serde(flatten)]
    job: &'a Job,
    budget: Option<json::Budget>,
    out: Option<PathBuf>,
    warning: Option<&'a str>,
}

impl Simulate {
    pub async fn run(self, output: Output) -> Result {
        if self.job.x0.is_some() {
            return Err(Failure::bad_input("a layered model takes no --x0"));
        }
        self.keeping.create_folder()?;
        let usual = self.job.submission(&self.name.clone().unwrap_or_else(|| usual_name(&self.store)))?;
        let cluster = (!self.here).then(|| self.connection.client()).transpose()?;
        let model = match self.send {
            true => Layered { read_by: ReadBy::Client, ..open_layered(&self.store, None).await? },
            false => open_layered(&self.store, cluster.as_ref()).await?,
        };
        let client = match cluster {
            Some(client) => ManuallyDrop::new(client),
            None => embedded(&Source::Layered(model.clone()), Cut::default(), None)?,
        };

        let (mut exit, mut step, read_by, steps) = (Exit::Done, 0, model.read_by, Steps::new("solving"));
        let warning = model.summary.warning();
        let hear = async |time: Option<f64>, job: &Job| {
            let mut state = State { time, job, budget: None, out: None, warning: warning.as_deref() };
            if job.certified {
                let reader = client.reader(job.id, Which::default()).await?;
                state.budget = Some(reader.budget(&client, read_by, &Progress::default()).await?);
                state.out = self.keeping.save(&step.to_string(), &reader).await?;
            }
            (exit, step) = (Exit::after(job), step + 1);
            let name = time.map_or("steady state".into(), |time| format!("time {time}"));
            let text =
                || display::member(&name, job, &[]) + &state.budget.as_ref().map(display::budget).unwrap_or_default();
            steps.aside(|| output.result(&state, text));
            Ok::<_, Failure>(())
        };
        client.simulate(model, usual, self.keeping.afterwards(self.here), hear).await?;
        Ok(exit)
    }
}
