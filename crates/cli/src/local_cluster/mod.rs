//! A whole cluster on this machine: etcd and workers as separate processes, with real sockets, TLS and disks.

mod existing;
mod folder;
mod plan;
mod process;

use std::{
    env,
    net::TcpListener,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

pub use existing::LocalCluster;
pub use folder::is_anothers;
use freewheel_node::{Credentials, etcd, is_seen_to_be_empty};
use plan::Plan;
use process::Process;
use serde_json::json;
use tokio::time::sleep;

use crate::{
    commands::{find_etcd, found},
    connection::{Address, home},
    display::{self, Output, Steps, many},
    exit::{Context, Exit, Failure, Result},
};

const START_LIMIT: Duration = Duration::from_secs(90);
const PORT_PATIENCE: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    Up(Up),
    Down(Down),
}

impl Command {
    pub async fn run(self, output: Output) -> Result {
        match self {
            Self::Up(command) => command.run(output).await,
            Self::Down(command) => command.run(output).await,
        }
    }
}

/// Start etcd and workers, each its own process, and remember how to reach them
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel cluster up
  freewheel cluster up --sites 3 --workers 12 --dir /scratch/freewheel

On a folder that has been used before, it starts whatever is not running, with its models and jobs.
A member of etcd that has lost its data is replaced, and room is made in an etcd that is full.
Every worker is told that it has a machine to itself, so two copies here are no
safer than this machine's disk.")]
pub struct Up {
    /// Where to keep data, credentials and logs [default: ~/.freewheel/cluster]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// How many sites, each with a member of etcd [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=9))]
    sites: Option<u16>,
    /// How many workers in all [default: 2 a site]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(2..=1000))]
    workers: Option<u16>,
    /// The first of the ports to use, all on loopback [default: some that are free]
    #[arg(long)]
    port: Option<u16>,
}

impl Up {
    async fn run(self, output: Output) -> Result {
        Address::check_is_ours()?;
        let folder = folder::claim(&self.dir.unwrap_or_else(|| home().join("cluster")))?;
        let _alone = folder::lock(&folder).await?;
        let plan = Plan::load_or_make(&folder, self.sites, self.workers, self.port)?;
        check_is_the_only_one(&folder, &plan).await?;
        let address =
            Address { api: plan.apis(), credentials: folder.join("credentials"), gateways: Default::default() };
        let credentials = folder::credentials(&address.credentials)?;

        let members = Vec::from_iter(plan.members.iter().map(|member| member.client));
        // Every folder is here to be seen, so no cluster can be left on another machine.
        let is_new = has_no_blobs(&folder, &plan);

        let steps = Steps::new("starting");
        let mut newcomers = Newcomers(Vec::new());
        start_etcd(&folder, &plan, &credentials, &mut newcomers).await?;
        start_workers(&folder, &plan, &address, &mut newcomers).await?;
        let room = async { Ok(etcd::make_room(&credentials, &members).await?) };
        let founding = async {
            let machines = plan.workers.iter().map(|worker| worker.machine.clone()).collect();
            if is_new { found(&credentials, &members, "freewheel", &machines, START_LIMIT).await } else { Ok(false) }
        };
        tokio::try_join!(wait_for_workers(&address, &plan, &newcomers.0, &steps), room, founding)?;
        newcomers.0.clear();
        drop(steps);

        address.remember()?;
        let (sites, workers) = (many(plan.members.len() as u64, "site"), many(plan.workers.len() as u64, "worker"));
        output.result(&json!({ "dir": folder, "api": address.api, "credentials": address.credentials }), || {
            display::done(format!("The cluster is up: {workers} at {sites}, in {}.", folder.display()))
                + &display::hint("Try `freewheel load basin:side=300`, and then `freewheel submit basin --wait`.")
                + &display::hint("`freewheel page` prints a link to its live page.")
        });
        Ok(Exit::Done)
    }
}

fn has_no_blobs(folder: &Path, plan: &Plan) -> bool {
    let mut folders = plan.workers.iter().map(|worker| Process::new(folder, &worker.machine).data());
    folders.all(|data| !data.join("blobs").exists() || is_seen_to_be_empty(&data))
}

/// Whatever answers at the cluster's ports must be a process of this very folder, and not of one that it is a copy of.
async fn check_is_the_only_one(folder: &Path, plan: &Plan) -> Result<()> {
    let members = plan.members.iter().map(|member| (&member.name, member.client));
    for (name, address) in members.chain(plan.workers.iter().map(|worker| (&worker.machine, worker.api))) {
        let process = Process::new(folder, name);
        if process.was_moved() {
            return Err(Failure::bad_input(format!(
                "this folder was moved while its cluster ran; first run `freewheel cluster down --dir {}`",
                folder.display()
            )));
        } else if !process.is_running() {
            // One that has just been killed may still hold its ports.
            process.ended().await?;
            // Its last thread closes them only after it has lost its name.
            let deadline = Instant::now() + PORT_PATIENCE;
            while TcpListener::bind(address).is_err() && Instant::now() < deadline {
                sleep(Duration::from_millis(20)).await;
            }
            let advice = "if this folder is a copy, stop the original";
            TcpListener::bind(address).trying_to(format_args!("start {name}, whose port is {address} ({advice})"))?;
        }
    }
    Ok(())
}

