//! Solving a layered groundwater model in Zarr, and following those that a cluster is solving.

use std::{cell::RefCell, collections::BTreeSet, mem::ManuallyDrop, path::PathBuf};

use freewheel_api::{
    Cut, ErrorKind, KnownAs, Layered, Prepared, Progress, ReadBy, Saved, Source, TimeSlot,
    json::{self, Job, Plan, Which},
};
use freewheel_layered::results::{Interval, Timetable, When};
use freewheel_model::{Hash, Layout, Origin};
use freewheel_protocol::Priority;
use serde::Serialize;
use serde_json::json;

use super::{
    hearer::vector_hash,
    layered::open_zones,
    options::{Claim, JobOptions, Keeping, Outputs, open_layered, store_path, usual_name},
    shortfall,
    solve::embedded,
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

/// More observations than this are left to `--json` and to `heads --observations`.
const MOST_SHOWN: usize = 20;

/// Solve a layered groundwater model in Zarr, steady or through its times
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel simulate /data/valley.zarr              The workers read it, each its own windows
  freewheel simulate valley.zarr --send             They cannot reach it, so it is sent from here
  freewheel simulate valley.zarr --here --out heads/
  freewheel simulate valley.zarr --here --flows --out flows.nc --zones provinces.npy
  freewheel simulate s3://models/valley.zarr --out s3://results/heads.zarr
  freewheel simulate /data/years.zarr --detach --keep-every 12
  freewheel simulate /data/days.zarr --statistics year --out /data/yearly.zarr

docs/models.md lists the variables. --out writes 0.npy, 1.npy and so on, by y, then x, then layer.
If it ends in .zarr, the workers write one store, which opens once it has the last step.
A cluster takes the time steps by itself, even after Ctrl-C. See `freewheel simulations`.
Run the same command again to follow or resume them. --discard keeps the last step.
If times have been appended to the store, it solves only those.
The exit status is 0 if every step is certified and 3 if not.")]
#[command(mut_arg("x0", |it| it.hide(true)))]
pub struct Simulate {
    /// The Zarr folder, or s3://BUCKET/PREFIX
    store: PathBuf,
    /// Solve on this machine, with no service
    // It gains a run with no cluster. It is off by default because this one machine must then hold the model and take
    // the steps, and nothing goes on if it dies. Turn it on for a model that fits here. No gain was measured, and no
    // page of the journal is about this flag.
    #[arg(long)]
    here: bool,
    /// Read the folder here and send the blocks, since the workers cannot reach it
    // It gains no speed, only a way in for a store that the workers cannot reach, so turn it on only then. It is off by
    // default because a basin of 10 million cells took 46.1 s and 1,162 MB between sites with it, and 13.3 s and
    // 10.0 MB without, in one run each on a busy machine (journal/zarr-windows.md).
    #[arg(long, conflicts_with = "here")]
    send: bool,
    /// Return as soon as the cluster has accepted the time steps
    #[arg(long, conflicts_with_all = ["here", "send", "out", "discard", "also", "zones"])]
    detach: bool,
    /// Start from this certified job's heads, and not from the store's initial_head
    #[arg(long, value_name = "JOB", conflicts_with = "here")]
    from_job: Option<u64>,
    /// Start from the last heads in a Zarr store that `--out` wrote
    #[arg(long, value_name = "STORE", conflicts_with_all = ["from_job", "send"])]
    from_heads: Option<PathBuf>,
    /// Keep and report only these steps, counted from 0, and the last [default: all]
    // Off by default: see `Plan::keep` in crates/wire/src/json/simulation.rs.
    #[arg(long, value_name = "STEP,..", value_delimiter = ',')]
    keep: Option<Vec<u32>>,
    /// Keep and report only every Nth step, and the last
    // Off by default: see `Plan::keep` in crates/wire/src/json/simulation.rs.
    #[arg(long, value_name = "N", conflicts_with = "keep", value_parser = clap::value_parser!(u32).range(1..))]
    keep_every: Option<u32>,
    /// Keep and report only the last step
    // Off by default: see `Plan::keep` in crates/wire/src/json/simulation.rs.
    #[arg(long, conflicts_with_all = ["keep", "keep_every"])]
    keep_last: bool,
    /// Sum the mean, least, greatest and trend of heads and of depths to water, by month, year or all. Keeps the step that ends each
    // Off by default: see `Plan::statistics` in crates/wire/src/json/simulation.rs.
    #[arg(long, value_name = "INTERVAL", conflicts_with = "send")]
    statistics: Option<Interval>,
    /// Leave out the water budgets
    // It saves summing each step's budget. It is off by default because that is done while the next step is solved, and
    // reads no model. Turn it on if nobody reads the budgets. Its own gain was not measured; twelve budgets took 9.3 s,
    // where their steps took 28.4, in one run on a busy machine (journal/files-to-files.md).
    #[arg(long)]
    no_budget: bool,
    /// Also give a budget for each zone of this array, as `budget --zones` does
    #[arg(long, value_name = "ARRAY")]
    zones: Option<PathBuf>,
    /// What to call the model [default: after the folder]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    keeping: Keeping,
    #[command(flatten)]
    outputs: Outputs,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct State<'a> {
    step: usize,
    time: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    date: Option<String>,
    #[serde(flatten)]
    job: &'a Job,
    budget: Option<json::Budget>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    zones: Vec<json::ZoneBudget>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shortfall: Option<json::Shortfall>,
    #[serde(skip_serializing_if = "Option::is_none")]
    observations: Option<json::Heads>,
    out: Option<PathBuf>,
    warning: Option<&'a str>,
}

impl Simulate {
    pub async fn run(mut self, output: Output) -> Result {
        if self.job.x0.is_some() {
            return Err(Failure::bad_input("a layered model takes no --x0"));
        }
        if self.statistics.is_some() {
            self.outputs.default_to_statistics(self.keeping.out.as_deref());
        }
        match (self.statistics, self.outputs.have_statistics()) {
            (None, (_, true)) => return Err(Failure::bad_input("those variables need --statistics")),
            (Some(_), (false, _)) if self.here || self.keeping.discard => {
                return Err(Failure::bad_input("the statistics would be lost; write them to a .zarr, .nc or .tif"));
            }
            _ => {}
        }
        let writing = self.outputs.writing(self.keeping.out.take())?;
        let destination = writing.store;
        self.keeping.out = writing.plain;
        match destination {
            Some(_) if self.send => return Err(Failure::bad_input("with --send the workers cannot write Zarr")),
            Some(_) => {}
            None => self.keeping.create_folder()?,
        }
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

        let (times, timetable) = (&model.summary.times, model.summary.timetable());
        let every = |every: u32| (every - 1..times.len() as u32).step_by(every as usize).collect();
        let mut keep = self.keep.clone().or(self.keep_every.map(every)).or(self.keep_last.then(Vec::new));
        if let Some(by) = self.statistics {
            let ends = timetable.ends_of(by).map_err(freewheel_api::Error::from)?;
            keep = Some(BTreeSet::from_iter(keep.into_iter().flatten().chain(ends)).into_iter().collect());
        }
        let plan = Plan {
            each: json::JobRequest { from_job: self.from_job, ..usual },
            from_heads: self.from_heads.as_deref().map(store_path).transpose()?,
            keep,
            statistics: self.statistics,
            ..Plan::default()
        };
        if self.statistics.is_some() && times.is_empty() {
            return Err(Failure::bad_input("this model has no times, and so no statistics through them"));
        } else if self.detach && times.is_empty() {
            return Err(Failure::bad_input("this model has no times; `load` it, and `submit` it without --wait"));
        }
        if self.detach {
            let prepared = client.prepare_simulation(&model, &plan).await?;
            prepared.first.warning.iter().for_each(display::warn);
            let started = client.start_simulation(&prepared).await?;
            output.result(&started, || display::simulations(std::slice::from_ref(&started)));
            return Ok(Exit::Done);
        }

        let (chart, mut files, mut zones) = (model.chart(&client), None, None);
        if let Some(path) = &self.zones {
            zones = Some(open_zones(path, chart).await?);
        }
        if let Some(order) = &writing.files {
            let kept = (0..times.len()).filter(|&step| plan.keeps(step, times.len())).map(|step| times[step]);
            files = Some(
                chart
                    .begin_files(order, if times.is_empty() { When::Steady } else { When::Along(kept.collect()) })
                    .await?,
            );
        }
        let (mut exit, steps) = (Exit::Done, Steps::new("solving"));
        let prepared = client.prepare_simulation(&model, &plan).await?;
        prepared.first.warning.iter().for_each(|warning| steps.aside(|| display::warn(warning)));
        let warning = prepared.first.warning.clone();
        let (mut heard, known) = (Vec::new(), RefCell::new(vec![KnownAs::Unknown; times.len().max(1)]));
        // What is written is known by its plan, which up to format 9 included its pace.
        let (mut plan, as_given) = (plan.without_pace(), plan);
        let mut former = vec![as_given.clone(), plan.clone()];
        if !self.here && (destination.is_some() || self.keeping.may_guard()) {
            former.extend(client.simulation_of(prepared.first.id).await.ok().map(|it| it.plan));
        }
        let former = Vec::from_iter(former.iter().flat_map(|it| at_each_priority(&plan, &it.each)));
        if let Some(store) = &destination {
            let check =
                |plan: &Plan| client.check_store(&prepared, store, time_slot(&prepared, plan, &timetable, 0, &[]));
            let mut outcome = check(&plan).await;
            for paced in &former {
                if outcome.as_ref().is_err_and(|error| !error.is_passing()) {
                    match check(paced).await {
                        Ok(()) => (plan, outcome) = (paced.clone(), Ok(())),
                        Err(error) if error.is_passing() => outcome = Err(error),
                        Err(_) => {}
                    }
                }
            }
            outcome?;
        }
        let first = prepared.layout.origin.as_ref();
        let identity = |data: Hash| Hash::of(json!([data, prepared.plan.stores]).to_string().as_bytes());
        let [simulation, as_it_is] = [first, prepared.present_origin()].map(|it| identity(content(it, &plan)));
        let kept = Vec::from_iter((0..times.len().max(1)).filter(|&step| plan.keeps(step, times.len())));
        let mut histories = Vec::new();
        if self.keeping.may_guard() {
            histories.push(prepared.surveyed_up_to_each_step());
            if self.here || self.keeping.has_runs_here() {
                histories.push(prepared.read_up_to_each_step(&model).await);
            }
        }
        let options = identity(content(None, &plan));
        // Another cluster has other heads under the same number. Once they are deleted, nothing is solved anew from them.
        let start = match self.from_job.filter(|_| self.keeping.may_guard()) {
            Some(job) => match client.status(job).await {
                Err(error) if error.kind == ErrorKind::NotFound => None,
                found => Some(Some(vector_hash(&found?))),
            },
            None => Some(None),
        };
        let claim = |step: usize| {
            let so_far = histories.iter().filter_map(|it| Some(Hash::of_list(&[*it.get(step)?, options])));
            let started = |data| Some(start?.map_or(data, |heads| Hash::of_list(&[data, heads])));
            let inputs = [as_it_is].into_iter().chain(so_far).filter_map(started).collect();
            Some(Claim { simulation, inputs, is_here: self.here })
        };
        self.keeping.adopt(&Vec::from_iter(former.iter().map(|it| content(first, it))), content(first, &plan))?;
        self.keeping.check_may_write(kept.iter().map(|&step| (step.to_string(), claim(step))))?;
        self.keeping.check_spares_the_past(&client, kept.iter().map(usize::to_string), self.from_job).await?;
        // The second claims the receipts that format 9 wrote at this pace.
        let mut contents = vec![content(first, &plan), content(first, &as_given)];
        contents.dedup();
        // A cluster never discards a steady state, which is its own last step.
        let signs = if self.here { self.keeping.discard } else { !times.is_empty() };
        let mut postponed = None;
        let states = kept.len();
        let hear = async |step: usize, job: &Job| {
            if job.timetable.as_ref().is_some_and(|own| !timetable.includes(own)) {
                return Err(Failure::bad_input(
                    "the store's times were changed while it was being read; run this again",
                ));
            }
            heard.push(step);
            let time = times.get(step).copied();
            let date = model.summary.dates.as_ref().zip(time).map(|(dates, time)| dates.at(time));
            let name = date.clone().or(time.map(|time| format!("time {time}"))).unwrap_or("steady state".into());
            let warning = warning.clone();
            let mut state = State {
                step,
                time,
                date,
                observations: None,
                job,
                budget: None,
                zones: Vec::new(),
                shortfall: None,
                out: None,
                warning: warning.as_deref(),
            };
            // A single file has none of its steps until it has all. An embedded worker would lose them with it anyway.
            let mut saved = if files.is_some() && !self.here { Saved::WithTheLast } else { Saved::Already };
            if job.certified {
                let reader = client.reader(job.id, Which::default()).await?;
                if !self.no_budget {
                    state.budget = Some(reader.budget(&Progress::default()).await?);
                }
                if let Some(zones) = &zones {
                    state.zones = reader.zone_budgets(zones, &Progress::default()).await?;
                }
                if let Some(files) = &mut files {
                    files.add(&reader).await?;
                }
                state.shortfall = shortfall::find(&client, &name, job).await?;
                if model.origin.variables.contains_key("observation_x") {
                    state.observations = Some(client.observed_heads(job.id, model.read_by).await?);
                }
                state.out = match &destination {
                    Some(store) => {
                        known.borrow_mut()[step] = KnownAs::Vector(reader.hash());
                        let slot = time_slot(&prepared, &plan, &timetable, step, &known.borrow());
                        saved = saved.max(reader.export_step(store, slot, &mut postponed, &Progress::default()).await?);
                        Some(store.store.clone().into())
                    }
                    None => {
                        let draft = self.keeping.draft(&step.to_string(), &reader).await?;
                        self.keeping.publish(&step.to_string(), draft, job.id, &contents, signs, claim(step)).await?
                    }
                };
            }
            if let Some(files) = files.take_if(|_| job.certified && heard.len() == states) {
                files.finish().await?;
            }
            exit = Exit::after(job);
            let text = || {
                display::member(&name, job, &[])
                    + &state.budget.as_ref().map(display::budget).unwrap_or_default()
                    + &display::zone_budgets(&state.zones)
                    + &state
                        .observations
                        .as_ref()
                        .filter(|it| it.head.len() <= MOST_SHOWN)
                        .map(display::heads)
                        .unwrap_or_default()
                    + &display::largest_shortfalls(state.shortfall.as_ref())
            };
            steps.aside(|| output.result(&state, text));
            Ok::<_, Failure>(saved)
        };
        // A store knows which steps it has, and cannot be finished without all.
        let has_saved = self.keeping.has_saved();
        let can_spare = |step: usize, job: u64, layout: &Layout| {
            known.borrow_mut()[step] = KnownAs::Job(job);
            writing.files.is_none()
                && (destination.is_some()
                    || [&plan, &as_given]
                        .iter()
                        .any(|it| has_saved(&step.to_string(), job, content(layout.origin.as_ref(), it))))
        };
        client.simulate(&prepared, self.keeping.afterwards(self.here), can_spare, hear).await?;
        let kept = (0..heard.last().copied().unwrap_or(0)).filter(|&step| plan.keeps(step, times.len()));
        let passed_over = Vec::from_iter(kept.filter(|step| heard.binary_search(step).is_err()));
        if let Some(first) = passed_over.first() {
            let count = passed_over.len();
            steps.aside(|| {
                display::warn(format!(
                    "{count} steps are not reported, of which the first is step {first}: their jobs have been deleted"
                ))
            });
        }
        Ok(exit)
    }
}

/// The plan with the time limit and the status share of `pace`.
fn at_each_priority(plan: &Plan, pace: &json::JobRequest) -> impl Iterator<Item = Plan> {
    let json::JobRequest { time_limit_s, status_share, .. } = *pace;
    let each = move |priority| json::JobRequest { priority, time_limit_s, status_share, ..plan.each.clone() };
    Priority::ALL.map(Some).into_iter().chain([None]).map(move |priority| Plan { each: each(priority), ..plan.clone() })
}

/// Of all that a simulation's heads follow from. The hash of a step's own heads is lost with its job.
fn content(origin: Option<&Origin>, plan: &Plan) -> Hash {
    let data = origin.map(|origin| (&origin.variables, origin.plan));
    Hash::of(json!([data, plan.each]).to_string().as_bytes())
}

/// Where a step comes among those that are kept. A steady state has a slot too, since it may be solved again as well.
fn time_slot(
    prepared: &Prepared,
    plan: &Plan,
    timetable: &Timetable,
    step: usize,
    known: &[KnownAs],
) -> Option<TimeSlot> {
    let (times, dates) = (&timetable.ends, timetable.dates.clone());
    let kept = (0..times.len()).filter(|&step| plan.keeps(step, times.len()));
    // A model's number says nothing of its data, and the same data may be loaded again under another.
    let origin = prepared.layout.origin.as_ref()?;
    let simulation = [json!(origin.variables), json!(plan)].into_iter().chain(prepared.further_inputs()).collect();
    let lineage = json!([prepared.first.id, origin.variables, plan.each, prepared.plan.stores, plan.keep.is_some()]);
    let lineage = plan.statistics.map_or(lineage.clone(), |by| json!([lineage, by]));
    let earlier = Vec::from_iter(kept.clone().take_while(|&earlier| earlier < step).map(|earlier| known[earlier]));
    let wants_last_time = plan.keep.as_ref().is_none_or(|keep| keep.iter().any(|&it| it as usize + 1 == times.len()));
    let (times, steps) = kept.map(|step| (times[step], step as u32)).collect();
    Some(TimeSlot { simulation, lineage, times, steps, wants_last_time, dates, index: earlier.len(), earlier })
}

/// List the transient models that the cluster is solving, or has solved
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel simulations
  freewheel simulations --json | jq '.[0].certified'    The job of each step so far
  freewheel simulations --cancel valley")]
pub struct Simulations {
    /// End the simulation of this model. The steps that it has kept stay, and `simulate` goes on from there
    #[arg(long, value_name = "MODEL")]
    cancel: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Simulations {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let simulations = match &self.cancel {
            Some(model) => vec![client.cancel_simulation(model).await?],
            None => client.simulations().await?,
        };
        output.result(&simulations, || display::simulations(&simulations));
        Ok(Exit::Done)
    }
}
