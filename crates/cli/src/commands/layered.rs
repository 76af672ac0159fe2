//! Commands about layered groundwater models in Zarr.

use std::{fs, mem::ManuallyDrop, path::PathBuf};

use freewheel_api::{
    Afterwards, Cut, Layered, Progress, ReadBy, Source,
    json::{self, Job, Selection, Well, Which},
};
use freewheel_model::VectorWriter;
use serde::Serialize;

use super::{
    options::{JobOptions, open_layered, store_path, usual_name},
    solve::embedded,
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Context, Exit, Failure, Result},
};

/// Solve a layered groundwater model in Zarr, steady or through its times
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel simulate /data/valley.zarr              The workers read it, each its own windows
  freewheel simulate valley.zarr --send             They cannot reach it, so it is read here and sent
  freewheel simulate valley.zarr --here --out heads/

docs/python.md lists the variables. Run again, it goes on where it stopped.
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
    /// Write each step's heads here as STEP.npy, by y, then x, then layer
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Delete each step but the last once it has been read
    #[arg(long)]
    discard: bool,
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
}

impl Simulate {
    pub async fn run(self, output: Output) -> Result {
        if self.job.x0.is_some() {
            return Err(Failure::bad_input("a layered model takes no --x0"));
        }
        if let Some(folder) = &self.out {
            fs::create_dir_all(folder).trying_to(format_args!("create {}", folder.display()))?;
        }
        let usual = self.job.submission(&self.name.clone().unwrap_or_else(|| usual_name(&self.store)))?;
        let cluster = (!self.here).then(|| self.connection.client()).transpose()?;
        let model = match self.send {
            true => Layered::here(store_path(&self.store)?, ReadBy::Client).await?,
            false => open_layered(&self.store, cluster.as_ref()).await?,
        };
        let client = match cluster {
            Some(client) => ManuallyDrop::new(client),
            None => embedded(&Source::Layered(model.clone()), Cut::default(), None)?,
        };

        let (mut exit, mut step, read_by, steps) = (Exit::Done, 0, model.read_by, Steps::new("solving"));
        let hear = async |time: Option<f64>, job: &Job| {
            let mut state = State { time, job, budget: None, out: None };
            if job.certified {
                let reader = client.reader(job.id, Which::default()).await?;
                state.budget = Some(reader.budget(&client, read_by, &Progress::default()).await?);
                state.out = self.out.as_ref().map(|folder| folder.join(format!("{step}.npy")));
                if let (Some(path), unknowns) = (&state.out, reader.layout().unknowns) {
                    reader.save(0..unknowns, VectorWriter::create(path, unknowns)?, &Progress::default()).await?;
                }
            }
            (exit, step) = (Exit::after(job), step + 1);
            let name = time.map_or("steady state".into(), |time| format!("time {time}"));
            let text =
                || display::member(&name, job, &[]) + &state.budget.as_ref().map(display::budget).unwrap_or_default();
            steps.aside(|| output.result(&state, text));
            Ok::<_, Failure>(())
        };
        let afterwards = if self.discard || self.here { Afterwards::Discard } else { Afterwards::Keep };
        client.simulate(model, usual, afterwards, hear).await?;
        Ok(exit)
    }
}

/// Read a layered model's heads with their coordinates, in a window or at some wells
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel heads 17 --x 1500:2500 --y 0:1000 --layer 1
  freewheel heads 17 --well 2000,500,2 --well 2000,1500,2 --json

Only the heads that are asked for leave the workers.")]
pub struct Heads {
    /// The job's number
    job: u64,
    /// The cells whose centres lie in this range, ends included [default: all]
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    x: Option<[f64; 2]>,
    /// The same along y
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    y: Option<[f64; 2]>,
    /// One layer or a range, as the model numbers them
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    layer: Option<[f64; 2]>,
    /// The cell that holds this place. May be repeated
    #[arg(long, value_name = "X,Y,LAYER", value_parser = well, allow_hyphen_values = true, conflicts_with_all = ["x", "y", "layer"])]
    well: Vec<Well>,
    #[command(flatten)]
    connection: Connection,
}

fn numbers(text: &str, separator: char) -> Option<Vec<f64>> {
    text.split(separator).map(|number| number.trim().parse().ok().filter(|it: &f64| it.is_finite())).collect()
}

fn ends(text: &str) -> std::result::Result<[f64; 2], &'static str> {
    match numbers(text, ':').as_deref() {
        Some(&[only]) => Ok([only; 2]),
        Some(&[from, to]) => Ok([from, to]),
        _ => Err("write it as FROM:TO, such as 1500:2500"),
    }
}

fn well(text: &str) -> std::result::Result<Well, &'static str> {
    match numbers(text, ',').as_deref() {
        Some(&[x, y, layer]) => Ok(Well { x, y, layer }),
        _ => Err("write it as X,Y,LAYER, such as 2000,500,2"),
    }
}

impl Heads {
    pub async fn run(self, output: Output) -> Result {
        let selection = Selection { x: self.x, y: self.y, layer: self.layer, wells: self.well };
        let heads = self.connection.client()?.heads(self.job, &selection).await?;
        output.result(&heads, || display::heads(&heads, selection.wells.is_empty()));
        Ok(Exit::Done)
    }
}

/// Show a layered model's water budget, by kind of boundary
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel budget 17\n  freewheel budget 17 --json | jq .rivers.outflow")]
pub struct Budget {
    /// The job's number
    job: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Budget {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let reader = client.reader(self.job, Which::default()).await?;
        let budget = reader.budget(&client, ReadBy::Workers, &Steps::new("summing").progress()).await?;
        output.result(&budget, || display::budget(&budget));
        Ok(Exit::Done)
    }
}
