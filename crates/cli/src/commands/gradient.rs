//! The gradient of heads, flows or a misfit in a steady layered model, by one adjoint solve.

use std::{
    mem::ManuallyDrop,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use clap::builder::{PossibleValuesParser, TypedValueParser};
use freewheel_api::{
    Client, Cut, Destination, ErrorKind, FileOrder, Source, TimeSlot, Vectors,
    json::{Job, JobRequest, Which},
};
use freewheel_layered::{
    results::{Content, Format},
    sensitivity::{self, Objective, Parameter, Weights},
};
use freewheel_model::Layout;
use serde::Serialize;
use serde_json::{Value, json};

use super::{
    options::{JobOptions, ZarrOutput, check_file, open_layered, read_json},
    solve::embedded,
};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

/// Find how heads, flows or a misfit depend on every cell of a steady layered model
#[derive(clap::Args)]
#[command(after_help = r#"Examples:
  freewheel gradient valley.zarr --head 2000,500,2 --out well.zarr     Solves it on this machine
  freewheel gradient 17 --flow rivers --by pumping --out capture.tif   A capture map
  freewheel gradient 17 --of observed.json --out misfit.zarr
  freewheel gradient 17 --of observed.json --each --out rows.zarr      Writes rows-0.zarr and so on

Each head or flow in the file adds weight × value, or (weight × (value − observed))²:
  {"heads": [{"x": 2000, "y": 500, "layer": 2, "observed": 21.4, "weight": 10}],
   "flows": [{"boundary": "rivers", "x": [0, 1500], "observed": -900, "weight": 0.01}]}

A flow is positive into the aquifer. See docs/sensitivities.md.
Exit status: 0 certified, 2 bad input, 3 not certified."#)]
pub struct Gradient {
    /// A certified job's number, or a Zarr store to solve on this machine
    #[arg(value_name = "JOB|STORE")]
    source: PathBuf,
    /// The heads and flows, in JSON
    #[arg(long, value_name = "FILE", conflicts_with_all = ["head", "flow"], required_unless_present_any = ["head", "flow"])]
    of: Option<PathBuf>,
    /// Or the head at one place
    #[arg(long, value_name = "X,Y,LAYER", value_parser = head, allow_hyphen_values = true, conflicts_with = "flow")]
    head: Option<Value>,
    /// Or all that one kind of boundary, or one system of it, gives to the aquifer
    #[arg(long, value_name = "BOUNDARY[:SYSTEM]")]
    flow: Option<String>,
    /// Only by these [default: all that the model has]
    #[arg(long, value_name = "NAME,..", value_delimiter = ',',
        value_parser = PossibleValuesParser::new(Parameter::ALL.map(Parameter::name)).try_map(|name| serde_json::from_value::<Parameter>(name.into())))]
    by: Vec<Parameter>,
    /// The gradient of each head and flow by itself, without its weight: the rows of a Jacobian
    #[arg(long)]
    each: bool,
    /// A store NAME.zarr that the workers are to write, or a file here: NetCDF (.nc) or GeoTIFF (.tif)
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
    /// Delete each adjoint job once its gradient is written, and then their model
    // It frees about 250 bytes a cell of disk. It is off by default because `verify` needs the job, and another gradient of the same
    // result shares the model and its set-up. Turn it on in a calibration, where no result is used twice (journal/adjoints.md).
    #[arg(long)]
    discard: bool,
    /// For a store: how many blocks to cut it into [default: by its size and the cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    blocks: Option<u32>,
    #[command(flatten)]
    job: JobOptions,
    #[command(flatten)]
    zarr: ZarrOutput,
    #[command(flatten)]
    connection: Connection,
}

fn head(text: &str) -> std::result::Result<Value, &'static str> {
    match Vec::from_iter(text.split(',').map(|it| it.trim().parse().ok().filter(|it: &f64| it.is_finite())))[..] {
        [Some(x), Some(y), Some(layer)] => Ok(json!({ "x": x, "y": y, "layer": layer })),
        _ => Err("write it as X,Y,LAYER, such as 2000,500,2"),
    }
}

/// One gradient that has been found, or has failed.
#[derive(Serialize)]
struct Found<'a> {
    name: &'a str,
    objective: f64,
    /// The heads and then the flows that it is made of.
    values: &'a [f64],
    /// The adjoint.
    #[serde(flatten)]
    job: &'a Job,
    forward: &'a Job,
    out: &'a Option<String>,
    /// Seconds since the heads were certified, or since the gradient before.
    wall_s: f64,
}