async fn start_etcd(folder: &Path, plan: &Plan, credentials: &Credentials, newcomers: &mut Newcomers) -> Result<()> {
    let (program, process) = (find_etcd()?, |member: &etcd::Member| Process::new(folder, &member.name));
    let (intact, empty): (Vec<_>, Vec<_>) = plan.members.iter().partition(|it| etcd::has_run_in(&process(it).data()));
    // An empty member beside a majority that is not has lost its disk, and with it the memory of its votes.
    let replacing = intact.len() > empty.len();
    for remnant in intact.iter().filter(|_| !replacing).map(|member| process(member)) {
        if !has_no_blobs(folder, plan) {
            return Err(Failure::failed(format!(
                "etcd has lost too many of its members' folders to go on; put them back, or move {} away too, and run \
                 `freewheel restore`",
                remnant.data().display()
            )));
        }
        // As after a first start that was interrupted.
        remnant.kill();
        remnant.ended().await?;
        let aside = remnant.data().with_extension(std::process::id().to_string());
        std::fs::rename(remnant.data(), aside).trying_to(format_args!("move {} away", remnant.data().display()))?;
    }
    let entrance = if replacing { etcd::Entrance::Joining } else { etcd::Entrance::of_a_new_etcd() };
    for (at, &member) in intact.iter().chain(&empty).enumerate() {
        let (process, mut peers) = (process(member), plan.members.clone());
        if let Some(turn) = at.checked_sub(intact.len()) {
            process.kill();
            process.ended().await?;
            if replacing {
                peers = etcd::replace_member(credentials, &plan.members, member, &empty[turn + 1..]).await?;
            }
        }
        newcomers.start(&process, &program, member.arguments(&peers, &process.data(), credentials, entrance)).await?;
    }
    Ok(())
}

async fn start_workers(folder: &Path, plan: &Plan, address: &Address, newcomers: &mut Newcomers) -> Result<()> {
    let freewheel = env::current_exe().trying_to("find this program")?;
    // It has no cluster file in which to list places for named users.
    let home =
        std::fs::canonicalize(crate::connection::home()).or_else(|_| std::path::absolute(crate::connection::home()));
    let place = home.ok().filter(|_| env::var_os("FREEWHEEL_USERS_WRITE").is_none());
    for worker in &plan.workers {
        let process = Process::new(folder, &worker.machine);
        let mut arguments = plan.arguments(worker, &process.data(), &address.credentials);
        arguments.extend(place.iter().map(|place| format!("--users-write={}", place.display())));
        newcomers.start(&process, &freewheel, arguments).await?;
    }
    Ok(())
}

/// The processes that this command started. They are killed if it fails or is interrupted.
struct Newcomers(Vec<Process>);

impl Newcomers {
    async fn start(&mut self, process: &Process, program: &Path, arguments: Vec<String>) -> Result<()> {
        if !process.is_running() {
            // One that has just been killed may still hold its ports.
            process.ended().await?;
            process.start(program, arguments)?;
            self.0.push(process.clone());
        }
        Ok(())
    }
}

impl Drop for Newcomers {
    fn drop(&mut self) {
        self.0.iter().for_each(Process::kill);
    }
}

async fn wait_for_workers(address: &Address, plan: &Plan, started: &[Process], steps: &Steps) -> Result<()> {
    let (client, since) = (address.client()?.with_patience(Duration::ZERO), Instant::now());
    loop {
        let workers = client.cluster().await.map(|cluster| cluster.workers).unwrap_or_default();
        let joined = workers.iter().filter(|worker| worker.alive && address.api.contains(&worker.api)).count();
        steps.show(joined, plan.workers.len());
        if let Some(process) = started.iter().find(|process| !process.is_running()) {
            return Err(Failure::failed(process.last_words()));
        } else if joined == plan.workers.len() {
            return Ok(());
        } else if since.elapsed() > START_LIMIT {
            return Err(Failure::failed(format!("only {joined} workers joined; see the logs in the cluster's folder")));
        }
        sleep(Duration::from_millis(50)).await;
    }
}

/// Stop the processes. Models and jobs stay in the folder, for the next `cluster up`
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel cluster down\n  freewheel cluster down --dir /scratch/freewheel")]
pub struct Down {
    /// The cluster's folder [default: that of the last `cluster up`]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
}

impl Down {
    async fn run(self, output: Output) -> Result {
        let cluster = LocalCluster::find(self.dir)?;
        let (_alone, folder) = (folder::lock(&cluster.folder).await?, &cluster.folder);
        let stopped = cluster.stop().await?;
        if LocalCluster::current().as_ref() == Some(folder) {
            cluster.address().forget()?;
        }
        output.result(&json!({ "dir": folder, "stopped": stopped }), || {
            display::done(format!("The cluster is down. Its data stays in {}.", folder.display()))
        });
        Ok(Exit::Done)
    }
}
