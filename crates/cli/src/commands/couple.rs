//! The Python package's way to a [`Coupling`], which keeps its worker or its connections from one step to the next.
//!
//! Each request and each answer is a line of JSON, and then as many doubles as its `values` says. The end of the input ends it.

use std::{
    io::{BufRead, Read, Write, stdin, stdout},
    mem::ManuallyDrop,
    path::PathBuf,
};

use freewheel_api::{Coupling, Cut, Layered, Progress, ReadBy, Source, Wanted, fresh_key};
use freewheel_layered::results::{Content, Variable};
use freewheel_model::Slab;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::{
    options::{JobOptions, ends, open_layered},
    shortfall,
    solve::embedded,
};
use crate::{
    connection::Connection,
    display,
    exit::{Exit, Failure, Result},
};

/// Take a transient model's steps as the Python package asks for them
#[derive(clap::Args)]
pub struct Couple {
    /// The Zarr folder, or s3://BUCKET/PREFIX
    store: PathBuf,
    /// Solve on this machine, with no service
    #[arg(long)]
    here: bool,
    /// Leave the model on the cluster under this name, with its last accepted step
    #[arg(long)]
    name: Option<String>,
    /// Exchange only the cells whose centres lie in this range
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    x: Option<[f64; 2]>,
    /// The same along y
    #[arg(long, value_name = "FROM:TO", value_parser = ends, allow_hyphen_values = true)]
    y: Option<[f64; 2]>,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case", tag = "do")]
enum Request {
    /// The store's own values.
    Stored {
        variable: String,
        system: u16,
        step: u32,
    },
    /// Where a value is NaN, the store's own holds.
    Set {
        input: usize,
        values: usize,
    },
    Solve {
        step: u32,
        past: Option<u64>,
    },
    /// Variables of a result with their systems, one after another.
    Read {
        job: u64,
        variables: Vec<(String, Option<u16>)>,
    },
    Observe {
        job: u64,
    },
    Budget {
        job: u64,
    },
    Verify {
        job: u64,
    },
    /// All other jobs are deleted.
    Keep {
        accepted: Option<u64>,
        trial: Option<u64>,
    },
}

type Answer = (Value, Vec<Vec<f64>>);

impl Couple {
    pub async fn run(self) -> Result {
        let name = self.name.clone().unwrap_or_else(|| format!("coupled-{}", &fresh_key()[..12]));
        let (each, mut requests) = (self.job.submission(&name)?, requests());
        let cluster = (!self.here).then(|| self.connection.client()).transpose()?;
        let store = open_layered(&self.store, cluster.as_ref()).await?;
        let client = match cluster {
            Some(client) => ManuallyDrop::new(client),
            None => embedded(&Source::Layered(store.clone()), Cut::default(), None)?,
        };
        // The package awaits each answer, so all that can come meanwhile is the end.
        let mut coupling = tokio::select! {
            opened = Coupling::open((*client).clone(), &store, each, [self.y, self.x]) => opened?,
            _ = requests.recv() => {
                if self.name.is_none() {
                    // Its load may just have ended.
                    client.delete_model(&name).await.ok();
                }
                return Ok(Exit::Interrupted);
            }
        };
        coupling.model.warning.iter().for_each(display::warn);
        tell(Ok((describe(&coupling, &store), Vec::new())));
        let mut last_accepted = None;
        while let Some((request, values)) = requests.recv().await {
            if let Request::Keep { accepted, .. } = request {
                last_accepted = accepted;
            }
            tokio::select! {
                biased;
                answer = serve(&mut coupling, request, values) => tell(answer),
                _ = requests.recv() => break,
            }
        }
        if !self.here {
            coupling.close(last_accepted.filter(|_| self.name.is_some()).as_slice(), self.name.is_none()).await?;
        }
        Ok(Exit::Done)
    }
}

fn describe(coupling: &Coupling, Layered { origin, summary, .. }: &Layered) -> Value {
    let Coupling { frame, window, inputs, .. } = coupling;
    let output = |it: Variable| {
        let systems = it.systems().map(|exchange| summary.legend.systems(exchange));
        json!({"variable": it.name(), "has_layers": it.has_layers(), "systems": systems.unwrap_or_default()})
    };
    let of_steps = freewheel_model::Origin { step: Some(0), ..origin.clone() };
    let outputs = Vec::from_iter(Content::Flows.variables(Some(&of_steps), []).into_iter().map(output));
    let times = Vec::from_iter([0.0].into_iter().chain(summary.times.iter().copied()));
    let within =
        |axis: usize, range: &std::ops::Range<u32>| &frame.centres[axis][range.start as usize..range.end as usize];
    json!({
        "model": coupling.model.id,
        "layer": frame.layers,
        "y": within(0, &window.rows),
        "x": within(1, &window.columns),
        "times": times,
        "dates": summary.dates.as_ref().map(|dates| Vec::from_iter(times.iter().map(|&time| dates.at(time)))),
        "metres": summary.units.length.as_ref().map(|it| it.size).or(frame.is_geographic.then_some(1.0)),
        "seconds": summary.units.time.as_ref().map(|it| it.size),
        "inputs": inputs.inputs,
        "well": inputs.wells,
        "observation": inputs.observations,
        "outputs": outputs,
    })
}

async fn serve(coupling: &mut Coupling, request: Request, values: Slab<f64>) -> Result<Answer> {
    let (plain, arrays) = (|it: Value| (it, Vec::new()), |them| (Value::Null, them));
    Ok(match request {
        Request::Stored { variable, system, step } => {
            arrays(vec![coupling.stored_values(&variable, system, step).await?])
        }
        Request::Set { input, .. } => coupling.set(input, values).await.map(|()| Answer::default())?,
        Request::Solve { step, past } => {
            let job = coupling.solve(step, past).await?;
            if job.certified {
                shortfall::find(coupling.client(), &format!("step {step}"), &job).await?;
            }
            plain(json!(job))
        }
        Request::Read { job, variables } => {
            let wanted = variables.into_iter().map(|(name, system)| match name.as_str() {
                "flow_by_well" => Ok(Wanted::FlowByWell),
                name => name.parse().map(|variable| Wanted::Map(variable, system)).map_err(Failure::bad_input),
            });
            arrays(coupling.read(job, wanted.collect::<Result<_>>()?).await?)
        }
        Request::Observe { job } => {
            let heads = coupling.client().observed_heads(job, ReadBy::Workers).await?.head;
            arrays(vec![heads.into_iter().map(|head| head.unwrap_or(f64::NAN)).collect()])
        }
        Request::Budget { job } => plain(json!(coupling.reader(job).await?.budget(&Progress::default()).await?)),
        Request::Verify { job } => plain(json!(coupling.reader(job).await?.verify(&Progress::default()).await?)),
        Request::Keep { accepted, trial } => {
            coupling.keep_only(&Vec::from_iter(accepted.into_iter().chain(trial))).await;
            Answer::default()
        }
    })
}

/// They are read on a thread of their own, since a read cannot be called off.
fn requests() -> mpsc::Receiver<(Request, Slab<f64>)> {
    let (sender, receiver) = mpsc::channel(1);
    std::thread::spawn(move || -> Option<()> {
        let mut input = stdin().lock();
        loop {
            let request = serde_json::from_str(&input.by_ref().lines().next()?.ok()?).ok()?;
            let mut values = vec![0.0_f64; if let Request::Set { values, .. } = request { values } else { 0 }];
            input.read_exact(bytemuck::cast_slice_mut(&mut values)).ok()?;
            sender.blocking_send((request, values.into())).ok()?;
        }
    });
    receiver
}

/// If nobody is left to hear it, the input ends too.
fn tell(answer: Result<Answer>) {
    let (line, arrays) = match answer {
        Ok((answer, arrays)) => {
            (json!({"answer": answer, "values": Vec::from_iter(arrays.iter().map(Vec::len))}), arrays)
        }
        Err(Failure { error, .. }) => (json!({ "error": error }), Vec::new()),
    };
    let mut output = stdout().lock();
    let arrays = |output: &mut dyn Write| arrays.iter().try_for_each(|it| output.write_all(bytemuck::cast_slice(it)));
    writeln!(output, "{line}").and_then(|()| arrays(&mut output)).and_then(|()| output.flush()).ok();
}
