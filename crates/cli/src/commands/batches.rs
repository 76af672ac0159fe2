//! Looking after the batches that a cluster is solving, or has solved.

use std::time::Instant;

use super::hearer::Hearer;
use crate::{
    connection::Connection,
    display::{self, Output},
    exit::{Exit, Failure, Result},
};

/// List batches of scenarios, or follow one to its end
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel batches
  freewheel batches 412 --table heads.csv    Waits for batch 412, and writes what it observes
  freewheel batches 412 --cancel

`freewheel series` starts one.")]
pub struct Batches {
    /// The batch's number
    batch: Option<u64>,
    /// Write a row for each member, with its outcome and the values that its series observes
    #[arg(long, value_name = "FILE.CSV", requires = "batch")]
    table: Option<std::path::PathBuf>,
    /// End it. What has been certified stays, and the same `series` goes on from there
    #[arg(long, requires = "batch", conflicts_with_all = ["table", "delete"])]
    cancel: bool,
    /// Delete it once it has ended, with its jobs and all that it has kept
    #[arg(long, requires = "batch", conflicts_with = "table")]
    delete: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Batches {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let batches = match self.batch {
            None => client.batches().await?,
            Some(id) if self.cancel => vec![client.cancel_batch(id).await?],
            Some(id) if self.delete => {
                output.result(&client.delete_batch(id).await?, || display::done(format!("Deleted batch {id}.")));
                return Ok(Exit::Done);
            }
            Some(id) => {
                let (batch, plan) = tokio::try_join!(client.batch(id), client.batch_plan(id))?;
                if plan.observed().is_none() {
                    let lack = format!(
                        "the record of batch {id} lacks what it observes, since it is from before format 12 or the list was too \
                         long to store; for those values, run its `freewheel series` again, which solves no certified member anew"
                    );
                    match self.table {
                        Some(_) => return Err(Failure::bad_input(lack)),
                        None => display::warn(lack),
                    }
                }
                let mut hearer = Hearer::new(&client, None, self.table.as_deref(), Instant::now(), output)?;
                client.follow_batch(batch, &plan, async |it| hearer.hear(it).await).await?;
                return hearer.finish();
            }
        };
        output.result(&batches, || display::batches(&batches));
        Ok(Exit::Done)
    }
}
