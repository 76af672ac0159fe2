//! Telling which wells got less than they asked for.

use std::sync::Once;

use freewheel_api::{
    Client,
    json::{self, Job, Which},
};

use crate::{
    connection::Connection,
    display::{self, Output},
    exit::{Exit, Result},
};

/// List the wells that got less than they asked for, because their cells ran dry
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel shortfall 17
  freewheel shortfall 17 --json | jq .total

Rows, columns and layers count from 0. No heads leave the workers.")]
pub struct Shortfall {
    /// The job's number
    job: u64,
    #[command(flatten)]
    connection: Connection,
}

impl Shortfall {
    pub async fn run(self, output: Output) -> Result {
        let reader = self.connection.client()?.reader(self.job, Which::default()).await?;
        let shortfall = reader.shortfall(usize::MAX).await?;
        output.result(&shortfall, || display::shortfall(&shortfall));
        Ok(Exit::Done)
    }
}

/// A job's short wells, to be printed with its result, which goes by this name.
pub async fn find(client: &Client, name: &str, job: &Job) -> Result<Option<json::Shortfall>> {
    Ok(client.shortfall_of(job).await?.inspect(|shortfall| warn(name, shortfall)))
}

/// The same for a job that stays on its cluster. Its verdict must not wait for a large model's blocks to be read, nor be lost if
/// they cannot be, so it may be told only how many cells have failed.
pub async fn find_if_quick(client: &Client, job: &Job) -> Option<json::Shortfall> {
    const MOST_CELLS: u64 = 1_000_000;
    let (id, failing) = (job.id, job.failing_cells()?);
    let cells = Some(failing + job.inactive_wells.unwrap_or(0)).filter(|&cells| cells > 0)?;
    if (failing == 0 || job.report?.residual.unknowns <= MOST_CELLS)
        && let Ok(found) = find(client, &format!("job {id}"), job).await
    {
        return found;
    }
    let cells = display::many(cells, "cell");
    let or_inactive = if job.inactive_wells.is_some() { " or are inactive" } else { "" };
    warn_once(format!(
        "job {id}: {cells} ran dry{or_inactive}, and gave less than was asked for; `freewheel shortfall {id}` lists the wells"
    ));
    None
}

pub fn warn(name: &str, shortfall: &json::Shortfall) {
    warn_once(format!("{name}: {}", display::short_wells(shortfall)));
}

/// A command may have thousands of results, so it warns of only the first.
fn warn_once(text: String) {
    static FIRST: Once = Once::new();
    FIRST.call_once(|| display::warn(text));
}
