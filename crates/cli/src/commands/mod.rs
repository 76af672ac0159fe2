//! The commands. Each is its arguments, its help, and a `run`.

mod backup;
mod batches;
mod cells;
mod cluster;
mod columns;
mod couple;
mod doctor;
mod etcd;
mod floors;
mod following;
mod gateway;
mod gradient;
mod guest;
mod hearer;
mod init;
mod inspect;
mod jobs;
mod layered;
mod models;
mod modflow;
mod options;
mod rebalance;
mod results;
mod rows;
mod seal;
mod series;
mod shortfall;
mod simulate;
mod solve;
mod table;
mod tokens;
mod upgrade;
mod worker;

use clap::CommandFactory;
pub use etcd::find_etcd;
pub use init::found;

use crate::{
    connection::Connection,
    display::Output,
    exit::{Exit, Result},
    local_cluster,
};

#[derive(clap::Subcommand)]
pub enum Command {
    Solve(solve::Solve),
    Inspect(inspect::Inspect),
    Load(models::Load),
    Models(models::Models),
    Submit(jobs::Submit),
    Series(series::Series),
    Batches(batches::Batches),
    Simulate(simulate::Simulate),
    Simulations(simulate::Simulations),
    Modflow(modflow::Modflow),
    Import(modflow::Import),
    Status(jobs::Status),
    Watch(jobs::Watch),
    Jobs(jobs::Jobs),
    Cancel(jobs::Cancel),
    Delete(jobs::Delete),
    Page(cluster::Page),
    Fetch(results::Fetch),
    Heads(layered::Heads),
    Budget(layered::Budget),
    Shortfall(shortfall::Shortfall),
    Gradient(gradient::Gradient),
    Seal(seal::Seal),
    Verify(results::Verify),
    Gallery(models::Export),
    /// Start or stop a whole cluster on this machine
    #[command(subcommand, after_help = "Examples:\n  freewheel cluster up\n  freewheel cluster down")]
    Cluster(local_cluster::Command),
    Authority(cluster::Authority),
    /// Give users tokens of their own, or revoke them
    #[command(subcommand, after_help = "Examples:\n  freewheel token add ada --role submitter\n  freewheel token list")]
    Token(tokens::Command),
    Etcd(etcd::Etcd),
    Gateway(gateway::Gateway),
    Worker(worker::Worker),
    Init(init::Init),
    Guest(guest::Guest),
    Workers(cluster::Workers),
    Drain(cluster::Drain),
    Forget(cluster::Forget),
    Backup(backup::Backup),
    Restore(backup::Restore),
    Upgrade(upgrade::Upgrade),
    Rebalance(rebalance::Rebalance),
    Doctor(doctor::Doctor),
    /// Print the workers and the credentials that a command would use. The Python package asks that once, and keeps it
    #[command(hide = true)]
    Address(Connection),
    #[command(hide = true)]
    Floors(floors::Floors),
    #[command(hide = true)]
    Cells(cells::Cells),
    #[command(hide = true)]
    Couple(couple::Couple),
    /// Print a script that completes these commands in a shell
    #[command(after_help = "Examples:\n  source <(freewheel completions bash)")]
    Completions {
        shell: clap_complete::Shell,
    },
}

impl Command {
    /// A service starts its own logs, and sees to SIGTERM itself. Any other command takes that as it takes Ctrl-C.
    pub fn is_service(&self) -> bool {
        matches!(self, Self::Worker(_) | Self::Guest(_) | Self::Gateway(_) | Self::Etcd(_))
    }

    pub async fn run(self, output: Output) -> Result {
        match self {
            Self::Solve(command) => command.run(output).await,
            Self::Inspect(command) => command.run(output).await,
            Self::Load(command) => command.run(output).await,
            Self::Models(command) => command.run(output).await,
            Self::Submit(command) => command.run(output).await,
            Self::Series(command) => command.run(output).await,
            Self::Batches(command) => command.run(output).await,
            Self::Simulate(command) => command.run(output).await,
            Self::Simulations(command) => command.run(output).await,
            Self::Import(command) => command.run(output).await,
            Self::Modflow(command) => command.run(output).await,
            Self::Heads(command) => command.run(output).await,
            Self::Budget(command) => command.run(output).await,
            Self::Shortfall(command) => command.run(output).await,
            Self::Gradient(command) => command.run(output).await,
            Self::Seal(command) => command.run(output).await,
            Self::Status(command) => command.run(output).await,
            Self::Watch(command) => command.run(output).await,
            Self::Jobs(command) => command.run(output).await,
            Self::Cancel(command) => command.run(output).await,
            Self::Delete(command) => command.run(output).await,
            Self::Fetch(command) => command.run(output).await,
            Self::Verify(command) => command.run(output).await,
            Self::Gallery(command) => command.run(output).await,
            Self::Cluster(command) => command.run(output).await,
            Self::Authority(command) => command.run(output),
            Self::Token(command) => command.run(output).await,
            Self::Etcd(command) => command.run(output).await,
            Self::Gateway(command) => command.run(output).await,
            Self::Worker(command) => command.run(output).await,
            Self::Init(command) => command.run(output).await,
            Self::Guest(command) => command.run(output).await,
            Self::Workers(command) => command.run(output).await,
            Self::Drain(command) => command.run(output).await,
            Self::Forget(command) => command.run(output).await,
            Self::Backup(command) => command.run(output).await,
            Self::Restore(command) => command.run(output).await,
            Self::Upgrade(command) => command.run(output).await,
            Self::Rebalance(command) => command.run(output).await,
            Self::Doctor(command) => command.run(output).await,
            Self::Page(command) => command.run(output).await,
            Self::Cells(command) => command.run(output),
            Self::Couple(command) => command.run().await,
            Self::Floors(command) => command.run().await,
            Self::Address(connection) => {
                output.line_of_json(&connection.address()?);
                Ok(Exit::Done)
            }
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut crate::Cli::command(), "freewheel", &mut script);
                let script = String::from_utf8_lossy(&script);
                output.result(&script, || script.to_string());
                Ok(Exit::Done)
            }
        }
    }
}

/// Off the main thread, so that Ctrl-C is heard meanwhile.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.expect("nothing cancels it")
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