impl Gradient {
    pub async fn run(self, output: Output) -> Result {
        let (objective, usual) = (self.objective()?, self.job.submission("model")?);
        if self.job.x0.is_some() || usual.max_error.is_some() || usual.atol.is_some_and(|atol| atol != 0.0) {
            return Err(Failure::bad_input(
                "a gradient takes no --x0, --atol or --max-error, since the adjoint is not in metres or flows",
            ));
        }
        let (store, format) = (self.zarr.destination(Some(&self.out))?, Format::of(&self.out));
        if store.is_none() && !matches!(format, Some(Format::NetCdf | Format::GeoTiff)) {
            return Err(Failure::bad_input("--out must end in .zarr, .nc or .tif"));
        }
        for at in self.numbers(&objective).filter(|_| store.is_none()) {
            check_file(&self.place_of(at))?;
        }
        let steps = Steps::new("solving");
        let (client, forward) = self.forward(&usual, &objective).await?;
        drop(steps);
        if !forward.certified {
            let why = forward.message.as_ref().map_or(String::new(), |message| format!(": {message}"));
            let failure = Failure::failed(format!("job {} has no certified heads{why}", forward.id));
            return Err(Failure { exit: Exit::NotCertified, ..failure });
        }

        let mut started = Instant::now();
        let (reader, measures) =
            tokio::try_join!(client.reader(forward.id, Which::default()), client.measure(forward.id, &objective))?;
        let had = reader.parameters();
        let parameters = self.chosen_among(&had)?;
        let ponds = reader.shared_ponds(&parameters).await?;
        let values = Vec::from_iter(measures.iter().map(|it| it.value));
        // A store is solved again by each run, to other last digits, and perhaps in other blocks.
        let heads = match number_in(&self.source) {
            Some(job) => json!([job, reader.hash()]),
            None => data_of(reader.layout()),
        };
        let asked = json!([heads, objective, self.each]);
        for at in self.numbers(&objective).filter(|_| !client.is_embedded()) {
            let Some((store, slot)) = self.store_of(at, &asked, &parameters)? else { break };
            reader.check_export(&store, Some(slot)).await?;
        }
        let wanted = if self.each {
            let each = objective.names().zip(measures).zip(values.chunks(1));
            each.map(|((name, measure), values)| (name, measure.value, values, measure.weights)).collect()
        } else {
            let (parts, mut weights) = (objective.parts(&values), Weights::default());
            measures.iter().zip(&parts).for_each(|(measure, [_, slope])| weights.add(&measure.weights, *slope));
            if !parts.as_flattened().iter().all(|it| it.is_finite()) {
                return Err(Failure::bad_input("the objective overflows; use smaller weights"));
            }
            vec![("objective".into(), parts.iter().map(|[part, _]| part).sum(), &values[..], weights)]
        };

        for (at, (name, objective, values, weights)) in wanted.iter().enumerate() {
            let out = self.place_of(at);
            let collect = async |adjoint: u64, steps: Steps| {
                let job = client.watch(adjoint, false, |_| {}).await?;
                drop(steps);
                let Some(report) = job.report.filter(|_| job.certified) else { return Ok::<_, Failure>(job) };
                let content = Content::Gradient(Arc::new(sensitivity::Gradient {
                    adjoint: (job.id, report.residual.vector_hash),
                    objective: *objective,
                    weights: Weights { heads: Vec::new(), ..weights.clone() },
                    parameters: parameters.clone(),
                    had: had.clone(),
                    ponds: ponds.clone(),
                }));
                if let Some((store, slot)) = self.store_of(at, &asked, &parameters)? {
                    let store = Destination { content, ..store };
                    reader.export(&store, Some(slot), &Steps::new("writing").progress()).await?;
                } else if let Some(format) = format {
                    let files = vec![(out.clone(), format)];
                    reader.write_files(&FileOrder { files, content, ends: [None; 2] }).await?;
                }
                Ok(job)
            };
            let job = loop {
                let steps = Steps::new("adjoint");
                let (adjoint, is_new) = client.submit_adjoint(&reader, weights, &usual).await?;
                match collect(adjoint.id, steps).await {
                    // Another command has discarded it, so it is solved again.
                    Err(_) if client.status(adjoint.id).await.is_err_and(|it| it.kind == ErrorKind::NotFound) => {}
                    // A command that fails takes back only what it has added.
                    Err(failure) if self.discard && is_new => {
                        client.discard_adjoint(&adjoint, true).await.ok();
                        return Err(failure);
                    }
                    outcome => break outcome?,
                }
            };
            if self.discard {
                client.discard_adjoint(&job, at + 1 == wanted.len() || !job.certified).await?;
            }
            let (out, wall_s) = (job.certified.then(|| out.display().to_string()), started.elapsed().as_secs_f64());
            let found = Found { name, objective: *objective, values, job: &job, forward: &forward, out: &out, wall_s };
            let text = || {
                let written = out.clone().map(|out| ("written to", out));
                format!("{name} = {objective:?}. Its adjoint:\n{}", display::verdict(&job, Some(wall_s), written))
            };
            output.result(&found, text);
            if !job.certified {
                display::warn(
                    "a head has no gradient if it is in a hollow that no water reaches, or under idle drains",
                );
                return Ok(Exit::after(&job));
            }
            started = Instant::now();
        }
        Ok(Exit::Done)
    }

