//! Saying what kind of system this is, before any job is run on it.

use super::{cores, options::InputOptions};
use crate::{
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Result},
};

/// Say what kind of matrix this is, how it would be solved, and what is guaranteed
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel inspect my_system/
  freewheel inspect A.mtx --json                No right-hand side is needed
  freewheel inspect basin:side=500
  freewheel inspect --model basin               On the workers that store it")]
pub struct Inspect {
    #[command(flatten)]
    input: InputOptions,
    /// The input is the name or number of a model on the cluster
    #[arg(long, conflicts_with_all = ["rhs", "fixed_point", "pagerank", "blocks", "overlap"])]
    model: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Inspect {
    pub async fn run(self, output: Output) -> Result {
        let steps = Steps::new("reading");
        let inspection = if self.model {
            self.connection.client()?.inspect(&self.input.input.to_string_lossy(), &steps.begin("inspecting")).await?
        } else {
            let source = self.input.open_matrix().await?;
            source.inspect(self.input.cut(), cores(), &steps.begin("inspecting")).await?
        };
        drop(steps);
        output.result(&inspection, || display::inspection(&inspection));
        Ok(Exit::Done)
    }
}
