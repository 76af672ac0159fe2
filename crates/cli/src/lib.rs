//! The `freewheel` command. Results go to standard output, and progress to standard error.

mod cluster_file;
mod commands;
mod connection;
mod display;
mod exit;
mod help;
mod local_cluster;
mod logs;

use std::io::Write;

use clap::{CommandFactory, FromArgMatches, Parser};
use commands::Command;
use display::Output;
use exit::{Exit, Failure};
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;

const AFTER_HELP: &str = "\
Examples:
  freewheel solve basin:side=200 --out heads.npy             A built-in model, on this machine
  freewheel cluster up                                       Or start a small cluster,
  freewheel load valley.zarr --name valley                   store your model once,
  freewheel submit valley --stresses tonight.zarr --wait     and solve it night after night

Exit status: 0 done or certified, 1 failed, 2 bad input, 3 not certified.";

/// Solves groundwater models and other huge sparse systems, and proves that each answer is good.
#[derive(Parser)]
#[command(name = "freewheel", version, after_help = AFTER_HELP, max_term_width = 110)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print results as JSON, one value a line
    #[arg(long, global = true, display_order = 900)]
    json: bool,
}

async fn termination() -> Option<()> {
    signal(SignalKind::terminate()).ok()?.recv().await
}

/// The whole command. A program that has [registered](freewheel_model::kind::register) kinds of its own may call it.
pub fn main() -> ! {
    freewheel_node::containment::abort_on_uncontained_panic();
    freewheel_node::tune_allocator();
    freewheel_layered::limit_memory(freewheel_node::memory_limit(None));
    let matches = help::grouped(Cli::command()).try_get_matches();
    let Cli { command, json } = matches.and_then(|matches| Cli::from_arg_matches(&matches)).unwrap_or_else(|said| {
        // The parser ignores a failure to print the help or the version.
        if !said.use_stderr() {
            display::end_if_cut_short(said.print().and_then(|()| std::io::stdout().flush()));
            std::process::exit(0);
        }
        said.exit()
    });
    let output = Output { json };
    if !command.is_service() {
        logs::start(logs::Format::Text, LevelFilter::ERROR);
    }
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().thread_name("api").build().expect("a runtime can start");
    let outcome = runtime.block_on(async {
        // Dropping the command removes any file that it had half written.
        tokio::select! {
            biased;
            Ok(()) = tokio::signal::ctrl_c() => Ok(Exit::Interrupted),
            Some(()) = termination(), if !command.is_service() => Ok(Exit::Interrupted),
            outcome = command.run(output) => outcome,
        }
    });
    let exit = outcome.unwrap_or_else(|failure: Failure| {
        output.failure(&failure);
        failure.exit
    });
    freewheel_model::Draft::abandon_all();
    // Without waiting for threads to finish work that nobody wants, or for gigabytes to be freed one by one.
    std::process::exit(exit as i32);
}