    /// The parameters that are wanted.
    fn chosen_among(&self, had: &[Parameter]) -> Result<Vec<Parameter>> {
        if let Some(absent) = self.by.iter().find(|it| !had.contains(it)) {
            return Err(Failure::bad_input(format!("the model has no {}", absent.name())));
        }
        Ok(had.iter().copied().filter(|it| self.by.is_empty() || self.by.contains(it)).collect())
    }

    /// Those of the gradients that are to be written.
    fn numbers(&self, objective: &Objective) -> Range<usize> {
        0..if self.each { objective.names().count() } else { 1 }
    }

    /// A gradient's store, if it goes to Zarr. The content has only what identifies the store, since no adjoint is needed yet.
    fn store_of(&self, at: usize, asked: &Value, parameters: &[Parameter]) -> Result<Option<(Destination, TimeSlot)>> {
        let content =
            Content::Gradient(Arc::new(sensitivity::Gradient { parameters: parameters.into(), ..Default::default() }));
        let store = self.zarr.destination(Some(&self.place_of(at)))?;
        Ok(store.map(|store| (Destination { content, ..store }, TimeSlot::steady(json!([asked, at])))))
    }

    /// Where the gradient with this number goes.
    fn place_of(&self, number: usize) -> PathBuf {
        let mut name = self.out.file_stem().unwrap_or_default().to_owned();
        name.push(format!("-{number}.{}", self.out.extension().unwrap_or_default().display()));
        if self.each { self.out.with_file_name(name) } else { self.out.clone() }
    }

    fn objective(&self) -> Result<Objective> {
        let flow = self.flow.as_deref().map(|flow| match flow.split_once(':') {
            Some((boundary, system)) => json!({ "boundary": boundary, "system": system }),
            None => json!({ "boundary": flow }),
        });
        let of_flags = json!({ "heads": self.head.as_slice(), "flows": flow.as_slice() });
        let objective: Objective = match &self.of {
            Some(path) => read_json(path)?,
            None => serde_json::from_value(of_flags).map_err(|flaw| Failure::bad_input(format!("--flow: {flaw}")))?,
        };
        objective.check()?;
        Ok(objective)
    }

    /// The job whose heads the gradient is taken at, and the cluster that has it.
    async fn forward(&self, usual: &JobRequest, objective: &Objective) -> Result<(ManuallyDrop<Client>, Job)> {
        if let Some(job) = number_in(&self.source) {
            if self.blocks.is_some() {
                return Err(Failure::bad_input("--blocks is for a store; a job's model is cut already"));
            }
            let client = self.connection.client()?;
            return Ok((ManuallyDrop::new(client.clone()), client.watch(job, false, |_| {}).await?));
        }
        freewheel_node::try_huge_pages();
        let (source, cut) =
            (Source::Layered(open_layered(&self.source, None).await?), Cut { blocks: self.blocks, ..Cut::default() });
        let client = embedded(&source, cut, None)?;
        let model = client.load(&usual.model, source, cut, &Default::default()).await?;
        model.warning.into_iter().for_each(display::warn);
        let layout = client.layout(model.id).await?;
        let parameters = self.chosen_among(&Parameter::of(&layout, &[]))?;
        let asked = json!([data_of(&layout), objective, self.each]);
        for at in self.numbers(objective) {
            let Some((store, slot)) = self.store_of(at, &asked, &parameters)? else { break };
            store.check_here(layout.grid.expect("a store's model is a grid"), Some(slot)).await?;
        }
        let job = client.run(JobRequest { method: None, ..usual.clone() }, &Vectors::default(), false, |_| {}).await?;
        Ok((client, job))
    }
}

fn data_of(layout: &Layout) -> Value {
    json!(layout.origin.as_ref().map(|origin| &origin.variables))
}

fn number_in(source: &Path) -> Option<u64> {
    source.to_str().filter(|text| text.bytes().all(|digit| digit.is_ascii_digit()))?.parse().ok()
}
