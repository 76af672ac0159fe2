//! Solving on one machine: a cluster's load, submit and fetch, on a worker within this process.

use std::{mem::ManuallyDrop, path::PathBuf, time::Instant};

use freewheel_api::{Client, Cut, Source, Vectors, json::Which};
use freewheel_layered::results::When;
use freewheel_model::{VectorWriter, default_blocks};

use super::{
    columns::ColumnJobs,
    cores,
    following::{Follower, TimedJob},
    options::{InputOptions, JobOptions, Outputs, Writing, check_extension, open_vector},
    shortfall,
};
use crate::{
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

/// Solve a system on this machine, with no service
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel solve my_system/ --out x.npy             The folder has A.npz and b.npy
  freewheel solve A.mtx --rhs b.mtx --rtol 1e-10
  freewheel solve A.npz --rhs B.npy --out X.npy      One solution for each column of B
  freewheel solve basin:side=500 --max-error 0.001   Every head within a millimetre
  freewheel solve M.npz --rhs c.npy --fixed-point    x = Mx + c
  freewheel solve links.txt --pagerank --out x.npy

Exit status: 0 certified, 2 bad input, 3 not certified.")]
pub struct Solve {
    #[command(flatten)]
    input: InputOptions,
    #[command(flatten)]
    job: JobOptions,
    /// How many threads to compute on [default: one a core, or fewer for a small system]
    #[arg(long, visible_alias = "workers", value_name = "N")]
    threads: Option<usize>,
    /// Where to write the result, if it is certified. A layered model's may go to NAME.zarr, or to any file that --also takes
    #[arg(long, value_name = "X.NPY")]
    out: Option<PathBuf>,
    /// If it is not certified, write the best vector that was kept all the same
    // Off by default: see `Which::uncertified` in crates/wire/src/json/transfer.rs.
    #[arg(long, requires = "out")]
    uncertified: bool,
    /// With --json, also print each report, and estimates from live values
    // Off by default: see `Live::live` in crates/api/src/server/jobs.rs.
    #[arg(long)]
    live: bool,
    #[command(flatten)]
    outputs: Outputs,
}

impl Solve {
    pub async fn run(self, output: Output) -> Result {
        const MODEL: &str = "system";
        let (started, submission) = (Instant::now(), self.job.submission(MODEL)?);
        let writing = self.outputs.writing(self.out.clone())?;
        writing.plain.iter().try_for_each(|out| check_extension(out, "npy"))?;
        freewheel_node::try_huge_pages();
        let steps = Steps::new("reading");
        if let Some((source, columns)) = self.input.open_with_columns().await? {
            check_maps(&writing, &source).await?;
            let (client, cut) = (embedded(&source, self.input.cut(), self.threads)?, self.input.cut());
            let x0 = open_vector(self.job.x0, columns.rows, None).await?;
            client.load(MODEL, source, cut, &steps.begin("cutting")).await?;
            drop(steps);
            let jobs = ColumnJobs { client: &client, columns, usual: submission, x0, started };
            return jobs.solve(self.out.as_deref(), output).await;
        }
        let source = self.input.open(None).await?;
        check_maps(&writing, &source).await?;
        let (unknowns, cut) = (source.unknowns(), self.input.cut());
        let rhs = self.input.rhs.filter(|_| matches!(source, Source::Gallery(_)));
        let grid = rhs.as_ref().or(self.job.x0.as_ref()).and_then(|_| source.stated_grid());
        let vectors = Vectors {
            rhs: open_vector(rhs, unknowns, grid).await?,
            x0: open_vector(self.job.x0, unknowns, grid).await?,
        };
        let read_s = started.elapsed().as_secs_f64();

        let client = embedded(&source, cut, self.threads)?;
        let mut files = None;
        if let (Some(order), Source::Layered(model)) = (&writing.files, &source) {
            files = Some(model.chart(&client).begin_files(order, When::Steady).await?);
        }
        let solve = async {
            let model = client.load(MODEL, source, cut, &steps.begin("cutting")).await?;
            drop(steps);
            model.warning.into_iter().for_each(display::warn);
            let loaded_s = started.elapsed().as_secs_f64();
            let mut follower = Follower::new(Output { json: output.json && self.live });
            let live = self.live || follower.wants_estimates();
            Ok((client.run(submission, &vectors, live, |news| follower.hear(news)).await?, loaded_s))
        };
        // Reserving the file takes a while, so it is done meanwhile. A wrong path still ends the command at once.
        let create = reserve(writing.plain.clone(), unknowns);
        let (file, (job, loaded_s)) = tokio::try_join!(create, solve)?;
        let solved_s = started.elapsed().as_secs_f64();

        let is_written = job.certified || (self.uncertified && job.checkpoint.is_some());
        if is_written && (self.out.is_some() || writing.is_layered()) {
            let reader =
                client.reader(job.id, Which { uncertified: Some(self.uncertified), ..Which::default() }).await?;
            writing.write(&reader, files).await?;
            if let Some(file) = file {
                reader.save(0..unknowns, file, &Steps::new("writing").progress()).await?;
            }
        }
        if self.uncertified && !is_written {
            display::warn("no vector was good enough to keep, so nothing was written");
        }
        let label = if job.certified { "written to" } else { "uncertified, in" };
        let written = self.out.filter(|_| is_written).map(|path| (label, path.display().to_string()));
        let shortfall = shortfall::find(&client, "in this result", &job).await?;
        let timed = TimedJob::since(started, output.placed(&client, job).await, shortfall);
        let (cut_s, solve_s, write_s) = (loaded_s - read_s, solved_s - loaded_s, timed.wall_s - solved_s);
        let solved = Solved { timed, read_s, cut_s, solve_s, write_s };
        output.result(&solved, || {
            display::verdict(&solved.timed.job, Some(solved.timed.wall_s), written) + &solved.timed.short_wells()
        });
        Ok(Exit::after(&solved.timed.job))
    }
}

/// Before any work is done.
async fn check_maps(writing: &Writing, source: &Source) -> Result<()> {
    if !writing.is_layered() {
        return Ok(());
    }
    let no_map = "cannot write a matrix's result as a map: this writes .npy, so give a name that ends in that";
    writing.check_here(source.stated_grid().ok_or_else(|| Failure::bad_input(no_map))?).await
}

/// A worker within this process. That ends with its command, which is quicker than stopping the worker.
pub fn embedded(source: &Source, cut: Cut, threads: Option<usize>) -> Result<ManuallyDrop<Client>> {
    let blocks = cut.blocks.unwrap_or_else(|| default_blocks(source.unknowns(), cores()));
    let worker = freewheel_node::start_embedded(threads.unwrap_or(cores().min(blocks as usize)))?;
    Ok(ManuallyDrop::new(freewheel_api::embedded(worker)))
}

/// The four times add up to `wall_s`.
#[derive(serde::Serialize)]
struct Solved {
    #[serde(flatten)]
    timed: TimedJob,
    read_s: f64,
    cut_s: f64,
    solve_s: f64,
    write_s: f64,
}

/// Creates the file on another thread. If this is dropped it waits for that thread, or Ctrl-C could leave the file behind.
async fn reserve(path: Option<PathBuf>, length: u64) -> Result<Option<VectorWriter>> {
    struct Joined(Option<std::thread::JoinHandle<()>>);
    impl Drop for Joined {
        fn drop(&mut self) {
            self.0.take().map(|thread| thread.join());
        }
    }
    let Some(path) = path else { return Ok(None) };
    let (sender, created) = tokio::sync::oneshot::channel();
    let _thread = Joined(Some(std::thread::spawn(move || drop(sender.send(VectorWriter::create(path, length))))));
    Ok(Some(created.await.expect("a panic ends the process")?))
}
